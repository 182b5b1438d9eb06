"""Keeps what a scan finds on disk, and gives it to the inventory in parts, the oldest first."""

import asyncio
import contextlib
import tempfile
import time
from collections.abc import Awaitable, Callable, Iterator
from itertools import pairwise
from pathlib import Path

import numpy as np
import polars as pl
import pyarrow as pa

from carousel.client import exports
from carousel.config import Site, XrootdConfig
from carousel.inputs import inventory, values
from carousel.inputs.source import Source
from carousel.protocol.api import MAX_DIFFERING, InventoryOutcome, Scanned
from carousel.tape import scan
from carousel.tape.aliases import Aliases
from carousel.tape.gateway.adapter import Entry
from carousel.tape.xrootd import XrootdAdapter
from carousel.units import count

RUN_FILES = 2**17  # are held in memory before they are written
PART_FILES = 2**20  # go to the leader at once, roughly
SAMPLES_PER_RUN = 128  # of its keys, from which the parts' bounds are chosen
MAX_SKIPS_NAMED = 1_000
FRESH_S = 600  # a file changed since so long before a scan began may still be written
_SERIAL_BITS = 31  # a key is a file's time, and then its number in the scan
_COLUMNS = {"file": pl.String, "size": pl.Int64, "modified": pl.Int64, "adler32": pl.Int64}


class Haul:
    """The files that a scan has found, in runs on disk that are each sorted by time."""

    def __init__(self, folder: Path, dataset: pl.Expr) -> None:
        self._folder, self._dataset = folder, dataset
        self._held: list[Entry] = []
        self._runs: list[Path] = []
        self._samples: list[int] = []
        self.files, self.began_s = 0, time.time()
        self.struck: list[str] = []  # names that are left out after all

    def add(self, files: list[Entry]) -> None:
        self._held += files
        self.files += len(files)
        if len(self._held) >= RUN_FILES:
            self._spill()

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
        struck = pl.Series(self.struck, dtype=pl.String).implode()
        return pl.scan_parquet(self._runs, glob=False).filter(~pl.col("file").is_in(struck))

    def parts(self, whole_seconds: bool = False) -> Iterator[pl.DataFrame]:
        """With `whole_seconds`, files of one time are in one part, however many they are."""
        rows, each = self.rows(), PART_FILES * SAMPLES_PER_RUN // RUN_FILES
        bounds, bits = np.sort(np.array(self._samples, np.int64)), _SERIAL_BITS * whole_seconds
        for low, high in pairwise([*np.unique(bounds[::each] >> bits << bits).tolist(), 2**63 - 1]):
            part = rows.filter(pl.col("key").is_between(low, high, "left")).drop("key")
            yield part.collect(engine="streaming").unique("file").sort("file")


async def run(
    site: Site,
    start: scan.Start,
    dataset: str | None,
    to: Path | None,
    offer: Callable[[pa.Table], Awaitable[InventoryOutcome]],
    progress: Callable[[int], None] | None,
) -> Scanned:
    """List the files under `start`, and `offer` them to the inventory or write them `to` a file."""
    done = Scanned(changed=False, message="")
    if dataset is not None:
        given = pl.DataFrame({"line": 1, "dataset": dataset})
        values.text(Source("the scan"), given, "dataset", values.MAX_DATASET_BYTES, optional=True)
    if not to:  # a listing may take hours, so first see that the cluster would take it
        await offer(inventory.SCHEMA.empty_table())

    def take(files: list[Entry]) -> None:
        haul.add(files)
        if progress:
            progress(haul.files)

    def skip(name: str, why: str) -> None:
        done.skipped_count += 1
        if len(done.skipped) < MAX_SKIPS_NAMED:
            done.skipped[repr(name)[1:-1]] = why

    with tempfile.TemporaryDirectory(prefix="carousel-") as scratch:
        label = _by_folder(start.top) if dataset is None else pl.lit(dataset)
        haul, walk = Haul(Path(scratch), label), scan.Walk(take, skip)
        await walk.run(start, site.folder)
        done.listed, done.unlisted_folders = walk.files, walk.unlisted
        if isinstance(start.config, XrootdConfig):
            async with contextlib.aclosing(XrootdAdapter(start.config, site.folder)) as server:
                done.unlisted_folders += await _strike_aliases(haul, server, skip)
            done.listed -= len(haul.struck)
        done.message = f"{count(done.listed, 'file')} listed"
        if to:
            whole = Path(scratch) / "whole"
            haul.rows().drop("key").with_columns(library=pl.lit(start.library)).sink_parquet(whole)
            await asyncio.to_thread(exports.write_inventory, whole, to)
            done.message += f" in {to}"
        else:
            await _offer_all(haul, start.library, offer, done)
    if walk.empty:
        done.message += f"; {count(walk.empty, 'empty folder')}"
    return done


async def _strike_aliases(haul: Haul, site: XrootdAdapter, skip: Callable[[str, str], None]) -> int:
    """Leave out what may be a link or a special file. Return how many folders are in doubt."""

    def strike(name: str, why: str) -> None:
        haul.struck.append(name)
        skip(name, why)

    aliases, parts = Aliases(site, strike), haul.parts(whole_seconds=True)
    suspect = pl.struct("size", "modified").is_duplicated() | (pl.col("size") == 0)
    is_fresh, fresh = pl.col("modified") > haul.began_s - FRESH_S, set[str]()
    while (part := await asyncio.to_thread(next, parts, None)) is not None:
        await aliases.sort_out(part.filter(suspect & ~is_fresh)["file"].to_list())
        fresh.update(part.filter(is_fresh)["file"])
    await aliases.sort_out(sorted(fresh))  # their names need not look alike
    return len(aliases.doubtful)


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
