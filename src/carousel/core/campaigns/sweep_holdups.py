"""The `Holdups` of the scheduler that has a sweep and requests. It goes with that scheduler."""

from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from carousel.core.buffer.copies import Buffer
from carousel.core.campaigns.holdups import HARMLESS_FRACTION, Holdups
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import Phase, TaskState
from carousel.core.catalog.state import Catalog
from carousel.core.catalog.ties import gains_if_it_yields, read_together
from carousel.core.recall.admission import Admission
from carousel.core.recall.booking_entrance import BookingEntrance
from carousel.core.recall.errands import Errands
from carousel.core.recall.orders import Lack
from carousel.core.recall.replanning import Replanner
from carousel.core.tasks.attempts import TaskQueue
from carousel.core.tasks.dispatch import Dispatcher
from carousel.core.tasks.queues import TaskQueues
from carousel.core.tasks.readers import WIDE_READERS
from carousel.core.tasks.workforce import Workforce


class SweepHoldups(Holdups):
    def __init__(
        self,
        catalog: Catalog,
        parts: tuple[Buffer, TaskQueues, Admission, Replanner[BookingEntrance], Errands],
        workforce: Workforce,
        dispatcher: Dispatcher,
    ) -> None:
        self._buffer, self._queues, self._admission, self._replanner, self._errands = parts
        super().__init__(catalog, workforce, dispatcher)

    @property
    def crowd(self) -> int:
        return len(self._admission.requests.barring)

    def tape_is_wanted(self) -> bool:
        accounts, requests = self._admission.budgets.accounts, self._queues.requests.values()
        return (
            any(q.open_tasks > len(q.runs) + q.ready_tasks() and not q.stalled for q in requests)
            or any(
                queue.open_tasks and (queue.id not in accounts or accounts[queue.id].unread)
                for queue in self._queues.swept.values()
            )
            or any(q.campaign.facts.phase == Phase.QUEUED for q in self._queues.on_tape.values())
        )

    def is_sweeping(self, earlier: int) -> bool:
        return any(
            other.id < earlier
            and other.open_tasks
            and not (other.stalled or other.stuck or self._is_kept_out(other))
            and self._admission.can_read_more(other.id)
            for other in self._queues.swept.values()
            if other.id not in self._admission.budgets.hard or other.runs
        )

    def _is_kept_out(self, queue: TaskQueue) -> bool:
        """Say whether it has nothing under way, and files that wait for an owner or a pool."""
        budgets = self._admission.budgets
        if queue.at_work or not (account := budgets.accounts.get(queue.id)) or account.fed:
            return False
        return queue.id in budgets.standing or queue.id in budgets.held_up

    def find(self) -> tuple[set[int], set[int]]:
        """Return those that keep another campaign or its files out, and those with idle room."""
        accounts = self._admission.budgets.accounts.values()
        hungry = [a.queue for a in accounts if a.unread and self._is_hungry(a.queue)]
        found = {
            *self._keeping_files_from(hungry),
            *self._barring_requests(),
            *self._errands.shut_by,
            *self._keeping_their_owners_out(),
            *self._replanner.keeping_out(),
        }
        return found, set(self._keeping_room_from(hungry))

    def bars_reads(self, campaign: Campaign) -> bool:
        """Return whether the campaign holds so much that its files are read only as it commits."""
        admission = self._admission
        return campaign.id in admission.budgets.soft or campaign.id in admission.requests.barring

    def _waits_for_a_cartridge(self, queue: TaskQueue) -> bool:
        """Return whether its half-read tasks stand still, and it needs a closed cartridge."""
        admission, account = self._admission, self._admission.budgets.accounts.get(queue.id)
        if queue.single or queue.at_work or not account or account.fed or not account.charge:
            return False
        closed = admission.closed
        return bool(closed) and not closed.isdisjoint(admission.cartridges_left(queue) or ())

    def charge_bytes(self, queue: TaskQueue) -> float:
        account = self._admission.budgets.accounts.get(queue.id)
        return account.charge if account else queue.pinned_bytes + queue.running_bytes

    def _is_hungry(self, queue: TaskQueue) -> bool:
        """Return whether the campaign would run more tasks if it had their files."""
        if queue.id in self._queues.waiting or queue.id in self._admission.budgets.standing:
            return False
        crowded = (self._queues.all[other].campaign for other in self._admission.budgets.soft)
        if any(read_together(self._catalog, queue.campaign, other) for other in crowded):
            return False  # to go on alone would cost a second pass over tape
        if not any(self._pools[name].idle for name in queue.pools & self._pools.keys()):
            rivals = sum([bool(it.pools & queue.pools) for it in self._queues.swept.values()])
            if 2 * queue.load * rivals >= queue.slots:  # it has half its part of a full pool
                return False
        return (
            queue.live and not self._cannot_run(queue) and self._admission.can_read_more(queue.id)
        )

    def _keeping_files_from(self, hungry: list[TaskQueue]) -> list[int]:
        """A campaign is not held up while it has other files to keep the drives busy with."""
        admission, budgets = self._admission, self._admission.budgets
        if not ((course := admission.course) and budgets.barring):
            return []
        progress = course.progress
        left = progress.unread_by_kind + progress.owed_by_kind
        waiting = progress.flags({queue.id for queue in hungry} - budgets.soft)
        if admission.lack is Lack.NOTHING and not admission.lacks_room:
            waiting &= progress.by_campaign(left * course.filters.new_visit) < 1
        blockers = course.filters.blockers((left > 0) & (course.plan.kinds.readers @ waiting))
        return [progress.campaigns[column] for column in np.flatnonzero(blockers)]

    def _keeping_room_from(self, hungry: list[TaskQueue]) -> list[int]:
        admission = self._admission
        if not admission.lacks_room:  # but what the sick hold narrows the others' windows
            idle = admission.lack is not Lack.NOTHING
            hungry = [queue for queue in hungry if idle and queue.id in admission.budgets.hard]
        if not (hungry or admission.requests.lack_room):
            return []
        idle_bytes = {
            queue.id: size_bytes
            for queue in self._queues.running.values()
            if queue.campaign.reads_tape and (hungry != [queue] or admission.requests.lack_room)
            if (size_bytes := self.idle_bytes(queue))
        }
        harmful = sum(idle_bytes.values()) > HARMLESS_FRACTION * self._buffer.room_bytes
        return list(idle_bytes) if harmful or admission.quiet else []

    def _keeping_their_owners_out(self) -> Iterator[int]:
        """Yield the stalled and held requests for whose sake a healthy one gets no room."""
        requests = self._admission.requests
        for line in self._errands.cramped | self._replanner.entrance.at_limit:
            if not line.stalled and requests.is_laden(line.lane):
                yield from requests.stalled_of(line.lane)

    def _barring_requests(self) -> Iterator[int]:
        """Yield the requests whose files nobody may read, if a healthy campaign needs one."""
        requests, queues = self._admission.requests, self._queues
        if not (requests.barring and queues.readers):
            return
        wanted = defaultdict[int, set[Campaign]](set)  # by file
        for campaign, files, tasks in queues.readers.of(requests.barred_files(), WIDE_READERS):
            queue = queues.live.get(campaign)
            if queue and campaign not in requests.barring and not self.is_halted(queue):
                for file in files[queue.campaign.state[tasks] == TaskState.OPEN].tolist():
                    wanted[file].add(queue.campaign)
        for queue in filter(None, map(queues.requests.get, requests.barring if wanted else ())):
            waiters = (
                it for file in requests.unread(queue).tolist() for it in wanted.get(file, ())
            )
            if any(gains_if_it_yields(self._catalog, it, queue.campaign) for it in waiters):
                yield queue.id
