"""The order of a campaign's tasks and cartridges, and of all linked tasks."""

import math
from collections import Counter, defaultdict, deque
from itertools import accumulate, product
from pathlib import Path

import numpy as np

from scheduler.state import MINOR, SMALL, Campaign, State, Task


def measure(line: list[Task], size: list[int]) -> list[int]:
    """For each turn, the most that the line needs on disk from then on, run one task at a time."""
    last = {file: turn for turn, task in enumerate(line) for file in task.inputs}
    first = {file: turn for turn, task in reversed(list(enumerate(line))) for file in task.inputs}
    change = [0] * (len(line) + 1)
    for file, turn in first.items():
        change[turn] += size[file]
        change[last[file] + 1] -= size[file]
    return list(accumulate(reversed(list(accumulate(change))), max))[::-1]


def regroup(line: list[Task], size: list[int], block_bytes: float) -> list[Task]:
    """Cut the line into blocks. Next comes the block that shares most with those before it."""
    blocks: dict[int, list[Task]] = defaultdict(list)
    for task, offset in zip(line, accumulate(task.weight for task in line), strict=True):
        blocks[int(offset / block_bytes)].append(task)
    parts = list(blocks.values())
    inputs = [{file for task in part for file in task.inputs} for part in parts]
    readers: dict[int, list[int]] = defaultdict(list)
    for number, files in enumerate(inputs):
        for file in files:
            readers[file].append(number)
    pull, result = np.zeros(len(parts)), []
    for _ in parts:
        result += parts[number := int(pull.argmax())]
        pull[number] = -math.inf
        for file in inputs[number]:
            if len(others := readers.pop(file, [])) > 1:
                pull[others] += size[file] / (len(others) - 1)
    return result


class Ordering(State):
    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self.name_rank: list[int] = self._files.rank("ordinal").to_list()
        self.rank: dict[int, int] = {}  # the cartridges in the order in which the line needs them
        self.callers: dict[int, dict[Campaign, None]] = defaultdict(dict)  # who has a stop there

    def describe(self, c: Campaign) -> list[Task]:
        """The tasks, in tape order. Minor inputs do not lead, nor do strays far from their home."""
        on, listed = self.cartridge, c.terms.file.tolist()
        inputs: dict[int, list[int]] = defaultdict(list)
        for number, file in zip(c.terms.task.tolist(), listed, strict=True):
            inputs[number].append(file)
        part = {file: self.size[file] // n + 1 for file, n in Counter(listed).items()}
        tasks, ties = [], Counter[frozenset[int]]()
        for number, files in inputs.items():
            leads = files
            if len(files) > 1:
                least, bulk = MINOR * max(part[f] for f in files), Counter[int]()
                for file in files:
                    bulk[on[file]] += part[file]
                home = max(bulk, key=bulk.__getitem__)
                leads = [file for file in files if part[file] >= least]
                leads.sort(key=lambda file: (on[file] != home, self.index[file]))
                ties.update({frozenset((on[leads[0]], on[file])) for file in leads})
            tasks.append(Task(c, number, files, leads, sum(part[file] for file in files)))
        for task in (task for task in tasks if len(task.leads) > 1):
            home = on[task.leads[0]]
            least = max(1, MINOR * ties[frozenset((home,))])
            task.leads = [
                f for f in task.leads if on[f] == home or ties[frozenset((home, on[f]))] > least
            ]
        return sorted(tasks, key=lambda task: (on[task.leads[0]], self.index[task.leads[0]]))

    def draw_line(self, tasks: list[Task]) -> tuple[list[Task], list[int]]:
        """The first narrow one of six orders, or else the narrowest."""
        by_name = sorted(tasks, key=lambda t: min(self.name_rank[file] for file in t.leads))
        as_listed = sorted(tasks, key=lambda t: (t.campaign.terms.name, t.number))
        found = []
        for order, blocks in product((by_name, as_listed), (0, 8, 32)):
            line = regroup(order, self.size, self.cap / blocks) if blocks else order
            found.append((line, measure(line, self.size)))
            if found[-1][1][0] <= SMALL * self.cap:
                break
        return min(found, key=lambda pair: pair[1][0])

    def rank_cartridges(self, line: list[Task]) -> None:
        turns: dict[int, list[int]] = defaultdict(list)
        for turn, task in enumerate(line):
            for file in task.leads:
                turns[self.cartridge[file]].append(turn)
        order = sorted(turns, key=lambda v: turns[v][len(turns[v]) // 7])  # not by its strays
        self.rank = {cartridge: rank for rank, cartridge in enumerate(order)}

    def add_stops(self, c: Campaign) -> None:
        for task in c.tasks:
            for cartridge in {self.cartridge[file] for file in task.leads}:
                c.stops.setdefault(cartridge, deque()).append(task)
                self.callers[cartridge][c] = None

    def lay_route(self, c: Campaign) -> None:
        """First where older campaigns read too, then as the line goes, then the fullest."""

        def order(cartridge: int) -> tuple[bool, float, int]:
            tasks = c.stops[cartridge]
            elders = sum(self.owners[t.leads[0]][0].since < c.since for t in tasks if not t.open)
            volume = sum(task.weight for task in tasks)
            return 2 * elders < len(tasks), self.rank.get(cartridge, math.inf), -volume

        c.route = deque(sorted(c.stops, key=order))
