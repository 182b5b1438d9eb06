"""A campaign's books: a row for each task, with its output if it has one."""

from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path

import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from carousel.coordinator.ledger import Pages
from carousel.coordinator.steps import Lineage
from carousel.core.catalog import succession
from carousel.core.catalog.bulk import DATASET, FIELD, OWN, TaskBatch
from carousel.core.catalog.campaign import NO_NODE, Campaign
from carousel.core.catalog.records import Flaw, Phase, TaskFlag, TaskState
from carousel.core.catalog.standing import flaws
from carousel.core.catalog.state import Catalog
from carousel.core.catalog.texts import Texts
from carousel.core.outputs.delivery.owed import not_found
from carousel.core.outputs.replicas.needs import kept
from carousel.inputs.members import names_in
from carousel.protocol import members
from carousel.protocol.api import ManifestPart
from carousel.protocol.arity import Arity, Folders

PAGE_ROWS = 500_000  # written at a time, which bounds the memory


@dataclass(frozen=True)
class Books:
    """A copy of what the catalog says of one campaign."""

    campaign: int
    cancelled: bool
    state: NDArray[np.uint8]
    flags: NDArray[np.uint16]
    holders: NDArray[np.int16]
    nodes: list[str | None]  # by id; None for one whose copies are written off
    gone: NDArray[np.bool_]  # the verdict that no node has its output
    flaws: NDArray[np.uint8]
    doubted: Collection[int] = ()  # nodes whose copies are worth trying, and are not counted
    name: str = ""
    is_redo: bool = False
    redos: Sequence[tuple["Books", TaskBatch]] = ()  # each with its task list, the earliest first
    lineage: Lineage | None = None  # for a step, whose task list is then that of its source
    wanted: NDArray[np.bool_] | None = None  # the rows to write, whatever the part
    datasets: tuple[list[str], NDArray[np.int32]] | None = None  # the names, and each row's number
    folders: Folders | None = None
    root_tasks: TaskBatch | None = None  # of a redo, if they have columns, which its own list lacks
    arity: Arity = field(default_factory=Arity)
    least_shared: int = 0  # files of each task, if its list may lack a task with the fewest inputs

    @classmethod
    def of(cls, catalog: Catalog, campaign: Campaign, doubted: set[int]) -> "Books":
        """The task list to go with them is the campaign's `longest`."""
        is_redo, waiting = campaign is not campaign.root, campaign.listed - campaign.tasks.count
        flags = np.pad(campaign.flags & ~np.uint16(TaskFlag.ONCE_DELIVERED), (0, waiting))
        flags[not_found(campaign)] |= np.uint16(TaskFlag.ONCE_DELIVERED)  # here, only those have it
        # A held output that is superseded may be its task's last version, so it can be fetched.
        held = (rows := campaign.held())[campaign.state[rows] == TaskState.SUPERSEDED]
        flags[held[kept(campaign, held)]] &= ~np.uint16(TaskFlag.DROPPED | TaskFlag.DELETED)
        arity = campaign.root.facts.declared.arity or Arity()
        listed, declared = campaign.root.longest, campaign.root.facts.declared
        has_more = listed.columns or listed.datasets or listed.own is not None or arity.followed
        return cls(
            campaign.id,
            campaign.facts.phase == Phase.CANCELLED,
            np.pad(succession.states(campaign), (0, waiting)),  # those are OPEN
            flags,
            np.pad(campaign.holders, ((0, waiting), (0, 0))),
            [node.name if node.standing == "good" else None for node in catalog.site.nodes],
            campaign.is_gone(np.arange(campaign.listed, dtype=np.int32)),
            np.pad(flaws(campaign, slice(None)), (0, waiting)),
            doubted,
            campaign.name,
            is_redo,
            [
                (cls.of(catalog, redo, doubted), redo.tasks)
                for redo in ([] if is_redo else campaign.family[1:])
            ],
            Lineage.of(campaign.step) if campaign.step else None,
            folders=arity.folders,
            root_tasks=listed if is_redo and has_more else None,
            arity=arity,
            least_shared=len(set(declared.patterns.shared))
            if declared.patterns
            else int(declared.sample),
        )

    def of_only(self, rows: dict[int, NDArray[np.bool_]]) -> "Books":
        """Its own and its redos' books, of these rows by campaign."""
        own = np.pad(rows[self.campaign], (0, len(self.state) - len(rows[self.campaign])))
        return replace(self, wanted=own, redos=[(b.of_only(rows), at) for b, at in self.redos])

    def places(self, holders: NDArray[np.int16]) -> NDArray[np.int16]:
        """In `nodes`; one past its end stands for no node."""
        return np.where(holders == NO_NODE, len(self.nodes), holders).clip(max=len(self.nodes))

    def rows(self, part: ManifestPart) -> NDArray[np.bool_]:
        if self.wanted is not None:
            return np.pad(self.wanted, (0, len(self.state) - len(self.wanted)), constant_values=1)
        committed, superseded = (
            self.state == s for s in (TaskState.COMMITTED, TaskState.SUPERSEDED)
        )
        flawed = committed & (self.flaws > 0)
        if part in ("committed", "superseded"):
            return np.asarray(committed & ~flawed if part == "committed" else superseded)
        if part == "all":
            return np.ones(len(committed), np.bool_)
        lost = committed & self.gone & (self.flags & (TaskFlag.DROPPED | TaskFlag.DELIVERED) == 0)
        # What a later redo took from this one is in the books of their root.
        return np.asarray(
            lost | flawed | (self.state < TaskState.COMMITTED) | superseded & (not self.is_redo)
        )


