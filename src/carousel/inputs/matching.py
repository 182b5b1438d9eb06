"""Matches the names in a selection to rows of the inventory."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from typing import TypeVar
from urllib.parse import unquote

import numpy as np
import polars as pl
from numpy.typing import NDArray

from carousel.core.plan.demand import distinct
from carousel.errors import BadInput
from carousel.inputs import listings, values
from carousel.inputs.archive import Archive, Ids, Spans
from carousel.inputs.lookup import ABSENT, repeated, rows_of
from carousel.inputs.source import Source, shown
from carousel.protocol import patterns
from carousel.protocol.base import NO_CHECKSUM

T = TypeVar("T")

MAX_WILDCARD_PATTERNS = 100  # each may be a pass over every name
THREADS = 4

_URL_START = r"^[A-Za-z][A-Za-z0-9+.-]*://(?:[^?]*\?SFN=/*|[^/]*/+)"  # SRM's path follows SFN=


def by_path(names: pl.Series, files: Archive) -> NDArray[np.int32]:
    """A URL stands for its path, unless the inventory has the URL itself."""
    ids = files.rows_of(names)
    if not len(missed := np.flatnonzero(ids == ABSENT)):
        return ids
    urls = missed[names.gather(missed).str.contains(_URL_START).to_numpy()]
    if len(urls):
        ids[urls] = _by_url(names.gather(urls), files)
    return ids


def _by_url(urls: pl.Series, files: Archive) -> NDArray[np.int32]:
    """Some tools write a space in a URL as `%20`, and others leave a name's own `%20` as it is."""
    plain = paths(urls)
    ids = files.rows_of(plain)
    coded = np.flatnonzero(plain.str.contains(r"%[0-9A-Fa-f]{2}").to_numpy())
    if len(coded):
        decoded = files.rows_of(pl.Series(map(unquote, plain.gather(coded)), dtype=pl.String))
        for place in coded[(decoded != ABSENT) & (ids[coded] != ABSENT)][:1].tolist():
            raise BadInput(
                f"{shown(urls[place])} could be {shown(plain[place])} or "
                f"{shown(unquote(plain[place]))}, and the inventory has both: list the path itself"
            )
        ids[coded] = np.where(decoded != ABSENT, decoded, ids[coded])
    return ids


def paths(names: pl.Series) -> pl.Series:
    return names.str.replace(_URL_START, "/")


def by_basename(source: Source, rows: pl.DataFrame, archive: Archive) -> NDArray[np.int32]:
    names = rows["name"].str.strip_chars_start("/")
    near = archive.ending_in(names.str.extract(r"([^/]*)$"))
    places, ambiguous = _by_ending(names, archive.names(near))
    ids = np.append(near, np.int32(ABSENT))[places]
    source.refuse(
        rows,
        pl.lit(pl.Series(ambiguous)),
        lambda row: (
            f"several files are called {shown(row['name'])}; say which with {listings.SCOPED_PATH}"
        ),
    )
    if "scope" in rows.columns:
        found, its = rows.filter(ids != ABSENT), ids[ids != ABSENT]
        listings.refuse_namesakes(source, found, found["name"])
        held = archive.take(its, ["size", "adler32", "dataset"])
        held = held.select(pl.all().name.prefix("held_"), path=archive.names(its))
        _refuse_other_scopes(source, found.hstack(held))
    return ids


def _by_ending(names: pl.Series, files: pl.Series) -> tuple[NDArray[np.int32], NDArray[np.bool_]]:
    """Find the file whose last parts each name gives, and say which names several files end in."""
    ids, ambiguous = np.full(len(names), ABSENT, np.int32), np.zeros(len(names), np.bool_)
    depths = names.str.count_matches("/", literal=True).to_numpy()
    last, wanted = (texts.str.extract(r"([^/]*)$") for texts in (files, names))
    for depth in np.unique(depths).tolist():
        rows = np.flatnonzero(depths == depth)
        near = np.flatnonzero(rows_of(last, wanted.gather(rows)) != ABSENT) if depth else None
        endings = last
        if near is not None:
            endings = files.gather(near).str.split("/").list.tail(depth + 1).list.join("/")
        found = rows_of(names.gather(rows), endings)
        ambiguous[rows] = np.append(repeated(endings), False)[found]
        ids[rows] = found if near is None else np.append(near, ABSENT)[found]
    return ids, ambiguous


def _refuse_other_scopes(source: Source, rows: pl.DataFrame) -> None:
    """A name alone does not show that a file is the listed one. Its folder or its content does."""
    scope, path = pl.col("scope"), "/" + pl.col("path")
    folders = [scope, scope.str.replace_all(".", "/", literal=True)]  # user.jdoe is user/jdoe
    proofs = [path.str.contains("/" + folder + "/", literal=True) for folder in folders]
    proofs.append(pl.col("held_dataset").str.starts_with(scope + ":"))
    # Frames of one detector all have one size. What differs is refused by its own message.
    if "adler32" in rows.columns:
        proofs.append((pl.col("adler32") != NO_CHECKSUM) & (pl.col("held_adler32") != NO_CHECKSUM))
    source.refuse(
        rows,
        ~pl.any_horizontal(proofs).fill_null(False),
        lambda row: (
            f"nothing shows that {shown(row['path'])} is of the scope {shown(row['scope'])}. "
            f"Have a checksum in both listing and inventory, or give {listings.SCOPED_PATH}; "
            'path = "*/{name}" goes by the name alone'
        ),
    )


