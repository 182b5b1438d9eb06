"""A single coordinator's marks on the witnesses, by which an old copy of its disk is told.

Its one disk is the catalog, so appends go on while most witnesses are down. One must have the mark,
or nothing could ever show that the entry had been made.
"""

import asyncio
import time
from contextlib import suppress
from functools import partial

from carousel.consensus.folder import Folder
from carousel.consensus.frames import Head
from carousel.consensus.history import History
from carousel.consensus.marks import RETRY_S, Marks
from carousel.consensus.peers import Peers, poll
from carousel.consensus.witness import Ask, Testimony
from carousel.errors import CarouselError
from carousel.waits import in_thread

PATIENCE_S = 1  # of an append, for witnesses that had kept up until then
# Former witnesses get the marks of so many entries, and then vouch for no former coordinator's
# log. That may be one entry ahead, with a request that was refused.
PARTING_ENTRIES = 2


class OldDisk(Exception):
    """A witness has the mark of an entry that the disk lacks."""


def check(history: History, folder: Folder, name: str, said: Testimony) -> None:
    """A restore starts a new generation, which the marks of earlier ones do not bind. It blocks."""
    head, mark = history.head, said.mark
    if mark is None or mark.generation < head.generation:
        return
    if mark.generation > head.generation:
        seen = "a log that has been restored or formed anew since"
    elif mark.sequence > head.sequence:
        seen = f"entry {mark.sequence:,}"
    elif _is_foreign(mark, history, folder.unheard_since(name, head)):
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


async def former_witnesses(peers: Peers) -> dict[str, Testimony]:
    """Those that answer. No log shows that the witnesses have not changed since it ended."""
    return {name: said for name, said in (await peers.bystanders()).items() if said.mark}


class LoneMarks:
    def __init__(
        self, peers: Peers, folder: Folder, head: Head, former: dict[str, Testimony]
    ) -> None:
        self._peers, self._folder = peers, folder
        self._former, self._parted_at = former, head.sequence + PARTING_ENTRIES
        self._marks = Marks(peers, head, lambda: asyncio.sleep(0))  # it has no rival to ask about
        self._keeping_up = True
        self._moved_at = time.monotonic()

    def obstacle(self) -> str | None:
        """Once an entry has waited for as long as a replicated leader's would."""
        lease_s = self._peers.site.cluster.timers.leader_lease_s
        if self._marks.some.is_set() or time.monotonic() - self._moved_at < lease_s:
            return None
        return f"a witness, without which nothing commits: start {' or '.join(self._marks.lacking)}"

    async def move(self, head: Head) -> None:
        if head.sequence <= self._parted_at:
            asks = {name: Ask(0, head, said.incarnation) for name, said in self._former.items()}
            await poll(asks, lambda name: self._peers.ask(name, asks[name]))
        patient = self._keeping_up or self._marks.enough.is_set()
        self._marks.move(head)
        self._moved_at = time.monotonic()
        if patient:
            with suppress(TimeoutError):
                async with asyncio.timeout(PATIENCE_S):
                    await self._marks.enough.wait()
        await self._marks.some.wait()
        self._keeping_up = self._marks.enough.is_set()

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
