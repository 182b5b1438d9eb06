"""`redo`: supersede outputs, and run their tasks again as a linked campaign.

A campaign and its redos are a family, whose first member is its root. They share their tasks' names
and one numbering of revisions. At any time one member at most stands for a task: it has the task's
valid output, or may yet commit it.

A redo by revision has two steps. `withdraw` closes the revision, so that the set of its outputs
cannot grow. The caller then builds their task list off the loop, and `declare` supersedes them.

A step needs no linked campaign, since it has no tape to plan: it runs its tasks again in place.
"""

import shlex
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from carousel.core.campaigns.intake import Intake
from carousel.core.catalog import records as r
from carousel.core.catalog.account import REDO_PATIENCE_S
from carousel.core.catalog.bulk import TaskBatch
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.files import parts_of
from carousel.core.catalog.records import Phase, TaskFlag, TaskState
from carousel.core.context import Context, Scheduling
from carousel.core.outputs.redirect import destination_of_redo, redo_warning
from carousel.core.steps import cascade
from carousel.errors import BadInput, Conflict
from carousel.protocol.commands import Outcome, Redo
from carousel.units import count, size

Tasks = NDArray[np.int32]
Named = Mapping[int, Tasks]  # by campaign: its ids of the tasks that a command names


@dataclass(slots=True)
class Part:
    """The tasks that a redo takes over from one member. Its task list is the parts in turn."""

    campaign: int
    tasks: Tasks
    keys: Tasks  # the same tasks' rows in the root
    in_place: bool  # the member is a step, which runs them again itself
    output_bytes: int = 0  # of their outputs; only the ledger knows

    @classmethod
    def of(cls, member: Campaign, tasks: NDArray[np.integer]) -> "Part":
        rows = tasks.astype(np.int32)
        return cls(member.id, rows, member.root.versions.keys(member, rows), bool(member.step))


def revision_for(campaign: Campaign, command: list[str], above: int) -> int:
    """The number under which a member of this family runs `command` from now on."""
    for member in _numbered_alike(campaign):
        same = member.facts.commands[-1] == command and member.spec.env == campaign.spec.env
        if same and member.revision > above:
            return member.revision
    return max(member.revision for member in campaign.family) + 1


def _numbered_alike(campaign: Campaign) -> list[Campaign]:
    """A redo that was stored with no `first_revision` counts its own revisions from 1."""

    def alike(member: Campaign) -> bool:
        return member is member.root or member.facts.declared.first_revision is not None

    return list(filter(alike, campaign.family)) if alike(campaign) else [campaign]


def _left_undone(member: Campaign, tasks: Tasks | slice) -> NDArray[np.bool_]:
    """Tasks that a cancelled redo never committed, and that no later one has taken over."""
    cancelled = member is not member.root and member.facts.phase == Phase.CANCELLED
    free = member.flags[tasks] & np.uint8(TaskFlag.HANDED_ON) == 0
    return np.asarray((member.state[tasks] < TaskState.COMMITTED) & free & cancelled)


def _made(member: Campaign, tasks: Tasks) -> NDArray[np.bool_]:
    states = [member.state.take(part) for part in parts_of(tasks)]
    return np.asarray(np.concatenate([member.state[:0], *states]) == TaskState.COMMITTED)


def _open_to_redo(member: Campaign, tasks: Tasks) -> NDArray[np.bool_]:
    made = _made(member, tasks)
    return np.asarray(made if made.all() else made | _left_undone(member, tasks))


