"""Compares a listing with the part of the inventory that it touches."""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np
import polars as pl
import pyarrow as pa

from carousel.common.units import count
from carousel.core.plan.demand import distinct
from carousel.errors import BadInput, Conflict, TooLarge
from carousel.inputs import inventory
from carousel.inputs.archive import Archive, Ids
from carousel.inputs.inventory import Changes
from carousel.inputs.lookup import ABSENT, repeated
from carousel.inputs.source import shown
from carousel.inputs.unplaced import COPIES, Guesser, Shape, has_two_copies, in_same_library
from carousel.protocol.base import NO_CHECKSUM

_NO_IDS = np.zeros(0, np.int32)
_PLACES = ["size", *(copy + column for copy in COPIES for column in ("cartridge", "position"))]


def compare(
    archive: Archive,
    offered: pa.Table,
    correct: bool = False,
    unchanged: bool = False,
    differing: Ids = _NO_IDS,
) -> Changes:
    """Do as `inventory.compare` would with the whole inventory.

    The `differing` files are known to differ from their entries.
    """
    inventory.require_columns(offered)
    ids = _named(archive, offered)
    if not inventory.is_estimated(offered) and offered["position"].null_count < len(offered):
        places = pl.concat([pl.DataFrame(offered.select(_PLACES)), archive.take(ids, _PLACES)])
        ids = distinct(np.concatenate([ids, *_near(archive, places)])).astype(np.int32)
    words = offered, correct, unchanged, np.isin(ids, differing)
    changes = _on(archive, ids, lambda known: inventory.compare(known, *words))
    if len(archive) + len(changes.added) > inventory.MAX_FILES:
        raise TooLarge(f"an inventory holds {inventory.MAX_FILES:,} files at most")
    return changes


def unexplained(offered: pa.Table, changes: Changes) -> list[str]:
    """Return a note on a correction's rows that equal their entries and have no checksum."""
    rows = pl.DataFrame(offered.select(["file", "adler32"]))
    names = rows.filter(pl.col("adler32").fill_null(NO_CHECKSUM) == NO_CHECKSUM)["file"]
    for table in filter(len, changes):
        names = names.filter(~names.is_in(pl.Series(table["file"]).implode()))
    if not len(names):
        return []
    return [
        f"no checksum shows new content for {count(len(names), 'file')} with an unchanged entry, "
        f"such as {shown(names[0])}. For files that were written anew at the same size, give "
        "their `adler32`, or list only those and add --rewritten"
    ]


def under_known_names(archive: Archive, offered: pa.Table, most_slashes: int) -> pa.Table:
    """Spell each name as the inventory does, for a site that ignores so many leading slashes."""
    if offered.column_names != ["file"]:
        inventory.require_columns(offered)
    names = pl.Series(offered["file"])
    if names.dtype != pl.String:
        return offered
    bare = names.fill_null("").str.replace(f"^/{{1,{most_slashes}}}", "")
    if most_slashes > 1:  # its names are paths, in which `/./` and `//` are a `/`
        bare = bare.str.replace(r"^(\./+)+", "").str.replace_all(r"([^/])/(?:\.?/)+", "$1/")
    is_new = archive.ids_of(names.fill_null("")) == ABSENT
    _refuse_twins(pl.DataFrame({"name": names, "bare": bare, "is_new": is_new}))
    rows = np.flatnonzero(is_new & ~bare.str.starts_with("/").to_numpy())
    for slashes in range(most_slashes + 1):
        others = "/" * slashes + bare[rows]
        asked = np.flatnonzero(others.ne_missing(names[rows]))
        known = asked[archive.ids_of(others[asked]) != ABSENT]
        if len(known):
            names, rows = names.scatter(rows[known], others[known]), np.delete(rows, known)
            column = names.to_arrow().cast(offered["file"].type)
            offered = offered.set_column(offered.column_names.index("file"), "file", column)
    return offered


def _refuse_twins(names: pl.DataFrame) -> None:
    """Refuse two spellings of one `bare` name, unless the inventory has both already."""
    twins = names.filter(repeated(names["bare"])).filter(pl.col("is_new").any().over("bare"))
    twins = twins.select("name", first=pl.col("name").first().over("bare"))
    for name, first in twins.filter(pl.col("name") != pl.col("first")).head(1).rows():
        raise Conflict(f"{shown(name)} and {shown(first)} are one file: spell it in one way")


def refuse_urls(added: pa.Table) -> None:
    """Refuse new names that a real site cannot have, since its own address goes before each."""
    names = pl.Series(added["file"])
    for name in names.filter(names.str.contains("^[A-Za-z][A-Za-z0-9+.-]*://")).head(1):
        raise BadInput(
            f"{shown(name)} is a URL, and the library would be asked for it as a path. "
            "Give each file's path under the library's `url` or `root` instead"
        )


class Sifted(NamedTuple):
    """What a scan has found."""

    news: pa.Table  # that may be added
    differing: pl.DataFrame  # known files whose first copy has changed
    unproven: int  # files that may be copies of another library's
    namesakes: int  # files that differ from another library's of their name
    surplus: int  # files whose entries have two copies elsewhere
    ids: tuple[Ids, Ids]  # of the `differing` files, and of the known files that match


