"""`redo` and `outputs --delete`: the commands that need the ledger or a task list to be read."""

import asyncio
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NoReturn

import numpy as np
import polars as pl
import pyarrow as pa
from msgspec.structs import replace
from numpy.typing import NDArray

from carousel.coordinator import calls, inventory, tables
from carousel.coordinator.callers import Caller
from carousel.coordinator.context import LeaderContext
from carousel.coordinator.leader import SIGNATURE
from carousel.coordinator.ledger import Pages
from carousel.core.campaigns import reach
from carousel.core.campaigns.controls import require_at_most
from carousel.core.campaigns.reach import Part
from carousel.core.campaigns.redo import Named
from carousel.core.catalog import doubts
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
from carousel.errors import BadInput, CarouselError, Conflict, TooLarge
from carousel.inputs import lookup
from carousel.protocol.base import first_id
from carousel.protocol.commands import DeleteOutputs, Outcome, Redo

LOOK_EVERY_S, TRY_AGAIN_S = 2, 60


async def redo(leading: LeaderContext, command: Redo, caller: Caller) -> Outcome:
    parent, redos = leading.catalog.campaign(command.campaign), leading.engine.redos
    async with leading.redo_lock:  # a repeat waits for the first, and then finds it done
        named = None
        if command.doubtful:
            command = _with_doubtful_tasks(command, parent)
        if command.tasks is not None:
            named = await caller.awaits(_find(leading, parent, command.tasks))
        repeat, known = redos.repeat(command, named), len(leading.catalog.campaigns)
        if not repeat:
            await inventory.require_same_folders(leading, parent, command.tasks)
        with _owing_its_follow_up(leading, command):
            outcome = repeat or await _carry_out(leading, command, named)
            if (repeat or outcome.tasks) and not command.dry_run:
                outcome = await _follow_up(leading, command.campaign, outcome)
        linked = [new.name for new in leading.catalog.campaigns[known:] if new is not new.root]
    if not repeat or outcome.changed:
        for name in linked:  # without the lock: they may wait long for room, or for a node
            outcome = await leading.leader.ask(leading.engine.answer_when_settled, name, outcome)
        return outcome
    is_linked, head = command.name in leading.catalog.campaign_ids, head_of(parent)
    if (is_linked or raw_steps_from(head)) and not command.dry_run:
        answer = leading.engine.answer_when_claims_bind
        return await leading.leader.ask(answer, command.name if is_linked else head.name, repeat)
    await leading.leader.confirm()
    return repeat


def _with_doubtful_tasks(command: Redo, parent: Campaign) -> Redo:
    if command.tasks is not None:
        raise BadInput("name either some tasks or the doubtful outputs to redo")
    if not (names := doubts.task_names(parent.root)):
        raise Conflict(f"{parent.name} has no doubtful output: name a revision or some tasks")
    return replace(command, doubtful=False, tasks=names)


@contextmanager
def _owing_its_follow_up(leading: LeaderContext, command: Redo) -> Iterator[None]:
    """Have the next leader give the redo's follow-up redo, if this one goes meanwhile."""
    if command.dry_run or not leading.engine.redos.follow_up(command.campaign):
        yield
        return
    _note_follow_up(leading, command.campaign, owed=True)
    try:
        yield
    except CarouselError:
        if not leading.leader.ended.done():
            _note_follow_up(leading, command.campaign, owed=False)
        raise
    _note_follow_up(leading, command.campaign, owed=False)


def _note_follow_up(leading: LeaderContext, supplier: str, *, owed: bool) -> None:
    leading.leader.feed(
        lambda now: leading.engine.context.record(FollowUpOwed(now, supplier, owed))
    )


async def _follow_up(leading: LeaderContext, supplier: str, first: Outcome) -> Outcome:
    """Carry out the follow-up of a supplier's redo, if it has work. Return both outcomes."""
    if not (follow_up := leading.engine.redos.follow_up(supplier)):
        return first
    try:
        outcome = await _carry_out(leading, follow_up, None)
    except (BadInput, Conflict, TooLarge) as refusal:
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
                refusals = suppress(BadInput, Conflict, TooLarge)  # `redo_unfinished` tells of it
                with leading.leader.alone("finishing a redo"), refusals:
                    if not redos.repeat(command, None):
                        with _owing_its_follow_up(leading, command):
                            outcome = await _carry_out(leading, command, None)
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


async def _carry_out(leading: LeaderContext, command: Redo, named: Named | None) -> Outcome:
    """The caller holds `redo_lock`."""
    leader, engine = leading.leader, leading.engine
    try:
        if command.revision is not None or command.dry_run:
            withdrawal = await leader.ask(engine.withdraw, replace(command, dry_run=True))
            parts, notes = await _reviewed(leading, command, named)
            await _require_room(leading, command, parts)
        if not command.dry_run:
            withdrawal = await leader.ask(engine.withdraw, command)
            outcome = await _supersede(leading, command, named, withdrawal)
        elif parts:
            outcome = await asyncio.to_thread(engine.redos.forecast, command, parts)
            outcome.message += notes
        else:
            outcome = None
    finally:
        if not (command.dry_run or leader.ended.done()):
            leader.feed(engine.redos.spare, command, 0)
    if outcome is None:
        await leader.confirm()
        withdrawal.message += f". It has no output to supersede, so there is no {command.name}"
        return withdrawal
    outcome.message += f"; {withdrawal.message}" * withdrawal.changed
    return outcome


async def _supersede(
    leading: LeaderContext, command: Redo, named: Named | None, withdrawal: Outcome
) -> Outcome | None:
    """Only now can the outputs of a revision no longer grow, so they are selected anew."""
    try:
        parts, notes = await _reviewed(leading, command, named)
        if not parts:
            return None
        for copying in leading.engine.redos.recopying(parts):
            await _declare(leading, *copying)
        if all(part.in_place for part in parts):
            outcome = await leading.leader.ask(leading.engine.redo_in_place, command, parts)
        else:
            outcome = await _declare(leading, command, parts)
    except (BadInput, Conflict, TooLarge) as refusal:  # these would say that nothing was changed
        if not withdrawal.changed:
            raise
        raise CarouselError(
            f"{withdrawal.message}, but its outputs cannot be redone yet: {refusal}. The redo goes "
            "on by itself once that is mended"
        ) from None
    outcome.message += notes
    return outcome


async def _reviewed(
    leading: LeaderContext, command: Redo, named: Named | None
) -> tuple[list[Part], str]:
    """What the redo would take over now, and what its owner must be told of that."""
    redos = leading.engine.redos
    if redos.in_production(command):
        parts = await _in_turns(redos.select_in_turns(command, named))
    else:  # the core checks them again
        parts = await asyncio.to_thread(redos.select, command, named)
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
    if follow_up and command.dry_run:
        later = await _in_turns(redos.foresee_follow_up(follow_up, parts, with_others=True))
        if not all(part.in_place for part in later):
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
