"""A visit's next reads: room is set aside for each a little before the drive gets there."""

from enum import Enum, auto

from carousel.core.buffer.copies import Buffer
from carousel.core.context import Context
from carousel.core.plan.demand import Flags, Ints
from carousel.core.plan.guard import Guard
from carousel.core.plan.planner import MINOR
from carousel.core.plan.progress import OWED, UNREAD
from carousel.core.recall import mount_rule
from carousel.core.recall.course import Course
from carousel.core.recall.failing import mount_cost_s
from carousel.core.recall.media import Media
from carousel.core.recall.routes import Route
from carousel.core.recall.visits import FEW_READS, Visit, Visits
from carousel.core.tasks.queues import TaskQueues
from carousel.protocol.read_order import read_order
from carousel.protocol.tape import Read, Timing

# Reads on order hold room, so they take only this much of what is free. That is hours of work at
# a real site, and keeps the drives streaming through any failover.
AHEAD_FRACTION = 1 / 8
UNMOUNTED_FRACTION = 1 / 4  # of that, for a visit that waits for a drive
# A visit keeps a few reads on order in any case, and a new one needs room for a fair start, as
# long as all drives together take no more than this much of the campaign's window for it.
START_FRACTION = 1 / 4
RETRY_FRACTION = 1 / 32  # of the free room, for one try of a cartridge's failing files
FEW_MOUNTS = 2
MAX_READS_AHEAD = 10_000  # of one visit: as many as CTA wants for a mount
MAX_READS_ORDERED = 1_024  # in one step: a burst of orders, and then of arrivals, holds up commits


def short_order_bytes(timing: Timing) -> float:
    """Return what keeps a drive reading for a few minutes, and so through a failover."""
    return 1.5 * FEW_MOUNTS * mount_cost_s(timing) * timing.drive_bytes_per_s


def has_long_order(visit: Visit) -> bool:
    """Say whether a visit of the sweep has more on order than a request should wait for."""
    timing = visit.library.timing
    if visit.withdrawn or visit.on_errand or visit.is_retry:
        return False
    if not (timing and visit.library.trusted):
        return False
    return visit.pending_bytes > short_order_bytes(timing) and len(visit.pending) > FEW_READS


class Lack(Enum):
    NOTHING = auto()
    FILES = auto()  # none that may be read
    ROOM = auto()


