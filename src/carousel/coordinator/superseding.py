"""`redo` and `outputs --delete`: the commands that need the ledger or a task list to be read."""

import asyncio
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import NoReturn, cast

import numpy as np
import polars as pl
import pyarrow as pa
from msgspec.structs import replace
from numpy.typing import NDArray

from carousel.coordinator import calls, expansions, inventory, tables
from carousel.coordinator.callers import Caller
from carousel.coordinator.context import LeaderContext
from carousel.coordinator.expansions import Expansion
from carousel.coordinator.leader import SIGNATURE
from carousel.coordinator.ledger import Pages
from carousel.core.campaigns import reach
from carousel.core.campaigns.controls import require_at_most
from carousel.core.campaigns.reach import Part
from carousel.core.campaigns.redo import Named
from carousel.core.catalog import doubts
from carousel.core.catalog.account import REDO_PATIENCE_S
from carousel.core.catalog.bulk import TaskBatch
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import (
    DeleteEnded,
    FollowUpOwed,
    SupersededCounted,
    TaskState,
    WithdrawnCounted,
)
from carousel.core.catalog.succession import states
from carousel.core.catalog.ties import head_of, raw_steps_from
from carousel.core.outputs import deletion
from carousel.errors import BadInput, CarouselError, Conflict, Forbidden, TooLarge
from carousel.inputs import lookup
from carousel.protocol.base import first_id
from carousel.protocol.commands import Amend, Command, DeleteOutputs, Outcome, Redo

LOOK_EVERY_S, TRY_AGAIN_S = 2, 60
REFUSALS = BadInput, Conflict, Forbidden, TooLarge


@dataclass(slots=True)
class _Order:
    """One of the redos that a command comes to."""

    redo: Redo
    named: Named | None = None
    repeat: Outcome | None = None  # the answer, if it was carried out before
    parts: list[Part] = field(default_factory=list)  # these two are from its review
    notes: str = ""


def amends_a_trial(leading: LeaderContext, command: Command) -> bool:
    """Say whether it may bring redos."""
    if not (isinstance(command, Amend) and (command.command or command.settings)):
        return False
    return leading.catalog.campaign(command.campaign).on_trial


async def redo(leading: LeaderContext, whole: Expansion, caller: Caller) -> Outcome:
    """Carry out a command that has redos, or may bring some. All refusals come before a record."""
    first = (whole.redos or whole.changes)[0]
    async with leading.redo_lock:  # a repeat waits for the first, and then finds it done
        orders = [await _order(leading, it, caller) for it in whole.redos]
        known, changes = len(leading.catalog.campaigns), whole.changes
        is_repeat = any(it.repeat or _has_begun(leading, it.redo) for it in orders)
        for order in (it for it in orders if not it.repeat):
            if changes:  # the amendment brings its command
                order.redo = replace(order.redo, command=None)
            await _review(leading, order)
        if is_repeat or (orders and not any(_has_work(leading, it) for it in orders)):
            changes = []  # they would undo any amendment since
        reruns = [_Order(it) for it in expansions.check(leading, changes)]
        for order in reruns:
            await _review(leading, order)
        if first.dry_run:
            return await _foretell(leading, changes, orders, reruns)
        outcome = await _record(leading, changes, orders)
        new = leading.catalog.campaigns[known:]
    # Without the lock: they may wait long for room, or for a node.
    if linked := [it.name for it in new if it is not it.root]:
        for name in linked:
            outcome = await leading.leader.ask(leading.engine.answer_when_settled, name, outcome)
    elif not whole.redos or (is_repeat and not outcome.changed):
        outcome = await _when_claims_bind(leading, whole, outcome)
    return outcome


async def _order(leading: LeaderContext, command: Redo, caller: Caller) -> _Order:
    parent, named = leading.catalog.campaign(command.campaign), None
    if command.doubtful:
        command = _with_doubtful_tasks(command, parent)
    if command.tasks is not None:
        named = await caller.awaits(_find(leading, parent, command.tasks))
    if not (repeat := leading.engine.redos.repeat(command, named)):
        await inventory.require_same_folders(leading, parent, command.tasks)
    return _Order(command, named, repeat)


