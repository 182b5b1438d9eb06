"""Who may hold how much of the buffer.

A campaign is *charged* every byte that it claims and that is owed, on order or on disk, whether its
task waits or runs, and whoever else claims it too. Three limits apply.

- Its *backlog*, the part that waits for a slot, comes from a pool that all share. What its held
  tasks pin may take most of the buffer, but only through reads that others need.
- Its *window* bounds the whole charge. Any campaign may fall sick and keep what it holds, so it
  earns its window by committing, and the more slowly the more that sick campaigns hold already.
- Its *reserve* is what it needs to keep the drives streaming. While it is healthy, no other
  campaign may take that, even with files that they share. It covers its largest task, if the
  sick and the other reserves leave room for that.
"""

import math
from collections.abc import Callable
from copy import copy
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from carousel.core.buffer.copies import Buffer
from carousel.core.catalog.bulk import extended
from carousel.core.catalog.campaign import LAST_CLAIMING
from carousel.core.context import Context
from carousel.core.plan.allotments import FED_FRACTION, backlog_limits
from carousel.core.plan.demand import Flags, Floats, Ints
from carousel.core.plan.planner import Starts
from carousel.core.plan.progress import Progress
from carousel.core.recall.outlook import Outlook
from carousel.core.recall.requests import Requests
from carousel.core.tasks.attempts import TaskQueue
from carousel.core.tasks.queues import MAX_READY, TaskQueues
from carousel.core.tasks.readers import WIDE_READERS

RESERVED_FRACTION = 1 / 2  # of the buffer: the most for all reserves, split by the campaigns' sizes
# To earn half of what sick campaigns have left, a campaign must commit this many times what they
# hold, or as much as they have left. It starts with a credit, and the sick with a little, so that
# none ever has the whole buffer.
CAUTION, CREDIT_FRACTION, DOUBT_FRACTION = 2, 1 / 4, 1 / 128
LEAST_WINDOW_FRACTION = 1 / 8  # of what they have left: it gets this much if it needs it to stream
STREAMING_FILES = 4  # for each drive: on order, being read, waiting and running
JOINED_FRACTION = 1 / 8  # of the buffer: kept besides for inputs that wait for one another
BORROW_FACTOR = 4  # times the common room that is free: what long tasks may hold past a reserve
# Times the room that the sick leave. If its held tasks pin more than the first, nothing is read for
# a campaign's own sake. Past the second, it keeps out the files that it shares.
LADEN_FACTOR, FULL_FACTOR = 1 / 2, 7
SPILL_FRACTION = 3 / 4  # of the room that nobody holds or needs: for files shared with the crowded
SICK_FRACTION = 2 / 3  # of the buffer: what sharers may leave to the stalled; the rest is kept
SICK_JOINED_FRACTION = 1 / 2  # the same beside joined tasks, whose stakes need much of the rest


@dataclass(slots=True)
class Account:
    """In bytes, but for `fullness`."""

    queue: TaskQueue
    unread: float  # owed files included
    charge: float
    starved: bool  # it could run, and has nothing under way: its window always allows one task
    fed: bool = False  # a visit reads for it
    soft_limit: float = 0
    fullness: float = 0  # its backlog, in parts of what keeps its slots busy
    window: float = 0
    reserve: float = 0
    behind: float = 0  # the reserves that larger campaigns have yet to take up

    @property
    def size(self) -> float:
        return self.queue.campaign.facts.input_bytes * self.queue.distinct + 1


