"""What the replanner and the admission need of a scheduler that orders reads under their guard."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from enum import Enum, auto
from typing import NamedTuple

from carousel.core.buffer.copies import Buffer
from carousel.core.buffer.store import NO_FILES
from carousel.core.context import Context
from carousel.core.plan.demand import Demand, Ints, Want
from carousel.core.plan.guard import Fallback, Guard
from carousel.core.plan.proof import Proof
from carousel.core.recall import mount_rule
from carousel.core.recall.libraries import Library
from carousel.core.recall.media import Media
from carousel.core.recall.visits import Visits
from carousel.core.tasks.attempts import TaskQueue
from carousel.core.tasks.queues import TaskQueues

# Reads on order hold room, so they take only this much of what is free. That is hours of work at
# a real site, and keeps the drives streaming through any failover.
AHEAD_FRACTION = 1 / 8
PACKING_FRACTION = 1 / 16  # of the buffer: if gaps on the nodes could waste more, they are packed


class Lack(Enum):
    NOTHING = auto()
    FILES = auto()  # none that may be read
    ROOM = auto()


class Blockage(NamedTuple):
    """The guard keeps room for a task that cannot run. With it, all that tells which others can."""

    campaign: int
    task: int
    halted: frozenset[int]  # campaigns that run nothing
    closed: frozenset[int]
    held_tasks: int
    sharers: frozenset[int]  # campaigns whose backlogs keep their files on tape


class Guarded(ABC):
    def __init__(
        self, context: Context, buffer: Buffer, queues: TaskQueues, visits: Visits, media: Media
    ) -> None:
        self._context, self._files = context, context.catalog.files
        self._buffer, self._queues, self._visits, self._media = buffer, queues, visits, media
        self._libraries = media.libraries
        self.plan: Proof | None = None
        self.guard: Guard | None = None
        self.unsure = False  # copies have turned up that the guard cannot vouch for
        self.frozen = False  # so that the buffer drains for a campaign that waits
        self.apart: frozenset[int] = frozenset()  # campaigns whose files no proof counts
        self.promised_bytes = 0  # to requests that come after the guard's last turn
        self.lack = Lack.NOTHING  # why a drive is without a visit

    @property
    @abstractmethod
    def quiet(self) -> bool:
        """Whether the buffer holds only what will not leave without further reads, or a node."""

    @property
    @abstractmethod
    def drained(self) -> bool:
        """Likewise, of the files that a proof counts."""

    @property
    @abstractmethod
    def exempt(self) -> list[int]:
        """The campaigns that go on while the others are frozen."""

    @property
    @abstractmethod
    def gapless(self) -> int | None:
        """A file for which there was room, but on no one node."""

    @abstractmethod
    def prove(self, demand: Demand) -> Proof:
        """Return the proof for a demand. This runs beside the loop."""

    @abstractmethod
    def prepare(self, plan: Proof) -> Callable[[], None]:
        """Work out beside the loop how to follow a plan. Return the call that puts it in force."""

    @abstractmethod
    def reconsider(self) -> None:
        """Something that limits the visits has changed."""

    @abstractmethod
    def review(self, *, recount: bool = False) -> None:
        """Run times or slots may have changed, or with `recount` the campaigns' claims."""

    @abstractmethod
    def rerouted(self) -> None:
        """Some files are to be read from other cartridges."""

    @abstractmethod
    def released(self, files: Sequence[int]) -> None:
        """The last claim on these files has ended."""

    @abstractmethod
    def released_all(self, files: Ints) -> None:
        """Likewise for any number, of which these are in the buffer."""

    def is_frozen(self, file: int) -> bool:
        """Return whether a drain keeps the file on tape."""
        return True

    def joined_bytes(self) -> int:
        """Return what the buffer holds of the files that a drain waits for, if not of all files."""
        return 0

    def wants_a_plan(self) -> bool:
        return False

    def begin_plan(self, joiners: list[Want]) -> Callable[[Demand], Demand]:
        """Return the slow work that completes the demand for a plan that begins now."""
        return lambda demand: demand

    def booked_files(self) -> Ints:
        """Return the files that a proof must count as on disk, though they are not ordered yet."""
        return NO_FILES

    def new_guard(self, fallback: Fallback, on_disk: Ints) -> Guard:
        return Guard(fallback, self._context.catalog, on_disk)

    def _put_in_force(self, plan: Proof) -> None:
        self.plan = plan
        self._buffer.expect(plan.largest_bytes)
        self._buffer.pack(plan.gap_bytes > PACKING_FRACTION * self._buffer.room_bytes)

    @property
    def barred(self) -> frozenset[int]:
        """The cartridges that may not be mounted."""
        return frozenset(self._context.catalog.site.held_cartridges) | set(self._media.unreadable)

    @property
    def closed(self) -> frozenset[int]:
        """Those, and the others on which no plan counts."""
        barred, out = self.barred, self._libraries.out
        return barred | out if barred else out

    @property
    def drives(self) -> int:
        return self._limited(sum([library.usable_drives for library in self._libraries]))

    def drives_in(self, library: Library) -> int:
        return self._limited(library.usable_drives)

    def _limited(self, drives: int) -> int:
        limit = self._context.catalog.site.drive_limit
        return drives if limit is None else min(limit, drives)

    def can_read_more(self, campaign: int) -> bool:
        """Whether it has files left on cartridges that may be mounted, or no plan has said yet."""
        left = self.cartridges_left(self._queues.all[campaign])
        return left is None or not self.closed.issuperset(left)

    @abstractmethod
    def cartridges_left(self, queue: TaskQueue) -> set[int] | None:
        """Return those with files that it has yet to order, or None if that is not known yet."""

    def halted(self) -> frozenset[int]:
        """The campaigns with several inputs a task that can run none."""
        live = self._queues.swept.values()
        return frozenset(q.id for q in live if not q.single and (q.stalled or q.stuck))

    def blockage(self) -> Blockage | None:
        if not (first := self.guard.first_task() if self.guard else None):
            return None
        (campaign, task), closed, live = first, self.closed, self._queues.swept.values()
        halted = self.halted() | self.short_of_room()
        sharers = frozenset(it.id for it in self.sharers_in_the_way())
        inputs = campaign.inputs(task) if closed else ()
        lacking = [file for file in inputs if file not in self._buffer.by_file]
        shut = bool(closed) and not closed.isdisjoint(map(self._media.cartridge, lacking))
        if not (shut or sharers or campaign.state_at[task] or campaign.id in halted):
            return None
        return Blockage(campaign.id, task, halted, closed, sum([q.held for q in live]), sharers)

    def short_of_room(self) -> frozenset[int]:
        """Return the campaigns that should go last, if the first task has long found no room while
        the guard refuses others that have some.
        """
        return frozenset()

    def sharers_in_the_way(self) -> list[TaskQueue]:
        """Return the backed-up campaigns, if all work has stopped because one of those keeps an
        input of the first task on tape. That campaign comes first.
        """
        return []

    @property
    def at_limit(self) -> bool:
        """Whether an operator's limit on the drives allows no further visit."""
        limit, visits = self._context.catalog.site.drive_limit, self._visits
        return limit is not None and limit < visits.drive_count and len(visits.open) >= self.drives

    @property
    def knows_the_buffer(self) -> bool:
        """Whether every copy and every read of earlier leaders is on the books."""
        return self._visits.trusted and not self._buffer.taking_in and bool(self._buffer.room_bytes)

    def obey(self, guard: Guard | None) -> None:
        self.guard, self.unsure = guard, False
        if guard:
            guard.forget_unclaimed()
            self._visits.wait_for_log = True

    def enforce_limits(self) -> None:
        """End the visits that an operator's hold or limit forbids."""
        closed, limit = self.barred, self._context.catalog.site.drive_limit
        held = self._context.catalog.site.held_cartridges
        for number, visit in enumerate(list(self._visits.open.values())):
            barred = visit.cartridge in (held if visit.is_retry else closed)
            if barred or (limit is not None and number >= limit):
                self._visits.withdraw(visit)
        self.reconsider()

    def may_queue(self, library: Library, *, counts_full: bool = True) -> bool:
        """The library chooses the drives, so only the number of visits can keep it to a limit.

        Without `counts_full`, visits that a site would mount at once leave room for shorter ones.
        """
        visits, limit = self._visits, self._context.catalog.site.drive_limit
        waiting, drives = visits.open_in[library].values(), self.drives_in(library)
        if not library.obstacles.may_visit:
            return False
        if library.out:  # its overdue reads give up their drives, and keep their room
            held_bytes = sum([v.pending_bytes for v in visits.unsettled() if v.library is library])
            if held_bytes > AHEAD_FRACTION * self._buffer.room_bytes / len(self._libraries):
                return False
        if limit is not None and limit < visits.drive_count:
            return len(waiting) < drives and not self.at_limit
        counted = (v for v in waiting if counts_full or mount_rule.waits_for_age(library.timing, v))
        is_few = len(waiting) < 2 * drives
        return is_few or mount_rule.queue_is_short(library.timing, counted, drives)
