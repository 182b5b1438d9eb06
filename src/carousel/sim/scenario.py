"""A site and the campaigns run on it, as bench/FORMAT.md describes them."""

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from itertools import combinations
from pathlib import Path
from typing import Annotated, Literal

import msgspec
import numpy as np
import numpy.typing as npt
import polars as pl
import pyarrow as pa
from msgspec import Meta

from carousel.config import Positive
from carousel.errors import BadInput, NotFound
from carousel.protocol.commands import (
    MAX_INPUTS_PER_TASK,
    Count,
    Name,
    Priority,
    Seconds,
    Strict,
)
from carousel.protocol.tape import Timing

FILE_NAME = "scenario.toml"
TASK_SCHEMA = pa.schema({"task": pa.large_string(), "files": pa.large_list(pa.int32())})

Time = Annotated[float, Meta(ge=0, le=1e12)]
EventKind = Literal["pool_down", "pool_slow", "campaign_broken", "drives_down"]

_EVENT_KEYS: dict[EventKind, set[str]] = {
    "pool_down": {"pool"},
    "pool_slow": {"pool", "factor"},
    "campaign_broken": {"campaign"},
    "drives_down": {"count"},
}
_PAYLOAD_DEFAULTS = {"fails": 0, "straggle": 1.0}


class Library(Strict, frozen=True, kw_only=True):
    inventory: str
    drives: Positive
    drive_bytes_per_s: Seconds
    mount_s: Time
    unmount_s: Time
    locate_s: Time
    locate_bytes_per_s: Seconds

    @property
    def timing(self) -> Timing:
        return Timing(
            self.drive_bytes_per_s,
            self.mount_s,
            self.unmount_s,
            self.locate_s,
            self.locate_bytes_per_s,
        )


class Buffer(Strict, frozen=True, kw_only=True):
    cap_bytes: Count


class Pool(Strict, frozen=True, kw_only=True):
    name: Name
    nodes: Positive
    slots_per_node: Positive


class Campaign(Strict, frozen=True, kw_only=True):
    name: Name
    tasks: str
    start_s: Time
    pools: list[str] = []  # none: every pool
    priority: Priority = 0
    may_step_aside: bool = False


class Event(Strict, frozen=True, kw_only=True):
    kind: EventKind
    from_s: Time
    to_s: Time
    pool: str | None = None
    factor: Seconds | None = None
    campaign: str | None = None
    count: Positive | None = None


class Spec(Strict, frozen=True, kw_only=True):
    """The contents of `scenario.toml`."""

    library: Library
    buffer: Buffer
    pool: Annotated[list[Pool], Meta(min_length=1)]
    campaign: Annotated[list[Campaign], Meta(min_length=1)]
    event: list[Event] = []


@dataclass(frozen=True, slots=True)
class Work:
    """One campaign's tasks in the order of their first rows. Only `tasks` may reach the core."""

    tasks: pa.Table  # `task`, and `files` as rows of the inventory
    seconds: npt.NDArray[np.float64]
    fails: npt.NDArray[np.int32]
    straggle: npt.NDArray[np.float64]


@dataclass(frozen=True, slots=True)
class Scenario:
    folder: Path
    library: Library
    cap_bytes: int
    pools: list[Pool]
    campaigns: list[Campaign]
    events: list[Event]

    @property
    def inventory_path(self) -> Path:
        """For `inputs.inventory.read`."""
        return self.folder / self.library.inventory

    def work(self, campaign: Campaign, inventory: pa.Table) -> Work:
        """Read a campaign's task table, and find its files in `inventory`."""
        path = self.folder / campaign.tasks
        try:
            return _group(path, _read_rows(path, inventory["file"]))
        except FileNotFoundError:
            raise NotFound(f"{path} does not exist; {FILE_NAME} names it") from None
        except pl.exceptions.PolarsError as error:
            raise BadInput(f"{path}: {str(error).splitlines()[0]}") from None


