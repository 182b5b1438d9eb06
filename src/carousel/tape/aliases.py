"""Finds the files that a scan of an XRootD site has met under several names.

The server follows symbolic links and never shows one. Its inode numbers tell that two names are one
file, but not which is the link.
"""

import asyncio
import re
from collections import defaultdict
from collections.abc import Callable, Sequence

from carousel.tape import scan
from carousel.tape.gateway.adapter import NotDone, Refused, ReplyLost
from carousel.tape.xrootd import STATS_AT_ONCE, Inode, XrootdAdapter

# Such a name will lead to another file one day, so it is the one to skip even if it is no link.
MOVING_NAMES = frozenset(("latest", "current", "last", "newest", "previous"))
_STEM = re.compile("/([^/.]+)")


class Aliases:
    def __init__(self, site: XrootdAdapter, skip: Callable[[str, str], None]) -> None:
        """`skip` gets each name to leave out, and the reason."""
        self._site, self._skip = site, skip
        self._failure: Exception | None = None  # after which the site is asked no more
        self.doubtful: set[str] = set()  # folders with a file that is left out under every name

    async def sort_out(self, names: Sequence[str]) -> None:
        """Skip those of these files that are special, or are others of them."""
        found: dict[Inode, list[str]] = defaultdict(list)
        for first in range(0, len(names), STATS_AT_ONCE):
            for name, inode in (await self._inodes(names[first : first + STATS_AT_ONCE])).items():
                if inode.is_special:
                    self._skip(name, "it is not a plain file")
                elif inode.number:
                    found[inode].append(name)
        for same in (sorted(its) for its in found.values() if len(its) > 1):
            steady = [it for it in same if not _moves(it, same)]
            for name in same:
                if len(steady) != 1:
                    other = same[name == same[0]]
                    why = f"it is also {other}, and the site does not show which is the link"
                    self._doubt(name, f"{why}. List the true name in a table")
                elif name != steady[0]:
                    self._skip(name, f"it is another name for {steady[0]}")

    async def _inodes(self, names: Sequence[str]) -> dict[str, Inode]:
        paths, tries = {self._site.path_of(name): name for name in names}, 0
        while not self._failure:
            try:
                return {paths[it]: its for it, its in (await self._site.inodes([*paths])).items()}
            except (NotDone, ReplyLost, Refused) as failure:
                if (tries := tries + 1) == scan.TRIES:
                    self._failure = failure
                else:
                    await asyncio.sleep(scan.PAUSES.after(tries - 1))
        for name in names:
            self._doubt(name, f"it may be a link: {self._failure}")
        return {}

    def _doubt(self, name: str, why: str) -> None:
        self.doubtful.add(name.rpartition("/")[0])
        self._skip(name, why)


def _moves(name: str, same: Sequence[str]) -> bool:
    """Say whether a path has one of the `MOVING_NAMES` that another path to its file lacks."""
    words = MOVING_NAMES.intersection(_STEM.findall(name.lower()))
    return bool(words) and any(not words.issubset(_STEM.findall(it.lower())) for it in same)