class Redos:
    def __init__(self, context: Context, scheduler: Scheduling, intake: Intake) -> None:
        self._scheduler = scheduler
        self._context, self._catalog, self._intake = context, context.catalog, intake

    def repeat(self, redo: Redo, named: Named | None) -> Outcome | None:
        """The answer, if this was done before. Any other use of the name is refused."""
        if (redo.revision is not None) + (named is not None) + redo.missing_inputs != 1:
            raise BadInput("name either a revision or some tasks to redo")
        parent = self._catalog.campaign(redo.campaign)
        if parent.step:
            return self._repeat_in_place(parent, redo, named)
        if redo.missing_inputs:
            raise BadInput(f"{parent.name} reads tape: only a step can lack another's outputs")
        if redo.name not in self._catalog.campaign_ids:
            return None
        known = self._catalog.campaign(redo.name)
        declared = known.facts.declared
        same = declared.parent == parent.id and redo.command in (None, known.spec.command)
        if named is not None:
            asked = len(named[parent.root.id])
            same &= asked == len(named.get(known.id, ()))
            same &= asked == known.tasks.count or bool(parent.root.readers)  # who may need more
        elif declared.first_revision is not None:
            same &= declared.redone_revision == redo.revision
        if not same:
            raise Conflict(
                f"a campaign named {redo.name!r} exists with other content: use a new name"
            )
        if known.facts.phase == Phase.CANCELLED:
            raise Conflict(f"{redo.name} was cancelled: redo what it left under a new name")
        message = f"{redo.name} redoes {count(known.tasks.count, 'task')} of {parent.name} already"
        return Outcome(changed=False, message=message, tasks=known.tasks.count)

    def _repeat_in_place(self, step: Campaign, redo: Redo, named: Named | None) -> Outcome | None:
        done = next((x for x in step.facts.redone_as if x.name == redo.name), None)
        if done is None and redo.name not in self._catalog.campaign_ids:
            return None
        count_differs = done and named is not None and done.tasks != len(named[step.id])
        if done is None or done.revision != redo.revision or count_differs:
            raise Conflict(f"the name {redo.name!r} has been used otherwise: use a new one")
        message = f"{step.name} has been redone as {redo.name} already"
        return Outcome(changed=False, message=message, tasks=done.tasks)

    def in_production(self, redo: Redo) -> bool:
        """If so, `select` reads columns that grow, and must not run on another thread."""
        root = self._catalog.campaign(redo.campaign).root
        return bool(root.step or root.readers or root.supplies)

    def select(self, redo: Redo, named: Named | None) -> list[Part]:
        """What the redo would take over now, in the whole production. It may be nothing."""
        if not self.in_production(redo):
            return self._select_own(self._catalog.campaign(redo.campaign), redo, named)
        return [part for part in self.select_in_turns(redo, named) if part]

    def select_in_turns(self, redo: Redo, named: Named | None) -> Iterator[Part | None]:
        """`select` in a production. After each item the loop may see to other things."""
        parent = self._catalog.campaign(redo.campaign)
        if redo.missing_inputs:
            keys = parent.versions.keys(
                parent, np.flatnonzero(parent.state == TaskState.UNREADABLE)
            )
            seeds = list(cascade.missing_inputs(self._context, parent, keys))
        else:
            seeds = self._seeds(self._select_own(parent, redo, named))
        if parent.step and redo.revision is not None:
            yield None
            rows = np.flatnonzero(parent.state <= TaskState.UNREADABLE)
            seeds.append((parent, cascade.reopened(parent, parent.versions.keys(parent, rows))))
        marks: cascade.Marks = {}
        # One linked campaign cannot read tape for two families.
        search = cascade.reach(self._context, seeds, marks, to_tape=not parent.root.supplies)
        yield from cascade.in_turns(search)
        for root, marked in marks.items():
            for member, _, rows in root.versions.locate(np.flatnonzero(marked)):
                yield None
                yield Part.of(member, np.sort(rows, kind="stable"))

    def _seeds(self, parts: Sequence[Part]) -> list[tuple[Campaign, Tasks]]:
        return [(self._catalog.campaigns[part.campaign].root, part.keys) for part in parts]

    def _select_own(self, parent: Campaign, redo: Redo, named: Named | None) -> list[Part]:
        if redo.revision is None:
            return _select_named(parent, named or {})
        parts = []
        for member in _running(parent, redo.revision, with_its_redos=True):
            chosen = member.made_by(redo.revision)
            if member.facts.declared.redone_revision == redo.revision:
                chosen |= _left_undone(member, slice(None))
            if chosen.any():
                parts.append(Part.of(member, np.flatnonzero(chosen)))
        return parts

    def withdraw(self, redo: Redo) -> Outcome:
        """No attempt of the revision can win from now on. Whoever still runs it gets a new one."""
        context, parent = self._context, self._catalog.campaign(redo.campaign)
        revision, command = redo.revision, redo.command or parent.facts.commands[-1]
        if self.in_production(redo) and not redo.dry_run:
            self._scheduler.spare_outputs(cascade.source_of(parent), context.now + REDO_PATIENCE_S)
        if revision is None:
            return Outcome(changed=False, message="nothing to change")
        members = [m for m in _running(parent, revision) if revision not in m.facts.withdrawn]
        if not redo.dry_run:
            self._intake.require_room()
            for member in members:
                if member.revision == revision:
                    number = revision_for(member, command, above=revision)
                    floor = context.next_id
                    context.record(r.Amended(context.now, member.id, None, command, floor, number))
                floor = member.facts.revision_floors[member.revisions.index(revision)]
                context.record(r.RevisionWithdrawn(context.now, member.id, revision, floor))
        return Outcome(changed=bool(members), message=_withdrawal(redo, members))

    def forecast(self, redo: Redo, parts: Sequence[Part]) -> Outcome:
        """For a dry run."""
        files, campaigns = self._catalog.files, self._catalog.campaigns
        wanted = np.zeros(len(files), np.bool_)
        outputs = tasks = delivered = 0
        named = self._catalog.campaign(redo.campaign)
        for part in parts:
            member = campaigns[part.campaign]
            if not part.in_place:
                wanted[member.tasks.inputs_of(part.tasks)] = True
            if member.root is not named.root:
                continue
            outputs += int(np.count_nonzero(member.state[part.tasks] == TaskState.COMMITTED))
            tasks += len(part.tasks)
            flags = member.flags[part.tasks] & np.uint8(TaskFlag.DELIVERED)
            delivered += int(np.count_nonzero(flags))
        cartridges = np.count_nonzero(np.bincount(files.cartridge[wanted]))
        undone = f", take over {count(tasks - outputs, 'task')} of a cancelled redo"
        message = (
            f"{redo.name} would supersede {count(outputs, 'output')} of {redo.campaign}"
            f"{undone * (tasks > outputs)}, and read {size(int(files.size[wanted].sum()))} in "
            f"{count(int(wanted.sum()), 'file')} from {count(int(cartridges), 'cartridge')}"
        )
        parent = self._catalog.campaign(redo.campaign)
        command = redo.command or parent.facts.commands[-1]
        message += self._elsewhere(named, parts)
        message += f". It would run `{shlex.join(command)}`"
        if redo.command is None and redo.revision == parent.revision:
            message += f", as revision {redo.revision} did"
        message += redo_warning(parent, redo, delivered)
        return Outcome(changed=True, message=message, tasks=tasks)

    def _elsewhere(self, named: Campaign, parts: Sequence[Part]) -> str:
        counts: Counter[str] = Counter()
        for part in parts:
            if (root := self._catalog.campaigns[part.campaign].root) is not named.root:
                counts[root.name] += len(part.tasks)
        others = " and ".join(f"{count(n, 'output')} of {name}" for name, n in counts.items())
        return f". With them go {others}" * bool(counts)

    def in_place(self, request: int, redo: Redo, parts: Sequence[Part]) -> None:
        """For a redo that has no task to read from tape."""
        named = self._catalog.campaign(redo.campaign)
        tasks = sum(len(part.tasks) for part in parts if part.campaign == named.id)
        message = f"{named.name} runs {count(tasks, 'task')} again{self._elsewhere(named, parts)}"

        def supersede() -> Iterator[None]:
            yield from self._supersede_steps(redo, parts)
            self._record_step_redone(redo, parts)
            outcome = Outcome(changed=True, message=message, tasks=tasks)
            self._context.ready.replies.append((request, outcome))

        self._context.in_turns(supersede())

    def _supersede_steps(self, redo: Redo, parts: Sequence[Part]) -> Iterator[None]:
        """The steps may start tasks again after the turn in which this ends."""
        context, named = self._context, self._catalog.campaign(redo.campaign)
        source = cascade.source_of(named)

        def replacing(step: Campaign) -> None:
            if (destination := destination_of_redo(step, redo)) != step.destination:
                context.record(r.DestinationChanged(context.now, step.id, destination))

        if named.step and redo.command and redo.command != named.facts.commands[-1]:
            context.record(r.Amended(context.now, named.id, None, redo.command, context.next_id))
        with self._scheduler.steps_halted(source):
            work = cascade.supersede(context, self._seeds(parts), redo.name, replacing)
            yield from cascade.in_turns(work)
        self._scheduler.spare_outputs(source, context.now)

    def _record_step_redone(self, redo: Redo, parts: Sequence[Part]) -> None:
        context, named = self._context, self._catalog.campaign(redo.campaign)
        if named.step:
            own = sum(len(part.tasks) for part in parts if part.campaign == named.id)
            tasks = own if redo.tasks is None else len(set(redo.tasks))
            context.record(r.StepRedone(context.now, named.id, redo.name, redo.revision, tasks))

    def declare(
        self, request: int, redo: Redo, parts: Sequence[Part], blob: str, batch: TaskBatch
    ) -> None:
        """`batch` has the tasks of those parts that are not redone in place."""
        context, campaigns = self._context, self._catalog.campaigns
        named = self._catalog.campaign(redo.campaign)
        parent, listed = named, [part for part in parts if not part.in_place]
        own_command, revision = redo.command, redo.revision
        if named.step:  # its inputs are made again, as they are made now
            parent, own_command, revision = cascade.source_of(named), None, None
        record = r.Declared(context.now, parent.spec, blob, parent=parent.id)
        record.redone_revision = revision

        def follow_parent() -> None:
            command = own_command or parent.facts.commands[-1]
            priority = parent.facts.priority
            destination = destination_of_redo(parent, redo)
            spec = replace(parent.spec, priority=priority, destination=destination)
            record.spec = replace(spec, name=redo.name, command=command)
            like = parent if parent in _numbered_alike(parent.root) else parent.root
            record.first_revision = revision_for(like, command, above=0)

        def require_untaken() -> None:
            if not all(_open_to_redo(campaigns[p.campaign], p.tasks).all() for p in listed):
                raise Conflict(f"another redo has just taken some of these tasks of {parent.name}")

        def supersede() -> Iterator[None]:
            require_untaken()
            if self.in_production(redo):
                members = len(parent.family)
                yield from self._supersede_steps(redo, parts)
                if len(parent.family) > members:
                    require_untaken()
                self._record_step_redone(redo, parts)
            follow_parent()  # its command may have been withdrawn during the review
            for part in listed:
                self._take_over(campaigns[part.campaign], part, redo.name)

        follow_parent()
        self._intake.declare(request, record, batch, supersede)

    def _take_over(self, member: Campaign, part: Part, by: str) -> None:
        context = self._context
        made = _made(member, part.tasks)
        if made.any():
            tasks = r.pack(part.tasks if made.all() else part.tasks[made])
            state = TaskState.SUPERSEDED
            context.record(
                r.TasksChanged(
                    context.now, member.id, tasks, state, 0, f"redone by {by}", part.output_bytes
                )
            )
        if not made.all():
            tasks = r.pack(part.tasks[~made])
            context.record(r.OutputsFlagged(context.now, member.id, tasks, TaskFlag.HANDED_ON))


