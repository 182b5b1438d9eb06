"""Whatever adds claims: new and resumed campaigns, from their review to their acknowledgement."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial

import numpy as np
from msgspec.structs import replace

from carousel.core.campaigns import settings
from carousel.core.campaigns.signer import Signature, Signer
from carousel.core.catalog import records as r
from carousel.core.catalog.bulk import TaskBatch
from carousel.core.catalog.campaign import Campaign
from carousel.core.context import Context, Scheduling
from carousel.core.recall.entrance import is_in_part
from carousel.errors import BadInput, CarouselError, Conflict
from carousel.protocol.commands import Outcome
from carousel.units import count

Declaration = tuple[r.Declared, TaskBatch]


@dataclass(slots=True)
class _Waiter:
    request: int
    campaign: Campaign
    outcome: Outcome
    until: float
    called: str  # in the outcome's message


class Intake:
    def __init__(self, context: Context, scheduler: Scheduling) -> None:
        self._context, self._scheduler = context, scheduler
        self.signer = Signer(context)
        self._waiters: list[_Waiter] = []
        self._reserved: set[str] = set()  # the names of redos that are between two turns
        for campaign in context.catalog.unsealed():
            if campaign.active and not campaign.facts.settled:
                self._settle_after_barrier(campaign)

    def declare(
        self,
        request: int,
        record: r.Declared,
        tasks: TaskBatch,
        first: Callable[[], Iterator[None]] | None = None,
        settle: bool = True,
    ) -> None:
        """Review the campaign and accept it. `first` makes records that go with it, or raises.
        It may take several turns, and the campaign is declared in the last. Without `settle`, the
        answer does not wait for its claims.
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
                for _ in first() if first else ():  # nothing may refuse it once this has begun
                    self._reserved.add(record.spec.name)
                    yield
                    self._reserved.discard(record.spec.name)
            except CarouselError as error:
                context.ready.replies.append((request, error))
                return
            campaign = self._accept(record, tasks, signature)
            sign()
            if settle:
                self.answer_when_settled(request, campaign, _accepted(campaign))
            else:
                context.ready.replies.append((request, _accepted(campaign)))

        if not self._answered_as_repeat(request, record):
            self._check(record, tasks)
            self._review(record, tasks, reviewed)

    def _review(
        self, record: r.Declared, tasks: TaskBatch, then: Callable[[CarouselError | None], None]
    ) -> None:
        if tasks.count:
            self._scheduler.review(record.spec, tasks, then)
        else:  # it is a step that takes no room in the buffer
            then(None)

    def declare_supplied(self, request: int, both: list[Declaration]) -> None:
        """Accept a step and its supplier in one batch, or neither. A stored step may lack it."""
        signature, sign = self.signer.current, self.signer.for_later()
        catalog = self._context.catalog
        (step, raw), (supplier, copies) = both

        def still_new() -> list[Declaration]:
            if (taken := self._known(supplier)) and not taken.supplies:
                raise Conflict(f"{step.spec.name} needs the name {taken.name}, which is taken")
            new = [(record, tasks) for record, tasks in both if not self._known(record)]
            for record, tasks in new:
                self._check(record, tasks, is_supplier=record is supplier)
            return new

        def reviewed(refusal: CarouselError | None) -> None:
            try:
                if (new := still_new()) and refusal:
                    raise refusal
                self.signer.admit(signature)
            except CarouselError as error:
                self._context.ready.replies.append((request, error))
                return
            for record, tasks in new:
                self._accept(record, tasks, signature if record is step else None)
            if new:
                sign()
            outcome = (_accepted if new else _repeated)(catalog.campaign(step.spec.name))
            claimant = step if raw.count else supplier
            self.answer_when_settled(request, catalog.campaign(claimant.spec.name), outcome)

        def review_supplier(refusal: CarouselError | None) -> None:
            if refusal:
                reviewed(refusal)
            else:
                self._review(supplier, copies, reviewed)

        self._known(step)  # its refusal says more than that of its supplier
        still_new()
        self._review(step, raw, review_supplier)

    def try_out(self, request: int, record: r.Declared, tasks: TaskBatch) -> None:
        def reviewed(refusal: CarouselError | None) -> None:
            answer = refusal or Outcome(changed=False, message="")
            self._context.ready.replies.append((request, answer))

        self._check(record, tasks)
        self._scheduler.review(record.spec, tasks, reviewed)

    def _accept(
        self, record: r.Declared, tasks: TaskBatch, signature: Signature | None
    ) -> Campaign:
        context, campaigns = self._context, self._context.catalog.campaigns
        record.at, record.strict_braces = context.now, True
        if record.parent is None:
            record.needs_output = not record.spec.allow_empty_output
        else:
            record.needs_output = campaigns[record.parent].facts.declared.needs_output
        record.enclosed = tasks.enclosed
        context.catalog.attach(record.blob, tasks)
        context.record(record)
        if signature and signature.person and record.parent is None:
            context.record(r.OwnerChanged(context.now, campaigns[-1].id, signature.person))
        return campaigns[-1]

    def answer_when_settled(
        self, request: int, campaign: Campaign, outcome: Outcome, called: str = "it"
    ) -> None:
        """Hold the answer until the campaign's claims bind every node, or it is known to wait."""
        until = self._context.now + self._context.durations.start_wait_s
        self._waiters.append(_Waiter(request, campaign, outcome, until, called))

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
                    waiter.outcome.message += (
                        f"; {waiter.called} is queued, with no claims until there is room"
                    )
                elif waiter.campaign.active and is_in_part(waiter.campaign):
                    waiter.outcome.message += (
                        "; the tasks that no step waits for are queued, with no claims until "
                        "there is room"
                    )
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
        if campaign := self._known(record):
            self.answer_when_settled(request, campaign, _repeated(campaign))
        return campaign is not None

    def _known(self, record: r.Declared) -> Campaign | None:
        """The campaign, if this repeats its submission. Any other use of its name is refused."""
        catalog, name = self._context.catalog, record.spec.name
        if name not in catalog.campaign_ids:
            return None
        campaign = catalog.campaign(name)
        known = campaign.facts.declared
        # The patterns of an open campaign may match more files by now.
        same_tasks = known.patterns == record.patterns and (
            known.patterns or known.blob == record.blob
        )
        if known.spec != record.spec or not same_tasks:
            what = "settings" if same_tasks else "tasks"
            advice = "use a new name"
            if same_tasks and replace(known.spec, sent=record.spec.sent) == record.spec:
                what, advice = "sent files", f"{advice}, or `carousel amend {name} --send FILE`"
            raise Conflict(f"a campaign named {name!r} exists with other {what}: {advice}")
        if campaign.facts.phase == r.Phase.CANCELLED:
            raise Conflict(f"{name} was submitted before and cancelled: use a new name")
        return campaign

    def _check(self, record: r.Declared, tasks: TaskBatch, is_supplier: bool = False) -> None:
        name, catalog = record.spec.name, self._context.catalog
        if name in self._reserved:
            raise Conflict(f"a redo is taking the name {name!r}: use a new one")
        if (user := catalog.step_supplied_by(name)) and not is_supplier:
            raise Conflict(f"the name {name!r} is kept for the shared files of {user.name}")
        settings.check(record.spec, self._context.settings.pools)
        if reading := record.spec.outputs_of:
            self._check_parent(record.spec.name, reading.campaign)
        elif not tasks.count:
            raise BadInput(f"{record.spec.name} has no tasks")

    def _check_parent(self, name: str, wanted: str) -> None:
        """A parent must exist first, so the only cycle to refuse is that of one campaign."""
        catalog = self._context.catalog
        if wanted == name:
            raise BadInput(f"{name} cannot read its own outputs")
        if wanted not in catalog.campaign_ids:
            close = catalog.names_like(wanted)
            hint = f"is it {close[0]}?" if close else "submit that first"
            raise BadInput(
                f"there is no campaign {wanted!r} whose outputs {name} could read: {hint}"
            )
        parent = catalog.campaign(wanted)
        if parent is not parent.root:
            raise BadInput(
                f"{wanted} is a redo: read the outputs of {parent.root.name}, which include its"
            )
        if parent.supplies:
            raise BadInput(f"{wanted} only copies a step's shared files: list those in `shared`")
        made = any(member.facts.counts[r.TaskState.COMMITTED] for member in parent.family)
        if not made and all(member.ended for member in parent.family):
            raise BadInput(f"{wanted} has ended with no output for {name} to read")


