"""Guesses the places that a listing leaves out, so that the scheduler sees one for every file.

A copy with no cartridge joins a *tranche*: files that were probably written together, and are
planned as if they were one cartridge. A copy with no position follows those that were probably
written before it. journal/unknown-positions.md has the design.

In a listing, such a copy has a null `position`, and its `order` says when it was written. In the
inventory, its `position` is the guess and its `order` is GUESSED.
"""

from collections.abc import Callable, Collection, Mapping
from typing import NamedTuple, Protocol

import polars as pl

from carousel.errors import BadInput
from carousel.inputs.source import Source, shown
from carousel.protocol.base import NO_CHECKSUM
from carousel.protocol.tape import MAIN, TRANCHE, TRANCHE_NAME

GUESSED = -1
ROUGH = -2  # the `order` of a copy whose position is an estimate from an order that is not known
ESTIMATED = "position_estimated"  # a column, with 1 in each row whose positions may overlap others
COPIES = ("", "second_")  # before the names of each copy's columns
PLACE = ("cartridge", "position", "order")
# A tranche holds as much as a cartridge, so those that are open reach one or more for each drive.
CARTRIDGE_BYTES = 10**13  # at full scale, unless the library says
TRANCHE_FILES = 2**17  # the most, roughly
_DIGITS = 12  # to which a number in a name is padded, so that 9 comes before 10
_ISO_TIME = r"^\d{4}-\d\d-\d\d"


class Tape(Protocol):
    """These keys of a library's table in cluster.toml."""

    @property
    def drives(self) -> int: ...
    @property
    def cartridge_bytes(self) -> int | None: ...
    @property
    def size_scale(self) -> int: ...


