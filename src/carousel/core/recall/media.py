"""Counts the reads that fail. A file gets three mounts, and so does its second copy. Then its tasks
are held, and it is tried again at growing intervals until it comes.
"""

from collections import OrderedDict
from collections.abc import Iterable, Iterator, Mapping
from copy import copy as shallow_copy
from functools import partial

import numpy as np

from carousel.common.units import duration
from carousel.core.buffer.store import ORDERED, Copy
from carousel.core.catalog.bulk import extended
from carousel.core.catalog.records import TaskState
from carousel.core.context import Context
from carousel.core.plan.demand import Flags, Ints, distinct
from carousel.core.recall.failing import FailingFiles
from carousel.core.recall.holding import Holding
from carousel.core.recall.libraries import Libraries, Library
from carousel.core.recall.obstacles import trouble
from carousel.core.tasks.attempts import TaskQueue
from carousel.core.tasks.queues import TaskQueues
from carousel.protocol.alarms import Alarm
from carousel.protocol.listing import among
from carousel.protocol.tape import MAX_NAMED, ReadFailure

MAX_MOUNTS = 3  # on which a file, or a whole cartridge, may fail before tasks are held
MAX_NOTES = 4_096  # lost copies whose cause may still be on its way from the library
MAX_READERS = 8  # of a file for whose sake its tasks' other inputs are put off
MAX_CARTRIDGES_CHECKED = 8  # in one step: each takes a pass over the inventory


