"""`redo` and `outputs --delete`: the commands that need the ledger or a task list to be read."""

import asyncio
from collections.abc import Sequence
from pathlib import Path

import numpy as np
import polars as pl
import pyarrow as pa
from msgspec.structs import replace
from numpy.typing import NDArray

from carousel.coordinator import preparation, tables
from carousel.coordinator.callers import Caller
from carousel.coordinator.context import LeaderContext
from carousel.coordinator.ledger import Pages
from carousel.core.campaigns.controls import require_at_most
from carousel.core.campaigns.redo import Named, Part
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import DeleteEnded
from carousel.core.outputs import deletion
from carousel.errors import BadInput
from carousel.inputs import lookup
from carousel.protocol.commands import DeleteOutputs, Outcome, Redo


async def redo(leading: LeaderContext, command: Redo, caller: Caller) -> Outcome:
    parent, redos = leading.catalog.campaign(command.campaign), leading.engine.redos
    async with leading.redo_lock:  # a repeat waits for the first, and then finds it done
        named = None
        if command.tasks is not None:
            named = await caller.awaits(_find(leading, parent, command.tasks))
        if repeat := redos.repeat(command, named):
            if command.name in leading.catalog.campaign_ids and not command.dry_run:
                answer = leading.engine.answer_when_claims_bind
                return await leading.leader.ask(answer, command.name, repeat)
            await leading.leader.confirm()
            return repeat
        withdrawal = await leading.leader.ask(leading.engine.withdraw, command)
        if redos.in_production(command):
            parts = []
            for part in redos.select_in_turns(command, named):
                parts += [part] if part else []
                await asyncio.sleep(0)
        else:  # the core checks them again
            parts = await asyncio.to_thread(redos.select, command, named)
        if not parts:
            await leading.leader.confirm()
            withdrawal.message += f". It has no output to supersede, so there is no {command.name}"
            return withdrawal
        if command.dry_run:
            outcome = await asyncio.to_thread(redos.forecast, command, parts)
        elif all(part.in_place for part in parts):
            outcome = await leading.leader.ask(leading.engine.redo_in_place, command, parts)
        else:
            outcome = await _declare(leading, command, parts)
    if withdrawal.changed:
        outcome.message += f"; {withdrawal.message}"
    return outcome


async def _find(leading: LeaderContext, parent: Campaign, names: list[str]) -> Named:
    own = await leading.task_ids(parent, names)  # which names the first that it lacks
    if parent.step:
        return {parent.id: np.unique(own)}
    found = {}
    for member in parent.family.copy():
        rows = await leading.offload.run(
            member.tasks.count * (len(names) > preparation.MAX_SCANNED_NAMES),
            preparation.rows_named,
            [leading.blobs.path(member.blob)],
            "task",
            names,
        )
        found[member.id] = np.unique(rows[rows != lookup.ABSENT])
    return found


async def _declare(leading: LeaderContext, command: Redo, every: list[Part]) -> Outcome:
    parts = [part for part in every if not part.in_place]
    members = [leading.catalog.campaigns[part.campaign] for part in parts]
    await leading.leader.confirm()  # the ledger has only durable commits
    pages = leading.ledger.pages(members)
    sources = [leading.blobs.path(member.blob) for member in members]
    with leading.scratch() as path:
        rows = pages.rows + sum(len(part.tasks) for part in parts)
        sizes = await leading.offload.run(rows, _copy_tasks, pages, parts, sources, path)
        blob, batch = await leading.publish_tasks(path)
    for part, output_bytes in zip(parts, sizes, strict=True):
        part.output_bytes = output_bytes
    return await leading.leader.ask(leading.engine.redo, command, every, blob, batch)


def _copy_tasks(pages: Pages, parts: list[Part], sources: list[Path], target: Path) -> list[int]:
    """Write the redo's task list. Return the size of each part's outputs."""
    taken = [
        tables.read(path)
        .select(["task", "files"])
        .take(part.tasks)
        .append_column("origin", [part.keys])
        for part, path in zip(parts, sources, strict=True)
    ]
    tables.write(pa.concat_tables(taken), target)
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
    leader, latest = leading.leader, leading.leader.replica.sequence
    through = latest if command.through is None else command.through
    command, key = replace(command, through=through), (campaign.id, command.superseded, through)
    if key in leading.catalog.site.people.deletes:
        message = "nothing to change: this delete has been carried out. Another needs a new dry run"
        return Outcome(changed=False, message=message, through=through)
    members = deletion.scope(campaign)
    pages, ids = leading.ledger.pages(members), [member.id for member in members]
    outputs = await caller.awaits(leading.offload.run(pages.rows, _outputs, pages, ids, through))
    if command.at_most is not None:
        effect = await _delete(leading, replace(command, dry_run=True), outputs)
        require_at_most(command.at_most, effect.tasks, "output")
    outcome = await _delete(leading, command, outputs)
    if not command.dry_run and through <= latest:  # one that lies ahead stands for "all, now"
        leader.feed(lambda now: leading.engine.context.record(DeleteEnded(now, *key)))
        await leader.confirm()
    return outcome


async def _delete(
    leading: LeaderContext, command: DeleteOutputs, outputs: list[deletion.Outputs]
) -> Outcome:
    parts = [
        await leading.leader.ask(leading.engine.delete_outputs, command, [part])
        for part in deletion.in_parts(outputs)
    ]
    return deletion.together(command, parts)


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
