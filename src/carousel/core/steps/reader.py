"""One step's soft state."""

from carousel.core.catalog.campaign import Campaign, Step
from carousel.core.context import Context
from carousel.core.steps.feeder import Feeder
from carousel.core.steps.former import Former
from carousel.core.steps.listings import Listings
from carousel.core.steps.selection import Selection
from carousel.core.tasks.queues import TaskQueues
from carousel.protocol.commands import Reading


class Reader:
    def __init__(
        self, context: Context, queues: TaskQueues, campaign: Campaign, step: Step, reading: Reading
    ) -> None:
        self.campaign, self.step, self.queue = campaign, step, queues.all[campaign.id]
        self.takes_every_file = not reading.files
        self.listings = Listings(context, step.parent)
        self.selection = selection = Selection(reading)
        self.former = Former(context, campaign, step, selection, self.listings)
        self.feeder = Feeder(context, queues, self.queue, step, selection, self.listings)
        self.queue.find_inputs_with(self.feeder.inputs)

    @property
    def starved(self) -> bool:
        """Whether it can do nothing more until its parent commits, or its owner acts."""
        queue = self.queue
        at_work = queue.runs or queue.ready_tasks() or queue.resting or queue.parked
        fed = not queue.open_tasks or (queue.live and self.feeder.caught_up)
        return self.former.caught_up and fed and not (at_work or self.former.indexing)
