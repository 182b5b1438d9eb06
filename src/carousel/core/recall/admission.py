"""Keeps every drive on a visit: feeds those that are open, begins new ones, and ends some early."""

import math
from collections.abc import Callable, Iterable, Sequence
from dataclasses import replace
from functools import partial
from itertools import chain
from typing import cast

import numpy as np

from carousel.core.buffer.copies import Buffer
from carousel.core.buffer.store import ORDERED
from carousel.core.catalog.records import TaskState
from carousel.core.context import Context
from carousel.core.plan.demand import Demand, Flags, Floats, Ints, Want
from carousel.core.plan.fairness import Lane, Standing
from carousel.core.plan.planner import PLAIN, Plan, make_plan
from carousel.core.plan.progress import Progress
from carousel.core.plan.proof import Proof
from carousel.core.plan.sources import sourced
from carousel.core.recall.bids import Bids
from carousel.core.recall.budgets import Budgets
from carousel.core.recall.course import Course, Legacy
from carousel.core.recall.failing import mount_cost_s
from carousel.core.recall.guarded import Guarded
from carousel.core.recall.libraries import Library
from carousel.core.recall.media import Media
from carousel.core.recall.orders import Lack, Orders
from carousel.core.recall.outlook import Outlook
from carousel.core.recall.remains import Remains
from carousel.core.recall.requests import Requests
from carousel.core.recall.retries import Retries
from carousel.core.recall.routes import MAX_TRIES, Route
from carousel.core.recall.scouts import Scouts
from carousel.core.recall.turns import MEMORY_MOUNTS, Turns
from carousel.core.recall.visits import FEW_READS, Visit, Visits
from carousel.core.tasks.attempts import TaskQueue
from carousel.core.tasks.backlog import GOLDEN_RATIO
from carousel.core.tasks.queues import TaskQueues
from carousel.protocol.listing import among
from carousel.protocol.tape import Read


