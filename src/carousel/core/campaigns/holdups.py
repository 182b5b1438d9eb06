"""Finds the campaigns whose claims hold other campaigns up at this moment."""

from abc import ABC, abstractmethod
from collections.abc import Iterator
from itertools import islice

import numpy as np

from carousel.core.buffer.store import NO_FILES
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import Phase
from carousel.core.catalog.state import Catalog
from carousel.core.catalog.ties import gains_if_it_yields
from carousel.core.plan.demand import distinct
from carousel.core.recall.guarded import Lack
from carousel.core.recall.replanning import Replanner
from carousel.core.recall.report import Cause
from carousel.core.recall.steering.campaign_admission import PromisingAdmissions
from carousel.core.recall.steering.needs import Need, Party
from carousel.core.recall.steering.room import FEW_READERS, STALLED
from carousel.core.recall.steering.steering import Steering
from carousel.core.tasks.attempts import TaskQueue
from carousel.core.tasks.dispatch import Dispatcher
from carousel.core.tasks.queues import TaskQueues
from carousel.core.tasks.workforce import Workforce

HARMLESS_FRACTION = 1 / 32  # of the buffer: idle claims on less delay nobody who can go on at all
MAX_WAITERS = 256  # campaigns without a turn that are looked at


class Holdups(ABC):
    def __init__(self, catalog: Catalog, workforce: Workforce, dispatcher: Dispatcher) -> None:
        self._catalog, self._pools, self._dispatcher = catalog, workforce.pools, dispatcher

    @property
    def crowd(self) -> int:
        """How many campaigns `find` looks at, beside those that are at work."""
        return 0

    @abstractmethod
    def find(self) -> tuple[set[int], set[int]]:
        """Return those that keep another campaign or its files out, and those with idle room."""

    @abstractmethod
    def bars_reads(self, campaign: Campaign) -> bool:
        """Return whether the campaign holds so much that its files are read only as it commits."""

    @abstractmethod
    def tape_is_wanted(self) -> bool:
        """Return whether any campaign with claims, or a queued one, has files to read."""

    @abstractmethod
    def is_sweeping(self, earlier: int) -> bool:
        """Return whether a production with a lower id can still read more."""

    @abstractmethod
    def charge_bytes(self, queue: TaskQueue) -> float:
        """Return the room that the campaign takes."""

    @abstractmethod
    def _waits_for_a_cartridge(self, queue: TaskQueue) -> bool:
        """Return whether its half-read tasks stand still, and it needs a closed cartridge."""

    def is_halted(self, queue: TaskQueue) -> bool:
        """Return whether the campaign commits nothing, and so frees nothing."""
        return self._cannot_run(queue) or self._waits_for_a_cartridge(queue)

    def stands(self, queue: TaskQueue) -> bool:
        """Return whether most of what it pins would stay, however many slots it got."""
        is_held_back = not (queue.runs or self._may_start(queue))
        return queue.standing or is_held_back or self._waits_for_a_cartridge(queue)

    def _cannot_run(self, queue: TaskQueue) -> bool:
        if queue.stalled or queue.stuck or not queue.open_tasks:
            return True
        return not (queue.runs or self._may_start(queue))

    def _may_start(self, queue: TaskQueue) -> bool:
        return queue.allowance != 0 and self.may_store(queue)

    def may_store(self, queue: TaskQueue) -> bool:
        return self._dispatcher.outputs_allowed(queue) > 0

    def idle_bytes(self, queue: TaskQueue) -> float:
        """Return what the campaign pins until its owner or its pool acts."""
        return self.charge_bytes(queue) if self.is_halted(queue) else queue.held_bytes


