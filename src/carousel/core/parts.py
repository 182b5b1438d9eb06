"""The owners of the scheduler's soft state, side by side. The views read it from here."""

from functools import partial

from carousel.core.buffer.copies import Buffer
from carousel.core.buffer.moves import Mover
from carousel.core.campaigns.holdups import SteeringHoldups
from carousel.core.campaigns.preemption import Preemption
from carousel.core.campaigns.yielding import Yielding
from carousel.core.context import Context
from carousel.core.outputs.group_room import GroupRoom
from carousel.core.recall.libraries import Libraries
from carousel.core.recall.media import Media
from carousel.core.recall.outages import Outages
from carousel.core.recall.replanning import Replanner
from carousel.core.recall.steering.campaign_admission import PromisingAdmissions
from carousel.core.recall.steering.steering import Steering
from carousel.core.recall.visits import Visits
from carousel.core.steps.manager import StepManager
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
        self.blame = Blame(context, queues, self.mover)
        self.workforce = self.blame.workforce
        self.group_room = GroupRoom(
            context, lambda step: self.step_manager.readers[step.id].starved
        )
        self.dispatcher = Dispatcher(
            context, buffer, queues, self.workforce, self.group_room.room_to_start
        )
        self.steering = steering = Steering(context, buffer, queues, visits, media)
        admissions = partial(PromisingAdmissions, context, (buffer, queues, steering))
        self.replanner = Replanner(context, (buffer, queues, visits, media, steering), admissions)
        self.admissions = self.replanner.admissions
        self.holdups = holdups = SteeringHoldups(
            context.catalog, (queues, steering, self.replanner), self.workforce, self.dispatcher
        )
        parts = buffer, queues, visits, steering
        self.preemption = Preemption(context, parts, self.admissions, holdups)
        self.yielding = Yielding(context, parts, holdups, self.preemption)
        self.giving_way = GivingWay(context, queues, self.workforce, self.dispatcher)
        self.step_manager: StepManager = StepManager(
            context,
            (self.buffer, queues),
            self.admissions,
            self.giving_way.stop,
            holdups.bars_reads,
        )
        # Until the workers are back, a task whose inputs an earlier leader staged may be running.
        self.awaits_workers = any(
            c.active and c.unfinished for c in context.catalog.unfinished.values()
        )

    @property
    def timing(self) -> tape.Timing | None:
        return self.visits.timing

    @property
    def drives(self) -> int:
        return self.steering.drives

    @property
    def slots(self) -> dict[str, int]:
        return {name: pool.slots for name, pool in self.workforce.pools.items()}
