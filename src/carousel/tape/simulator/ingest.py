"""Lays a folder of files, or made-up ones, out on new cartridges, and writes their inventory."""

import csv
import os
import random
import tempfile
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import takewhile
from pathlib import Path
from typing import NamedTuple
from urllib.parse import quote

import msgspec
from zlib_ng import zlib_ng

from carousel.common import files, streams
from carousel.config import LibraryConfig
from carousel.errors import BadInput, Conflict
from carousel.protocol.base import as_hex
from carousel.protocol.tape import MAIN, qualified
from carousel.tape.simulator import accession, cartridge, recipe
from carousel.tape.simulator.accession import Ingested
from carousel.tape.sites.folders import SNAPSHOTS

FULL_CARTRIDGE_BYTES = 6_666_666_666_667
MAX_FILES_PER_CARTRIDGE = 50_000  # an index is read in one go, between two reads of other drives
CARTRIDGES_PER_DRIVE = 4  # so that a small folder still exercises every drive
CARTRIDGES_AT_ONCE = 8
COLUMNS = ["file", "cartridge", "position", "size", "dataset", "adler32"]


class _Source(NamedTuple):
    name: str
    path: Path | None  # none: it is made by `recipe`
    size_bytes: int


def ingest(
    folder: Path,
    cluster_folder: Path,
    library: LibraryConfig,
    inventory: Path | None = None,
    dataset: str | None = None,
    cartridge_bytes: int | None = None,
    name: str = MAIN,
) -> Ingested:
    """Files are named `/DATASET/path/in/folder`. On an error, nothing is left behind."""
    dataset = _checked(folder.resolve().name if dataset is None else dataset)
    own = {cluster_folder.resolve(), (cluster_folder / library.path).resolve()}
    try:
        sources, skipped = _survey(folder.resolve(), dataset, own)
    except OSError as error:
        raise BadInput(f"{error.filename}: {error.strerror}") from None
    done = _put(sources, cluster_folder, library, inventory, dataset, cartridge_bytes, name)
    return msgspec.structs.replace(done, skipped=skipped)


def generate(
    count: int,
    mean_bytes: int,
    cluster_folder: Path,
    library: LibraryConfig,
    inventory: Path | None,
    dataset: str,
    cartridge_bytes: int | None,
    name: str = MAIN,
) -> Ingested:
    """Files of a half to one and a half times the mean. Every machine makes the same ones."""
    dataset = _checked(dataset)
    draw = random.Random(dataset)
    sources = [
        _Source(f"/{dataset}/{number:08}.raw", None, round(mean_bytes * (0.5 + draw.random())))
        for number in range(count)
    ]
    return _put(sources, cluster_folder, library, inventory, dataset, cartridge_bytes, name)


def _checked(dataset: str) -> str:
    if not dataset.strip("/") or not dataset.isprintable():
        raise BadInput("the dataset needs a name in printable text: pass --dataset")
    return dataset.strip("/")


