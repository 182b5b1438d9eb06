"""The `RecallReport` of the scheduler with a sweep and requests. It goes with that scheduler."""

import math
from collections.abc import Iterator, Sequence
from itertools import islice
from typing import cast

import numpy as np

from carousel.core.blocks.request_times import tape_s
from carousel.core.blocks.stalls import Stalls
from carousel.core.context import Context
from carousel.core.parts import Parts
from carousel.core.peers import shares
from carousel.core.plan.demand import Ints
from carousel.core.plan.progress import Progress
from carousel.core.recall.booking_entrance import BookingEntrance
from carousel.core.recall.budgets import SPILL_FRACTION
from carousel.core.recall.orders import Lack
from carousel.core.recall.report import Cause, Obstacle
from carousel.core.tasks.attempts import TaskQueue
from carousel.protocol.tape import cartridges_text, count_places
from carousel.units import count, duration

MAX_NAMED = 3
LASTING_RUNS = 4  # healthy campaigns take turns at being over budget for fewer run times
IDLE_FRACTION = 1 / 8  # of the buffer: less that stands idle explains no wait for room
LEAST_RIVAL_FRACTION = 1 / 10  # of the drives' reading: a campaign with less is not in the way
FULL_FRACTION = 0.85  # of a pool's slots: it is rarely quite full, since files come in bursts
SLOWER_FACTOR = 1.25  # slots are a limit once they need so many times as long as the reads
LEAST_SHARED_FRACTION = 1 / 4  # of its unread bytes: a sharer that keeps out less is not in the way
CAMPAIGNS_PER_RANKING_S = 1_000  # a ranking of the holders stands a second for so many


