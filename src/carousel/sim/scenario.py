"""A site and the campaigns run on it, as bench/FORMAT.md describes them."""

from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Literal

import numpy as np
import numpy.typing as npt
import polars as pl
import pyarrow as pa
from msgspec import Meta, structs

from carousel.config import LibraryConfig, Positive, Wait, Wraps
from carousel.errors import BadInput, NotFound
from carousel.inputs import grouping
from carousel.inputs.document import Document
from carousel.inputs.lookup import ABSENT, rows_of
from carousel.inputs.resolve import TASKS_SCHEMA
from carousel.inputs.source import Source
from carousel.protocol.commands import Count, Name, Priority, Seconds, Strict
from carousel.protocol.tape import Timing
from carousel.tape.machine import timing_of

FILE_NAME = "scenario.toml"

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
    # The referee knows none of these. They mean what they do in `[tape]`.
    wraps: Wraps | None = None
    cartridge_bytes: Positive | None = None
    mount_bytes: Positive | None = None
    mount_files: Positive | None = None
    mount_age_s: Wait | None = None
    others_mount_s: Wait | None = None

    def __post_init__(self) -> None:
        self.config()

    def config(self, time_scale: float = 1, size_scale: int = 1) -> LibraryConfig:
        keys = {key: value for key, value in structs.asdict(self).items() if value is not None}
        del keys["inventory"]
        return LibraryConfig(**keys, time_scale=time_scale, size_scale=size_scale)

    @property
    def timing(self) -> Timing:
        return timing_of(self.config())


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
    deadline_s: Time | None = None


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
    if not path.is_file():
        raise NotFound(f"{path} does not exist: name the folder that holds {FILE_NAME}")
    document = Document(path)
    spec = document.convert((), document.data, Spec)
    for section, number, problem in _problems(spec):
        raise document.error((section, number), problem)
    return Scenario(
        folder, spec.library, spec.buffer.cap_bytes, spec.pool, spec.campaign, spec.event
    )


def _problems(spec: Spec) -> Iterable[tuple[str, int, str]]:
    pools = [pool.name for pool in spec.pool]
    campaigns = [campaign.name for campaign in spec.campaign]
    for section, names in (("pool", pools), ("campaign", campaigns)):
        for number, name in enumerate(names):
            if name in names[:number]:
                yield section, number, f"two {section}s are named {name!r}"
    for number, campaign in enumerate(spec.campaign):
        for pool in sorted(set(campaign.pools) - set(pools)):
            yield "campaign", number, f"{campaign.name} names the unknown pool {pool!r}"
    keys = set().union(*_EVENT_KEYS.values())
    for number, event in enumerate(spec.event):
        wanted = _EVENT_KEYS[event.kind]
        if {key for key in keys if getattr(event, key) is not None} != wanted:
            yield "event", number, f"{event.kind} takes exactly {' and '.join(sorted(wanted))}"
        if event.to_s < event.from_s:
            yield "event", number, "the event ends before it begins"
        if event.pool not in (None, *pools) or event.campaign not in (None, *campaigns):
            yield "event", number, f"the event names the unknown {event.pool or event.campaign!r}"
        if (event.count or 0) > spec.library.drives:
            yield "event", number, "the event takes down more drives than the library has"
        for other in spec.event[:number] if event.kind != "campaign_broken" else ():
            alike = (other.kind, other.pool) == (event.kind, event.pool)
            if alike and other.from_s < event.to_s and event.from_s < other.to_s:
                yield "event", number, "the event overlaps an earlier one of its kind"


def _read_rows(path: Path, names: pa.ChunkedArray) -> pl.DataFrame:
    rows = pl.scan_parquet(path, glob=False)
    present = rows.collect_schema().names()
    for column in {"task", "file", "seconds"}.difference(present):
        raise BadInput(f"{path}: it needs a column {column!r}")
    files = rows.select(pl.col("file").cast(pl.String).fill_null("")).collect().to_series()
    payload = (
        (pl.col(column).fill_null(default) if column in present else pl.lit(default)).alias(column)
        for column, default in _PAYLOAD_DEFAULTS.items()
    )
    ids = rows_of(files, pl.Series(names))
    table = rows.select("task", "seconds", *payload).collect().with_columns(id=ids)
    for cause, wrong in {
        "the task has no name": pl.col("task").is_null(),
        "the file is not in the inventory": pl.col("id") == ABSENT,
        "`seconds` must be a number, 0 or more": ~_finite_from_zero("seconds"),
        "`fails` must be 0 or more": ~_finite_from_zero("fails"),
        "`straggle` must be a number, 0 or more": ~_finite_from_zero("straggle"),
    }.items():
        row = table.select(wrong.arg_true().first()).item()
        if row is not None:
            raise BadInput(f"{path}, row {row + 1} ({files[row]!r}): {cause}")
    return table


def _finite_from_zero(column: str) -> pl.Expr:
    number = pl.col(column).cast(pl.Float64)
    return (number.is_finite() & (number >= 0)).fill_null(False)


def _group(path: Path, rows: pl.DataFrame) -> Work:
    if rows.is_empty():
        raise BadInput(f"{path} has no tasks")
    source, ids = Source(str(path), "row"), rows["id"].to_numpy()
    heads, offsets, ids = grouping.by_table(source, rows.with_row_index("line", 1), ids, ids[:0])
    tasks, files = rows.drop("id")[heads], pa.LargeListArray.from_arrays(offsets, ids)
    return Work(
        pa.table([tasks["task"].cast(pl.String).to_arrow(), files], schema=TASKS_SCHEMA),
        tasks["seconds"].cast(pl.Float64).to_numpy(),
        tasks["fails"].cast(pl.Int32).to_numpy(),
        tasks["straggle"].cast(pl.Float64).to_numpy(),
    )
