"""What the API's handlers have to hand during one term."""

import asyncio
import hashlib
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar, TypeVarTuple

import numpy as np
from numpy.typing import NDArray

from carousel.config import Site
from carousel.coordinator import preparation, steps, tables
from carousel.coordinator.leader import Leader
from carousel.coordinator.offload import THREAD_LIMIT_ROWS, Offload
from carousel.coordinator.residents import Residents
from carousel.coordinator.uploads import Uploads
from carousel.core.catalog import set_aside
from carousel.core.catalog.bulk import EnclosedTasks, TaskBatch
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.standing import under_review
from carousel.errors import Conflict
from carousel.inputs.archive import Archive, Overrun, Version

MAX_ENCLOSED_TASKS_BYTES = 2**14  # some 4,000 inputs
PLANS_AT_ONCE = 2  # any reader may ask for one, so they leave most of `Offload` to other work

B = TypeVar("B")
Arguments = TypeVarTuple("Arguments")


@dataclass(slots=True)
class Look:
    """The latest search for one open campaign's new files."""

    version: Version | None = None  # of the inventory
    rests_until: float = 0
    refused_in: object = None  # the room that there was, if its new files did not fit
    left_out: str = ""  # which matching files it could not take in, and why


class LeaderContext:
    def __init__(self, site: Site, leader: Leader, offload: Offload, uploads: Uploads) -> None:
        self.site, self.leader, self.offload, self.uploads = site, leader, offload, uploads
        self.catalog, self.engine = leader.catalog, leader.engine
        self.blobs, self.ledger = leader.replica.blobs, leader.replica.ledger
        self.inventory_lock, self.redo_lock = asyncio.Lock(), asyncio.Lock()
        self.growth_lock, self.looks = asyncio.Lock(), dict[int, Look]()  # by campaign
        self.plan_turns = asyncio.Semaphore(PLANS_AT_ONCE)
        self.residents = Residents(offload)
        self.archives = leader.replica.archives
        self._archive = 0, Archive()  # after so many changes

    @contextmanager
    def scratch(self) -> Iterator[Path]:
        path = self.blobs.scratch()
        try:
            yield path
        finally:
            path.unlink(missing_ok=True)

    async def publish(self, path: Path, load: Callable[[Path], B]) -> tuple[str, B]:
        """Make a scratch file a blob on a majority of coordinators, and load it."""
        blob = await self.blobs.publish(path)
        return blob, await asyncio.to_thread(load, self.blobs.path(blob))

    async def publish_tasks(self, path: Path) -> tuple[str, TaskBatch]:
        """Return a new campaign's task list and its name. A short one is left to go in the log."""
        if path.stat().st_size <= MAX_ENCLOSED_TASKS_BYTES:
            file = path.read_bytes()
            return hashlib.sha256(file).hexdigest(), EnclosedTasks(file)
        self.blobs.require_room(path)
        blob, tasks = await self.publish(path, tables.MappedTasks)
        await asyncio.to_thread(self.catalog.files.tally, tasks)
        return blob, tasks

    async def weight(self, upload: Path) -> int:
        """For `Offload`: how much there is to do with an upload."""
        return await self.offload.run(0, tables.upload_weight, upload, THREAD_LIMIT_ROWS)

    async def archive(self) -> Archive:
        """Return the inventory as it is now."""
        changes = self.catalog.site.inventory
        while self._archive[0] != len(changes):
            blobs = [record.blob for record in changes]
            self._archive = len(blobs), await asyncio.to_thread(self.archives.at, blobs)
        return self._archive[1]

    async def dataset_edition(self) -> int:
        """Return the edition that a question to the archive sees, if no `await` comes between."""
        await self.archive()
        return self.catalog.files.datasets.edition

    async def ask_archive(
        self, rows: int, work: Callable[[Archive, *Arguments], B], *arguments: *Arguments
    ) -> B:
        """Run `work` on the inventory: in a thread, unless its own `rows` or its reads are many."""
        archive = await self.archive()
        if rows <= THREAD_LIMIT_ROWS:
            limited = archive.allowing(THREAD_LIMIT_ROWS)
            for result in await self.offload.run(rows, _unless_overrun, work, limited, arguments):
                return result
        return await self.offload.run_large(THREAD_LIMIT_ROWS + 1, work, archive, *arguments)

    async def ask_about_upload(
        self, work: Callable[[Archive, Path, *Arguments], B], upload: Path, *arguments: *Arguments
    ) -> B:
        """Do likewise for work on an upload that is likely to be small, and may be one of many."""
        archive, most_rows = await self.archive(), THREAD_LIMIT_ROWS
        for result in await self.residents.run(
            _if_small, archive, most_rows, work, upload, arguments
        ):
            return result
        return await self.offload.run_large(most_rows + 1, work, archive, upload, *arguments)

    async def reviewed(self, *campaigns: Campaign) -> None:
        """Return once it is known which of their outputs stand. That holds until an `await`."""
        while any(under_review(self.catalog, it) for it in campaigns):
            for root in filter(None, (it.set_aside_by for it in campaigns)):
                raise Conflict(f"it is not known which outputs stand: {set_aside.alarm(root).text}")
            await self.leader.confirm()  # which takes a turn of the core, and ends with the term

    async def task_ids(self, campaign: Campaign, names: list[str]) -> NDArray[np.int32]:
        if campaign.step:
            return steps.rows_named(campaign, campaign.step, names)
        # A scan allocates little and holds no interpreter lock, so it needs no process of its own.
        work = campaign.tasks, names, campaign.name
        return await self.offload.run(0, preparation.tasks_named, *work)

    async def file_id(self, name: str) -> int:
        return int((await self.file_ids([name]))[0])

    async def file_ids(self, names: list[str]) -> NDArray[np.int32]:
        return await self.ask_archive(len(names), preparation.files_named, names)


def _if_small(
    archive: Archive, most_rows: int, work: Callable[..., B], upload: Path, rest: tuple[Any, ...]
) -> list[B]:
    if tables.upload_weight(upload, most_rows) > most_rows:
        return []
    return _unless_overrun(work, archive.allowing(most_rows), (upload, *rest))


def _unless_overrun(work: Callable[..., B], archive: Archive, rest: tuple[Any, ...]) -> list[B]:
    try:
        return [work(archive, *rest)]
    except Overrun:
        return []