def load(folder: Path) -> Scenario:
    """Read and check `scenario.toml`. The tables are read when they are asked for."""
    path = folder / FILE_NAME
    try:
        spec = msgspec.toml.decode(path.read_text("utf-8-sig"), type=Spec)
    except (FileNotFoundError, NotADirectoryError):
        raise NotFound(f"{path} does not exist: name the folder that holds {FILE_NAME}") from None
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise BadInput(f"{path}: {error}") from None
    for problem in _problems(spec):
        raise BadInput(f"{path}: {problem}")
    return Scenario(
        folder, spec.library, spec.buffer.cap_bytes, spec.pool, spec.campaign, spec.event
    )


def _problems(spec: Spec) -> Iterable[str]:
    pools = Counter(pool.name for pool in spec.pool)
    campaigns = Counter(campaign.name for campaign in spec.campaign)
    for kind, names in (("pool", pools), ("campaign", campaigns)):
        yield from (f"two {kind}s are named {name!r}" for name in names if names[name] > 1)
    for campaign in spec.campaign:
        for pool in sorted(set(campaign.pools) - set(pools)):
            yield f"campaign {campaign.name!r} names the unknown pool {pool!r}"
    for number, event in enumerate(spec.event, 1):
        wanted = _EVENT_KEYS[event.kind]
        keys = set().union(*_EVENT_KEYS.values())
        if {key for key in keys if getattr(event, key) is not None} != wanted:
            yield f"event {number}: {event.kind} takes exactly {' and '.join(sorted(wanted))}"
        if event.to_s < event.from_s:
            yield f"event {number} ends before it begins"
        if event.pool not in (None, *pools) or event.campaign not in (None, *campaigns):
            yield f"event {number} names the unknown {event.pool or event.campaign!r}"
        if (event.count or 0) > spec.library.drives:
            yield f"event {number} takes down more drives than the library has"
    for (i, a), (j, b) in combinations(enumerate(spec.event, 1), 2):
        alike = (a.kind, a.pool) == (b.kind, b.pool) and a.kind != "campaign_broken"
        if alike and a.from_s < b.to_s and b.from_s < a.to_s:
            yield f"events {i} and {j} overlap"


def _read_rows(path: Path, names: pa.ChunkedArray) -> pl.DataFrame:
    rows = pl.scan_parquet(path, glob=False)
    present = rows.collect_schema().names()
    payload = (
        (pl.col(column).fill_null(default) if column in present else pl.lit(default)).alias(column)
        for column, default in _PAYLOAD_DEFAULTS.items()
    )
    table = rows.select("task", pl.col("file").cast(pl.String), "seconds", *payload).collect()
    known = pl.DataFrame({"file": names}).with_row_index("id")
    table = table.join(known, on="file", how="left", maintain_order="left")
    for cause, wrong in {
        "the task has no name": pl.col("task").is_null(),
        "the file is not in the inventory": pl.col("id").is_null(),
        "`seconds` must be a number, 0 or more": ~_finite_from_zero("seconds"),
        "`fails` must be 0 or more": ~_finite_from_zero("fails"),
        "`straggle` must be a number, 0 or more": ~_finite_from_zero("straggle"),
    }.items():
        row = table.select(wrong.arg_true().first()).item()
        if row is not None:
            raise BadInput(f"{path}, row {row + 1} ({table['file'][row]!r}): {cause}")
    return table.drop("file")


def _finite_from_zero(column: str) -> pl.Expr:
    number = pl.col(column).cast(pl.Float64)
    return (number.is_finite() & (number >= 0)).fill_null(False)


def _group(path: Path, rows: pl.DataFrame) -> Work:
    if rows.is_empty():
        raise BadInput(f"{path} has no tasks")
    tasks = (
        rows.filter(pl.struct("task", "id").is_first_distinct())
        .group_by("task", maintain_order=True)
        .agg(pl.col("seconds", "fails", "straggle").first(), files=pl.col("id").cast(pl.Int32))
    )
    for task in tasks.filter(pl.col("files").list.len() > MAX_INPUTS_PER_TASK)["task"]:
        raise BadInput(f"{path}: task {task!r} has over {MAX_INPUTS_PER_TASK} inputs")
    return Work(
        tasks.select(pl.col("task").cast(pl.String), "files").to_arrow().cast(TASK_SCHEMA),
        tasks["seconds"].to_numpy().astype(np.float64),
        tasks["fails"].to_numpy().astype(np.int32),
        tasks["straggle"].to_numpy().astype(np.float64),
    )
