"""Lists an XRootD site again, to find the files that changed and the names that may be links.

A name is steady if every listing shows it with the same size and time. Its file then did not change
between the first listing and the last. So a listing in between shows all the file's names with that
size and time, and those names are compared by their inodes. If the first two listings are equal,
every name is steady, and no third is needed.

Inodes are asked for only between two listings, so that a link that has moved by then is not steady.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterator, Sequence
from itertools import pairwise

import polars as pl

from carousel.tape.sites.aliases import Aliases
from carousel.tape.sites.xrootd import XrootdAdapter

CHANGED = "it arrived, changed or went out of sight during the scan. A later scan can add it"
NOT_ALWAYS_LISTED = (
    "the site has it, but does not always list it. If `url` leads to servers with different files, "
    "give their manager as `url` and `server`, without `one_namespace`"
)
_FACTS = ["size", "modified"]
_STEADY = pl.col("steady")
_LOOKS_ALIKE = (pl.len().over(_FACTS) > 1) | (pl.col("size") == 0)


class Listings:
    """The listings of one scan. Each is a table with a `file`, a `size` and a `modified`."""

    def __init__(self, first: pl.LazyFrame, bounds_s: Sequence[int]) -> None:
        """The listings are read in parts, which begin at these times of modification."""
        self._listings, self._bounds_s = [first], [-(2**63), *bounds_s[1:], 2**63 - 1]
        self.left_out: dict[str, str] = {}  # by name, the reason
        self.doubtful_folders = 0  # they have a file that a later scan may leave out too

    async def judge(
        self, list_again: Callable[[], Awaitable[pl.LazyFrame]], site: XrootdAdapter
    ) -> None:
        """Fill `left_out` with the names that are not steady, may be links, or are special."""
        aliases = Aliases(site)
        await self._compare(aliases, _LOOKS_ALIKE)
        self._listings.append(await list_again())
        if changed := await asyncio.to_thread(self._changed):
            await self._compare(aliases, _STEADY.any().over(_FACTS) & ~_STEADY.all().over(_FACTS))
            self._listings.append(await list_again())
            changed = await asyncio.to_thread(self._changed)
        hidden = await aliases.present(await asyncio.to_thread(self._not_in_last, changed))
        self.left_out = aliases.left_out | dict.fromkeys(changed, CHANGED)
        self.left_out |= dict.fromkeys(hidden, NOT_ALWAYS_LISTED)
        doubtful = aliases.doubtful.difference(changed).union(hidden)
        self.doubtful_folders = len({name.rpartition("/")[0] for name in doubtful})

    async def _compare(self, aliases: Aliases, is_suspect: pl.Expr) -> None:
        parts = self._parts()
        while (part := await asyncio.to_thread(next, parts, None)) is not None:
            await aliases.sort_out(part.filter(is_suspect)["file"].unique().sort().to_list())

    def _changed(self) -> list[str]:
        return sorted({name for part in self._parts() for name in part.filter(~_STEADY)["file"]})

    def _not_in_last(self, names: list[str]) -> list[str]:
        wanted = pl.LazyFrame({"file": names}, {"file": pl.String})
        found = self._listings[-1].join(wanted, "file", "semi").collect(engine="streaming")
        return sorted(set(names).difference(found["file"]))

    def _parts(self) -> Iterator[pl.DataFrame]:
        """Give a row for each size and time of a name, which says whether all listings have it."""
        rows = pl.concat(it.with_columns(listing=n) for n, it in enumerate(self._listings))
        steady = pl.col("listing").n_unique() == len(self._listings)
        for low_s, high_s in pairwise(self._bounds_s):
            part = rows.filter(pl.col("modified").is_between(low_s, high_s, "left"))
            yield part.group_by("file", *_FACTS).agg(steady=steady).collect(engine="streaming")
