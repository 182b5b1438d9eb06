"""`redo`: supersede outputs, and run their tasks again as a linked campaign.

A campaign and its redos are a family, whose first member is its root. They share their tasks' names
and one numbering of revisions. At any time one member at most stands for a task: it has the task's
valid output, or may yet commit it.

All refusals come first, from `review` and `Intake.try_out`, which change nothing.

A redo by revision then has two steps. `withdraw` closes the revision, so that its set of outputs
cannot grow. The caller builds their task list off the loop, and `declare` supersedes them. Until
then the redo is `unfinished`, and any leader takes it up.

A step needs no linked campaign, since it has no tape to plan: it runs its tasks again in place.
"""

import itertools
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from functools import partial
from hashlib import sha256

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from carousel.common.units import count, duration, size
from carousel.core.campaigns import reach, revisions
from carousel.core.campaigns.intake import Intake
from carousel.core.campaigns.reach import DeadEnd, Part, Tasks
from carousel.core.campaigns.settings import only_copies
from carousel.core.catalog import records as r
from carousel.core.catalog.account import REDO_PATIENCE_S
from carousel.core.catalog.bulk import TaskBatch
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.claims import lacking
from carousel.core.catalog.files import parts_of
from carousel.core.catalog.records import Phase, TaskFlag, TaskState
from carousel.core.catalog.steps import NONE
from carousel.core.catalog.ties import head_of, raw_steps_from
from carousel.core.context import Context, Scheduling
from carousel.core.outputs.delivery.redirect import among_its_roots, redo_warning
from carousel.core.steps import cascade, raw
from carousel.core.steps.shared_files import only_gone, outdated
from carousel.errors import BadInput, Conflict
from carousel.protocol import shell
from carousel.protocol.commands import SUPPLY, CampaignSpec, Outcome, Redo