class SweepReport:
    def __init__(self, context: Context, parts: Parts, stalls: Stalls) -> None:
        self._context, self._of, self._stalls = context, parts, stalls
        self._entrance = cast(BookingEntrance, parts.entrance)
        self._admission, self._budgets = parts.admission, parts.admission.budgets
        # By campaign: since when it has had nothing under way, after a drive was left idle.
        self._passed_over: dict[int, float] = {}
        self._cramped_at = -math.inf  # when a drive was last left idle for lack of room
        self._idle_bytes: dict[TaskQueue, float] = {}  # kept until somebody acts, the most first
        self._holders: list[TaskQueue] = []  # by what their waiting tasks pin, the most first
        self._all_idle_bytes, self._ranked_until = 0.0, -math.inf
        self._is_in_use = True  # some campaign takes and frees room
        stalls.on_look = self._look

    def is_queued(self, queue: TaskQueue) -> bool:
        return self._entrance.waits(queue)

    def is_backed_up(self, queue: TaskQueue) -> bool:
        return queue.id in self._budgets.soft

    def has_room(self, queue: TaskQueue) -> bool:
        if account := self._budgets.accounts.get(queue.id):
            fits = account.charge + queue.task_bytes <= account.window
            return fits and not self.is_backed_up(queue)
        requests, is_request = self._admission.requests, queue.id in self._of.queues.requests
        return is_request and requests.allow(requests.line_of(queue), int(queue.task_bytes))

    def is_reading_for(self, queue: TaskQueue) -> bool:
        progress, visits = self._admission.progress, self._of.visits.open.values()
        if not progress or queue.id not in progress.column:
            return False
        routes = (self._admission.route_of(visit) for visit in visits if visit.pending)
        return any(route.feeds[progress.column[queue.id]] > 0 for route in routes if route)

    def cartridges_left(self, queue: TaskQueue) -> set[int] | None:
        if self._entrance.lacks_a_library(queue):
            cartridges = self._of.media.cartridges(queue.campaign.tasks.inputs)
            return set(cartridges.tolist()) & self._of.libraries.out
        return self._admission.cartridges_left(queue)

    def bytes_left(self) -> Ints:
        progress = self._admission.progress
        return progress.left_bytes().astype(np.int64) if progress else np.zeros(0, np.int64)

    def cartridge_ranks(self) -> Ints:
        if not (progress := self._admission.progress):
            return np.zeros(0, np.int64)
        return np.where(np.diff(progress.plan.first_file), progress.plan.rank, -1)

    def misfits(self) -> list[Obstacle]:
        context, choice, queues = self._context, self._of.replanner.choice, self._of.queues.all
        out = shares.outage(context.settings, context.catalog, context.nodes)
        is_out = out and out.room_bytes < context.settings.cap_bytes
        waiting = (choice.stranded if is_out else {}) | choice.too_large_now
        found = [
            Obstacle(cause, [queues[number]], task=misfit.task, detail=misfit.reason)
            for cause, misfits in ((Cause.OUT_OF_USE, waiting), (Cause.TOO_LARGE, choice.too_large))
            for number, misfit in misfits.items()
        ]
        progress = self._admission.progress
        if progress and not progress.plan.fits(self._of.buffer.shares) and progress.state.any():
            found.append(self._gridlock(progress))
        return found

    def obstacles(self, queue: TaskQueue) -> list[Obstacle]:
        of, admission, progress = self._of, self._admission, self._admission.progress
        goes_on = queue.at_work if queue.id in self._entrance.in_part else queue.open_tasks
        if not queue.live or (self.is_queued(queue) and not goes_on):
            return [self._at_the_entrance(queue)]
        if sharer := self._sharer(queue):
            return [sharer]
        if progress is None or (cartridges := admission.cartridges_left(queue)) is None:
            return [Obstacle(Cause.UNDECIDED)]
        if culprits := self._barring(queue, cartridges):
            is_linked = not any(it.single for it in culprits)
            return [Obstacle(Cause.PINS if is_linked else Cause.SHARER, culprits)]
        if queue.id in of.queues.requests:
            return [self._of_request(queue, cartridges)]
        is_idle = admission.lack is not Lack.NOTHING or not (cartridges or of.visits.reading)
        if is_idle and not progress.plan.fits(of.buffer.shares):
            return [self._gridlock(progress)]
        if admission.frozen and queue.id not in admission.exempt:
            return [Obstacle(Cause.TURN, detail="reads wait while the buffer drains")]
        if idle := self._kept_idle(queue, queue.task_bytes):
            return [idle]
        if self._is_passed_over(queue) and not self._filtered_for(queue):
            if idle := self._kept_idle(queue):
                return [idle]
            if self._cramped_at < self._passed_over[queue.id]:
                return []
        return list(self._pace(queue))

    def _look(self) -> None:
        now, admission, before = self._context.now, self._admission, self._passed_over
        self._passed_over = {
            number: before.get(number, now)
            for number, account in self._budgets.accounts.items()
            if account.unread
            and not (account.fed or account.queue.at_work or account.queue.stalled)
            if number in before or admission.lack is not Lack.NOTHING
        }
        if admission.lack is Lack.ROOM:
            self._cramped_at = now
        self._ranked_until = -math.inf

    def _rank(self) -> None:
        of, now = self._of, self._context.now
        if now <= self._ranked_until:
            return
        queues = [it for it in of.queues.running.values() if it.campaign.reads_tape]
        self._ranked_until = now + len(queues) // CAMPAIGNS_PER_RANKING_S
        self._holders = sorted(filter(_pinned_bytes, queues), key=_pinned_bytes, reverse=True)
        kept = ((it, self._keeps_idle_bytes(it)) for it in queues)
        self._idle_bytes = dict(sorted([it for it in kept if it[1]], key=lambda it: -it[1]))
        self._all_idle_bytes = sum(self._idle_bytes.values())
        self._is_in_use = any(it.at_work and not it.stalled for it in queues)

    def _keeps_idle_bytes(self, queue: TaskQueue) -> float:
        holdups = self._of.holdups
        stands = holdups.stands(queue) or (queue.stuck and self._stalls.hung(queue))
        return holdups.idle_bytes(queue) if stands else queue.held_bytes

    def _is_passed_over(self, queue: TaskQueue) -> bool:
        """Return whether nothing has been read for it for long, though a drive had the time."""
        now, stalls = self._context.now, self._stalls
        since = self._passed_over.get(queue.id)
        is_long = since is not None and now - since > stalls.tape_patience_s()
        return is_long and not queue.at_work and stalls.has_waited_long(queue)

    def _at_the_entrance(self, queue: TaskQueue) -> Obstacle:
        of, entrance = self._of, self._entrance
        if entrance.lacks_a_library(queue):
            return Obstacle(Cause.LIBRARY)
        if entrance.lacks_a_seat(queue):
            others = [of.queues.all[number] for number in sorted(of.queues.seats)]
            detail = f"one of {count(len(others), 'large campaign')} must end first"
            return Obstacle(Cause.TURN, others, total=True, detail=detail)
        if entrance.lacks_room(queue):
            need_bytes = queue.task_bytes * queue.open_tasks
            return self._for_room(queue, need_bytes, "it needs room for all its files at once")
        self._rank()
        idle = [it for it in self._idle_bytes if it is not queue and self.is_backed_up(it)]
        need_bytes = of.replanner.crowded_out.get(queue.id, 0)
        return Obstacle(Cause.TURN, list(filter(of.holdups.stands, idle)), need_bytes=need_bytes)

    def _for_room(self, queue: TaskQueue, need_bytes: float, detail: str) -> Obstacle:
        requests = self._admission.requests
        if requests.is_laden(lane := requests.lane_of(queue)):
            stalled = [self._of.queues.all[it] for it in requests.stalled_of(lane)[:MAX_NAMED]]
            return Obstacle(Cause.SHARED_LIMIT, stalled, total=not queue.at_work)
        self._rank()
        holders = list(islice((it for it in self._holders if it is not queue), MAX_NAMED))
        return self._kept_idle(queue, need_bytes) or Obstacle(Cause.ROOM, holders, detail=detail)

    def _kept_idle(self, queue: TaskQueue, need_bytes: float = 0) -> Obstacle | None:
        """Return an obstacle if campaigns that free no room leave this one less than it needs."""
        if queue.at_work:
            return None
        self._rank()
        idle, buffer = self._idle_bytes, self._of.buffer
        if not (holders := list(islice((it for it in idle if it is not queue), MAX_NAMED))):
            return None
        idle_bytes = min(self._all_idle_bytes - idle.get(queue, 0), buffer.used_bytes)
        if not need_bytes:
            is_much = idle_bytes > IDLE_FRACTION * buffer.room_bytes
            return Obstacle(Cause.ROOM, holders, idle_bytes=idle_bytes) if is_much else None
        if not buffer.room_bytes - idle_bytes < need_bytes <= buffer.room_bytes:
            return None
        lacking_bytes = need_bytes - self._of.holdups.charge_bytes(queue)
        total = lacking_bytes > buffer.room_bytes - idle[holders[0]]
        return Obstacle(
            Cause.ROOM, holders[:1] if total else holders, total, need_bytes, idle_bytes
        )

    def _sharer(self, queue: TaskQueue) -> Obstacle | None:
        of, admission = self._of, self._admission
        if queue.id in of.queues.requests:
            return None
        shut_out = self._is_shut_out(queue)
        if admission.lack is Lack.NOTHING and not (shut_out or self._is_passed_over(queue)):
            return None
        indirect = set() if queue.runs else self._filtered_for(queue)
        blockers = [
            of.queues.all[other]
            for other, since in sorted(admission.over_budget_since.items())
            if other != queue.id and self._lasts(of.queues.all[other], since)
            if admission.holds_up(other, queue.id) or other in indirect
        ]
        if standing := list(filter(of.holdups.stands, blockers)):
            lasts = all(self._bar_lasts(it, queue) for it in standing if it.held)
            return Obstacle(Cause.SHARER, standing, shut_out and lasts)
        blockers.sort(key=_pinned_bytes, reverse=True)
        return Obstacle(Cause.SHARER, blockers) if blockers else None

    def _bar_lasts(self, one: TaskQueue, other: TaskQueue) -> bool:
        """Return whether the room that further campaigns may free would not lift this bar."""
        of, course = self._of, self._admission.course
        self._rank()
        if not (of.visits.reading or self._is_in_use):
            return True
        if not (course and one.single and other.single) or other.breaker.tripped:
            return False  # half-read tasks and scouts have ways past a bar
        column = course.progress.column
        if one.id not in column or other.id not in column:
            return False
        left_bytes = of.buffer.extent_bytes - one.held_bytes
        return bool(
            self._budgets.shared[column[one.id], column[other.id]] > SPILL_FRACTION * left_bytes
        )

    def _lasts(self, queue: TaskQueue, since: float) -> bool:
        least_s = max(LASTING_RUNS * (queue.times.typical_s or 0), self._context.durations.stall_s)
        return queue.stalled or not queue.runs or self._context.now - since > least_s

    def _filtered_for(self, queue: TaskQueue) -> set[int]:
        """Return the campaigns for whose sake the filters leave some of its files on tape."""
        course = self._admission.course
        if not course or queue.id not in course.progress.column:
            return set()
        progress = course.progress
        left = progress.unread_by_kind + progress.owed_by_kind > 0
        own = course.plan.kinds.readers[:, progress.column[queue.id]]
        return {progress.campaigns[it] for it in course.filters.blockers(left & own).nonzero()[0]}

    def _is_shut_out(self, queue: TaskQueue) -> bool:
        """Return whether no drive reads for it, and the filters let none of its files through."""
        course, account = self._admission.course, self._budgets.accounts.get(queue.id)
        if not (course and account and self._of.visits.reading):
            return not self._of.visits.reading
        progress = course.progress
        left = progress.by_campaign(progress.unread_by_kind * course.filters.new_visit)
        return account.starved and bool(left[progress.column[queue.id]] < 1)

    def _barring(self, queue: TaskQueue, left: set[int]) -> list[TaskQueue]:
        """Return the campaigns for which all the files that this one lacks would stay."""
        of, admission, requests = self._of, self._admission, self._admission.requests
        if queue.id in of.queues.requests:
            line = requests.line_of(queue)
            if not left or any((line, cartridge) not in of.errands.waiting for cartridge in left):
                return []
            files = requests.unread(queue)
        elif left or not (admission.progress and requests.barring):
            return []
        else:
            files = admission.progress.plan.demand.barred
        over, readers = requests.barring | self._budgets.hard | admission.clogged, of.queues.readers
        sharers = [campaign for campaign, _, _ in readers.of(files, 1)] if readers else []
        culprits = [of.queues.all[it] for it in sharers if it in over and it != queue.id]
        return culprits if queue.id in sharers else []

    def _of_request(self, queue: TaskQueue, cartridges: set[int]) -> Obstacle:
        requests, names = self._admission.requests, self._context.catalog.files.cartridge_names
        if (line := requests.line_of(queue)) in self._of.errands.cramped:
            detail = "its owner's requests hold their part" * (requests.room_bytes(line) <= 0)
            return self._for_room(queue, queue.task_bytes, detail)
        real, tranches = count_places([names[cartridge] for cartridge in cartridges])
        detail = f"it has {cartridges_text(real, tranches)} left to read"
        if tranches:
            return Obstacle(Cause.DRIVES, detail=detail)
        if not cartridges:
            detail = "its last reads are on order"
        elif (others := sum(requests.stops.counts.values()) - real) > 0:
            detail += f", and other requests wait for {count(others, 'mount')}"
        if wait_s := tape_s(self._of, queue):
            detail += f": its files should be staged in about {duration(wait_s)}"
        return Obstacle(Cause.DRIVES, detail=detail)

    def _gridlock(self, progress: Progress) -> Obstacle:
        of, choice = self._of, self._of.replanner.choice
        need_bytes: float = progress.plan.largest_bytes
        if need_bytes <= max(of.buffer.shares, default=0):
            proof = progress.plan.fallback
            need_bytes = proof.need_bytes + proof.early_bytes if proof else 0
        misfits, charge = choice.too_large | choice.stranded, of.holdups.charge_bytes
        suspects = [it for it in of.queues.live.values() if it.id in misfits or not it.single]
        sure = [it for it in suspects if it.id in misfits or charge(it)]
        ranked = sorted(sure or suspects, key=lambda it: (it.id not in misfits, -charge(it)))
        return Obstacle(Cause.GRIDLOCK, ranked[:MAX_NAMED], need_bytes=need_bytes)

    def _pace(self, queue: TaskQueue) -> Iterator[Obstacle]:
        """Yield what limits a campaign of the sweep now, and over the next hours."""
        accounts = self._budgets.accounts
        account, (share, rivals) = accounts.get(queue.id), self._on_the_drives(queue)
        if self._is_fed_up(queue, 1):
            yield Obstacle(Cause.SLOTS)
            return
        if self._is_soon_short_of_slots(queue, share):
            yield Obstacle(Cause.SLOTS)
        if self._admission.lack is Lack.ROOM or (account and account.charge > account.window):
            most = sorted(accounts.values(), key=lambda it: -it.charge)[:MAX_NAMED]
            holders = [it.queue for it in most if 2 * it.charge >= most[0].charge]
            yield Obstacle(Cause.ROOM, holders)
        else:
            yield Obstacle(Cause.DRIVES, rivals, share=share)
        if sharers := self._with_backlogs(queue):
            yield Obstacle(Cause.SHARER, sharers[:MAX_NAMED])

    def _on_the_drives(self, queue: TaskQueue) -> tuple[float, Sequence[TaskQueue]]:
        """Return its part of what the drives read, and the campaigns that have most of the rest."""
        of, admission, progress = self._of, self._admission, self._admission.progress
        mounted = [visit for visit in of.visits.open.values() if visit.mounted]
        routes = [route for route in map(admission.route_of, mounted) if route]
        if not (routes and progress and queue.id in progress.column):
            return 1, []
        column, shared = progress.column[queue.id], self._budgets.shared
        feeds = np.array([route.feeds for route in routes])
        apart = 1 - shared[column] / np.maximum(shared.diagonal(), 1)  # of each one's unread bytes
        own = feeds[:, [column]]
        parts = np.clip(feeds * apart, feeds - own, 1 - own).mean(axis=0)
        most = np.argsort(-parts, kind="stable")[:MAX_NAMED]
        rivals = [progress.campaigns[it] for it in most if parts[it] >= LEAST_RIVAL_FRACTION]
        return float(own.mean()), [of.queues.all[campaign] for campaign in rivals]

    def _with_backlogs(self, queue: TaskQueue) -> list[TaskQueue]:
        """Return those that are over budget, and so keep much of its unread files on tape."""
        budgets, course = self._budgets, self._admission.course
        if not (course and queue.id in budgets.accounts):  # or else they are an earlier plan's
            return []
        column = course.progress.column
        shared = budgets.shared[own := column[queue.id]]
        return [
            self._of.queues.all[one]
            for one, other in sorted(budgets.barring)
            if other == queue.id and shared[column[one]] > LEAST_SHARED_FRACTION * shared[own]
        ]

    def _is_soon_short_of_slots(self, queue: TaskQueue, share: float) -> bool:
        """Return whether more slots would make it faster, though some are free at this moment."""
        load = self._admission.outlook.loads.get(queue.id)
        if not (load and load.slots and 0 < len(queue.runs) < queue.open_tasks):
            return False
        if queue.max_running <= queue.slots or load.buffer_s >= (all_s := load.slot_s / load.slots):
            return False
        reading_s = load.drive_s / max(share * self._of.drives, 1)
        unstarted = queue.open_tasks - max(len(queue.runs), queue.slots)
        starting_s = all_s * unstarted / queue.open_tasks
        return starting_s > SLOWER_FACTOR * reading_s or self._is_fed_up(queue, FULL_FRACTION)

    def _is_fed_up(self, queue: TaskQueue, full_fraction: float) -> bool:
        """Return whether it has first call on the drives, and gets just what its slots take."""
        of, allotment = self._of, self._admission.outlook.allotments.get(queue.id)
        if not (allotment and allotment.express and allotment.appetite < of.drives and queue.runs):
            return False
        runs = len(queue.runs)
        if queue.id in of.queues.waiting or allotment.critical:
            runs = sum(len(it.runs) for it in of.queues.running.values() if it.pools & queue.pools)
        return runs >= full_fraction * queue.slots


def _pinned_bytes(queue: TaskQueue) -> float:
    return queue.pinned_bytes
