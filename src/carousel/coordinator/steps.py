"""What a coordinator does for steps beside the core: their submission, names and lineage."""

import asyncio
import math
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import polars as pl
import pyarrow as pa
from numpy.typing import NDArray

from carousel.coordinator import tables
from carousel.coordinator.ledger import Pages
from carousel.core.campaigns.intake import Candidate
from carousel.core.catalog.bulk import TaskBatch
from carousel.core.catalog.campaign import Campaign, Step
from carousel.core.catalog.datasets import Datasets
from carousel.core.catalog.state import Catalog
from carousel.core.catalog.steps import Ints, ranges
from carousel.core.catalog.succession import chain_of, through
from carousel.core.catalog.ties import head_of
from carousel.core.steps import raw
from carousel.core.steps.cascade import SLICE
from carousel.core.steps.selection import Selection
from carousel.errors import BadInput, NotFound
from carousel.inputs.resolve import TASKS_SCHEMA
from carousel.protocol.commands import Reading
from carousel.protocol.worker import LOG_NAME, log_name

MAX_EXAMPLES = 3
NAMES_AT_ONCE = 100_000
OUTPUTS_MEASURED = 10_000


def head_tasks(
    catalog: Catalog, name: str, new: Mapping[str, Candidate]
) -> tuple[str, TaskBatch] | None:
    """Return the name and the tasks of the campaign at the head of this one's chain, if any.

    Here and below, `new` has the campaigns that come earlier in the same submission.
    """
    if name in catalog.campaign_ids:
        head = head_of(catalog.campaign(name))
        return head.name, head.tasks
    if name not in new:
        return None
    if reading := new[name].record.spec.outputs_of:
        others = {key: each for key, each in new.items() if key != name}  # it may be a cycle
        return head_tasks(catalog, reading.campaign, others)
    return name, new[name].tasks


async def write_tasks(
    catalog: Catalog, reading: Reading, new: Mapping[str, Candidate], path: Path
) -> None:
    """Write the tasks that a step declares: none, unless it reads tape too."""
    table = TASKS_SCHEMA.empty_table()
    if reading.with_raw and (parent := _raw_tasks(catalog, reading.campaign, new)) is not None:
        table = await asyncio.to_thread(raw.task_list, parent, reading, catalog.files.datasets)
    await asyncio.to_thread(tables.write, table, path)


def _raw_tasks(catalog: Catalog, name: str, new: Mapping[str, Candidate]) -> TaskBatch | None:
    if name in catalog.campaign_ids:
        return raw.parent_tasks(catalog.campaign(name).root)
    if not head_tasks(catalog, name, new):  # the core refuses a chain with no head
        return None
    tasks, is_open = new[name].tasks, bool(new[name].record.patterns)
    raw.check_parent(name, reads_tape=bool(tasks.count), is_open=is_open)
    return tasks


def require_unmixed(head: str, tasks: TaskBatch, datasets: Datasets, reading: Reading) -> None:
    """Refuse a step that would join outputs which a task table gives different datasets."""
    joins = reading.group_by or (reading.files_per_task or 1) > 1 or reading.bytes_per_task
    if not joins or reading.group_by in ("input", "all") or "dataset" not in tasks.columns:
        return
    named = pl.Series(tasks.columns["dataset"].array(np.arange(tasks.count)))
    pairs = pl.DataFrame(
        {"own": datasets.numbers(tasks.inputs[tasks.offsets[:-1]]), "named": named}
    )
    mixed = pairs.unique().filter(pl.col("own").is_duplicated()).sort("own", "named")
    if mixed.height:
        (number, one), (_, other) = mixed.head(2).rows()
        raise BadInput(
            f"a step groups by the inventory's datasets, so within {datasets.names[number]!r} it "
            f"would join what {head}'s task table calls {one!r} and {other!r}. Submit a campaign "
            'for each, or write group_by = "all" if they may be joined'
        )


def require_a_match(pages: Pages, reading: Reading) -> None:
    """Refuse patterns that none of the parent's outputs so far has a file for."""
    files = pages.commits().filter(pl.col("campaign").is_in(pages.only or ()))
    name, log = pl.col("files").struct.field("name"), pl.format(LOG_NAME, "attempt")
    names = files.select("attempt", "files").explode("files").filter(name != log).select(name)
    selection = Selection(reading)
    examples: list[str] = []
    for some in (names.head(NAMES_AT_ONCE), names.unique()):  # mostly, the first few settle it
        for part in some.collect().to_series().to_frame().iter_slices(NAMES_AT_ONCE):
            listed = part.to_series().to_list()
            if any(map(selection.wants, listed)):
                return
            examples = examples or listed[:MAX_EXAMPLES]
    if examples:
        raise BadInput(
            f"no output of {reading.campaign} has a file that matches "
            f"{' or '.join(map(repr, reading.files))}; they have such as {', '.join(examples)}"
        )