def _repeated(campaign: Campaign) -> Outcome:
    message = f"{campaign.name} was submitted before, with the same content"
    return Outcome(changed=False, message=message, tasks=campaign.tasks.count)


def _accepted(campaign: Campaign) -> Outcome:
    message = f"{campaign.name} is accepted, with {count(campaign.tasks.count, 'task')}"
    if campaign.step:
        message = _accepted_step(campaign, campaign.step.parent)
    return Outcome(changed=True, message=message, tasks=campaign.tasks.count)


def _accepted_step(step: Campaign, parent: Campaign) -> str:
    name = step.name
    message = f"{name} is accepted, and forms its tasks from the outputs of {parent.name}"
    if step.reads_tape:
        tasks = count(step.tasks.count, "task")
        message = f"{name} is accepted, with {tasks} on the inputs and outputs of {parent.name}"
        if made := sum(member.facts.counts[r.TaskState.COMMITTED] for member in parent.family):
            message += (
                f", which has committed {count(made, 'task')} already, whose inputs are read again"
            )
        if not (parent.active or parent.ended):
            message += f"; those that wait for {parent.name} have no claims until that has"
    dropped = np.uint8(r.TaskFlag.DROPPED)
    gone = sum(
        np.count_nonzero((member.flags & dropped > 0) & (member.state == r.TaskState.COMMITTED))
        for member in parent.family
    )
    return message + (
        f". {gone:,} of those are no longer on the nodes, and the tasks that need them are held "
        f"until `carousel redo {name} --name NEW --missing-inputs` makes them again"
    ) * bool(gone)