def by_label(
    source: Source,
    rows: pl.DataFrame,
    archive: Archive,
    column: str,
    scope: Callable[[Ids], NDArray[np.bool_]] | None = None,
    among: Spans | None = None,
) -> tuple[Ids, NDArray[np.bool_]]:
    """Return the files whose dataset or cartridge a pattern matches, and which patterns match any.

    Only files `among` some are looked at, and only those count for which `scope` holds.
    """
    rows = rows.with_columns(values.look(rows["name"]))
    labels = rows["name"].unique()
    if column != "dataset" or labels.str.contains(patterns.MAYBE_WILD).any():
        looks = values.look(known := archive.labels(column))
        matched = _by_pattern(source, rows, once := looks.unique())[0]
        labels = known.filter(looks.is_in(once.filter(matched).implode()))
    wanted = values.look(labels).implode()

    def choose(ids: Ids) -> tuple[Ids, pl.Series]:
        ids = ids[scope(ids)] if scope else ids
        runs = archive.column(column, ids).rle()
        its = values.look(runs.struct["value"])
        chosen = its.is_in(wanted).fill_null(False)
        return ids[chosen.to_numpy().repeat(runs.struct["len"])], its.filter(chosen).unique()

    found = _in_parts(choose, archive, among or archive.labelled(column, labels))
    seen = pl.concat([labels.clear(), *(its for _, its in found)]).unique()
    return _all([ids for ids, _ in found]), _by_pattern(source, rows, seen)[1]


def by_name(
    source: Source,
    rows: pl.DataFrame,
    archive: Archive,
    scope: Callable[[Ids], NDArray[np.bool_]] | None = None,
    among: Spans | None = None,
) -> tuple[Ids, NDArray[np.bool_]]:
    """Return the same as `by_label`, for the files' own names. A whole name is found anywhere."""
    literal = archive.rows_of(rows["name"]) if scope else archive.ids_of(rows["name"])
    used = literal != ABSENT
    whole, wild = literal[used], wild_rows(source, rows, used)
    starts = (archive.starting_with(patterns.literal_start(it)) for it in wild.values())

    def choose(ids: Ids) -> Ids:
        ids = ids[scope(ids)] if scope else ids
        return ids[_matches(wild, archive.names(ids), used)]

    ids = (
        _all(_in_parts(choose, archive, among or Spans.joined(list(starts)))) if wild else _all([])
    )
    return (distinct(np.r_[ids, whole]).astype(np.int32) if len(whole) else ids), used


def _in_parts(work: Callable[[Ids], T], archive: Archive, files: Spans) -> list[T]:
    parts, found = archive.parts(files), list[T]()
    while len(some := list(islice(parts, THREADS))) > 1:
        with ThreadPoolExecutor(THREADS) as pool:
            found += pool.map(work, some)
    return found + list(map(work, some))


def _all(parts: list[Ids]) -> Ids:
    return np.concatenate([np.zeros(0, np.int32), *parts])


def _by_pattern(
    source: Source, rows: pl.DataFrame, names: pl.Series
) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
    """Which of the distinct `names` any pattern matches, and which patterns match something."""
    used = rows["name"].is_in(names.implode()).to_numpy(writable=True)
    chosen = names.is_in(rows["name"].implode()).to_numpy()
    return chosen | _matches(wild_rows(source, rows, used), names, used), used


def wild_rows(source: Source, rows: pl.DataFrame, whole: NDArray[np.bool_]) -> dict[int, str]:
    """Return by row the patterns that have wildcards, and are not `whole` names."""
    wild = np.flatnonzero(~whole & rows["name"].str.contains(patterns.MAYBE_WILD).to_numpy())
    if len(wild) > MAX_WILDCARD_PATTERNS:
        cause = f"{len(wild):,} patterns, but the limit is {MAX_WILDCARD_PATTERNS}; use a list"
        raise source.error(rows["line"][0], cause)
    if not len(wild):
        return {}
    by_row = dict(zip(wild.tolist(), values.look(rows["name"].gather(wild)), strict=True))
    for row, pattern in by_row.items():
        if fault := patterns.fault_in_sets(pattern):
            raise source.error(rows["line"][row], fault)
        try:
            pl.Series([""]).str.contains(patterns.regex(pattern))
        except pl.exceptions.ComputeError as error:
            raise source.error(rows["line"][row], f"bad pattern {shown(pattern)}") from error
    return by_row


def _matches(wild: dict[int, str], names: pl.Series, used: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """Say which names any pattern matches, and mark in `used` each pattern that matches one."""
    chosen, names = np.zeros(len(names), np.bool_), values.look(names) if wild else names
    for row, pattern in wild.items():
        matches = names.str.contains(patterns.regex(pattern)).to_numpy()
        if matches.any():
            chosen |= matches
            used[row] = True
    return chosen
