"""The books of room: which tasks are open, and which files are debts and pins.

A task with one input is open while its file is in the buffer, so only linked campaigns have marks.
Nothing here is durable, or enters the proof: `recount` finds marks and pins from the buffer.
"""

from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterable, Sequence
from itertools import groupby

import numpy as np
from numpy.typing import NDArray

from carousel.core.buffer.copies import Buffer
from carousel.core.buffer.store import NO_FILES, Copy
from carousel.core.catalog.bulk import extended
from carousel.core.catalog.campaign import LAST_CLAIMING
from carousel.core.catalog.files import parts_of
from carousel.core.context import Context
from carousel.core.plan.demand import Flags, Ints, distinct
from carousel.core.portions import IN_ARRAYS
from carousel.core.recall.guarded import Guarded
from carousel.core.recall.media import Media
from carousel.core.recall.steering.lane_book import LaneBook
from carousel.core.recall.steering.needs import OPEN, OUT, WAITING, Need, Party, Refusal
from carousel.core.tasks.queues import TaskQueues
from carousel.core.tasks.readers import Pair
from carousel.protocol.commands import MAX_INPUTS_PER_TASK

HUB_READERS, HUB = 16, 1 / 16  # a hub has so many unopened readers, with so much of the cap
MANY_READERS = 2**10  # a file with more is never gone through together with its readers' inputs
MAX_OWNERS = 48  # campaigns that read the files of one batch
MAX_OWED_AGAIN = 2**14  # lost inputs of open tasks. If more are lost at once, their tasks close


class Claimants:
    """Who reads one file. For a file that is not booked, this holds until the step ends."""

    __slots__ = ("owners", "tasks", "waiting", "wide")

    def __init__(self) -> None:
        self.owners: list[Need] = []
        self.waiting: dict[Need, int] = {}  # how many unopened tasks, of each linked campaign
        self.tasks: list[tuple[Need, int]] = []  # those tasks, unless they are in `wide`
        self.wide: Sequence[tuple[Need, Ints]] = ()


