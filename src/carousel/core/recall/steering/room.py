"""Whether a task may open. The *usable* room is the cap, less pins and backlogs."""

import math
from collections.abc import Iterator, Sequence

import numpy as np

from carousel.core.buffer.copies import Buffer
from carousel.core.catalog.paged_out import start_and_size
from carousel.core.context import Context
from carousel.core.plan.demand import Ints, distinct
from carousel.core.recall.guarded import Guarded
from carousel.core.recall.media import Media
from carousel.core.recall.report import Cause
from carousel.core.recall.steering.books import Books
from carousel.core.recall.steering.idle_pins import resting_and_held_bytes, unweighed_bytes
from carousel.core.recall.steering.lanes import DOOR, Lanes
from carousel.core.recall.steering.line import Line, first_of, head_of
from carousel.core.recall.steering.needs import WAITING, Account, Need, Refusal
from carousel.core.recall.steering.scale import Scale
from carousel.core.tasks.attempts import NOT_STARTED
from carousel.core.tasks.blame import BREAKER_TASKS
from carousel.core.tasks.queues import MAX_READY, TaskQueues

REQUEST = 1 / 3  # of the cap: a campaign with less input is a request; with twice, if it is raised
BACKLOG = 1 / 3  # of the working room: what one account may have waiting for slots
START = 1 / 2  # of that, before the account has committed anything
STALLED = 1 / 4  # of that, for which a stalled campaign's own tasks are opened
PREFETCH = 1 / 2  # of the cap: how far stalled campaigns may fill it, if each is then read whole
LEAST_GREED = 1 / 4  # as the next, beside stuck backlogs; less once those are two thirds of the cap
FIRST_GREED = 9  # as the next, until it has committed anything
GREED = 16  # times the free room: the most that a production may have open
CAUTION = 4  # bytes to commit, for each in the others' stuck backlogs, to earn the free room once
KEEP, SLOWER = 3 / 16, 4  # of the cap: kept from productions whose tasks run so many times longer
LAG_HOURS = 2  # no sweep waits for the room of such a sharer, if its tasks also run so long
MEMORY_DAYS = 7  # a site has requests for so long after the last one
LATEST = 16  # campaigns, among which a new leader looks for that request
WINDOW = 0.55  # of the usable room: a production's open tasks, on a site that has requests
FEED = 1 / 8  # of the cap: what may be open there beyond the running tasks in any case
PINS = 1 / 3  # of the usable room: a production's pins, beyond what the line or the sweep needs
AHEAD_PART = 3 / 4  # of what the width leaves: pins out of turn. The rest is for newcomers
SWEPT = 5 / 8  # of the cap: what pins can reach, which is half and a third of what they leave
NARROW = 1 / 4  # of the cap: a line that needs less leaves the sweeps free to go their own way
IDLE = 3 / 4  # of the cap: no exception takes pins and backlogs past this
EARLY, EARLY_ALONE = 1 / 16, 0.4  # of the cap: the limit of pins for early reads; without requests
# Of the cap: how far pins and backlogs may grow by the files that are shared with...
FITS = 3 / 4  # a production,
CEILING = 0.92  # a request,
TOP = 1 - DOOR  # and a request of a higher priority
PINNED = 1 / 2  # of the cap: how far all but the last may take the pins, if some must wait anyway
LEAST_SHARE, EXCESS = 1 / 16, 4  # what a party's requests hold beyond its share counts this often
# Of the cap: how far a campaign may take pins and backlogs for another that...
SPILL_HELD = 7 / 8  # runs, and has held tasks, or is all that keeps the campaign from its end,
SPILL = 2 / 3  # or does not run, if it has nothing else to read itself;
SPILL_BUSY = 1 / 2  # likewise, on a site with requests or linked tasks
LADEN, LADEN_ALONE = 0.4, 0.75  # of the cap: what a party's requests have open; see `_left_for`
UNCOUNTED = 1 / 2  # of the cap: how far a new leader fills it before it knows the backlogs
FIRST_S = 0.5  # and for how long it books nothing meanwhile
HELD = 1 / 3  # of the room that the others leave: the inputs of a campaign's held tasks
CROWD = 8  # campaigns with a stop on one cartridge: further ones add ever fewer mounts
FEW_READERS = 16  # of a pin, whose other inputs are looked at
SAMPLED_TASKS, DRIFT = 512, 1 / 16  # a sample stands until so much of the unread bytes has gone
SAMPLED_TURNS = 32  # allowances: a sample is thinned to so many readers, which arrays handle
SAMPLED_PAIRS = 4  # what each campaign among those readers costs
MAX_FOLLOWED = 256  # tasks that are opened at a time in the line's order


def _last_request_at(context: Context) -> float:
    """Return when the latest request began, so that a new leader keeps room as the last one did."""
    most_bytes = REQUEST * context.settings.cap_bytes
    latest = (it for it in context.catalog.campaigns[: -LATEST - 1 : -1] if it.reads_tape)
    starts = (
        at for at, size in map(start_and_size, latest) if at is not None and size < most_bytes
    )
    return next(starts, -math.inf)


class Welcome(dict[Need, bool]):
    """Whose backlogs a visit may add to."""

    spills = False  # its campaign has nothing else to read, and goes on for those that are sick


