"""Matches the names in a selection to rows of the inventory."""

import re

import numpy as np
import polars as pl
import pyarrow as pa
from numpy.typing import NDArray

from carousel.inputs import listings, values
from carousel.inputs.lookup import ABSENT, Index, repeated, rows_of
from carousel.inputs.source import Source, shown
from carousel.protocol.base import NO_CHECKSUM

# Each one is a pass over every name.
MAX_WILDCARD_PATTERNS = 100

_WILDCARD = re.compile(r"(\*|\?|\[!?[\w.-]+\])")
_URL_START = r"^[A-Za-z][A-Za-z0-9+.-]*://[^/]*/+"


def by_path(names: pl.Series, files: Index) -> NDArray[np.int32]:
    """A URL stands for its path, unless the inventory has the URL itself."""
    ids = files.rows_of(names)
    missed = np.flatnonzero(ids == ABSENT)
    urls = missed[names.gather(missed).str.contains(_URL_START).to_numpy()]
    if len(urls):
        ids[urls] = files.rows_of(paths(names.gather(urls)))
    return ids


def paths(names: pl.Series) -> pl.Series:
    return names.str.replace(_URL_START, "/")


def by_basename(
    source: Source, rows: pl.DataFrame, files: pl.Series, inventory: pa.Table
) -> NDArray[np.int32]:
    basenames = files.str.extract(r"([^/]*)$")
    ids = rows_of(rows["name"], basenames)
    ambiguous = np.append(repeated(basenames), False)[ids]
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
