"""The owners of the scheduler's soft state, side by side. The views read it from here."""

from functools import partial

from carousel.core.buffer.copies import Buffer
from carousel.core.buffer.moves import Mover
from carousel.core.campaigns.holdups import Holdups, SteeringHoldups
from carousel.core.campaigns.preemption import Preemption
from carousel.core.campaigns.sweep_holdups import SweepHoldups
from carousel.core.campaigns.yielding import Yielding
from carousel.core.context import Context
from carousel.core.outputs.group_room import GroupRoom
from carousel.core.recall.admission import Admission
from carousel.core.recall.booking_entrance import BookingEntrance
from carousel.core.recall.entrance import Entrance
from carousel.core.recall.errands import Errands
from carousel.core.recall.guarded import Guarded
from carousel.core.recall.libraries import Libraries
from carousel.core.recall.media import Media
from carousel.core.recall.outages import Outages
from carousel.core.recall.replanning import Replanner
from carousel.core.recall.steering.entrance import PromisingEntrance
from carousel.core.recall.steering.steering import Steering
from carousel.core.recall.visits import Visits
from carousel.core.steps.production import Production
from carousel.core.tasks.blame import Blame
from carousel.core.tasks.dispatch import Dispatcher
from carousel.core.tasks.giving_way import GivingWay
from carousel.core.tasks.queues import TaskQueues
from carousel.protocol import tape


class Parts:
    def __init__(self, context: Context) -> None:
        self.buffer = buffer = Buffer(context)
        self.mover = Mover(context, buffer)
        self.queues = queues = TaskQueues(context, buffer)
        self.libraries = Libraries(context, lambda: self.visits.rested())
        self.media = media = Media(context, queues, self.libraries)
        self.visits: Visits = Visits(context, buffer, media)
        visits, self.outages = self.visits, Outages(context, self.visits, media)
        self.admission = admission = Admission(context, buffer, queues, visits, media)
        self.errands = Errands(context, (buffer, queues, visits, admission))
        self.blame = Blame(context, queues, self.mover)
        self.workforce = self.blame.workforce
        self.group_room = GroupRoom(context, lambda step: self.production.readers[step.id].starved)
        self.dispatcher = Dispatcher(
            context, buffer, queues, self.workforce, self.group_room.room_to_start
        )
        # The two schedulers' parts. With `steering`, the two above stay empty.
        self.steering: Steering | None = None
        self.replanner: Replanner[BookingEntrance] | Replanner[PromisingEntrance]
        self.holdups: Holdups
        self.guarded = self._steer(context) if context.settings.steering else self._sweep(context)
        self.entrance: Entrance = self.replanner.entrance
        parts, holdups = (buffer, queues, visits, self.guarded), self.holdups
        self.preemption = Preemption(context, parts, self.entrance, holdups)
        self.yielding = Yielding(context, parts, holdups, self.preemption)
        self.giving_way = GivingWay(context, queues, self.workforce, self.dispatcher)
        self.production: Production = Production(
            context, (self.buffer, queues), self.entrance, self.giving_way.stop, holdups.bars_reads
        )
        # Until the workers are back, a task whose inputs an earlier leader staged may be running.
        self.awaits_workers = any(
            c.active and c.unfinished for c in context.catalog.unfinished.values()
        )

    def _sweep(self, context: Context) -> Guarded:
        buffer, queues, admission = self.buffer, self.queues, self.admission
        entrance = partial(BookingEntrance, context, (buffer, queues, admission))
        parts = buffer, queues, self.visits, self.media, admission
        self.replanner = replanner = Replanner(context, parts, entrance)
        recall = buffer, queues, admission, replanner, self.errands
        self.holdups = SweepHoldups(context.catalog, recall, self.workforce, self.dispatcher)
        return admission

    def _steer(self, context: Context) -> Guarded:
        buffer, queues = self.buffer, self.queues
        self.steering = steering = Steering(context, buffer, queues, self.visits, self.media)
        entrance = partial(PromisingEntrance, context, (buffer, queues, steering))
        parts = buffer, queues, self.visits, self.media, steering
        self.replanner = replanner = Replanner(context, parts, entrance)
        recall = queues, steering, replanner
        self.holdups = SteeringHoldups(context.catalog, recall, self.workforce, self.dispatcher)
        return steering

    @property
    def timing(self) -> tape.Timing | None:
        return self.visits.timing

    @property
    def drives(self) -> int:
        return self.guarded.drives

    @property
    def slots(self) -> dict[str, int]:
        return {name: pool.slots for name, pool in self.workforce.pools.items()}