def _has_begun(leading: LeaderContext, command: Redo) -> bool:
    return any(it.name == command.name for it in leading.engine.redos.unfinished())


def _has_work(leading: LeaderContext, order: _Order) -> bool:
    return bool(order.parts) or _would_withdraw(leading, order.redo).changed


def _would_withdraw(leading: LeaderContext, command: Redo) -> Outcome:
    return leading.engine.redos.withdraw(replace(command, dry_run=True))


async def _review(leading: LeaderContext, order: _Order) -> None:
    """Raise if it would be refused."""
    command = order.redo
    is_one_step = command.revision is None and not leading.engine.redos.in_production(command)
    if command.dry_run or not is_one_step:  # or else `_supersede` refuses it just as early
        order.parts, order.notes = await _reviewed(leading, command, order.named)
        await _require_room(leading, command, order.parts)


async def _foretell(
    leading: LeaderContext, changes: Sequence[Command], orders: list[_Order], reruns: list[_Order]
) -> Outcome:
    """Answer a dry run. What the redos reach overlaps, so it is told once."""
    redos, every = leading.engine.redos, [*orders, *reruns]
    expansions.check(leading, changes)
    told = await asyncio.gather(*expansions.post(leading, changes))
    notes = "".join(dict.fromkeys(it.notes for it in every))
    parts = await asyncio.to_thread(reach.merged, [part for it in every for part in it.parts])
    await leading.leader.confirm()
    if not orders:
        outcome = expansions.together(told)
        taken = await asyncio.to_thread(redos.in_brief, parts)
        return replace(outcome, message=outcome.message + taken + notes)
    order = next((it for it in orders if it.parts), orders[0])
    withdrawal = _would_withdraw(leading, order.redo)
    if order.parts:
        words = next((it.command for it in changes if isinstance(it, Amend)), order.redo.command)
        outcome = await asyncio.to_thread(redos.forecast, replace(order.redo, command=words), parts)
        outcome.message += notes + f"; {withdrawal.message}" * withdrawal.changed
    else:
        outcome = order.repeat or _without_outputs(order.redo, withdrawal)
    return _with_changes(outcome, changes, told)


def _with_changes(of_redos: Outcome, changes: Sequence[Command], told: list[Outcome]) -> Outcome:
    pairs = zip(cast(Sequence[Amend], changes), told, strict=True)
    if not (names := ", ".join(change.campaign for change, its in pairs if its.changed)):
        return of_redos
    return replace(
        of_redos, changed=True, message=f"{of_redos.message}; {names} run the new command"
    )


async def _record(
    leading: LeaderContext, changes: Sequence[Command], orders: list[_Order]
) -> Outcome:
    """The changes and all withdrawals share one append. Any later leader would finish the rest."""
    leader, engine = leading.leader, leading.engine
    reruns, fresh = expansions.check(leading, changes), [it.redo for it in orders if not it.repeat]
    engine.signer.admit(SIGNATURE.get())
    with _owing_follow_ups(leading, [*(it.redo for it in orders), *reruns]):
        posted = expansions.post(leading, changes)
        answers = await asyncio.gather(*posted, *(leader.post(engine.withdraw, it) for it in fresh))
        told, withdrawals = answers[: len(changes)], iter(answers[len(changes) :])
        outcomes = []
        for order in orders:
            outcome = order.repeat or await _finish(leading, order, next(withdrawals))
            if order.repeat or outcome.tasks:
                outcome = await _follow_up(leading, order.redo.campaign, outcome)
            outcomes.append(outcome)
        if not orders:
            return await _run_trial_again(leading, reruns, expansions.together(told))
        worked = [it for it in outcomes if it.tasks] or outcomes[:1]
        outcome = _with_changes(expansions.together(worked), changes, told)
        return await _run_trial_again(leading, reruns, outcome)


async def _run_trial_again(leading: LeaderContext, reruns: list[Redo], amended: Outcome) -> Outcome:
    """Supersede the outputs of the revisions that an amendment has withdrawn."""
    for command in reruns:
        try:
            outcome = await _supersede(leading, _Order(command), amended)
        finally:
            _stop_sparing(leading, command)
        if outcome:
            outcome = await _follow_up(leading, command.campaign, outcome)
            amended = replace(amended, message=f"{amended.message}. {outcome.message}")
    return amended