class Books:
    def __init__(
        self, context: Context, parts: tuple[Buffer, TaskQueues, Media], line: Guarded
    ) -> None:
        self._context, self._files, self._line = context, context.catalog.files, line
        self._buffer, self._queues, self._media = parts
        self.needs: dict[int, Need] = {}  # by campaign
        self.linked: dict[Need, None] = {}
        self.steps: dict[Need, None] = {}  # those that read another campaign's outputs too
        self.callers: dict[int, dict[Need, None]] = defaultdict(dict)  # who has a stop there
        self.debts: dict[int, dict[int, list[Need]]] = defaultdict(dict)  # cartridge: file: to whom
        self.owed_on: dict[int, int] = {}  # debt: its cartridge
        self.owed_bytes = self.pinned_bytes = 0
        self.fronts: set[int] = set()  # debts that are leads
        self.hubs: dict[int, set[int]] = defaultdict(set)  # by cartridge: debts that many wait for
        self.pins: dict[int, list[Need]] = {}  # file: the campaigns with unopened readers
        self.old_pins: deque[tuple[float, int]] = deque()  # since when, and which file
        self.guests: set[int] = set()
        self.lanes = LaneBook(self._files)
        self.loans: dict[int, Party] = {}
        self.news: dict[int, int] = defaultdict(int)  # by cartridge: rises with its stops and debts
        self.on_order: dict[int, list[Need]] = {}  # file: who claimed it when it was ordered
        self.unready_bytes = 0.0
        self.wants_a_drive: Callable[[Need, int], None] = lambda need, cartridge: None
        self.unsure: list[Need] = []  # linked campaigns that wait for a `recount`
        self.counting: dict[Need, Ints] = {}  # the files that a `recount` has yet to go through
        self._count_again: set[Need] = set()  # once that is over
        self._portion = min(self._buffer.portions.files, context.allowance.whole)
        self._claimants: dict[int, Claimants] = {}
        # Of the present step, for tasks with over MAX_INPUTS_PER_TASK, which read folders:
        self.folder_refusals: dict[tuple[Need, int, bool, bool], Refusal] = {}
        self.has_opened_a_folder = self.has_put_off_a_folder = False

    @property
    def free_bytes(self) -> int:
        return self._buffer.free_bytes - self.owed_bytes

    def is_booked(self, file: int) -> bool:
        return file in self.owed_on or bool(self._buffer.counted_at[file])

    def unbooked(self, files: Iterable[int]) -> list[int]:
        counted, owed = self._buffer.counted_at, self.owed_on
        return [file for file in files if not (counted[file] or file in owed)]

    def claimed_and_booked(self, files: Ints) -> Ints:
        return np.asarray(files[self._are_booked(files) & (self._files.claims[files] > 0)])

    def weight(self, need: Need, files: Iterable[int]) -> float:
        """Return a task's part of its inputs, which it may share with the campaign's others."""
        size = self._files.size.data.__getitem__
        return float(sum(map(size, files))) * need.queue.distinct + 1

    def weights(self, need: Need, tasks: Ints) -> NDArray[np.float64]:
        """Return the `weight` of each."""
        batch = need.queue.campaign.tasks
        counts = batch.offsets[tasks + 1] - batch.offsets[tasks]
        sizes = np.add.reduceat(self._files.size[batch.inputs_of(tasks)], counts.cumsum() - counts)
        return np.asarray(sizes * need.queue.distinct + 1.0)

    def measure(self) -> None:
        """Add up the pins and the loans again, since files may have other sizes now."""
        self.lanes.measure()
        size = self._files.size.item
        self.pinned_bytes, self.owed_bytes = sum(map(size, self.pins)), sum(map(size, self.owed_on))
        for need in self.linked:
            need.pinned_bytes = sum(map(size, need.pins.keys() - self.guests))
        for party in set(self.loans.values()):
            party.lent_bytes = 0
        for file, party in self.loans.items():
            party.lent_bytes += size(file)

    # Who reads a file.

    def begin_step(self) -> None:
        self._claimants.clear()
        self.folder_refusals.clear()
        self.has_opened_a_folder = self.has_put_off_a_folder = False

    def claimants(self, file: int) -> Claimants:
        if file not in self._claimants:
            self.look_up([file])
        if file not in self._claimants:
            self._look_up_wide(file)
        return self._claimants[file]

    def distinct_claimants(self, files: list[int]) -> list[Claimants]:
        """Return the claimants of distinct files. Many files with the same readers share theirs."""
        if len(files) <= MAX_INPUTS_PER_TASK or not (readers := self._queues.readers):
            return list(map(self.claimants, files))
        known = self._claimants
        if len(unknown := np.array([file for file in files if file not in known], np.int32)):
            firsts = unknown[readers.first_alike(unknown)]
            self.look_up(distinct(firsts).tolist())
            known.update(zip(unknown.tolist(), map(self.claimants, firsts.tolist()), strict=True))
        return list(dict.fromkeys(map(known.__getitem__, files)))

    def look_up(self, files: list[int]) -> None:
        """Find the claimants of many distinct files at once, which is quicker. A wide file costs
        too much to be looked up before it is asked about.
        """
        known, readers = self._claimants, self._queues.readers
        files = [file for file in files if file not in known]
        pairs, wide = readers.pairs(files) if readers else ((), [])
        known.update(zip(files, self._claimants_in(pairs, len(files)), strict=True))
        for file in wide:
            del known[file]

    def _claimants_in(self, pairs: Iterable[Pair], files: int) -> list[Claimants]:
        found, needs = [Claimants() for _ in range(files)], self.needs
        for place, campaign, task in pairs:
            need = needs.get(campaign)
            if need and need.queue.campaign.state_at[task] <= LAST_CLAIMING:
                its = found[place]
                its.owners.append(need)
                if need.linked and task < len(need.mark_at) and need.mark_at[task] == WAITING:
                    its.waiting[need] = its.waiting.get(need, 0) + 1
                    its.tasks.append((need, task))
        for its in found:
            if len(its.owners) > 1:
                its.owners = list(dict.fromkeys(its.owners))
        return found

    def _look_up_wide(self, file: int) -> None:
        few, many = self._queues.readers.crowd(file) if self._queues.readers else ([], [])
        its = self._claimants[file] = self._claimants_in(few, 1)[0]
        owners, wide = dict.fromkeys(its.owners), []
        self._context.allowance.spend(len(few) + IN_ARRAYS * sum([len(it) for _, it in many]))
        for campaign, tasks in many:
            if not (need := self.needs.get(campaign)):
                continue
            states = (need.queue.campaign.state[part] for part in parts_of(tasks))
            if any((part <= LAST_CLAIMING).any() for part in states):
                owners[need] = None
                if need.linked and len(tasks := _marked(need, tasks, WAITING)):
                    its.waiting[need] = its.waiting.get(need, 0) + len(tasks)
                    wide.append((need, tasks))
        its.owners, its.wide = list(owners), wide

    def readers_of(self, files: Ints) -> int:
        """Return at most how many readers it takes one by one to look these files up."""
        readers = self._queues.readers
        return int(readers.costs(distinct(files)).sum()) if readers else 0

    # Stops.

    def waiting_at(self, need: Need, cartridge: int) -> tuple[Ints, Ints] | None:
        """Return the leads on a cartridge of the campaign's unopened tasks, and those tasks.
        One task stands for its series.
        """
        if cartridge not in need.stops or not need.index:
            return None
        files, rows = need.index.leads.at(cartridge)
        if need.linked:
            waits = need.marks[tasks := need.index.first_with(need.marks, WAITING, rows)] == WAITING
        else:
            state = need.queue.campaign.state
            tasks = need.index.first_with(state, 0, rows)
            waits = (state[tasks] | self._buffer.counted[files]) == 0
        if len(files := files[waits]):
            return files, tasks[waits]
        del need.stops[cartridge], self.callers[cartridge][need]
        return None

    def add_stops(self, need: Need, cartridges: Iterable[int]) -> None:
        """The campaign may have unopened tasks on these cartridges, for its routes' ends."""
        known, library_of = need.index.leads.bytes if need.index else {}, self._media.libraries.of
        for cartridge in cartridges:
            if cartridge in known:
                self.news[cartridge] += 1
                if cartridge not in need.stops:
                    need.stops[cartridge] = self.callers[cartridge][need] = None
                    need.routes.setdefault(library_of(cartridge), deque()).append(cartridge)
                self.wants_a_drive(need, cartridge)

    def add_stops_for(self, need: Need, files: Ints) -> None:
        """Likewise for these files, which the index may have in either of two libraries."""
        self.add_stops(need, np.union1d(*map(distinct, self._media.copies(files))).tolist())

    def drop_stops(self, need: Need) -> None:
        for cartridge in need.stops:
            del self.callers[cartridge][need]
        need.stops, need.routes = {}, {}

    # Opening a task.

    def open(self, need: Need, task: int, sponsor: Need, *, as_guest: bool = False) -> None:
        """Book all inputs, which opens the rest of the task's series too. The debts are owed to
        the task's campaign and to the sponsor.
        """
        inputs, counted = need.queue.campaign.inputs(task), self._buffer.counted_at
        new, weight = self.unbooked(inputs), self.weight(need, inputs)
        is_folder = len(new) > MAX_INPUTS_PER_TASK
        whole = self._book_many(new, sponsor, as_guest) if is_folder else ()
        for file in () if is_folder else new:
            self._book(file, sponsor, as_guest)
        count = need.mark_open(task) if need.linked else 1
        if need.linked:
            self._unpin(need, inputs, count)
        if missing := [file for file in inputs if not counted[file]]:
            if need.linked:
                need.unready_bytes += count * weight
                self.unready_bytes += count * weight
            gain = count * weight / len(missing)
            self._owe_all(missing, list(dict.fromkeys((need, sponsor))), gain)
            self._note_fronts(need, task, missing)
            for file in new if need.pins else ():
                self._note_hub(need, file, weight)
        for other, its_task in whole:
            if other.mark_at[its_task] == WAITING:
                self.open(other, its_task, sponsor)
        self._open_the_booked(new, sponsor)

    def open_ordered(self, need: Need, tasks: Ints, sponsor: Need) -> None:
        """Do as `open` for tasks that each lacked one file, which has just been ordered."""
        batch = need.queue.campaign.tasks
        inputs, counts = batch.inputs_of(tasks), batch.offsets[tasks + 1] - batch.offsets[tasks]
        starts, weights = counts.cumsum() - counts, self.weights(need, tasks)
        need.marks[tasks] = OPEN
        need.open_tasks += len(tasks)
        need.unready_bytes += (total_bytes := float(weights.sum()))
        self.unready_bytes += total_bytes
        for file, count in Counter(filter(need.pins.__contains__, inputs.tolist())).items():
            self._unpin(need, [file], count)
            if not (sponsor.is_request or need.is_request):
                self.end_loan(file)
        if (are_owed := ~self._buffer.counted[inputs]).any():
            gains = (weights / (np.add.reduceat(are_owed, starts) + 1)).repeat(counts)[are_owed]
            debts, first, its = np.unique(inputs[are_owed], return_index=True, return_inverse=True)
            readers = tasks.repeat(counts)[are_owed][first].tolist()
            gains = np.bincount(its, gains).tolist()
            for file, gain, task in zip(debts.tolist(), gains, readers, strict=True):
                self._owe_all([file], list(dict.fromkeys((need, sponsor))), gain)
                self._note_fronts(need, task, [file])

    def pin(self, file: int, sponsor: Need, gain: float) -> None:
        """Book a file for tasks that are not open."""
        self._book(file, sponsor, as_guest=True)
        self.owe(file, sponsor, gain)
        self._open_the_booked([file], sponsor)

    def _note_hub(self, need: Need, file: int, weight: float) -> None:
        """A much-read file is owed at once for all the tasks that will wait for it."""
        readers, is_minor = need.pins.get(file, 0), file not in self.fronts
        if readers >= HUB_READERS and is_minor and readers * weight > HUB * self._buffer.room_bytes:
            self.hubs[self.owed_on[file]].add(file)
            self.owe(file, need, HUB * self._buffer.room_bytes)

    def _note_fronts(self, need: Need, task: int, debts: list[int]) -> None:
        campaign, leads = need.queue.campaign, set(debts)
        if need.linked and need.index:
            leads.intersection_update(need.index.leads_among(task, campaign.inputs(task)))
        self.fronts |= leads
        for file in debts if len(leads) < len(debts) else ():
            self.news[self.owed_on[file]] += file not in leads

    def _book(self, file: int, sponsor: Need, as_guest: bool) -> None:
        size, cartridge = self._files.size.item(file), self._media.cartridge(file)
        self.owed_on[file], self.debts[cartridge][file] = cartridge, []
        self.owed_bytes += size
        claimants = self.claimants(file)
        if claimants.waiting:
            if guard := self._line.guard:
                guard.count(file, size)
            self._pin_for_the_waiting(file, claimants, as_guest)
        if sponsor.is_request and sponsor in claimants.owners:
            self.lend(file, sponsor.party)

    def _book_many(self, files: list[int], sponsor: Need, as_guest: bool) -> list[tuple[Need, int]]:
        """Do as `_book` for a folder's files. Return the tasks that now have all their inputs
        booked. The caller opens those, so a file that only they read is not pinned.
        """
        self.has_opened_a_folder = True
        ids, debts, known = np.array(files, np.int32), self.debts, self._claimants
        kinds, cartridges = self.distinct_claimants(files), self._media.cartridges(ids).tolist()
        self.owed_on.update(zip(files, cartridges, strict=True))
        self.owed_bytes += int(self._files.size[ids].sum())
        for file, cartridge in zip(files, cartridges, strict=True):
            debts[cartridge][file] = []
        if guard := self._line.guard:
            guard.count_all(ids)
        readers = dict.fromkeys(pair for its in kinds for pair in its.tasks)
        whole = {
            (need, task): None
            for need in dict.fromkeys(need for need, _ in readers)
            for task in self._all_booked(need, np.array([t for n, t in readers if n is need]))
        }
        pinning = {its for its in kinds if its.wide or not all(it in whole for it in its.tasks)}
        for file in [file for file in files if known[file] in pinning] if pinning else ():
            self._pin_for_the_waiting(file, known[file], as_guest)
        for file in files if sponsor.is_request else ():
            if sponsor in known[file].owners:
                self.lend(file, sponsor.party)
        return list(whole)

    def _pin_for_the_waiting(self, file: int, claimants: Claimants, as_guest: bool) -> None:
        if as_guest:
            self.guests.add(file)
        for need, count in claimants.waiting.items():
            self._add_pin(need, file, count)

    def lend(self, file: int, party: Party) -> None:
        if file not in self.loans:
            self.loans[file] = party
            party.lent_bytes += self._files.size.item(file)

    def end_loan(self, file: int) -> None:
        if party := self.loans.pop(file, None):
            party.lent_bytes -= self._files.size.item(file)

    def _open_the_booked(self, files: list[int], sponsor: Need) -> None:
        """Open the tasks for which one of these was the last input without room."""
        for claimants in dict.fromkeys([self._claimants[it] for it in files if it in self.pins]):
            readers = claimants.tasks
            for need, tasks in claimants.wide:
                if len(tasks) > max(len(need.pins), MANY_READERS):
                    pinning = self.booked_inputs(need, only_pins=True)[1]
                    tasks = distinct(_marked(need, pinning, WAITING))
                if len(whole := self._all_booked(need, tasks)) > max(self._portion, MANY_READERS):
                    self.unsure.append(need)  # a recount opens them, over several steps
                else:
                    readers = readers + [(need, task) for task in whole]
            self._context.allowance.spend(len(readers))
            for need, task in readers:
                inputs = need.queue.campaign.inputs(task)
                if need.mark_at[task] == WAITING and all(map(self.is_booked, reversed(inputs))):
                    self.open(need, task, sponsor)

    def _all_booked(self, need: Need, tasks: Ints) -> list[int]:
        return list(tasks[self._all_inputs(need, tasks, self._are_booked)].tolist())

    def _all_inputs(self, need: Need, tasks: Ints, test: Callable[[Ints], Flags]) -> Flags:
        """Return for each task whether all its inputs pass the test."""
        batch = need.queue.campaign.tasks
        passes = test(batch.inputs[batch.offsets[tasks]])  # the first rules out most folders
        counts = batch.offsets[(tasks := tasks[passes]) + 1] - batch.offsets[tasks]
        inputs, starts = batch.inputs_of(tasks), np.cumsum(counts) - counts
        passes[passes.copy()] = np.logical_and.reduceat(test(inputs), starts)
        return passes

    def _are_booked(self, files: Ints) -> Flags:
        booked, owed = self._buffer.counted[files], self.owed_on
        if len(files) < len(owed):
            booked |= np.fromiter(map(owed.__contains__, files.tolist()), np.bool_, len(files))
        elif owed:
            booked |= np.isin(files, self._debt_files())
        return booked

    def _debt_files(self) -> Ints:
        return np.fromiter(self.owed_on, np.int32, len(self.owed_on))

    # Pins.

    def _add_pin(self, need: Need, file: int, readers: int) -> None:
        size = self._files.size.item(file)
        if file not in self.pins:
            self.pins[file] = []
            self.pinned_bytes += size
            self.old_pins.append((self._context.now, file))
        self.pins[file].append(need)
        need.pins[file] = readers
        need.pinned_bytes += size * (file not in self.guests)

    def _unpin(self, need: Need, files: Iterable[int], count: int = 1) -> None:
        """So many unopened readers of each of these files are so no more."""
        pins = need.pins
        for file in files if pins else ():
            if (readers := pins.get(file, 0)) > count:
                pins[file] = readers - count
            elif readers:
                self._drop_pin(need, file)

    def _drop_pin(self, need: Need, file: int) -> None:
        size = self._files.size.item(file)
        del need.pins[file]
        need.pinned_bytes -= size * (file not in self.guests)
        self.pins[file].remove(need)
        if not self.pins[file]:
            del self.pins[file]
            self.pinned_bytes -= size
            self.guests.discard(file)
            if not self.pins:
                self.old_pins.clear()

    def _unbook(self, file: int) -> None:
        for need in list(self.pins.get(file, ())):
            self._drop_pin(need, file)
        self._claimants.pop(file, None)
        self.end_loan(file)

    # Debts and orders.

    def owe(self, file: int, need: Need, gain: float) -> None:
        files = need.owed.setdefault(cartridge := self.owed_on[file], {})
        if file not in files:
            self.debts[cartridge][file].append(need)
        files[file] = files.get(file, 0) + gain
        self.wants_a_drive(need, cartridge)

    def _owe_all(self, files: list[int], needs: list[Need], gain: float) -> None:
        """Do as `owe` for each file and each of the campaigns."""
        for cartridge, its in groupby(files, self.owed_on.__getitem__):
            debts, run = self.debts[cartridge], list(its)
            for need in needs:
                owed = need.owed.setdefault(cartridge, {})
                for file in run:
                    if file not in owed:
                        debts[file].append(need)
                    owed[file] = owed.get(file, 0) + gain
                self.wants_a_drive(need, cartridge)

    def _settle(self, file: int) -> None:
        cartridge = self.owed_on.pop(file)
        self.owed_bytes -= self._files.size.item(file)
        self.fronts.discard(file)
        if cartridge in self.hubs:
            self.hubs[cartridge].discard(file)
        for need in self.debts[cartridge].pop(file):
            del need.owed[cartridge][file]
            if not need.owed[cartridge]:
                del need.owed[cartridge]

    def forgive(self, file: int) -> None:
        """Drop a debt that no open task needs."""
        self._settle(file)
        self._unbook(file)
        self.lanes.leave([file])

    def ordered(self, file: int, size: int, owners: list[Need]) -> None:
        if file in self.owed_on:
            self._settle(file)
        self.on_order[file] = owners
        for need in owners:
            need.ordered_bytes += size + 1
            need.refusal = None
            if not need.linked:
                need.unready_bytes += size
                self.unready_bytes += size

    def arrived(self, copies: Iterable[Copy]) -> None:
        """These reads are over, one way or another."""
        on_order = self.on_order
        for copy in copies:
            for need in on_order.pop(copy.file, ()):
                need.ordered_bytes -= copy.size + 1

    # What happens elsewhere.

    def committed(self, need: Need, task: int) -> None:
        if task < len(need.mark_at) and (mark := need.mark_at[task]):
            need.mark_at[task] = OUT
            if mark == OPEN:
                need.open_tasks -= 1
            else:
                self._unpin(need, need.queue.campaign.inputs(task))

    def released(self, files: Sequence[int]) -> None:
        self.lanes.leave(files)
        for file in files if self.loans or self.owed_on else ():
            if file in self.owed_on:
                self.forgive(file)
            elif file in self.loans:
                self.end_loan(file)

    def forget_unclaimed(self, staged: Ints) -> None:
        """`staged` are those of them that are in the buffer."""
        self.lanes.leave_all(distinct(staged))
        claims = self._files.claims_at
        self.released([file for file in (*self.owed_on, *self.loans) if not claims[file]])

    def lost(self, files: Ints) -> list[Need]:
        """These files have left the buffer. Return the campaigns that need a `recount`."""
        files = distinct(files[(files >= 0) & (files < len(self._files))])
        files, unsure = files[~self._buffer.counted[files]], list[Need]()
        is_few, readers = len(files) <= MAX_OWED_AGAIN, self._queues.readers
        noted = files
        if len(self.pins) + len(self.loans) < len(files):
            noted = np.intersect1d(files, np.fromiter((*self.pins, *self.loans), np.int32))
            self._claimants.clear()
        for file in noted.tolist():
            if file not in self.owed_on:
                self._unbook(file)
        for campaign, its, tasks in readers.of(files) if readers else ():
            if not (need := self.needs.get(campaign)):
                continue
            if not need.linked:
                self.add_stops_for(need, its[need.queue.campaign.state[tasks] == 0])
                continue
            known = tasks < len(need.marks)
            is_open = need.marks[tasks[known]] == OPEN
            its, tasks = its[known][is_open], tasks[known][is_open]
            if is_few and len(tasks) <= MAX_OWED_AGAIN:
                self._owe_again(need, its, tasks)
            else:
                self.close(need, tasks)
                unsure.append(need)
        self.lanes.leave_all(files[~self._are_booked(files) | (self._files.claims[files] == 0)])
        return unsure

    def _owe_again(self, need: Need, files: Ints, tasks: Ints) -> None:
        inputs, lost = need.queue.campaign.inputs, defaultdict[int, list[int]](list)
        weights = {task: self.weight(need, inputs(task)) for task in set(tasks.tolist())}
        for file, task in zip(files.tolist(), tasks.tolist(), strict=True):
            if file not in self.owed_on:
                self._book(file, need, as_guest=False)
            self.owe(file, need, weights[task])
            lost[task].append(file)
        for task, its in lost.items():
            self._note_fronts(need, task, its)

    def turned_up(self, files: Ints) -> list[Need]:
        """These files are in the buffer unasked. Return the campaigns that need a `recount`."""
        files = files[self._buffer.counted[files]]
        for file in np.intersect1d(files, self._debt_files()).tolist() if self.owed_on else ():
            self._settle(file)
        readers = self._queues.readers
        found = readers.of(distinct(files), 1) if readers and self.linked else ()
        return [it for c, _, _ in found if (it := self.needs.get(c)) and it.linked]

    def close(self, need: Need, tasks: Ints) -> None:
        """Make these open tasks unopened again. Call `recount` next."""
        need.marks[tasks] = WAITING
        if need.order:
            need.order.at = need.order.passed = 0
        self.add_stops(need, need.index.leads.bytes if need.index else ())

    def drop_debts(self, files: Iterable[int]) -> list[Need]:
        """Forgive these debts, and close their tasks. Return the campaigns to `recount`."""
        files, readers, found = list(files), self._queues.readers, list[Need]()
        for file in files:
            self.forgive(file)
        for campaign, _, tasks in readers.of(np.array(files, np.int32)) if readers else ():
            need = self.needs.get(campaign)
            if need and need.linked and len(tasks := _marked(need, tasks, OPEN)):
                self.close(need, tasks)
                found.append(need)
        return found

    def remove(self, need: Need) -> None:
        need.is_live = False
        del self.needs[need.queue.id]
        self.linked.pop(need, None)
        self.steps.pop(need, None)
        self.counting.pop(need, None)
        self._count_again.discard(need)
        self.drop_stops(need)
        for file in list(need.pins):
            self._drop_pin(need, file)
        owed, need.owed = need.owed, {}
        for cartridge, files in owed.items():
            for file in files:
                self.debts[cartridge][file].remove(need)
                if not self.debts[cartridge][file]:
                    self.forgive(file)
        self._claimants.clear()

    def recount(self, need: Need) -> None:
        """Bring a linked campaign's marks and pins into line with its tasks and the buffer.

        Marks are set at once. If very many files are booked, `count_on` goes through the rest.
        """
        campaign, need.linked, self.linked[need] = need.queue.campaign, True, None
        need.marks = marks = extended(need.marks, campaign.tasks.count)
        need.mark_at = marks.data
        np.maximum(marks, WAITING, out=marks)
        marks *= campaign.state == 0
        need.open_tasks = int(np.count_nonzero(marks == OPEN))
        self._claimants.clear()
        if len(inputs := campaign.tasks.inputs) <= self._portion:
            self._count(need, *self._listed(need), list(need.pins))
        elif need in self.counting:  # a count that began anew each time might never end
            self._count_again.add(need)
        else:
            files = inputs if len(inputs) < len(self._buffer.by_file) else self._booked_files()
            self.counting[need] = np.r_[files, np.fromiter(need.pins, np.int32, len(need.pins))]
            self._count_portion(need)

    def count_on(self) -> None:
        """Go on with one recount."""
        if self.counting:
            self._count_portion(next(iter(self.counting)))

    def _count_portion(self, need: Need) -> None:
        left, readers = self.counting.pop(need), self._queues.readers
        files = left[: self._portion]
        if readers:
            counts = readers.counts(files)
            pairs = np.where(counts > MANY_READERS, 1, counts).cumsum()
            files = files[: max(int(pairs.searchsorted(self._portion, "right")), 1)]
        left, files = left[len(files) :], distinct(files)
        booked = files[self._are_booked(files)]
        self._count(need, *self._readers_in(need, booked), files.tolist(), booked)
        if len(left):
            self.counting[need] = left
        elif need in self._count_again:
            self._count_again.remove(need)
            self.unsure.append(need)
        if self.counting or self.unsure:
            self._context.wake(self._context.now)

    def _count(
        self, need: Need, files: Ints, tasks: Ints, checked: list[int], booked: Ints = NO_FILES
    ) -> None:
        """Set the pins among the `checked` files from these pairs of a booked file and a task, and
        from the much-read files among `booked`. Open the tasks whose inputs all have room.
        """
        marks, readers = need.marks, self._queues.readers
        waiting = distinct(_marked(need, tasks, WAITING))
        is_staged = self._all_inputs(need, waiting, self._buffer.counted.__getitem__)
        marks[waiting[is_staged]] = OPEN  # they owe nothing, so they need no more than the mark
        need.open_tasks += int(np.count_nonzero(is_staged))
        pins, counts = np.unique(files[need.marks_of(tasks) == WAITING], return_counts=True)
        new = dict(zip(pins.tolist(), counts.tolist(), strict=True))
        if readers and len(booked):
            for file in booked[readers.counts(booked) > MANY_READERS].tolist():
                views = (its for number, its in readers.views(file) if number == need.queue.id)
                if count := sum([len(_marked(need, its, WAITING)) for its in views]):
                    new[file] = count
        for file in [file for file in checked if file in need.pins and file not in new]:
            self._drop_pin(need, file)
        for file, count in new.items():
            if file in need.pins:
                need.pins[file] = count
            else:
                self._add_pin(need, file, count)
        self._claimants.clear()
        for task in self._all_booked(need, waiting[~is_staged]):
            if need.mark_at[task] == WAITING:  # or it was opened with its series
                self.open(need, task, need)

    def _booked_files(self) -> Ints:
        return np.concatenate([self._buffer.files(), self._debt_files()])

    def booked_inputs(self, need: Need, *, only_pins: bool = False) -> tuple[Ints, Ints]:
        """Return each booked file that the campaign lists, once for each task, and those tasks.

        From a long list, the files that have very many readers are left out. So are, with
        `only_pins`, those that no unopened task reads.
        """
        count = len(need.pins) if only_pins else len(self._buffer.by_file) + len(self.owed_on)
        if len(need.queue.campaign.tasks.inputs) <= 4 * count + MANY_READERS:
            return self._listed(need)
        files = np.fromiter(need.pins, np.int32, count) if only_pins else self._booked_files()
        return self._readers_in(need, files)

    def _listed(self, need: Need) -> tuple[Ints, Ints]:
        batch = need.queue.campaign.tasks
        booked = self._are_booked(batch.inputs)
        return batch.inputs[booked], batch.tasks_at(booked)

    def _readers_in(self, need: Need, files: Ints) -> tuple[Ints, Ints]:
        readers = self._queues.readers
        files = files[readers.counts(files) <= MANY_READERS] if readers else files
        found = (it[1:] for it in (readers.of(files) if readers else ()) if it[0] == need.queue.id)
        return next(found, (NO_FILES, NO_FILES))


def _marked(need: Need, tasks: Ints, mark: int) -> Ints:
    return np.asarray(tasks[need.marks_of(tasks) == mark])
