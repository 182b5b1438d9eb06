"""Sums a campaign's counters over the outputs that stand.

The sums are worked out from the ledger each time. So no redo, loss or restore has to correct them.
"""

from decimal import Decimal

import numpy as np
import polars as pl

from carousel.coordinator import manifest
from carousel.coordinator.context import LeaderContext
from carousel.coordinator.ledger import Pages
from carousel.core.catalog.account import redo_forgotten
from carousel.core.catalog.bulk import TaskBatch
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import Flaw, TaskState
from carousel.core.catalog.ties import head_of
from carousel.core.outputs import deletion
from carousel.errors import Conflict, TooLarge
from carousel.protocol import counters
from carousel.protocol.api import Counters

MAX_NAMES = 10_000
_WHOLE = r"^-?[0-9]{1,18}$"


async def sums(leading: LeaderContext, campaign: Campaign) -> Counters:
    await leading.reviewed(campaign)
    if alarm := redo_forgotten(campaign):
        raise Conflict(alarm.text)
    books = manifest.Books.of(leading.catalog, campaign, set())
    members = deletion.scope(campaign).copy()
    tasks = (head_of(campaign) if campaign.step else campaign).longest
    await leading.leader.confirm()
    pages = leading.ledger.pages(members)
    return await leading.offload.run(pages.rows + campaign.tasks.count, add_up, books, pages, tasks)


def add_up(books: manifest.Books, pages: Pages, tasks: TaskBatch) -> Counters:
    found, commits = Counters(), pages.commits()
    for campaign, standing in manifest.standing(books, tasks):
        found.outputs += len(standing)
        for start in range(0, len(standing), manifest.PAGE_ROWS):
            some = standing[start : start + manifest.PAGE_ROWS]
            near = pl.col("task_id").is_between(int(some.min()), int(some.max()))
            rows = commits.filter(near, campaign=campaign).select("task_id", "counters").collect()
            _add(found, rows["counters"].filter(pl.Series(np.isin(rows["task_id"], some))))
    # By now the books have each task's latest version.
    flaws = books.flaws[books.state == TaskState.COMMITTED]
    found.withheld = int(np.count_nonzero(flaws & int(Flaw.OUTDATED | Flaw.DOUBTFUL)))
    return found


def _add(found: Counters, texts: pl.Series) -> None:
    entries = texts.drop_nulls().str.extract_all(counters.ENTRY).explode().drop_nulls()
    pairs = entries.str.extract_groups(counters.ENTRY).struct.rename_fields(["name", "number"])
    number, whole = pl.col("number"), pl.col("number").str.contains(_WHOLE)
    groups = pairs.struct.unnest().group_by("name", maintain_order=True)
    wholes = number.filter(whole).cast(pl.Int64).cast(pl.Int128).sum()
    for name, outputs, total, others in groups.agg(
        pl.len(), wholes, x=number.filter(~whole)
    ).rows():
        total = counters.add(found.sums.get(name, 0), total, *map(Decimal, others))
        found.sums[name], found.counted[name] = total, found.counted.get(name, 0) + outputs
    if len(found.sums) > MAX_NAMES:
        raise TooLarge(f"there are over {MAX_NAMES:,} different counters: the manifest has each")
