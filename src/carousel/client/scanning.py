"""Keeps what a scan finds on disk, and gives it to the inventory in parts, the oldest first."""

import asyncio
import contextlib
import math
import tempfile
from collections.abc import Awaitable, Callable, Iterable, Iterator
from functools import partial
from itertools import pairwise
from pathlib import Path

import polars as pl
import pyarrow as pa

from carousel.client import exports
from carousel.client.relisting import Listings
from carousel.common.units import count
from carousel.config import Site, XrootdConfig
from carousel.errors import CarouselError
from carousel.inputs import inventory, values
from carousel.inputs.source import Source
from carousel.protocol.api import MAX_DIFFERING, InventoryOutcome, Scanned
from carousel.tape import scan
from carousel.tape.gateway.adapter import Entry
from carousel.tape.sites import data_servers
from carousel.tape.sites.xrootd import XrootdAdapter

RUN_FILES = 2**17  # are held in memory before they are written
PART_FILES = 2**20  # go to the leader at once, roughly
SAMPLES_PER_RUN = 128  # of its keys, from which the parts' bounds are chosen
MAX_SKIPS_NAMED = 1_000
SIZES_DIFFER = "data servers hold it with different sizes. Have the site remove the wrong copy"
_SERIAL_BITS = 31  # a key is a file's time, and then its number in the scan
_COLUMNS = {"file": pl.String, "size": pl.Int64, "modified": pl.Int64, "adler32": pl.Int64}


