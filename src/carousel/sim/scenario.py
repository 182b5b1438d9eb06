"""A site and the campaigns run on it, as bench/FORMAT.md describes them."""

import itertools
import math
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Annotated, Any, Literal

import numpy as np
import numpy.typing as npt
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
from msgspec import Meta, structs

from carousel.config import LibraryConfig, Positive, Wait, Wraps
from carousel.errors import BadInput, NotFound
from carousel.inputs import grouping
from carousel.inputs.document import Document, Keys
from carousel.inputs.lookup import ABSENT, Index
from carousel.inputs.resolve import TASKS_SCHEMA
from carousel.inputs.source import Source
from carousel.protocol.commands import CampaignSpec, Count, KeepFor, Name, Priority, Seconds, Strict
from carousel.protocol.drive_kinds import DRIVE_KINDS
from carousel.protocol.tape import MAIN, MAX_LIBRARIES, Timing
from carousel.tape.simulator.machine import timing_of

FILE_NAME = "scenario.toml"
BATCH_ROWS = 100_000

Time = Annotated[float, Meta(ge=0, le=1e12)]
EventKind = Literal["pool_down", "pool_slow", "campaign_broken", "drives_down"]

_EVENT_KEYS: dict[EventKind, set[str]] = {
    "pool_down": {"pool"},
    "pool_slow": {"pool", "factor"},
    "campaign_broken": {"campaign"},
    "drives_down": {"count"},
}
_KEYS_BESIDE_DRIVE = "mount_s", "locate_s", "locate_bytes_per_s"
_PAYLOAD_DEFAULTS = {"fails": 0, "straggle": 1.0}


class Machine(Strict, frozen=True, kw_only=True):
    """One library's drives, and what they cost."""

    drives: Positive
    drive_bytes_per_s: Seconds
    mount_s: Time
    unmount_s: Time
    locate_s: Time
    locate_bytes_per_s: Seconds
    # These mean what they do in `[tape]`.
    file_s: Wait | None = None
    reorders: bool | None = None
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
        keys.pop("inventory", None)
        return LibraryConfig(**keys, time_scale=time_scale, size_scale=size_scale)

    @property
    def timing(self) -> Timing:
        return timing_of(self.config())


class Library(Machine, frozen=True, kw_only=True):
    """The first library, with the inventory of all."""

    inventory: str


class Buffer(Strict, frozen=True, kw_only=True):
    cap_bytes: Count
    yield_after_s: Time | None = None
    keep_for: KeepFor = "all"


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
    keep_for: KeepFor = "all"
    deadline_s: Time | None = None
    group: Name | None = None


class Group(Strict, frozen=True, kw_only=True):
    name: Name
    share: Annotated[float, Meta(gt=0, le=1)]


class Event(Strict, frozen=True, kw_only=True):
    kind: EventKind
    from_s: Time
    to_s: Time
    pool: str | None = None
    factor: Seconds | None = None
    campaign: str | None = None
    count: Positive | None = None
    library: str = MAIN  # of the drives


class Spec(Strict, frozen=True, kw_only=True):
    """The contents of `scenario.toml`."""

    library: Library
    libraries: Annotated[dict[Name, Machine], Meta(max_length=MAX_LIBRARIES - 1)] = {}
    buffer: Buffer
    pool: Annotated[list[Pool], Meta(min_length=1)]
    campaign: Annotated[list[Campaign], Meta(min_length=1)]
    event: list[Event] = []
    group: list[Group] = []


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
    groups: Sequence[Group] = ()
    yield_after_s: float | None = None
    keep_for: KeepFor = "all"
    others: Mapping[str, Machine] = field(default_factory=dict)  # the further libraries

    @property
    def libraries(self) -> dict[str, Machine]:
        return {MAIN: self.library, **self.others}

    @property
    def drives(self) -> list[str]:
        """The library of each drive. A trace numbers them in this order."""
        return [name for name, library in self.libraries.items() for _ in range(library.drives)]

    @property
    def bytes_per_s(self) -> float:
        return sum(it.drives * it.drive_bytes_per_s for it in self.libraries.values())

    @property
    def inventory_path(self) -> Path:
        """For `inputs.inventory.read`."""
        return self.folder / self.library.inventory

    def works(self, inventory: pa.Table) -> Iterable[Work]:
        """Read each campaign's task table, and find its files in `inventory`."""
        index, batch, rows = Index(pl.Series(inventory["file"])), list[tuple[Path, pa.Table]](), 0
        for campaign in self.campaigns:
            table = _read_table(path := self.folder / campaign.tasks)
            if batch and rows + len(table) > BATCH_ROWS:
                yield from _works(batch, index)
                batch, rows = [], 0
            batch.append((path, table))
            rows += len(table)
        yield from _works(batch, index)


