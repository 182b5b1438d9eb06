"""Whatever adds claims: new and resumed campaigns, from their review to their acknowledgement."""

from collections.abc import Callable, Collection, Iterator, Mapping
from dataclasses import dataclass, field
from functools import partial

import numpy as np
from msgspec.structs import replace

from carousel.common.units import count
from carousel.core.campaigns import settings
from carousel.core.campaigns.signer import Signature, Signer
from carousel.core.catalog import records as r
from carousel.core.catalog.bulk import TaskBatch
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.claims import unfinished_supplier
from carousel.core.catalog.ties import raw_steps_from
from carousel.core.context import Context, Scheduling
from carousel.core.recall.campaign_admission import is_in_part
from carousel.errors import BadInput, CarouselError, Conflict
from carousel.protocol.commands import Outcome

# Of one chain, with the rounds of its reductions: a pairwise one takes up to 31. What a step shows
# and decides depends on all those before it.
MAX_STEPS = 64

Declaration = tuple[r.Declared, TaskBatch]


@dataclass(slots=True)
class Candidate:
    """A campaign that is being submitted."""

    record: r.Declared
    tasks: TaskBatch
    supplier: Declaration | None = None  # of a step with shared files
    outcome: Outcome = field(default_factory=lambda: Outcome(changed=False, message=""))

    @property
    def declarations(self) -> list[Declaration]:
        return [(self.record, self.tasks), *filter(None, [self.supplier])]

    @property
    def claimant(self) -> str:
        """Name the campaign whose claims the answer waits for."""
        supplied = None if self.tasks.count else self.supplier
        return (supplied[0] if supplied else self.record).spec.name


@dataclass(slots=True)
class _Waiter:
    request: int
    outcomes: list[tuple[Campaign, Outcome]]  # the last is the request's reply
    until: float
    called: str  # in the outcomes' messages


