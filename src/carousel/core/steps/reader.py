"""One step's soft state."""

import numpy as np

from carousel.core.catalog.campaign import Campaign, Step
from carousel.core.catalog.records import Phase
from carousel.core.catalog.steps import Ints
from carousel.core.context import Context
from carousel.core.recall.campaign_admission import CampaignAdmission
from carousel.core.steps.listings import Listings
from carousel.core.steps.raw import Follower
from carousel.core.steps.selection import Selection
from carousel.core.steps.task_builder import StepTaskBuilder
from carousel.core.steps.task_queue import RawStepTaskQueue, StepTaskQueue
from carousel.core.tasks.queues import TaskQueues
from carousel.protocol.commands import Reading


class Reader:
    def __init__(
        self,
        context: Context,
        parts: tuple[TaskQueues, CampaignAdmission],
        campaign: Campaign,
        step: Step,
        reading: Reading,
    ) -> None:
        queues, admissions = parts
        self.campaign, self.step, self.queue = campaign, step, queues.all[campaign.id]
        self.takes_every_file = not reading.files
        self.listings = Listings(context, step.parent)
        self.selection = selection = Selection(reading)
        self.builder = StepTaskBuilder(context, campaign, step, selection, self.listings)
        self.follower = Follower(context, admissions, self.queue, step) if step.raw else None
        feeding = context, queues, self.queue, step, selection, self.listings, self.builder.matches
        self.step_queue = (
            RawStepTaskQueue(self.follower, *feeding) if self.follower else StepTaskQueue(*feeding)
        )
        self.queue.find_inputs_with(self.step_queue.inputs)

    def rows_reading(self, keys: Ints) -> Ints:
        """Return the latest rows of the tasks that read these outputs of the parent."""
        return np.asarray(self.step.row.values[self.step.readers_of(keys)[1]])

    @property
    def starved(self) -> bool:
        """Whether it can do nothing more until its parent commits, or its owner acts."""
        queue = self.queue
        at_work = queue.runs or queue.ready_tasks() or queue.resting or queue.parked
        if self.follower and not queue.live:  # it waits for room, which the parent may have to make
            return self.campaign.facts.phase != Phase.SUSPENDED
        fed = not queue.open_tasks or (queue.live and self.step_queue.caught_up)
        fed |= bool(self.builder.matches.unmatched and not self.follower)
        return self.builder.caught_up and fed and not (at_work or self.builder.indexing)
