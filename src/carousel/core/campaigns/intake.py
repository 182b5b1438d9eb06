"""Whatever adds claims: new and resumed campaigns, from their review to their acknowledgement."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from carousel.core.campaigns.signer import Signer
from carousel.core.catalog import records as r
from carousel.core.catalog.bulk import TaskBatch
from carousel.core.catalog.campaign import Campaign
from carousel.core.context import Context, Scheduling
from carousel.errors import BadInput, CarouselError, Conflict, TooLarge
from carousel.protocol.commands import MAX_OPEN_CAMPAIGNS, Outcome
from carousel.units import count


@dataclass(slots=True)
class _Waiter:
    request: int
    campaign: Campaign
    outcome: Outcome
    until: float


class Intake:
    def __init__(self, context: Context, scheduler: Scheduling) -> None:
        self._context, self._scheduler = context, scheduler
        self.signer = Signer(context)
        self._waiters: list[_Waiter] = []
        for campaign in context.catalog.campaigns:
            if campaign.active and not campaign.facts.settled:
                self._settle_after_barrier(campaign)

    def declare(
        self,
        request: int,
        record: r.Declared,
        tasks: TaskBatch,
        first: Callable[[], None] | None = None,
    ) -> None:
        """Review the campaign and accept it. `first` makes records that go with it, or raises."""
        signature, sign = self.signer.current, self.signer.for_later()

        def reviewed(refusal: CarouselError | None) -> None:
            context = self._context
            try:
                if self._answered_as_repeat(request, record):
                    return
                if refusal:
                    raise refusal
                self._check(record, tasks)
                if first:
                    first()
            except CarouselError as error:
                context.ready.replies.append((request, error))
                return
            record.at = context.now
            if record.parent is None:
                record.needs_output = not record.spec.allow_empty_output
            else:
                parent = context.catalog.campaigns[record.parent]
                record.needs_output = parent.facts.declared.needs_output
            context.catalog.attach(record.blob, tasks)
            context.record(record)
            if signature and signature.person and record.parent is None:
                number = context.catalog.campaigns[-1].id
                context.record(r.OwnerChanged(context.now, number, signature.person))
            sign()
            message = f"{record.spec.name} is accepted, with {count(tasks.count, 'task')}"
            outcome = Outcome(changed=True, message=message, tasks=tasks.count)
            self.answer_when_settled(request, context.catalog.campaigns[-1], outcome)

        if not self._answered_as_repeat(request, record):
            self._check(record, tasks)
            self._scheduler.review(record.spec, tasks, reviewed)

    def answer_when_settled(self, request: int, campaign: Campaign, outcome: Outcome) -> None:
        """Hold the answer until the campaign's claims bind every node, or it is known to wait."""
        until = self._context.now + self._context.durations.start_wait_s
        self._waiters.append(_Waiter(request, campaign, outcome, until))

    def when_claims_bind(self, campaign: Campaign, then: Callable[[], None]) -> None:
        """Call `then` once no delete from before the campaign's new claims can take its files."""
        nodes = self._scheduler.deleting_for(campaign.id)
        self._context.fence(then, f"the campaign {campaign.name}", nodes)

    def applied(self, record: r.Record) -> None:
        if isinstance(record, r.PhaseChanged | r.RevisionWithdrawn):  # each may move the floor
            campaign = self._context.catalog.campaigns[record.campaign]
            if campaign.active and not campaign.facts.settled:
                self._settle_after_barrier(campaign)

    def answer(self) -> None:
        context, waiters, self._waiters = self._context, self._waiters, []
        for waiter in waiters:
            facts = waiter.campaign.facts
            queued = facts.phase == r.Phase.QUEUED
            if queued and self._may_start_in_time(waiter):
                context.wake(waiter.until)
                self._waiters.append(waiter)
            elif waiter.campaign.active and not facts.settled:
                self._waiters.append(waiter)
            else:
                if queued:
                    waiter.outcome.message += "; it is queued, with no claims until there is room"
                context.ready.replies.append((waiter.request, waiter.outcome))

    def _may_start_in_time(self, waiter: _Waiter) -> bool:
        """While a fence holds things up, the time does not run."""
        context = self._context
        if any(wait.fence for node in context.nodes for wait in node.waits.values()):
            waiter.until = context.now + context.durations.start_wait_s
        return context.now < waiter.until and not self._scheduler.crowded_out(waiter.campaign.id)

    def _settle_after_barrier(self, campaign: Campaign) -> None:
        # An id that is spent makes the next change of phase raise the floor past this one.
        self._context.new_id()
        self.when_claims_bind(campaign, partial(self._settle, campaign, campaign.facts.floor))

    def _settle(self, campaign: Campaign, floor: int) -> None:
        if campaign.active and campaign.facts.floor == floor and not campaign.facts.settled:
            self._context.record(r.Settled(self._context.now, campaign.id))

    def _answered_as_repeat(self, request: int, record: r.Declared) -> bool:
        catalog, name = self._context.catalog, record.spec.name
        if name not in catalog.campaign_ids:
            return False
        campaign = catalog.campaign(name)
        known = campaign.facts.declared
        # The patterns of an open campaign may match more files by now.
        same_tasks = known.patterns == record.patterns and (
            known.patterns or known.blob == record.blob
        )
        if known.spec != record.spec or not same_tasks:
            what = "settings" if same_tasks else "tasks"
            raise Conflict(f"a campaign named {name!r} exists with other {what}: use a new name")
        if campaign.facts.phase == r.Phase.CANCELLED:
            raise Conflict(f"{name} was submitted before and cancelled: use a new name")
        message = f"{name} was submitted before, with the same content"
        outcome = Outcome(changed=False, message=message, tasks=campaign.tasks.count)
        self.answer_when_settled(request, campaign, outcome)
        return True

    def _check(self, record: r.Declared, tasks: TaskBatch) -> None:
        pools = self._context.settings.pools
        for pool in record.spec.pools:
            if pool not in pools:
                raise BadInput(f"there is no pool named {pool!r}; the pools are {', '.join(pools)}")
        if not tasks.count:
            raise BadInput(f"{record.spec.name} has no tasks")
        self.require_room()

    def require_room(self) -> None:
        if sum(not c.ended for c in self._context.catalog.campaigns) >= MAX_OPEN_CAMPAIGNS:
            raise TooLarge(f"{MAX_OPEN_CAMPAIGNS} campaigns are unfinished, which is the limit")