class Intake:
    def __init__(self, context: Context, scheduler: Scheduling) -> None:
        self._context, self._scheduler = context, scheduler
        self.signer = Signer(context)
        self._waiters: list[_Waiter] = []
        self._awaiting_steps: list[tuple[Campaign, Callable[[], None], float]] = []  # until when
        self._reserved: set[str] = set()  # the names of redos that are between two turns
        self._held_back: set[int] = set()  # campaigns that await others submitted with them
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

    def declare_together(self, request: int, candidates: list[Candidate]) -> None:
        """Accept all in one batch, or none, and fill in their outcomes.

        Those that are let in first run no task while the answer waits for the claims of the others.
        Otherwise they could release a file that the others read too.
        """
        signature, catalog = self.signer.current, self._context.catalog
        unreviewed = self._still_new(candidates)

        def review(refusal: CarouselError | None) -> None:
            if unreviewed and not refusal:
                self._review(*unreviewed.pop(0), review)
                return
            try:
                if (new := self._still_new(candidates)) and refusal:
                    raise refusal
                self.signer.admit(signature)  # the reviews may have taken long
            except CarouselError as error:
                self._context.ready.replies.append((request, error))
                return
            self._accept_together(candidates, {record.spec.name for record, _ in new}, signature)
            outcomes = [(catalog.campaign(each.claimant), each.outcome) for each in candidates]
            if len(outcomes) > 1:
                self._held_back.update(campaign.id for campaign, _ in outcomes)
            self._await_claims(request, outcomes)

        review(None)

    def _still_new(self, candidates: list[Candidate]) -> list[Declaration]:
        """Return what the catalog lacks of these, or raise if any would be refused."""
        new: list[Declaration] = []
        names, parents = set[str](), dict[str, int]()
        for candidate in candidates:
            for record, tasks in candidate.declarations:
                name, is_supplier = record.spec.name, record is not candidate.record
                if name in names:
                    raise BadInput(f"two of these campaigns need the name {name!r}")
                names.add(name)
                if not (known := self._known(record)):
                    self._check(record, tasks, is_supplier, parents)
                    new.append((record, tasks))
                    if not is_supplier:
                        parents[name] = self._place_in_chain(record, parents)
                elif is_supplier and not known.supplies:
                    step = candidate.record.spec.name
                    raise Conflict(f"{step} needs the name {name}, which is taken")
        return new

    def _accept_together(
        self, candidates: list[Candidate], new: set[str], signature: Signature | None
    ) -> None:
        for candidate in candidates:
            own = [each for each in candidate.declarations if each[0].spec.name in new]
            for record, tasks in own:
                self._accept(record, tasks, signature if record is candidate.record else None)
            campaign = self._context.catalog.campaign(candidate.record.spec.name)
            candidate.outcome = _accepted(campaign, new) if own else _repeated(campaign)
            if own:
                self.signer.sign_submission(signature, campaign.name)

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
        record.at = context.now
        record.strict_braces = record.shares_once = record.strict_inputs = True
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
        self._await_claims(request, [(campaign, outcome)], called)

    def _await_claims(
        self, request: int, outcomes: list[tuple[Campaign, Outcome]], called: str = "it"
    ) -> None:
        until = self._context.now + self._context.durations.start_wait_s
        self._waiters.append(_Waiter(request, outcomes, until, called))

    def when_claims_bind(self, campaign: Campaign, then: Callable[[], None]) -> None:
        """Call `then` once no delete from before the campaign's new claims can take its files.
        Those include the claims of its steps with `with_raw`, unless they are known to wait.
        """
        if raw_steps_from(campaign):
            until = self._context.now + self._context.durations.start_wait_s
            self._awaiting_steps.append((campaign, then, until))
            self._context.wake(self._context.now)
        else:
            self._fence(campaign, then)

    def _fence(self, campaign: Campaign, then: Callable[[], None]) -> None:
        claimants = campaign, *raw_steps_from(campaign)
        nodes = {node for it in claimants for node in self._scheduler.deleting_for(it.id)}
        self._context.fence(then, f"the campaign {campaign.name}", nodes)

    def _await_steps(self) -> None:
        context, waits, self._awaiting_steps = self._context, self._awaiting_steps, []
        behind = set(self._scheduler.steps_behind() if waits else ())
        for campaign, then, until in waits:
            if context.now < until and not behind.isdisjoint(raw_steps_from(campaign)):
                self._awaiting_steps.append((campaign, then, until))
                context.wake(until)
            else:
                self._fence(campaign, then)
                context.wake(context.now)

    def reply(self, request: int, campaign: Campaign, outcome: Outcome) -> None:
        """Answer a command that gave the campaign claims."""
        self._name_queued_steps(campaign, outcome)
        self._context.ready.replies.append((request, outcome))

    def _name_queued_steps(self, campaign: Campaign, outcome: Outcome) -> None:
        for step in raw_steps_from(campaign):
            news = f"; tasks of {step.name} are queued, with no claims until there is room"
            if step.active and self._scheduler.has_queued_tasks(step.id):
                outcome.message += news * (news not in outcome.message)

    def applied(self, record: r.Record) -> None:
        if isinstance(record, r.PhaseChanged | r.RevisionWithdrawn):  # each may move the floor
            campaign = self._context.catalog.campaigns[record.campaign]
            if campaign.active and not campaign.facts.settled:
                self._settle_after_barrier(campaign)

    def answer(self) -> None:
        self._await_steps()
        context, waiters, self._waiters = self._context, self._waiters, []
        for waiter in waiters:
            campaigns = [campaign for campaign, _ in waiter.outcomes]
            queued = [each for each in waiter.outcomes if each[0].facts.phase == r.Phase.QUEUED]
            if any(self._may_start_in_time(waiter, campaign) for campaign, _ in queued):
                context.wake(waiter.until)
                self._waiters.append(waiter)
                continue
            if len(campaigns) > 1:
                self._let_run(campaigns)
            if any(campaign.active and not campaign.facts.settled for campaign in campaigns):
                self._waiters.append(waiter)
                continue
            for campaign, outcome in waiter.outcomes:
                outcome.message += _what_is_queued(campaign, waiter.called)
                self._name_queued_steps(campaign, outcome)
            context.ready.replies.append((waiter.request, waiter.outcomes[-1][1]))

    def _let_run(self, campaigns: list[Campaign]) -> None:
        for campaign in campaigns:
            if campaign.id in self._held_back:
                self._held_back.remove(campaign.id)
                if campaign.active and not campaign.facts.settled:
                    self._settle_after_barrier(campaign)
                    self._context.wake(self._context.now)

    def _may_start_in_time(self, waiter: _Waiter, campaign: Campaign) -> bool:
        """While a fence holds things up, the time does not run. Nor does it while the leader works
        out the plan of one of several, since the others would then release files that it reads.
        """
        context = self._context
        is_weighed = len(waiter.outcomes) > 1 and self._scheduler.is_being_weighed(campaign.id)
        if is_weighed or any(wait.fence for node in context.nodes for wait in node.waits.values()):
            waiter.until = context.now + context.durations.start_wait_s
        return context.now < waiter.until and not self._scheduler.crowded_out(campaign.id)

    def _settle_after_barrier(self, campaign: Campaign) -> None:
        # An id that is spent makes the next change of phase raise the floor past this one.
        self._context.new_id()
        self.when_claims_bind(campaign, partial(self._settle, campaign, campaign.facts.floor))

    def _settle(self, campaign: Campaign, floor: int) -> None:
        if campaign.id in self._held_back:
            return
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
            known.patterns or (known.blob, known.skipped_blob) == (record.blob, record.skipped_blob)
        )
        if known.spec != record.spec or not same_tasks:
            what = "settings" if same_tasks else "tasks"
            advice = "use a new name"
            if same_tasks and replace(known.spec, sent=record.spec.sent) == record.spec:
                what, advice = "sent files", f"{advice}, or `carousel amend {name} --send FILE`"
            raise Conflict(f"a campaign named {name!r} exists with other {what}: {advice}")
        if campaign.facts.phase == r.Phase.CANCELLED:
            raise Conflict(f"{name} was submitted before and cancelled: use a new name")
        if record.first and not campaign.facts.on_trial:
            raise Conflict(f"{name} is past any trial: leave out --first, or use a new name")
        if campaign.facts.on_trial and not record.first:
            raise Conflict(f"{name} is on trial: give --first again, or `carousel approve {name}`")
        return campaign

    def _check(
        self,
        record: r.Declared,
        tasks: TaskBatch,
        is_supplier: bool = False,
        parents: Mapping[str, int] = {},
    ) -> None:
        """Raise if it cannot be accepted. The `parents` will be accepted just before it, at these
        places in their chains.
        """
        name, catalog = record.spec.name, self._context.catalog
        if name in self._reserved:
            raise Conflict(f"a redo is taking the name {name!r}: use a new one")
        if (user := catalog.step_supplied_by(name)) and not is_supplier:
            raise Conflict(f"the name {name!r} is kept for the shared files of {user.name}")
        settings.check(record.spec, self._context.settings.pools)
        if reading := record.spec.outputs_of:
            if reading.campaign not in parents:
                self._check_parent(record.spec.name, reading.campaign)
            if self._place_in_chain(record, parents) > MAX_STEPS:
                raise BadInput(
                    f"{name} would make a chain of more than {MAX_STEPS} steps, counting the "
                    "rounds of reductions: let each step do several stages of the work"
                )
        elif not tasks.count:
            raise BadInput(f"{record.spec.name} has no tasks")

    def _place_in_chain(self, record: r.Declared, parents: Mapping[str, int]) -> int:
        """Count the steps from the campaign that reads tape up to this one, or past the limit."""
        if not (reading := record.spec.outputs_of):
            return 0
        if reading.campaign in parents:
            return parents[reading.campaign] + 1
        campaign, place = self._context.catalog.campaign(reading.campaign), 1
        while campaign.step and place <= MAX_STEPS:
            campaign, place = campaign.step.parent, place + 1
        return place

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


