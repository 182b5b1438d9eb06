"""The campaigns outside the sweep: what each has yet to read, and how much room it may hold.

A *request* has claims and a queue like any campaign, and its tasks run whoever read their files. It
is in no plan, so its coming and going cost only what it asks for.
"""

from collections.abc import Collection, Iterable
from typing import NamedTuple

import numpy as np

from carousel.core.buffer.copies import Buffer
from carousel.core.catalog.records import TaskState
from carousel.core.context import Context
from carousel.core.plan.demand import Ints, distinct
from carousel.core.plan.fairness import Lane
from carousel.core.plan.sources import Sources, choose
from carousel.core.recall.booking import Booking, booked_inputs, has_claims
from carousel.core.recall.media import Media
from carousel.core.recall.stops import Due, Line, Stops
from carousel.core.tasks.attempts import TaskQueue
from carousel.core.tasks.queues import TaskQueues
from carousel.core.tasks.readers import WIDE_READERS
from carousel.protocol.listing import among
from carousel.protocol.read_order import read_order
from carousel.protocol.tape import Timing

POOL_FRACTION = 1 / 2  # of the buffer: for all requests, while the sweep has a campaign
CLEAN_FRACTION = 1 / 8  # of the buffer: no file that a crowded campaign would keep may take this
BARRING_FACTOR = 2  # times its limit: past this, nobody reads the files of an account's requests
# Times the pool that stalled requests leave. An owner whose own take more gets no further room.
LADEN_FACTOR = 2
LAST_FRACTION = 1 / 16  # of the buffer that stalled requests leave: the most to start past the pool
RECOUNT_FRACTION = 1 / 128  # of the buffer: the accounts are counted again after so much is ordered
ASKED_FRACTION = (
    1 / 64
)  # of the buffer: the most that the sweep leaves for one line that lacks room
LISTED_PER_STEP, LISTING_COST = 200_000, 1_000  # in inputs; each campaign costs so many besides


class Account(NamedTuple):
    """What is stalled or held has an account of its own, so that it stops no healthy request."""

    group: str
    owner: str | None  # None for the whole group
    stalled: bool


