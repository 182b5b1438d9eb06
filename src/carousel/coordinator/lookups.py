"""Reads from the ledger what delivery needs to know of commits: their files, and for a redo the
files of the outputs that they supersede.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import polars as pl
from numpy.typing import NDArray

from carousel.coordinator import tables
from carousel.coordinator.ledger import Pages
from carousel.coordinator.offload import Offload
from carousel.coordinator.replica import Replica
from carousel.core.catalog.campaign import Step
from carousel.core.catalog.state import COMMITTED
from carousel.core.catalog.steps import NONE
from carousel.core.interface import Commit, Lookup
from carousel.core.outputs.needs import Tasks
from carousel.errors import Unavailable
from carousel.inputs import lookup
from carousel.protocol import destination
from carousel.protocol.worker import OutputFile


@dataclass(frozen=True, slots=True)
class _Member:
    """A campaign, or one of its redos."""

    id: int
    tasks: Path
    standing: NDArray[np.bool_] | None  # by task; only if outputs may share a path


async def commits(replica: Replica, offload: Offload, wanted: Lookup) -> list[Commit] | str:
    """The commits must be durable: the ledger has no others."""
    campaign = replica.catalog.campaigns[wanted.campaign]
    redo = wanted.superseded and campaign.facts.declared.parent is not None
    family = campaign.root.family if redo else [campaign]
    earlier = (
        _earlier_rows(campaign.step, wanted.tasks) if campaign.step and wanted.superseded else []
    )
    templates = {old.path for member in family for old in member.destinations}
    sharing = (len(family) > 1 or bool(earlier)) and any(map(destination.may_clash, templates))
    members = [
        _Member(
            member.id,
            replica.blobs.path(member.blob),
            member.state == COMMITTED if sharing else None,
        )
        for member in family
    ]
    pages = replica.ledger.pages(family)
    try:
        return await offload.run(
            pages.rows, read, pages, campaign.id, wanted.tasks, members, earlier
        )
    except (Unavailable, OSError) as error:
        return f"the leader cannot read its ledger: {error}"


def _earlier_rows(step: Step, tasks: Tasks) -> list[tuple[int, int]]:
    """A step is redone in place. Each of these rows, with each row that it supersedes."""
    pairs: list[tuple[int, int]] = []
    rows = tasks
    while len(rows):
        rows = step.previous.values[rows]
        tasks, rows = tasks[rows != NONE], rows[rows != NONE]
        pairs += zip(tasks.tolist(), rows.tolist(), strict=True)
    return pairs


def read(
    pages: Pages,
    campaign: int,
    tasks: Tasks,
    members: list[_Member],
    in_place: Sequence[tuple[int, int]] = (),
) -> list[Commit]:
    ledger = pages.commits()
    found = _commits(ledger, campaign, tasks)
    earlier = [member for member in members if member.id < campaign]
    if earlier:
        own = next(member for member in members if member.id == campaign)
        names = pl.Series(tables.read(own.tasks)["task"].take(tasks))
        for member in earlier:
            rows = lookup.rows_of(names, pl.Series(tables.read(member.tasks)["task"]))
            old = _commits(ledger, member.id, rows[rows != lookup.ABSENT])
            for task, row in zip(tasks.tolist(), rows.tolist(), strict=True):
                if task in found and row in old:
                    found[task].superseded.append(old[row])
    replaced = _commits(ledger, campaign, np.array([row for _, row in in_place]))
    for task, row in in_place:
        found[task].superseded.append(replaced[row])
    if earlier or in_place:
        _spare_shared(ledger, members, found)
    return list(found.values())


def _commits(ledger: pl.LazyFrame, campaign: int, tasks: Tasks) -> dict[int, Commit]:
    if not len(tasks):
        return {}
    task = pl.col("task_id")
    wanted = task.is_between(int(tasks.min()), int(tasks.max())) & task.is_in(tasks.tolist())
    rows = ledger.filter((pl.col("campaign") == campaign) & wanted)
    columns = rows.select("task_id", "attempt", "revision", "files", "sha256").collect()
    return {
        task_id: Commit(
            campaign, task_id, attempt, revision, [OutputFile(**f) for f in files], [], sha256
        )
        for task_id, attempt, revision, files, sha256 in columns.iter_rows()
    }


def _spare_shared(ledger: pl.LazyFrame, members: list[_Member], found: dict[int, Commit]) -> None:
    """Two outputs with the same file at the same path were both delivered by one copy of it. While
    either stands, that copy is not the other's to replace.
    """
    stale = [old for commit in found.values() for old in commit.superseded]
    sums = pl.Series([file.sha256 for old in stale for file in old.files], dtype=pl.Binary)
    shared: set[tuple[str, bytes]] = set()
    for member in members:
        if member.standing is not None:
            files = ledger.filter(campaign=member.id).select("task_id", "files").explode("files")
            alike = files.unnest("files").filter(pl.col("sha256").is_in(sums.implode())).collect()
            standing = alike.filter(pl.Series(member.standing[alike["task_id"].to_numpy()]))
            shared.update(standing.select("name", "sha256").unique().iter_rows())
    for old in stale:
        old.files = [file for file in old.files if (file.name, file.sha256) not in shared]