class Budgets:
    def __init__(
        self,
        context: Context,
        queues: TaskQueues,
        buffer: Buffer,
        outlook: Outlook,
        requests: Requests,
    ) -> None:
        self._context, self._requests = context, requests
        self._queues, self._buffer, self._outlook = queues, buffer, outlook
        self.accounts: dict[int, Account] = {}  # of the live campaigns that the plan covers
        self.soft: frozenset[int] = frozenset()  # campaigns that get no new visit
        self.hard: frozenset[int] = frozenset()  # that get no new read
        self.stalled: frozenset[int] = frozenset()  # over the hard limit, and not draining
        self.standing: frozenset[int] = frozenset()  # over either, until an owner or a pool acts
        self.barring: frozenset[tuple[int, int]] = frozenset()  # the first holds up the second
        self.shared: Floats = np.zeros((0, 0))  # by column and column: see Progress.shared_bytes
        self.sick_bytes = self._running_bytes = self.owed_bytes = 0.0
        self.tied_bytes = 0.0  # held by sick campaigns or by running tasks
        self.idle_bytes = 0.0  # held by sick campaigns that have one input a task
        self.kept_bytes = 0.0  # of the free room: for reserves
        self.jammed = False  # nothing at all can go on within the limits, so none applies
        self._reserved: list[Account] = []  # those with a reserve, the largest first
        self._shut_out: frozenset[int] = frozenset()  # others may use their reserves meanwhile
        self._spilling: frozenset[int] = frozenset()  # have been shut out, and may fill the buffer
        self._base: dict[int, float] = {}
        self._counts = 0  # of those on the loop, which outdate one that is under way beside it
        self._counting = False
        self._uncounted: Progress | None = None  # it waits for that one to end
        self._copies: dict[int, NDArray[np.uint8]] = {}  # of the states, for such a count
        self._booked_bytes = self._used_bytes = self._extent_bytes = 0  # at the last update

    @property
    def held_up(self) -> set[int]:
        """The campaigns of which some files wait until another's owner or pool acts."""
        return {other for one, other in self.barring if one in self.standing}

    def recount(self, progress: Progress, on_disk: Ints | None = None) -> None:
        """Until the next count, a charge is its base less what is unread or has been committed.

        A large buffer is counted beside the loop. Meanwhile each campaign keeps its base, and one
        that has none gets an estimate.
        """
        self._uncounted = None
        if (stride := -(-len(self._buffer.by_file) // self._buffer.portions.files)) <= 1:
            self._base = self._count(progress, on_disk, 1)()
            self._counts += 1
        else:
            if not self._base.keys() >= set(progress.campaigns):
                self._base = self._count(progress, on_disk, stride)() | self._base
            self._uncounted = progress
            self._count_later()
        self.reshare(progress)

    def _count_later(self) -> None:
        if self._counting or not (progress := self._uncounted):
            return
        self._counting, self._uncounted, counts = True, None, self._counts

        def counted(base: dict[int, float]) -> None:
            self._counting = False
            if counts == self._counts:
                self._base |= base
                self._queues.upset()
            self._count_later()

        self._context.run(self._count(progress, None, 1, later=True), counted)

    def _count(
        self, progress: Progress, on_disk: Ints | None, stride: int, *, later: bool = False
    ) -> Callable[[], dict[int, float]]:
        """Return the work of finding the bases, from every so many of the files on disk."""
        queues, sizes = self._queues.all, progress.plan.demand.size
        readers = copy(self._queues.readers)
        files = (self._buffer.files() if on_disk is None else on_disk)[::stride]
        claimed = progress.by_campaign(progress.unread_by_kind + progress.owed_by_kind).tolist()
        base, states = {}, {}
        for campaign, unread_bytes in zip(progress.campaigns, claimed, strict=True):
            base[campaign] = unread_bytes + _committed_bytes(queues[campaign])
            state = queues[campaign].campaign.state
            states[campaign] = self._frozen(campaign, state) if later else state
        if later:
            self._copies = states

        def work() -> dict[int, float]:
            known = files[files < len(sizes)]
            for campaign, its, tasks in readers.of(known, WIDE_READERS) if readers else ():
                if campaign in base:
                    its = its[states[campaign][tasks] <= LAST_CLAIMING]
                    base[campaign] += stride * float(
                        sizes[its[np.diff(its, prepend=-1) != 0]].sum()
                    )
            return base

        return work

    def _frozen(self, campaign: int, state: NDArray[np.uint8]) -> NDArray[np.uint8]:
        """Copy the states over the last count's, since fresh pages could take the loop a second."""
        spare = extended(self._copies.get(campaign, state[:0].copy()), len(state))
        spare[:] = state
        return spare

    def reshare(self, progress: Progress) -> None:
        self.shared = progress.shared_bytes()

    def note_passing(self, progress: Progress, passing: Flags) -> bool:
        """Only these kinds of file may be read. A campaign with none of them, which waits for
        another's owner, pool or retries, cannot use its reserve. Say whether the room has changed.
        """
        queues, before = self._queues.all, self._shut_out
        retrying = {c for c in self.soft if queues[c].resting_bytes > queues[c].ready_bytes}
        waiting = self.held_up | {other for one, other in self.barring if one in retrying}
        self._shut_out = _left_without(progress, passing, waiting)
        if before != self._shut_out:
            self._keep_reserves()
        return before != self._shut_out

    def let_spill(self, progress: Progress, passing: Flags) -> bool:
        """Let those that have none of these kinds to read go on with a stalled campaign's files.
        Say whether one is new. Tasks with several inputs never do: they would leave stakes besides.
        """
        before, queues = self._spilling, self._queues.all
        found = {c for c in _left_without(progress, passing, self.held_up) if queues[c].single}
        self._spilling = before | found if self.standing else frozenset()
        return not found <= before

    def churn_bytes(self, progress: Progress) -> float:
        """How much has been booked, ordered or removed since the last update."""
        booked_bytes = abs(progress.booked_bytes - self._booked_bytes)
        return booked_bytes + abs(self._buffer.used_bytes - self._used_bytes)

    def room_bytes(self, campaign: int, progress: Progress) -> float:
        """What may be booked now on its behalf. All since the last update is put down to it."""
        account = self.accounts.get(campaign)
        if account is None:
            return 0
        since_bytes = max(progress.booked_bytes - self._booked_bytes, 0)
        ordered_bytes = max(self._buffer.used_bytes - self._used_bytes, 0)
        free_bytes = self._buffer.free_bytes - self.owed_bytes - max(since_bytes - ordered_bytes, 0)
        free_bytes -= self._requests.kept_bytes
        charge_bytes = account.charge + since_bytes
        # Reserves may promise more than is free. The larger campaigns' are then kept first.
        own_bytes = min(account.reserve - charge_bytes, free_bytes - account.behind)
        unreserved_bytes = max(free_bytes - self.kept_bytes, own_bytes)
        room_bytes = min(unreserved_bytes, account.window - charge_bytes)
        if self.jammed and not (account.queue.stalled or account.queue.stuck):
            room_bytes = max(progress.plan.largest_task_bytes, free_bytes / 2) - since_bytes
        elif account.starved:
            task_bytes = progress.plan.largest_task_bytes - since_bytes
            # One file may need both its own reserve and the common room.
            common_bytes = free_bytes - self.kept_bytes + max(account.reserve - charge_bytes, 0)
            room_bytes = max(room_bytes, min(task_bytes, max(unreserved_bytes, common_bytes)))
        return min(room_bytes, free_bytes)

    def can_spare(self, campaign: int, files: list[int], going: frozenset[int]) -> bool:
        """Say whether these files may be read for it past the reserves of all but those `going`."""
        account = self.accounts.get(campaign)
        if not (account and account.starved) or campaign in self.soft | self.held_up:
            return False
        others = [a for c, a in self.accounts.items() if c in going and a.reserve]
        kept = (a.reserve + a.queue.held_bytes - a.charge for a in others)  # any excess will go
        free_bytes = self._buffer.free_bytes - self._requests.kept_bytes - sum(kept)
        return bool(self._context.catalog.files.size[files].sum() <= free_bytes)

    def short_of_bytes(self, campaign: int, progress: Progress, wanted_bytes: float) -> float:
        """Likewise, what it lacks of its reserve, or of `wanted_bytes` if its window allows."""
        account = self.accounts[campaign]
        most_bytes = max(account.reserve, min(wanted_bytes, account.window))
        return most_bytes - account.charge - max(progress.booked_bytes - self._booked_bytes, 0)

    def update(self, progress: Progress, inflow: Floats, rate: float, *, spill: bool) -> bool:
        """Say whether what may be read has changed. `inflow` is by column, and `rate` is one
        drive's. Without `spill`, a campaign that is over budget holds up all that it shares.
        """
        before = self.soft, self.hard, self.stalled, self.barring
        self._booked_bytes, self._used_bytes = progress.booked_bytes, self._buffer.used_bytes
        self._extent_bytes = self._buffer.extent_bytes
        self._open_accounts(progress, inflow)
        soft, hard, laden = self._limit_backlogs()
        self._set_windows(rate, progress.plan.starts)
        self._leave_reserves(progress)
        hard |= {c for c, a in self.accounts.items() if a.charge > a.window and not a.starved}
        soft |= self._overdrawn()
        self.soft, self.hard = frozenset(soft | hard | laden), frozenset(hard)
        self.stalled = frozenset(c for c in hard if self.accounts[c].queue.stalled)
        self.standing = frozenset(c for c in self.soft if self.accounts[c].queue.standing)
        self.owed_bytes = 0
        if progress.debts:
            payable = progress.plan.kinds.readers @ ~progress.flags(self.stalled)
            self.owed_bytes = float(progress.owed_by_kind @ payable)
        self.barring = self._bar(progress, soft | hard, spill) if soft or hard else frozenset()
        return before != (self.soft, self.hard, self.stalled, self.barring)

    def _open_accounts(self, progress: Progress, inflow: Floats) -> None:
        unread = progress.by_campaign(progress.unread_by_kind).tolist()
        owed = progress.by_campaign(progress.owed_by_kind).tolist()
        self.accounts = {}
        for campaign, unread_bytes, owed_bytes, drives in zip(
            progress.campaigns, unread, owed, inflow.tolist(), strict=True
        ):
            queue = self._queues.swept.get(campaign)
            if queue and (queue.open_tasks or queue.held):
                charge = self._base[campaign] - unread_bytes - _committed_bytes(queue)
                if campaign in self.stalled:  # its debts are not being paid
                    charge -= owed_bytes
                starved = not (queue.runs or queue.ready or owed_bytes or drives or queue.stalled)
                left_bytes, charge = unread_bytes + owed_bytes, max(charge, 0)
                self.accounts[campaign] = Account(queue, left_bytes, charge, starved, drives > 0)

    def _limit_backlogs(self) -> tuple[set[int], set[int], set[int]]:
        accounts, soft, hard, laden = self.accounts.values(), set(), set(), set()
        backlogs = [a.charge if a.queue.stalled else a.queue.backlog_bytes for a in accounts]
        going, used_bytes = (
            [a.queue for a in accounts if not a.queue.stalled],
            self._buffer.used_bytes,
        )
        total_bytes, running = sum(backlogs), len(going)
        held_bytes = min(sum([queue.held_bytes for queue in going]), used_bytes)
        running_bytes = sum([queue.running_bytes for queue in going])
        self._running_bytes = max(min(running_bytes, used_bytes - total_bytes - held_bytes), 0)
        room_bytes = self._extent_bytes - self._running_bytes - held_bytes
        sick_bytes = held_bytes + sum([a.charge for a in accounts if a.queue.stalled])
        left_bytes = max(self._extent_bytes - min(sick_bytes, used_bytes), 0)
        room_bytes *= self._outlook.leeway
        limits = [
            backlog_limits(room_bytes, total_bytes, running, stalled=s) for s in (False, True)
        ]
        for account, backlog_bytes in zip(accounts, backlogs, strict=True):
            queue = account.queue
            account.soft_limit, hard_limit = limits[queue.stalled]
            account.fullness = queue.backlog_bytes / max(FED_FRACTION * account.soft_limit, 1)
            # While some tasks are accused, more bad files would take the room of the next scout.
            full = backlog_bytes > hard_limit or queue.held_bytes > FULL_FACTOR * left_bytes
            if full or queue.listed >= MAX_READY or queue.breaker.accused:
                hard.add(queue.id)
            elif backlog_bytes - queue.stalled * queue.held_bytes > account.soft_limit:
                soft.add(queue.id)
            elif queue.held_bytes > LADEN_FACTOR * left_bytes:
                laden.add(queue.id)
        return soft, hard, laden

    def _set_windows(self, rate: float, starts: Starts | None) -> None:
        room_bytes, accounts = self._extent_bytes, self.accounts.values()
        sick = [a.queue.stalled or a.queue.id in self._outlook.slow for a in accounts]
        stuck = [a.charge if s else a.queue.held_bytes for a, s in zip(accounts, sick, strict=True)]
        self.sick_bytes = min(sum(stuck) + self._requests.stalled_bytes, self._buffer.used_bytes)
        self._requests.note_sick(min(sum(stuck), self._buffer.used_bytes))
        self.idle_bytes = self._requests.stalled_bytes + sum(
            [its for a, its in zip(accounts, stuck, strict=True) if a.queue.single]
        )
        slow = [a.queue for a in accounts if a.queue.id in self._outlook.slow]
        slow_bytes = sum([queue.running_bytes for queue in slow if not queue.stalled])
        self.tied_bytes = self.sick_bytes + max(self._running_bytes - slow_bytes, 0)
        all_bytes, needs = self._buffer.used_bytes + self.owed_bytes, []
        for account, is_sick, own_bytes in zip(accounts, sick, stuck, strict=True):
            others_bytes = max(self.sick_bytes - own_bytes, 0)
            rest_bytes = max(room_bytes - others_bytes, 0)
            # What the sick hold is not part of the rest, even if this campaign claims it too.
            both_bytes = max(account.charge + others_bytes - all_bytes, 0)
            proof_bytes = _committed_bytes(account.queue) + CREDIT_FRACTION * rest_bytes + 1
            # The last room is earned ever more slowly, so that no row of sick ones can use it up.
            scarcity = max((1 - SICK_FRACTION) * room_bytes / max(rest_bytes, 1), 1)
            doubt_bytes = CAUTION * (others_bytes + DOUBT_FRACTION * room_bytes)
            doubt_bytes = min(doubt_bytes, rest_bytes * scarcity**2)
            least_bytes = STREAMING_FILES * self._outlook.drives * account.queue.task_bytes
            account.window = both_bytes + max(
                rest_bytes * proof_bytes / (proof_bytes + doubt_bytes),
                min(LEAST_WINDOW_FRACTION * rest_bytes / scarcity, least_bytes),
                min(account.queue.task_bytes, rest_bytes) * (scarcity > 1),
            )
            fits = account.queue.task_bytes <= rest_bytes  # or else a reserve would lie unused
            if fits and not is_sick and account.queue.id in self._outlook.loads:
                most_bytes = account.charge + account.unread
                needs.append((min(self._need_bytes(account.queue, rate), most_bytes), account))
        self._reserve(needs, starts)

    def _reserve(self, needs: list[tuple[float, Account]], starts: Starts | None) -> None:
        """Split by size, so that many small campaigns cannot crowd out a large one. What one does
        not need goes to the others.
        """
        room_bytes = self._extent_bytes
        left_bytes = max(min(RESERVED_FRACTION * room_bytes, room_bytes - self.sick_bytes), 0)
        left_size = sum([account.size for _, account in needs])
        for need_bytes, account in sorted(needs, key=lambda pair: pair[0] / pair[1].size):
            account.reserve = min(need_bytes, left_bytes * account.size / left_size)
            left_bytes, left_size = left_bytes - account.reserve, max(left_size - account.size, 1)
        accounts = sorted([account for _, account in needs], key=lambda account: -account.size)
        if starts:
            self._cover_tasks(accounts, starts)
        self._reserved = accounts
        self._keep_reserves()

    def _keep_reserves(self) -> None:
        self.kept_bytes = 0
        for account in self._reserved:
            account.behind = self.kept_bytes
            if account.queue.id not in self._shut_out:
                self.kept_bytes += max(account.reserve - account.charge, 0)

    def _cover_tasks(self, accounts: list[Account], starts: Starts) -> None:
        """Raise reserves to their campaigns' largest tasks, at the cost of no other reserve."""
        reserved_bytes = sum([account.reserve for account in accounts])
        left_bytes = max(self._extent_bytes - self.sick_bytes - reserved_bytes, 0)
        for account in accounts:
            task_bytes = starts.largest_bytes.get(account.queue.id, 0)
            if account.unread and 0 < task_bytes <= account.reserve + left_bytes:
                more_bytes = max(task_bytes + starts.gap_bytes - account.reserve, 0)
                account.reserve += min(more_bytes, left_bytes)
                left_bytes -= min(more_bytes, left_bytes)

    def _leave_reserves(self, progress: Progress) -> None:
        """A shared file counts towards the reserve of one reader, and then stays for the other.
        So a window leaves out the others' reserves, as far as their files are not its own.
        """
        reserves = np.zeros(len(self.shared))
        for campaign, account in self.accounts.items():
            reserves[progress.column[campaign]] = account.reserve
        apart = 1 - self.shared / np.maximum(self.shared.diagonal(), 1)
        most = (self._extent_bytes - apart @ reserves).tolist()
        for campaign, account in self.accounts.items():
            account.window = min(account.window, most[progress.column[campaign]])

    def _overdrawn(self) -> set[int]:
        """Those whose long tasks are taking the last of the common room, while a campaign with
        far shorter ones could keep most drives busy with it. Each may still run as much as it
        must to end with the drives.
        """
        outlook, buffer = self._outlook, self._buffer
        timed = [
            (load, account)
            for campaign, account in self.accounts.items()
            if (load := outlook.loads.get(campaign)) and load.run_s and load.slots
        ]
        brisk_s = [
            load.run_s
            for load, account in timed
            if account.unread > buffer.room_bytes
            and 2 * outlook.allotments[account.queue.id].appetite >= outlook.drives
        ]
        long_s = 2 * min(brisk_s, default=math.inf)
        loan_bytes = BORROW_FACTOR * max(buffer.free_bytes - self.owed_bytes - self.kept_bytes, 0)
        return {
            account.queue.id
            for load, account in timed
            if load.run_s > long_s
            and account.unread
            and account.charge > account.reserve + loan_bytes
            and account.queue.running_bytes * outlook.tape_s > buffer.room_bytes * load.buffer_s
        }

    def _need_bytes(self, queue: TaskQueue, rate: float) -> float:
        """What its running tasks hold, by Little's law, and as much again for what is coming."""
        outlook = self._outlook
        run_s, appetite = outlook.loads[queue.id].run_s, outlook.allotments[queue.id].appetite
        if not run_s:
            return math.inf
        each_bytes = 2 * rate * run_s * queue.times.bulk + STREAMING_FILES * queue.task_bytes
        each_bytes += (not queue.single) * JOINED_FRACTION * self._extent_bytes / outlook.drives
        return min(appetite, outlook.drives) * each_bytes

    def _bar(
        self, progress: Progress, crowded: set[int], spill: bool
    ) -> frozenset[tuple[int, int]]:
        """A campaign that is over budget holds up another unless all the files that they share
        fit. Reading only a part of them would free nobody, so that is left until the other has
        nothing else to read.
        """
        over, others = progress.flags(crowded), progress.flags(self.accounts.keys() - self.hard)
        shared = self.shared * over[:, None] * others
        np.fill_diagonal(shared, 0)
        fraction = SICK_JOINED_FRACTION if progress.plan.starts else SICK_FRACTION
        if spill and self._spilling and self.sick_bytes < fraction * self._extent_bytes:
            stalled = progress.flags(c for c in crowded if self.accounts[c].queue.stalled)
            shared[np.ix_(stalled, progress.flags(self._spilling))] = 0
        one, other = np.nonzero(shared)
        reserved_bytes = sum([account.reserve for account in self.accounts.values()])
        rest_bytes = self._extent_bytes - self.sick_bytes
        spare_bytes = spill * max(rest_bytes - reserved_bytes, LEAST_WINDOW_FRACTION * rest_bytes)
        order = np.argsort(shared[one, other], kind="stable")
        beyond = order[np.cumsum(shared[one, other][order]) > SPILL_FRACTION * spare_bytes]
        name = progress.campaigns
        return frozenset((name[one[pair]], name[other[pair]]) for pair in beyond)


def _left_without(progress: Progress, passing: Flags, campaigns: set[int]) -> frozenset[int]:
    """Return those of the campaigns that have no unread file of the `passing` kinds."""
    left = progress.by_campaign(progress.unread_by_kind * passing) if campaigns else ()
    return frozenset(c for c in campaigns if left[progress.column[c]] < 1)


def _committed_bytes(queue: TaskQueue) -> float:
    return queue.campaign.facts.committed_input_bytes * queue.distinct