def _running(parent: Campaign, revision: int, with_its_redos: bool = False) -> list[Campaign]:
    """The members that run or ran a revision, and perhaps those that were to redo it."""
    alike = _numbered_alike(parent)
    members = [member for member in alike if revision in member.revisions]
    if not members or (parent is not parent.root and parent not in members):
        known = ", ".join(map(str, parent.revisions))
        raise Conflict(f"{parent.name} has no revision {revision}: it has run {known}")
    if parent is not parent.root and len(members) > 1:
        others = ", ".join(member.name for member in members if member is not parent)
        raise Conflict(
            f"revision {revision} is also that of {others}: to supersede all that it made, redo "
            f"{parent.root.name}; or else name tasks"
        )
    if with_its_redos:
        return [
            member
            for member in parent.family
            if member in members or member.facts.declared.redone_revision == revision
        ]
    return members


def _withdrawal(redo: Redo, members: list[Campaign]) -> str:
    if not any(member.unfinished for member in members):
        return f"revision {redo.revision} is withdrawn"
    return f"revision {redo.revision} is withdrawn, and tasks that run it start again without it"


def _select_named(parent: Campaign, named: Named) -> list[Part]:
    """Each task is taken from whichever member stands for it now."""
    parts = []
    for member in parent.family:
        tasks = named.get(member.id)
        if tasks is not None and len(tasks := tasks[_open_to_redo(member, tasks)]):
            parts.append(Part.of(member, np.sort(tasks)))
    wanted = len(named[parent.root.id])
    if not wanted:
        raise Conflict(f"{parent.name} has no such outputs to redo")
    if missing := wanted - sum(len(part.tasks) for part in parts):
        raise Conflict(
            f"{missing:,} of these tasks of {parent.name} have no output to supersede: they have "
            "yet to commit, or were given up"
        )
    return parts
