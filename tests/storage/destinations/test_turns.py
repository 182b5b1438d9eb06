"""A destination that hangs takes only so many of a node's threads, and holds up no other."""

import asyncio
import threading

import pytest

from carousel.common.threads import Threads
from carousel.errors import Unavailable
from carousel.storage.destinations import Exporter, mounts, turns
from tests.support import exports
from tests.support.exports import SMALL, arrived, deliver, delivery_item
from tests.support.sites import until

rig = exports.rig


async def test_orders_for_a_hung_server_wait_with_no_thread(rig, tmp_path, monkeypatch):
    monkeypatch.setattr(turns, "MAX_WAITING", 4)
    hung, answers, real = [], threading.Event(), Exporter._open

    def opening(exporter, url, **rest):
        if url.startswith("s3://"):
            hung.append(url)
            answers.wait(60)
            raise OSError("it has timed out")
        return real(exporter, url, **rest)

    monkeypatch.setattr(Exporter, "_open", opening)
    item = await delivery_item(rig, 1, {"a": SMALL})
    count = turns.MAX_AT_WORK + turns.MAX_WAITING + 3
    orders = [asyncio.create_task(deliver(rig, f"s3://hung/{n}", item)) for n in range(count)]
    try:
        await until(lambda: sum(it.done() for it in orders) == 3 and len(hung) == turns.MAX_AT_WORK)
        assert arrived(await deliver(rig, tmp_path / "out", item)) == [1]
        assert len(hung) == turns.MAX_AT_WORK
    finally:
        answers.set()
    assert all(it.outage for it in await asyncio.gather(*orders))


async def test_an_order_for_which_no_thread_starts_fails_alone(rig, tmp_path, monkeypatch):
    def short(threads):
        raise RuntimeError("can't start new thread")

    item = await delivery_item(rig, 1, {"a": SMALL})
    with monkeypatch.context() as meanwhile:
        meanwhile.setattr(Threads, "started", short)
        assert "new thread" in (await deliver(rig, tmp_path / "out", item)).outage
    assert arrived(await deliver(rig, tmp_path / "out", item)) == [1]


async def test_a_mount_that_replaces_a_hung_one_has_turns_of_its_own(tmp_path, monkeypatch):
    monkeypatch.setattr(turns, "MAX_AT_WORK", 1)
    monkeypatch.setattr(turns, "MAX_WAITING", 0)
    monkeypatch.setattr(mounts, "MOUNTED", listing := tmp_path / "mountinfo")
    listing.write_text("1 0 0:1 / /\n7 1 0:2 / /share\n")
    async with (node := turns.Turns()).turn(["/share/a"]):
        with pytest.raises(Unavailable, match="/share"):
            await node.turn(["/share/b"]).__aenter__()
        listing.write_text("1 0 0:1 / /\n8 1 0:3 / /share\n")
        await node.turn(["/share/b"]).__aenter__()