class Admission(Guarded):
    def __init__(
        self, context: Context, buffer: Buffer, queues: TaskQueues, visits: Visits, media: Media
    ) -> None:
        super().__init__(context, buffer, queues, visits, media)
        self.orders = Orders(context, buffer, queues, visits, media)
        self._retries = Retries(context, buffer, visits, media)
        self.outlook = Outlook(context, queues)
        self.requests = Requests(context, buffer, queues, media)
        self.budgets = Budgets(context, queues, buffer, self.outlook, self.requests)
        parts = visits, self.requests, self.budgets, self.outlook
        self.turns = {
            it: Turns(context, parts, it, partial(self._reads_in, it)) for it in self._libraries
        }
        self.remains: Remains | None = None  # of the course, if there are several libraries
        self._scouts = Scouts(buffer, self.budgets)
        self.progress: Progress | None = None
        self.course: Course | None = None  # once the library has given its timing, too
        self.over_budget_since: dict[int, float] = {}
        self._routes: dict[int, Route] = {}  # by visit
        self._legacy = Legacy()  # of the last plan
        self._ready = False  # the plan in force knows of every copy
        self._bound = False  # the open visits have their routes from this plan
        self._stuck: dict[int, Visit] = {}  # they have too little on order, and may get no more
        self._seen: object = None  # how things stood when those were last tried
        self._review_due = self._recount_due = False
        self._reshuffle_due: set[Library] = set()
        self._barring = frozenset[int]()  # the requests whose files the last plan left out
        self._hellos = 0  # of tape services, when the visits were last bound

    def standing(self, lane: Lane) -> Standing:
        """Return a lane's standing where it has had most."""
        return max(turns.standing(lane) for turns in self.turns.values())

    def _reads_in(self, library: Library, campaign: int) -> bool:
        return not self.remains or self.remains.has(library, campaign)

    @property
    def quiet(self) -> bool:
        """Whether the buffer holds only what will not leave without further reads, or a node."""
        errands = (visit.on_errand or visit.library.out for visit in self._visits.open.values())
        return all(errands) and self._at_rest(frozenset())

    @property
    def drained(self) -> bool:
        """Likewise, of the files that a proof counts."""
        routes, apart = self._routes, self.apart
        visits = self._visits.open.values()
        sweeping = (visit.id for visit in visits if not (visit.on_errand or visit.library.out))
        others = (v for v in sweeping if v not in routes or routes[v].campaign not in apart)
        return next(others, None) is None and self._at_rest(apart)

    @property
    def lacks_room(self) -> bool:
        """Whether a drive has nothing to read, for lack of room."""
        fed = sum([bool(visit.pending) for visit in self._visits.open.values()])
        return fed < self.drives and (self.lack is Lack.ROOM or bool(self._stuck))

    @property
    def exempt(self) -> list[int]:
        """The campaigns that go on while the others are frozen."""
        live = self._queues.swept
        return [c for c in self.apart if c in live and live[c].open_tasks] if self.frozen else []

    @property
    def gapless(self) -> int | None:
        return self.orders.gapless

    def cartridges_left(self, queue: TaskQueue) -> set[int] | None:
        """Return those with files that it has yet to order, or None if no plan has said yet."""
        if queue.id in self._queues.requests:
            return set(self._media.cartridges(self.requests.unread(queue)).tolist())
        if self.progress is None or (queue.live and queue.id not in self.progress.column):
            return None
        return set(np.flatnonzero(self.progress.left_bytes(queue.id)).tolist())

    def _at_rest(self, but: frozenset[int]) -> bool:
        queues = self._queues
        if (
            queues.searching
            or self._buffer.busy
            or any(
                queue.runs
                or (queue.id in queues.waiting and queue.open_tasks and not queue.stalled)
                for queue in queues.swept.values()
                if not (queue.stuck or queue.id in but)
            )
        ):
            return False
        unanswered = chain(self._buffer.deleting.values(), self._visits.strays())
        return all(copy.store.node.away for copy in unanswered)

    @property
    def proof(self) -> Course | None:
        """The plan in force, if further files may be counted against its guard."""
        return self.course if self._ready and not (self.frozen or self.unsure) else None

    @property
    def spare_bytes(self) -> float:
        """The free room that has been promised to nobody."""
        return self._buffer.free_bytes - self.budgets.owed_bytes - self.requests.booking.kept_bytes

    @property
    def clogged(self) -> frozenset[int]:
        return self.course.clogged if self.course else frozenset()

    @property
    def terms(self) -> object:
        """A value that changes when a read that was refused to a request may be granted."""
        swept_bytes = self.course.counted_bytes if self.course and self.guard else 0
        return self.budgets.hard, self.clogged, self.proof, self.guard, swept_bytes

    def count_early(self, files: Ints) -> bool:
        """Have the guard count these files as on disk, if it has room for them all."""
        if not (guard := self.guard):
            return True
        if self.course and self.clogged and any(map(self.course.would_clog, files.tolist())):
            return False
        size_bytes = guard.new_early_bytes(files)
        if guard.bars_any(files) or (size_bytes and size_bytes > guard.headroom_bytes(size_bytes)):
            return False
        return guard.catch_up(files)

    def grants(self, file: int, size: int) -> bool:
        if self.course and self.course.would_clog(file):
            return False
        return not self.guard or self.guard.grant(file, size)

    def ordered_by_others(self, file: int) -> None:
        if self.course:
            self.course.ordered(file, for_request=True)

    def worth(self, visit: Visit) -> tuple[float, int]:
        """Return what a visit is worth to the sweep, and then how far its head has to wind back."""
        head = self._head(visit)
        if not (self.progress and (route := self.route_of(visit))) or visit.on_errand:
            return 0, head
        allotment = self.outlook.allotments.get(route.campaign)
        return (math.inf if route.for_debts else allotment.drive_weight if allotment else 0), head

    def resume(self, visit: Visit) -> None:
        """Have the sweep read on where an errand has ended, or else give up the drive."""
        course, before = self.proof, self._routes.get(visit.id)
        if course and course.plan.starts:  # only the router knows where a front may begin
            going_on = bool(before) and self._take_over(course, visit, before)
        else:
            going_on = bool(course and self._read_on(course, visit))
        if not going_on:
            self._visits.close(visit)

    def _read_on(self, course: Course, visit: Visit) -> bool:
        """Give the visit to the first campaign that has use for it, from the head round again."""
        if visit.cartridge >= len(course.plan.rank):
            return False
        bids, progress = self._bids(course, visit.library), course.progress
        lots = progress.lots_on(visit.cartridge)
        here = (progress.unread[lots] > 0) @ course.plan.kinds.readers[course.plan.lot_kind[lots]]
        for campaign in bids.order:
            if here[progress.column[campaign]] and bids.wants_more(campaign):
                bid = bids.bid(campaign, course.room_bytes(campaign), fresh=True)
                route = course.router.visit(bid, visit.cartridge, course.filters)
                route.shelf = np.roll(route.shelf, -self._place_of_head(course, visit, route))
                self._set_route(visit, route)
                self._visits.feed_later(visit)
                return True
        return False

    def _place_of_head(self, course: Course, visit: Visit, route: Route) -> int:
        return int(np.searchsorted(course.plan.demand.position[route.shelf], self._head(visit)))

    def _head(self, visit: Visit) -> int:
        return self._media.position(visit.last_file, visit.cartridge) if visit.last_file >= 0 else 0

    def route_of(self, visit: Visit) -> Route | None:
        return self._routes.get(visit.id) if self._bound else None

    def holds_up(self, campaign: int, other: int) -> bool:
        """Whether the first is over budget, and keeps files of the second from being read."""
        return (campaign, other) in self.budgets.barring

    def released(self, files: Sequence[int]) -> None:
        if self.guard:
            self.guard.released(files)
        if self.course and self.course.starter:
            self.course.starter.gone(files)

    def released_all(self, files: Ints) -> None:
        if self.guard and len(files):
            self.guard.forget_unclaimed()
        if self.course and self.course.starter:
            self.course.starter.gone_all(files)

    def prove(self, demand: Demand) -> Proof:
        return make_plan(demand)

    def prepare(self, plan: Proof) -> Callable[[], None]:
        return partial(self._follow, Progress(cast(Plan, plan)))

    def _follow(self, progress: Progress) -> None:
        self._legacy = self.course.legacy if self.course else self._legacy
        self.progress, self.course, self._bound = progress, None, False
        self._put_in_force(progress.plan)

    def rerouted(self) -> None:
        self.requests.relist(self._queues.requests.values())

    def largest_unread_bytes(self) -> int:
        if not (progress := self.progress):
            return 0
        return int(progress.plan.demand.size[progress.state > 0].max(initial=0))

    def booked_files(self) -> Ints:
        return self.requests.booking.unread()

    def wants_a_plan(self) -> bool:
        if course := self.course:
            drifted = self.remains and self.remains.has_drifted()
            if drifted or course.links_outdated or course.outgrown:
                return True
        return self._barring != self.requests.barring

    def begin_plan(self, joiners: list[Want]) -> Callable[[Demand], Demand]:
        """Leave out the files of requests that are over budget, and choose among files' copies."""
        self._barring, barred = self.requests.barring, self.requests.barred_files()
        if not (sources := self.requests.sources()):
            return lambda demand: replace(demand, barred=barred)
        detoured = list(self._media.detours)

        def seconds(files: Ints) -> tuple[Ints, Ints]:
            cartridges, positions = self._files.seconds(files)
            return np.where(among(files, detoured), -1, cartridges), positions

        return lambda demand: sourced(replace(demand, barred=barred), joiners, sources, seconds)

    def reconsider(self) -> None:
        """Something that limits the visits has changed."""
        self._visits.changed, self._seen = True, None

    def review(self, *, recount: bool = False) -> None:
        """Run times or slots may have changed, or with `recount` the campaigns' claims."""
        self._review_due = True
        self._recount_due |= recount

    def catch_up(self) -> None:
        """Follow the copies that have come and gone, and take up a new plan."""
        buffer, visits, self._ready = self._buffer, self._visits, False
        if buffer.has_losses or buffer.unwanted:
            self._account()
        if len(unplanned := buffer.take_unplanned()):
            self.unsure |= bool(
                self.guard and not self.guard.catch_up(unplanned[buffer.counted[unplanned]])
            )
            if self.course:
                self.course.catch_up(unplanned)
        if buffer.taking_in:
            return
        if not self.course and self.progress and visits.timing:
            parts = buffer, self._queues, self.outlook, self.budgets
            self.course = Course(self.progress, visits.timing, parts, self._legacy)
            self._review_due = True
            if self._libraries.several:
                self.remains = Remains(self.progress, self._libraries)
        if not (course := self.course):
            return
        course.guard = self.guard
        if not self._keeps_up(course):
            return
        self._refresh(course)
        if not visits.trusted:
            self._bound = False
            return
        if not self._bound or self._hellos != visits.hellos:
            self._hellos = visits.hellos
            self._bind(course)
        self._ready = True

    def advance(self) -> None:
        """Order the sweep's reads. Call `catch_up` first."""
        if self.course and self._ready and not self.unsure and (not self.frozen or self.exempt):
            self._steer(self.course)

    def _keeps_up(self, course: Course) -> bool:
        """No read is ordered until the plan has followed every copy that has come or gone."""
        if course.behind:
            course.follow_some()
        if course.behind:
            self._review_due = True
            self._context.wake(self._context.now)
        return not course.behind

    def _steer(self, course: Course) -> None:
        visits, orders = self._visits, self.orders
        if self._stuck or self.lack is not Lack.NOTHING:
            short = bool(self._stuck) or self.lack is Lack.ROOM
            room = short and (self._buffer.used_bytes, self.guard and self.guard.first_task())
            if (room, course.progress.changes) != self._seen or visits.changed:
                self._seen, visits.changed = (room, course.progress.changes), True
                visits.hungry.update(self._stuck)
                self._stuck = {}
        retries = not self.frozen and self._retries.are_due(self.drives)
        if not (visits.hungry or visits.changed or self.lack is Lack.ROOM or retries):
            return
        readers, used_bytes = course.plan.kinds.readers, self._buffer.used_bytes
        only = readers @ course.progress.flags(self.exempt) if self.frozen else None
        orders.begin_step(max(self.drives, 1), only, short=self._expects_requests())
        if self.guard:
            idle_bytes, starts = self.budgets.idle_bytes, course.plan.starts
            if idle_bytes and (self.blockage() or self._first_is_held_up()):
                idle_bytes = 0
            self.guard.begin_step(idle_bytes, used_bytes, starts.gap_bytes if starts else 0)
        if retries:
            self._retries.order(self.drives, partial(orders.admit_failing, course))
        self._start_due(course)
        hungry, visits.hungry = sorted(visits.hungry.values(), key=lambda visit: visit.id), {}
        for visit in hungry:
            if visit.on_errand:
                visits.feed_later(visit)
            elif visit.id in visits.feeding:
                self._send(visit, *orders.admit(course, visit, self._routes[visit.id]))
        self._start_due(course)
        if visits.changed:
            self._scout(course)
            self._open_visits(course)
        if self.lack is Lack.ROOM and self.quiet:
            self.budgets.jammed = True
            self._start_due(course)
            self._open_visits(course)
            self.budgets.jammed = False
        if self.lack is Lack.ROOM and not self.frozen and self.drained:
            self._rescue(course)
        if self.lack is Lack.ROOM and not self.frozen and course.starter:
            self._serve_bystanders(course)
        if (course.starter and course.starter.was_cut_short()) or not orders.allowance:
            visits.changed = True
            self._context.wake(self._context.now)

    def _expects_requests(self) -> bool:
        timing, since_s = self._visits.timing, self._context.now - self.requests.last_seen_at
        lately = bool(timing and since_s < MEMORY_MOUNTS * mount_cost_s(timing))
        return lately or bool(self._context.catalog.site.groups.by_name)

    def _first_is_held_up(self) -> bool:
        """Whether the guard's first task is of a campaign that waits for another's owner or pool.
        Room that is kept for its next tasks would then lie unused.
        """
        first = self.guard.first_task() if self.guard else None
        return bool(first and first[0].id in self.budgets.held_up)

    def _start_due(self, course: Course) -> None:
        if not self.frozen:
            course.start_due()

    def _inflow(self, course: Course, visits: Iterable[int]) -> Floats:
        routes = self._routes if self._bound else {}
        feeds = [routes[visit].feeds for visit in visits if visit in routes]
        return np.add.reduce(feeds) if feeds else np.zeros(len(course.progress.campaigns))

    def _refresh(self, course: Course) -> None:
        """With every drive idle, nothing moves that would make the budgets look stale."""
        visits, reviewed = self._visits, self._review_due or self._queues.churn_bytes == np.inf
        if reviewed:
            self.outlook.expect_cuts(
                self._expects_requests() and bool(self.requests.last_seen_at > -math.inf)
            )
            course.review(max(self.drives, 1), recount=self._recount_due)
            self._review_due = self._recount_due = False
            self._reshuffle_due, visits.changed = set(self._libraries), True
        idle = not visits.feeding and (self.lack is Lack.ROOM or bool(self.budgets.soft))
        if not (reviewed or idle or course.stale()):
            return
        if course.refresh(self._inflow(course, visits.open), lacks_room=self.lack is Lack.ROOM):
            since, now = self.over_budget_since, self._context.now
            self.over_budget_since = {other: since.get(other, now) for other in self.budgets.soft}
            self.reconsider()
        visits.changed |= self.lack is not Lack.NOTHING or bool(
            course.starter and course.starter.due
        )

    def _account(self) -> None:
        buffer, visits, media = self._buffer, self._visits, self._media
        for copy in buffer.unwanted:
            if copy.state is ORDERED and not self._files.claims[copy.file]:
                visits.take_back(copy)
        for copy in buffer.lost:
            if visit := visits.visit_of.get(copy):
                media.note(copy.id, copy.file, visit.cartridge, visit.id)
                visits.take_back(copy)
                visits.settle(copy, visit)
        lost = [np.array([copy.file for copy in buffer.lost], np.int32), *buffer.lost_files]
        if self.course:
            self.course.lost(lost)
        self.requests.lost(np.concatenate(lost))
        if closed := media.unreadable_among(lost):
            media.check_cartridges(closed)
            self._context.wake(self._context.now)
        self._review_due |= buffer.has_losses
        buffer.forget_losses()
        self.reconsider()

    def _bind(self, course: Course) -> None:
        """Let the open visits go on, from where their heads are, with a new plan's files."""
        old, self._bound, self._stuck, self._routes = self._routes, True, {}, {}
        for visit in list(self._visits.feeding.values()):
            if not (visit.on_errand or self._take_over(course, visit, old.get(visit.id))):
                self._visits.close(visit)
        self.enforce_limits()

    def _take_over(self, course: Course, visit: Visit, before: Route | None) -> bool:
        """Give an open visit a route, if the sweep has anything to read there."""
        router, progress, known = course.router, course.progress, len(course.plan.rank)
        if visit.cartridge >= known:
            return False
        feeds = router.route(visit.cartridge, -1, router.anything, None).feeds
        if not feeds.any():
            return False
        campaign = progress.campaigns[feeds.argmax()]
        if before and before.campaign in self.budgets.accounts:
            campaign = before.campaign
        narrow = bool(before and before.narrow)
        takes = router.takes(campaign, progress.flags([campaign]) if narrow else None)
        takes &= not (before and before.for_debts)
        route = router.route(visit.cartridge, campaign, takes, course.filters)
        route.cursor = self._place_of_head(course, visit, route)
        route.narrow, visit.more, self._visits.hungry[visit.id] = narrow, True, visit
        self._set_route(visit, route)
        return True

    def _set_route(self, visit: Visit, route: Route) -> None:
        self._routes[visit.id] = route
        visit.serve(self.requests.lane_of(self._queues.all[route.campaign]))

    def _send(self, visit: Visit, reads: list[Read], lack: Lack) -> None:
        visits, route = self._visits, self._routes[visit.id]
        if reads or not visit.more:
            visits.order(visit, reads)
        stuck = visit.more and lack is not Lack.NOTHING
        if stuck:
            self._stuck[visit.id] = visit
        elif visit.more and not self.orders.allowance:
            visits.hungry[visit.id] = visit
        route.resting = stuck and len(visit.pending) < FEW_READS
        visits.changed |= route.resting

    def _open_visits(self, course: Course) -> None:
        """Keep a visit feeding for each drive. One that has all its reads needs a successor."""
        visits, lacks = self._visits, set[Lack]()
        self.lack = Lack.NOTHING
        if len(self._routes) > 2 * len(visits.open):
            self._routes = {v: route for v, route in self._routes.items() if v in visits.open}
        if self.remains:
            self.remains.count()
        for library in self.remains.longest_first() if self.remains else self._libraries:
            lacks.add(self._fill(course, library))
        self.lack = next((it for it in (Lack.ROOM, Lack.FILES) if it in lacks), Lack.NOTHING)
        visits.changed = False

    def _fill(self, course: Course, library: Library) -> Lack:
        while self.orders.allowance and self.may_queue(library):
            if len(self._visits.feeding_in[library]) < self.drives_in(library):
                bids = self._bids(course, library)
                if not (library.obstacles.slowed and self._open_elsewhere(course, bids, library)):
                    lack = self._open_visit(course, bids, library, bids.order)
                    if lack is not Lack.NOTHING:
                        return lack
            elif not self._replace_visit(course, library):
                break
            self._refresh(course)
        return Lack.NOTHING

    def _bids(self, course: Course, library: Library) -> Bids:
        parts, turns = (self._buffer, self.outlook, self.budgets), self.turns[library]
        bids = Bids(course, parts, self._inflow(course, self._visits.feeding))
        bids.order = [campaign for campaign in bids.order if self._reads_in(library, campaign)]
        parties = {self._queues.all[campaign].parties for campaign in bids.order}
        if self._context.catalog.site.groups.by_name or len(parties) > 1:
            turns.refresh()
            bids.sort(lambda c: turns.standing(self.requests.lane_of(self._queues.all[c]))[:4])
        return bids

    def _open_elsewhere(self, course: Course, bids: Bids, library: Library) -> bool:
        """While every read fails, visits are spread over the sweep, to find what can be read."""
        left = np.flatnonzero(course.progress.left_bytes())
        left = left[self._libraries.numbers[left] == library.number]
        skipped = int(len(left) * (library.obstacles.slow_visits * GOLDEN_RATIO % 1))
        but = left[np.argsort(course.plan.rank[left])[:skipped]].tolist()
        return (
            bool(but) and self._open_visit(course, bids, library, bids.order, but) is Lack.NOTHING
        )

    def _open_visit(
        self,
        course: Course,
        bids: Bids,
        library: Library,
        campaigns: list[int],
        but: Iterable[int] = (),
    ) -> Lack:
        """Begin a visit for the first of these campaigns that has use for one, to any cartridge
        of the library `but` these.
        """
        lack, busy, starter = Lack.FILES, self._busy(course, library), course.starter
        busy[list(but)] = True
        drive_bytes = (
            self.remains.bytes_in(library) / library.usable_drives if self.remains else None
        )
        stuck = [n for n, v in self._stuck.items() if n in self._visits.feeding and not v.on_errand]
        cramped = {self._routes[number].campaign for number in stuck}  # what room comes is theirs
        able, blocked = list[int](), list[int]()  # campaigns with room; cartridges tried in vain
        for campaign in campaigns:
            if self.frozen and campaign not in self.apart:
                continue
            account, room_bytes = self.budgets.accounts[campaign], course.room_bytes(campaign)
            joined_bytes = course.joined_bytes(room_bytes)
            room_bytes = room_bytes if account.queue.single else joined_bytes
            # A mount is not worth making for a trickle, unless nothing else is being read.
            fair_bytes = min(self.orders.start_bytes(course, campaign), account.unread)
            if account.reserve and self.outlook.allotments[campaign].express:
                fair_bytes = min(fair_bytes, account.reserve / 2)  # all that it can be sure of
            wanted = bids.wants_more(campaign)
            roomy = room_bytes > 0 and (room_bytes >= fair_bytes or not self._visits.feeding)
            roomy &= campaign not in cramped
            if wanted and starter and not account.queue.single:
                roomy &= self._start_listed(course, bids, campaign, room_bytes)
            if wanted and not roomy:
                lack = Lack.ROOM
            able += [campaign] * (wanted and roomy)
            bid = bids.bid(campaign, joined_bytes, drive_bytes, fresh=wanted and roomy)
            for route in course.router.routes(bid, course.filters, busy):
                found = self._begin(course, route)
                if found is Lack.NOTHING or not self.orders.allowance:
                    return Lack.NOTHING
                busy[route.cartridge] = True
                if found is Lack.ROOM:
                    lack = found
                    blocked.append(route.cartridge)
        if len(self.budgets.accounts) > 1 and self._begin_narrow(course, able, blocked):
            return Lack.NOTHING
        return Lack.ROOM if starter and (starter.put_off or not course.may_lead()) else lack

    def _begin_narrow(self, course: Course, campaigns: list[int], cartridges: list[int]) -> bool:
        """The file for which there was no room may be another campaign's, and is then left out."""
        router, progress = course.router, course.progress
        for campaign in campaigns if cartridges else ():
            takes = router.takes(campaign, progress.flags([campaign])) & course.filters.new_visit
            for cartridge in cartridges:
                route = router.route(cartridge, campaign, takes, course.filters)
                route.narrow = True
                if route.feeds[progress.column[campaign]] and (
                    self._begin(course, route) is Lack.NOTHING or not self.orders.allowance
                ):
                    return True
        return False

    def _start_listed(self, course: Course, bids: Bids, campaign: int, room: float) -> bool:
        """Say whether there is room for more."""
        starter = course.starter
        if starter and bids.has_only_minor_files(campaign):
            starter.list_the_rest(campaign)
        if not (starter and starter.has_list(campaign)):
            return True
        # What is booked becomes a backlog, unless its slots are known to keep up with the drives.
        account, appetite = (
            self.budgets.accounts[campaign],
            self.outlook.allotments[campaign].appetite,
        )
        if not self.drives <= appetite < np.inf:
            slots_bytes = max(account.queue.slots * account.queue.task_bytes, account.reserve)
            most_bytes = slots_bytes + account.soft_limit + course.plan.largest_task_bytes
            room = min(room, most_bytes - account.charge)
        roomy = starter.start_listed(campaign, course.filters, room)
        if roomy and starter.has_list(campaign):
            self._seen = None
            self._context.wake(self._context.now)
        return roomy

    def _replace_visit(self, course: Course, library: Library) -> bool:
        """End a visit early if its drive has better to do. Say whether one was."""
        visits, reshuffle = self._visits, library in self._reshuffle_due
        routes = {
            number: self._routes[number]
            for number, visit in visits.feeding_in[library].items()
            if visit.mounted and not visit.on_errand and not self._routes[number].for_debts
        }
        resting = [visits.feeding[number] for number, route in routes.items() if route.resting]
        if not (resting or reshuffle):
            return False
        bids = self._bids(course, library)
        holders = {number: visits.feeding[number].lane for number in routes}
        if resting and self._open_visit(course, bids, library, bids.order) is Lack.NOTHING:
            visits.close(min(resting, key=lambda visit: len(visit.pending)))
            return True
        for campaign in filter(bids.hungry, bids.order if reshuffle else ()):
            lane, turns = self.requests.lane_of(self._queues.all[campaign]), self.turns[library]
            fair = {
                number: route
                for number, route in routes.items()
                if turns.may_displace(lane, holders[number])
            }
            victim = bids.victim(campaign, fair) if course.room_bytes(campaign) > 0 else None
            if victim and self._open_visit(course, bids, library, [campaign]) is Lack.NOTHING:
                end = visits.withdraw if self._expects_requests() else visits.close
                end(visits.feeding[victim])
                return True
        self._reshuffle_due.discard(library)
        return False

    def _busy(self, course: Course, only: Library | None = None) -> Flags:
        busy, visits = np.zeros(len(course.plan.rank), np.bool_), self._visits
        taken = {visit.cartridge for visit in visits.open.values()}
        taken |= self.barred | self._libraries.resting
        if self._libraries.several:
            usable = self._libraries.holding(lambda it: it.usable_drives and only in (it, None))
            busy = ~usable[: len(busy)]
        busy[[cartridge for cartridge in taken if 0 <= cartridge < len(busy)]] = True
        return busy

    def _begin(self, course: Course, route: Route) -> Lack:
        visit = self._visits.new(route.cartridge)
        allowance = self.orders.allowance
        reads, lack = self.orders.admit(course, visit, route)
        if not reads:
            if self.orders.allowance < allowance:  # files were struck out, so others may be next
                self._seen = None
                self._context.wake(self._context.now)
            return Lack.FILES if lack is Lack.NOTHING else lack
        self._set_route(visit, route)
        self._send(visit, reads, lack)
        allotment = self.outlook.allotments.get(route.campaign)
        if (
            allotment
            and allotment.favoured
            and not (allotment.urgent or allotment.critical)
            and (route.narrow or route.for_debts)
        ):
            self.outlook.count_favour(course.survey)
        return Lack.NOTHING

    def _scout(self, course: Course) -> None:
        for queue in () if self.frozen else self._scouts.wanting():
            files = self._scouts.files(queue, course.progress, self.closed)
            cartridges = np.unique(course.plan.demand.cartridge[files])
            for cartridge in cartridges[~self._busy(course)[cartridges]].tolist():
                if not self.may_queue(self._libraries.of(cartridge)):
                    return
                route = course.router.route(cartridge, queue.id, course.router.nothing, None)
                visit = self._visits.new(cartridge)
                its = route.shelf[np.isin(route.shelf, files)].tolist()
                if reads := self.orders.admit_these(course, visit, its):
                    self._routes[visit.id], visit.more = route, False
                    self._send(visit, reads, Lack.NOTHING)

    def _serve_bystanders(self, course: Course) -> None:
        """Tasks with several inputs may find no room until a stalled campaign's owner acts, and a
        visit stops at their files. A campaign with one input a task then gets a visit without them.
        """
        budgets, progress, plan = self.budgets, course.progress, course.plan
        idle = [c for c, a in budgets.accounts.items() if a.queue.single and a.starved and a.unread]
        if not (idle and (budgets.standing or self.blockage())):
            return
        plain = (plan.kinds.role == PLAIN) & course.filters.new_visit
        for campaign in idle:
            takes = plain & plan.kinds.readers[:, progress.column[campaign]]
            if len(self._visits.open) >= self.drives or not progress.unread_by_kind @ takes:
                continue
            cartridges = np.unique(plan.lot_cartridge[takes[plan.lot_kind] & (progress.unread > 0)])
            for cartridge in cartridges[~self._busy(course)[cartridges]][:MAX_TRIES].tolist():
                route = course.router.route(cartridge, campaign, takes, course.filters)
                route.narrow = True
                if self._begin(course, route) is Lack.NOTHING or not self.orders.allowance:
                    break

    def _rescue(self, course: Course) -> None:
        """No joined task can go on, so read for the task that is sure to have room."""
        progress, first = course.progress, self.guard.first_task() if self.guard else None
        if first is None or first[0].state_at[first[1]] != TaskState.OPEN:
            return
        files = [f for f in first[0].inputs(first[1]) if progress.has(f) and progress.state_at[f]]
        if not (self.quiet or self.budgets.can_spare(first[0].id, files, self.apart)):
            return
        for file in files:
            progress.owe(file, 0)
        cartridges = np.unique(course.plan.demand.cartridge[files])
        for cartridge in cartridges[~self._busy(course)[cartridges]][: self.drives].tolist():
            route = course.router.route(cartridge, first[0].id, course.router.nothing, None)
            route.shelf = route.shelf[np.isin(route.shelf, files)]
            self._begin(course, route)
