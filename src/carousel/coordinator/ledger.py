"""Every commit and failure in full. The catalog keeps only what scheduling needs of them."""

from collections import Counter
from collections.abc import Collection, Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import numpy as np
import polars as pl

from carousel.consensus import checked
from carousel.consensus.interface import Blobs
from carousel.coordinator import batches
from carousel.coordinator.batches import Segment
from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import Campaign

# Decoding a row of the tail in Python costs about as much as this many rows of columnar work.
_TAIL_ROWS_PER_BYTE = 0.2
_TAIL_ROWS_PER_ROW = 20
_SKIPPED_ROWS_PER_BYTE = 0.03  # the same, for another campaign's rows in a batch that is read
# A slow cluster seals dozens of small segments a day, and a checkpoint can name only so many blobs.
SMALL_SEGMENT_ROWS, SMALL_SEGMENT_BYTES = 100_000, 8 * 2**20
_MERGED_ROWS_PER_BYTE = 0.01
MAX_SMALL_SEGMENTS = 32
GROUP_ROWS = 50_000  # of a segment: a search reads so many at a time

_COMMON = {
    "campaign": pl.Int32(),
    "task_id": pl.Int32(),
    "attempt": pl.Int64(),
    "revision": pl.Int32(),
    "seconds": pl.Float64(),
    "worker": pl.String(),
    "at": pl.Float64(),
    "sequence": pl.Int64(),
}
# Segments of earlier releases lack some of these.
_MEASURES = {
    "cpu_ms": pl.Int64(),
    "peak_kib": pl.Int64(),
    "counters": pl.String(),
    "tree": pl.String(),
}
COMMITS = pl.Schema(_COMMON | {"size": pl.Int64(), "sha256": pl.Binary()} | _MEASURES)
_FILES = pl.Schema(
    {"row": pl.Int64(), "name": pl.String(), "size": pl.Int64(), "sha256": pl.Binary()}
)
FAILURES = pl.Schema(_COMMON | {"cause": pl.String(), "log_tail": pl.String()})


Tail = list[tuple[int, bytes]]  # batches, with their sequence numbers


class Unsealed(NamedTuple):
    """A batch that no segment has yet."""

    sequence: int
    data: bytes
    campaigns: Collection[int]  # that have a commit or a failure in it


def campaigns_in(records: Iterable[r.Record]) -> set[int]:
    found: set[int] = set()
    for record in records:
        if type(record) is r.Committed:
            found |= {result.campaign for result in record.results}
        elif type(record) is r.Failed:
            found |= {failure.campaign for failure in record.failures}
    return found


@dataclass(frozen=True)
class Pages:
    """The ledger at one moment. Reading it is slow, so hand it to `Offload`."""

    segments: list[tuple[Path, Path]]
    tail: Tail
    rows: int
    only: frozenset[int] | None = None  # other campaigns' rows may be missing
    tasks: frozenset[int] | None = None  # likewise other tasks' commits

    def rows_among(self, span: int) -> int:
        """Return what `rows` comes to for a search among so many consecutive tasks. It skips the
        other parts of the segments, so a long campaign needs no process for each search.
        """
        tail_rows = _TAIL_ROWS_PER_BYTE * sum([len(data) for _, data in self.tail])
        return min(self.rows, int(span + 2 * GROUP_ROWS + tail_rows))

    def commits(self) -> pl.LazyFrame:
        """The columns of COMMITS, and `files`: a list of name, size and sha256."""
        sealed = self._scan([path for path, _ in self.segments])
        return pl.concat(
            [*sealed, _commits(self.tail, self.only, self.tasks).lazy()], how="diagonal"
        )

    def failures(self) -> pl.LazyFrame:
        sealed = self._scan([path for _, path in self.segments])
        return pl.concat([*sealed, _failures(self.tail).lazy()])

    def _scan(self, paths: list[Path]) -> list[pl.LazyFrame]:
        checked.check_many(paths, often=self.only is not None)
        return [pl.scan_parquet(path, glob=False) for path in paths]


