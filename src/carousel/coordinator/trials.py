"""What a coordinator does for a production's trial: it chooses the tasks, and reports on them."""

import asyncio
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
import polars as pl

from carousel.coordinator import counting, manifest
from carousel.coordinator.context import LeaderContext
from carousel.coordinator.ledger import Pages
from carousel.core.campaigns.intake import Candidate
from carousel.core.catalog import trials
from carousel.core.catalog.bulk import TaskBatch
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.files import Files
from carousel.core.catalog.records import TaskState, pack, unpack
from carousel.core.catalog.state import Catalog
from carousel.core.catalog.succession import chain_of, through
from carousel.core.catalog.ties import head_of
from carousel.core.steps.selection import Selection
from carousel.core.steps.task_builder import first_labels
from carousel.errors import BadInput, Conflict
from carousel.inputs import first_tasks
from carousel.protocol.api import TrialFailure, TrialFigures, TrialReport
from carousel.protocol.commands import Reading

MAX_CAUSES = 5  # of each campaign, the most frequent


async def choose(
    catalog: Catalog, candidate: Candidate, first: int | str, together: Sequence[Candidate]
) -> None:
    """Note in a head's record which tasks its trial has. A step follows its head."""
    record, name = candidate.record, candidate.record.spec.name
    if record.patterns:
        raise BadInput(f"{name} is open, so --first cannot tell its whole: use --sample")
    if not (reading := record.spec.outputs_of):
        count = first_tasks.how_many(first, candidate.tasks.count)
        below = [Selection(it) for it in _readings_below(name, together)]
        record.first = await asyncio.to_thread(_first, catalog.files, candidate.tasks, below, count)
    elif reading.campaign in catalog.campaign_ids:
        parent = catalog.campaign(reading.campaign)
        if not parent.on_trial:
            raise Conflict(f"{parent.name} is not on trial, so try {name} with --sample")


def _readings_below(parent: str, together: Sequence[Candidate]) -> Iterator[Reading]:
    for place, candidate in enumerate(together):
        spec = candidate.record.spec
        if spec.outputs_of and spec.outputs_of.campaign == parent:
            yield spec.outputs_of
            yield from _readings_below(spec.name, together[place + 1 :])


def _first(files: Files, tasks: TaskBatch, steps: list[Selection], count: int) -> bytes:
    """A step's groups are tried whole. One that may be cut is so only if they are large."""
    firsts, groups = tasks.inputs[tasks.offsets[:-1]], None
    for group_by in ("input", "dataset"):
        if its := [it for it in steps if it.reading.group_by == group_by]:
            keys = np.arange(tasks.count)
            numbers = (
                tasks.datasets.numbers(keys) if tasks.datasets else files.datasets.numbers(firsts)
            )
            labels = firsts if group_by == "input" else first_labels(numbers, firsts, group_by)
            may_cut = all(it.has_limit for it in its)
            if not may_cut or tasks.count <= count * len(np.unique(labels)):
                groups = labels
    return pack(first_tasks.choose(files.cartridge[firsts], groups, count))


async def report(leading: LeaderContext, campaign: Campaign) -> TrialReport:
    head = head_of(campaign)
    await leading.reviewed(*trials.production(head))
    if not head.on_trial:
        raise Conflict(
            f"{campaign.name} is not on trial: `carousel status {campaign.name}` has its figures"
        )
    first, files = unpack(head.facts.declared.first), leading.catalog.files
    cartridges = len(np.unique(files.cartridge[head.tasks.inputs_of(first)]))
    found = TrialReport(tasks=len(first), whole_tasks=head.tasks.count, cartridges=cartridges)
    found.shortcomings = trials.shortcomings(head)
    for root in trials.production(head):
        if not root.is_sample:
            found.campaigns.append(await _figures(leading, root, head))
    return found


async def _figures(leading: LeaderContext, root: Campaign, head: Campaign) -> TrialFigures:
    """The whole is estimated by bytes on tape: all, over those that have got through this root."""
    catalog, keys = leading.catalog, unpack(head.facts.declared.first)
    passed = head.versions.states(keys) == TaskState.COMMITTED
    if root.step:
        passed = through(catalog, chain_of(root), keys, lambda _, rows: rows >= 0)[1]
    passed_bytes = catalog.input_bytes_of(head, keys[passed])
    by_count = head.tasks.count / max(int(passed.sum()), 1)
    found = TrialFigures(
        name=root.name,
        revision=root.revision,
        held=sum(it.facts.counts[TaskState.HELD] for it in root.family if not it.ended),
        scale=head.facts.input_bytes / passed_bytes if passed_bytes else by_count,
    )
    books, members = manifest.Books.of(catalog, root, set()), root.family.copy()
    amended = [head, *(step for step, _ in chain_of(root))]
    floor = max(floor for it in amended for floor in (0, *it.facts.revision_floors))
    await leading.leader.confirm()
    pages = leading.ledger.pages(members)
    work = found, books, pages, head.tasks
    found = await leading.offload.run(pages.rows + root.tasks.count, _measured, *work)
    found.whole_tasks = root.versions.count
    if not root.reads_tape:
        found.whole_tasks = round(found.committed * found.scale)
    for cause in await leading.offload.run(pages.rows, _causes, pages, floor):
        task = catalog.campaigns[cause.pop("campaign")].tasks.names[cause.pop("task_id")]
        found.failures.append(TrialFailure(task=task, **cause))
    return found


def _measured(
    found: TrialFigures, books: manifest.Books, pages: Pages, tasks: TaskBatch
) -> TrialFigures:
    made = pl.concat(
        pages.commits().filter(pl.col("task_id").is_in(rows.tolist()), campaign=member)
        for member, rows in manifest.standing(books, tasks)
    )
    sums = made.select(
        committed=pl.len(),
        seconds=pl.sum("seconds"),
        most_seconds=pl.max("seconds"),
        cpu_seconds=pl.sum("cpu_ms") / 1_000,
        peak_memory_bytes=pl.max("peak_kib") * 1_024,
        output_bytes=pl.sum("size"),
        most_output_bytes=pl.max("size"),
    )
    for key, value in sums.collect().row(0, named=True).items():
        setattr(found, key, value or 0)
    found.counters = counting.add_up(books, pages, tasks).sums
    return found


def _causes(pages: Pages, floor: int) -> list[dict[str, Any]]:
    """Group the failures by cause. Attempts below `floor` are those of an earlier trial."""
    own = pl.col("campaign").is_in(pages.only or ()) & (pl.col("attempt") >= floor)
    causes = pages.failures().filter(own).sort("attempt").group_by("cause")
    tasks = pl.struct("campaign", "task_id").n_unique()
    found = causes.agg(pl.last("campaign", "task_id", "log_tail"), attempts=pl.len(), tasks=tasks)
    return found.sort("attempts", "cause", descending=True).head(MAX_CAUSES).collect().to_dicts()