def _put(
    sources: list[_Source],
    cluster_folder: Path,
    library: LibraryConfig,
    inventory: Path | None,
    dataset: str,
    cartridge_bytes: int | None,
    name: str = MAIN,
) -> Ingested:
    shelf = cartridge.Shelf(cluster_folder / library.path)
    inventory = inventory or cluster_folder / f"{quote(dataset, safe='')}.csv"
    total_bytes = sum(source.size_bytes for source in sources)
    done = Ingested(str(inventory), dataset, len(sources), total_bytes, [], [])
    try:
        with accession.alone(shelf):
            for killed in accession.finish_killed(shelf):
                if _has_just(shelf, killed, sources):
                    return killed
            _refuse_known(shelf, sources)
            if inventory.exists():
                raise Conflict(f"{inventory} exists already: name another with --inventory")
            tempfile.TemporaryFile(dir=inventory.parent).close()  # to fail before the long part
            spread_bytes = -(-total_bytes // (CARTRIDGES_PER_DRIVE * library.drives))
            limit_bytes = min(FULL_CARTRIDGE_BYTES // library.size_scale, spread_bytes)
            loads = [*_pack(sources, limit_bytes if cartridge_bytes is None else cartridge_bytes)]
            done.cartridges = accession.new_labels(shelf, len(loads))
            with accession.drafting(shelf) as drafts:
                _lay_out(drafts, loads, library.size_scale, done, name)
                accession.publish(shelf, drafts, done)
    except OSError as error:
        raise BadInput(f"{error.filename or shelf.folder}: {error.strerror}") from None
    return done


def _has_just(shelf: cartridge.Shelf, done: Ingested, sources: list[_Source]) -> bool:
    """Say whether an ingest wrote these very files, by their names, lengths and checksums."""

    def facts(index: cartridge.Index) -> Iterator[tuple[str, int, int]]:
        return zip(index.names, index.lengths, index.adler32s, strict=True)

    written = [it for label in done.cartridges for it in facts(shelf.open(label).index)]
    if [name for name, *_ in written] != [source.name for source in sources]:
        return False
    for _ in _read(sources, offered := cartridge.Index(), 1):
        pass
    return written == list(facts(offered))


def _survey(folder: Path, dataset: str, own: set[Path]) -> tuple[list[_Source], list[str]]:
    """List the files in order of name, and what is left out: the cluster's own folder with its
    secrets, snapshots, and links to files that are listed anyway.
    """
    sources, skipped, pending = [], [], [folder]
    while pending:
        for path in pending.pop().iterdir():
            if path.is_symlink() and any(
                map(Path(os.path.realpath(path)).is_relative_to, (folder, *own))
            ):
                skipped.append(str(path))
            elif path.is_file():
                name = f"/{dataset}/{path.relative_to(folder).as_posix()}"
                if not name.isprintable() or name.endswith(" "):  # an inventory would lose it
                    cause = "is not printable text, or ends in a space"
                    raise BadInput(f"{str(path)!r}: the name {cause}; rename the file")
                sources.append(_Source(name, path, path.stat().st_size))
            elif path.is_dir() and not (path.is_symlink() or path in own or path.name in SNAPSHOTS):
                pending.append(path)
            else:
                skipped.append(str(path))
    if not sources or folder in own:
        raise BadInput(f"{folder} has no files to ingest")
    return sorted(sources), sorted(skipped)


def _refuse_known(shelf: cartridge.Shelf, sources: list[_Source]) -> None:
    offered = {source.name for source in sources}
    for label, names in shelf.names():
        if known := offered.intersection(names):
            raise Conflict(
                f"{min(known)!r} is on cartridge {label} already, and tape is never rewritten: "
                "use --dataset to ingest the folder under another name"
            )


def _pack(sources: list[_Source], limit_bytes: int) -> Iterator[list[_Source]]:
    load: list[_Source] = []
    load_bytes = 0
    for source in sources:
        full = load_bytes + source.size_bytes > limit_bytes or len(load) >= MAX_FILES_PER_CARTRIDGE
        if load and full:
            yield load
            load, load_bytes = [], 0
        load.append(source)
        load_bytes += source.size_bytes
    yield load


def _lay_out(
    drafts: cartridge.Shelf, loads: list[list[_Source]], scale: int, done: Ingested, library: str
) -> None:
    given_up = threading.Event()

    def write(label: str, load: list[_Source]) -> cartridge.Index:
        index = cartridge.Index()
        header = cartridge.HEADER if load[0].path else cartridge.RECIPE_HEADER
        real_bytes = sum(source.size_bytes for source in load if source.path)
        data = takewhile(lambda _: not given_up.is_set(), _read(load, index, scale))
        cartridge.write(drafts.path(label), index, data, header, real_bytes)
        files.sync(drafts.path(label))
        return index

    labels, dataset = done.cartridges, done.dataset
    # With small files, threads would only wait for each other's hold on the interpreter.
    count = CARTRIDGES_AT_ONCE if done.bytes > done.files * cartridge.CHUNK_BYTES else 1
    with (
        (drafts.folder / accession.LISTING).open("w", encoding="utf-8", newline="") as out,
        ThreadPoolExecutor(count) as threads,
        ExitStack() as at_the_end,
    ):
        at_the_end.callback(threads.shutdown, cancel_futures=True)
        at_the_end.callback(given_up.set)
        table = csv.writer(out, lineterminator="\n")
        table.writerow(COLUMNS)
        for label, load, index in zip(
            labels, loads, threads.map(write, labels, loads), strict=True
        ):
            for source, at, adler32 in zip(load, index.positions, index.adler32s, strict=True):
                size, place = source.size_bytes, qualified(library, label)
                table.writerow([source.name, place, at // scale, size, dataset, as_hex(adler32)])
        out.flush()
        os.fsync(out.fileno())


def _read(load: list[_Source], index: cartridge.Index, scale: int) -> Iterator[bytes]:
    position = 0
    for source in load:
        adler32, length = zlib_ng.adler32(b""), 0
        if source.path is None:
            adler32, length = recipe.adler32(source.name, source.size_bytes), source.size_bytes
        for piece in streams.pieces_of(source.path) if source.path else ():
            adler32, length = zlib_ng.adler32(piece, adler32), length + len(piece)
            yield piece
        if length != source.size_bytes:
            raise BadInput(f"{source.path} changed while it was being read")
        index.names.append(source.name)
        index.positions.append(position)
        index.sizes.append(length * scale)
        index.lengths.append(length)
        index.adler32s.append(adler32)
        position += length * scale
