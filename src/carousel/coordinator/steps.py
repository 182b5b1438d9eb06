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
from carousel.coordinator.mixing import chain_to
from carousel.core.campaigns.intake import Candidate
from carousel.core.catalog.bulk import TaskBatch
from carousel.core.catalog.campaign import Campaign, Step
from carousel.core.catalog.records import Declared
from carousel.core.catalog.state import Catalog
from carousel.core.catalog.steps import Ints, ranges
from carousel.core.catalog.succession import chain_of, through
from carousel.core.catalog.ties import head_of
from carousel.core.steps import raw
from carousel.core.steps.cascade import SLICE
from carousel.core.steps.selection import Selection
from carousel.errors import BadInput, NotFound
from carousel.inputs.resolve import TASKS_SCHEMA
from carousel.protocol import members
from carousel.protocol.commands import Reading
from carousel.protocol.patterns import Unmatched
from carousel.protocol.worker import LOG_NAME, Tree, log_name

MAX_EXAMPLES = 3
NAMES_AT_ONCE = 100_000
OUTPUTS_MEASURED = 10_000


async def write_tasks(
    catalog: Catalog, step: Declared, reading: Reading, new: Mapping[str, Candidate], path: Path
) -> None:
    """Write the tasks that a step declares: none, unless it reads tape too. `new` has the campaigns
    that come earlier in the same submission.
    """
    table = TASKS_SCHEMA.empty_table()
    if reading.with_raw and (parent := _raw_tasks(catalog, reading.campaign, new)) is not None:
        if members.FIELD in parent.columns:
            raise BadInput(f"{reading.campaign} reads members of bundles, which `with_raw` cannot")
        arity = chain_to(catalog, reading.campaign, new)[-1].declared.arity
        if arity and arity.folders:
            raise BadInput(f"{reading.campaign} reads folders, which `with_raw` cannot")
        if step.spec.name in catalog.campaign_ids:  # a repeat gets the same tasks
            step = catalog.campaign(step.spec.name).facts.declared
        inventory, edition = catalog.files.datasets, step.dataset_edition
        rules = inventory if edition is None else inventory.as_of(edition), step.strict_inputs
        table = await asyncio.to_thread(raw.task_list, parent, reading, *rules)
    await asyncio.to_thread(tables.write, table, path)


def _raw_tasks(catalog: Catalog, name: str, new: Mapping[str, Candidate]) -> TaskBatch | None:
    if name in catalog.campaign_ids:
        return raw.parent_tasks(catalog.campaign(name).root)
    if not chain_to(catalog, name, new):  # the core refuses a chain with no head
        return None
    tasks, is_open = new[name].tasks, bool(new[name].record.patterns)
    raw.check_parent(name, reads_tape=bool(tasks.count), is_open=is_open)
    return tasks


def require_matches(pages: Pages, reading: Reading, parent_is_final: bool) -> None:
    """Refuse a pattern that matches nothing in the parent's outputs. While the parent may make
    more, one pattern that matches is enough: the step runs no task until the others do.
    """
    commits = pages.commits().filter(pl.col("campaign").is_in(pages.only or ()))
    name, log = pl.col("files").struct.field("name"), pl.format(LOG_NAME, "attempt")
    names = commits.select("attempt", "files").explode("files").filter(name != log).select(name)
    unmatched, examples = Unmatched(reading.files), list[str]()

    def lacking() -> list[str]:
        return [it for it in unmatched.patterns if it not in reading.optional_files]

    for some in (names.head(NAMES_AT_ONCE), names.unique()):  # mostly, the first few settle it
        for part in some.collect().to_series().to_frame().iter_slices(NAMES_AT_ONCE):
            listed = part.to_series().to_list()
            if unmatched.strike_off(listed) and not (parent_is_final and lacking()):
                return
            examples = examples or listed[:MAX_EXAMPLES]
    if len(unmatched.patterns) < len(set(reading.files)):  # empty folders come only with a file
        for tree in commits.select(pl.col("tree").drop_nulls().unique()).collect().to_series():
            unmatched.strike_off(Tree.decoded(tree).empty_folders)
    if examples and lacking():
        patterns = " or ".join(map(repr, lacking()[:MAX_EXAMPLES]))
        raise BadInput(
            f"no output of {reading.campaign} has a file that matches {patterns}; they have such "
            f"as {', '.join(examples)}"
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