def measure(pages: Pages, reading: Reading) -> tuple[float | None, float | None]:
    """The files and the bytes that a step would read of an output, by the parent's first ones."""
    commits = pages.commits().filter(pl.col("campaign").is_in(pages.only or ()))
    rows = commits.select("attempt", "files").head(OUTPUTS_MEASURED).collect().rows()
    selection = Selection(reading)
    sizes = [
        file["size"]
        for attempt, files in rows
        for file in files
        if selection.wants(file["name"]) and file["name"] != log_name(attempt)
    ]
    return (len(sizes) / len(rows), sum(sizes) / len(rows)) if rows else (None, None)


def rows_named(campaign: Campaign, step: Step, names: list[str]) -> NDArray[np.int32]:
    """A step's tasks are named by their keys."""
    for name in names:
        number = name.isascii() and name.isdecimal() and len(name) < 11 and name == str(int(name))
        if not number or int(name) >= step.keys:
            raise NotFound(f"{campaign.name} has no task named {name!r}")
    return np.asarray(step.row.values[[int(name) for name in names]])


async def remainder(catalog: Catalog, step: Campaign) -> NDArray[np.bool_]:
    """Which tasks at the head of its production have outputs that have not got through a step."""
    chain, left = chain_of(step), np.zeros(head_of(step).versions.count, np.bool_)
    lost = step.lost()
    for start in range(0, len(left), SLICE):
        keys = np.arange(start, min(start + SLICE, len(left)), dtype=np.int32)
        left[keys] = ~through(catalog, chain, keys, lambda _, rows: ~np.isin(rows, lost))[0]
        await asyncio.sleep(0)
    return left


@dataclass(frozen=True)
class Lineage:
    """A step's task list, down to the tasks that read tape. These columns only ever grow."""

    keys: Ints  # by row
    latest: NDArray[np.bool_]  # by row: no later one has its key, and it was not dissolved
    links: list[tuple[Ints, Ints]]  # `Step.starts` and `Step.sources`: its own, its parent's...
    shared: list[int]  # the files that every task of it, or of a step before it, was given

    @classmethod
    def of(cls, step: Step) -> "Lineage":
        latest = np.zeros(step.count, np.bool_)
        latest[step.row.values] = ~step.is_dissolved.values
        links, shared, above = [], list[int](), step
        while True:
            links.append((above.starts.values, above.sources.values))
            shared += above.supplier.tasks.inputs.tolist() if above.supplier else []
            if above.parent.step is None:
                return cls(step.key.values, latest, links, shared)
            above = above.parent.step

    @property
    def width(self) -> int:
        """About how many tasks that read tape lie behind each of its own."""
        return math.prod(
            len(sources) // max(len(starts) - 1, 1) or 1 for starts, sources in self.links
        )

    def declared(self, rows: Ints, tasks: TaskBatch, with_files: bool) -> pa.Table:
        """These rows as a task list. `files` are those on tape that each stems from, and `reads`
        the names of its parent's tasks. `tasks` is the list that reads tape.
        """
        keys = self.keys[rows]
        columns = {"task": pa.array(keys).cast(pa.large_string())}
        if not with_files:
            return pa.table(columns)
        offsets = np.arange(len(keys) + 1)
        for depth, (starts, sources) in enumerate(self.links):
            keys, offsets = _follow(keys, offsets, starts, sources)
            if not depth:
                direct = len(self.links) == 1
                names = tasks.names.array(keys) if direct else pa.array(keys)
                columns["reads"] = pa.LargeListArray.from_arrays(
                    offsets, names.cast(pa.large_string())
                )
        files, offsets = _follow(keys, offsets, tasks.offsets, tasks.inputs)
        listed = pl.Series(pa.LargeListArray.from_arrays(offsets, files))
        if self.shared:
            listed = listed.list.concat(pl.Series([self.shared], dtype=listed.dtype))
        if len(files) > len(rows) or self.shared:
            listed = listed.list.unique(maintain_order=True)
        return pa.table(columns | {"files": listed.to_arrow()})


def _follow(keys: Ints, offsets: Ints, starts: Ints, targets: Ints) -> tuple[Ints, Ints]:
    """Replace each key in the lists by all that it reads."""
    counts = starts[keys + 1] - starts[keys]
    return targets[ranges(starts[keys], counts)], np.r_[0, np.cumsum(counts)][offsets]
