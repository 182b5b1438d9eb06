"""The parts of the steering put together, and the order of their work in a step."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from itertools import islice
from operator import attrgetter

import numpy as np

from carousel.core.buffer.copies import Buffer
from carousel.core.buffer.store import ORDERED
from carousel.core.catalog.bulk import among
from carousel.core.context import Context
from carousel.core.plan.demand import Demand, Ints, Want, distinct
from carousel.core.plan.guard import Fallback, Guard
from carousel.core.plan.proof import Proof, prove
from carousel.core.recall.guarded import PACKING_FRACTION, Guarded, Lack
from carousel.core.recall.media import Media
from carousel.core.recall.report import Cause
from carousel.core.recall.retries import Retries
from carousel.core.recall.steering.balance import Balance
from carousel.core.recall.steering.batches import Batches
from carousel.core.recall.steering.books import Books
from carousel.core.recall.steering.drives import Drives
from carousel.core.recall.steering.evictions import Evictions
from carousel.core.recall.steering.folder_room import FolderRoom
from carousel.core.recall.steering.line import Line, draw, first_of
from carousel.core.recall.steering.needs import OPEN, WAITING, Need
from carousel.core.recall.steering.orders import Orders
from carousel.core.recall.steering.probe_reads import ProbeReads
from carousel.core.recall.steering.reading import Reading
from carousel.core.recall.steering.relief import Relief
from carousel.core.recall.steering.room import STALLED, Welcome
from carousel.core.recall.steering.roster import Roster
from carousel.core.recall.steering.routes import Routes
from carousel.core.recall.steering.scale import Scale
from carousel.core.recall.steering.shares import Shares
from carousel.core.recall.steering.slots import Slots
from carousel.core.recall.steering.turns import Turns
from carousel.core.recall.visits import Visit, Visits
from carousel.core.tasks.attempts import TaskQueue
from carousel.core.tasks.queues import TaskQueues
from carousel.protocol.tape import Read, Timing
from carousel.protocol.worker import Result

WOKEN = 4  # campaigns without a turn that are tried again when room has come
WOKEN_PER_STEP = 2**10  # when all are tried again
CROWD, CROWD_READS = 1_000, 256  # so many campaigns read file by file, so a step orders fewer reads
TICK_S_PER_CAMPAIGN = 5e-4  # a tick passes over all campaigns, so a crowd's ticks are spaced
DRIFT = 1 / 64  # of the cap: steps are weighed again when so much has been read or committed
JOINED_PER_S = 2**18  # the bytes on disk of a drain's files stand a second for so many files
MAX_LISTED = 2**12  # inputs: the cartridges that a longer list has left are taken from its stops
MAX_RESUMED, RESUMED_PER_STEP = 2**14, 2**9  # of a campaign's half-read tasks, by a new leader


class Steering(Guarded):
    def __init__(
        self, context: Context, buffer: Buffer, queues: TaskQueues, visits: Visits, media: Media
    ) -> None:
        super().__init__(context, buffer, queues, visits, media)
        self.scale = scale = Scale(context.durations)
        self.books = books = Books(context, (buffer, queues, media), self)
        self.room = room = FolderRoom(context, (buffer, queues, media), books, self, scale)
        self._shares = shares = Shares(context, scale)
        self.turns = turns = Turns(context, media.libraries, room, shares, scale)
        reading = Reading(context, (buffer, media), (books, room, turns), scale)
        self._balance = balance = Balance(context, (buffer, visits, media), books)
        balance.on_change = self._rebalanced
        self._routes = routes = Routes(
            context, media, (books, room, turns, reading, balance), scale
        )
        self._orders = Orders(context, (buffer, queues, visits, media), books, self, scale)
        rules = books, room, turns, reading, routes
        batches = Batches(context, (buffer, queues, media), (books, room, reading, self._orders))
        self.visitors = Drives(context, (visits, media, self, self._orders, batches), rules, scale)
        self.roster = Roster(
            context, (queues, media), (books, room, turns, routes, shares, balance)
        )
        self.slots = Slots(context, queues, (books, turns), scale)
        self._relief = Relief(context, media, books, room, scale)
        self._evictions = Evictions(context, (buffer, queues), (books, room, shares), self, scale)
        self._probe_reads = ProbeReads(self._files, books, room, scale)
        self._retries = Retries(context, buffer, visits, media)
        books.wants_a_drive = self._wants_a_drive
        visits.on_arrival = books.arrived
        self._joined = np.zeros(0, np.int32)  # the files that the last plan's proof had to count
        self._drain = self._joined, 0.0, 0  # those, until when their bytes stand, and the bytes
        self._places: object = self._where_files_are()
        self._tick_at = self._woken_at = self._rescued_at = -np.inf
        self._weighed_bytes = 0.0  # read and committed, when the steps were last weighed
        self._seen: object = None  # the room and the backlog, when sleepers were last woken
        self._cap_bytes = 0  # at the last decision
        self._stalled: dict[Need, None] = {}  # of those that hold room, when last looked for
        self._epoch = 0  # the room's, when the slots were last shared
        self._resting: set[int] = set()  # the cartridges that rested then
        self._is_dirty = True  # something that limits the visits has changed
        self._knows_backlogs = False  # a new leader has found the tasks that are ready
        self._half_read: Iterator[tuple[Need, int]] | None = None  # an earlier leader's, to open
        self._rescued: object = None  # how things stood when the way out was last sought
        self._held_up: tuple[object, list[Need]] = None, []  # the line's first task then; by whom
        self._first: tuple[object, float] = None, 0  # the line's first task, and since when
        self._short_of_room = frozenset[int]()
        self._to_wake: dict[Need, None] = {}
        self._wants_a_plan = False
        self.awaits_line: Callable[[], bool] = lambda: False

    # For the replanner.

    @property
    def quiet(self) -> bool:
        reading = (visit for visit in self._visits.open.values() if not visit.library.out)
        return not any(reading) and self._is_at_rest(self._queues.running.values())

    @property
    def drained(self) -> bool:
        ordered = np.fromiter(self._buffer.ordered, np.int32)
        out = self._libraries.out
        joined = ordered[among(ordered, self._joined)] if self.frozen else ordered
        if any(self._media.cartridge(file) not in out for file in joined.tolist()):
            return False
        running, readers = self._queues.running, self._queues.readers
        if not self._is_at_rest(queue for queue in running.values() if not queue.single):
            return False
        staged = self._joined[self._buffer.counted[self._joined]]
        found = {campaign for campaign, _, _ in readers.of(staged, 1)} if readers else set()
        return self._is_at_rest(running[it] for it in found if it in running)

    def _is_at_rest(self, queues: Iterable[TaskQueue]) -> bool:
        if self._queues.searching or self._buffer.busy or self.roster.busy:
            return False
        waiting = self._queues.waiting
        if any(
            queue.runs or (queue.id in waiting and queue.open_tasks and not queue.stalled)
            for queue in queues
            if queue.campaign.reads_tape and not queue.stuck
        ):
            return False
        unanswered = *self._buffer.deleting.values(), *self._visits.strays()
        return all(copy.store.node.away for copy in unanswered if self.is_frozen(copy.file))

    def is_frozen(self, file: int) -> bool:
        """Return whether a drain keeps the file on tape. With no drain, that is any file."""
        if not self.frozen:
            return True
        at = int(self._joined.searchsorted(np.int32(file)))
        return at < len(self._joined) and self._joined.item(at) == file

    def joined_bytes(self) -> int:
        """A long list of files is gone through less often."""
        joined, now = self._joined, self._context.now
        if self._drain[0] is not joined or now >= self._drain[1]:
            size_bytes = int(self._files.size[joined[self._buffer.counted[joined]]].sum())
            self._drain = joined, now + len(joined) // JOINED_PER_S, size_bytes
        return self._drain[2]

    @property
    def exempt(self) -> list[int]:
        needs = self.room.productions if self.frozen else ()
        return [need.queue.id for need in needs if not need.linked and need.has_opened]

    @property
    def gapless(self) -> int | None:
        return self._orders.gapless

    def prove(self, demand: Demand) -> Proof:
        return prove(demand)

    def begin_plan(self, joiners: list[Want]) -> Callable[[Demand], Demand]:
        self._wants_a_plan, place = False, self._balance.placing()

        def note_joined(demand: Demand) -> Demand:
            joined = np.zeros(len(demand.size), np.bool_)
            for want in (*demand.wants, *joiners):
                joined[want.tasks.inputs[: None if want.joined else 0]] = True
            self._joined = np.flatnonzero(joined).astype(np.int32)
            return place(demand)

        return note_joined if joiners or self._queues.swept else lambda demand: demand

    def prepare(self, plan: Proof) -> Callable[[], None]:
        return partial(self._follow, plan, draw(plan, self.room.line.rank))

    def _follow(self, plan: Proof, line: Line) -> None:
        self._put_in_force(plan)
        was_ranked, self.room.line = bool(self.room.line.rank), line
        for need in self.books.linked:
            need.order = line.order_of(need)
        self.room.forget_head()
        self.room.lanes.follow(line.chains)
        for need in self.room.productions if line.rank or was_ranked else ():
            self._routes.lay(need)

    def new_guard(self, fallback: Fallback, on_disk: Ints) -> Guard:
        guard = super().new_guard(fallback, on_disk)
        guard.promise(self.promised_bytes)
        return guard

    def obey(self, guard: Guard | None) -> None:
        """A new guard counts the debts that it has room for. The others are dropped, since they
        could not be ordered, and would keep the room of the line's first task.
        """
        super().obey(guard)
        refused = list[int]()
        for file in self.books.owed_on if guard else ():
            if guard and guard.grant(file, size := self._files.size.item(file)):
                guard.count(file, size)
            else:
                refused.append(file)
        if refused:
            self.books.unsure += self.books.drop_debts(refused)
            self.reconsider()

    def promise(self, size_bytes: int) -> None:
        self.promised_bytes = size_bytes
        if self.guard:
            self.guard.promise(size_bytes)

    def wants_a_plan(self) -> bool:
        return self._wants_a_plan

    def cartridges_left(self, queue: TaskQueue) -> set[int] | None:
        need, campaign = self.books.needs.get(queue.id), queue.campaign
        if not (need and need.index):
            return None if queue.open_tasks and queue.live else set()
        if len(campaign.tasks.inputs) > MAX_LISTED:
            return need.stops.keys() | need.owed.keys()
        files = campaign.tasks.inputs_of(np.flatnonzero(campaign.state == 0))
        return set(self._media.cartridges(files[~self._buffer.counted[files]]).tolist())

    def gets_no_reads(self, queue: TaskQueue) -> bool:
        """Return whether the campaign's own backlog keeps all its other files on tape."""
        need = self.books.needs.get(queue.id)
        if not need or need.ordered_bytes or need.owed or need not in self.turns.sleeping:
            return False
        return bool(need.backlog_bytes) and need.refusal == (Cause.ROOM, need)

    # What happens elsewhere.

    def reconsider(self) -> None:
        self._is_dirty = True
        self._context.wake(self._context.now)

    def review(self, *, recount: bool = False) -> None:
        return

    def _where_files_are(self) -> object:
        closed = self.closed if self._balance.applies else self._libraries.out
        return len(self._files.replaced), closed, hash(frozenset(self._media.detours.items()))

    def rerouted(self) -> None:
        self.reconsider()
        if (places := self._where_files_are()) != self._places:
            self._places, books = places, self.books
            books.unsure += books.drop_debts(books.owed_on)
            books.measure()
            self._balance.review()
            self.roster.reindex(books.needs.values())

    def _rebalanced(self) -> None:
        self.roster.reindex(self.room.productions)
        self._wants_a_plan |= bool(self._queues.swept)  # for the line's order of the cartridges

    def enforce_limits(self) -> None:
        super().enforce_limits()
        self.rerouted()  # a file on a held cartridge may be in another library too

    def committed(self, results: list[Result]) -> None:
        books = self.books
        for result in results if books.linked else ():
            if (need := books.needs.get(result.campaign)) and need.linked:
                books.committed(need, result.task)

    def released(self, files: Sequence[int]) -> None:
        if self.guard:
            self.guard.released(files)
        self.books.released(files)

    def released_all(self, files: Ints) -> None:
        if self.guard:
            self.guard.forget_unclaimed()
        self.books.forget_unclaimed(files)

    def _wants_a_drive(self, need: Need, cartridge: int) -> None:
        has_ticket = self._libraries.of(cartridge) in need.tickets
        if need.index and not (has_ticket or self.visitors.waits_for(need, cartridge)):
            self.turns.wake(need)

    # A step.

    def advance(self, *, workers_known: bool) -> None:
        knows_backlogs = workers_known and (self._knows_backlogs or not self._queues.searching)
        buffer, visits, books = self._buffer, self._visits, self.books
        if books.has_put_off_a_folder:
            self.reconsider()
        books.begin_step()
        if self._to_wake:
            self._wake_in_portions(())
        if visits.timing:
            self._measure(visits.timing)
        if buffer.has_losses or buffer.unwanted:
            self._account()
        if len(unplanned := buffer.take_unplanned()):
            counted = unplanned[buffer.counted[unplanned]]
            self.unsure |= bool(self.guard and not self.guard.catch_up(counted))
            books.unsure += books.turned_up(unplanned)
            self._evictions.may_lack_loans = True
        if buffer.taking_in:
            return
        self.roster.advance()
        self._recount()
        knows_backlogs &= self.room.lanes.are_laid or not self.roster.busy
        if knows_backlogs != self._knows_backlogs:  # the last tick's figures lack them
            self._is_dirty, self._tick_at = True, -np.inf
        self._knows_backlogs = knows_backlogs
        self.room.lanes.settle()
        if visits.changed:
            self.visitors.follow_the_visits()
        if self.may_read and (books.needs or visits.open or self._media.failing.entries):
            self._steer()
        self._recount()

    def _measure(self, timing: Timing) -> None:
        """Campaigns may have queued before the library was heard, or while it had no drives."""
        scale = self.scale
        is_new = timing != scale.timing or self.drives >= 2 * scale.drives
        scale.measure(timing, self.drives, self._buffer.room_bytes)
        if is_new:
            self._tick_at = min(self._tick_at, self._context.now + scale.tick_s)
            self._wake_in_portions(self.books.needs.values())

    def _wake_in_portions(self, needs: Iterable[Need]) -> None:
        """Wake these campaigns and those left from earlier steps, the most urgent first."""
        due = self._to_wake | dict.fromkeys(needs)
        order = list(due) if len(due) <= WOKEN_PER_STEP else sorted(due, key=attrgetter("haste_s"))
        self._to_wake = dict.fromkeys(order[WOKEN_PER_STEP:])
        for need in order[:WOKEN_PER_STEP]:
            self.turns.wake(need)
        if self._to_wake:
            self._context.wake(self._context.now)

    @property
    def may_read(self) -> bool:
        """Whether the buffer is known, and the linked campaigns in the line have their proof."""
        return self.knows_the_buffer and self.plan is not None and not self.unsure

    def _recount(self) -> None:
        needs, self.books.unsure = dict.fromkeys(self.books.unsure), []
        for need in needs:
            if need.is_live:
                self.roster.recount(need)

    def _account(self) -> None:
        buffer, visits, media, books = self._buffer, self._visits, self._media, self.books
        for copy in buffer.unwanted:
            if copy.state is ORDERED and not self._files.claims[copy.file]:
                visits.take_back(copy)
        for copy in buffer.lost:
            if visit := visits.visit_of.get(copy):
                media.note(copy.id, copy.file, visit.cartridge, visit.id)
                visits.take_back(copy)
                visits.settle(copy, visit)
        if buffer.lost_files or not all(copy.store.node.up for copy in buffer.lost):
            for turn in (mount.turn for mount in self.visitors.mounts.values()):
                if turn and turn.is_sweep:  # it goes back for them before it leaves its drive
                    turn.wraps = True
        books.arrived(buffer.lost)
        lost = [np.array([copy.file for copy in buffer.lost], np.int32), *buffer.lost_files]
        buffer.forget_losses()
        books.unsure += books.lost(np.concatenate(lost))
        if closed := media.unreadable_among(lost):
            media.check_cartridges(closed)
            self._context.wake(self._context.now)

    def _steer(self) -> None:
        visits, now = self._visits, self._context.now
        is_tick, is_dirty = now >= self._tick_at, self._is_dirty
        self._wake_some()
        retries = not self.frozen and self._retries.are_due(self.drives)
        probe_reads = self._probe_reading() if self._queues.troubled else []
        is_due = is_tick or is_dirty or retries or probe_reads or visits.changed
        if is_due or self.visitors.is_due():
            self._is_dirty = False
            self._orders.begin_step()
            if len(self.books.needs) > CROWD:
                self._orders.allowance = min(self._orders.allowance, CROWD_READS)
            self._note_closed()
            self._note_shrunk()
            self._routes.awaits_line = self.awaits_line()
            self._weigh_steps(is_tick)
            self.room.begin_step(knows_backlogs=self._knows_backlogs, is_tick=is_tick)
            if is_dirty:
                self._drop_stalled_debts()
            self._pack()
            if self._epoch != self.room.epoch:
                self._epoch = self.room.epoch
                self.slots.share()
            if self._resume_half_read():
                self._is_dirty = True
                self._context.wake(now)
                return
            if is_tick:
                self._tick()
            for need in probe_reads:
                self._probe_reads.send(need)
            if retries:
                self._retries.order(self.drives, self._order_failing)
                self.visitors.follow_the_visits()
            self.visitors.advance()
            if is_tick:
                self.visitors.tick()
            self._note_lack()
            visits.changed = False
        if self.lack is not Lack.NOTHING and not visits.open and not self.frozen:
            self._find_the_way_out()
        if self.turns.sleeping or visits.open or self.room.busy:
            self._context.wake(self._tick_at)

    def _pack(self) -> None:
        """Packing leaves the emptier nodes without traffic, so it waits until room is short."""
        gap_bytes, cap_bytes = self.plan.gap_bytes if self.plan else 0, self.scale.cap_bytes
        is_short = self._buffer.free_bytes < cap_bytes / 4 + gap_bytes
        self._buffer.pack(is_short and gap_bytes > PACKING_FRACTION * cap_bytes)

    def _probe_reading(self) -> list[Need]:
        needs = (self.books.needs.get(number) for number in self._queues.troubled)
        return [need for need in needs if need and self._probe_reads.is_wanted_by(need)]

    def _order_failing(self, visit: Visit, files: list[int]) -> list[Read]:
        room, before_bytes = self.room, self.books.free_bytes
        spare_bytes = room.free_bytes - room.lanes.kept_from(None)
        reads = self._orders.order_failing(visit, files, spare_bytes)
        room.free_bytes -= before_bytes - self.books.free_bytes
        if reads:
            self.books.unsure += self.books.turned_up(np.array([it.file for it in reads], np.int32))
        return reads

    def _wake_some(self) -> None:
        """Wake campaigns without a turn: all if a limit has changed, a few if room has come."""
        turns, now = self.turns, self._context.now
        if not turns.sleeping:
            return
        resting, self._resting = self._resting, self._libraries.resting
        most = None if self._is_dirty or resting - self._resting else WOKEN
        seen = self._buffer.used_bytes, self._queues.churn_bytes, len(self._visits.open)
        if most and (seen == self._seen or len(self._visits.feeding) >= self.drives):
            return
        if most and now < (soonest := self._woken_at + self.scale.retry_s / 2):
            self._context.wake(soonest)
            return
        self._queues.reset_churn()
        self._seen, self._woken_at = (seen[0], 0, seen[2]), now
        self._wake_in_portions(islice(turns.sleeping, most))

    def _note_closed(self) -> None:
        """Tasks that wait for a cartridge which cannot be read give their room back."""
        room, books = self.room, self.books
        if (closed := self.closed) != room.closed:
            room.closed = closed
        if closed and books.owed_on:
            owed = (books.debts[it] for it in closed.intersection(books.debts))
            if files := [file for its in owed for file in its]:
                books.unsure += books.drop_debts(files)
                self._recount()

    def _note_shrunk(self) -> None:
        """Tasks that may be larger than what is left of the buffer give their room back."""
        books, (was_bytes, self._cap_bytes) = self.books, (self._cap_bytes, self.scale.cap_bytes)
        for need in list(books.linked) if self._cap_bytes < was_bytes else ():
            if need.index and need.index.largest_bytes > self._cap_bytes:
                books.unsure += books.drop_debts([f for its in need.owed.values() for f in its])
        self._recount()

    def _resume_half_read(self) -> bool:
        """Open some tasks that an earlier leader has half read. Return whether more are left."""
        if self._half_read is None and self._knows_backlogs and not self.roster.busy:
            self._half_read = self._find_half_read()
        tried = 0
        for need, task in islice(self._half_read or (), RESUMED_PER_STEP):
            tried += 1
            if need.is_live and need.mark_at[task] == WAITING:
                self.room.try_open(need, task, need, Welcome(), frees=True)
        return tried == RESUMED_PER_STEP

    def _find_half_read(self) -> Iterator[tuple[Need, int]]:
        size = self._files.size
        for need in filter(attrgetter("pins"), list(self.books.linked)):
            files, tasks = self.books.booked_inputs(need, only_pins=True)
            files, tasks = files[waits := need.marks[tasks] == WAITING], tasks[waits]
            begun, batch = distinct(tasks), need.queue.campaign.tasks
            parts = size[files] / self._files.claims[files].clip(1)
            read = np.bincount(begun.searchsorted(tasks), parts, len(begun))
            inputs, counts = batch.inputs_of(begun), batch.offsets[begun + 1] - batch.offsets[begun]
            whole = size[inputs] / self._files.claims[inputs].clip(1)
            whole = np.bincount(np.arange(len(begun)).repeat(counts), whole, len(begun)) + 1
            order = np.argsort(-read / whole)[:MAX_RESUMED]
            for task in begun[order[4 * read[order] >= whole[order]]].tolist():
                yield need, task

    def _tick(self) -> None:
        room, scale = self.room, self.scale
        crowd_s = TICK_S_PER_CAMPAIGN * len(self.books.needs)
        self._tick_at = self._context.now + max(scale.tick_s, crowd_s)
        self._shares.tick()
        unread_bytes = 0.0
        for need in room.productions:
            need.uptime += (bool(need.queue.slots) - need.uptime) * scale.tick_s / scale.day_s / 2
            if len(room.productions) > 1:
                room.shared_bytes(need)
            unread_bytes += need.unread_bytes * (need.own_part if len(room.productions) > 1 else 1)
            self.turns.count_need(need)
        asked_s = self._shares.need_s() - sum([need.need_s for need in room.productions])
        self.turns.unread_bytes = unread_bytes + asked_s * scale.bytes_per_s * scale.drives / 2
        room.tick()
        self._wants_a_plan |= bool(self.guard) and room.overcounting is self.guard
        self._evictions.tick()
        self._drop_stalled_debts()
        self._relief.tick()
        self._note_short_of_room()
        self.slots.share()
        if not self.books.unready_bytes and (head := room.head()):
            room.try_open(*head, head[0], Welcome())

    def _drop_stalled_debts(self) -> None:
        """What only a stalled campaign waits for would stand idle once it was read. As it stalls,
        the tasks that are on their way count as its backlog.
        """
        books, room, known = self.books, self.room, self._stalled
        self._stalled = {need: None for need in room.busy if need.queue.stalled}
        for need in [need for need in self._stalled if need.owed and not need.queue.failing]:
            if room.is_backed_up(need, STALLED) or not (need in known or room.room_for(need)):
                debts = (it for files in need.owed.values() for it in files)
                books.unsure += books.drop_debts(filter(self._is_for_the_stalled, debts))
        self._recount()

    def _is_for_the_stalled(self, file: int) -> bool:
        return all(need.queue.stalled for need in self.books.claimants(file).owners)

    def _weigh_steps(self, is_tick: bool) -> None:
        """A step's task may have its files, and wait for its parent's task."""
        done_bytes = sum([need.counted_bytes for need in self.room.productions])
        moved_bytes = self._visits.read_bytes + done_bytes
        if not is_tick and abs(moved_bytes - self._weighed_bytes) < DRIFT * self.scale.cap_bytes:
            return
        self._weighed_bytes = moved_bytes
        for need in list(self.books.steps):
            queue, (files, tasks) = need.queue, self.books.booked_inputs(need)
            waits = (queue.campaign.state[tasks] | queue.place[tasks]) == 0
            waits &= self._buffer.servable[files] & ~np.isin(tasks, list(queue.runs))
            if need.linked:
                waits &= need.marks[tasks.clip(max=len(need.marks) - 1)] == OPEN
            need.parent_bytes = float(self._files.size[distinct(files[waits])].sum())
            if need.parent_bytes:
                self.room.busy[need] = None

    def _note_lack(self) -> None:
        mounts = self.visitors.mounts.values()
        reading = sum([bool(mount.visit.pending) and not mount.is_parked for mount in mounts])
        causes = {it.refusal and it.refusal.cause for it in islice(self.turns.sleeping, 64)}
        if reading >= self.drives:
            self.lack = Lack.NOTHING
        elif causes - {Cause.SHARER, Cause.LIBRARY, None} or any(it.is_parked for it in mounts):
            self.lack = Lack.ROOM
        else:
            self.lack = Lack.ROOM if Cause.LIBRARY in causes and self.guard else Lack.FILES

    def _find_the_way_out(self) -> None:
        """If nothing moves, drop all debts, and open the task that is sure to have room."""
        books, now = self.books, self._context.now
        if not (self._knows_backlogs and (books.linked or books.owed_on) and self.quiet):
            return
        if now < (soonest := self._rescued_at + self.scale.retry_s):
            self._context.wake(soonest)
            return
        state = self._buffer.used_bytes, self.guard, self.guard and self.guard.first_task()
        if state == self._rescued and now < self._rescued_at + self.scale.hour_s:
            return
        self._rescued_at, self._rescued = now, state
        if self.gapless in books.owed_on:  # its task has kept its campaign's others from opening
            self.room.jammed_until = now + self.scale.hour_s
            self.reconsider()
        if owed := list(books.owed_on):
            books.unsure += books.drop_debts(owed)
            self._recount()
            self._wants_a_plan |= bool(self.guard)  # which may still count those files
        self.room.begin_step(knows_backlogs=self._knows_backlogs)
        for need, task in self._sure_tasks():
            fits = self._has_room_for(books.unbooked(need.queue.campaign.inputs(task)))
            if need.mark_at[task] == WAITING and fits and self.room.may_rescue(need, task):
                self.room.open(need, task, need, as_guest=False)
                self.room.lanes.settle(need)
                self._context.wake(now)
                return
        self._half_read = None  # a sweep stops at its first refusal, so those are tried again
        self._note_held_up()

    def _has_room_for(self, files: list[int]) -> bool:
        """A file that has found no node with room is not tried again until a node has some."""
        size, gapless = self._files.size.item, self.gapless
        if gapless in files and size(gapless) > self._buffer.largest_gap_bytes:
            return False
        return sum(map(size, files)) <= self.room.free_bytes

    def _note_held_up(self) -> None:
        """The guard keeps room for the line's first task. If a sharer holds that task up, the
        replanner must seek another order, as for any first task that cannot run.
        """
        books, room, found = self.books, self.room, list[Need]()
        first = self.guard.first_task() if self.guard else None
        if first and (need := books.needs.get(first[0].id)):
            sharer = room.find_sharer(need, books.unbooked(first[0].inputs(first[1])), Welcome())
            if sharer and room.is_backed_up(sharer, 1 / 2):
                others = (it for it in books.needs.values() if it is not sharer)
                found = [sharer, *(it for it in others if room.is_backed_up(it, 1 / 2))]
                self._context.wake(self._context.now)
        self._held_up = first, found

    def _note_short_of_room(self) -> None:
        """A lane is of no use while the guard keeps its room for a task that does not fit."""
        room, now, first = self.room, self._context.now, self.guard and self.guard.first_task()
        if first != self._first[0]:
            self._first = first, now
        self._short_of_room = frozenset()
        head = self.books.needs.get(first[0].id) if first else None
        if not (first and head and head.linked and head.mark_at[first[1]] == WAITING):
            return
        if now < self._first[1] + self.scale.hour_s:
            return
        idle = (it for it in self.books.linked if not (it.has_opened or it.queue.stalled))
        refused = (it for it in idle if it is not head and it.is_out_of_turn)
        if able := {it for it in refused if room.lanes.would_cover(it, room.free_bytes)}:
            self._short_of_room = frozenset(it.queue.id for it in self.books.linked.keys() - able)

    def short_of_room(self) -> frozenset[int]:
        is_current = self.guard and self._first[0] == self.guard.first_task()
        return self._short_of_room if is_current else frozenset()

    def sharers_in_the_way(self) -> list[TaskQueue]:
        first, needs = self._held_up
        if not (needs and self.guard and first == self.guard.first_task()):
            return []
        is_sick = needs[0].is_live and (needs[0].queue.standing or needs[0].queue.stuck)
        return [need.queue for need in needs if need.is_live] if is_sick else []

    def _sure_tasks(self) -> Iterator[tuple[Need, int]]:
        """Yield the line's first task, and then the first of each other campaign that can run."""
        first = self.guard.first_task() if self.guard else None
        if first and (need := self.books.needs.get(first[0].id)) and need.linked:
            yield from [(need, first[1])] * (not need.queue.stalled)
        for need in self.books.linked:
            is_free = not (need.queue.stalled or (need.refusal and need.refusal.whose is not need))
            if is_free and need.queue.id in self._queues.booked and (its := first_of(need)):
                yield need, its[1]
