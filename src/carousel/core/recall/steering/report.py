"""Answers the questions of `status`, `why` and the alarms. Nothing here changes a decision."""

import math
import shlex
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from itertools import islice

import numpy as np

from carousel.common.units import duration
from carousel.core.buffer.copies import Buffer
from carousel.core.context import Context
from carousel.core.peers import shares
from carousel.core.plan.demand import Ints, sums
from carousel.core.recall.guarded import Lack
from carousel.core.recall.media import Media
from carousel.core.recall.replanning import Replanner
from carousel.core.recall.report import Cause, Obstacle
from carousel.core.recall.steering.campaign_admission import PromisingAdmissions
from carousel.core.recall.steering.needs import Need, Party, Refusal
from carousel.core.recall.steering.room import STALLED
from carousel.core.recall.steering.steering import Steering
from carousel.core.tasks.attempts import TaskQueue
from carousel.core.tasks.queues import TaskQueues
from carousel.protocol.tape import cartridges_text, count_places

MAX_NAMED = 3
IDLE_FRACTION = 1 / 8  # of the buffer: less that stands idle explains no wait for room
LEAST_RIVAL_FRACTION = 1 / 10  # of the drives: a campaign with less is not in the way
FULL_FRACTION = 0.85  # of a pool's slots: it is rarely quite full, since files come in bursts
SLOWER_FACTOR = 1.25  # slots are a limit once they need so many times as long as the reads
LEAST_SHARED_FRACTION = 1 / 4  # of its unread files: a sharer that keeps out less is not in the way
CAMPAIGNS_PER_RANKING_S = 1_000  # a ranking of the holders stands a second for so many