class Ledger:
    def __init__(self, blobs: Blobs, segments: list[Segment]) -> None:
        self._blobs = blobs
        self.segments = segments
        self.tail: list[Unsealed] = []
        self.tail_bytes = 0
        # Searches of a campaign's long tail since the last seal, by the tail's last batch.
        self.long_searches = Counter[int]()

    def add(self, sequence: int, data: bytes, campaigns: Collection[int]) -> None:
        self.tail.append(Unsealed(sequence, data, tuple(campaigns)))
        self.tail_bytes += len(data)

    def seal(self, segment: Segment) -> None:
        if self.segments and self.segments[-1].through >= segment.through:
            return  # it came with a checkpoint, ahead of its own entry
        kept = [old for old in self.segments if old.through not in segment.replaces]
        self.segments = [*kept, segment]
        self.tail = [batch for batch in self.tail if batch.sequence > segment.through]
        self.tail_bytes = sum(len(batch.data) for batch in self.tail)
        self.long_searches.clear()

    def pages(self, campaigns: Collection[Campaign]) -> Pages:
        """For reading these alone, at a cost that goes by their size and not by the site's."""
        only = frozenset(campaign.id for campaign in campaigns)
        own = sum(
            sum(c.facts.counts[r.TaskState.COMMITTED :]) + c.facts.failures for c in campaigns
        )
        tail = [(x.sequence, x.data) for x in self.tail if not only.isdisjoint(x.campaigns)]
        tail_bytes = sum(len(data) for _, data in tail)
        segments = [segment for segment in self.segments if _may_have(segment, only)]
        rows = min(own, sum(segment.rows for segment in segments)) + min(
            tail_bytes * _TAIL_ROWS_PER_BYTE,
            tail_bytes * _SKIPPED_ROWS_PER_BYTE + own * _TAIL_ROWS_PER_ROW,
        )
        return Pages(self._paths(segments), tail, int(rows), only)

    def next_segment(self, through: int, may_merge: bool) -> tuple[Pages, list[int], int]:
        """What it will hold, the segments that it will replace, and its `size_bytes`."""
        small = list(filter(_is_small, self.segments))[:MAX_SMALL_SEGMENTS]
        merged = small if may_merge and len(small) == MAX_SMALL_SEGMENTS else []
        merged_bytes = sum(segment.size_bytes or 0 for segment in merged)
        tail = [(x.sequence, x.data) for x in self.tail if x.sequence <= through and x.campaigns]
        rows = max(sum(segment.rows for segment in merged), merged_bytes * _MERGED_ROWS_PER_BYTE)
        rows += self.tail_bytes * _TAIL_ROWS_PER_BYTE
        pages = Pages(self._paths(merged), tail, int(rows))
        size_bytes = merged_bytes + sum(len(data) for _, data in tail)
        return pages, [segment.through for segment in merged], size_bytes

    def campaigns_of_next(self, through: int, replaces: list[int]) -> bytes | None:
        """Return the `campaigns` of the segment that `next_segment` has described."""
        found = {number for x in self.tail if x.sequence <= through for number in x.campaigns}
        for segment in self.segments:
            if segment.through in replaces:
                if segment.campaigns is None:
                    return None
                found.update(r.unpack(segment.campaigns).tolist())
        return r.pack(np.array(sorted(found), np.int32))

    def _paths(self, segments: list[Segment]) -> list[tuple[Path, Path]]:
        return [(self._blobs.path(x.commits), self._blobs.path(x.failures)) for x in segments]


def _may_have(segment: Segment, campaigns: frozenset[int]) -> bool:
    if segment.campaigns is None:
        return True
    its, wanted = r.unpack(segment.campaigns), list(campaigns)
    return bool((its.searchsorted(wanted, "right") > its.searchsorted(wanted)).any())


def _is_small(segment: Segment) -> bool:
    """A merge sorts in memory, and a few rows may be large, with files' names or logs."""
    light = segment.size_bytes is not None and segment.size_bytes < SMALL_SEGMENT_BYTES
    return light and segment.rows < SMALL_SEGMENT_ROWS


def write_segment(pages: Pages, commits_path: Path, failures_path: Path) -> int:
    """Sorted, so that a search for one task can skip most of the file."""
    commits = pages.commits().sort("campaign", "task_id").collect()
    commits.write_parquet(commits_path, row_group_size=GROUP_ROWS)
    pages.failures().collect().write_parquet(failures_path)
    return commits.height


def _records(tail: Tail) -> Iterator[tuple[int, r.Record]]:
    for sequence, data in tail:
        for record in batches.decode(data).records:
            yield sequence, record


def _frame(rows: list[tuple[object, ...]], schema: pl.Schema) -> pl.DataFrame:
    return pl.DataFrame(list(zip(*rows, strict=True)) or None, schema, orient="col")


def _commits(tail: Tail, only: frozenset[int] | None, tasks: frozenset[int] | None) -> pl.DataFrame:
    rows: list[tuple[object, ...]] = []
    files: list[tuple[object, ...]] = []
    for sequence, record in _records(tail):
        if isinstance(record, r.Committed):
            for x, host in zip(record.results, record.hosts, strict=True):
                if only is not None and x.campaign not in only:
                    continue
                if tasks is not None and x.task not in tasks:
                    continue
                files += [(len(rows), f.name, f.size, f.sha256 or x.sha256) for f in x.files]
                common = (x.campaign, x.task, x.attempt, x.revision, x.seconds, host)
                measures = x.cpu_ms, x.peak_kib, x.counters or None, x.tree or None
                rows.append((*common, record.at, sequence, x.size, x.sha256, *measures))
    lists = _frame(files, _FILES).group_by("row").agg(files=pl.struct("name", "size", "sha256"))
    return (
        _frame(rows, COMMITS)
        .with_columns(row=pl.int_range(pl.len()))
        .join(lists, on="row", how="left", maintain_order="left")
        .with_columns(pl.col("files").fill_null([]))
        .drop("row")
    )


def _failures(tail: Tail) -> pl.DataFrame:
    rows: list[tuple[object, ...]] = []
    for sequence, record in _records(tail):
        if isinstance(record, r.Failed):
            for x in record.failures:
                common = (x.campaign, x.task, x.attempt, x.revision, x.seconds, x.host)
                rows.append((*common, record.at, sequence, x.cause, x.log_tail))
    return _frame(rows, FAILURES)
