"""Matches the names in a selection to rows of the inventory."""

import re
from urllib.parse import unquote

import numpy as np
import polars as pl
import pyarrow as pa
from numpy.typing import NDArray

from carousel.errors import BadInput
from carousel.inputs import listings, values
from carousel.inputs.lookup import ABSENT, Index, repeated, rows_of
from carousel.inputs.source import Source, shown
from carousel.protocol.base import NO_CHECKSUM

# Each one is a pass over every name.
MAX_WILDCARD_PATTERNS = 100

_WILDCARD = re.compile(r"(\*|\?|\[!?[\w.-]+\])")
_URL_START = r"^[A-Za-z][A-Za-z0-9+.-]*://(?:[^?]*\?SFN=/*|[^/]*/+)"  # SRM's path follows SFN=


def by_path(names: pl.Series, files: Index) -> NDArray[np.int32]:
    """A URL stands for its path, unless the inventory has the URL itself."""
    ids = files.rows_of(names)
    missed = np.flatnonzero(ids == ABSENT)
    urls = missed[names.gather(missed).str.contains(_URL_START).to_numpy()]
    if len(urls):
        ids[urls] = _by_url(names.gather(urls), files)
    return ids


def _by_url(urls: pl.Series, files: Index) -> NDArray[np.int32]:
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


def by_basename(
    source: Source, rows: pl.DataFrame, files: pl.Series, inventory: pa.Table
) -> NDArray[np.int32]:
    ids, ambiguous = _by_ending(rows["name"].str.strip_chars_start("/"), files)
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
        held = pl.DataFrame(inventory.select(["size", "adler32", "dataset"]).take(its))
        held = held.select(pl.all().name.prefix("held_"), path=files.gather(its))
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


def by_pattern(
    source: Source, rows: pl.DataFrame, names: pl.Series
) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
    """Which of the distinct `names` any pattern matches, and which patterns match something."""
    literal = rows_of(rows["name"], names)
    used = literal != ABSENT
    chosen = np.zeros(len(names), dtype=np.bool_)
    chosen[literal[used]] = True
    wild = np.flatnonzero(~used & rows["name"].str.contains(r"[*?\[]").to_numpy())
    if len(wild) > MAX_WILDCARD_PATTERNS:
        cause = f"{len(wild):,} patterns, but the limit is {MAX_WILDCARD_PATTERNS}; use a list"
        raise source.error(rows["line"][0], cause)
    names, patterns = (values.look(x) if len(wild) else x for x in (names, rows["name"]))
    for index in wild.tolist():
        pattern = patterns[index]
        try:
            matches = names.str.contains(_regex(pattern)).to_numpy()
        except pl.exceptions.ComputeError as error:
            raise source.error(rows["line"][index], f"bad pattern {shown(pattern)}") from error
        chosen |= matches
        used[index] = matches.any()
    return chosen, used


def _regex(pattern: str) -> str:
    """fnmatch's translation uses atomic groups, which Polars' linear-time engine lacks."""
    pieces = _WILDCARD.split(pattern)
    pieces[::2] = map(pl.escape_regex, pieces[::2])
    pieces[1::2] = [{"*": ".*", "?": "."}.get(w, w.replace("!", "^")) for w in pieces[1::2]]
    return f"^{''.join(pieces)}$"