@dataclass
class _Latest:
    """For each task of a campaign, its latest version: its own, or that in one of its redos."""

    books: Books
    members: list[Books]
    member: NDArray[np.int16] = field(init=False)  # the place in `members`
    task: NDArray[np.int32] = field(init=False)  # its id there

    def __post_init__(self) -> None:
        self.member = np.zeros(len(self.books.state), np.int16)
        self.task = np.arange(len(self.books.state), dtype=np.int32)

    @classmethod
    def of(cls, books: Books, declared: TaskBatch) -> "_Latest":
        """This writes into the columns of `books`."""
        latest = cls(books, [books])
        for redo, tasks in books.redos:
            its = np.flatnonzero((redo.state >= TaskState.COMMITTED) | (not redo.cancelled))
            rows = tasks.rows_in(declared)[its]
            books.state[rows], books.flags[rows] = redo.state[its], redo.flags[its]
            books.holders[rows], books.gone[rows] = redo.holders[its], redo.gone[its]
            books.flaws[rows] = redo.flaws[its]
            latest.member[rows], latest.task[rows] = len(latest.members), its
            latest.members.append(redo)
        return latest


def standing(books: Books, tasks: TaskBatch) -> Iterator[tuple[int, NDArray[np.int32]]]:
    """Yield the campaign and each redo, with its tasks whose outputs stand and are not lost."""
    latest = _Latest.of(books, tasks)
    chosen = books.rows("committed") & ~books.rows("left")
    if books.lineage:
        chosen &= books.lineage.latest
    for place, member in enumerate(latest.members):
        yield member.campaign, latest.task[chosen & (latest.member == place)]


def write(
    books: Books,
    part: ManifestPart,
    pages: Pages,
    tasks: TaskBatch,
    names: Texts | None,
    path: Path,
) -> None:
    """`pages` must be no older than `books`. Without the files' `names`, it lists no inputs."""
    sources = [(books, tasks)]
    if part == "superseded":  # every such output, and not only each task's latest
        sources = [(replace(books, redos=()), tasks), *books.redos]
    commits = pages.commits()
    parts = (page for source in sources for page in _pages(*source, part, commits, names))
    first = next(parts)
    with pq.ParquetWriter(path, first.schema, compression="zstd") as writer:
        writer.write_table(first)
        for page in parts:
            writer.write_table(page)


