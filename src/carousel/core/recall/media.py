"""Reads that fail: another mount, then the second copy, then the affected tasks are held."""

from collections import OrderedDict, deque
from collections.abc import Iterable, Mapping

import numpy as np

from carousel.core.buffer.copies import ORDERED, Copy
from carousel.core.catalog.records import TaskState
from carousel.core.context import Context
from carousel.core.plan.demand import Ints
from carousel.core.tasks.attempts import TaskQueue
from carousel.core.tasks.queues import TaskQueues
from carousel.protocol.tape import ReadFailure

MAX_MOUNTS = 3  # on which a file, or a whole cartridge, may fail before it is given up
MAX_NOTES = 4_096  # lost copies whose cause may still be on its way from the library
MAX_CARTRIDGES_CHECKED = 8  # in one step: each takes a pass over the inventory
MAX_TASKS_HELD = 2**19  # in one step: a shared input may have millions of readers
MAX_REASONS = 100  # in one step, each with its own records; further dead files share one


class Media:
    def __init__(self, context: Context, queues: TaskQueues) -> None:
        self._context, self._queues, self._files = context, queues, context.catalog.files
        self.detours: dict[int, tuple[int, int]] = {}  # file: where its second copy is
        self.unreadable: dict[int, str] = {}  # cartridge: why
        self.rerouted = False  # since the planner last looked
        self._recheck = True  # more tasks may now need an unreadable cartridge or a retired file
        self._unchecked: set[int] = set()  # unreadable cartridges that open tasks may need
        self._notes: OrderedDict[int, tuple[int, int, int]] = OrderedDict()  # by copy
        self._file_faults: dict[int, int] = {}
        self._cartridge_faults: dict[int, set[int]] = {}  # the visits that failed in a row
        self._last_chance: dict[int, str] = {}  # given up, though a read may be on order: why
        self._dead: list[tuple[list[int], str]] = []  # files with no copy left to try, and why
        self._doomed: deque[tuple[TaskQueue, Ints, str]] = deque()  # their readers, yet to be held

    def cartridge(self, file: int) -> int:
        detour = self.detours.get(file)
        return detour[0] if detour else int(self._files.cartridge[file])

    def position(self, file: int) -> int:
        detour = self.detours.get(file)
        return detour[1] if detour else int(self._files.position[file])

    def note(self, copy: int, file: int, cartridge: int, visit: int) -> None:
        """A node's Removed and the library's reason for it come in either order."""
        self._notes[copy] = (file, cartridge, visit)
        if len(self._notes) > MAX_NOTES:
            self._notes.popitem(last=False)

    def failed(self, failure: ReadFailure) -> tuple[int, int] | None:
        """Returns the file and its cartridge, unless the news is stale."""
        file, cartridge, visit = self._notes.pop(failure.copy, (-1, -1, -1))
        if file < 0 or cartridge != self.cartridge(file):
            return None
        why = failure.detail or failure.cause
        if failure.cause == "cartridge":
            self._cartridge_faults.setdefault(cartridge, set()).add(visit)
            if len(self._cartridge_faults[cartridge]) >= MAX_MOUNTS:
                self.unreadable[cartridge] = why
                self._unchecked.add(cartridge)
                self.rerouted = True
        elif failure.cause in ("media", "missing"):
            faults = self._file_faults[file] = self._file_faults.get(file, 0) + 1
            if faults >= MAX_MOUNTS or failure.cause == "missing":
                del self._file_faults[file]
                if self._reroute([file]):
                    name, place = self._files.names[file], self._name(cartridge)
                    self._last_chance[file] = f"{name} cannot be read from {place}: {why}"
        return file, cartridge

    def worked(self, cartridge: int) -> None:
        self._cartridge_faults.pop(cartridge, None)

    def check_again(self) -> None:
        """A campaign has started, and may need files that cannot be read."""
        self._recheck = True

    def check_cartridges(self, cartridges: Iterable[int]) -> None:
        """Copies of files on these unreadable cartridges have been lost."""
        self._unchecked.update(cartridges)

    def forget(self) -> None:
        """Something may have been mended, so every first copy gets another chance."""
        self.rerouted |= bool(self.detours or self.unreadable)
        for known in (self.detours, self.unreadable, self._file_faults, self._cartridge_faults):
            known.clear()
        self._unchecked.clear()
        self._last_chance.clear()
        self.rerouted |= bool(self._doomed)
        self._doomed.clear()
        self._recheck = True

    def hold_tasks(self, on_disk: Mapping[int, Copy]) -> None:
        """Hold the open tasks that need a file which is neither on disk nor to be had."""
        if not self._queues.readers:
            return
        if self._recheck:
            self._recheck = False
            self._doom_retired()
            self._unchecked.update(self.unreadable)
        if self._unchecked:
            self._check_some()
        for file in list(self._last_chance):
            if (copy := on_disk.get(file)) is None:
                self._dead.append(([file], self._last_chance.pop(file)))
            elif copy.state is not ORDERED:
                del self._last_chance[file]
        if len(self._dead) > MAX_REASONS:
            rest = self._dead[MAX_REASONS - 1 :]
            files = [file for its, _ in rest for file in its]
            why = f"{len(files):,} files cannot be read, such as this: {rest[0][1]}"
            self._dead[MAX_REASONS - 1 :] = [(files, why)]
        while self._dead:
            files, why = self._dead.pop()
            missing = np.array([file for file in files if file not in on_disk], np.int32)
            self._doomed += [(*readers, why) for readers in self._queues.open_readers(missing)]
        if self._doomed:
            self._hold_some()

    def _hold_some(self) -> None:
        allowance = MAX_TASKS_HELD
        while self._doomed and allowance:
            queue, tasks, why = self._doomed.popleft()
            if len(tasks) > allowance:
                self._doomed.append((queue, tasks[allowance:], why))
                tasks = tasks[:allowance]
            allowance -= len(tasks)
            if queue.live and len(tasks := tasks[queue.campaign.state[tasks] == TaskState.OPEN]):
                self._context.set_tasks(queue.id, tasks, TaskState.UNREADABLE, why)
                if queue.campaign.spec.out_of_retries == "defer":
                    self._context.set_tasks(queue.id, tasks, TaskState.DEFERRED, why)
                self.rerouted = True
        if self._doomed:
            self._context.wake(self._context.now)

    def _check_some(self) -> None:
        for cartridge in sorted(self._unchecked)[:MAX_CARTRIDGES_CHECKED]:
            self._unchecked.remove(cartridge)
            here = np.flatnonzero(self._files.cartridge == cartridge).tolist()
            files = [file for file in here if file not in self.detours]
            files += [file for file, place in self.detours.items() if place[0] == cartridge]
            why = self.unreadable[cartridge]
            if dead := self._reroute(files):
                self._dead.append((dead, f"cartridge {self._name(cartridge)} is unreadable: {why}"))
        if self._unchecked:
            self._context.wake(self._context.now)

    def _doom_retired(self) -> None:
        """A `retry`, a `redo` or a submission that was on its way can claim a retired file."""
        files = self._files
        claimed = files.retired[files.claims[files.retired] > 0].tolist()
        if claimed:
            more = f" and {len(claimed) - 1:,} more" * (len(claimed) > 1)
            why = f"retired from the inventory: {files.names[claimed[0]]}{more}"
            self._dead.append((claimed, why))

    def _reroute(self, files: list[int]) -> list[int]:
        """Returns those that have no second copy to turn to."""
        dead = []
        for file in files:
            second = None if file in self.detours else self._files.second_copy(file)
            if second and second[0] not in self.unreadable and second[0] != self.cartridge(file):
                self.detours[file], self.rerouted = second, True
            else:
                dead.append(file)
        return dead

    def _name(self, cartridge: int) -> str:
        return self._files.cartridge_names[cartridge]
