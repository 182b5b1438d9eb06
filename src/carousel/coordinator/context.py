"""What the API's handlers have to hand during one term."""

import asyncio
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from carousel.config import Site
from carousel.coordinator import preparation, steps, tables
from carousel.coordinator.growth import Growth
from carousel.coordinator.leader import Leader
from carousel.coordinator.offload import THREAD_LIMIT_ROWS, Offload
from carousel.coordinator.uploads import Uploads
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import FilesAdded

B = TypeVar("B")


class LeaderContext:
    def __init__(self, site: Site, leader: Leader, offload: Offload, uploads: Uploads) -> None:
        self.site, self.leader, self.offload, self.uploads = site, leader, offload, uploads
        self.catalog, self.engine = leader.catalog, leader.engine
        self.blobs, self.ledger = leader.replica.blobs, leader.replica.ledger
        self.inventory_lock, self.redo_lock = asyncio.Lock(), asyncio.Lock()
        self.growth = Growth(self)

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

    async def publish_tasks(self, path: Path) -> tuple[str, tables.MappedTasks]:
        blob, tasks = await self.publish(path, tables.MappedTasks)
        await asyncio.to_thread(self.catalog.files.tally, tasks)
        return blob, tasks

    async def rows_with(self, upload: Path) -> int:
        """For `Offload`: how much there is to do with an upload and the inventory."""
        weight = await self.offload.run(0, tables.upload_weight, upload, THREAD_LIMIT_ROWS)
        return weight + len(self.catalog.files)

    def inventory_paths(self, *, moves: bool = True) -> list[Path]:
        records = self.catalog.site.inventory
        return [self.blobs.path(x.blob) for x in records if moves or isinstance(x, FilesAdded)]

    async def task_ids(self, campaign: Campaign, names: list[str]) -> NDArray[np.int32]:
        if campaign.step:
            return steps.rows_named(campaign, campaign.step, names)
        paths = [self.blobs.path(campaign.blob)]
        return await self._find(paths, campaign.tasks.count, "task", names, campaign.name)

    async def file_id(self, name: str) -> int:
        return int((await self.file_ids([name]))[0])

    async def file_ids(self, names: list[str]) -> NDArray[np.int32]:
        paths = self.inventory_paths(moves=False)
        return await self._find(paths, len(self.catalog.files), "file", names, "the inventory")

    async def _find(
        self, paths: list[Path], rows: int, column: str, names: list[str], where: str
    ) -> NDArray[np.int32]:
        # A scan allocates little and holds no interpreter lock, so it needs no process of its own.
        work = 0 if len(names) <= preparation.MAX_SCANNED_NAMES else rows
        return await self.offload.run(work, preparation.find, paths, column, names, where)
