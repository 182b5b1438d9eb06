"""The requests that change the inventory, or ask what came of a change."""

import asyncio
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from msgspec.structs import asdict, replace

from carousel.common import waits
from carousel.common.units import count
from carousel.config import GatewayConfig
from carousel.coordinator import calls, growth, preparation, tables
from carousel.coordinator.callers import Caller
from carousel.coordinator.context import LeaderContext
from carousel.coordinator.leader import SIGNATURE
from carousel.core.campaigns.outdated import outdated_by_key
from carousel.core.catalog.bulk import FileBatch
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.steps import Ints
from carousel.core.catalog.ties import head_of
from carousel.errors import Conflict
from carousel.inputs import folders
from carousel.inputs.unplaced import Shape
from carousel.protocol.api import InventoryOutcome, InventoryRequest
from carousel.protocol.commands import Outcome


async def change(leading: LeaderContext, request: InventoryRequest, caller: Caller) -> Outcome:
    if found := calls.first_answer(leading, InventoryOutcome):
        return await _with_news(leading, found)
    upload = leading.uploads.path(request.upload)
    async with leading.inventory_lock:  # new files are numbered from the inventory that they met
        rows = await caller.awaits(leading.weight(upload))
        with ExitStack() as stack:
            paths = [
                stack.enter_context(leading.scratch()) for _ in ("added", "moved", "corrected")
            ]
            work = upload, request, _shape(leading), paths, leading.catalog.site.differing
            found, scanned = await caller.awaits(
                leading.ask_archive(rows, preparation.compare_inventory, *work)
            )
            if request.verb == "correct" and found.notes and not found.changed:
                raise Conflict(f"nothing was corrected: {found.notes[-1]}")  # it may be a rewrite
            if request.dry_run:
                return await _preview(leading, found, paths[-1])
            added, moved, corrected = [await _publish(leading, path) for path in paths]
        if added:
            await waits.in_thread(partial(leading.catalog.files.prepare, added[1]))
        if corrected:
            await _requeue_large_readers(leading, corrected[1])
        if signature := SIGNATURE.get():
            signature.will_answer(found)
        changes, known = (added, moved, corrected, scanned), len(leading.catalog.files)
        outcome = await leading.leader.ask(leading.engine.add_files, *changes)
    if added:
        found = replace(found, notes=found.notes + await _grown_folders(leading, known - 1))
    if request.verb == "retire" and not outcome.changed:
        outcome.message = "nothing to change: these files are retired already"
    return await _with_news(leading, replace(found, **asdict(outcome)))


async def _requeue_large_readers(leading: LeaderContext, corrected: FileBatch) -> None:
    """Each gets a turn of its own, with commits in between. If the correction is never recorded,
    they are let in again all the same.
    """
    leader, corrections = leading.leader, leading.engine.corrections
    if large := corrections.to_requeue(corrected):
        await leader.confirm()
    for campaign in large:
        leader.feed(lambda _, it: corrections.requeue(it), campaign)
        await leader.confirm()


async def _with_news(leading: LeaderContext, outcome: InventoryOutcome) -> InventoryOutcome:
    """Let open campaigns take in the new files, and end the message with all the notes."""
    notes = outcome.notes + await growth.catch_up(leading)
    await leading.leader.confirm()  # or else the caller asks the next leader, which looks again
    return replace(outcome, notes=notes, message="; ".join([outcome.message, *notes]))


def _shape(leading: LeaderContext) -> Shape:
    tapes = leading.site.cluster.libraries.items()
    sites = {name: tape if isinstance(tape, GatewayConfig) else None for name, tape in tapes}
    return Shape(sites, leading.catalog.files.total_bytes, tuple(leading.catalog.site.reliefs))


async def _publish(leading: LeaderContext, path: Path) -> tuple[str, FileBatch] | None:
    if not path.exists():
        return None
    blob = await leading.blobs.publish(path)
    return blob, await asyncio.to_thread(leading.archives.load, blob)


async def _preview(leading: LeaderContext, found: InventoryOutcome, corrections: Path) -> Outcome:
    added, moved = found.added, found.moved
    if not found.changed:
        return Outcome(changed=False, message="nothing to change: the inventory says so already")
    outcome, parts = Outcome(changed=True, message=""), []
    if added or moved:
        parts.append(f"{count(added, 'file')} added and {moved:,} moved")
    if corrections.exists():
        batch = await asyncio.to_thread(tables.load_files, corrections)
        outcome = leading.engine.corrections.review(batch)
        parts.append(outcome.message)
    outcome.message = f"dry run: {'; '.join(parts)}"
    return outcome


async def require_same_folders(
    leading: LeaderContext, campaign: Campaign, named: list[str] | None
) -> None:
    """A folder's task keeps its list of files, so a redo must not pass for the folder of today."""
    root = campaign.root
    if _reads_folders(root) and named != []:
        last = int(await asyncio.to_thread(root.tasks.inputs.max))
        if gain := await _first_gain(leading, root, last, named):
            raise Conflict(
                f"{gain} since the submission, and a redo would not read that. Submit the folder "
                "in a new campaign, and name any other tasks to redo with --task or --from-file"
            )


async def _grown_folders(leading: LeaderContext, last_known: int) -> list[str]:
    """Return a note for each unfinished campaign with a folder that has a file after this id."""
    roots = {it.root: None for it in leading.catalog.unsealed() if not it.ended}
    return [
        f"{gain}, which {root.name} does not read. If it should, submit the folder anew"
        for root in filter(_reads_folders, roots)
        if (gain := await _first_gain(leading, root, last_known))
    ]


def _reads_folders(root: Campaign) -> bool:
    return bool(root.facts.declared.arity_under(root.spec).folders)


async def _first_gain(
    leading: LeaderContext, root: Campaign, last: int, named: list[str] | None = None
) -> str:
    names = pa.array(named) if named else root.tasks.names.array(np.arange(root.tasks.count))
    return await leading.ask_archive(len(names), folders.first_gain, names, last)


async def write_outdated(leading: LeaderContext, campaign: Campaign, path: Path) -> None:
    """A row for each output and each of its inputs that has since changed or been retired."""
    catalog, head = leading.catalog, head_of(campaign)

    def write(keys: Ints, files: Ints) -> None:
        tasks = map(str, keys.tolist()) if campaign.step else head.tasks.names.take(keys)
        names = {"task": list(tasks), "file": catalog.files.names.array(files)}
        pq.write_table(pa.table(names, pa.schema(dict.fromkeys(names, pa.large_string()))), path)

    async with leading.inventory_lock:
        await waits.in_thread(lambda: write(*outdated_by_key(catalog, campaign)))
    await leading.leader.confirm()