async def finish_trial(leading: LeaderContext, whole: Expansion, amended: Outcome) -> Outcome:
    """Do what an amendment that has lost its leader had yet to do before its answer."""
    names = {it.campaign for it in whole.changes if isinstance(it, Amend)}
    async with leading.redo_lock:
        reruns = [it for it in leading.engine.redos.unfinished() if it.campaign in names]
        with _owing_follow_ups(leading, reruns):
            amended = await _run_trial_again(leading, reruns, amended)
    return await _when_claims_bind(leading, whole, amended)


async def _when_claims_bind(leading: LeaderContext, whole: Expansion, outcome: Outcome) -> Outcome:
    """Wait for claims that an earlier copy of the command may have made."""
    catalog, names = leading.catalog, [it.name for it in whole.redos]
    head = head_of(catalog.campaign(cast(Amend, (whole.redos or whole.changes)[0]).campaign))
    if not whole.redos:
        names = [it.name for it in head.family[1:] if not it.ended]
    names = [name for name in names if name in catalog.campaign_ids]
    for name in names or [head.name] * bool(raw_steps_from(head)):
        outcome = await leading.leader.ask(leading.engine.answer_when_claims_bind, name, outcome)
    await leading.leader.confirm()
    return outcome


def _with_doubtful_tasks(command: Redo, parent: Campaign) -> Redo:
    if command.tasks is not None:
        raise BadInput("name either some tasks or the doubtful outputs to redo")
    if not (names := doubts.task_names(parent.root)):
        raise Conflict(f"{parent.name} has no doubtful output: name a revision or some tasks")
    return replace(command, doubtful=False, tasks=names)


@contextmanager
def _owing_follow_ups(leading: LeaderContext, commands: Sequence[Redo]) -> Iterator[None]:
    """Have the next leader give the follow-ups of these redos, if this one goes meanwhile."""

    def note(*, owed: bool) -> None:
        for supplier in suppliers:
            _note_follow_up(leading, supplier, owed=owed)

    suppliers = {it.campaign for it in commands if leading.engine.redos.follow_up(it.campaign)}
    note(owed=True)
    try:
        yield
    except CarouselError:
        if not leading.leader.ended.done():
            note(owed=False)
        raise
    note(owed=False)


def _note_follow_up(leading: LeaderContext, supplier: str, *, owed: bool) -> None:
    leading.leader.feed(
        lambda now: leading.engine.context.record(FollowUpOwed(now, supplier, owed))
    )


async def _follow_up(leading: LeaderContext, supplier: str, first: Outcome) -> Outcome:
    """Carry out the follow-up of a supplier's redo, if it has work. Return both outcomes."""
    if not (follow_up := leading.engine.redos.follow_up(supplier)):
        return first
    try:
        outcome = await _carry_out(leading, follow_up)
    except REFUSALS as refusal:
        cure = f"`carousel redo {follow_up.campaign} --name NEW --missing-inputs`"
        words = f". Inputs that are gone wait for {cure}, which is refused for now: {refusal}"
        return replace(first, message=first.message + words)
    words = f". To remake inputs of {follow_up.campaign}, {outcome.message}"
    return replace(first, changed=True, message=first.message + words) if outcome.changed else first


async def finish_redos(leading: LeaderContext) -> NoReturn:
    """Those that lost their leader, or were refused, after they had withdrawn their revision."""
    redos = leading.engine.redos
    async with leading.redo_lock:
        with leading.leader.alone("counting the superseded outputs"):
            await _count_superseded(leading)
    while True:
        await asyncio.sleep(LOOK_EVERY_S)
        async with leading.redo_lock:
            for command in redos.unfinished():
                refusals = suppress(*REFUSALS)  # `redo_unfinished` tells of it
                with leading.leader.alone("finishing a redo"), refusals:
                    if not redos.repeat(command, None):
                        with _owing_follow_ups(leading, [command]):
                            outcome = await _carry_out(leading, command)
                            await _follow_up(leading, command.campaign, outcome)
            for supplier in leading.catalog.site.follow_ups_owed:
                with leading.leader.alone("finishing a redo"):
                    await _follow_up(leading, supplier, Outcome(changed=False, message=""))
                _note_follow_up(leading, supplier, owed=False)
            failed = bool(redos.unfinished())
            with leading.leader.alone("counting the withdrawn outputs"):
                await _count_withdrawn(leading)
        await asyncio.sleep(TRY_AGAIN_S * failed)


