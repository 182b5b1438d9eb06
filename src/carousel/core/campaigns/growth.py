"""Open campaigns: their further tasks, from the review to the acknowledgement."""

from dataclasses import dataclass
from functools import partial

from carousel.common.units import count
from carousel.core.campaigns.intake import Intake
from carousel.core.catalog import records as r
from carousel.core.catalog.bulk import TaskBatch
from carousel.core.catalog.campaign import Campaign
from carousel.core.context import Context, Scheduling
from carousel.errors import CarouselError
from carousel.protocol.commands import Outcome


@dataclass(slots=True)
class _Waiter:
    request: int
    campaign: Campaign
    added: int
    total: int
    until: float


def is_open(campaign: Campaign) -> bool:
    facts = campaign.facts
    return facts.growing and facts.declared.patterns is not None and not campaign.ended


class Growth:
    def __init__(self, context: Context, scheduler: Scheduling, intake: Intake) -> None:
        self._context, self._scheduler, self._intake = context, scheduler, intake
        self._waiters: list[_Waiter] = []

    def extend(
        self, request: int, campaign: Campaign, blob: str, piece: TaskBatch, dataset_edition: int
    ) -> None:
        """Append these tasks to the campaign's list.

        A list with several inputs a task is reviewed whole: pieces that each fit the buffer may
        have no order together.
        """
        context, listed, tasks = self._context, campaign.listed, campaign.longest.plus(piece)

        def reviewed(refusal: CarouselError | None) -> None:
            if not is_open(campaign) or listed != campaign.listed:
                self._reply(request, Outcome(changed=False, message=""))
            elif refusal:
                context.ready.replies.append((request, refusal))
            else:
                context.catalog.attach(blob, piece)
                context.record(r.TasksListed(context.now, campaign.id, blob, True, dataset_edition))
                until = context.now + context.durations.start_wait_s
                self._waiters.append(_Waiter(request, campaign, piece.count, tasks.count, until))

        self._scheduler.review(
            campaign.spec, tasks.tail(listed) if tasks.single else tasks, reviewed
        )

    def answer(self) -> None:
        """Once the new claims bind every node, or the tasks are known to wait."""
        context, waiters, self._waiters = self._context, self._waiters, []
        for waiter in waiters:
            campaign = waiter.campaign
            message = f"{campaign.name} takes in {count(waiter.added, 'more task')}"
            outcome = Outcome(changed=True, message=message, tasks=waiter.added)
            if campaign.tasks.count >= waiter.total:
                self._intake.when_claims_bind(
                    campaign, partial(self._reply, waiter.request, outcome)
                )
            elif not campaign.active:
                outcome.message += " once it runs"
                self._reply(waiter.request, outcome)
            elif context.now >= waiter.until or self._scheduler.crowded_out(campaign.id):
                outcome.message += " once there is room, and has no claims for them until then"
                self._reply(waiter.request, outcome)
            else:
                context.wake(waiter.until)
                self._waiters.append(waiter)

    def _reply(self, request: int, outcome: Outcome) -> None:
        self._context.ready.replies.append((request, outcome))