class Media:
    def __init__(self, context: Context, queues: TaskQueues, libraries: Libraries) -> None:
        self.libraries = libraries
        self._context, self._queues, self._files = context, queues, context.catalog.files
        self.failing, self._holding = FailingFiles(context), Holding(context, queues)
        self.detours: dict[int, tuple[int, int]] = {}  # file: the copy that has not failed
        self._turned: Flags = np.zeros(0, np.bool_)  # by file: its copy in another library is read
        self.unreadable: dict[int, str] = {}  # cartridges that only retries may mount: why
        self.rerouted = False  # since the planner last looked
        self.faults: dict[int, int] = {}  # by file: its failed reads, short of `MAX_MOUNTS`
        self._first_faults: dict[int, tuple[int, set[int]]] = {}  # by cartridge: see `put_off`
        self._recheck = True  # campaigns have started, or files have changed
        self._unchecked: set[int] = set()  # closed cartridges that open tasks may need
        self._notes: OrderedDict[int, tuple[int, int, int]] = OrderedDict()  # by copy
        self._cartridge_faults: dict[int, set[int]] = {}  # the visits that failed in a row
        self._spent: list[tuple[list[int], str]] = []  # files with no copy left to try, and why
        self._let_through: set[int] = set()  # failing files whose tasks are open nonetheless
        self._awaiting: tuple[int, set[int]] = -1, set()  # campaigns, as of a version of `failing`
        self._held: frozenset[int] = frozenset()  # cartridges
        self.review_holds()

    def cartridge(self, file: int) -> int:
        """Return a cartridge from which the file may be read, in a library that is not out if it
        has one.
        """
        if detour := self.detours.get(file):
            return detour[0]
        first, out = int(self._files.cartridge[file]), self.libraries.out
        is_turned = file < len(self._turned) and self._turned.item(file)
        twin = self._twin(file) if is_turned or first in out else None
        return twin[0] if twin and twin[0] not in out else first

    def sound_source(self, file: int) -> Library | None:
        """Return the library from which the file would be read, unless it would wait there."""
        cartridge = self.cartridge(file)
        waits = file in self.failing or cartridge in self.unreadable or cartridge in self._held
        return None if waits else self.libraries.of(cartridge)

    def may_read(self, file: int, cartridge: int) -> bool:
        if detour := self.detours.get(file):
            return cartridge == detour[0]
        if cartridge == self._files.cartridge.item(file):
            return True
        return (twin := self._twin(file)) is not None and cartridge == twin[0]

    def position(self, file: int, cartridge: int) -> int:
        if not (self.detours or self.libraries.several):
            return int(self._files.position.item(file))
        return int(self.positions(np.array([file]), cartridge)[0])

    def cartridges(self, files: Ints) -> Ints:
        """Do as `cartridge` for many files."""
        first, second = self.copies(files)
        if not (self.libraries.out or len(self._turned)):
            return first
        out = partial(self.libraries.holding, lambda library: library.out)
        turns, known = out(first), files < len(self._turned)
        turns[known] |= self._turned[files[known]]
        return np.where(turns & (second >= 0) & ~out(second), second, first)

    def turn(self, files: Ints, turned: Flags) -> bool:
        """Set which of these files come from their second library. Return whether any changed."""
        self._turned = extended(self._turned, len(self._files))
        changed = bool((self._turned[files] != turned).any())
        self._turned[files] = turned
        return changed

    def at_second_copies(self, count: int) -> tuple[Ints, Ints, Ints]:
        """Return which of the first files come from their second library, and their places."""
        files = np.arange(count, dtype=np.int32)
        files = files[self.cartridges(files) == self.copies(files)[1]]
        return files, *self._files.seconds(files)

    def frozen(self) -> "Media":
        """Return a copy that says where files are, for work beside the loop."""
        media = shallow_copy(self)
        media.detours = self.detours.copy()
        return media

    def copies(self, files: Ints) -> tuple[Ints, Ints]:
        """Return a cartridge for each file, and one in another library that will do too, or -1."""
        first = self._places(files, self._files.cartridge[files], 0)
        if not (self.libraries.several and self._files.has_seconds):
            return first, np.broadcast_to(np.int32(-1), len(files))
        second, numbers = self._files.seconds(files)[0], self.libraries.numbers
        second[(numbers[first] == numbers[second]) | among(files, self.detours)] = -1
        return first, second

    def lie_on(self, files: Ints, cartridge: int) -> Flags:
        first, second = self.copies(files)
        return np.asarray((first == cartridge) | (second == cartridge))

    def positions(self, files: Ints, cartridge: int) -> Ints:
        positions = self._files.position[files]
        if self.libraries.several:
            second, second_position = self._files.seconds(files)
            positions = np.where(second == cartridge, second_position, positions)
        return self._places(files, positions, 1)

    def _twin(self, file: int) -> tuple[int, int] | None:
        """Return the place of the file's second copy, if that is in another library."""
        second, of = self.libraries.several and self._files.second_copy(file), self.libraries.of
        if second and of(second[0]) is not of(self._files.cartridge.item(file)):
            return second
        return None

    def reroute_all(self) -> None:
        """A library has gone out or come back. A file that was turned to it turns back."""
        out = self.libraries.out
        self.detours = {file: place for file, place in self.detours.items() if place[0] not in out}
        self.rerouted = True

    def _places(self, files: Ints, firsts: Ints, field: int) -> Ints:
        if self.detours:
            diverted = among(files, self.detours)
            firsts[diverted] = [self.detours[file][field] for file in files[diverted].tolist()]
        return firsts

    def note(self, copy: int, file: int, cartridge: int, visit: int) -> None:
        """A node's Removed and the library's reason for it come in either order."""
        self._notes[copy] = (file, cartridge, visit)
        if len(self._notes) > MAX_NOTES:
            self._notes.popitem(last=False)

    def failed(self, failure: ReadFailure) -> tuple[int, int] | None:
        """Count a failed read. Returns its file and cartridge, unless the news is stale or the
        file is known to be failing.
        """
        file, cartridge, visit = self._notes.pop(failure.copy, (-1, -1, -1))
        if file < 0:
            return None
        detail = failure.detail or failure.cause
        why = ""
        if failure.of_the_file:  # a cut takes back thousands of reads, and names are slow to find
            why = f"{self._files.names[file]} cannot be read from {self._name(cartridge)}: {detail}"
        if file in self.failing:
            if failure.of_the_file:
                self.failing.failed_again(file, why)
                files = [file]  # it was let through, or a new campaign has asked for it
                if failure.cause == "cartridge":
                    files += sorted(f for f in self._let_through if self.may_read(f, cartridge))
                self._spent.append((files, why))
            return None
        if not self.may_read(file, cartridge):
            return None
        if failure.cause == "cartridge":
            self._cartridge_faults.setdefault(cartridge, set()).add(visit)
            if len(self._cartridge_faults[cartridge]) >= MAX_MOUNTS:
                self._close(cartridge, detail)
        elif failure.of_the_file:
            self.faults[file] = self.faults.get(file, 0) + 1
            if cartridge not in self._first_faults:
                self._first_faults[cartridge] = file, self._useless_without(file, cartridge)
            if self.faults[file] >= MAX_MOUNTS:
                del self.faults[file]
                self._spent += [([file], why)] * len(self._reroute([file], cartridge))
        return file, cartridge

    def put_off(self, cartridge: int) -> tuple[int, set[int]]:
        """Return a file that is being tried again, and those there that are useless without it.

        Only a cartridge's first such file counts, or a worn one would need a mount for each.
        """
        file, others = self._first_faults.get(cartridge, (-1, set()))
        return file, others if file in self.faults else set()

    def _useless_without(self, file: int, cartridge: int) -> set[int]:
        if self._files.claims_at[file] > MAX_READERS or not self._queues.readers:
            return set()
        readers = self._queues.open_readers(alone := np.array([file], np.int32))
        inputs = [queue.campaign.tasks.inputs_of(tasks) for queue, tasks in readers]
        files, counts = np.unique(np.concatenate([alone, *inputs]), return_counts=True)
        files = files[(counts == self._files.claims[files]) & (files != file)]
        return set(files[self.lie_on(files, cartridge)].tolist())

    def worked(self, cartridge: int) -> None:
        self._cartridge_faults.pop(cartridge, None)
        self._open(cartridge)

    def arrived(self, copies: list[Copy]) -> None:
        for copy in copies if self.faults else ():
            self.faults.pop(copy.file, None)
        if copies and self.failing.entries:
            files = [copy.file for copy in copies]
            if others := set(self.failing.arrived(files)).difference(files):
                self.faults |= dict.fromkeys(others, MAX_MOUNTS - 1)
                self._unchecked.update(self.unreadable)

    def let_through(self, files: list[int], cartridge: int) -> None:
        """Free these failing files' tasks until their next failure, to read them from here.

        It is for a try that gets no room. The room may be kept for a task that waits for these.
        """
        for file in files:
            self.detours.pop(file, None)
            if (second := self._files.second_copy(file)) and second[0] == cartridge:
                self.detours[file] = second
            elif self._twin(file):
                self.detours[file] = self._first_copy(file)
        self._open(cartridge)
        self._let_through.update(files)
        self.rerouted = self.failing.shrunk = True

    def check_again(self) -> None:
        """A campaign has started, and may need files that cannot be read."""
        self._recheck = True

    def check_cartridges(self, cartridges: Iterable[int]) -> None:
        """Copies of files on these unreadable cartridges have been lost."""
        self._unchecked.update(cartridges)

    def unreadable_among(self, parts: list[Ints]) -> set[int]:
        """Return the unreadable cartridges from which some of these files would be read."""
        if not self.unreadable:
            return set()
        files = np.concatenate(parts)
        diverted = among(files, self.detours)
        cartridges = set(distinct(self._files.cartridge[files[~diverted]]).tolist())
        cartridges.update(map(self.cartridge, files[diverted].tolist()))
        return self.unreadable.keys() & cartridges

    def forget(self, files: Ints) -> None:
        """These files may have been mended, so they and their cartridges begin anew."""
        known = np.array([*self.detours, *self.faults, *(f for its, _ in self._spent for f in its)])
        gone = set(known[np.isin(known, files)].tolist()) if len(known) else set()
        for file in gone:
            self.rerouted |= self.detours.pop(file, None) is not None
            self.faults.pop(file, None)
        self._spent = [([f for f in its if f not in gone], why) for its, why in self._spent]
        if self.unreadable or self._cartridge_faults:
            places = np.r_[self._files.cartridge[files], self._files.seconds(files)[0]]
            for cartridge in np.unique(places).tolist():
                self.worked(cartridge)
        self._recheck = True
        self.failing.forget(files)
        self._avoid_holds(files)

    def review_holds(self) -> None:
        """Turn files from cartridges that are now held, and back to those that no longer are."""
        held = self._context.catalog.site.held_cartridges
        released, self._held = self._held.difference(held), frozenset(held)
        for file, (cartridge, _) in list(self.detours.items()):
            if cartridge in held or self._files.cartridge.item(file) in released:
                del self.detours[file]
                self.rerouted = True
        if released:  # what failed at its second copy meanwhile may now come from its first
            failing = self.failing.files()
            self.failing.forget(failing[among(self._files.cartridge[failing], released)])
        if self._files.has_seconds:
            self._unchecked.update(held, self.unreadable)

    def _avoid_holds(self, files: Ints) -> None:
        """Turn those on a held cartridge to a second copy in its library. Plans find any other."""
        if self._held and self._files.has_seconds:
            for file in files[among(self._files.cartridge[files], self._held)].tolist():
                if not self._twin(file):
                    self._reroute([file], self._files.cartridge.item(file))

    def may_clear_soon(self, queue: TaskQueue) -> bool:
        """Whether some of its tasks are held for files that have been failing only briefly."""
        if not queue.campaign.facts.counts[TaskState.UNREADABLE]:
            return False
        readers, failing = self._queues.readers, self.failing
        if readers is None or self._recheck or not queue.live:  # as under a new leader
            held = np.flatnonzero(queue.campaign.state == int(TaskState.UNREADABLE))
            inputs = queue.campaign.tasks.inputs_of(held.astype(np.int32))
            recent = np.isin(inputs, failing.files(only_recent=True)).any()
            return bool(recent or not np.isin(inputs, failing.files()).any())
        if failing.shrunk:
            return True
        if self._awaiting[0] != failing.version:
            found = readers.of(failing.files(only_recent=True))
            states = ((c, self._queues.all[c].campaign.state[tasks]) for c, _, tasks in found)
            self._awaiting = failing.version, {c for c, s in states if TaskState.UNREADABLE in s}
        return queue.id in self._awaiting[1]

    def advance(self, on_disk: Mapping[int, Copy]) -> None:
        """Hold the open tasks that need a failing file, and free those that no longer do."""
        if self._queues.readers:
            self._hold_and_free(on_disk)
        self.failing.record_changes()

    def alarms(self) -> Iterator[Alarm]:
        for name, why in ((self._name(c), why) for c, why in self.unreadable.items()):
            yield Alarm("cartridge_unreadable", name, f"cartridge {name} is unreadable: {why}")
        files = self.failing.files()
        if len(files := files[self._files.claims[files] > 0]):
            entry = self.failing.entries[self._files.cartridge.item(files[0])]
            pause = duration(max(entry.due_at - self._context.now, 0))
            wording = f"tape keeps failing to give {{files}}, and the next try is in {pause}"
            names = [self._files.names[file] for file in files[:MAX_NAMED].tolist()]
            library = self.libraries.of(self._files.cartridge.item(files[0])).name
            yield trouble("files", wording, names, len(files), entry.why, library)

    def _hold_and_free(self, on_disk: Mapping[int, Copy]) -> None:
        failing, groups = self.failing, []
        if self._recheck:
            self._recheck, failing.shrunk = False, True
            groups += self._claimed_though_retired(on_disk)
            self._unchecked.update(self.unreadable)
        if self._unchecked:
            self._check_some()
        for files, why in self._spent:
            if lacking := [f for f in files if f not in on_disk or on_disk[f].state is ORDERED]:
                failing.add(lacking, why)
                self._let_through.difference_update(lacking)
                groups.append((lacking, why))
        self._spent.clear()
        self._holding.add(groups)
        if self._holding.hold_some():
            self.rerouted, self._awaiting = True, (-1, set())
        if failing.shrunk and not self._holding.busy:
            failing.shrunk = False
            retired = [file for file in self._claimed_retired() if file not in on_disk]
            self._let_through = {file for file in self._let_through if file in failing}
            barred = np.setdiff1d(failing.files(), list(self._let_through)).tolist()
            self._holding.free(np.array(barred + retired, np.int32))

    def _close(self, cartridge: int, why: str) -> None:
        self.unreadable[cartridge], self.rerouted = why, True
        self._unchecked.add(cartridge)
        until = self._context.now + self.failing.longest_pause_s
        self._context.timers.set(until, self._open, cartridge)

    def _open(self, cartridge: int) -> None:
        self.rerouted |= self.unreadable.pop(cartridge, None) is not None
        self._unchecked.discard(cartridge)

    def _check_some(self) -> None:
        for cartridge in sorted(self._unchecked)[:MAX_CARTRIDGES_CHECKED]:
            self._unchecked.remove(cartridge)
            firsts = np.flatnonzero(self._files.cartridge == cartridge)
            if cartridge not in self.unreadable:
                self._avoid_holds(firsts)
                continue
            here = firsts.tolist()
            if self.libraries.several:
                here += filter(self._twin, self._files.with_second_on(cartridge).tolist())
            files = [file for file in here if file not in self.detours]
            files += [file for file, place in self.detours.items() if place[0] == cartridge]
            why = f"cartridge {self._name(cartridge)} is unreadable: {self.unreadable[cartridge]}"
            spent = self._reroute(files, cartridge)
            self._spent.append(([file for file in spent if self._files.claims_at[file]], why))
        if self._unchecked:
            self._context.wake(self._context.now)

    def _claimed_retired(self) -> list[int]:
        files = self._files
        return list(files.retired[files.claims[files.retired] > 0].tolist())

    def _claimed_though_retired(self, on_disk: Mapping[int, Copy]) -> list[tuple[list[int], str]]:
        """A `retry`, a `redo` or a submission that was on its way can claim a retired file."""
        if not (claimed := self._claimed_retired()):
            return []
        more = f" and {len(claimed) - 1:,} more" * (len(claimed) > 1)
        why = f"retired from the inventory: {self._files.names[claimed[0]]}{more}"
        return [([file for file in claimed if file not in on_disk], why)]

    def _first_copy(self, file: int) -> tuple[int, int]:
        return self._files.cartridge.item(file), self._files.position.item(file)

    def _reroute(self, files: list[int], failed: int) -> list[int]:
        """Turn from a cartridge to these files' other copies. Return those that have none left."""
        spent = []
        for file in files:
            other = None if file in self.detours else self._files.second_copy(file)
            if other and other[0] == failed:
                other = self._first_copy(file)
            closed = self.unreadable, self._held, self.libraries.out, (failed,)
            if other and not any(other[0] in cartridges for cartridges in closed):
                self.detours[file], self.rerouted = other, True
            else:
                spent.append(file)
        return spent

    def _name(self, cartridge: int) -> str:
        return self._files.cartridge_names[cartridge]
