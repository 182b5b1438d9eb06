"""The order of a campaign's tasks and cartridges, and of all linked tasks."""

import math
from collections import Counter, defaultdict, deque
from collections.abc import Iterator
from itertools import accumulate, product
from pathlib import Path

import numpy as np

from scheduler.state import MINOR, SMALL, TAPE, Campaign, State, Task

SPARSE = 3  # a cartridge that feeds this many times more bytes of tasks does not lead
LARGE = 3  # an input is large if its task weighs less than this many times its size
TIES = 4  # tasks: fewer may span two cartridges by chance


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
        self.rank_s = 0.0  # the time in which the drives move on by one rank
        self.ties = Counter[tuple[int, int]]()  # two cartridges -> the tasks that read both
        self.led: dict[int, list[Task]] = {}  # file -> the tasks that it leads
        self.minors: dict[int, dict[int, list[Task]]] = defaultdict(dict)  # by cartridge and file

    def describe(self, c: Campaign) -> list[Task]:
        """The tasks, in tape order. The first lead lies on the cartridge with most of the input."""
        on, listed = self.cartridge, c.terms.file.tolist()
        inputs: dict[int, list[int]] = defaultdict(list)
        for number, file in zip(c.terms.task.tolist(), listed, strict=True):
            inputs[number].append(file)
        readers = Counter(listed)
        part = {file: self.size[file] // n + 1 for file, n in readers.items()}
        tasks = []
        for number, files in inputs.items():
            leads = files
            if len(files) > 1:
                few = min(readers[file] for file in files) / MINOR
                leads = [file for file in files if readers[file] < few]
                least, bulk = MINOR * max(part[file] for file in leads), Counter[int]()
                leads = [file for file in leads if part[file] >= least]
                for file in leads:
                    bulk[on[file]] += part[file]
                home = max(bulk, key=bulk.__getitem__)
                leads.sort(key=lambda file: (on[file] != home, self.index[file]))
            tasks.append(Task(c, number, files, leads, sum(part[file] for file in files)))
        linked = [task for task in tasks if task.linked]
        self.drop_leads(linked)
        self.borrow_leads(linked)
        return sorted(tasks, key=lambda task: (on[task.leads[0]], self.index[task.leads[0]]))

    def drop_leads(self, tasks: list[Task]) -> None:
        """A task keeps one lead on each cartridge, but none on a sparse one and no stray."""
        on, feeds, ties = self.cartridge, Counter[int](), self.ties
        for task in tasks:
            first: dict[int, int] = {}
            task.leads = [file for file in task.leads if first.setdefault(on[file], file) == file]
            for cartridge in first:
                feeds[cartridge] += task.weight
            ties.update(product(first, repeat=2))

        def beside(one: int, other: int) -> bool:
            u, v = on[one], on[other]
            fewer = min(ties[u, u], ties[v, v])
            return ties[u, v] >= min(max(TIES, MINOR * fewer), fewer / 2)

        for task in (task for task in tasks if len(task.leads) > 1):
            near = max(([f for f in task.leads if beside(home, f)] for home in task.leads), key=len)
            most = SPARSE * min(feeds[on[file]] for file in near)
            task.leads = [file for file in near if feeds[on[file]] <= most]

    def borrow_leads(self, tasks: list[Task]) -> None:
        """A task that lies apart from most readers of a large, shared input takes their leads."""
        homes: dict[int, dict[int, list[Task]]] = defaultdict(dict)  # by file and cartridge
        for task in tasks:
            for file in task.inputs:
                if LARGE * self.size[file] > task.weight:
                    homes[file].setdefault(self.cartridge[task.leads[0]], []).append(task)
        shared = [(max(at, key=lambda v: len(at[v])), at) for at in homes.values() if len(at) > 1]
        kin = Counter[frozenset[int]]()
        for main, at in shared:
            kin.update({frozenset((main, v)): len(readers) for v, readers in at.items()})
        for main, at in shared:
            apart = [t for v in at if v != main and kin[frozenset((main, v))] < TIES for t in at[v]]
            if 2 * len(apart) < sum(map(len, at.values())):
                for task in apart:
                    task.leads = at[main][len(at[main]) // 2].leads

    def draw_line(self, tasks: list[Task]) -> tuple[list[Task], list[int]]:
        """The first narrow one of nine orders, or else the narrowest."""
        found = []
        for order, blocks in ((order, n) for order in self.orders(tasks) for n in (0, 8, 32)):
            line = regroup(order, self.size, self.cap / blocks) if blocks else order
            found.append((line, measure(line, self.size)))
            if found[-1][1][0] <= SMALL * self.cap:
                break
        line, widths = min(found, key=lambda pair: pair[1][0])
        if start := self.densest(line):
            turned = line[start:] + line[:start]
            if (its := measure(turned, self.size))[0] <= max(SMALL * self.cap, 1.5 * widths[0]):
                return turned, its
        return line, widths

    def orders(self, tasks: list[Task]) -> Iterator[list[Task]]:
        """Yields the tasks by their leads' names, by their least read inputs', and as listed."""
        yield sorted(tasks, key=lambda t: min(self.name_rank[file] for file in t.leads))
        readers = Counter(file for task in tasks for file in task.inputs)

        def first_name(task: Task) -> int:
            few = min(readers[file] for file in task.inputs) / MINOR
            return min(self.name_rank[file] for file in task.inputs if readers[file] < few)

        yield sorted(tasks, key=first_name)
        yield sorted(tasks, key=lambda t: (t.campaign.terms.name, t.number))

    def densest(self, line: list[Task]) -> int:
        """Returns the turn from which a buffer's worth of the line has most on disk."""
        held, seen = [0], set[int]()
        for task in line:
            new = {file for file in task.inputs if self.state[file] != TAPE} - seen
            held.append(held[-1] + sum(self.size[file] for file in new))
            seen |= new
        offsets = np.cumsum([task.weight for task in line])
        ends = np.searchsorted(offsets, offsets + 2 * self.cap)
        gains = (np.array(held)[ends] - held[:-1]) * (np.diff(held) > 0)
        return int(gains.argmax()) if line and gains.max() > MINOR * self.cap else 0

    def rank_cartridges(self, line: list[Task]) -> None:
        turns: dict[int, list[int]] = defaultdict(list)
        for turn, task in enumerate(line):
            for file in task.leads:
                turns[self.cartridge[file]].append(turn)
        order = sorted(turns, key=lambda v: turns[v][len(turns[v]) // 7])  # not by its strays
        self.rank = {cartridge: rank for rank, cartridge in enumerate(order)}
        self.rank_s = sum(self.size) / self.cartridges / self.rate / self.drives

    def add_stops(self, c: Campaign) -> None:
        on, small = self.cartridge, self.is_request(c)
        c.slowness = self.slowness(c.claims)
        leads = [(file, task) for task in c.tasks for file in task.leads]
        for file, task in sorted(leads, key=lambda lead: self.index[lead[0]]):
            c.stops.setdefault(on[file], deque()).append(task)
            self.led.setdefault(file, []).append(task)
        for cartridge in c.stops:
            self.callers[cartridge][c] = None
        for task in () if small else c.line:
            led = {on[file] for file in task.leads if file in task.inputs}
            for file in task.inputs:
                if on[file] not in led:
                    self.minors[on[file]].setdefault(file, []).append(task)

    def lay_route(self, c: Campaign) -> None:
        """First where older campaigns read too, then as the line goes, then the fullest."""

        def order(cartridge: int) -> tuple[bool, float, int]:
            tasks = c.stops[cartridge]
            elders = sum(self.has_elder(t) for t in tasks if not t.open)
            volume = sum(task.weight for task in tasks)
            if self.timing.serpentine and not (cartridge in self.rank or self.is_request(c)):
                volume = self.work_bytes([f for f in self.shelf[cartridge] if self.owners.get(f)])
            return 2 * elders < len(tasks), self.rank.get(cartridge, math.inf), -volume

        c.route = deque(sorted(c.stops, key=order))

    def has_elder(self, task: Task) -> bool:
        owners = self.owners.get(task.leads[0])
        return bool(owners) and owners[0].since < task.campaign.since