class SteeringHoldups(Holdups):
    def __init__(
        self,
        catalog: Catalog,
        parts: tuple[TaskQueues, Steering, Replanner[PromisingAdmissions]],
        workforce: Workforce,
        dispatcher: Dispatcher,
    ) -> None:
        super().__init__(catalog, workforce, dispatcher)
        self._queues, self._steering, self._replanner = parts
        self._needs, self._room = self._steering.books.needs, self._steering.room

    @property
    def crowd(self) -> int:
        return len(self._steering.turns.sleeping)

    def find(self) -> tuple[set[int], set[int]]:
        barring, short_of_room = set(self._replanner.keeping_out()), list[Need]()
        laden, barred = set[Party](), dict[int, Need]()
        for need in islice(self._steering.turns.sleeping, MAX_WAITERS):
            if not (need.refusal and self._is_hungry(need)):
                continue
            cause, other = need.refusal
            if self._room.is_laden(need) and need.party not in laden:
                laden.add(need.party)
                barring.update(it.queue.id for it in self._room.standing_kin(need))
            elif other is need:
                short_of_room += [need] * (cause is not Cause.LIBRARY)
            elif other.is_live and (cause is Cause.SHARER or self.stands(other.queue)):
                barring.update([other.queue.id] * self._gains(need, other))
                barred[need.queue.id] = need
        barring.update(self._standing_sharers(barred))
        if not short_of_room or self._steering.lack is Lack.NOTHING:
            return barring, set()
        holders = self._room.busy | self._steering.books.linked
        idle = {
            need.queue.id: size_bytes
            for need in holders
            if need.is_live and (size_bytes := self.idle_bytes(need.queue))
            if any(self._gains(waiter, need) for waiter in short_of_room)
        }
        is_harmful = sum(idle.values()) > HARMLESS_FRACTION * self._steering.scale.cap_bytes
        return barring, set(idle) if is_harmful or self._steering.quiet else set()

    def _standing_sharers(self, barred: dict[int, Need]) -> Iterator[int]:
        """Yield every sick campaign that keeps files of these on tape. A refusal names only one."""
        if not (barred and (readers := self._queues.readers)):
            return
        sick = (it for it in self._needs.values() if it.stops and self.stands(it.queue))
        unread = {
            it: self._room.some_unread(it) for it in sick if self.bars_reads(it.queue.campaign)
        }
        files = distinct(np.concatenate([NO_FILES, *unread.values()]))
        for number, its, tasks in readers.of(files, FEW_READERS):
            if waiter := barred.get(number):
                wanted = set(its[waiter.queue.campaign.state[tasks] == 0].tolist())
                sharers = (it for it, own in unread.items() if not wanted.isdisjoint(own.tolist()))
                yield from (it.queue.id for it in sharers if self._gains(waiter, it))

    def _gains(self, waiter: Need, holder: Need) -> bool:
        return gains_if_it_yields(self._catalog, waiter.queue.campaign, holder.queue.campaign)

    def _is_hungry(self, need: Need) -> bool:
        """Return whether the campaign would run more tasks if it had their files."""
        queue = need.queue
        if queue.id in self._queues.waiting or queue.standing or self._cannot_run(queue):
            return False
        if not any(self._pools[name].idle for name in queue.pools & self._pools.keys()):
            rivals = sum([bool(it.queue.pools & queue.pools) for it in self._room.productions])
            if queue.load and 2 * queue.load * rivals >= queue.slots:  # half its part of the pool
                return False
        return need.drives <= need.parked

    def bars_reads(self, campaign: Campaign) -> bool:
        need = self._needs.get(campaign.id)
        return bool(
            need and self._room.is_backed_up(need, STALLED if need.queue.stalled else 1 / 2)
        )

    def tape_is_wanted(self) -> bool:
        needs = self._needs.values()
        return any(
            (need.stops or need.owed or need.ordered_bytes or not need.index)
            and not (need.is_request and need.queue.stalled)
            for need in needs
        ) or any(it.campaign.facts.phase == Phase.QUEUED for it in self._queues.on_tape.values())

    def is_sweeping(self, earlier: int) -> bool:
        sleeping = self._steering.turns.sleeping
        return any(
            queue.id < earlier
            and queue.open_tasks
            and not (queue.stalled or queue.stuck)
            and (queue.at_work or need.drives or need not in sleeping)
            and self._steering.can_read_more(queue.id)
            for need in self._needs.values()
            for queue in [need.queue]
        )

    def charge_bytes(self, queue: TaskQueue) -> float:
        need = self._needs.get(queue.id)
        more_bytes = need.unready_bytes + need.parent_bytes + need.pinned_bytes if need else 0
        return queue.pinned_bytes + queue.running_bytes + more_bytes

    def _waits_for_a_cartridge(self, queue: TaskQueue) -> bool:
        need, closed = self._needs.get(queue.id), self._room.closed
        if not (closed and need and need.pins) or need.has_opened:
            return False
        return not closed.isdisjoint(self._steering.cartridges_left(queue) or ())
