"""A campaign whose staged tasks all fail may only have met a run of bad files. So a few tasks from
all over it are read past its budget, one at a time, for its breaker to probe with.
"""

import numpy as np
from msgspec.structs import replace

from carousel.core.buffer.copies import Buffer
from carousel.core.catalog.records import TaskState
from carousel.core.catalog.suspicion import Spell
from carousel.core.plan.demand import Ints
from carousel.core.plan.progress import Progress
from carousel.core.recall.budgets import Budgets
from carousel.core.tasks.attempts import TaskQueue
from carousel.core.tasks.backlog import GOLDEN_RATIO

MAX_SCOUTS = 16  # in one bad spell: in a real outage each is a mount that was made in vain
SPELL_FRACTION = 1 / 8  # of the buffer: for all of them, unless the first is larger
LEFT_FRACTION = (
    1 / 32
)  # of the buffer: each leaves so much free beside the reserves, and its own size
CHOICE = 64  # neighbouring tasks, of which the one with least to read is taken


class Scouts:
    def __init__(self, buffer: Buffer, budgets: Budgets) -> None:
        self._buffer, self._budgets = buffer, budgets

    def wanting(self) -> list[TaskQueue]:
        """Those that get no more reads, and whose quick probes have all failed."""
        queues = (self._budgets.accounts[campaign].queue for campaign in sorted(self._budgets.soft))
        return [queue for queue in queues if queue.failing and not queue.breaker.quick_probes]

    def files(self, queue: TaskQueue, progress: Progress, closed: frozenset[int]) -> list[int]:
        """What the campaign's scout lacks, if there is room for all of it."""
        spell, failed = queue.breaker.spell, queue.breaker.failed
        if spell.scout is None or spell.scout in failed or queue.campaign.state_at[spell.scout]:
            spell = self._with_next(queue, spell, progress, closed)
        files = [] if spell.scout is None else _lacking(queue, spell.scout, progress)
        cost_bytes, room_bytes = _bytes(files, progress), self._buffer.room_bytes
        kept_bytes = sum([max(a.reserve - a.charge, 0) for a in self._budgets.accounts.values()])
        free_bytes = self._buffer.free_bytes - self._budgets.owed_bytes - kept_bytes
        has_room = free_bytes - cost_bytes >= max(cost_bytes, LEFT_FRACTION * room_bytes)
        queue.scout_with(spell, has_room or not files)
        return files if has_room else []

    def _with_next(
        self, queue: TaskQueue, spell: Spell, progress: Progress, closed: frozenset[int]
    ) -> Spell:
        """Return the spell with its next scout, or with none if it has had its last."""
        for number in range(spell.scouts + 1, MAX_SCOUTS + 1):
            tasks = np.flatnonzero(queue.campaign.state == TaskState.OPEN)
            costs: dict[int, int] = {
                task: _bytes(files, progress)
                for task in candidates(tasks, number, queue.breaker.failed)
                if (files := _lacking(queue, task, progress))
                and closed.isdisjoint(progress.plan.demand.cartridge[files].tolist())
            }
            if costs:
                task = min(costs, key=costs.__getitem__)
                all_bytes = spell.scouted_bytes + costs[task]
                if spell.scouted_bytes and all_bytes > SPELL_FRACTION * self._buffer.room_bytes:
                    break
                return replace(spell, scout=task, scouts=number, scouted_bytes=all_bytes)
        return replace(spell, scout=None, scouts=MAX_SCOUTS)


def candidates(tasks: Ints, scout: int, failed: set[int]) -> list[int]:
    """Return the tasks from which the scout with this number is taken, the best first.

    There may be room for only one or two. So those come from the two ends, first the one that is
    further from the failures: a run of bad files reaches both only if no task is sound.
    """
    if scout > 2:
        tasks = tasks[int(len(tasks) * ((scout - 2) * GOLDEN_RATIO % 1)) :]
    elif len(tasks):
        fail_early = sum(failed) <= len(failed) * (int(tasks[0]) + int(tasks[-1])) / 2
        tasks = tasks[:: -1 if fail_early == (scout == 1) else 1][: len(tasks) // MAX_SCOUTS + 1]
    return list(tasks[:CHOICE].tolist())


def _lacking(queue: TaskQueue, task: int, progress: Progress) -> list[int]:
    return [f for f in queue.campaign.inputs(task) if progress.has(f) and progress.state_at[f]]


def _bytes(files: list[int], progress: Progress) -> int:
    return int(progress.plan.demand.size[files].sum())
