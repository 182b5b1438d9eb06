"""Lets campaigns in, and decides which of them have a place in the sweep.

A campaign with one input a task cannot gridlock the buffer, and gets its claims at once. A request
with several gets them once its room is booked. Only one with several and a place waits for a plan.
"""

from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable
from functools import partial

import numpy as np

from carousel.core.buffer.copies import Buffer
from carousel.core.catalog.bulk import TaskBatch
from carousel.core.catalog.campaign import LAST_CLAIMING, Campaign
from carousel.core.catalog.claims import unfinished_supplier
from carousel.core.catalog.records import Cause, OutputsUnflagged, Phase, TaskFlag, TaskState, pack
from carousel.core.context import Context
from carousel.core.plan.demand import Flags, Ints, Want, distinct
from carousel.core.recall.additions import Additions
from carousel.core.recall.group_limit import GroupCampaignLimit
from carousel.core.tasks.attempts import TaskQueue
from carousel.core.tasks.queues import HELD_STATES, TaskQueues

REOPENED = {
    Cause.OWNER: "by the owner",
    Cause.LATER_SWEEP: "a later sweep has begun",
    Cause.PARENT: "their parent's tasks have run, or can",
}


class CampaignAdmission(ABC):
    def __init__(
        self,
        context: Context,
        parts: tuple[Buffer, TaskQueues],
        replan: Callable[[], None],
        is_planning: Callable[[], bool],
    ) -> None:
        self._is_planning = is_planning
        self._context, self._catalog, self._replan = context, context.catalog, replan
        self._buffer, self._queues = parts
        self._limits = context.settings.sweep_places
        self.returning: set[int] = set()  # campaigns that stand aside, and may come back
        self.second_sweep: set[int] = set()  # campaigns whose deferred tasks are due
        self.retried: dict[int, Ints] = {}  # by campaign: tasks that wait to be open again
        # Those that have had early tasks since they were last let in: see
        # core/steps/early_tasks.py.
        self.in_part = {q.id for q in self._queues.on_tape.values() if is_in_part(q.campaign)}
        self.left_out = frozenset[int]()  # by the latest plan, for lack of room
        self.indexing = False
        self._news = dict(self._queues.on_tape)  # to be looked at in this step
        self._unindexed: dict[int, TaskQueue] = {}
        self._unenrolled: dict[int, TaskQueue] = {}  # they are large, and no place was free
        self._idle: set[int] = set()  # active, but they needed no place when last looked at
        self._enrolled = len(self._queues.sweep_places)
        self.group_limit = GroupCampaignLimit(self._catalog, self._queues)
        for queue in self._queues.on_tape.values():
            self._take_up_retries(queue)

    @abstractmethod
    def _admit_request(self, queue: TaskQueue) -> None:
        """Let in a request with several inputs a task, now or later, or give it a place."""

    @abstractmethod
    def _started(self, queue: TaskQueue) -> None:
        """A campaign that was active under an earlier leader is indexed, and has its queue."""

    @abstractmethod
    def _changed(self, queue: TaskQueue) -> None:
        """What the campaign has left to read, or whether it can run, is not as it was."""

    def _is_in_line(self, queue: TaskQueue) -> bool:
        return False

    def reach_again(self) -> None:
        return

    def review_lines(self) -> None:
        return

    def consider(self, queue: TaskQueue) -> None:
        """The campaign, or some of its tasks, may now wait to be let in."""
        if queue.id in self._queues.on_tape:
            self._news[queue.id] = queue
        else:
            self.group_limit.review(queue)
        self._consider_steps(queue)
        self._context.wake(self._context.now)

    def _consider_steps(self, queue: TaskQueue) -> None:
        for step in queue.campaign.readers:
            if step.reads_tape and step.facts.phase == Phase.QUEUED:
                self.consider(self._queues.all[step.id])

    def regroup(self, queues: Iterable[TaskQueue]) -> None:
        """These campaigns may count otherwise towards a group's limits, or those have changed."""
        for queue in queues:
            self._consider_steps(queue)
            turned = queue.live and self._needs_room(queue) == (queue.id in self._idle)
            turned &= queue.id in self._queues.on_tape
            if (was_held := self.group_limit.holds(queue)) or queue.id in self._queues.on_tape:
                self.group_limit.review(queue)
            if turned or was_held or self.group_limit.holds(queue) or self._is_in_line(queue):
                self.consider(queue)

    def _needs_room(self, queue: TaskQueue) -> bool:
        """Say whether the campaign has claims, waits for some, or will get more unasked."""
        campaign = queue.campaign
        grows = campaign.active and campaign.facts.growing
        return has_claims(campaign) or grows or self.waits(queue)

    def waits(self, queue: TaskQueue) -> bool:
        """Whether it, or some of its tasks, have yet to be let in."""
        phase = queue.campaign.facts.phase
        if phase == Phase.ACTIVE:
            again = queue.id in self.second_sweep or queue.id in self.retried
            return again or queue.id in self.in_part or queue.campaign.waiting is not None
        if phase == Phase.QUEUED:
            return not self._awaits_its_turn(queue)
        return phase == Phase.ASIDE and queue.id in self.returning

    def _awaits_its_turn(self, queue: TaskQueue) -> bool:
        earlier = unstarted_parent(queue.campaign) or unfinished_supplier(queue.campaign)
        return self.group_limit.holds(queue) or bool(earlier)

    def waits_for_a_plan(self) -> list[TaskQueue]:
        enrolled = (self._queues.all[campaign] for campaign in sorted(self._queues.sweep_places))
        return [queue for queue in enrolled if self.waits(queue) and not stays_single(queue)]

    def lacks_room(self, queue: TaskQueue) -> bool:
        """Whether it waits for a place, or for its group, which no plan changes."""
        return self.is_crowded_out(queue)

    def is_crowded_out(self, queue: TaskQueue) -> bool:
        """Whether it waits for other campaigns to end. Any other wait may be over in a moment."""
        return self._awaits_its_turn(queue) or (self.waits(queue) and self.lacks_a_place(queue))

    def has_turned_away(self, queue: TaskQueue) -> bool:
        """Say whether the campaign, or those of its tasks that wait, have been found not to fit."""
        return self.waits(queue) and (queue.id in self.left_out or self.is_crowded_out(queue))

    def is_undecided(self, queue: TaskQueue) -> bool:
        """Say whether tasks wait only to hear if they fit. That answer needs no task to commit."""
        if not self.waits(queue) or self.has_turned_away(queue):
            return False
        unseen = queue.id in self._news or queue.id in self._unindexed
        return unseen or self.indexing or self._is_planning()

    def lacks_a_place(self, queue: TaskQueue) -> bool:
        return queue.id in self._unenrolled

    def retry(self, queue: TaskQueue, tasks: Ints) -> None:
        """Have these deferred tasks open again, once there is room."""
        earlier = self.retried.get(queue.id, tasks[:0])
        self.retried[queue.id] = distinct(np.concatenate([earlier, tasks]))
        self.consider(queue)

    def _take_up_retries(self, queue: TaskQueue) -> None:
        """Retried tasks keep their place through a failover, and through a time without claims."""
        campaign = queue.campaign
        may_have_any = campaign.active and campaign.facts.counts[TaskState.DEFERRED]
        if may_have_any and len(tasks := np.flatnonzero(campaign.retried())):
            self.retry(queue, tasks.astype(np.int32))

    def follow(self, queue: TaskQueue, tasks: Ints) -> None:
        """Open these tasks of a step, which waited for its parent. Joined ones may lack room."""
        state, why = queue.campaign.state[tasks], REOPENED[Cause.PARENT]
        waits = (state > LAST_CLAIMING) & (not queue.single)
        abandoned = waits & (state == TaskState.ABANDONED)
        for chosen, new in ((~waits, TaskState.OPEN), (abandoned, TaskState.DEFERRED)):
            if chosen.any():
                self._context.set_tasks(queue.id, tasks[chosen], new, why, Cause.PARENT)
        if waits.any():
            self.retry(queue, tasks[waits])

    def note_early_tasks(self, queue: TaskQueue) -> None:
        self.in_part.add(queue.id)

    def note_parent(self, queue: TaskQueue, *, is_sick: bool) -> None:
        if is_sick != queue.parent_is_sick:
            self._queues.note_parent(queue, is_sick=is_sick)
            self._changed(queue)
            self.review_lines()

    def is_indexed(self, queue: TaskQueue) -> bool:
        indexed = self._queues.readers.indexed if self._queues.readers else {}
        return indexed.get(queue.id, 0) >= queue.campaign.tasks.count

    def set_returning(self, queue: TaskQueue, returning: bool) -> None:
        """Whether a campaign that stands aside should come back, if there is room."""
        if not returning:
            self.returning.discard(queue.id)
        elif queue.id not in self.returning:
            self.returning.add(queue.id)
            self.consider(queue)

    def sweep_again(self, queue: TaskQueue) -> None:
        """Let a campaign's deferred tasks in, once there is room."""
        if queue.id not in self.second_sweep:
            self.second_sweep.add(queue.id)
            self.consider(queue)

    def stopped(self, queue: TaskQueue) -> None:
        self.second_sweep.discard(queue.id)
        self.retried.pop(queue.id, None)
        if queue.id not in self._queues.on_tape:
            self.in_part.discard(queue.id)
            self._idle.discard(queue.id)
        self.consider(queue)

    def enrol(self, queues: Iterable[TaskQueue]) -> None:
        """Have these requests planned with the sweep, since their own way has failed."""
        for queue in queues:
            if queue.id not in self._queues.sweep_places and self._group_has_a_place(queue):
                self._queues.enrol(queue)
                self._unenrolled.pop(queue.id, None)
                self._replan()

    def advance(self) -> None:
        queues = self._queues
        if len(queues.sweep_places) < self._enrolled:
            self._news |= self._unenrolled
        news, self._news = self._news, {}
        for queue in news.values():
            self.group_limit.review(queue)
        news |= {queue.id: queue for queue in self.group_limit.let_through()}
        for queue in news.values():
            if queue.id in queues.on_tape:
                self._find_place(queue)
                self._admit(queue)
        self._enrolled = len(queues.sweep_places)
        if not self.indexing and (self._unindexed or queues.readers is None):
            self._index()

    def want(self, queue: TaskQueue, *, joining: bool = False) -> Want:
        """Return its part of the demand. With `joining`, that has the tasks that wait, too."""
        campaign, swept = queue.campaign, joining and queue.id in self.second_sweep
        is_open = campaign.state <= (TaskState.DEFERRED if swept else LAST_CLAIMING)
        if joining and (retried := self.retried.get(queue.id)) is not None:
            is_open[retried] |= campaign.state[retried] == TaskState.DEFERRED
        if queue.id in self.in_part:
            is_open = is_open | _left_behind(campaign) if joining else is_open & ~campaign.rides()
        tasks = (campaign.waiting if joining else None) or campaign.tasks
        held = np.isin(campaign.state, HELD_STATES, kind="table") if queue.held else None
        if more := tasks.count - len(is_open):
            is_open = np.pad(is_open, (0, more), constant_values=True)
            held = None if held is None else np.pad(held, (0, more))
        return Want(queue.id, tasks, is_open, campaign.facts.priority, held)

    def let_in(self, queue: TaskQueue, want: Want | None = None) -> None:
        """Give claims to the campaign, or to those of its tasks that waited and that `want` has."""
        self.returning.discard(queue.id)
        if want and queue.id in self.in_part:
            self._end_rides(queue, want)
        if not queue.live:
            self._context.set_phase(queue.id, Phase.ACTIVE)
            self._take_up_retries(queue)
            self.group_limit.review(queue)
            self._consider_steps(queue)
        elif queue.id in self.second_sweep or queue.id in self.retried:
            self._reopen(queue, want or self.want(queue, joining=True))

    def _end_rides(self, queue: TaskQueue, want: Want) -> None:
        """Make ordinary tasks of the early tasks, and of those that they had left behind."""
        context, campaign = self._context, queue.campaign
        if len(
            early_tasks := np.flatnonzero(campaign.rides() & want.open_among(len(campaign.state)))
        ):
            context.record(
                OutputsUnflagged(context.now, queue.id, pack(early_tasks), TaskFlag.RIDES)
            )
            self._changed(queue)
        self._reopen(queue, want)
        if not is_in_part(campaign):
            self.in_part.discard(queue.id)

    def _reopen(self, queue: TaskQueue, want: Want) -> None:
        state = queue.campaign.state
        wanted = want.open_among(len(state))
        left = (state == TaskState.DEFERRED) & ~wanted
        tasks = np.flatnonzero((state == TaskState.DEFERRED) & wanted)
        swept = queue.id in self.second_sweep and not left.any()
        if swept:
            self.second_sweep.remove(queue.id)
        if (retried := self.retried.pop(queue.id, None)) is not None and left[retried].any():
            self.retried[queue.id] = retried[left[retried]]
        follows, other = queue.campaign.follows(tasks), Cause.LATER_SWEEP if swept else Cause.OWNER
        for its, cause in ((tasks[~follows], other), (tasks[follows], Cause.PARENT)):
            if len(its):
                self._context.set_tasks(queue.id, its, TaskState.OPEN, REOPENED[cause], cause)

    def _find_place(self, queue: TaskQueue) -> None:
        queues, campaign = self._queues, queue.campaign
        self._unenrolled.pop(queue.id, None)
        self._idle.discard(queue.id)
        if not self._needs_room(queue):
            self._idle.update([queue.id] * campaign.active)
            if queue.id in queues.sweep_places and self._unenrolled:
                self._news |= self._unenrolled
                self._context.wake(self._context.now)
            queues.unenrol(queue)
            return
        proven = campaign.active and queue.id in self._catalog.site.in_fixed_order
        if queue.id in queues.sweep_places or (self._is_small(queue) and not proven):
            return
        if stays_single(queue):
            free = len(queues.sweep_places) < self._limits.singles
        else:
            free = self._group_has_a_place(queue)
            # One that has a place may be unable to end, and so to free it, without this one.
            tied = campaign.root.readers + (campaign.step.parent.family if campaign.step else [])
            free |= any(other.id in queues.sweep_places for other in tied)
        if free or (campaign.active and not queue.single):
            queues.enrol(queue)
            self._replan()
        else:
            self._unenrolled[queue.id] = queue

    def _group_has_a_place(self, queue: TaskQueue) -> bool:
        sweep_places, group = self._queues.sweep_places, queue.parties[0]
        taken = sum([self._queues.all[other].parties[0] == group for other in sweep_places])
        return taken < self._limits.most - len(sweep_places)

    def _is_small(self, queue: TaskQueue) -> bool:
        campaign = queue.campaign
        return not (campaign.facts.growing or campaign.waiting) and self.is_request(campaign.tasks)

    def is_request(self, tasks: TaskBatch) -> bool:
        """Say whether these tasks read so little that they need no place."""
        if len(tasks.inputs) > self._limits.request_inputs:
            return False
        limit_bytes, bytes_of = self._catalog.site.buffer_limit_bytes, self._catalog.files.bytes_of
        room_bytes = min(self._context.settings.cap_bytes, limit_bytes or np.inf)
        most = self._limits.request_fraction * room_bytes
        return bool(bytes_of(tasks.inputs) <= most or bytes_of(distinct(tasks.inputs)) <= most)

    def _admit(self, queue: TaskQueue) -> None:
        queues, campaign, enrolled = (
            self._queues,
            queue.campaign,
            queue.id in self._queues.sweep_places,
        )
        grows = campaign.waiting and stays_single(queue) and self.waits(queue)
        if grows or not self.is_indexed(queue):
            self._unindexed[queue.id] = queue
            return
        if campaign.active and not queue.live:
            queues.start(queue)
            self._started(queue)
        if not self.waits(queue):
            return
        if stays_single(queue):
            self.let_in(queue)
        elif not (enrolled or queue.id in self._unenrolled):
            self._admit_request(queue)
        if enrolled:
            self._replan()

    def _index(self) -> None:
        """A request is indexed on the spot, so that it starts in the same step."""
        asked, self._unindexed, self.indexing = list(self._unindexed.values()), {}, True
        growing = [queue for queue in asked if stays_single(queue) and self.waits(queue)]
        additions = Additions(self._context, self._queues, asked, growing)
        done = partial(self._indexed, asked, additions)
        enrolled = any(queue.id in self._queues.sweep_places for queue in asked)
        if additions.inputs <= self._limits.request_inputs and not enrolled:
            additions.index()
            done(None)
        else:
            self._context.run(additions.index, done)

    def _indexed(self, asked: list[TaskQueue], additions: Additions, _: None) -> None:
        self.indexing = False
        additions.let_in()
        for queue in asked:
            if queue.id in self._queues.on_tape:
                self._admit(queue)
        if self._unindexed:
            self._context.wake(self._context.now)


def unstarted_parent(campaign: Campaign) -> Campaign | None:
    """Return a step's parent if that is queued and has made nothing. The step is queued with it."""
    parent = campaign.step and campaign.step.parent
    if not parent or parent.facts.phase != Phase.QUEUED or parent.ended:
        return None
    return None if any(parent.facts.counts[TaskState.COMMITTED :]) else parent


def _left_behind(campaign: Campaign) -> Flags:
    """Say which tasks of a redo stayed queued beside its early tasks. A step asks for its own."""
    return campaign.follows() & (not campaign.step)


def is_in_part(campaign: Campaign) -> bool:
    """Say whether it has started early tasks, and has yet to be let in."""
    return bool(campaign.root.readers and (campaign.rides() | _left_behind(campaign)).any())


def _tasks_of(queue: TaskQueue) -> TaskBatch:
    return queue.campaign.waiting or queue.campaign.tasks


def stays_single(queue: TaskQueue) -> bool:
    return len(_tasks_of(queue).inputs) == _tasks_of(queue).count


def has_claims(campaign: Campaign) -> bool:
    return campaign.active and any(campaign.facts.counts[: LAST_CLAIMING + 1])
