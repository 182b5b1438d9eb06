"""The admission at which a request with several inputs a task is promised room at the line's end.

Those files fit beside every turn of the line, and fit at once when the line has ended. A request
for which the promises have no room joins the line itself, by a new proof.
"""

from collections import Counter
from collections.abc import Callable, Iterable
from itertools import islice

import numpy as np

from carousel.core.buffer.copies import Buffer
from carousel.core.catalog.campaign import Campaign
from carousel.core.context import Context
from carousel.core.plan.demand import Ints, distinct
from carousel.core.recall.campaign_admission import CampaignAdmission, has_claims, stays_single
from carousel.core.recall.report import Cause
from carousel.core.recall.steering.needs import Need, Refusal
from carousel.core.recall.steering.steering import Steering
from carousel.core.tasks.attempts import TaskQueue
from carousel.core.tasks.queues import TaskQueues

PROMISED = 1 / 8  # of the cap: the most that is promised to all requests, and half to one party's
MAX_IN_LINE = 4_000  # campaigns. A group gets a place while it has fewer than are free
MAX_ENROLLED = 8  # at a time, of the campaigns for which no node has room


class PromisingAdmissions(CampaignAdmission):
    def __init__(
        self,
        context: Context,
        parts: tuple[Buffer, TaskQueues, Steering],
        replan: Callable[[], None],
        is_planning: Callable[[], bool],
    ) -> None:
        self._steering = parts[2]
        self._promises: dict[int, tuple[object, int, int]] = {}  # party, bytes, and largest file
        self._by_party, self._sizes = Counter[object](), Counter[int]()
        self._promised_bytes = 0
        super().__init__(context, parts[:2], replan, is_planning)
        self._steering.awaits_line = self._awaits_line

    def _awaits_line(self) -> bool:
        """Sweeps that began all over the archive would each be a front of the newcomer's."""
        if not (self._is_planning() or self.indexing or self._news or self._unindexed):
            return False
        waiting = (
            self._queues.all[it] for it in self._queues.sweep_places - self._queues.swept.keys()
        )
        large = (it for it in waiting if not self.is_request(it.campaign.tasks))
        return any(self.waits(it) and it.id not in self.left_out for it in large)

    def _is_small(self, queue: TaskQueue) -> bool:
        if stays_single(queue):  # it needs a place only for the sake of the cap's split
            shares = self._buffer.shares
            return bool(shares) and self._catalog.files.largest_bytes <= max(shares)
        return super()._is_small(queue)

    def _group_has_a_place(self, queue: TaskQueue) -> bool:
        sweep_places, group = self._queues.sweep_places, queue.parties[0]
        if 2 * len(sweep_places) < MAX_IN_LINE:
            return True
        taken = sum([self._queues.all[other].parties[0] == group for other in sweep_places])
        return taken < MAX_IN_LINE - len(sweep_places)

    def _admit_request(self, queue: TaskQueue) -> None:
        want = self.want(queue, joining=True)
        files = distinct(want.tasks.inputs_of(np.flatnonzero(want.open)))
        if self._may_promise(queue, files):
            self._promise(queue, files)
            self.let_in(queue, want)
        elif self._group_has_a_place(queue):
            self.enrol([queue])
        else:
            self._unenrolled[queue.id] = queue

    def _may_promise(self, queue: TaskQueue, files: Ints) -> bool:
        steering, sizes = self._steering, self._catalog.files.size[files]
        if not steering.may_read or steering.frozen or not (plan := steering.plan):
            return False
        if plan.has_joins and not (steering.guard and plan.joins_proven):
            return False
        size_bytes, most_bytes = int(sizes.sum()), PROMISED * self._buffer.room_bytes
        total_bytes = self._total_bytes(size_bytes, int(sizes.max(initial=0)))
        if (
            total_bytes > most_bytes
            or 2 * (self._by_party[queue.parties] + size_bytes) > most_bytes
        ):
            return False
        more_bytes = total_bytes - steering.promised_bytes
        return not steering.guard or more_bytes <= steering.guard.headroom_bytes(more_bytes)

    def _total_bytes(self, more_bytes: int = 0, largest_bytes: int = 0) -> int:
        """Return the room for the promised files, and for the gaps that they may leave on nodes."""
        nodes = max(len(self._catalog.site.nodes), len(self._buffer.shares), 1)
        gaps_bytes = (nodes - 1) * max([largest_bytes, *self._sizes])
        return self._promised_bytes + more_bytes + gaps_bytes

    def _promise(self, queue: TaskQueue, files: Ints) -> None:
        self._take_back(queue.id)
        if len(sizes := self._catalog.files.size[files]):
            # Rounded up to 4 bits, so that there are few different sizes.
            shift = max(int(sizes.max()).bit_length() - 4, 0)
            largest_bytes = -(-int(sizes.max()) >> shift) << shift
            self._promises[queue.id] = queue.parties, int(sizes.sum()), largest_bytes
            self._count(queue.id, 1)

    def _take_back(self, campaign: int) -> None:
        if campaign in self._promises:
            self._count(campaign, -1)
            del self._promises[campaign]

    def _count(self, campaign: int, sign: int) -> None:
        party, size_bytes, largest_bytes = self._promises[campaign]
        self._by_party[party] += sign * size_bytes
        self._sizes += Counter({largest_bytes: sign})
        self._promised_bytes += sign * size_bytes
        self._steering.promise(self._total_bytes())

    def _started(self, queue: TaskQueue) -> None:
        if not (queue.single or queue.id in self._queues.sweep_places):
            self._promise(queue, distinct(_promised_inputs(queue.campaign)))
            self._replan()
        self._steering.roster.changed(queue)

    def _changed(self, queue: TaskQueue) -> None:
        self._steering.roster.changed(queue)

    def stopped(self, queue: TaskQueue) -> None:
        self._take_back(queue.id)
        self._steering.roster.stopped(queue)
        super().stopped(queue)

    def regroup(self, queues: Iterable[TaskQueue]) -> None:
        super().regroup(queues := list(queues))
        for queue in queues:
            self._steering.roster.changed(queue)
            if not (queue.open_tasks or queue.held):
                self._take_back(queue.id)

    def enrol(self, queues: Iterable[TaskQueue]) -> None:
        super().enrol(queues := list(queues))
        for queue in queues:
            if queue.id in self._queues.sweep_places:
                self._take_back(queue.id)

    def enrol_the_stuck(self) -> None:
        """If nothing moves, plan for the campaigns that lack room too: the nodes may have changed,
        so that promises do not hold, or that another split of the cap is needed.
        """
        steering, sweep_places = self._steering, self._queues.sweep_places
        if not (steering.turns.sleeping and steering.may_read and steering.quiet):
            return
        unproven = steering.plan and not steering.plan.joins_proven
        stuck = [self._queues.all[campaign] for campaign in self._promises] if unproven else []
        needs = (it for it in steering.turns.sleeping if it.queue.id not in sweep_places)
        for need in islice((it for it in needs if not it.queue.stalled), MAX_ENROLLED):
            if need.refusal and self._needs_a_plan(need, need.refusal):
                stuck.append(need.queue)
        self.enrol(stuck)

    def _needs_a_plan(self, need: Need, refusal: Refusal) -> bool:
        if refusal.cause is Cause.LIBRARY:
            return self._catalog.files.largest_bytes > max(self._buffer.shares, default=0)
        is_own = refusal.whose is need and not need.account.backlog_bytes
        return is_own and (need.linked or self._steering.gapless is not None)


def _promised_inputs(request: Campaign) -> Ints:
    """Return the files, with repeats, that need its promise. Early tasks use another's."""
    if not has_claims(request):
        return np.zeros(0, np.int32)
    own = np.flatnonzero(~request.rides()) if request.root.readers else None
    return request.claimed_inputs(own)