Named = Mapping[int, Tasks]  # by campaign: its ids of the tasks that a command names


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
        same &= all(
            x.name != redo.name for c in self._catalog.unsealed() for x in c.facts.redone_as
        )
        same &= declared.redo_digest in (b"", _digest(redo))
        if named is not None:
            asked = len(named[parent.root.id])
            same &= declared.redone_revision is None and asked == len(named.get(known.id, ()))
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
        if done is None or not _is_repeat(step, done, redo, named):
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
            seeds: list[tuple[Campaign, Tasks]] = []
            for seed in self._missing_inputs(parent):
                seeds.append(seed)
                yield None
            yield from self._reached(seeds, [], head_of(parent))
            return
        taken_up = self._to_take_up(parent, named)
        seeds = self._seeds(own := self._select_own(parent, redo, named, len(taken_up)))
        if self._only_recopies(redo, own):
            yield from own
            return
        bad, seeds = seeds, [*seeds, (parent.root, taken_up)]
        if parent.step and redo.revision is not None:
            yield None
            rows = np.flatnonzero(parent.state <= TaskState.DEFERRED)
            seeds.append((parent, cascade.reopened(parent, parent.versions.keys(parent, rows))))
        yield from self._reached(seeds, bad, head_of(parent))

    def _missing_inputs(self, step: Campaign) -> Iterator[tuple[Campaign, Tasks]]:
        """Yield by parts the outputs that a step has yet to read, and that may need a redo."""
        for rows in parts_of(np.flatnonzero(step.state <= TaskState.DEFERRED).astype(np.int32)):
            keys = step.versions.keys(step, rows)
            yield from cascade.missing_inputs(self._context, step, keys)
            yield from cascade.awaited_inputs(step, keys)
        if step.step and step.facts.growing and not cascade.spent(step):
            parent = step.step.parent
            for keys in parts_of(np.arange(parent.versions.count, dtype=np.int32)):
                yield parent, keys[lacking(parent, keys) & self._scheduler.yet_to_form(step, keys)]

    def _to_take_up(self, step: Campaign, named: Named | None) -> Tasks:
        """Return the keys of the named tasks that a cancelled redo may have left waiting."""
        if not (step.step and named and any(it.left_undone for it in head_of(step).family[1:])):
            return np.zeros(0, np.int32)
        return cascade.reopened(step, step.versions.keys(step, named[step.id]))

    def follow_up(self, supplier: str) -> Redo | None:
        """Return the redo that follows a supplier's, and remakes the step's inputs from tape."""
        step = self._catalog.campaign(supplier).root.supplies
        if not step or cascade.spent(step):
            return None
        taken = {done.name for done in step.facts.redone_as}
        names = (f"{step.name[:48]}.inputs-{n}" for n in itertools.count(1))
        name = next(x for x in names if x not in taken and x not in self._catalog.campaign_ids)
        return Redo(campaign=step.name, name=name, missing_inputs=True)

    def needs_its_follow_up(self, redo: Redo) -> bool:
        """Unless the step's outputs are bad, that must be possible before they are given up."""
        supplier = self._catalog.campaign(redo.campaign).root
        return redo.revision is None and not outdated(self._catalog, supplier).any()

    def foresee_follow_up(
        self, follow_up: Redo, parts: Sequence[Part], with_others: bool = False
    ) -> Iterator[Part | None]:
        """Select what it will remake for these parts of the supplier's redo. `with_others` adds
        the inputs that the step lacks already.
        """
        step = self._catalog.campaign(follow_up.campaign)
        seeds = [
            seed
            for root, keys in self._seeds(parts)
            for seed in cascade.missing_inputs(self._context, root, keys)
        ]
        seeds += self._missing_inputs(step) if with_others else ()
        return self._reached(seeds, [], head_of(step))

    def _reached(
        self, seeds: cascade.Seeds, bad: Sequence[tuple[Campaign, Tasks]], head: Campaign
    ) -> Iterator[Part | None]:
        marks: cascade.Marks = {}
        search = cascade.reach(self._context, seeds, marks, head)
        yield from self._context.allowance.in_turns(search)
        for root, marked in marks.items():
            is_bad = np.zeros_like(marked)
            for keys in (keys for its, keys in bad if its is root):
                is_bad[keys] = True
            for member, _, rows in root.versions.locate(np.flatnonzero(marked)):
                yield None
                part = Part.of(member, np.sort(rows, kind="stable"))
                part.named = is_bad[part.keys]
                yield part

    def _only_recopies(self, redo: Redo, parts: Sequence[Part]) -> bool:
        """Such a redo of a supplier says nothing against what was made with the old copies."""
        root = self._catalog.campaign(redo.campaign).root
        if not root.supplies or redo.revision is not None or any(p.in_place for p in parts):
            return False
        return all(only_gone(self._catalog, root)[part.keys].all() for part in parts)

    def recopying(self, parts: Sequence[Part]) -> Iterator[tuple[Redo, list[Part]]]:
        """The redos of suppliers that these tasks need, since copies of shared files are gone."""
        catalog, members = self._catalog, [self._catalog.campaigns[p.campaign] for p in parts]
        for step in dict.fromkeys(members):
            supplier = step.step and step.step.supplier
            if not supplier or cascade.spent(step) or any(m.root is supplier for m in members):
                continue
            if len(keys := np.flatnonzero(only_gone(catalog, supplier))):
                names = (f"{step.name[:48]}.copies-{n}" for n in itertools.count(1))
                name = next(name for name in names if name not in catalog.campaign_ids)
                its = [Part.of(m, np.sort(rows)) for m, _, rows in supplier.versions.locate(keys)]
                yield Redo(campaign=supplier.name, name=name, tasks=list(map(str, keys))), its

    def _seeds(self, parts: Sequence[Part]) -> list[tuple[Campaign, Tasks]]:
        return [(self._catalog.campaigns[part.campaign].root, part.keys) for part in parts]

    def _select_own(
        self, parent: Campaign, redo: Redo, named: Named | None, taken_up: int = 0
    ) -> list[Part]:
        if redo.revision is None:
            return _select_named(parent, named or {}, taken_up)
        parts, numbers = [], dict(revisions.running(parent, redo.revision))
        for member in parent.family:
            takes_up = member.facts.declared.redone_revision == redo.revision
            chosen = [self._left_of_unknown_revision(member, numbers)]
            if member in numbers or takes_up:
                chosen.append(member.made_by(numbers.get(member, redo.revision)))
            if takes_up:
                chosen.append(_left_undone(member, slice(None)))
            longest = max(chosen, key=len)  # this may run in a thread, while the campaign grows
            for other in chosen:
                longest[: len(other)] |= other
            if longest.any():
                parts.append(Part.of(member, np.flatnonzero(longest)))
        return parts

    def _left_of_unknown_revision(
        self, member: Campaign, numbers: Mapping[Campaign, int]
    ) -> NDArray[np.bool_]:
        """A redo with no `first_revision` does not say what it redid. The old outputs do."""
        declared, left = member.facts.declared, np.zeros(member.tasks.count, np.bool_)
        if declared.parent is None or declared.first_revision is not None:
            return left
        if member.left_undone and (maker := self._catalog.campaigns[declared.parent]) in numbers:
            rows = np.flatnonzero(_left_undone(member, slice(None)))
            theirs = revisions.superseded_of(maker, numbers[maker])
            left[rows] = np.isin(member.root.versions.keys(member, rows), theirs)
        return left

    def review(self, redo: Redo, parts: Sequence[Part], ends: Sequence[DeadEnd]) -> None:
        """Raise if the redo must be refused, for any cause but room. It changes nothing."""
        named = self._catalog.campaign(redo.campaign)
        if named.root.supplies and redo.command not in (None, SUPPLY):
            raise Conflict(only_copies(named))
        if cascade.spent(named) and redo.revision not in named.facts.half_redone:
            raise Conflict(
                f"{reach.why_spent(named)}, and a step runs its tasks again only in place: "
                "submit it under a new name"
            )
        others_too = redo.missing_inputs or redo.revision == named.revision
        is_other_command = redo.command not in (None, named.root.facts.commands[-1])
        becomes_the_roots = named.step or (named is named.root and others_too)
        if named.on_trial and is_other_command and not becomes_the_roots:
            raise Conflict(
                f"{named.root.name} is on trial, and its other tasks would not run this command. "
                f"Give it to `carousel amend {named.root.name}`, which runs the trial again"
            )
        if _amends_step(named, redo) and not (named.ended or others_too):
            raise Conflict(
                f"a step has one command, so the unfinished tasks of {named.name} would run this "
                f"one too. If they should, `carousel amend {named.name}` first; or let it end"
            )
        reach.refuse_losses(self._catalog, ends)
        if len(models := self._models(redo, parts)) > 1:
            raise Conflict(
                f"the outputs that this makes again need the commands or environments of both "
                f"{models[0].name} and {models[1].name}, and a redo has one. Redo fewer tasks at a "
                "time, or `carousel amend` one of those two to the other's"
            )

    def withdraw(self, redo: Redo) -> Outcome:
        """No attempt of the revision can win from now on. Whoever still runs it gets a new one."""
        context, parent = self._context, self._catalog.campaign(redo.campaign)
        command, running = _command(parent, redo), revisions.Running()
        if redo.revision is not None:
            running = revisions.running(parent, redo.revision)
            running = [(m, number) for m, number in running if number not in m.facts.withdrawn]
        if not redo.dry_run:
            self.spare(context.now, redo, REDO_PATIENCE_S)
        for member, revision in () if redo.dry_run else running:
            if member.revision == revision:
                number = revisions.revision_for(member, command, above=revision)
                floor = context.next_id
                context.record(r.Amended(context.now, member.id, None, command, floor, number))
            floor = member.facts.revision_floors[member.revisions.index(revision)]
            context.record(r.RevisionWithdrawn(context.now, member.id, revision, floor, redo))
        return Outcome(changed=bool(running), message=_withdrawal(redo, [m for m, _ in running]))

    def spare(self, now: float, redo: Redo, seconds: float) -> None:
        """For so long, remove no output of the production for having been read."""
        if self.in_production(redo):
            source = cascade.source_of(self._catalog.campaign(redo.campaign))
            self._scheduler.spare_outputs(source, now + seconds)

    def unfinished(self) -> list[Redo]:
        """Those that have withdrawn a revision, and have yet to supersede its outputs."""
        found = {
            redo.name: redo
            for _, campaign in sorted(self._catalog.half_redone.items())
            for redo in campaign.facts.redoing.values()
        }
        return list(found.values())

    def _parent(self, redo: Redo) -> Campaign:
        """Of the linked campaign."""
        named = self._catalog.campaign(redo.campaign)
        return head_of(named) if named.step else named

    def _models(self, redo: Redo, parts: Sequence[Part]) -> list[Campaign]:
        """Whose commands the linked campaign needs, the newest first. An output that is merely made
        again must not go back to a command older than that of its maker.
        """
        parent, wanted = self._parent(redo), []
        given = redo.command and parent.name == redo.campaign
        for part in (part for part in parts if not part.in_place):
            maker = self._catalog.campaigns[part.campaign]
            if given or parent.root.supplies or part.named.any():
                wanted.append(parent)
            if not (given or parent.root.supplies or part.named.all()):
                wanted.append(max(maker, parent, key=revisions.recency))
        wanted.sort(key=revisions.recency)
        payloads = {revisions.recipe(m.facts.commands[-1], m.spec): m for m in wanted}
        return sorted(payloads.values(), key=revisions.recency, reverse=True)

    def spec(self, redo: Redo, parts: Sequence[Part]) -> CampaignSpec:
        """Of the linked campaign, as things stand."""
        parent, model = self._parent(redo), self._models(redo, parts)[0]
        own = redo if parent.name == redo.campaign else replace(redo, command=None)
        group, there = self._catalog.group_of(parent), parent.destination
        if there and parent.on_trial:
            there = among_its_roots(there, parent.root)
        return replace(
            model.spec,
            name=redo.name,
            command=_command(model, own),
            priority=self._catalog.site.groups.allowed(group, parent.facts.priority),
            # What one redo was told may go is no word on the outputs of the others.
            intermediate=model.spec.intermediate and parent.spec.intermediate,
            discard_unread=model.spec.discard_unread and parent.spec.discard_unread,
            destination=there and replace(there, replace_superseded=False),
        )

    def forecast(self, redo: Redo, parts: Sequence[Part]) -> Outcome:
        """For a dry run."""
        campaigns = self._catalog.campaigns
        outputs = tasks = 0
        delivered: Counter[Campaign] = Counter()
        named = self._catalog.campaign(redo.campaign)
        for part in parts:
            member = campaigns[part.campaign]
            flags = member.flags[part.tasks] & np.uint8(TaskFlag.DELIVERED)
            delivered[member.root] += int(np.count_nonzero(flags))
            if member.root is not named.root:
                continue
            outputs += int(np.count_nonzero(member.state[part.tasks] == TaskState.COMMITTED))
            tasks += len(part.tasks)
        undone = f", take over {count(tasks - outputs, 'task')} of a cancelled redo"
        message = (
            f"{redo.name} would supersede {count(outputs, 'output')} of {redo.campaign}"
            f"{undone * (tasks > outputs)}, and read {self._from_tape(parts)}"
        )
        message += self._elsewhere(named, parts)
        from_tape = not all(part.in_place for part in parts)
        command = _command(named, redo) if named.step else self.spec(redo, parts).command
        message += f". It would run `{shell.shown(command)}`"
        if redo.command is None and redo.revision == named.revision:
            message += f", as revision {redo.revision} did"
        if named.step and from_tape:
            words = shell.shown(self.spec(redo, parts).command)
            message += f", and make outputs of {self._parent(redo).name} again with `{words}`"
        message += _new_command(named, redo) + redo_warning(named, delivered.pop(named.root, 0))
        for other, its_delivered in delivered.items():
            if its_delivered and (there := other.destination):
                message += f". The superseded files of {other.name} stay at {there.url}"
        return Outcome(changed=True, message=message, tasks=tasks)

    def in_brief(self, parts: Sequence[Part]) -> str:
        """Say what the redos of an amendment would take, for its dry run."""
        if not parts:
            return ""
        words = f". It would supersede {self._counted(parts)}"
        is_in_place = all(part.in_place for part in parts)
        return words if is_in_place else f"{words}, and read {self._from_tape(parts)}"

    def _from_tape(self, parts: Sequence[Part]) -> str:
        files, campaigns = self._catalog.files, self._catalog.campaigns
        wanted = np.zeros(len(files), np.bool_)
        for part in (part for part in parts if not part.in_place):
            wanted[campaigns[part.campaign].tasks.inputs_of(part.tasks)] = True
        cartridges = np.flatnonzero(np.bincount(files.cartridge[wanted])).tolist()
        return (
            f"{size(int(files.size[wanted].sum()))} in {count(int(wanted.sum()), 'file')} from "
            f"{files.places_text(cartridges)}"
        )

    def claims_withdrawn(self, redo: Redo, parts: Sequence[Part]) -> str:
        """Say which steps may lose their staged files, since shared ones are copied again."""
        redos = [redo, *(copying for copying, _ in self.recopying(parts))]
        steps = filter(None, (self._catalog.campaign(it.campaign).root.supplies for it in redos))
        names = " and ".join(dict.fromkeys(n for step in steps for n in raw.claiming_from(step)))
        return bool(names) * (
            ". If the shared files find no room, or are not on their way in "
            f"{duration(self._context.durations.supplier_wait_s)}, the tasks of {names} give up "
            "their claims until those are copied, and what they had staged is read again"
        )

    def _elsewhere(self, named: Campaign, parts: Sequence[Part]) -> str:
        others = [it for it in parts if self._catalog.campaigns[it.campaign].root is not named.root]
        return f". With them go {self._counted(others)}" * bool(others)

    def _counted(self, parts: Sequence[Part]) -> str:
        counts: Counter[str] = Counter()
        for part in parts:
            counts[self._catalog.campaigns[part.campaign].root.name] += len(part.tasks)
        return " and ".join(f"{count(n, 'output')} of {name}" for name, n in counts.items())

    def in_place(self, request: int, redo: Redo, parts: Sequence[Part]) -> None:
        """For a redo that has no task to read from tape."""
        named = self._catalog.campaign(redo.campaign)
        tasks = sum(len(part.tasks) for part in parts if part.campaign == named.id)
        message = f"{named.name} runs {count(tasks, 'task')} again"
        if cascade.spent(named):
            message = f"{named.name} loses {count(tasks, 'output')}"
        message += self._elsewhere(named, parts) + _new_command(named, redo)

        def supersede() -> Iterator[None]:
            yield from self._supersede_steps(redo, parts)
            self._record_step_redone(redo, parts)
            outcome = Outcome(changed=True, message=message, tasks=tasks)
            answer = partial(self._intake.reply, request, head := head_of(named), outcome)
            if raw_steps_from(head):
                self._intake.when_claims_bind(head, answer)
            else:
                answer()

        self._context.in_turns(supersede())

    def _supersede_steps(self, redo: Redo, parts: Sequence[Part]) -> Iterator[None]:
        """The steps may start tasks again after the turn in which this ends."""
        context, named = self._context, self._catalog.campaign(redo.campaign)
        source = cascade.source_of(named)
        if _amends_step(named, redo):
            context.record(r.Amended(context.now, named.id, None, redo.command, context.next_id))
        with self._scheduler.steps_halted(source):
            work = cascade.supersede(context, self._seeds(parts), redo.name)
            yield from context.allowance.in_turns(work)
        self._scheduler.spare_outputs(source, context.now)

    def _record_step_redone(self, redo: Redo, parts: Sequence[Part]) -> None:
        context, named = self._context, self._catalog.campaign(redo.campaign)
        if named.step:
            own = sum(len(part.tasks) for part in parts if part.campaign == named.id)
            tasks = own if redo.tasks is None else len(set(redo.tasks))
            done = named.id, redo.name, redo.revision, tasks, _digest(redo), _command(named, redo)
            context.record(r.StepRedone(context.now, *done))

    def declare(
        self,
        request: int,
        redo: Redo,
        parts: Sequence[Part],
        blob: str,
        batch: TaskBatch,
        settle: bool,
    ) -> None:
        """`batch` has the tasks of those parts that are not redone in place."""
        context, campaigns, parent = self._context, self._catalog.campaigns, self._parent(redo)
        listed = [part for part in parts if not part.in_place]
        record = r.Declared(context.now, parent.spec, blob, parent=parent.id)
        record.redo_digest = _digest(redo)
        record.redone_revision = redo.revision if parent.name == redo.campaign else None

        def follow_parent() -> None:
            record.spec, model = self.spec(redo, parts), self._models(redo, parts)[0]
            like = model if model in revisions.numbered_alike(model.root) else model.root
            record.first_revision = revisions.revision_for(like, record.spec.command, above=0)

        def require_untaken() -> None:
            if not all(_open_to_redo(campaigns[p.campaign], p.tasks).all() for p in listed):
                raise Conflict(f"another redo has just taken some of these tasks of {parent.name}")

        def supersede() -> Iterator[None]:
            require_untaken()
            if self.in_production(redo) and not self._only_recopies(redo, parts):
                members = len(parent.family)
                yield from self._supersede_steps(redo, parts)
                if len(parent.family) > members:
                    require_untaken()
                self._record_step_redone(redo, parts)
            follow_parent()  # its command may have been withdrawn during the review
            for part in listed:
                self._take_over(campaigns[part.campaign], part, redo.name)

        follow_parent()
        self._intake.declare(request, record, batch, supersede, settle)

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