async def _count_superseded(leading: LeaderContext) -> None:
    """Once for each catalog, since any of its redos may have been given to release 0.1.0."""
    catalog, superseded = leading.catalog, TaskState.SUPERSEDED
    redone = [c for c in catalog.unsealed() if c.facts.counts[superseded] and not c.step]
    if catalog.site.superseded_counted or not redone:
        return
    await leading.leader.confirm()
    sums = {}
    for campaign in redone:
        _, tasks, sizes = await _sized(leading, campaign)
        sums[campaign.id] = int(sizes[campaign.state[tasks] == superseded].sum())
    leading.leader.feed(lambda now: leading.engine.context.record(SupersededCounted(now, sums)))


async def _count_withdrawn(leading: LeaderContext) -> None:
    """The caller holds `redo_lock`, so they stay the same meanwhile."""

    def record(now: float, campaign: int, output_bytes: int) -> None:
        leading.engine.context.record(WithdrawnCounted(now, campaign, output_bytes))

    for campaign in list(leading.catalog.half_redone.values()):
        facts = campaign.facts
        if facts.half_redone and facts.withdrawn_bytes is None and not campaign.step:
            await leading.leader.confirm()
            _, tasks, sizes = await _sized(leading, campaign)
            void = (states(campaign) != campaign.state)[tasks]
            leading.leader.feed(record, campaign.id, int(sizes[void].sum()))


async def _sized(leading: LeaderContext, campaign: Campaign) -> deletion.Outputs:
    pages = leading.ledger.pages([campaign])
    return (await leading.offload.run(pages.rows, _outputs, pages, [campaign.id], None))[0]


async def _carry_out(leading: LeaderContext, command: Redo) -> Outcome:
    """Carry out a redo that nobody has just asked for. The caller holds `redo_lock`."""
    await _review(leading, order := _Order(command))
    return await _finish(leading, order, await leading.leader.ask(leading.engine.withdraw, command))


async def _finish(leading: LeaderContext, order: _Order, withdrawal: Outcome) -> Outcome:
    try:
        outcome = await _supersede(leading, order, withdrawal)
    finally:
        _stop_sparing(leading, order.redo)
    if outcome is None:
        await leading.leader.confirm()
        return _without_outputs(order.redo, withdrawal)
    outcome.message += f"; {withdrawal.message}" * withdrawal.changed
    return outcome


def _stop_sparing(leading: LeaderContext, command: Redo) -> None:
    if not leading.leader.ended.done():
        leading.leader.feed(leading.engine.redos.spare, command, 0)


def _without_outputs(command: Redo, withdrawal: Outcome) -> Outcome:
    words = f". It has no output to supersede, so there is no {command.name}"
    return replace(withdrawal, message=withdrawal.message + words)


async def _supersede(leading: LeaderContext, order: _Order, so_far: Outcome) -> Outcome | None:
    """Only now can the outputs of a revision no longer grow, so they are selected anew."""
    command = order.redo
    leading.leader.feed(leading.engine.redos.spare, command, REDO_PATIENCE_S)
    try:
        parts, notes = await _reviewed(leading, command, order.named)
        if not parts:
            return None
        for copying in leading.engine.redos.recopying(parts):
            await _declare(leading, *copying)
        if all(part.in_place for part in parts):
            outcome = await leading.leader.ask(leading.engine.redo_in_place, command, parts)
        else:
            outcome = await _declare(leading, command, parts)
    except REFUSALS as refusal:  # these would say that nothing was changed
        if not so_far.changed:
            raise
        raise CarouselError(
            f"{so_far.message}, but its outputs cannot be redone yet: {refusal}. The redo goes "
            "on by itself once that is mended"
        ) from None
    outcome.message += notes
    return outcome