def _pages(
    books: Books, tasks: TaskBatch, part: ManifestPart, commits: pl.LazyFrame, names: Texts | None
) -> Iterator[pa.Table]:
    """There is at least one."""
    latest = _Latest.of(books, tasks)
    chosen, lineage = books.rows(part), books.lineage
    if lineage and part != "superseded":
        chosen = chosen & lineage.latest
    root = books.root_tasks or tasks
    origins = tasks.rows_in(root) if books.root_tasks else tasks.origins
    page_rows = PAGE_ROWS // (lineage.width if lineage else 1) + 1
    for start in range(0, max(len(chosen), 1), page_rows):
        rows = np.flatnonzero(chosen[start : start + page_rows]).astype(np.int32) + start
        listed = lineage.declared(rows, tasks, bool(names)) if lineage else tasks.table(rows)
        made = rows[books.state[rows] >= TaskState.COMMITTED]
        wanted = [commits.head(0)]
        for place in np.flatnonzero(np.bincount(latest.member[made])).tolist():
            its = latest.task[made[latest.member[made] == place]]
            near = pl.col("task_id").is_between(int(its.min()), int(its.max()))
            wanted.append(commits.filter(near, campaign=latest.members[place].campaign))
        found = pl.concat(wanted).rename({"campaign": "made_by_id", "task_id": "made_by_task_id"})
        if names and books.folders:  # a remainder leaves the shared files to `shared`
            count = books.folders.shared * (part != "remainder")
            last = pl.Series(listed["files"]).list.tail(count)
            listed = pa.table({"task": listed["task"], "files": last.to_arrow()})
        described = _tasks(latest, listed, rows, names)
        if names and books.folders:
            folder = pl.col("task") + "/"
            described = described.with_columns(inputs=pl.concat_list(folder, "inputs"))
        keys = rows if lineage or origins is None else origins[rows]
        if names and not lineage and (cells := root.columns.get(members.FIELD)) is not None:
            own, shared = pl.lit(names_in(cells.array(keys))), pl.col("inputs").list.slice(1)
            described = described.with_columns(inputs=pl.concat_list(own, shared))
        page = _with_outputs(described, found.collect()).to_arrow()
        if part == "remainder" and not books.folders:
            page = _with_its_columns(page, books, root, keys)
        if part == "remainder" and root.datasets:
            page = page.append_column(DATASET, root.datasets.array(keys))
        elif books.datasets:
            all_names, numbers = books.datasets
            page = page.append_column(DATASET, pa.array(all_names, pa.string()).take(numbers[rows]))
        yield page


def _with_its_columns(
    page: pa.Table, books: Books, root: TaskBatch, keys: NDArray[np.int32]
) -> pa.Table:
    """Add to a remainder what the campaign's own command needs of a task table."""
    for name, cells in root.columns.items():
        if name != DATASET:
            page = page.append_column(FIELD + name, cells.array(keys))
    own = own_inputs(books, root, keys)
    return page if own is None else page.append_column(OWN, pa.array(own, pa.int16()))


def own_inputs(books: Books, root: TaskBatch, keys: NDArray[np.int32]) -> NDArray[np.int16] | None:
    """Count each task's inputs before its shared files, if it lists any.

    A list of an earlier release does not say. Its tasks have at least as many shared files as the
    shortest, so they get a count that marks no file of their own.
    """
    if root.own is not None:
        return np.asarray(root.own[keys])
    if not books.arity.followed:
        return None
    counts = np.diff(root.offsets[:])
    shared = books.least_shared or int(counts.min()) - books.arity.fewest
    return np.asarray(np.clip(counts[keys] - shared, 1, books.arity.most), np.int16)


