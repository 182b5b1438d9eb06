"""The requests that change the inventory, or ask what came of a change."""

import asyncio
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from carousel import waits
from carousel.coordinator import preparation, tables
from carousel.coordinator.callers import Caller
from carousel.coordinator.desk import Desk
from carousel.core import corrections
from carousel.core.bulk import FileBatch
from carousel.core.campaign import Campaign
from carousel.protocol.api import InventoryRequest
from carousel.protocol.commands import Outcome
from carousel.units import count


async def change(desk: Desk, request: InventoryRequest, caller: Caller) -> Outcome:
    upload = desk.uploads.path(request.upload)
    async with desk.inventory_lock:  # new files are numbered from the inventory that they met
        rows = tables.upload_rows(upload) + len(desk.catalog.files)
        with ExitStack() as stack:
            paths = [stack.enter_context(desk.scratch()) for _ in ("added", "moved", "corrected")]
            work = desk.inventory_paths(), upload, request.verb, paths
            await caller.awaits(desk.offload.run_large(rows, preparation.compare_inventory, *work))
            if request.dry_run:
                return await _preview(desk, paths)
            added, moved, corrected = [await _publish(desk, path) for path in paths]
        if added:
            await waits.in_thread(partial(desk.catalog.files.prepare, added[1]))
        outcome = await desk.leader.ask(desk.engine.add_files, added, moved, corrected)
    if request.verb == "retire" and not outcome.changed:
        outcome.message = "nothing to change: these files are retired already"
    return outcome


async def _publish(desk: Desk, path: Path) -> tuple[str, FileBatch] | None:
    if not path.exists():
        return None
    blob = await desk.blobs.publish(path)
    return blob, await asyncio.to_thread(tables.load_files, desk.blobs.path(blob))


async def _preview(desk: Desk, paths: list[Path]) -> Outcome:
    added, moved, corrected = (len(tables.read(path)) if path.exists() else 0 for path in paths)
    if not added + moved + corrected:
        return Outcome(changed=False, message="nothing to change: the inventory says so already")
    outcome, parts = Outcome(changed=True, message=""), []
    if added or moved:
        parts.append(f"{count(added, 'file')} added and {moved:,} moved")
    if corrected:
        batch = await asyncio.to_thread(tables.load_files, paths[-1])
        outcome = desk.engine.corrections.review(batch)
        parts.append(outcome.message)
    outcome.message = f"dry run: {'; '.join(parts)}"
    return outcome


async def write_outdated(desk: Desk, campaign: Campaign, path: Path) -> None:
    """A row for each output and each of its inputs that has since been corrected or retired."""

    def write() -> None:
        tasks, files = corrections.outdated(desk.catalog, campaign)
        names = {
            "task": campaign.tasks.names.take(tasks.tolist()),
            "file": desk.catalog.files.names.take(files.tolist()),
        }
        pq.write_table(pa.table(names, pa.schema(dict.fromkeys(names, pa.large_string()))), path)

    async with desk.inventory_lock:
        await waits.in_thread(write)
    await desk.leader.confirm()