class Requests:
    def __init__(self, context: Context, buffer: Buffer, queues: TaskQueues, media: Media) -> None:
        self._context, self._files = context, context.catalog.files
        self._buffer, self._queues, self._media = buffer, queues, media
        self.stops, self.booking = Stops(media.libraries), Booking(self._files, buffer, queues)
        self._asked: dict[Line, float] = {}  # the room that lines have lacked in the buffer
        self._refused = False
        self.counts = 0  # of the accounts
        self.changed = False  # there may be a stop that no drive has been offered
        self.barring: frozenset[int] = frozenset()  # requests whose files the sweep may not read
        self.stalled_bytes = 0.0  # that requests pin until an owner or a pool acts
        self.last_seen_at = -np.inf  # when there last was a request
        self._unlisted: tuple[dict[int, None], ...] = {}, {}  # the healthy, and the stalled
        self._awaiting_workers: dict[int, TaskQueue] = {}  # listed as stalled, though not paused
        self._charges: dict[Account, float] = {}
        self._total_bytes, self._counted_at = 0.0, (0, 0)
        self._swept_sick_bytes = 0.0
        self._barred: set[Account] = set()
        self._stalled: dict[Account, list[int]] = {}
        self._timing: Timing | None = None

    def lane_of(self, queue: TaskQueue) -> Lane:
        group, owner = self._context.catalog.party_of(queue.campaign)
        return Lane(group, owner, queue.campaign.facts.priority, queue.id in self._queues.requests)

    def line_of(self, queue: TaskQueue) -> Line:
        return Line(self.lane_of(queue), queue.stalled)

    def relist(self, queues: Iterable[TaskQueue]) -> None:
        """Have these campaigns' stops found anew, if they are requests."""
        for queue in queues:
            if queue.id in self._queues.requests:
                self._unlisted[queue.stalled][queue.id] = None
                self.last_seen_at = self._context.now

    def started(self, queue: TaskQueue) -> None:
        """A new leader has found this campaign with claims."""
        self.relist([queue])
        if queue.id in self._queues.booked:
            self.booking.add(distinct(booked_inputs(queue.campaign)))

    def review_workers(self) -> None:
        """Workers have come or gone, so stalled requests may be able to run."""
        able = [q for q in self._awaiting_workers.values() if not (q.live and q.stalled)]
        for queue in able:
            del self._awaiting_workers[queue.id]
        self.relist(able)

    def lost(self, files: Ints) -> None:
        """These files are neither on disk nor on order any longer."""
        readers, requests = self._queues.readers, self._queues.requests
        for campaign, its, _ in readers.of(files, WIDE_READERS) if readers and requests else ():
            if queue := requests.get(campaign):
                self._add_stops(queue, its := distinct(its[~self._buffer.counted[its]]))
                if not queue.single:
                    self.booking.add(its)

    def offer_again(self, needed: bool) -> None:
        self.changed |= needed

    def offered(self) -> None:
        self.changed = False

    def list_some(self, timing: Timing) -> None:
        """Find the stops of the requests that wait for that, as far as one step may."""
        allowance, self._timing = LISTED_PER_STEP, timing
        for waiting in self._unlisted:
            while waiting and allowance > 0:
                del waiting[campaign := next(iter(waiting))]
                if queue := self._queues.requests.get(campaign):
                    allowance -= len(queue.campaign.tasks.inputs) + LISTING_COST
                    self._add_stops(queue, self.unread(queue))
        if any(self._unlisted):
            self._context.wake(self._context.now)

    def unread(self, queue: TaskQueue, cartridge: int | None = None) -> Ints:
        """Return the files, with repeats, that its open tasks lack: anywhere, or on a cartridge."""
        if not queue.open_tasks:
            return np.zeros(0, np.int32)
        tasks = queue.campaign.tasks
        lacking = ~self._buffer.counted[tasks.inputs]
        if cartridge is not None:
            lacking &= self._media.lie_on(tasks.inputs, cartridge)
        is_open = queue.campaign.state[rows := tasks.tasks_at(lacking)] == TaskState.OPEN
        if queue.campaign.root.readers:
            is_open &= ~queue.campaign.rides(rows)
        return np.asarray(tasks.inputs[lacking][is_open])

    def bytes_of(self, files: Ints) -> int:
        return int(self._files.size[files].sum())

    def start_of(self, line: Line, cartridge: int) -> int:
        """Return the position of the first file of a stop."""
        queues = filter(None, map(self._queues.requests.get, self.stops.at(line, cartridge)))
        found = (self._media.positions(self.unread(it, cartridge), cartridge) for it in queues)
        return min([int(its.min()) for its in found if len(its)], default=0)

    def take_stop(self, line: Line, cartridge: int) -> tuple[Due, Ints, Ints]:
        """Remove a stop. Return its requests, their files in the order of reading, and those
        of the files that have room booked.
        """
        due, files, booked = {}, [np.zeros(0, np.int32)], [np.zeros(0, np.int32)]
        for campaign, due_at in self.stops.take(line, cartridge).items():
            if not (queue := self._queues.requests.get(campaign)):
                continue
            if (now_in := self.line_of(queue)) != line:
                self._add_stop(now_in, queue, cartridge, due_at)
                continue
            due[campaign] = due_at
            files.append(its := self.unread(queue, cartridge))
            booked += [its] * (not queue.single)
        found = distinct(np.concatenate(files))
        positions = self._media.positions(found, cartridge)
        order = np.argsort(positions, kind="stable")
        if timing := self._media.libraries.of(cartridge).timing:
            order = read_order(timing, positions, self._files.size[found])
        return due, found[order], np.concatenate(booked)

    def _add_stops(self, queue: TaskQueue, files: Ints) -> None:
        """A request's stops go by when it would end if it had one drive from its start."""
        if not len(files):
            return
        cartridges, line = distinct(self.choose(files)), self.line_of(queue)
        spans = queue.campaign.facts.spans
        due_at = spans[-1][0] if spans and spans[-1][1] is None else self._context.now
        if timing := self._timing:
            due_at += self.bytes_of(files) / timing.drive_bytes_per_s
            due_at += len(cartridges) * toll_s(timing)
        for cartridge in cartridges.tolist():
            self._add_stop(line, queue, cartridge, due_at)

    def choose(self, files: Ints) -> Ints:
        """Return the cartridges from which these files would all come soonest."""
        first, second = self._media.copies(files)
        if second.max() < 0:
            return first
        cartridges = distinct(np.r_[first, second[second >= 0]])
        if not (sources := self.sources(cartridges, behind_stops=True)):
            return first
        one, other = cartridges.searchsorted(first), cartridges.searchsorted(second, "right") - 1
        size, load_s = self._files.size[files], np.zeros(len(sources.drives))
        return np.where(choose(sources, one, other, size, load_s), second, first)

    def sources(
        self, cartridges: Ints | None = None, *, behind_stops: bool = False
    ) -> Sources | None:
        """Return how the libraries stand, and these cartridges or all, if any file is in two."""
        libraries, typical = self._media.libraries, self._media.libraries.typical_timing()
        if not (libraries.several and self._files.has_seconds and typical):
            return None
        cartridges = np.arange(len(libraries.numbers)) if cartridges is None else cartridges
        barred = [*self._context.catalog.site.held_cartridges, *self._media.unreadable]
        closed, rows = among(cartridges, barred), []
        closed |= libraries.holding(
            lambda it: it.out or (behind_stops and not it.usable_drives), cartridges
        )
        for library in libraries:
            timing, drives = (
                library.timing or typical,
                library.drives_up or len(library.drives) or 1,
            )
            delay_s = timing.mount_rule.age_s if timing.mount_rule else 0
            delay_s += behind_stops * self.stops.counts_in[library] * toll_s(timing) / drives
            rows.append((timing.drive_bytes_per_s, toll_s(timing), drives, delay_s))
        return Sources(libraries.numbers[cartridges], closed, *np.array(rows, np.float64).T)

    def needs_a_library_that_is_out(self, files: Ints) -> bool:
        return self._needs_any(self._media.libraries.out, files)

    def needs_a_closed_cartridge(self, files: Ints) -> bool:
        """Say whether one of these files is yet to be read, and its cartridge cannot be mounted."""
        media, held = self._media, self._context.catalog.site.held_cartridges
        closed = held, media.unreadable, media.libraries.out
        return any(self._needs_any(cartridges, files) for cartridges in closed)

    def _needs_any(self, cartridges: Collection[int], files: Ints) -> bool:
        if not cartridges:
            return False
        needed = self._media.cartridges(files[~self._buffer.counted[files]])
        return any(cartridge in cartridges for cartridge in distinct(needed).tolist())

    def _add_stop(self, line: Line, queue: TaskQueue, cartridge: int, due_at: float) -> None:
        self.stops.add(line, cartridge, {queue.id: due_at})
        self.changed = True
        if line.stalled and not queue.campaign.facts.paused:
            self._awaiting_workers[queue.id] = queue

    def room_bytes(self, line: Line) -> float:
        """Return what a line may order now, as far as its owner's and its group's limits go.

        Each may hold as much as all requests together have left, a group twice that, and what is
        stalled half. So however many fill their part, the next one finds room.
        """
        return min(self._limit(a) - self._charges.get(a, 0) for a in _accounts(*line))

    def allow(self, line: Line, size: int) -> bool:
        """Say whether a line may take so much more room. One that holds none may pass its limits,
        but not so often that what falls sick would fill the buffer.
        """
        if self.is_laden(line.lane) or (line.stalled and not self._sick_may_have(size)):
            return False
        if size <= self.room_bytes(line):
            return True
        left_bytes = self._buffer.room_bytes - self.stalled_bytes
        may_pass = left_bytes >= self.stalled_bytes or size <= LAST_FRACTION * left_bytes
        return may_pass and not self._charges.get(_accounts(*line)[1])

    def _sick_may_have(self, size: int) -> bool:
        """Say whether all that cannot run, in the sweep too, would still leave the clean room."""
        sick_bytes = self._total_bytes + self._swept_sick_bytes * bool(self._queues.swept)
        return sick_bytes + size <= (1 - CLEAN_FRACTION) * self._buffer.room_bytes

    def note_sick(self, swept_bytes: float) -> None:
        """Note what the sweep's sick campaigns hold."""
        self._swept_sick_bytes = swept_bytes

    def is_laden(self, lane: Lane) -> bool:
        """Say whether its owner's stalled and held requests pin all that one owner's may."""
        left_bytes = max(self._pool_bytes - self.stalled_bytes, 0)
        least_bytes = LAST_FRACTION * (self._buffer.room_bytes - self.stalled_bytes)
        most_bytes = max(LADEN_FACTOR * left_bytes, least_bytes)
        return self._charges.get(_accounts(lane, True)[1], 0) > most_bytes

    def charge(self, line: Line, size: int) -> None:
        """Count a read that has been ordered for a line."""
        self._total_bytes += size
        for account in _accounts(*line):
            self._charges[account] = self._charges.get(account, 0) + size

    @property
    def kept_bytes(self) -> float:
        """The free room that the sweep must leave."""
        return self.booking.kept_bytes + sum(self._asked.values())

    @property
    def lack_room(self) -> bool:
        """Whether a healthy request is within its limits, and finds the buffer full."""
        return any(not line.stalled for line in self._asked)

    @property
    def holds_any(self) -> bool:
        """Whether anybody waits on the strength of the last count."""
        return bool(self.barring or self.kept_bytes or self.stalled_bytes or self._refused)

    def refuse(self) -> None:
        """Note that a booking has been put off."""
        self._refused = True

    def ask_for_room(self, line: Line, size: float) -> None:
        """Have the sweep leave this much, until the next count."""
        self._asked[line] = min(size, ASKED_FRACTION * self._buffer.room_bytes)

    def is_stale(self, read_bytes: int, used_bytes: int) -> bool:
        """Whether to count again, when so much has been read in all and so much is in use."""
        read_then, used_then = self._counted_at
        moved_bytes = max(read_bytes - read_then, used_then - used_bytes)
        return moved_bytes > RECOUNT_FRACTION * self._buffer.room_bytes

    def recount(self, on_order: list[tuple[Line, int]], read_bytes: int, used_bytes: int) -> None:
        """Count what each account holds, and find which requests are barring."""
        self._charges, self._total_bytes, self._counted_at = {}, 0, (read_bytes, used_bytes)
        self._asked.clear()
        self.counts, self._refused = self.counts + 1, False
        self.booking.recount()
        for line, size in on_order:
            self.charge(line, size)
        self.stalled_bytes, self._stalled, stalled = 0, {}, []
        for queue in (self._queues.running | self._queues.booked).values():
            if queue.id not in self._queues.requests:
                continue
            line, (held_bytes, stalled_bytes) = self.line_of(queue), self._holdings(queue)
            self.charge(line._replace(stalled=True), int(stalled_bytes))
            self.charge(line._replace(stalled=False), int(held_bytes - stalled_bytes))
            self.stalled_bytes += stalled_bytes
            if stalled_bytes:
                stalled.append((-stalled_bytes, queue.id, line.lane))
        for _, campaign, lane in sorted(stalled):
            self._stalled.setdefault(_accounts(lane, True)[1], []).append(campaign)
        self.barring = self._find_barring()

    def _holdings(self, queue: TaskQueue) -> tuple[float, float]:
        """Return the room that a request's claims take, and how much stays until somebody acts."""
        held_bytes, stalled = queue.pinned_bytes + queue.running_bytes, queue.stalled
        if queue.single:
            return held_bytes, held_bytes if stalled else queue.held_bytes
        if not has_claims(campaign := queue.campaign):
            return 0, 0
        held_bytes = self.bytes_of(going := distinct(campaign.claimed_inputs()))
        if queue.held:
            tasks = np.flatnonzero(campaign.state == TaskState.OPEN)
            going = distinct(campaign.tasks.inputs_of(tasks))
        if stalled or self.needs_a_closed_cartridge(going):
            return held_bytes, held_bytes
        return held_bytes, held_bytes - self.bytes_of(going) if queue.held else 0

    def stalled_of(self, lane: Lane) -> list[int]:
        """Return its owner's requests that pin room until somebody acts, the largest first."""
        return self._stalled.get(_accounts(lane, True)[1], [])

    @property
    def bar_requests(self) -> bool:
        """Whether requests hold so much that those which are `barring` stop healthy ones too."""
        most_bytes = min(self._pool_bytes, (1 - CLEAN_FRACTION) * self._buffer.room_bytes)
        return bool(self.barring) and self._total_bytes >= most_bytes

    def _find_barring(self) -> frozenset[int]:
        """Others' reads leave files on disk for a request, so past a point those must wait."""
        self._barred = {
            account
            for account, charge in self._charges.items()
            if charge
            > max(self._limit(account), 0) * (1 if account in self._barred else BARRING_FACTOR)
        }
        return frozenset(
            queue.id
            for queue in (self._queues.requests.values() if self._barred else ())
            if queue.single
            and queue.open_tasks
            and not self._barred.isdisjoint(
                _accounts(lane := self.lane_of(queue), queue.stalled)
                + _accounts(lane, True) * bool(queue.held)
            )
        )

    def barred_files(self) -> Ints:
        """Return the files that the sweep may not read for now."""
        queues = filter(None, map(self._queues.requests.get, sorted(self.barring)))
        return distinct(np.concatenate([np.zeros(0, np.int32), *map(self.unread, queues)]))

    @property
    def _pool_bytes(self) -> float:
        return self._buffer.room_bytes * (POOL_FRACTION if self._queues.swept else 1)

    def _limit(self, account: Account) -> float:
        factor = (2 if account.owner is None else 1) / (2 if account.stalled else 1)
        return factor * (self._pool_bytes - self._total_bytes)


def toll_s(timing: Timing) -> float:
    """Return about what a visit costs a drive beside its reading."""
    return 2 * (timing.mount_s + timing.unmount_s) + timing.locate_s


def _accounts(lane: Lane, stalled: bool) -> tuple[Account, ...]:
    return Account(lane.group, None, stalled), Account(lane.group, lane.owner, stalled)
