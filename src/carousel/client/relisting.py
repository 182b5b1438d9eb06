"""Lists an XRootD site again, to find the files that changed and the names that may be links.

A name is steady if every listing shows it with the same size and time. Its file then did not change
between the first listing and the last. So a listing in between shows all the file's names with that
size and time, and those names are compared by their inodes. If the first two listings are equal,
every name is steady, and no third is needed.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterator, Sequence
from itertools import pairwise

import polars as pl

from carousel.tape.aliases import Aliases
from carousel.tape.xrootd import XrootdAdapter

CHANGED = "it arrived, changed or went out of sight during the scan. A later scan can add it"
_FACTS = ["size", "modified"]


class Listings:
    """The listings of one scan. Each is a table with a `file`, a `size` and a `modified`."""

    def __init__(self, first: pl.LazyFrame, bounds_s: Sequence[int]) -> None:
        """The listings are read in parts, which begin at these times of modification."""
        self._listings, self._bounds_s = [first], [-(2**63), *bounds_s[1:], 2**63 - 1]
        self.left_out: dict[str, str] = {}  # by name, the reason
        self.doubtful_folders = 0  # they have a file that is left out under every name

    async def judge(
        self, list_again: Callable[[], Awaitable[pl.LazyFrame]], site: XrootdAdapter
    ) -> None:
        """Fill `left_out` with the names that are not steady, may be links, or are special."""
        self._listings.append(await list_again())
        if not await asyncio.to_thread(all, (part["steady"].all() for part in self._parts())):
            self._listings.append(await list_again())
        aliases, parts = Aliases(site, self.left_out.__setitem__), self._parts()
        looks_alike = (pl.len().over(_FACTS) > 1) | (pl.col("size") == 0)
        while (part := await asyncio.to_thread(next, parts, None)) is not None:
            suspects = part.filter(looks_alike & pl.col("steady").any().over(_FACTS))
            await aliases.sort_out(suspects["file"].sort().to_list())
            self.left_out |= dict.fromkeys(part.filter(~pl.col("steady"))["file"].sort(), CHANGED)
        self.doubtful_folders = len(aliases.doubtful)

    def _parts(self) -> Iterator[pl.DataFrame]:
        """Give a row for each size and time of a name, which says whether all listings have it."""
        rows = pl.concat(it.with_columns(listing=n) for n, it in enumerate(self._listings))
        steady = pl.col("listing").n_unique() == len(self._listings)
        for low_s, high_s in pairwise(self._bounds_s):
            part = rows.filter(pl.col("modified").is_between(low_s, high_s, "left"))
            yield part.group_by("file", *_FACTS).agg(steady=steady).collect(engine="streaming")