class Room:
    def __init__(
        self,
        context: Context,
        parts: tuple[Buffer, TaskQueues, Media],
        books: Books,
        guarded: Guarded,
        scale: Scale,
    ) -> None:
        self._context, self._files, self._books = context, context.catalog.files, books
        self._buffer, self._queues, self._media = parts
        self._guarded, self._scale = guarded, scale
        self.line = Line()
        self.lanes = Lanes(context, self._buffer, books, scale, self._lacks_only_room)
        self.productions: dict[Need, None] = {}
        self.accounts: dict[tuple[object, ...], Account] = {}  # of requests
        self.backlog_bytes = 0.0
        self.asked_at = _last_request_at(context)  # when the last request came
        self.jammed_until = -math.inf  # till then, tasks with a file that no node has room for wait
        self.epoch = 0  # rises when a production comes or goes
        self.closed: frozenset[int] = frozenset()  # cartridges that cannot be read
        self.free_bytes = 0  # as of `begin_step`, less what has been booked since
        self.busy: dict[Need, None] = {}  # those that hold room, or did at the last survey
        self._largest_bytes = 0  # of the nodes' shares
        self._quickest: Need | None = None  # the healthy production with the shortest tasks
        self._stuck_bytes = 0.0  # the productions' backlogs, less what their running tasks hold
        self._asked_bytes = 0.0  # what the requests that wait for pins have yet to read
        self.overcounting: object = None  # a guard that keeps room for reads that were cancelled
        self._head: tuple[Need, int] | None = None
        self._working_bytes = 0.0  # of the running tasks that can be counted on to end
        self._sick_bytes = 0.0  # the backlogs of campaigns that are stalled, or have held tasks
        self._surveyed_at, self._knows_backlogs = -math.inf, False
        self._sampled_in: object = None  # the last step that took a sample, by its `Ready`
        self._is_idle = False  # every campaign that has files to read is stalled

    # How things stand.

    def has_requests(self) -> bool:
        return self._context.now < self.asked_at + MEMORY_DAYS * self._scale.day_s

    def note_request(self) -> None:
        """The first request in a week cancels the early reads, if those alone pass their limit."""
        books = self._books
        early = [] if self.has_requests() else list(books.guests.intersection(books.owed_on))
        if self._files.size[early].sum() > EARLY * self._scale.cap_bytes:
            books.unsure += books.drop_debts(early)
            self.overcounting = self._guarded.guard
        self.asked_at = self._context.now

    def usable_bytes(self) -> float:
        return self._scale.cap_bytes - self._books.pinned_bytes - self.backlog_bytes

    def begin_step(self, *, knows_backlogs: bool, is_tick: bool = False) -> None:
        books = self._books
        self.free_bytes, self._largest_bytes = books.free_bytes, max(self._buffer.shares, default=0)
        self.free_bytes -= 0 if knows_backlogs else int((1 - UNCOUNTED) * self._scale.cap_bytes)
        self._knows_backlogs = knows_backlogs
        self._survey()
        if knows_backlogs:
            coming_bytes = self._working_bytes + books.unready_bytes
            self.lanes.begin_step(self.free_bytes, coming_bytes, is_tick=is_tick)
            able = (it for it in self.productions if not self._holds_too_much(it))
            self.lanes.widen_streams(able, self._sick_bytes, self.free_bytes)

    def _survey(self) -> None:
        """Count what the campaigns hold. A crowd of them is counted less often."""
        books, now, running = self._books, self._context.now, self._queues.running
        crowd = (len(running) + len(self.busy)) // 128
        if now < self._surveyed_at + crowd * self._context.durations.crowd_look_s:
            return
        self._surveyed_at, needs = now, books.needs
        self._is_idle = all(it.queue.stalled for it in needs.values() if it.stops)
        seen = self.busy | dict.fromkeys(needs[it] for it in running if it in needs)
        for need in seen:
            party, need.account.backlog_bytes = need.party, 0
            party.open_bytes = party.idle_bytes = party.stalled_bytes = 0
        self.busy = {need: None for need in seen if need.is_live and self._weigh(need)}
        backlog_bytes = sum([need.backlog_bytes for need in self.busy])  # may count a file twice
        self.backlog_bytes = min(backlog_bytes, self._buffer.used_bytes)
        working = (it for it in self.busy if not (it.queue.stalled or it.queue.stuck))
        self._working_bytes = sum([it.working_bytes for it in working])
        self._sick_bytes = sum([it.backlog_bytes for it in self.busy if it.queue.standing])
        books.unready_bytes = sum([need.unready_bytes for need in self.busy])

    def _weigh(self, need: Need) -> bool:
        queue, task_bytes = need.queue, need.queue.task_bytes
        # Reads go on until enough tasks have failed to tell an outage from bad files.
        excused = 0 if queue.failing else BREAKER_TASKS
        unlisted = sum(map(len, queue.bulk)) + max(len(queue.parked) - excused, 0)
        need.backlog_bytes = queue.pinned_bytes + unlisted * task_bytes + self._unfed_bytes(need)
        need.working_bytes = 0 if queue.failing else queue.running_bytes  # probes free nothing
        need.backlog_bytes += queue.running_bytes - need.working_bytes
        if not (need.ordered_bytes or need.owed):
            need.unready_bytes = 0
        elif need.linked:
            ready = len(queue.runs) + queue.ready_tasks() + len(queue.resting) + len(queue.parked)
            need.unready_bytes = max((need.open_tasks - ready) * task_bytes - need.parent_bytes, 0)
        else:
            need.unready_bytes = need.ordered_bytes
        if need.is_request:
            self._charge_party(need)
        else:
            need.account.backlog_bytes += need.backlog_bytes - queue.held_bytes
        self.credit(need)
        is_unweighed = need.is_request and unweighed_bytes(queue) > 0
        return need.opened_bytes > 0 or bool(need.owed) or is_unweighed

    def _charge_party(self, request: Need) -> None:
        """Requests that can run share a limit only on what waits for a slot."""
        queue, party, backlog_bytes = request.queue, request.party, request.backlog_bytes
        idle_bytes = backlog_bytes if self._is_kept_back(request) else resting_and_held_bytes(queue)
        request.account = self.account_of(request)
        request.account.backlog_bytes += backlog_bytes - idle_bytes * (not queue.stalled)
        party.open_bytes += request.opened_bytes + unweighed_bytes(queue)
        party.idle_bytes += idle_bytes
        if queue.stalled and not queue.failing:
            party.stalled_bytes += backlog_bytes - queue.held_bytes

    def _is_kept_back(self, need: Need) -> bool:
        """Return whether further slots would start none of its tasks."""
        queue = need.queue
        return queue.stalled or queue.load >= queue.max_running or queue.allowance == 0

    def _unfed_bytes(self, need: Need) -> float:
        """Return what a step keeps for its parent's tasks. If it is well, those that run or are
        ready count only as the parent's.
        """
        step = need.queue.campaign.step
        if not (step and need.parent_bytes) or need.queue.stalled:
            return need.parent_bytes
        parents = filter(None, (self._queues.live.get(it.id) for it in step.parent.family))
        return max(need.parent_bytes - sum([q.running_bytes + q.backlog_bytes for q in parents]), 0)

    def credit(self, need: Need) -> None:
        queue = need.queue
        committed_bytes = queue.campaign.facts.committed_input_bytes * queue.distinct
        need.account.committed_bytes += max(committed_bytes - need.counted_bytes, 0)
        need.counted_bytes = committed_bytes

    def account_of(self, request: Need) -> Account:
        """Requests that cannot run share an account, and leave their healthy kin alone."""
        queue = request.queue
        key = request.party, request.priority, queue.pools, queue.stalled
        return self.accounts.get(key) or self.accounts.setdefault(key, Account())

    def tick(self) -> None:
        for need in self.productions:
            need.stuck_bytes = max(0, need.backlog_bytes - need.working_bytes)
        self._stuck_bytes = sum([need.stuck_bytes for need in self.productions])
        asking = (it for it in self._books.needs.values() if it.is_request and it.refusal)
        asking = (it for it in asking if it.refusal and it.refusal.cause is Cause.PINS)
        self._asked_bytes = sum([need.unread_bytes for need in asking])
        well = (it for it in self.productions if it.stops and not it.queue.stalled)
        well = (it for it in well if not self.is_backed_up(it, 1 / 2))
        self._quickest = min(well, key=self._run_s, default=None)

    def _run_s(self, need: Need) -> float:
        """Return how long the campaign's tasks run, as far as is known."""
        queue = need.queue
        if queue.times.samples or queue.campaign.facts.committed_seconds or not queue.runs:
            return queue.times.mean_s or queue.mean_run_s() or 0
        started = next(iter(queue.runs.values()))[0].started
        return max(queue.times.mean_s, 0 if started == NOT_STARTED else self._context.now - started)

    def shared_bytes(self, need: Need) -> float:
        """Return about how much of what the campaign has yet to read others read too.

        Once the allowance is spent, a step takes one sample. With none yet, all is shared.
        """
        unread_bytes, (epoch, then_bytes) = need.unread_bytes, need.sampled
        if epoch != self.epoch or abs(unread_bytes - then_bytes) > DRIFT * then_bytes:
            if self._context.allowance.is_spent and self._sampled_in is self._context.ready:
                return (1 if epoch < 0 else need.shared_part) * unread_bytes
            need.sampled, self._sampled_in = (self.epoch, unread_bytes), self._context.ready
            self._sample(need)
        return need.shared_part * unread_bytes

    def some_unread(self, need: Need) -> Ints:
        """Return a sorted sample of the files that the campaign has yet to order."""
        campaign, step = need.queue.campaign, need.queue.open_tasks // SAMPLED_TASKS | 1
        files = campaign.tasks.inputs_of(np.flatnonzero(campaign.state[::step] == 0) * step)
        files = distinct(files[~self._buffer.counted[files]])
        return files[:: len(files) // (4 * SAMPLED_TASKS) + 1]

    def _sample(self, need: Need) -> None:
        files, readers, allowance = (
            self.some_unread(need),
            self._queues.readers,
            self._context.allowance,
        )
        files = files[:: self._books.readers_of(files) // (SAMPLED_TURNS * allowance.whole) + 1]
        owners, sizes = np.zeros(len(files)), self._files.size[files] + 1.0
        for number, its, tasks in readers.of(files, FEW_READERS) if readers else ():
            allowance.spend(SAMPLED_PAIRS)
            if other := self._books.needs.get(number):
                owners[files.searchsorted(its[other.queue.campaign.state[tasks] == 0])] += 1
        if len(files):
            need.shared_part = float(sizes @ (owners > 1) / sizes.sum())
            need.own_part = float(sizes @ (1 / np.maximum(owners, 1)) / sizes.sum())

    def shared_mounts(self, need: Need) -> float:
        """Return about how many of a request's mounts a crowd on its cartridges needs anyway."""
        stops = need.stops if need.is_request and len(need.stops) <= CROWD else ()
        return sum([max(1 - CROWD / len(self._books.callers[it]), 0) for it in stops])

    # A campaign's own limits.

    def room_for(self, need: Need) -> float:
        """Return the bytes that the campaign could still book."""
        room, backlog_bytes = self._space_for(need), self._waiting_bytes(need)
        if (backlog_bytes or need.queue.stalled) and not self._may_prefetch(need):
            limit = self._backlog_limit(need) * (STALLED if need.queue.stalled else 1)
            room = min(room, limit - backlog_bytes)
        return 0 if self._holds_too_much(need) else max(room, 0)

    def window_bytes(self, need: Need) -> float:
        """Return what the campaign has open, and what more it could if it had no backlog."""
        return need.opened_bytes + max(self._space_for(need), 0)

    def _space_for(self, need: Need) -> float:
        """The guard's headroom is its least over all turns, so a request asks it for each file."""
        free_bytes, guard = self.lanes.left_for(need, self.free_bytes), self._guarded.guard
        is_narrow = self.line.width_bytes < NARROW * self._scale.cap_bytes
        if guard and need.linked and is_narrow and not need.is_request:
            free_bytes = min(free_bytes, guard.headroom_bytes(free_bytes / 2))
        if need.is_request:
            return min(free_bytes, self._left_for(need))
        return min(free_bytes, self._window_left(need, free_bytes + self.lanes.door_bytes))

    def _left_for(self, request: Need) -> float:
        """Return what its party's requests may yet open, since any of them may fail.

        Paused or workerless requests say little of a request that can run, so that has more room.
        """
        party, cap = request.party, self._scale.cap_bytes
        left_bytes = LADEN_ALONE * cap - party.open_bytes
        if not self.productions:
            return left_bytes
        excused_bytes = 0 if request.queue.stalled else party.stalled_bytes
        return min(left_bytes, LADEN * cap - party.open_bytes + excused_bytes)

    def _waiting_bytes(self, need: Need) -> float:
        """Return the account's backlog. A stalled campaign's pins and debts stand idle too."""
        idle_bytes = need.unready_bytes + need.pinned_bytes if need.queue.stalled else 0
        return self._backlog_of(need) + idle_bytes

    def _backlog_of(self, need: Need) -> float:
        """A request that holds no room is not weighed, and may have stalled since it came."""
        if need.is_request and need not in self.busy:
            need.account = self.account_of(need)
        return max(need.account.backlog_bytes, need.backlog_bytes - need.queue.held_bytes)

    def _holds_too_much(self, need: Need) -> bool:
        held_bytes = need.queue.held_bytes
        return held_bytes > 0 and held_bytes > HELD * (self.usable_bytes() + need.backlog_bytes)

    def _window_left(self, need: Need, free: float) -> float:
        opened, cap, quickest = need.opened_bytes, self._scale.cap_bytes, self._quickest
        stuck = max(0, self._stuck_bytes - need.stuck_bytes)
        earned = min((max(free, 0) / 2 + need.counted_bytes) / (CAUTION * stuck + 1), GREED)
        times = min(GREED, FIRST_GREED + GREED * need.counted_bytes / cap, max(earned, earned**3))
        times = max(times, LEAST_GREED * min(1, 3 * (1 - stuck / cap)) ** 2)
        left = (times * free - opened) / (1 + times)
        if quickest and self._run_s(need) > SLOWER * self._run_s(quickest):
            kept = KEEP * cap - quickest.opened_bytes - quickest.pinned_bytes
            if self._books.pinned_bytes <= PINNED * cap:  # or the slow would have no room at all
                kept += self.lanes.door_bytes
            left = min(left, free - kept)
        if not self.has_requests():
            return left
        window = WINDOW * (self.usable_bytes() + need.backlog_bytes)
        return min(left, max(window, need.working_bytes + FEED * cap) - opened)

    def _backlog_limit(self, need: Need) -> float:
        room = min(self.free_bytes + self._books.unready_bytes, self.usable_bytes())
        earned = min(1, START + need.account.committed_bytes / self._scale.cap_bytes)
        return BACKLOG * earned * max(room, 0)

    def is_backed_up(self, need: Need, part: float) -> bool:
        if self._holds_too_much(need):
            return True
        if not (backlog_bytes := self._backlog_of(need)) or self._may_prefetch(need):
            return False
        return backlog_bytes > part * self._backlog_limit(need) or need.queue.listed > MAX_READY

    def _may_prefetch(self, need: Need) -> bool:
        """Return whether there is ample room for a campaign whose workers come and go, or for all
        that the campaign lacks while tape has no other use.
        """
        if need.queue.campaign.facts.on_hold:
            return False
        is_well = not (need.queue.failing or need.queue.campaign.facts.paused)
        if need.backlog_bytes < need.stock_bytes and is_well:
            idle_bytes = self._books.pinned_bytes + self.backlog_bytes + need.unready_bytes
            if idle_bytes < PREFETCH * self._scale.cap_bytes:
                return True
        if not (self._is_idle and need.stops):
            return False
        most = LADEN if need.is_request else PREFETCH
        return self.free_bytes - need.unread_bytes >= (1 - most) * self._scale.cap_bytes

    def is_at_limit(self, need: Need) -> bool:
        """Return whether it is a request of a party that has all open that it may."""
        return need.is_request and self._left_for(need) <= 0

    def is_laden(self, need: Need) -> bool:
        """Return whether that is so, and chiefly for requests that wait for more than a slot."""
        return self.is_at_limit(need) and 2 * need.party.idle_bytes > need.party.open_bytes

    def standing_kin(self, need: Need) -> Iterator[Need]:
        """Yield those requests of its party."""
        kin = (it for it in self.busy if it.party is need.party and it.is_request and it.is_live)
        kin = (it for it in kin if it is not need and it.backlog_bytes)
        return (it for it in kin if self._is_kept_back(it) or resting_and_held_bytes(it.queue))

    def is_full(self, need: Need, part: float) -> bool:
        if self.is_at_limit(need):
            return True
        if not (need.backlog_bytes or need.has_opened):
            return need.is_request and self.is_backed_up(need, part)
        return not self.room_for(need) or self.is_backed_up(need, part)

    def is_clogged(self, need: Need) -> bool:
        # No order can put the files of such a campaign last, so the pins beside them would stay.
        is_stopped = any(it.queue.stalled and not it.linked for it in self.productions)
        needed_bytes = max(self.line.width_bytes, 0 if is_stopped else self._sweep_bytes())
        return need.pinned_bytes > needed_bytes + PINS * self.usable_bytes()

    def _sweep_bytes(self) -> float:
        """Return the pins that the sweeps' order needs. If it cannot fit, common files count."""
        line, cap = self.line, self._scale.cap_bytes
        fits = line.sweep_bytes <= SWEPT * cap
        return min(line.sweep_bytes if fits else line.common_bytes, PINNED * cap)

    def may_pin(self, file: int) -> bool:
        """Return whether a drive may read the file in passing, for tasks that are not open."""
        size, cap = self._files.size.item(file), self._scale.cap_bytes
        most = EARLY * cap if self.has_requests() else EARLY_ALONE * cap + self._sweep_bytes() / 2
        return (
            self._books.pinned_bytes + size <= most
            and self._ahead_bytes() + self.line.width_bytes + size <= IDLE * cap
            and self.free_bytes - size >= self.lanes.kept_from(None)
            and not self._is_closed([file])
            and self._is_granted([file])
        )

    def pin(self, file: int, sponsor: Need, gain: float) -> None:
        if not self._books.is_booked(file) and self.may_pin(file):
            self.free_bytes -= self._files.size.item(file)
            self._books.pin(file, sponsor, gain)
            self.busy[sponsor] = None

    def _ahead_bytes(self) -> int:
        """Return about what is pinned or promised out of turn."""
        out_of_turn = max(self._books.pinned_bytes - self.line.width_bytes, 0)
        return out_of_turn + self._guarded.promised_bytes

    # What a campaign may leave on disk for others.

    def fits(self, need: Need, other: Need) -> bool:
        """Return whether all that one campaign could ever leave on disk for the other has room."""
        if need is other:
            return False
        if self.is_laden(other) and not need.is_request:
            return False
        cap, pinned = self._scale.cap_bytes, self._books.pinned_bytes
        left, ceiling = min(self.shared_bytes(need), self.shared_bytes(other)), FITS
        if need.is_request and not need.queue.stalled:
            if need.priority + need.pressed > other.priority + other.pressed:
                ceiling = TOP
            else:
                share_bytes = max(need.party.share, LEAST_SHARE) * cap
                left, ceiling = left + EXCESS * max(0, need.party.lent_bytes - share_bytes), CEILING
        most = IDLE if pinned + self._asked_bytes <= IDLE * cap else PINNED
        if ceiling < TOP and other.linked and pinned + left > most * cap:
            return False
        left += other.opened_bytes * self._crowds_out(other, need)
        return pinned + self.backlog_bytes + left <= ceiling * cap

    def _holds_up(self, other: Need, need: Need, welcome: Welcome) -> bool:
        """Return whether the other's backlog keeps the files that both read on tape.

        A visit that has left a campaign out goes on doing so.
        """
        part = 1 if other in welcome else 1 / 2
        is_welcome = welcome.get(other, True) and not self.is_backed_up(other, part)
        is_welcome = is_welcome and not self._crowds_out(other, need)
        if other is need or (not is_welcome and self.fits(need, other)):
            return False
        if not is_welcome and self._may_spill(need, other, welcome):
            return False
        welcome[other] = is_welcome
        return not is_welcome

    def _crowds_out(self, other: Need, need: Need) -> bool:
        """Return whether the other's long tasks would take the room kept for a quick production."""
        cap = self._scale.cap_bytes
        if self.free_bytes > KEEP * cap or need.is_request or 2 * other.opened_bytes < cap:
            return False
        return other.queue.stuck or self._run_s(other) > SLOWER * self._run_s(need) > 0

    def _may_spill(self, need: Need, other: Need, welcome: Welcome) -> bool:
        queue, books, cap = other.queue, self._books, self._scale.cap_bytes
        idle_bytes = books.pinned_bytes + self.backlog_bytes
        if queue.standing and not (queue.stalled or other.is_request):
            return idle_bytes < SPILL_HELD * cap  # what is on its way will run
        idle_bytes += other.unready_bytes + queue.task_bytes * bool(books.linked)
        most = SPILL_BUSY if self.has_requests() or books.linked else SPILL
        if not (welcome.spills and (queue.standing or queue.resting)):
            return False
        all_bytes = math.inf if self.has_requests() else idle_bytes + self.shared_bytes(need)
        return idle_bytes < most * cap or all_bytes <= SPILL_HELD * cap

    def find_sharer(self, need: Need, new: list[int], welcome: Welcome) -> Need | None:
        """Return a backed-up campaign that reads one of the new files. For a production, also
        return one that holds up another's task for which a new file would become a pin.
        """
        books, seen = self._books, {need}
        claimants = list(map(books.claimants, new))
        for its in claimants:
            for other in its.owners:
                if other not in seen and self._holds_up(other, need, welcome):
                    return other
                seen.add(other)
        if len(seen) == 1 or not self.backlog_bytes or need.is_request:
            return None
        for its in (it for it in claimants if len(it.tasks) <= FEW_READERS and not it.wide):
            for reader, task in its.tasks:
                lacking = books.unbooked(reader.queue.campaign.inputs(task)) * (reader is not need)
                for other in (o for f in lacking for o in books.claimants(f).owners):
                    if other not in seen and self._holds_up(other, reader, welcome):
                        return other
                    seen.add(other)
        return None

    def _find_full(self, need: Need, pins: list[int]) -> Need | None:
        """Return another campaign that lacks the room to open the tasks for these pins."""
        for other in {it: None for file in pins for it in self._books.claimants(file).waiting}:
            least_bytes = other.queue.task_bytes if other.priority >= need.priority else 0
            is_full = other is not need and other.has_opened and self.room_for(other) <= least_bytes
            if is_full and not self.fits(need, other):
                return other
        return None

    def lags(self, other: Need, need: Need) -> bool:
        """Return whether the other frees room too slowly for the campaign to wait for that."""
        long_s = max(SLOWER * self._run_s(need), LAG_HOURS * self._scale.hour_s)
        is_sick = other.queue.stuck or (other.queue.stalled and self._knows_backlogs)
        return is_sick or self._run_s(other) > long_s

    def _find_clogged(self, need: Need, task: int, new: list[int]) -> Need | None:
        """Return a campaign for which the task would make too many pins out of turn."""
        size, inputs = self._files.size.item, need.queue.campaign.inputs(task)
        pins = {need: -sum([size(file) for file in inputs if need.pins.get(file) == 1])}
        for file in new:
            for other, readers in self._books.claimants(file).waiting.items():
                if readers > (other is need):
                    pins[other] = pins.get(other, 0) + size(file)
        for other, added in pins.items():
            is_guest = other is not need and need.is_request
            if added > 0 and (is_guest or self.is_clogged(other)) and not self.fits(need, other):
                own = need.order.first_unpassed(need.marks) if need.order else None
                its = other.order.first_unpassed(other.marks) if other.order else None
                if not (own and its and own[1] == task and own[0] <= its[0]):
                    return other
        return None

    # The decision.

    def head(self) -> tuple[Need, int] | None:
        head = self._head
        if not (head and head[0].is_live and head[0].mark_at[head[1]] == WAITING):
            head = self._head = head_of(self._books.linked)
        return head

    def forget_head(self) -> None:
        self._head = None

    def _is_closed(self, files: list[int]) -> bool:
        if self.closed and not self.closed.isdisjoint(map(self._media.cartridge, files)):
            return True
        return self._files.largest_bytes > self._largest_bytes and any(
            self._files.size.item(file) > self._largest_bytes for file in files
        )

    def _finds_no_gap(self, need: Need, files: list[int]) -> bool:
        """A file that is larger than a node's usable room waits while its campaign has others."""
        buffer, is_jammed = self._buffer, self._context.now < self.jammed_until
        least_bytes = 0 if is_jammed else self.usable_bytes() / max(len(buffer.shares), 1)
        if self._files.largest_bytes <= least_bytes or not (is_jammed or need.has_opened):
            return False
        largest_bytes = max(map(self._files.size.item, files))
        return max(buffer.largest_gap_bytes, least_bytes) < largest_bytes <= buffer.free_bytes

    def _is_granted(self, files: list[int]) -> bool:
        """Return whether the proof against gridlock allows for all of these files."""
        guarded, total_bytes = self._guarded, 0
        if guarded.frozen and any(map(guarded.is_frozen, files)):
            return False
        if not (guard := guarded.guard):
            return True
        for file in files:
            if guard.is_new_and_early(file):
                total_bytes += self._files.size.item(file)
            if not guard.grant(file, total_bytes):
                return False
        return True

    def _awaits_backlogs(self, files: list[int]) -> bool:
        """Until it knows the backlogs, a new leader books nothing for a failing or paused campaign.
        At first it books nothing at all, since it mostly knows them within a few steps.
        """
        context = self._context
        if self._knows_backlogs:
            return False
        if self._buffer.used_bytes and context.now < context.started_at + FIRST_S:
            return True
        queues = (it.queue for file in files for it in self._books.claimants(file).owners)
        return any(queue.failing or queue.campaign.facts.paused for queue in queues)

    def _lacks_only_room(self, need: Need, task: int) -> bool:
        new = self._books.unbooked(need.queue.campaign.inputs(task))
        return self.may_force(new) and not self.find_sharer(need, new, Welcome())

    def may_use_lane(self, need: Need) -> bool:
        """Return whether the campaign has nothing open, and so may pass the budgets in its lane."""
        is_barred = self._holds_too_much(need) or self.is_at_limit(need)
        return self.lanes.is_empty_for(need) and not is_barred

    def _is_over_budget(self, need: Need, task: int, size_bytes: int) -> bool:
        if need.queue.stalled and size_bytes > self.room_for(need):
            return True
        free = float(self.free_bytes)
        if need.has_opened or need.queue.parked:  # the budgets leave a first task to the lanes
            part = 1 if need.linked and self.head() == (need, task) else 1 / 2
            left_bytes = self.lanes.left_for(need, self.free_bytes)
            spare_bytes = min(left_bytes, part * (left_bytes + self.lanes.door_bytes))
            free = min(free, max(self._space_for(need), spare_bytes))
        return size_bytes > max(free, 0) or self.is_full(need, 1)

    def refusal(
        self, need: Need, task: int, welcome: Welcome, frees: bool = False
    ) -> Refusal | None:
        if not (new := self._books.unbooked(need.queue.campaign.inputs(task))):
            return None
        found = self._refusal(need, task, new, welcome, frees)
        if not found or need.has_opened or need.queue.stalled:
            return found
        self.lanes.note_refusal(need, new, found.cause)
        if found != (Cause.ROOM, need) or not (sick := self.lanes.find_sick(need, new)):
            return found
        # Its lane may have room for its tasks that share nothing with the sick.
        sharer = sick if self.may_use_lane(need) else self.find_sharer(need, new, welcome)
        return Refusal(Cause.SHARER, sharer) if sharer else found

    def _leaves_the_lanes(self, need: Need, task: int, new: list[int]) -> bool:
        if self.lanes.admits(need, task, new, self.free_bytes):
            return True
        return self._is_first(need, task) and self.lanes.admits_first(need, new, self.free_bytes)

    def _refusal(
        self, need: Need, task: int, new: list[int], welcome: Welcome, frees: bool
    ) -> Refusal | None:
        books, size = self._books, self._files.size.item
        if self._is_closed(new) or self._finds_no_gap(need, new):
            return Refusal(Cause.LIBRARY, need)
        is_idle = not need.has_opened
        is_in_lane = is_idle and self.lanes.has_room_for(need, task, new, self.free_bytes)
        is_in_lane = is_in_lane and self.may_use_lane(need)
        is_short = not is_in_lane and self._is_over_budget(need, task, sum(map(size, new)))
        if is_short or self._awaits_backlogs(new):
            return Refusal(Cause.ROOM, need)
        if not self._leaves_the_lanes(need, task, new):
            is_early = self.lanes.is_only_early(need, task, new, self.free_bytes)
            return Refusal(Cause.TURN if is_early else Cause.ROOM, need)
        if other := self.find_sharer(need, new, welcome):
            return Refusal(Cause.SHARER, other)
        pins = [f for f in new if sum(books.claimants(f).waiting.values()) > need.linked]
        if pins and not is_in_lane and self.head() != (need, task):
            if not need.is_request and (other := self._find_full(need, pins)):
                return Refusal(Cause.SHARER if self.lags(other, need) else Cause.ROOM, other)
            if not frees and (other := self._find_clogged(need, task, new)):
                return self._behind_the_pins(need, other, task) or Refusal(Cause.PINS, other)
            spare_bytes = self._scale.cap_bytes - self.line.width_bytes
            most_bytes = AHEAD_PART * spare_bytes
            is_trapped = frees and self._books.pinned_bytes > PINNED * self._scale.cap_bytes
            if not is_trapped and self._ahead_bytes() + sum(map(size, pins)) > most_bytes:
                return Refusal(Cause.TURN, need)
        return None if self._is_granted(new) else Refusal(Cause.TURN, need)

    def is_passable(self, refusal: Refusal) -> bool:
        """Return whether a sweep leaves the task out and goes on. It does not stop for the line
        while a sharer holds the line up, or if the line goes across the tapes. Several passes, each
        for the common files that fit, then take fewer mounts.
        """
        if refusal.cause in (Cause.PINS, Cause.TURN):
            more_bytes = self.line.common_bytes - self.line.width_bytes
            is_across = more_bytes > PINNED * self._scale.cap_bytes
            return is_across or bool(self._guarded.sharers_in_the_way())
        return refusal.cause in (Cause.SHARER, Cause.LIBRARY)

    def _is_crowded(self, sharer: Need) -> bool:
        """Return whether no more pins may be made by passing the tasks that a sharer holds up."""
        most = SPILL_BUSY if sharer.queue.standing else IDLE
        return self._books.pinned_bytes + self.backlog_bytes > most * self._scale.cap_bytes

    def _behind_the_pins(self, need: Need, clogged: Need, task: int) -> Refusal | None:
        """Return the sick sharer that keeps the campaign from freeing its pins, if there is one."""
        first = need.order.first_unpassed(need.marks) if need is clogged and need.order else None
        found = self.refusal(need, first[1], Welcome()) if first and first[1] != task else None
        is_sick = found and found.cause is Cause.SHARER and found.whose.queue.standing
        return found if found and is_sick and self._is_crowded(found.whose) else None

    def try_open(
        self, need: Need, task: int, sponsor: Need, welcome: Welcome, frees: bool = False
    ) -> Refusal | None:
        if not (refusal := self.refusal(need, task, welcome, frees)):
            self.open(need, task, sponsor, as_guest=frees or sponsor.is_request)
        return refusal

    def open(self, need: Need, task: int, sponsor: Need, *, as_guest: bool) -> None:
        books, before_bytes = self._books, self._books.owed_bytes
        if books.loans and not sponsor.is_request:
            for file in need.queue.campaign.inputs(task):
                books.end_loan(file)
        self.lanes.book(need, task)
        books.open(need, task, sponsor, as_guest=as_guest)
        self.charge(need, books.owed_bytes - before_bytes)
        self.busy[need] = None
        if self.free_bytes < books.lanes.unused_bytes and self._is_first(need, task):
            self.lanes.settle(need)

    def _is_first(self, need: Need, task: int) -> bool:
        """Return whether it is the line's first unfinished task, and can run."""
        guard = self._guarded.guard if need.linked and not need.queue.stalled else None
        return bool(guard and guard.first_task() == (need.queue.campaign, task))

    def charge(self, need: Need, size_bytes: int) -> None:
        """So much has been booked for the campaign since the step began."""
        self.free_bytes -= size_bytes
        need.party.open_bytes += size_bytes * need.is_request

    def may_rescue(self, need: Need, task: int) -> bool:
        """Return whether a task may open past the budgets, now that nothing moves.

        No campaign can use its lane then. So the task may take the lanes' room, and the door's,
        unless that would add to what its campaign or party keeps idle.
        """
        new = self._books.unbooked(need.queue.campaign.inputs(task))
        idle_bytes = need.party.idle_bytes if need.is_request else need.queue.held_bytes
        if idle_bytes and not self.lanes.admits(need, task, new, self.free_bytes):
            return False
        return not self.is_at_limit(need) and self._lacks_only_room(need, task)

    def may_force(self, files: Sequence[int]) -> bool:
        """Return whether these files may be booked past all limits but the proof's."""
        new = self._books.unbooked(files)
        return not self._is_closed(new) and self._is_granted(new)

    def follow_line(self, sponsor: Need, refusal: Refusal) -> None:
        """Open tasks in the line's order. Those that a backed-up sharer holds up are passed by."""
        need, welcome, cap = refusal.whose, Welcome(), self._scale.cap_bytes
        if need.order and need.order.passed > need.order.at and (first := first_of(need)):
            found = self.refusal(need, first[1], Welcome())
            if not found or not self._is_held_up(need, found):
                need.order.passed = 0
        for _ in range(MAX_FOLLOWED):
            entry = self._next_in_line(refusal)
            if (
                not entry
                or 2 * need.unready_bytes > self.room_for(need) + self._books.unready_bytes
            ):
                return
            while found := self.try_open(*entry[1:], sponsor, welcome):
                if found.cause not in (Cause.PINS, Cause.TURN):
                    break
                if not (before := self._next_in_line(found)) or before[0] >= entry[0]:
                    return
                entry = before
            if found:
                is_crowded = self._is_crowded(found.whose)
                if not (need.order and self._is_held_up(need, found)) or is_crowded:
                    return
                if refusal.cause is Cause.TURN:
                    return
                need.order.passed += 1
            is_wide = self._ahead_bytes() + self.line.width_bytes > IDLE * cap
            if not (self.is_clogged(need) or is_wide or refusal.cause is Cause.TURN):
                return

    def _is_held_up(self, need: Need, refusal: Refusal) -> bool:
        is_sharer = refusal.whose is not need and self.is_backed_up(refusal.whose, 1 / 2)
        return is_sharer or refusal.cause is Cause.LIBRARY

    def _next_in_line(self, refusal: Refusal) -> tuple[float, Need, int] | None:
        need = refusal.whose
        if refusal.cause is Cause.TURN:
            head = self.head()
            first = first_of(need := head[0]) if head else None
        else:
            first = need.order.first_unpassed(need.marks) if need.order else None
        return (first[0], need, first[1]) if first else None


def request_bytes(context: Context, priority: int) -> float:
    """A campaign of this priority is a request if it has less input."""
    limit_bytes = context.catalog.site.buffer_limit_bytes or math.inf
    return REQUEST * min(context.settings.cap_bytes, limit_bytes) * (2 if priority > 0 else 1)
