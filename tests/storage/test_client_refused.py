"""A caller whose token a storage node no longer takes."""

import shutil

import pytest

from carousel.config import Site
from carousel.errors import Forbidden, NotFound, Unavailable
from carousel.net import renewal
from carousel.protocol.storage import Address, Complaints, Directory
from carousel.site import credentials
from carousel.transfer.channel import Channel
from carousel.transfer.client import StorageClient
from tests.support.sites import until
from tests.support.storage import input_of, rig_of


async def test_a_pilot_that_outlives_its_token_complains(site, tmp_path_factory, monkeypatch):
    """The leader then gives it no more tasks. Its open connection would pass every probe."""
    monkeypatch.setattr(renewal, "LOOK_S", 0)
    bundle = Site(shutil.copytree(site.folder, tmp_path_factory.mktemp("pilot") / "cluster"))
    wanted = input_of(1, b"absent")
    async with rig_of(site), StorageClient(bundle, "worker") as pilot:
        pilot.node_health.watchers.append(lambda: None)
        pilot.node_health.hear(Directory([Address("s1", pilot.url_of("s1"), 0, True, True)]))
        with pytest.raises(NotFound):
            await pilot.fetch(wanted)
        credentials.renew(site, "worker")
        with pytest.raises(Forbidden):
            await pilot.fetch_into(wanted, bytearray().extend)
        await until(lambda: pilot.node_health.complaints == Complaints(["s1"], distrust=True))


async def test_a_complaint_says_whether_the_node_can_be_connected_to(site, monkeypatch):
    async def fails(_):
        raise Unavailable("its disk is slow")

    async with rig_of(site) as rig, StorageClient(site, "worker") as pilot:
        pilot.node_health.watchers.append(lambda: None)
        pilot.node_health.hear(
            Directory([Address("s1", pilot.url_of("s1"), 0, True, doubted=True)])
        )
        await rig.stop("s1")
        await until(lambda: pilot.node_health.complaints == Complaints(["s1"], unreached=["s1"]))
        monkeypatch.setattr(Channel, "probe", fails)
        await rig.start("s1")
        await until(lambda: pilot.node_health.complaints == Complaints(["s1"]))
