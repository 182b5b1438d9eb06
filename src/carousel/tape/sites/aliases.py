"""Finds the files that a scan of an XRootD site has met under several names.

The server follows symbolic links and never shows one. Its inode numbers tell that two names are one
file, but not which is the link.
"""

import asyncio
import re
from collections import Counter, defaultdict
from collections.abc import Sequence

from carousel.tape import scan
from carousel.tape.gateway.adapter import NotDone, Refused, ReplyLost
from carousel.tape.sites.xrootd import Inode, XrootdAdapter

# Such a name will lead to another file one day, so it is the one to skip even if it is no link.
MOVING_NAMES = frozenset(("latest", "current", "last", "newest", "previous"))
NAMES_AT_ONCE = 1_024  # are asked about again if one call fails
_STEM = re.compile("/([^/.]+)")


class Aliases:
    def __init__(self, site: XrootdAdapter) -> None:
        self._site = site
        self._failure: Exception | None = None  # after which the site is asked no more
        self.left_out: dict[str, str] = {}  # by name, the reason
        self.doubtful: set[str] = set()  # those names that may be a file's true one

    async def present(self, names: Sequence[str]) -> list[str]:
        """Return those of these names that the server describes."""
        return sorted(await self._ask(names))

    async def sort_out(self, names: Sequence[str]) -> None:
        """Leave out those of these files that are special, or are others of them. This replaces
        any earlier finding on these names.
        """
        self.doubtful.difference_update(names)
        for name in names:
            self.left_out.pop(name, None)
        inodes = await self._inodes(names)
        found: dict[Inode, list[str]] = defaultdict(list)
        changing = await self._changing(inodes)
        for name, inode in inodes.items():
            if inode.is_special:
                self.left_out[name] = "it is not a plain file"
            elif inode.number:
                found[inode._replace(facts=()) if inode.number in changing else inode].append(name)
        for same in (sorted(its) for its in found.values() if len(its) > 1):
            steady = [it for it in same if not _moves(it, same)]
            for name in same:
                if len(steady) != 1:
                    other = same[name == same[0]]
                    why = f"it is also {other}, and the site does not show which is the link"
                    self._doubt(name, f"{why}. List the true name in a table")
                elif name != steady[0]:
                    self.left_out[name] = f"it is another name for {steady[0]}"

    async def _changing(self, inodes: dict[str, Inode]) -> set[int]:
        """Give the numbers whose names differ in size or time since the file is being written.
        Otherwise two servers use that number.
        """
        kinds = Counter(it.number for it in set(inodes.values()) if it.number)
        unlike = {name: it for name, it in inodes.items() if kinds[it.number] > 1}
        again = await self._ask([*unlike])
        return {it.number for name, it in unlike.items() if again.get(name) != it}

    async def _inodes(self, names: Sequence[str]) -> dict[str, Inode]:
        """Those that the server does not describe are left out of the scan."""
        inodes = await self._ask(names)
        for name in (name for name in names if name not in inodes):
            why = self._failure or f"{self._site.endpoint} does not describe it"
            self._doubt(name, f"it may be a link: {why}")
        return inodes

    async def _ask(self, names: Sequence[str]) -> dict[str, Inode]:
        found: dict[str, Inode] = {}
        first = tries = 0
        while first < len(names) and not self._failure:
            paths = {self._site.path_of(it): it for it in names[first : first + NAMES_AT_ONCE]}
            try:
                found |= {paths[it]: its for it, its in (await self._site.inodes([*paths])).items()}
                first, tries = first + NAMES_AT_ONCE, 0
            except (NotDone, ReplyLost, Refused) as failure:
                if (tries := tries + 1) == scan.TRIES:
                    self._failure = failure
                else:
                    await asyncio.sleep(scan.PAUSES.after(tries - 1))
        return found

    def _doubt(self, name: str, why: str) -> None:
        self.doubtful.add(name)
        self.left_out[name] = why


def _moves(name: str, same: Sequence[str]) -> bool:
    """Say whether a path has one of the `MOVING_NAMES` that another path to its file lacks."""
    words = MOVING_NAMES.intersection(_STEM.findall(name.lower()))
    return bool(words) and any(not words.issubset(_STEM.findall(it.lower())) for it in same)
