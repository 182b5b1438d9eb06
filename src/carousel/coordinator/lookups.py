"""Reads from the ledger what the core needs to know of commits: their files."""

from dataclasses import replace

import numpy as np
import polars as pl

from carousel.coordinator.ledger import Pages
from carousel.coordinator.offload import THREAD_LIMIT_ROWS, Offload
from carousel.coordinator.replica import Replica
from carousel.core.interface import Commit, Lookup
from carousel.core.outputs.replicas.needs import Tasks
from carousel.errors import Unavailable
from carousel.protocol.worker import OutputFile, Tree


async def commits(replica: Replica, offload: Offload, wanted: Lookup) -> list[Commit] | str:
    """The commits must be durable: the ledger has no others.

    A task commits once, so the tail need not be decoded if the segments have all the answer.
    """
    pages = replica.ledger.pages([replica.catalog.campaigns[wanted.campaign]])
    try:
        question = wanted.campaign, wanted.tasks, wanted.most_files
        span = int(np.ptp(wanted.tasks)) if len(wanted.tasks) else 0
        rows = (sealed := replace(pages, tail=[])).rows_among(span)
        if len(wanted.tasks) and pages.segments and pages.tail and rows <= THREAD_LIMIT_ROWS:
            found = await offload.run(rows, _read_if_whole, sealed, *question)
            if found is not None:
                return found
        if pages.rows_among(0) > THREAD_LIMIT_ROWS:  # for its tail alone
            replica.ledger.long_searches[pages.tail[-1][0]] += 1
        pages = replace(pages, tasks=frozenset(wanted.tasks.tolist()))
        return await offload.run(pages.rows_among(span), read, pages, *question)
    except (Unavailable, OSError) as error:
        return f"the leader cannot read its ledger: {error}"


def _read_if_whole(
    pages: Pages, campaign: int, tasks: Tasks, most_files: int | None
) -> list[Commit] | None:
    found = _rows(pages.commits(), campaign, tasks).select(pl.col("task_id").n_unique()).collect()
    return read(pages, campaign, tasks, most_files) if found.item() == len(tasks) else None


def read(pages: Pages, campaign: int, tasks: Tasks, most_files: int | None = None) -> list[Commit]:
    ledger = pages.commits()
    if most_files and len(tasks):
        tasks = _first(ledger, campaign, tasks, most_files)
    if not len(tasks):
        return []
    names = "task_id", "attempt", "revision", "files", "sha256", "at", "seconds", "tree"
    rows = _rows(ledger, campaign, tasks).select(names).collect().iter_rows()
    return [
        Commit(
            campaign,
            task,
            attempt,
            revision,
            [OutputFile(**it) for it in files],
            sha256,
            at,
            seconds,
            Tree.decoded(tree),
        )
        for task, attempt, revision, files, sha256, at, seconds, tree in rows
    ]


def _rows(ledger: pl.LazyFrame, campaign: int, tasks: Tasks) -> pl.LazyFrame:
    task = pl.col("task_id")
    wanted = task.is_between(int(tasks.min()), int(tasks.max())) & task.is_in(tasks.tolist())
    return ledger.filter((pl.col("campaign") == campaign) & wanted)


def _first(ledger: pl.LazyFrame, campaign: int, tasks: Tasks, most_files: int) -> Tasks:
    """The tasks up to the one with which their outputs list about so many names."""
    others = pl.col("tree").str.count_matches('","', literal=True).fill_null(0)
    counts = _rows(ledger, campaign, tasks).select("task_id", n=pl.col("files").list.len() + others)
    before = pl.col("n").cum_sum() - pl.col("n")
    return counts.sort("task_id").filter(before < most_files).collect()["task_id"].to_numpy()
