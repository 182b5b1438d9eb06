"""A leader that this process cannot reach, and that its followers can."""

import asyncio
import gzip

import aiohttp
import pytest

from carousel.client import Client
from carousel.errors import Forbidden
from carousel.net import http, wire
from carousel.net.link import LeaderLink
from carousel.protocol.storage import Directory, StorageHello
from carousel.protocol.worker import Resources, WorkerHello
from tests.support.clusters import GZIP, Shell, write_files
from tests.support.sites import running, until


@pytest.fixture(scope="module")
def carousel(tmp_path_factory):
    carousel = Shell(tmp_path_factory.mktemp("detours"))
    write_files(carousel.folder / "raw", 5, 1_000)
    carousel.init("--storage", 2)
    carousel("library", "ingest", "raw")
    with carousel.cluster():
        yield carousel


def leader_of(carousel: Shell) -> str:
    return next(c["name"] for c in carousel.json("status")["coordinators"] if c["role"] == "leader")


@pytest.fixture
def unreachable(carousel, monkeypatch) -> set[str]:
    """The URLs to which this process's requests are lost in silence: at first, the leader's."""
    urls = {carousel.site.url(carousel.site.coordinator(leader_of(carousel)))}
    request = aiohttp.ClientSession._request

    async def lossy(session, method, url, **options):
        if any(str(url).startswith(f"{lost}/") for lost in urls):
            await asyncio.sleep(3)
            raise TimeoutError
        return await request(session, method, url, **options)

    monkeypatch.setattr(aiohttp.ClientSession, "_request", lossy)
    return urls


def test_a_client_uploads_submits_and_fetches_through_a_follower(carousel, unreachable):
    folder = carousel.folder
    with Client(carousel.site) as client:
        client.add_inventory(folder / "cluster" / "raw.csv")
        client.submit(folder / carousel.campaign("all", GZIP, {"datasets": ["raw"]}))
        client.wait(["all"])
        assert not client.fetch("all", folder / "out").problems
        assert any("only through a follower by clients" in a for a in client.status().alarms)
    outputs = {path.stem: gzip.decompress(path.read_bytes()) for path in folder.glob("out/*/*")}
    assert outputs == {path.name: path.read_bytes() for path in (folder / "raw").iterdir()}


async def test_a_worker_that_cannot_reach_the_leader_is_relayed_and_named(carousel, unreachable):
    def hello():
        return WorkerHello("far", "far-host", "default", 0, Resources(), [])

    async def is_named() -> bool:
        return "far-host" in " ".join((await asyncio.to_thread(carousel.json, "status"))["alarms"])

    heard = []
    link = LeaderLink(carousel.site, "worker", hello, heard.append)
    async with running(link.run()), asyncio.timeout(60):
        await until(lambda: any(isinstance(message, Directory) for message in heard))
        while not await is_named():
            pass
        unreachable.clear()
        while await is_named():
            pass
        assert link.connection == 1


async def test_a_node_links_through_a_follower_is_named_and_goes_home(carousel, unreachable):
    async def is_named() -> bool:
        alarms = (await asyncio.to_thread(carousel.json, "status"))["alarms"]
        return "through a follower by 1 storage node (far)" in " ".join(alarms)

    heard, hello = [], StorageHello("far", "", 1, 0, 0, b"", [], 0, 0)
    link = LeaderLink(carousel.site, "node", lambda: hello, heard.append)
    async with running(link.run()):
        await until(lambda: any(isinstance(message, Directory) for message in heard))
        assert await is_named()
        unreachable.clear()
        await until(lambda: link.connection > 1 and link.connected)
        assert not await is_named()


@pytest.fixture
def follower(carousel, unreachable) -> str:
    """It is the one that this process cannot reach."""
    leader = leader_of(carousel)
    node = next(node for node in carousel.site.cluster.coordinator if node.name != leader)
    unreachable.clear()
    unreachable.add(carousel.site.url(node))
    return node.name


def test_a_client_names_a_follower_that_it_cannot_reach(carousel, unreachable, follower):
    with Client(carousel.site) as client:
        alarms = [a for a in client.status().alarm_details if "by this client" in a.message]
    assert [(a.kind, a.subject) for a in alarms] == [("node_out_of_reach", follower)]
    unreachable.clear()
    with Client(carousel.site) as client:
        assert not any("this client" in alarm for alarm in client.status().alarms)


async def test_the_leader_names_a_follower_that_a_worker_cannot_reach(
    carousel, unreachable, follower
):
    async def named() -> list[str]:
        alarms = (await asyncio.to_thread(carousel.json, "status"))["alarm_details"]
        return [alarm["subject"] for alarm in alarms if "cut-host" in alarm["message"]]

    hello = WorkerHello("cut", "cut-host", "default", 0, Resources(), [])
    link = LeaderLink(carousel.site, "worker", lambda: hello, lambda _: None)
    async with running(link.run()), asyncio.timeout(60):
        while await named() != [follower]:
            pass
        unreachable.clear()
        while await named():
            pass
        assert link.connection == 1


async def test_a_detour_gives_no_token_more_rights(carousel):
    site, leader = carousel.site, leader_of(carousel)
    follower = next(node for node in site.cluster.coordinator if node.name != leader)
    async with http.session(site, "worker") as session:
        for method, path in (("GET", "/v1/status"), ("POST", "/v1/commands")):
            async with session.request(method, site.url(follower) + wire.THROUGH + path) as reply:
                with pytest.raises(Forbidden):
                    await http.check(reply)