def sift(
    archive: Archive, found: pa.Table, shape: Shape, vouched: bool = False, changed: Ids = _NO_IDS
) -> Sifted:
    """Sort out what a scan has found. A known file keeps its entry, retired or not.

    It gains a copy in another library if a checksum will catch a wrong one, or that is `vouched`.
    One that is known to have `changed` matches its entry again only by a checksum.
    """
    inventory.require_columns(found)
    files = pl.DataFrame(found).with_row_index("row")
    ids = archive.ids_of(files["file"].fill_null(""))
    listed = (ids != ABSENT) & archive.is_listed(ids)
    old = archive.take(ids[listed], ["size", "adler32", "cartridge", "second_cartridge"])
    both = files.filter(listed).hstack(old.select(pl.all().name.prefix("old_")))
    summed = pl.min_horizontal("adler32", "old_adler32") != NO_CHECKSUM
    differs = pl.col("size") != pl.col("old_size")
    differs |= summed & (pl.col("adler32") != pl.col("old_adler32"))
    both = both.with_columns(was_changed=np.isin(ids[listed], changed))
    differs |= ~summed & pl.col("was_changed")
    libraries = [*shape.sites, *shape.recorded]
    others = both.filter(~(own := in_same_library(libraries, "old_")))
    surplus = ~differs & has_two_copies("old_") & ~in_same_library(libraries, "old_second_")
    alike = others.filter(~differs, ~has_two_copies("old_"))
    copies = alike.filter((pl.col("old_adler32") != NO_CHECKSUM) | vouched)
    bare = copies.with_columns(dataset=pl.lit(""), adler32=pl.lit(NO_CHECKSUM, pl.Int64))
    more = bare.select(found.column_names).to_arrow().cast(found.schema)
    news = pa.concat_tables([found.filter(ids == ABSENT), more])
    differing = both.filter(differs, own).select("file", "size", "adler32")
    left_out = len(alike) - len(copies), len(others.filter(differs)), len(others.filter(surplus))
    id_ = pl.lit(pl.Series("id", ids[listed]))
    seen = both.select(id_, differs=differs, own=own).filter("own")
    changed, same = (seen.filter(differs=it)["id"].to_numpy() for it in (True, False))
    return Sifted(news, differing, *left_out, (changed, same))


def placed(files: pa.Table, shape: Shape, archive: Archive | None = None) -> pa.Table:
    """Guess the places that a listing leaves out. Its files are to join this `archive`, if any."""
    known = archive or Archive()
    labels, sizes = partial(known.labels, "cartridge"), partial(_sizes_on, known)
    return inventory.with_guesses(files, Guesser(shape, labels, sizes))


def _sizes_on(archive: Archive, cartridge: str) -> pl.Series:
    parts = archive.parts(archive.labelled("cartridge", pl.Series([cartridge])))
    near = archive.take(np.concatenate([np.zeros(0, np.int32), *parts]), _PLACES)
    return near.filter(pl.any_horizontal(pl.col("^.*cartridge$") == cartridge))["size"]


def retire(archive: Archive, offered: pa.Table) -> Changes:
    """Do as `inventory.retire` would with the whole inventory."""
    ids = _named(archive, offered) if "file" in offered.column_names else np.zeros(0, np.int32)
    return _on(archive, ids, lambda known: inventory.retire(known, offered))


def _named(archive: Archive, offered: pa.Table) -> Ids:
    ids = archive.ids_of(pl.Series(offered["file"]).cast(pl.String).fill_null(""))
    return distinct(ids[ids != ABSENT]).astype(np.int32)


def _near(archive: Archive, places: pl.DataFrame) -> list[Ids]:
    """Find the files that lie within the stretch that these places take on each cartridge."""
    cartridge, start, end = pl.col("cartridge"), pl.col("start"), pl.col("end")
    most_bytes = pl.lit(places["size"].max(), pl.Int64)

    def copies(files: pl.DataFrame) -> pl.DataFrame:
        both = (
            files.select(pl.col("^id$"), cartridge=f"{copy}cartridge", start=f"{copy}position")
            for copy in COPIES
        )
        return pl.concat(its.with_columns(end=start + files["size"]) for its in both)

    # A correction may leave a file its old place, with the largest size that is offered.
    stretches = (
        copies(places)
        .drop_nulls()
        .group_by("cartridge")
        .agg(first=start.min(), last=start.max() + most_bytes)
    )
    found, first, last = [], stretches["first"].min(), stretches["last"].max()
    for ids in archive.parts(archive.labelled("cartridge", stretches["cartridge"])):
        size, *starts = archive.take(ids, ["size", "position", "second_position"])
        inside = [(its + size >= first) & (its <= last) & (its >= 0) for its in starts]
        ids = ids[(inside[0] | inside[1]).fill_null(True).to_numpy()]  # numbers are read quickly
        near = copies(archive.take(ids, _PLACES).with_columns(id=ids)).join(stretches, cartridge)
        found.append(near.filter(end >= pl.col("first"), start <= pl.col("last"))["id"].to_numpy())
    return found


def _on(archive: Archive, ids: Ids, change: Callable[[pa.Table], Changes]) -> Changes:
    """Work out the change on these files alone, and give them their own ids again."""
    known = archive.take(ids, inventory.WITH_ORDERS.names)
    known = known.with_columns(retired=~archive.is_listed(ids))
    added, *changed = change(known.to_arrow(compat_level=pl.CompatLevel.oldest()))
    for place, table in enumerate(changed):
        if len(table):
            changed[place] = table.set_column(0, "id", [ids[table["id"].to_numpy()]])
    return Changes(added, *changed)
