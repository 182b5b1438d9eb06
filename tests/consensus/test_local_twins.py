"""Two copies of a single coordinator's folder run, as after its machine has been replaced."""

import asyncio
import shutil
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from pathlib import Path

import pytest

from carousel.common.waits import first
from carousel.config import Site
from carousel.consensus.interface import Entry, Lost
from carousel.consensus.peers import Peers
from tests.support.logs import OLD, Keeper, Rig, started


@asynccontextmanager
async def twin_of(cluster: Rig, folder: Path) -> AsyncIterator[Keeper]:
    """It serves at no address, since only the witnesses matter here."""
    shutil.copytree(cluster.site.data("c1"), folder)
    twin = Keeper(Site(cluster.site.folder), "c1", folder)
    task = asyncio.ensure_future(first(twin.log.run(), twin._follow()))
    try:
        yield twin
    finally:
        task.cancel()
        with suppress(asyncio.CancelledError):
            await task


async def test_the_replaced_one_acknowledges_nothing_more(tmp_path: Path) -> None:
    async with started(tmp_path, 1) as cluster:
        old = (await cluster.leader()).term
        async with twin_of(cluster, tmp_path / "new") as new:
            await cluster.until(lambda: new.term)
            await new.append(b"new")
            with pytest.raises(Lost):
                await old.append(Entry(old.head.sequence + 1, b"lost"))
            await cluster.until(lambda: OLD in (cluster.waiting()["c1"] or ""))
            term = new.term
            await term.resign()
            await cluster.until(lambda: new.term not in (None, term))
            await new.append(b"after a new start")


async def test_of_two_that_start_together_one_at_most_acknowledges(tmp_path, monkeypatch) -> None:
    witness_replies, both_have_read, acknowledged = Peers.witness_replies, asyncio.Barrier(2), []
    sealing: set[Peers] = set()

    async def in_step(peers: Peers, head=None, seal=0, *more):
        if seal and peers not in sealing:
            sealing.add(peers)
            await both_have_read.wait()
            heard = await witness_replies(peers, head, seal, *more)
            await both_have_read.wait()
            return heard
        return await witness_replies(peers, head, seal, *more)

    async def lead(keeper: Keeper, term) -> None:
        await keeper.append(b"of %d" % id(keeper))
        acknowledged.append(keeper)
        await term.lost()

    def has_ended(keeper: Keeper) -> bool:
        return keeper in acknowledged or OLD in (keeper.log.waiting_for() or "")

    async with started(tmp_path, 1) as cluster:
        await cluster.stop("c1")
        monkeypatch.setattr(Peers, "witness_replies", in_step)
        monkeypatch.setattr(Keeper, "lead", lead)
        async with twin_of(cluster, tmp_path / "a") as one, twin_of(cluster, tmp_path / "b") as two:
            await cluster.until(lambda: has_ended(one) and has_ended(two))
        assert len({*acknowledged}) == 1