def _require_right(leading: LeaderContext, command: Redo, parts: list[Part]) -> None:
    """A redo that a later leader takes up has no operator's word for it."""
    if not (signature := SIGNATURE.get()) or signature.by_owner:
        reach.require_own(leading.catalog, command, parts)


async def _reviewed(
    leading: LeaderContext, command: Redo, named: Named | None
) -> tuple[list[Part], str]:
    """What the redo would take over now, and what its owner must be told of that."""
    redos = leading.engine.redos
    if redos.in_production(command):
        parts = await _in_turns(redos.select_in_turns(command, named))
    else:  # the core checks them again
        parts = await asyncio.to_thread(redos.select, command, named)
    _require_right(leading, command, parts)
    if leading.catalog.campaign(command.campaign).root.supplies:
        ends = reach.dead_ends(leading.catalog, command, parts)
    else:
        ends = await asyncio.to_thread(reach.dead_ends, leading.catalog, command, parts)
    redos.review(command, parts, ends)
    copying = (f". {its.name} copies shared files again" for its, _ in redos.recopying(parts))
    notes = reach.in_words(ends) + "".join(copying) + redos.claims_withdrawn(command, parts)
    if follow_up := redos.follow_up(command.campaign):
        later = await _in_turns(redos.foresee_follow_up(follow_up, parts))
        if redos.needs_its_follow_up(command):
            reach.refuse_losses(leading.catalog, reach.dead_ends(leading.catalog, follow_up, later))
        later = await _in_turns(redos.foresee_follow_up(follow_up, parts, with_others=True))
        _require_right(leading, follow_up, later)
        if command.dry_run and not all(part.in_place for part in later):
            forecast = await asyncio.to_thread(redos.forecast, follow_up, later)
            notes += f". To remake inputs of {follow_up.campaign}, {forecast.message}"
    return parts, notes


async def _in_turns(search: Iterator[Part | None]) -> list[Part]:
    parts: list[Part] = []
    for part in search:
        parts += [part] if part else []
        await asyncio.sleep(0)
    return parts


async def _require_room(leading: LeaderContext, command: Redo, every: list[Part]) -> None:
    if parts := [part for part in every if not part.in_place]:
        with leading.scratch() as path:
            rows = sum(len(part.tasks) for part in parts)
            await leading.offload.run(rows, _write_tasks, parts, _lists(leading, parts), path)
            batch = await asyncio.to_thread(tables.MappedTasks, path)
            spec = leading.engine.redos.spec(command, every)
            await leading.leader.ask(leading.engine.try_out, spec, batch)


def _lists(leading: LeaderContext, parts: list[Part]) -> list[TaskBatch]:
    return [leading.catalog.campaigns[part.campaign].tasks for part in parts]


async def _find(leading: LeaderContext, parent: Campaign, names: list[str]) -> Named:
    own = await leading.task_ids(parent, names)  # which names the first that it lacks
    if parent.step:
        return {parent.id: np.unique(own)}
    found = {}
    for member in parent.family.copy():
        rows = await leading.offload.run(0, member.tasks.rows_named, names)
        found[member.id] = np.unique(rows[rows != lookup.ABSENT])
    return found


async def _declare(leading: LeaderContext, command: Redo, every: list[Part]) -> Outcome:
    parts = [part for part in every if not part.in_place]
    members = [leading.catalog.campaigns[part.campaign] for part in parts]
    await leading.leader.confirm()  # the ledger has only durable commits
    pages = leading.ledger.pages(members)
    sources = _lists(leading, parts)
    with leading.scratch() as path:
        rows = pages.rows + sum(len(part.tasks) for part in parts)
        sizes = await leading.offload.run(rows, _copy_tasks, pages, parts, sources, path)
        blob, batch = await leading.publish_tasks(path)
    for part, output_bytes in zip(parts, sizes, strict=True):
        part.output_bytes = output_bytes
    return await leading.leader.ask(leading.engine.redo, command, every, blob, batch, False)


def _write_tasks(parts: list[Part], sources: list[TaskBatch], target: Path) -> None:
    named = not all(tasks.numbered for tasks in sources)  # or else its origin names each task
    taken = [
        tasks.table(part.tasks, named).append_column("origin", [part.keys])
        for part, tasks in zip(parts, sources, strict=True)
    ]
    tables.write(pa.concat_tables(taken), target)