def _what_is_queued(campaign: Campaign, called: str) -> str:
    if campaign.facts.phase == r.Phase.QUEUED:
        supplier = unfinished_supplier(campaign)
        when = f"{supplier.name} has ended" if supplier else "there is room"
        return f"; {called} is queued, with no claims until {when}"
    if campaign.active and is_in_part(campaign):
        return "; the tasks that no step waits for are queued, with no claims until there is room"
    return ""


def _repeated(campaign: Campaign) -> Outcome:
    message = f"{campaign.name} was submitted before, with the same content"
    return Outcome(changed=False, message=message, tasks=campaign.tasks.count)


def _accepted(campaign: Campaign, together_with: Collection[str] = ()) -> Outcome:
    message = f"{campaign.name} is accepted, with {count(campaign.tasks.count, 'task')}"
    if first := campaign.facts.declared.first:
        message += f", of which {len(r.unpack(first)):,} run before approval"
    if campaign.step:
        message = _accepted_step(campaign, campaign.step.parent, together_with)
    return Outcome(changed=True, message=message, tasks=campaign.tasks.count)


def _accepted_step(step: Campaign, parent: Campaign, together_with: Collection[str]) -> str:
    name = step.name
    message = f"{name} is accepted, and forms its tasks from the outputs of {parent.name}"
    if step.reads_tape:
        tasks = count(step.tasks.count, "task")
        message = f"{name} is accepted, with {tasks} on the inputs and outputs of {parent.name}"
        if made := sum(member.facts.counts[r.TaskState.COMMITTED] for member in parent.family):
            message += (
                f", which has committed {count(made, 'task')} already, whose inputs are read again"
            )
        if not (parent.active or parent.ended or parent.name in together_with):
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