class Haul:
    """The files that a scan has found, in runs on disk that are each sorted by time."""

    def __init__(self, folder: Path, dataset: pl.Expr) -> None:
        self._folder, self._dataset = folder, dataset
        self._held: list[Entry] = []
        self._runs: list[Path] = []
        self._samples: list[int] = []
        self.files = 0
        self._struck = pl.Series(dtype=pl.String).implode()  # names that are left out after all

    def add(self, files: list[Entry]) -> None:
        self._held += files
        self.files += len(files)
        if len(self._held) >= RUN_FILES:
            self._spill()

    def merge(self, hauls: list["Haul"]) -> list[str]:
        """Add each file of these hauls once, and return the names that have several sizes."""
        unlike: list[str] = []
        parts = math.ceil(sum(it.files for it in hauls) / PART_FILES)
        for number in range(parts):
            rows = pl.concat(it.rows() for it in hauls)
            rows = rows.filter(pl.col("file").hash() % parts == number).select(*_COLUMNS)
            part = rows.collect(engine="streaming").sort("modified")
            differ = part.filter(pl.col("size").n_unique().over("file") > 1)
            unlike += differ["file"].unique().to_list()
            for run in part.unique("file", keep="first").iter_slices(RUN_FILES):
                self.add(list(map(Entry._make, run.iter_rows())))
        return sorted(unlike)

    def _spill(self) -> None:
        serial = pl.int_range(pl.len()) + (self.files - len(self._held))
        key = pl.col("modified").clip(0, 2 ** (63 - _SERIAL_BITS) - 1) * 2**_SERIAL_BITS + serial
        rows = pl.DataFrame(self._held, _COLUMNS, orient="row")
        rows = rows.with_columns(dataset=self._dataset, key=key).sort("key")
        self._samples += rows["key"].gather_every(RUN_FILES // SAMPLES_PER_RUN).to_list()
        self._runs.append(self._folder / f"{len(self._runs)}.parquet")
        rows.write_parquet(self._runs[-1], row_group_size=RUN_FILES // 16)
        self._held = []

    def rows(self) -> pl.LazyFrame:
        if self._held or not self._runs:
            self._spill()
        return pl.scan_parquet(self._runs, glob=False).filter(~pl.col("file").is_in(self._struck))

    def strike(self, names: Iterable[str]) -> int:
        """Leave these names out, and return how many of them were listed. Call it only once."""
        struck = pl.Series(list(names), dtype=pl.String).implode()
        found = self.rows().filter(pl.col("file").is_in(struck)).select(pl.col("file").n_unique())
        self._struck = struck
        return int(found.collect(engine="streaming").item())

    def bounds_s(self) -> list[int]:
        """Give the times at which parts begin, if files of one time must be in one part."""
        return sorted({key >> _SERIAL_BITS for key in self._bounds()})

    def _bounds(self) -> list[int]:
        each = PART_FILES * SAMPLES_PER_RUN // RUN_FILES
        return sorted(self._samples)[::each]

    def parts(self) -> Iterator[pl.DataFrame]:
        rows = self.rows()
        for low, high in pairwise([*self._bounds(), 2**63 - 1]):
            part = rows.filter(pl.col("key").is_between(low, high, "left")).drop("key")
            yield part.collect(engine="streaming").unique("file").sort("file")


class _Lister:
    """Lists each server of one scan, and notes in `done` what is listed and what is left out."""

    def __init__(
        self,
        cluster: Path,
        start: scan.Start,
        scratch: Path,
        dataset: pl.Expr,
        progress: Callable[[int], None] | None,
    ) -> None:
        self._cluster, self._start, self._scratch = cluster, start, scratch
        self._dataset, self._progress = dataset, progress
        self._skipped: set[str] = set()
        self._doubts = 0  # folders that fail the scan, beside those that a walk could not list
        self.done = Scanned(changed=False, message="")
        self.empty = 0  # folders

    async def run(self) -> Haul:
        """Every server is listed before any is listed again, so a file that moves is noticed."""
        firsts, left_out = await self._list_each(), dict[str, str]()
        for at, haul, walk in firsts:
            self.empty += walk.empty
            if isinstance(at.config, XrootdConfig):
                listings = Listings(haul.rows(), haul.bounds_s())
                async with contextlib.aclosing(XrootdAdapter(at.config, self._cluster)) as server:
                    await listings.judge(partial(self._list_again, at), server)
                left_out |= listings.left_out
                self._doubts += listings.doubtful_folders
        if len(firsts) == 1:
            haul, listed = firsts[0][1], firsts[0][2].files
        else:
            haul = self._new_haul()
            unlike = await asyncio.to_thread(haul.merge, [it for _, it, _ in firsts])
            self._doubts += len({it.rpartition("/")[0] for it in unlike if it not in left_out})
            left_out, listed = dict.fromkeys(unlike, SIZES_DIFFER) | left_out, haul.files
        for name, why in left_out.items():
            self._skip(name, why)
        self.done.listed = listed - (haul.strike(left_out) if left_out else 0)
        self.done.unlisted_folders += self._doubts
        return haul

    async def _list_each(self) -> list[tuple[scan.Start, Haul, scan.Walk]]:
        """A data server that gives no listing fails the scan, but the others' files are kept."""
        firsts, named = [], await data_servers.starts(self._start, self._cluster)
        if doubt := data_servers.doubt(self._start, named):
            self._skip(f"{self._start.folder} at any other data server", doubt)
            self._doubts += 1
        for at in named:
            try:
                firsts.append((at, *await self._list(at, again=False)))
            except CarouselError as error:
                if at is self._start or not isinstance(at.config, XrootdConfig):
                    raise
                self._skip(f"{at.folder} at {at.config.server}", f"{error}. {data_servers.ADVICE}")
                self._doubts += 1
        return firsts

    async def _list_again(self, at: scan.Start) -> pl.LazyFrame:
        return (await self._list(at, again=True))[0].rows()

    async def _list(self, at: scan.Start, again: bool) -> tuple[Haul, scan.Walk]:
        def take(files: list[Entry]) -> None:
            haul.add(files)
            if self._progress:
                self._progress(haul.files)

        haul, walk = self._new_haul(), scan.Walk(take, self._skip, again)
        if at is self._start or not await data_servers.lacks_folder(at, self._cluster):
            await walk.run(at, self._cluster)
        self.done.unlisted_folders = max(self.done.unlisted_folders, walk.unlisted)
        return haul, walk

    def _new_haul(self) -> Haul:
        return Haul(Path(tempfile.mkdtemp(dir=self._scratch)), self._dataset)

    def _skip(self, name: str, why: str) -> None:
        self._skipped.add(name)
        self.done.skipped_count = len(self._skipped)
        if len(self.done.skipped) < MAX_SKIPS_NAMED:
            self.done.skipped[repr(name)[1:-1]] = why


async def run(
    site: Site,
    start: scan.Start,
    dataset: str | None,
    to: Path | None,
    offer: Callable[[pa.Table], Awaitable[InventoryOutcome]],
    progress: Callable[[int], None] | None,
) -> Scanned:
    """List the files under `start`, and `offer` them to the inventory or write them `to` a file."""
    if dataset is not None:
        given = pl.DataFrame({"line": 1, "dataset": dataset})
        values.text(Source("the scan"), given, "dataset", values.MAX_DATASET_BYTES, optional=True)
    if not to:  # a listing may take hours, so first see that the cluster would take it
        await offer(inventory.SCHEMA.empty_table())
    with tempfile.TemporaryDirectory(prefix="carousel-") as scratch:
        label = _by_folder(start.top) if dataset is None else pl.lit(dataset)
        lister = _Lister(site.folder, start, Path(scratch), label, progress)
        haul, done = await lister.run(), lister.done
        done.message = f"{count(done.listed, 'file')} listed"
        if to:
            whole = Path(scratch) / "whole"
            haul.rows().drop("key").with_columns(library=pl.lit(start.library)).sink_parquet(whole)
            await asyncio.to_thread(exports.write_inventory, whole, to)
            done.message += f" in {to}"
        else:
            await _offer_all(haul, start.library, offer, done)
    if lister.empty:
        done.message += f"; {count(lister.empty, 'empty folder')}"
    return done


def _by_folder(top: str) -> pl.Expr:
    """Name each file's dataset after its folder, or `top` if it is in none."""
    folder = pl.col("file").str.extract("^/(.+)/").fill_null(top)
    too_long = folder.str.len_bytes() > values.MAX_DATASET_BYTES
    return pl.when(too_long).then(folder.str.head(values.MAX_DATASET_BYTES // 4)).otherwise(folder)


async def _offer_all(
    haul: Haul,
    library: str,
    offer: Callable[[pa.Table], Awaitable[InventoryOutcome]],
    done: Scanned,
) -> None:
    tables = (inventory.of_scan(part, library) for part in haul.parts())
    while (table := await asyncio.to_thread(next, tables, None)) is not None:
        outcome = await offer(table)
        done.changed |= outcome.changed
        done.added += outcome.added
        done.moved += outcome.moved
        done.differing_count += outcome.differing_count
        done.differing += outcome.differing[: MAX_DIFFERING - len(done.differing)]
        done.unproven += outcome.unproven
        done.namesakes += outcome.namesakes
        done.notes += outcome.notes
    facts = [f"{done.added:,} added"] + [f"{done.moved:,} got a second copy"] * bool(done.moved)
    done.message = "; ".join([done.message, *facts, *done.notes])