def _copy_tasks(
    pages: Pages, parts: list[Part], sources: list[TaskBatch], target: Path
) -> list[int]:
    """Write the redo's task list. Return the size of each part's outputs."""
    _write_tasks(parts, sources, target)
    outputs = _outputs(pages, [part.campaign for part in parts], None)
    return [
        int(sizes[np.isin(tasks, part.tasks, kind="table")].sum())
        for part, (_, tasks, sizes) in zip(parts, outputs, strict=True)
    ]


async def delete(leading: LeaderContext, command: DeleteOutputs, caller: Caller) -> Outcome:
    campaign = leading.catalog.campaign(command.campaign)
    if command.through is None and not command.dry_run:
        raise BadInput(
            "a delete needs `through`, which its dry run gives: it keeps a repeat from taking "
            "outputs that have committed since"
        )
    await leading.leader.confirm()
    # A restore hands the log's numbers out again, so `through` counts from the latest one's floor.
    leader, floor = leading.leader, leading.catalog.site.restored_floor
    latest = floor + leader.replica.sequence
    through = latest if command.through is None else command.through
    if not floor <= through < floor + first_id(1):
        raise Conflict(
            "the catalog has been restored since the dry run of this delete, so nothing is "
            "deleted: give the command again"
        )
    command, key = replace(command, through=through), (campaign.id, command.superseded, through)
    members = deletion.scope(campaign)
    pages, ids = leading.ledger.pages(members), [member.id for member in members]
    outputs = await caller.awaits(
        leading.offload.run(pages.rows, _outputs, pages, ids, through - floor)
    )

    def check_files(now: float, request: int, number: int, tasks: deletion.Tasks) -> None:
        deletion.check_files(leading.engine.at(now).context, request, number, tasks)

    unchecked = command.unchecked or command.keep_unreplaced or command.superseded
    if not (unchecked or command.dry_run or key in leading.catalog.site.people.deletes):
        for part in deletion.delivered_parts(leading.catalog, outputs):
            await leader.ask(check_files, *part)
            caller.require_present()
    async with leading.redo_lock:  # a redo counts on the inputs that it has found
        first = calls.first_answer(leading, Outcome)
        if key in leading.catalog.site.people.deletes:
            message = "nothing to change: this delete was carried out. Another needs a new dry run"
            outcome = first or Outcome(changed=False, message=message, through=through)
        else:
            if command.at_most is not None:
                effect = await _delete(leading, replace(command, dry_run=True), outputs, first)
                require_at_most(command.at_most, effect.tasks, "output")
            outcome = await _delete(leading, command, outputs, first)
            if not command.dry_run and through <= latest:  # one that lies ahead means "all, now"
                leader.feed(lambda now: _end_delete(leading, DeleteEnded(now, *key), outcome))
    await leader.confirm()
    return outcome


def _end_delete(leading: LeaderContext, record: DeleteEnded, outcome: Outcome) -> None:
    """Record its end with its whole answer, since a part that takes nothing records none."""
    with leading.engine.signer.signing(SIGNATURE.get() if outcome.changed else None):
        leading.engine.context.record(record)


async def _delete(
    leading: LeaderContext,
    command: DeleteOutputs,
    outputs: list[deletion.Outputs],
    first: Outcome | None,
) -> Outcome:
    """`first` tells what an earlier copy of the call has taken. What that kept is counted anew."""
    taken = [replace(first, undelivered=0, unread=0, unreplaced=0)] if first else []
    outcome = deletion.together(command, taken)
    for part in deletion.in_parts(outputs):
        outcome = await leading.leader.ask(leading.engine.delete_outputs, command, [part], outcome)
    return outcome


def _outputs(pages: Pages, campaigns: Sequence[int], through: int | None) -> list[deletion.Outputs]:
    commits = pages.commits()
    if through is not None:
        commits = commits.filter(pl.col("sequence") <= through)
    found: list[deletion.Outputs] = []
    for campaign in campaigns:
        its = commits.filter(campaign=campaign).select("task_id", "size").collect()
        tasks: NDArray[np.int32] = its["task_id"].to_numpy()
        found.append((campaign, tasks, its["size"].to_numpy()))
    return found
