"""A single coordinator's marks on the witnesses, by which an old copy of its disk is told.

Its one disk is the catalog, so appends do not wait for these marks.
"""

import asyncio
from contextlib import suppress
from typing import NoReturn

from carousel.consensus.frames import Head
from carousel.consensus.peers import Peers
from carousel.consensus.term import BaseTerm
from carousel.consensus.witness import Ask, Testimony
from carousel.errors import CarouselError

MARK_PAUSE_S = 0.1


class OldDisk(Exception):
    """A witness has the mark of an entry that the disk lacks."""


def check(head: Head, name: str, said: Testimony) -> None:
    """A restore starts a new generation, which the marks of earlier ones do not bind."""
    mark = said.mark
    if mark and mark.generation >= head.generation and mark.sequence > head.sequence:
        raise OldDisk(
            f"its current data folder: this one ends at entry {head.sequence:,}, and the witness "
            f"{name} has seen entry {mark.sequence:,}. To go on without those entries, run "
            "`carousel backup --from-disk` and `carousel restore`"
        )


async def keep(peers: Peers, name: str, term: BaseTerm, began: Head) -> NoReturn:
    """Raises OldDisk if the witness, which may start late, knows more than the term began with."""
    said = await _ask(peers, name, Ask())
    check(began, name, said)
    while True:
        if said.mark is None or said.mark < term.head:
            said = await _ask(peers, name, Ask(mark=term.head, incarnation=said.incarnation))
        await asyncio.sleep(MARK_PAUSE_S)


async def _ask(peers: Peers, name: str, ask: Ask) -> Testimony:
    while True:
        with suppress(CarouselError):
            return await peers.ask(name, ask)
        await asyncio.sleep(MARK_PAUSE_S)