class Shape(NamedTuple):
    """What decides the size of a tranche."""

    sites: Mapping[str, Tape | None]  # by library; None if it cannot find a file by its name
    known_bytes: int = 0  # in the inventory so far
    recorded: tuple[str, ...] = ()  # libraries that have been in use, even if they are no longer

    def tranche_bytes(self, stem: str, new_bytes: int) -> int:
        """Return how much goes into each tranche whose name is `stem` and a number."""
        tape = self.sites.get(stem.rpartition(":")[0] or MAIN)
        if tape is None:
            raise BadInput(
                "some files have no cartridge, and the simulated library finds a file only by "
                "that: give it in a column 'cartridge'. If [tape] has just become a site's, "
                "restart the coordinators"
            )
        # A small archive has a tranche for each drive, so that all its cartridges are in reach.
        even_bytes = max(self.known_bytes + new_bytes - 1, 0) // tape.drives
        return min((tape.cartridge_bytes or CARTRIDGE_BYTES) // tape.size_scale, even_bytes) + 1


def in_tranche(cartridge: str) -> pl.Expr:
    return pl.col(cartridge).str.contains(TRANCHE_NAME.pattern).fill_null(False)


def is_guessed(copy: str) -> pl.Expr:
    return pl.col(f"{copy}order").eq_missing(GUESSED)


def is_from_order(copy: str) -> pl.Expr:
    """Say whether a copy's position is an estimate, made from its order on the cartridge."""
    return pl.col(f"{copy}order").is_not_null() & ~is_guessed(copy)


def has_two_copies(entry: str) -> pl.Expr:
    """Say whether the columns with this prefix give two places. A sole second copy fills both."""
    return (pl.col(f"{entry}cartridge") != pl.col(f"{entry}second_cartridge")).fill_null(False)


def write_order(source: Source, rows: pl.DataFrame) -> pl.Series:
    """Rank files as they were probably written: by `modified`, and then by name."""
    padded = pl.col("file").str.replace_all("[0-9]+", "0" * _DIGITS + "$0")
    name = padded.str.replace_all(f"0*([0-9]{{{_DIGITS}}})", "$1")
    keys = rows.select(time=_times(source, rows), name=name)
    order = keys.select(pl.arg_sort_by("time", "name", nulls_last=True)).to_series()
    return order.arg_sort().cast(pl.Int64)


def _times(source: Source, rows: pl.DataFrame) -> pl.Series:
    """Return values that sort as the column `modified` does in time."""
    cells = rows["modified"]
    if cells.dtype != pl.String:
        return cells
    if (seconds := cells.cast(pl.Float64, strict=False)).null_count() == cells.null_count():
        return seconds
    source.refuse(
        rows,
        ~pl.col("modified").str.contains(_ISO_TIME),
        lambda row: (
            f"modified {shown(row['modified'])} is not like 2026-03-01T12:00:00. Give every "
            "time so, or every one in seconds, or delete the column"
        ),
    )
    return cells


def _library(cartridge: pl.Expr) -> pl.Expr:
    return cartridge.str.extract("^([^:]*):")


def in_same_library(libraries: Collection[str], other: str) -> pl.Expr:
    """Say whether an offered copy is in the library of another. A label too may have a colon."""
    one, two = (_library(pl.col(name)) for name in ("cartridge", f"{other}cartridge"))
    return one.eq_missing(pl.when(two.is_in(list(libraries)), two != MAIN).then(two))


def says_nothing_new() -> pl.Expr:
    """Say whether a copy has no cartridge, while another of its file has one in that library."""
    vague = in_tranche("cartridge")
    return vague & ~vague.all().over("file", _library(pl.col("cartridge")))


def covers(vague: str, other: str) -> pl.Expr:
    """Say whether a copy with no known position may be the other. Each is a prefix of columns."""
    one, two = pl.col(f"{vague}cartridge"), pl.col(f"{other}cartridge")
    same_library = _library(one).eq_missing(_library(two))
    return two.is_not_null() & ((one == two) | (in_tranche(f"{vague}cartridge") & same_library))


def nearness(copy: str, other: str) -> pl.Expr:
    """Give 2 for copies on one cartridge, 1 for copies in one library, and otherwise 0."""
    one, two = pl.col(f"{copy}cartridge"), pl.col(f"{other}cartridge")
    return (one == two).cast(pl.Int8) + _library(one).eq_missing(_library(two))


def take(copy: str, other: str, where: pl.Expr) -> list[pl.Expr]:
    """Give the columns of a copy that has the other's place in these rows."""
    return [pl.when(where).then(other + c).otherwise(copy + c).alias(copy + c) for c in PLACE]


def with_known_places(both: pl.DataFrame, correct: bool, names_libraries: bool) -> pl.DataFrame:
    """Give each offered copy with no position the place that its entry, in `old_*`, has for it.

    A file that is only said to be somewhere in another library has a further copy there, unless
    the listing is to `correct` it. It then moves, but to `main` only if no row just implies that.
    Likewise a file that is `retired`, or corrected to another content, keeps no other copy's place.
    """
    if not (both["position"].has_nulls() or both["second_position"].has_nulls()):
        return both
    resized = both["size"] != both["old_size"]  # so it cannot be where it was
    doubts = {copy: resized & both[f"{copy}position"].is_null() for copy in COPIES}
    is_named = _library(pl.col("cartridge")).is_not_null() | names_libraries
    summed = pl.min_horizontal("adler32", "old_adler32") != NO_CHECKSUM
    differs = pl.lit(resized) | (summed & (pl.col("adler32") != pl.col("old_adler32")))
    anew = (is_named | ~in_tranche("cartridge")) & (pl.col("retired") | (differs & correct))
    sole = pl.col("second_cartridge").is_null() & pl.col("position").is_null() & ~anew
    known = covers("", "old_") | covers("", "old_second_")
    further = sole & in_tranche("cartridge") & ~known
    moves = is_named & correct
    joins = further & ~has_two_copies("old_") & (not correct)
    is_first = joins & pl.col("old_second_cartridge").is_not_null()
    both = both.with_columns(
        *take("second_", "", joins),
        *take("", "old_", (further & ~moves & ~is_first) | (sole & known)),
        is_first=is_first,
    )
    both = both.with_columns(take("second_", "old_second_", pl.col("is_first"))).drop("is_first")
    for copy in COPIES:
        for old in ("old_", "old_second_"):
            vague = pl.col(f"{copy}position").is_null()
            both = both.with_columns(take(copy, old, vague & covers(copy, old)))
    return both.with_columns(both[f"{copy}order"].set(doubts[copy], GUESSED) for copy in COPIES)


class Guesser:
    """Fills in the places that are missing from one listing. It tops up each last tranche."""

    def __init__(
        self, shape: Shape, labels: Callable[[], pl.Series], sizes: Callable[[str], pl.Series]
    ) -> None:
        """`labels` gives the inventory's cartridges, and `sizes` those of the files on one."""
        self._shape, self._labels, self._sizes = shape, labels, sizes

    def placed(self, files: pl.DataFrame) -> pl.DataFrame:
        for copy in COPIES:
            if files[f"{copy}position"].has_nulls():
                rows = files.select("size", **{c: copy + c for c in PLACE}).with_row_index("row")
                found = self._guess(rows.filter(pl.col("position").is_null()).sort("order", "row"))
                filled = (files[copy + c].clone().scatter(found["row"], found[c]) for c in PLACE)
                files = files.with_columns(filled)
        return files

    def _guess(self, rows: pl.DataFrame) -> pl.DataFrame:
        parts = [rows.filter(~in_tranche("cartridge")).with_columns(start=pl.lit(0, pl.Int64))]
        parts += map(self._cut, rows.filter(in_tranche("cartridge")).partition_by("cartridge"))
        before = (pl.col("size").cum_sum() - pl.col("size")).over("cartridge")
        places = {"position": pl.col("start") + before, "order": pl.lit(GUESSED, pl.Int64)}
        return pl.concat(parts).with_columns(**places).sort("row")

    def _cut(self, rows: pl.DataFrame) -> pl.DataFrame:
        """Put one library's files into tranches, and say at which byte each of those goes on."""
        stem, labels = rows["cartridge"][0], self._labels()
        numbers = labels.filter(labels.str.starts_with(stem)).str.strip_prefix(stem)
        last = max(numbers.cast(pl.Int64, strict=False).drop_nulls(), default=1)
        there = self._sizes(f"{stem}{last}")
        most_bytes = self._shape.tranche_bytes(stem, int(rows["size"].cast(pl.Float64).sum()))
        weight = pl.col("size").clip(most_bytes // TRANCHE_FILES, most_bytes)
        used = min(there.to_frame("size").select(weight.sum()).item(), most_bytes)
        further = (used + weight.cum_sum() - weight) // most_bytes
        return rows.with_columns(
            cartridge=pl.format("{}{}", pl.lit(stem), last + further),
            start=(further == 0).cast(pl.Int64) * there.sum(),
        )


def as_listed(files: pl.DataFrame) -> pl.DataFrame:
    """Take guessed positions out of entries, and mark estimated ones. A tranche keeps its name."""
    positions = (pl.when(~is_guessed(c)).then(f"{c}position") for c in COPIES)
    estimated = pl.any_horizontal(map(is_from_order, COPIES))
    return files.with_columns(*positions, estimated.cast(pl.Int8).alias(ESTIMATED))


def unnumbered(labels: pl.Series) -> pl.Series:
    """Give the copies with no cartridge, or with a tranche for one, the bare name of a tranche."""
    labels = labels.fill_null("")
    if not ((labels == "") | labels.str.contains(TRANCHE, literal=True)).any():
        return labels
    return labels.replace("", TRANCHE).str.replace(TRANCHE_NAME.pattern, f"${{1}}{TRANCHE}")
