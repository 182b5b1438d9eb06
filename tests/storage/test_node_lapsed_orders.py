"""An order is valid only while its connection is open, whatever the node has read of it."""

import asyncio

from carousel.net.link import LeaderLink
from carousel.protocol import storage as m
from carousel.storage.export import Exporter
from tests.support.exports import parcel
from tests.support.sites import until
from tests.support.storage import rig_of


async def test_a_node_that_wakes_to_a_closed_connection_delivers_nothing(
    site, tmp_path, monkeypatch
):
    ended, deliver = asyncio.Event(), Exporter.deliver

    async def watched(*args):
        try:
            return await deliver(*args)
        finally:
            ended.set()

    async with rig_of(site) as rig:
        rig.announce(["s1", "s2"])
        order = m.DeliverOutputs(1, str(tmp_path / "to"), [await parcel(rig, 1, {"a": b"x"})], True)
        monkeypatch.setattr(Exporter, "deliver", watched)
        monkeypatch.setattr(LeaderLink, "is_open", lambda *_: False)  # as the kernel knows
        rig.send(order)
        await until(ended.is_set)
    assert not (tmp_path / "to" / "a").exists()