class Orders:
    def __init__(
        self, context: Context, buffer: Buffer, queues: TaskQueues, visits: Visits, media: Media
    ) -> None:
        self._context, self._files = context, context.catalog.files
        self._buffer, self._queues, self._visits, self._media = buffer, queues, visits, media
        self._drives, self._short = 1, False
        self._start_bytes = self._few_bytes = self._ahead_bytes = 0.0  # for the visit in hand
        self._only: Flags | None = None  # the kinds that may be read, if not all
        self.gapless: int | None = None  # a file for which there was room, but on no one node
        self.allowance = 0  # files that may yet be dealt with in this step

    def begin_step(self, drives: int, only: Flags | None, *, short: bool = False) -> None:
        """With `short`, visits have little on order, since requests may soon take it back."""
        self._drives, self._only, self.allowance = drives, only, MAX_READS_ORDERED
        self._short = short

    def start_bytes(self, course: Course, campaign: int) -> float:
        return START_FRACTION * course.window_bytes(campaign) / self._drives

    def _size_order(self, course: Course, visit: Visit, route: Route) -> None:
        self._start_bytes = self.start_bytes(course, route.campaign)
        if timing := visit.library.timing:
            mount_bytes = (timing.mount_s + timing.unmount_s) * timing.drive_bytes_per_s
            few_bytes = max(FEW_MOUNTS * mount_bytes, mount_rule.least_order_bytes(timing))
            self._few_bytes = min(few_bytes, self._start_bytes)
        free_bytes = min(self._buffer.free_bytes, course.window_bytes(route.campaign))
        ahead_bytes = max(AHEAD_FRACTION * free_bytes / self._drives, self._few_bytes)
        self._ahead_bytes = ahead_bytes * (1 if visit.mounted else UNMOUNTED_FRACTION)
        if self._short and timing and not (timing.mount_rule or timing.orders_whole_visits):
            self._ahead_bytes = ahead_bytes = min(ahead_bytes, short_order_bytes(timing))
        visit.low_bytes = max(ahead_bytes * 2 / 3, self._few_bytes)

    def admit(self, course: Course, visit: Visit, route: Route) -> tuple[list[Read], Lack]:
        """Go on along the cartridge. Debts elsewhere on it are paid at its end, or when the drive
        would otherwise run dry. Say why the visit has too little on order, if it has.
        """
        progress, plan, reads = course.progress, course.plan, list[Read]()
        if not course.window_bytes(route.campaign):
            route.campaign = _heir(course, route)
        self._size_order(course, visit, route)
        ahead = route.shelf[route.cursor :]
        state, kind = progress.state[ahead], plan.lot_kind[plan.lot[ahead]]
        takes = route.takes & course.filters.open_visit
        hopeful = takes[kind]
        if course.starter:
            hopeful = (takes | ~course.router.anything)[kind] | (state == OWED)
        if self._only is not None:
            hopeful &= self._only[kind]
        places = route.cursor + (hopeful & (state > 0)).nonzero()[0]
        if not (route.arranged or course.starter):
            self._arrange(visit, route, places)
        lack, done, last = self._take(course, visit, route, places, takes, reads)
        route.cursor, visit.more = max(route.cursor, last + 1), not done
        dry = done or (lack is Lack.ROOM and len(visit.pending) < FEW_READS)
        if progress.debts and dry and self._only is None:
            owed = (progress.state[route.shelf] == OWED).nonzero()[0]
            debts_lack, done, _ = self._take(course, visit, route, owed, takes, reads)
            visit.more |= not done
            lack = lack if debts_lack is Lack.NOTHING else debts_lack
        if not visit.more and self._waits_for_its_campaign(course, route):
            visit.more, lack = True, lack if lack is Lack.ROOM else Lack.FILES
        return reads, lack

    def _arrange(self, visit: Visit, route: Route, places: Ints) -> None:
        """Put the files at these places of the shelf in the order that suits serpentine tape."""
        route.arranged, timing = True, visit.library.timing
        if timing and timing.serpentine:
            files, last, head = route.shelf[places], visit.last_file, 0
            if last >= 0:
                head = self._media.position(last, route.cartridge) + self._files.size.item(last)
            positions = self._media.positions(files, route.cartridge)
            route.shelf = route.shelf.copy()
            route.shelf[places] = files[
                read_order(timing, positions, self._files.size[files], head)
            ]

    def admit_these(self, course: Course, visit: Visit, files: list[int]) -> list[Read]:
        """Past all budgets and filters, but not past the guard."""
        reads, guard = list[Read](), course.guard
        for file in files[: self.allowance]:
            size = self._files.size.item(file)
            if not self._media.may_read(file, visit.cartridge) or (
                guard and not guard.grant(file, size)
            ):
                continue
            if self.order(visit, file, size, reads, course.guard):
                course.ordered(file)
        return reads

    def admit_failing(self, course: Course, visit: Visit, files: list[int]) -> list[Read]:
        """Order a try of the first of these files, past all budgets but not past the guard."""
        reads, guard = list[Read](), course.guard
        most_bytes = RETRY_FRACTION * self._buffer.free_bytes
        for file in files:
            size = self._files.size.item(file)
            if not self.allowance or (reads and visit.pending_bytes + size > most_bytes):
                break
            granted = self._files.claims_at[file] and (not guard or guard.grant(file, size))
            if granted and self.order(visit, file, size, reads, guard):
                course.ordered(file)
        return reads

    def _waits_for_its_campaign(self, course: Course, route: Route) -> bool:
        """One that is over budget and catching up is worth waiting for, rather than remounting."""
        campaign, plan = route.campaign, course.plan
        if campaign not in course.filters.closed or self._queues.all[campaign].stalled:
            return False
        ahead = route.shelf[route.cursor :]
        unread = ahead[course.progress.state[ahead] == UNREAD]
        return bool(route.takes[plan.lot_kind[plan.lot[unread]]].any())

    def _take(
        self,
        course: Course,
        visit: Visit,
        route: Route,
        places: Ints,
        takes: Flags,
        reads: list[Read],
    ) -> tuple[Lack, bool, int]:
        """Also return whether all the places were dealt with, and the last that was taken."""
        lack, last, progress, filters = Lack.NOTHING, -1, course.progress, course.filters
        if not len(places):
            return lack, True, last
        sizes, state, starter = self._files.size.data, progress.state_at, course.starter
        shelf, roles, taken = route.shelf.data, course.plan.kinds.role.data, takes.data
        lot_at, kind_at = progress.lot_at, progress.kind_at
        frugal = course.is_frugal(route.cartridge)
        room_bytes = course.room_bytes(route.campaign)
        joined_bytes = course.joined_bytes(room_bytes) if starter and course.may_lead() else 0
        largest_bytes = max(self._buffer.shares, default=0)
        doubtful = bool(self._media.detours) or any(q.held for q in self._queues.troubled.values())
        failed, put_off = self._media.put_off(route.cartridge)
        for place in places.data:
            file = shelf[place]
            size, kind, owed = sizes[file], kind_at[lot_at[file]], state[file] == OWED
            if file in put_off and any(copy.file == failed for copy in visit.pending.values()):
                return Lack.NOTHING, False, last
            skipped = file in visit.failed or (file in put_off and failed in visit.failed)
            if skipped or (owed and not filters.debt[kind]):
                continue
            role = roles[kind]
            if not (owed or taken[kind]) and not (
                role == MINOR
                and filters.due_task[kind]
                and course.worth_reading_early(file, size, joined_bytes)
            ):
                continue
            enough = visit.pending_bytes >= self._ahead_bytes and self._has_few(visit)
            if enough or not self.allowance or len(visit.pending) >= MAX_READS_AHEAD:
                return Lack.NOTHING, False, last
            if size > largest_bytes or self._is_off(file, route, doubtful):
                self.allowance -= 1
                progress.strike(file)  # whatever changes that also makes a new plan
                continue
            if not owed and (joined_bytes if role else room_bytes) < max(size, 1):
                return Lack.ROOM, False, last
            if not owed and role == MINOR and course.spare_stakes_bytes < 0 and self._visits.open:
                return Lack.ROOM, False, last
            if role and starter and starter.ceiling.refuses(file):
                return Lack.ROOM, False, last
            if role and course.guard and not course.guard.grant(file, size):
                if not (owed or course.guard.bars(file)):
                    return Lack.ROOM, False, last
                lack = Lack.ROOM  # a debt further on may be nearer to its turn
                continue
            if not self.order(visit, file, size, reads, course.guard):
                return Lack.ROOM, False, last
            last, booked_bytes = place, progress.booked_bytes
            progress.strike(file)
            if role and starter:
                starter.ceiling.count(0 if owed else size)
                if role == MINOR and not owed:
                    course.stake(size)
                starter.ordered(file, visited=frugal or bool(taken[kind]))
                if starter.due and joined_bytes > 0:
                    starter.start_due(filters, joined_bytes - size * (not owed))
                    joined_bytes *= not starter.due
            room_bytes -= progress.booked_bytes - booked_bytes
            joined_bytes -= progress.booked_bytes - booked_bytes
        return lack, True, last

    def _is_off(self, file: int, route: Route, doubtful: bool) -> bool:
        """Whether it is no longer claimed, is only for held tasks, or is to be read elsewhere."""
        if not self._files.claims_at[file]:
            return True
        return doubtful and not (
            self._queues.wanted(file) and self._media.may_read(file, route.cartridge)
        )

    def order(
        self, visit: Visit, file: int, size: int, reads: list[Read], guard: Guard | None
    ) -> bool:
        """Set room aside and add the read to `reads`. False if no node has the room."""
        if not self._buffer.counted_at[file]:
            copy = self._buffer.reserve(file, size)
            if copy is None:
                self.gapless = file if size <= self._buffer.free_bytes else self.gapless
                return False
            if file == self.gapless:
                self.gapless = None
            if guard:
                guard.count(file, size)
            self._visits.expect(copy, visit)
            visit.last_file = file
            adler32, floor = self._files.adler32.item(file), self._files.floor.item(file)
            reads.append(Read(copy.id, file, size, adler32, copy.store.name, "", floor))
        self.allowance -= 1
        return True

    def _has_few(self, visit: Visit) -> bool:
        reads = len(visit.pending)
        if visit.pending_bytes >= self._start_bytes:
            return reads >= 1 + visit.mounted
        return reads >= FEW_READS and visit.pending_bytes >= self._few_bytes


def _heir(course: Course, route: Route) -> int:
    """A visit may outlast the campaign that it was begun for. It then goes on with the room of
    the one that it feeds most, since with none it would have only two reads on order.
    """
    fed = zip(route.feeds.tolist(), course.progress.campaigns, strict=True)
    able = [(share, other) for share, other in fed if share and course.window_bytes(other)]
    return max(able)[1] if able else route.campaign