def _command(member: Campaign, redo: Redo) -> list[str]:
    """What it is to run, if it is the one that the redo names."""
    return SUPPLY if member.root.supplies else redo.command or member.facts.commands[-1]


def _digest(redo: Redo) -> bytes:
    """Of which tasks it names."""
    return sha256(
        msgspec.json.encode([redo.missing_inputs, sorted(set(redo.tasks or ()))])
    ).digest()


def _is_repeat(step: Campaign, done: r.StepRedone, redo: Redo, named: Named | None) -> bool:
    if done.revision != redo.revision or (
        done.command and redo.command not in (None, done.command)
    ):
        return False
    if done.digest or named is None or step.step is None:
        return done.digest in (b"", _digest(redo))
    rows = named[step.id]  # a record with no digest only counts its tasks
    return done.tasks == len(rows) and bool((step.step.previous.values[rows] != NONE).all())


def _amends_step(named: Campaign, redo: Redo) -> bool:
    return bool(named.step) and redo.command not in (None, named.facts.commands[-1])


def _new_command(named: Campaign, redo: Redo) -> str:
    news = f". The new command is the next revision of {named.name}, for all its tasks from then on"
    return news * _amends_step(named, redo)


def _withdrawal(redo: Redo, members: list[Campaign]) -> str:
    if redo.revision is None:
        return "nothing to change"
    if not any(member.unfinished for member in members):
        return f"revision {redo.revision} is withdrawn"
    return f"revision {redo.revision} is withdrawn, and tasks that run it start again without it"


def _select_named(parent: Campaign, named: Named, taken_up: int) -> list[Part]:
    """Each task is taken from whichever member stands for it now, but for so many of a step."""
    parts = []
    for member in parent.family:
        tasks = named.get(member.id)
        if tasks is not None and len(tasks := tasks[_open_to_redo(member, tasks)]):
            parts.append(Part.of(member, np.sort(tasks)))
    wanted = len(named[parent.root.id])
    if not wanted:
        raise Conflict(f"{parent.name} has no such outputs to redo")
    if missing := wanted - taken_up - sum(len(part.tasks) for part in parts):
        raise Conflict(
            f"{missing:,} of these tasks of {parent.name} have no output to supersede: they have "
            "yet to commit, or were given up"
        )
    return parts
