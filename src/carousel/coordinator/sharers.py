"""Two outputs with the same file at the same path were both delivered by one copy of it. While
either stands, that copy is not the other's to replace.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from itertools import product
from pathlib import Path

import numpy as np
import polars as pl
from numpy.typing import NDArray

from carousel.coordinator import tables
from carousel.core.catalog.steps import Ints
from carousel.core.interface import Commit
from carousel.protocol import destination
from carousel.protocol.commands import Destination
from carousel.protocol.location import place_of
from carousel.protocol.worker import OutputFile

# All that rendering a path may add or take away.
_TIDIED = r"%[0-9A-F]{2}|[/.\x00-\x1f\x7f]"
Named = tuple[int, int, str, bytes]  # a file: its campaign, task, name and SHA-256


@dataclass(frozen=True, slots=True)
class Maker:
    """A campaign or a redo, with what the paths of its outputs are made of."""

    id: int
    name: str
    tasks: Path | Ints  # its list, or for a step each row's key
    destinations: list[Destination]
    standing: NDArray[np.bool_] | None = None  # by task; only if it may share a file
    spellings: Sequence[Destination] = ()  # its destinations, by all names of their folders

    def task_names(self) -> pl.Series:
        names = tables.read(self.tasks)["task"] if isinstance(self.tasks, Path) else self.tasks
        return pl.Series(names).cast(pl.String)


def _placed(commits: list[Commit], makers: Sequence[Maker]) -> dict[Named, set[str]]:
    """The whole paths that each of their files may have."""
    paths: defaultdict[Named, set[str]] = defaultdict(set)
    for maker in makers:
        its = [commit for commit in commits if commit.campaign == maker.id]
        names = maker.task_names().gather(np.array([commit.task for commit in its], np.int64))
        for commit, task in zip(its, names, strict=True):
            for there, file in product(maker.destinations, commit.files):
                path = destination.render(
                    there.path,
                    campaign=maker.name,
                    task=task,
                    file=file.name,
                    attempt=commit.attempt,
                    revision=commit.revision,
                )
                paths[_named(commit, file)].add(place_of(there.url) + path)
    return paths


def _named(commit: Commit, file: OutputFile) -> Named:
    return commit.campaign, commit.task, file.name, file.sha256 or b""


def leave_each_to_one(commits: list[Commit], makers: Sequence[Maker]) -> None:
    """These are delivered side by side, and several may supersede one file. It is left to those
    that write to its path, or else to the first, so that no removal meets a new file.
    """
    paths = _placed([*commits, *(old for it in commits for old in it.superseded)], makers)
    writes = [{path for file in it.files for path in paths[_named(it, file)]} for it in commits]

    def spots(old: Commit, file: OutputFile) -> set[tuple[str, bytes | None]]:
        return {(path, file.sha256) for path in paths[_named(old, file)]}

    taken = {
        spot
        for commit, its in zip(commits, writes, strict=True)
        for old in commit.superseded
        for file in old.files
        for spot in spots(old, file)
        if spot[0] in its
    }
    for commit, its in zip(commits, writes, strict=True):
        for place, old in enumerate(commit.superseded):
            mine = [
                f for f in old.files if paths[_named(old, f)] & its or not spots(old, f) <= taken
            ]
            taken.update(spot for file in mine for spot in spots(old, file))
            commit.superseded[place] = replace(old, files=mine)


def spare_shared(
    ledger: pl.LazyFrame, stale: list[Commit], makers: Sequence[Maker], sharers: Sequence[Maker]
) -> None:
    """Note in these superseded outputs each path and file that a standing one shares."""
    suspects: defaultdict[tuple[str, bytes], list[tuple[Named, str]]] = defaultdict(list)
    for maker in makers:
        for there in dict.fromkeys([*maker.destinations, *maker.spellings]):
            for named, (path,) in _placed(stale, [replace(maker, destinations=[there])]).items():
                suspects[path, named[-1]].append((named, there.path))
    schema = {"path": pl.String, "sha256": pl.Binary}
    wanted = pl.DataFrame(list(suspects), schema=schema, orient="row")
    shared = {
        file
        for sharer in sharers
        for found in _alike(ledger, sharer, wanted)
        for file in suspects.get(found, ())
    }
    templates = {template for _, template in shared}
    for old in stale:
        spots = product(templates, old.files)
        old.spared = frozenset((t, f.name) for t, f in spots if (_named(old, f), t) in shared)


def _alike(
    ledger: pl.LazyFrame, sharer: Maker, wanted: pl.DataFrame
) -> Iterator[tuple[str, bytes]]:
    """Paths and checksums of its standing files, among them all that are wanted. Millions may have
    one checksum, so only those are rendered whose path differs by no more than its tidying.
    """
    files = ledger.filter(campaign=sharer.id).select("task_id", "attempt", "revision", "files")
    same = pl.col("sha256").is_in(wanted["sha256"].implode())
    rows = files.explode("files").unnest("files").filter(same).rename({"name": "file"}).collect()
    if sharer.standing is not None:
        rows = rows.filter(pl.Series(sharer.standing[rows["task_id"].to_numpy()]))
    names = sharer.task_names().gather(rows["task_id"])
    rows = rows.with_columns(task=names, campaign=pl.lit(sharer.name))
    outlines = wanted["path"].str.replace_all(_TIDIED, "").implode()
    for there in sharer.destinations:
        place, parts = place_of(there.url), destination.PLACEHOLDER.split(there.path)
        path = pl.concat_str([pl.col(it) if n % 2 else pl.lit(it) for n, it in enumerate(parts)])
        outline = (pl.lit(place) + pl.col("path")).str.replace_all(_TIDIED, "")
        near = rows.select("sha256", path=path).filter(outline.is_in(outlines)).unique()
        for sha256, raw in near.iter_rows():
            yield place + destination.tidy(raw), sha256