def _tasks(
    latest: _Latest, declared: pa.Table, rows: NDArray[np.int32], names: Texts | None
) -> pl.DataFrame:
    books, member = latest.books, latest.member[rows]
    state, flags, holders = books.state[rows], books.flags[rows], books.places(books.holders[rows])
    words = [
        "cancelled" if its.cancelled and s < TaskState.ABANDONED else s.name.lower()
        for its in latest.members
        for s in TaskState
    ]
    places = member.astype(np.int32) * len(TaskState) + state
    for flaw in (Flaw.DOUBTFUL, Flaw.OUTDATED):
        places[(state == TaskState.COMMITTED) & (books.flaws[rows] & int(flaw) > 0)] = len(words)
        words.append(str(flaw.name).lower())
    nodes = pl.Series([*books.nodes, None], dtype=pl.String)
    columns = {
        "task": pl.Series(declared["task"]),
        "task_id": rows,
        "state": pl.Series(words).gather(places),
    }
    if names:
        files = declared["files"].combine_chunks()
        offsets = files.offsets.to_numpy()
        inputs = names.array(files.flatten().to_numpy())
        columns["inputs"] = pl.Series(pa.LargeListArray.from_arrays(offsets - offsets[0], inputs))
    if "reads" in declared.column_names:
        columns["reads"] = pl.Series(declared["reads"])
    return pl.DataFrame(columns).with_columns(
        made=pl.Series(state >= TaskState.COMMITTED),
        made_by=pl.Series([its.name for its in latest.members]).gather(member),
        made_by_id=pl.Series([its.campaign for its in latest.members], dtype=pl.Int32).gather(
            member
        ),
        made_by_task_id=pl.Series(latest.task[rows]),
        first=nodes.gather(holders[:, 0]),
        second=nodes.gather(holders[:, 1]),
        doubted=pl.Series(np.isin(holders, list(books.doubted)).sum(axis=1) > 0),
        gone=pl.Series(books.gone[rows]),
        not_found=pl.Series(flags & TaskFlag.ONCE_DELIVERED != 0),
        dropped=pl.Series(flags & TaskFlag.DROPPED != 0),
        deleted=pl.Series(flags & TaskFlag.DELETED != 0),
        delivered=pl.Series(flags & TaskFlag.DELIVERED != 0),
    )


def _with_outputs(rows: pl.DataFrame, commits: pl.DataFrame) -> pl.DataFrame:
    holder = [pl.when(~pl.col("dropped")).then(which) for which in ("first", "second")]
    copies = pl.sum_horizontal(node.is_not_null() for node in holder)
    hexed = pl.element().struct.with_fields(pl.field("sha256").bin.encode("hex"))
    output = {
        "attempt": pl.col("attempt"),
        "revision": pl.col("revision"),
        "worker": pl.col("worker"),
        "seconds": pl.col("seconds"),
        "committed_at": pl.col("at"),
        "sequence": pl.col("sequence"),
        "size": pl.col("size"),
        "sha256": pl.col("sha256").bin.encode("hex"),
        "files": pl.col("files").list.eval(hexed),
        "nodes": pl.concat_list(holder).list.drop_nulls(),
        "output": pl.when("deleted")
        .then(pl.lit("deleted"))
        .when("dropped")
        .then(pl.lit("dropped"))
        .when("doubted")
        .then(pl.lit("degraded"))
        .when((copies == 0) & pl.col("delivered"))
        .then(pl.lit("delivered"))
        .when("not_found")
        .then(pl.lit("not_found"))
        .when("gone")
        .then(pl.lit("lost"))
        .otherwise(copies.replace_strict({0: "out_of_reach", 1: "degraded", 2: "present"})),
        "delivered": pl.col("delivered"),
        **{name: pl.col(name) for name in ("made_by", "made_by_id", "made_by_task_id")},
        "cpu_seconds": pl.col("cpu_ms") / 1_000,
        "peak_memory_bytes": pl.col("peak_kib") * 1_024,
        "counters": pl.col("counters"),
        "tree": pl.col("tree"),
    }
    kept = [
        name for name in ("task", "task_id", "state", "inputs", "reads") if name in rows.columns
    ]
    return rows.join(
        commits, on=["made_by_id", "made_by_task_id"], how="left", maintain_order="left"
    ).select(*kept, **{name: pl.when("made").then(value) for name, value in output.items()})