class SteeringReport:
    def __init__(
        self,
        context: Context,
        parts: tuple[Buffer, TaskQueues, Media],
        steering: Steering,
        replanner: Replanner[PromisingAdmissions],
        idle_bytes: Callable[[TaskQueue], float],
    ) -> None:
        """`idle_bytes` returns what a campaign keeps until somebody acts."""
        self._context, self._steering, self._replanner = context, steering, replanner
        (self._buffer, self._queues, self._media), self._idle_bytes = parts, idle_bytes
        self._books, self._room = steering.books, steering.room
        self._idle: dict[TaskQueue, float] = {}  # this and the next have the most first
        self._holders: dict[TaskQueue, float] = {}
        self._runs = Counter[str]()  # by pool
        self._asked_s: dict[Party, float] = {}  # what its healthy requests need of all drives
        self._paces: dict[frozenset[str], float] = {}  # by pools
        self._is_quiet = False
        self._ranked_until = -math.inf

    def is_queued(self, queue: TaskQueue) -> bool:
        return self._replanner.admissions.waits(queue)

    def is_backed_up(self, queue: TaskQueue) -> bool:
        need = self._books.needs.get(queue.id)
        part = STALLED if queue.stalled else 1 / 2
        return bool(need and need.stops and self._room.is_backed_up(need, part))

    def has_room(self, queue: TaskQueue) -> bool:
        need = self._books.needs.get(queue.id)
        has_room = bool(need and self._room.room_for(need) >= queue.task_bytes)
        return has_room and not self.is_backed_up(queue)

    def is_reading_for(self, queue: TaskQueue) -> bool:
        need = self._books.needs.get(queue.id)
        return bool(need and (need.ordered_bytes or need.drives > need.parked))

    def cartridges_left(self, queue: TaskQueue) -> set[int] | None:
        return self._steering.cartridges_left(queue)

    def bytes_left(self) -> Ints:
        files = self._context.catalog.files
        count = len(files.cartridge_names)
        left = np.zeros(count, np.int64)
        if len(files) <= self._context.settings.portions.files:
            unread = np.flatnonzero((files.claims > 0) & ~self._buffer.counted)
            return sums(self._media.cartridges(unread), files.size[unread], count)
        for need in self._books.needs.values():
            known = need.index.leads.bytes if need.index else {}
            for cartridge in need.stops:
                left[cartridge] = max(left[cartridge], known[cartridge])
        return left

    def cartridge_ranks(self) -> Ints:
        needs = sorted(self._room.productions, key=lambda need: need.since)
        routes = (route for need in needs for route in need.routes.values())
        order = list(dict.fromkeys(cartridge for route in routes for cartridge in route))
        ranks = np.full(max(order, default=-1) + 1, -1, np.int64)
        ranks[order] = np.arange(len(order))
        return ranks

    def misfits(self) -> list[Obstacle]:
        context, choice, queues = self._context, self._replanner.choice, self._queues.all
        is_out = shares.outage(context.settings, context.catalog, context.nodes)
        waiting = (choice.stranded if is_out else {}) | choice.too_large_now
        found = [
            Obstacle(cause, [queues[number]], task=misfit.task, detail=misfit.reason)
            for cause, misfits in ((Cause.OUT_OF_USE, waiting), (Cause.TOO_LARGE, choice.too_large))
            for number, misfit in misfits.items()
        ]
        return found + [self._gridlock()] * self._is_gridlocked()

    def _is_gridlocked(self) -> bool:
        plan, needs = self._steering.plan, self._books.needs
        if not plan or plan.fits(self._buffer.shares):
            return False
        return any(needs[it].stops for it in self._queues.swept if it in needs)

    def _gridlock(self) -> Obstacle:
        linked = sorted(self._books.linked, key=lambda need: -need.pinned_bytes)
        holders = [need for need in linked if need.pinned_bytes] or linked
        plan, need_bytes = self._steering.plan, 0
        if plan and plan.largest_bytes > max(self._buffer.shares, default=0):
            need_bytes = plan.largest_bytes
        elif plan and plan.fallback:
            need_bytes = plan.fallback.need_bytes + plan.fallback.early_bytes
        queues = [need.queue for need in holders[:MAX_NAMED]]
        return Obstacle(Cause.GRIDLOCK, queues, need_bytes=need_bytes)

    def obstacles(self, queue: TaskQueue) -> list[Obstacle]:
        steering, admissions = self._steering, self._replanner.admissions
        goes_on = queue.at_work if queue.id in admissions.in_part else queue.open_tasks
        if not queue.live or (self.is_queued(queue) and not goes_on):
            return [self._at_the_admissions(queue)]
        need = self._books.needs.get(queue.id)
        if not (need and need.index and steering.plan):
            return [Obstacle(Cause.UNDECIDED)]
        is_idle = need in steering.turns.sleeping and not self.is_reading_for(queue)
        lacks_room = queue.id in self._queues.swept or need.refusal == (Cause.ROOM, need)
        if is_idle and lacks_room and self._is_gridlocked():
            return [self._gridlock()]
        if is_idle and steering.frozen:
            return [Obstacle(Cause.TURN, detail="reads wait while the buffer drains")]
        if need.refusal and not self.is_reading_for(queue):
            found = self._refused(need, need.refusal)
            is_full = self._is_pool_full(queue) and all(it.cause is not Cause.SLOTS for it in found)
            return [Obstacle(Cause.SLOTS)] * is_full + found
        return list(self._pace(need))

    def _at_the_admissions(self, queue: TaskQueue) -> Obstacle:
        self._rank()
        idle = [it for it in self._idle if it is not queue and self.is_backed_up(it)]
        stalled = (it.queue for it in self._books.linked if it.queue.stalled and it.stops)
        idle += [it for it in islice(stalled, MAX_NAMED) if it is not queue and it not in idle]
        need_bytes = self._replanner.crowded_out.get(queue.id, 0)
        return Obstacle(Cause.TURN, idle[:MAX_NAMED], need_bytes=need_bytes)

    def _refused(self, need: Need, refusal: Refusal) -> list[Obstacle]:
        queue, other = need.queue, refusal.whose
        if refusal.cause is Cause.LIBRARY:  # or else a file finds no node with room
            return [] if self._room.closed else [self._for_room(queue)]
        if not other.is_live:
            return [Obstacle(Cause.UNDECIDED)]
        if refusal.cause in (Cause.PINS, Cause.TURN) and (sharer := self._stopping_the_line()):
            return [Obstacle(Cause.SHARER, [sharer], total=True)]
        if other is not need:
            cause = Cause.SHARER if refusal.cause is Cause.ROOM else refusal.cause
            self._rank()  # while others free room, the files that the two share may come to fit
            offers = self._offers(need, [other])
            return [Obstacle(cause, [other.queue], total=self._is_quiet, commands=offers)]
        if self._room.is_laden(need):
            kin = (it.queue for it in self._room.standing_kin(need))
            return [Obstacle(Cause.SHARED_LIMIT, list(islice(kin, MAX_NAMED)), not queue.at_work)]
        if self._room.is_backed_up(need, 1 / 2):
            return [Obstacle(Cause.SLOTS)]  # its own backlog, or that of its like in its pools
        return [self._for_room(queue)]

    def _stopping_the_line(self) -> TaskQueue | None:
        """Return the sick sharer that holds up the line's first task, while nothing moves."""
        if not (sharers := self._steering.sharers_in_the_way()):
            return None
        self._rank()
        return sharers[0] if self._is_quiet else None

    def _for_room(self, queue: TaskQueue) -> Obstacle:
        self._rank()
        idle = {it: its for it, its in self._idle.items() if it is not queue}
        idle_bytes, room_bytes = sum(idle.values()), self._buffer.room_bytes
        is_short = room_bytes - idle_bytes < queue.task_bytes
        if idle and (is_short or idle_bytes > IDLE_FRACTION * room_bytes):
            holders = list(islice(idle, MAX_NAMED))
            total = room_bytes - idle[holders[0]] < queue.task_bytes and not queue.at_work
            need_bytes = queue.task_bytes * is_short
            holders = holders[: 1 if total else None]
            return Obstacle(Cause.ROOM, holders, total, need_bytes, idle_bytes)
        held = list(islice(self._holders.items(), MAX_NAMED + 1))
        holders = [it for it, its in held if it is not queue and its >= IDLE_FRACTION * held[0][1]]
        return Obstacle(Cause.ROOM, holders[:MAX_NAMED])

    def _offers(self, need: Need, keepers: Iterable[Need]) -> list[str]:
        """Return the commands that would let a request's files go, once it has read them."""
        campaigns = [it.queue.campaign for it in keepers if need.is_request]
        keeping = [it.name for it in campaigns if not self._context.catalog.lends(it)]
        return [f"carousel amend {shlex.quote(name)} --keep-for started" for name in keeping]

    def _pace(self, need: Need) -> Iterator[Obstacle]:
        """Yield what limits a campaign that is read for, or that waits for a drive."""
        queue, scale = need.queue, self._steering.scale
        share, rivals = self._on_the_drives(need)
        is_quick = need.is_request and self._steering.turns.is_quick(need)
        reading = (1 if need.is_request else share) * scale.drives * scale.bytes_per_s
        is_slow = SLOWER_FACTOR * self._slots_pace(need) < reading
        is_slow &= queue.open_tasks > queue.slots and queue.max_running > queue.slots
        is_slow &= need.is_request or 2 * len(queue.runs) >= queue.slots
        is_fed = need.backlog_bytes > queue.held_bytes and self._is_pool_full(queue)
        is_short_of_room = need in self._steering.turns.sleeping or not self._room.room_for(need)
        if is_slow or is_fed:
            yield Obstacle(Cause.SLOTS)
        if is_quick:
            yield self._of_request(need)
        elif need.parked or (self._steering.lack is Lack.ROOM and is_short_of_room):
            yield self._for_room(queue)
        elif self._steering.visitors.mounts and not (is_slow and is_fed):
            yield Obstacle(Cause.DRIVES, rivals, share=share)
        if not need.is_request and (sharers := self._with_backlogs(need)):
            yield Obstacle(Cause.SHARER, sharers[:MAX_NAMED])

    def _slots_pace(self, need: Need) -> float:
        """Return the bytes a second that its slots take. Until a run time is known, that is the
        pace of the quickest other campaign at work in the same pools.
        """
        if (own := self._steering.turns.pace(need)) < math.inf:
            return own
        self._rank()
        return self._paces.get(need.queue.pools, math.inf)

    def _is_pool_full(self, queue: TaskQueue) -> bool:
        self._rank()
        runs = sum([self._runs[pool] for pool in queue.pools])
        has_ready = queue.id in self._queues.waiting
        is_full = (runs if has_ready else len(queue.runs)) >= FULL_FRACTION * queue.slots
        return bool(queue.runs) and is_full

    def _on_the_drives(self, need: Need) -> tuple[float, list[TaskQueue]]:
        """Return its part of what the drives read, and the campaigns that have most of the rest."""
        turns = [it.turn for it in self._steering.visitors.mounts.values() if it.turn]
        share, parts = 0.0, defaultdict[Need, float](float)
        for turn in turns:
            carried = (it for it in turn.campaigns if it and it.index and turn.is_sweep)
            sizes = {it: it.index.leads.bytes.get(turn.cartridge, 0) for it in carried if it.index}
            most = max(sizes.values(), default=0)
            feeds = {it: its / most for it, its in sizes.items()} if most else {turn.owner: 1}
            share += (own := feeds.get(need, 0)) / len(turns)
            for other, its in feeds.items():
                is_brief = other.is_request and not need.is_request
                parts[other] += 0 if is_brief else max(its - own, 0) / len(turns)
        most_first = sorted(parts, key=lambda it: -parts[it])[:MAX_NAMED]
        return share, [it.queue for it in most_first if parts[it] >= LEAST_RIVAL_FRACTION]

    def _of_request(self, need: Need) -> Obstacle:
        """The parties take turns, and within its own party a request may be anywhere."""
        names, scale = self._context.catalog.files.cartridge_names, self._steering.scale
        left = self.cartridges_left(need.queue) or ()
        real, tranches = count_places([names[cartridge] for cartridge in left])
        detail = f"it has {cartridges_text(real, tranches)} left to read"
        if tranches:
            return Obstacle(Cause.DRIVES, detail=detail)
        self._rank()
        own_s = max(self._asked_s.get(need.party, 0), need.need_s)
        others_s = sum([min(its, own_s) for its in self._asked_s.values()]) - need.need_s
        mounts = max(len(need.stops), len(left), 1)
        unread_bytes = need.unread_bytes + need.unready_bytes
        visit_s = scale.toll_s + unread_bytes / scale.bytes_per_s / mounts
        wait_s = visit_s * math.ceil(mounts / scale.drives) + max(others_s, 0) / 2
        detail = detail if left else "its last reads are on order"
        detail += f": its files should be staged in about {duration(wait_s)}"
        return Obstacle(Cause.DRIVES, detail=detail)

    def _with_backlogs(self, need: Need) -> list[TaskQueue]:
        """Return the productions that are backed up, and so keep much of its files on tape."""
        room, readers = self._room, self._queues.readers
        full = [it for it in room.productions if it is not need and self.is_backed_up(it.queue)]
        if not (full and readers and need.shared_part > LEAST_SHARED_FRACTION):
            return []
        files, found = room.some_unread(need), []
        for number, _, tasks in readers.of(files, 1):
            if (other := self._books.needs.get(number)) and other in full:
                shared = np.count_nonzero(other.queue.campaign.state[tasks] == 0)
                found += [other.queue] * bool(shared > LEAST_SHARED_FRACTION * len(files))
        return found

    def _rank(self) -> None:
        if (now := self._context.now) <= self._ranked_until:
            return
        books = self._books
        pin_bytes = books.pinned_bytes / max(len(books.pins), 1)
        holding = self._room.busy | {it: None for it in books.linked if it.pins}
        held = {it: it.opened_bytes + len(it.pins) * pin_bytes for it in holding}
        needs = sorted(held, key=lambda it: -held[it])
        self._ranked_until = now + len(self._books.needs) // CAMPAIGNS_PER_RANKING_S
        self._runs, self._asked_s = Counter(), defaultdict(float)
        for queue in self._queues.running.values():
            self._runs.update(dict.fromkeys(queue.pools, len(queue.runs)))
        paces = ((it.queue.pools, self._steering.turns.pace(it)) for it in needs if it.queue.runs)
        self._paces = dict(sorted([it for it in paces if it[1] < math.inf], key=lambda it: it[1]))
        for need in self._books.needs.values():
            if need.is_request and not need.queue.stalled:
                self._asked_s[need.party] += need.need_s
        self._is_quiet = self._steering.quiet
        self._holders = {need.queue: held[need] for need in needs if need.is_live}
        kept = ((it, self._idle_bytes(it)) for it in self._holders)
        self._idle = dict(sorted([it for it in kept if it[1]], key=lambda it: -it[1]))
