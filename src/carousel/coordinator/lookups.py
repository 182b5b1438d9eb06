"""Reads from the ledger what delivery needs to know of commits: their files, and for a redo the
files of the outputs that they supersede.
"""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import replace

import numpy as np
import polars as pl

from carousel.coordinator.ledger import Pages
from carousel.coordinator.offload import Offload
from carousel.coordinator.replica import Replica
from carousel.coordinator.sharers import Maker, leave_each_to_one, spare_shared
from carousel.coordinator.steps import forerunners
from carousel.core.catalog import succession
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.state import COMMITTED, Catalog
from carousel.core.catalog.steps import NONE
from carousel.core.interface import Commit, Lookup
from carousel.core.outputs.needs import Tasks
from carousel.core.outputs.replacing import spellings
from carousel.errors import Unavailable
from carousel.inputs import lookup
from carousel.protocol.commands import Destination
from carousel.protocol.worker import OutputFile


async def commits(replica: Replica, offload: Offload, wanted: Lookup) -> list[Commit] | str:
    """The commits must be durable: the ledger has no others."""
    campaign = replica.catalog.campaigns[wanted.campaign]
    redo = wanted.superseded and campaign.facts.declared.parent is not None
    family = campaign.root.family if redo else [campaign]
    # One that has been superseded meanwhile is never delivered, so no old file may be left to it.
    due = (campaign.state[wanted.tasks] == COMMITTED) | np.isin(wanted.tasks, wanted.leaving)
    tasks = wanted.tasks[due]
    earlier = (
        _earlier_rows(replica.catalog, campaign, tasks, wanted.seen) if wanted.superseded else []
    )
    members = [_maker(replica, member, member.destinations) for member in family]
    shared: defaultdict[Campaign, list[Destination]] = defaultdict(list)
    for number, there in wanted.sharers:
        shared[replica.catalog.campaigns[number]].append(there)
    sharers = [
        replace(_maker(replica, other, theirs), standing=other.state == COMMITTED)
        for other, theirs in shared.items()
    ]
    pages = replica.ledger.pages({*family, *shared})
    try:
        work = pages, campaign.id, wanted.tasks, members, earlier, sharers, wanted.most_files
        return await offload.run(pages.rows, read, *work, wanted.leaving)
    except (Unavailable, OSError) as error:
        return f"the leader cannot read its ledger: {error}"


def _maker(replica: Replica, campaign: Campaign, destinations: list[Destination]) -> Maker:
    tasks = campaign.step.key.values if campaign.step else replica.blobs.path(campaign.blob)
    spelt = spellings(campaign, *destinations)
    return Maker(campaign.id, campaign.name, tasks, destinations, spellings=spelt)


def _earlier_rows(
    catalog: Catalog, campaign: Campaign, tasks: Tasks, seen: succession.Seen
) -> list[tuple[int, int]]:
    """A step is redone in place. Each of these rows, with each row that it supersedes."""
    pairs: list[tuple[int, int]] = []
    rows, step = tasks, campaign.step
    if step is None:
        return pairs
    if step.dissolved:  # the last row of such a task never committed
        keys, olds = forerunners(step, step.key.values[tasks]).to_numpy().T
        asked = np.isin(heirs := step.row.values[keys], tasks)  # not if superseded meanwhile
        lasts, at = np.unique(succession.last_outputs(step, olds), return_inverse=True)
        whole = lasts != NONE
        whole[whole] = succession.replaced(catalog, campaign, lasts[whole], seen)
        asked &= whole[at]
        tasks, rows = np.r_[tasks, heirs[asked]], np.r_[rows, step.row.values[olds[asked]]]
    while len(rows):
        rows = step.previous.values[rows]
        tasks, rows = tasks[rows != NONE], rows[rows != NONE]
        pairs += zip(tasks.tolist(), rows.tolist(), strict=True)
    return pairs


def read(
    pages: Pages,
    campaign: int,
    tasks: Tasks,
    members: list[Maker],
    in_place: Sequence[tuple[int, int]],
    sharers: Sequence[Maker],
    most_files: int | None = None,
    leaving: Sequence[int] = (),
) -> list[Commit]:
    ledger = pages.commits()
    if most_files and len(tasks):
        tasks = _first(ledger, campaign, tasks, most_files)
        chosen = set(tasks.tolist())
        in_place = [(task, row) for task, row in in_place if task in chosen]
    found = _commits(ledger, campaign, tasks)
    earlier = [member for member in members if member.id < campaign]
    if earlier:
        own = next(member for member in members if member.id == campaign)
        names = own.task_names().gather(tasks)
        for member in earlier:
            rows = lookup.rows_of(names, member.task_names())
            old = _commits(ledger, member.id, rows[rows != lookup.ABSENT])
            for task, row in zip(tasks.tolist(), rows.tolist(), strict=True):
                if task in found and row in old:
                    found[task].superseded.append(old[row])
    replaced = _commits(ledger, campaign, np.array([row for _, row in in_place]))
    for task, row in in_place:
        found[task].superseded.append(replaced[row])
    for commit in (found[task] for task in leaving if task in found):
        commit.superseded.append(replace(commit, superseded=[]))
        commit.files, commit.leaving = [], True
    if sharers and (stale := [old for commit in found.values() for old in commit.superseded]):
        spare_shared(ledger, stale, members, sharers)
        leave_each_to_one(list(found.values()), members)
    return list(found.values())


def _rows(ledger: pl.LazyFrame, campaign: int, tasks: Tasks) -> pl.LazyFrame:
    task = pl.col("task_id")
    wanted = task.is_between(int(tasks.min()), int(tasks.max())) & task.is_in(tasks.tolist())
    return ledger.filter((pl.col("campaign") == campaign) & wanted)


def _first(ledger: pl.LazyFrame, campaign: int, tasks: Tasks, most_files: int) -> Tasks:
    """The tasks up to the one with which their outputs have so many files."""
    counts = _rows(ledger, campaign, tasks).select("task_id", n=pl.col("files").list.len())
    before = pl.col("n").cum_sum() - pl.col("n")
    return counts.sort("task_id").filter(before < most_files).collect()["task_id"].to_numpy()


def _commits(ledger: pl.LazyFrame, campaign: int, tasks: Tasks) -> dict[int, Commit]:
    if not len(tasks):
        return {}
    rows = _rows(ledger, campaign, tasks)
    columns = rows.select("task_id", "attempt", "revision", "files", "sha256").collect()
    return {
        task_id: Commit(
            campaign, task_id, attempt, revision, [OutputFile(**f) for f in files], [], sha256
        )
        for task_id, attempt, revision, files, sha256 in columns.iter_rows()
    }
