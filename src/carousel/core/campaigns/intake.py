"""Whatever adds claims: new and resumed campaigns, from their review to their acknowledgement."""

import difflib
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial

import numpy as np

from carousel.core.campaigns import settings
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
        first: Callable[[], Iterator[None]] | None = None,
    ) -> None:
        """Review the campaign and accept it. `first` makes records that go with it, or raises.
        It may take several turns, and the campaign is declared in the last.
        """
        signature, sign = self.signer.current, self.signer.for_later()

        def reviewed(refusal: CarouselError | None) -> None:
            self._context.in_turns(accept(refusal))

        def accept(refusal: CarouselError | None) -> Iterator[None]:
            context = self._context
            try:
                if self._answered_as_repeat(request, record):
                    return
                if refusal:
                    raise refusal
                self.signer.admit(signature)  # the review may have taken long
                self._check(record, tasks)
                for _ in first() if first else ():
                    yield
                    if self._answered_as_repeat(request, record):
                        return
                    self.require_room()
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
            if step := context.catalog.campaigns[-1].step:
                message = _accepted_step(record.spec.name, step.parent)
            outcome = Outcome(changed=True, message=message, tasks=tasks.count)
            self.answer_when_settled(request, context.catalog.campaigns[-1], outcome)

        if not self._answered_as_repeat(request, record):
            self._check(record, tasks)
            if record.spec.outputs_of:  # it takes no room in the buffer
                reviewed(None)
            else:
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
        settings.check(record.spec, self._context.settings.pools)
        if reading := record.spec.outputs_of:
            self._check_parent(record.spec.name, reading.campaign)
        elif not tasks.count:
            raise BadInput(f"{record.spec.name} has no tasks")
        self.require_room()

    def _check_parent(self, name: str, wanted: str) -> None:
        """A parent must exist first, so the only cycle to refuse is that of one campaign."""
        catalog = self._context.catalog
        if wanted == name:
            raise BadInput(f"{name} cannot read its own outputs")
        if wanted not in catalog.campaign_ids:
            close = difflib.get_close_matches(wanted, catalog.campaign_ids, 1)
            hint = f"is it {close[0]}?" if close else "submit that first"
            raise BadInput(
                f"there is no campaign {wanted!r} whose outputs {name} could read: {hint}"
            )
        parent = catalog.campaign(wanted)
        if parent is not parent.root:
            raise BadInput(
                f"{wanted} is a redo: read the outputs of {parent.root.name}, which include its"
            )
        made = any(member.facts.counts[r.TaskState.COMMITTED] for member in parent.family)
        if not made and all(member.ended for member in parent.family):
            raise BadInput(f"{wanted} has ended with no output for {name} to read")

    def require_room(self) -> None:
        if sum(not c.ended for c in self._context.catalog.campaigns) >= MAX_OPEN_CAMPAIGNS:
            raise TooLarge(f"{MAX_OPEN_CAMPAIGNS} campaigns are unfinished, which is the limit")


def _accepted_step(name: str, parent: Campaign) -> str:
    message = f"{name} is accepted, and forms its tasks from the outputs of {parent.name}"
    dropped = np.uint8(r.TaskFlag.DROPPED)
    gone = sum(
        np.count_nonzero((member.flags & dropped > 0) & (member.state == r.TaskState.COMMITTED))
        for member in parent.family
    )
    return message + (
        f". {gone:,} of those are no longer on the nodes, and the tasks that need them are held "
        f"until `carousel redo {name} --name NEW --missing-inputs` makes them again"
    ) * bool(gone)