def load(folder: Path) -> Scenario:
    """Read and check `scenario.toml`. The tables are read when they are asked for."""
    path = folder / FILE_NAME
    if not path.is_file():
        raise NotFound(f"{path} does not exist: name the folder that holds {FILE_NAME}")
    document = Document(path)
    _fill_in_drives(document)
    spec = document.convert((), document.data, Spec)
    if MAIN in spec.libraries:
        raise document.error(("libraries", MAIN), f"{MAIN} is the name of the one in [library]")
    for section, number, problem in _problems(spec):
        raise document.error((section, number), problem)
    return Scenario(
        folder,
        spec.library,
        spec.buffer.cap_bytes,
        spec.pool,
        spec.campaign,
        spec.event,
        spec.group,
        yield_after_s=spec.buffer.yield_after_s,
        keep_for=spec.buffer.keep_for,
        others=spec.libraries,
    )


def with_drive_figures(library: dict[str, Any]) -> dict[str, Any]:
    """Return a library's keys, with its `drive` replaced by the figures that it stands for."""
    given = dict(library)
    if (kind := given.pop("drive", None)) is None:
        return given
    usual = {key: getattr(LibraryConfig(), key) for key in _KEYS_BESIDE_DRIVE}
    return usual | DRIVE_KINDS[kind] | given


def _fill_in_drives(document: Document) -> None:
    tables: dict[Keys, object] = {("library",): document.data.get("library")}
    if isinstance(further := document.data.get("libraries"), dict):
        tables |= {("libraries", name): table for name, table in further.items()}
    for keys, table in tables.items():
        if isinstance(table, dict) and "drive" in table:
            if (kind := str(table["drive"])) not in DRIVE_KINDS:
                cause = f"unknown drive {kind!r}; known: {', '.join(DRIVE_KINDS)}"
                raise document.error((*keys, "drive"), cause)
            table |= with_drive_figures(table)
            del table["drive"]


def _problems(spec: Spec) -> Iterable[tuple[str, int, str]]:
    pools = [pool.name for pool in spec.pool]
    campaigns = [campaign.name for campaign in spec.campaign]
    groups = [group.name for group in spec.group]
    for section, names in (("pool", pools), ("campaign", campaigns), ("group", groups)):
        firsts: dict[str, int] = {}
        for number, name in enumerate(names):
            if firsts.setdefault(name, number) != number:
                yield section, number, f"two {section}s are named {name!r}"
    if math.fsum(group.share for group in spec.group) > 1:
        yield "group", len(groups) - 1, "the groups' shares add up to more than 1"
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
        if event.library not in (MAIN, *spec.libraries):
            yield "event", number, f"the event names the unknown library {event.library!r}"
        elif (event.count or 0) > spec.libraries.get(event.library, spec.library).drives:
            yield "event", number, "the event takes down more drives than the library has"
        for other in spec.event[:number] if event.kind != "campaign_broken" else ():
            alike = (other.kind, other.pool, other.library) == (
                event.kind,
                event.pool,
                event.library,
            )
            if alike and other.from_s < event.to_s and event.from_s < other.to_s:
                yield "event", number, "the event overlaps an earlier one of its kind"


