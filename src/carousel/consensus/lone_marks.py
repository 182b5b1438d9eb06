"""A single coordinator's marks on the witnesses, by which an old copy of its disk is told.

As with several coordinators, an entry counts once half of the witnesses have its mark. A start
hears so many that one of them must have it, and seals them against any copy that still runs.
"""

import asyncio
import time
from functools import partial

from carousel.common.waits import in_thread
from carousel.consensus.folder import Folder
from carousel.consensus.frames import Head
from carousel.consensus.history import History
from carousel.consensus.marks import RETRY_S, Marks
from carousel.consensus.peers import Peers
from carousel.consensus.witness import Ask, WitnessReply
from carousel.errors import CarouselError


class OldDisk(Exception):
    """A witness has the mark of an entry that the disk lacks."""


def check(history: History, folder: Folder, name: str, said: WitnessReply) -> None:
    """Raise OldDisk if this witness has a mark that the log lacks. It blocks.

    A mark of an earlier generation binds only if the start that ended it could not vouch for the
    log. Otherwise it is of an entry that was never acknowledged, or that a restore gave up.
    """
    head, mark = history.head, said.mark
    unheard_since = folder.unheard_since(name, head)
    if mark is None or mark.generation < (head.origin if unheard_since else head.generation):
        return
    if mark.origin > head.generation:
        seen = "a log that has been restored since"
    elif mark.sequence > head.sequence:
        seen = f"entry {mark.sequence:,}"
    elif mark.generation > head.generation:
        seen = "a later start"
    elif _is_foreign(mark, history, unheard_since):
        seen = f"another entry {mark.sequence:,}"
    else:
        return
    raise OldDisk(
        f"its current data folder: this one ends at entry {head.sequence:,}, and the witness "
        f"{name} has seen {seen}. To go on without those entries, run "
        "`carousel backup --from-disk` and `carousel restore`"
    )


def _is_foreign(mark: Head, history: History, unheard_since: Head | None) -> bool:
    """Behind a checkpoint there is no digest. But a witness gets no mark until it is heard."""
    if digest := history.digest_at(mark.sequence):
        return digest != mark.digest
    return unheard_since is not None and mark.sequence > unheard_since.sequence


class LoneMarks:
    def __init__(self, peers: Peers, folder: Folder, head: Head) -> None:
        self._peers, self._folder = peers, folder
        self._marks = Marks(peers, head, lambda: asyncio.sleep(0))  # it has no majority to ask
        self._moved_at = time.monotonic()

    def obstacle(self) -> str | None:
        """Names the witnesses that an entry has waited for as long as a replicated leader's may."""
        lease_s = self._peers.site.cluster.timers.leader_lease_s
        if self._marks.enough.is_set() or time.monotonic() - self._moved_at < lease_s:
            return None
        lacking = ", ".join(self._marks.lacking)
        return f"its witnesses, without which nothing commits: start {lacking}"

    async def move(self, head: Head) -> None:
        self._marks.move(head)
        self._moved_at = time.monotonic()
        await self._marks.enough.wait()

    async def keep(self, name: str, unchecked: History | None) -> None:
        """Raises OldDisk if a witness that starts late knows more than the log that was found."""
        while unchecked:
            try:
                said = await self._peers.ask(name, Ask())
                await in_thread(partial(check, unchecked, self._folder, name, said))
                await in_thread(partial(self._folder.record_heard, name))
                unchecked = None
            except (CarouselError, OSError):
                await asyncio.sleep(RETRY_S)
        await self._marks.keep(name)