def _read_table(path: Path) -> pa.Table:
    """Read a task table, with every column that it may leave out."""
    try:
        with pq.ParquetFile(path) as file:
            table = file.read(use_threads=False)
        for column in {"task", "file", "seconds"}.difference(table.column_names):
            raise BadInput(f"{path}: it needs a column {column!r}")
        columns = {"task": table["task"], "file": table["file"].cast(pa.large_string())}
        columns["seconds"] = table["seconds"].cast(pa.float64())
        for column, default in _PAYLOAD_DEFAULTS.items():
            given = table[column] if column in table.column_names else pa.nulls(len(table))
            columns[column] = given.cast(pa.float64()).fill_null(default)
    except FileNotFoundError:
        raise NotFound(f"{path} does not exist; {FILE_NAME} names it") from None
    except (pa.ArrowException, OSError) as error:
        raise BadInput(f"{path}: {str(error).splitlines()[0]}") from None
    if not len(table):
        raise BadInput(f"{path} has no tasks")
    return pa.table(columns)


def _works(batch: list[tuple[Path, pa.Table]], index: Index) -> Iterable[Work]:
    """Small tables are checked and grouped together, since each call costs milliseconds."""
    paths, tables = zip(*batch, strict=True)
    firsts = np.cumsum([0, *map(len, tables)])
    if len(tables) > 1:
        tables = tuple(t.set_column(0, "task", t["task"].cast(pa.large_string())) for t in tables)
    rows = pl.DataFrame(pa.concat_tables(tables))
    rows = rows.with_columns(id=index.rows_of(rows["file"].fill_null("")))
    if found := _first_fault(rows):
        number = int(np.searchsorted(firsts, found[0], "right")) - 1
        where = f"{paths[number]}, row {found[0] - firsts[number] + 1}"
        raise BadInput(f"{where} ({rows['file'][found[0]] or ''!r}): {found[1]}")
    keyed, ids = rows.select("task").with_row_index("line", 1), rows["id"].to_numpy()
    if len(tables) > 1:
        numbers = pl.Series(np.repeat(np.arange(len(paths)), np.diff(firsts)))
        keyed = keyed.with_columns(task=pl.format("{} (table {})", "task", numbers + 1))
    source = Source(str(paths[0] if len(paths) == 1 else paths[0].parent), "row")
    heads, offsets, ids = grouping.by_table(source, keyed, ids, ids[:0])
    tasks = rows.drop("id", "file")[heads]
    names, edges = tasks["task"].cast(pl.String).to_arrow(), np.searchsorted(heads, firsts).tolist()
    seconds, fails = tasks["seconds"].to_numpy(), tasks["fails"].cast(pl.Int32).to_numpy()
    straggle = tasks["straggle"].to_numpy()
    for start, end in itertools.pairwise(edges):
        its, low, high = slice(start, end), offsets[start], offsets[end]
        files = pa.LargeListArray.from_arrays(offsets[start : end + 1] - low, ids[low:high])
        table = pa.table([names[its], files], schema=TASKS_SCHEMA)
        yield Work(table, seconds[its], fails[its], straggle[its])


def _first_fault(rows: pl.DataFrame) -> tuple[int, str] | None:
    for cause, wrong in {
        "the task has no name": pl.col("task").is_null(),
        "the file is not in the inventory": pl.col("id") == ABSENT,
        "`seconds` must be a number, 0 or more": ~_finite_from_zero("seconds"),
        "`fails` must be 0 or more": ~_finite_from_zero("fails"),
        "`straggle` must be a number, 0 or more": ~_finite_from_zero("straggle"),
    }.items():
        if (row := rows.select(wrong.arg_true().first()).item()) is not None:
            return row, cause
    return None


def _finite_from_zero(column: str) -> pl.Expr:
    return (pl.col(column).is_finite() & (pl.col(column) >= 0)).fill_null(False)


def spec_of(campaign: Campaign) -> CampaignSpec:
    """Return what its owner would submit. The deadline is in the scenario's time."""
    return CampaignSpec(
        name=campaign.name,
        command=["stand-in"],
        pools=campaign.pools,
        priority=campaign.priority,
        may_step_aside=campaign.may_step_aside,
        keep_for=campaign.keep_for,
        deadline=campaign.deadline_s,
        group=campaign.group,
    )
