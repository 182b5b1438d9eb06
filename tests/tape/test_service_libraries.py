"""A whole cluster with a site behind the gateway, and a simulated library with a standby."""

import asyncio
import contextlib
import gzip

from carousel.client import Client
from tests.support.clusters import GZIP, Shell, write_files
from tests.support.sites import until
from tests.support.tape_scenes import COSTS, scene

EAST = f"""
[library.east]
kind = "library"
services = ["east", "east2"]
time_scale = {COSTS["time_scale"]}
"""


async def test_a_site_s_outage_delays_only_its_files_and_leaves_no_pin(tmp_path, monkeypatch):
    async with scene(tmp_path, monkeypatch, up=False) as it:
        config = tmp_path / "cluster/cluster.toml"
        config.write_text(config.read_text().replace("speedup = 1", "speedup = 4") + EAST)
        await it.run("library", "generate", 40, "1kB", "--dataset", "raw", "--library", "east")
        with contextlib.ExitStack() as stack:
            local = await asyncio.to_thread(stack.enter_context, it.shell.cluster())
            it.client = stack.enter_context(Client(tmp_path / "cluster"))
            await it.run("inventory", "add", "cluster/raw.csv")
            it.refuse = lambda _: 503 if it.staged else None
            local.kill("east")
            await it.submit()
            campaign = await it.when(
                lambda c, alarms: c.committed == 40 and "library main" in alarms
            )
            assert "library main" in campaign.why.message
            await it.when(lambda *_: not it.client.status().buffer.arriving_bytes)
            assert "east away, east2 on duty" in await it.run("status")
            it.refuse = lambda _: None
            await it.when(lambda campaign, _: campaign.state == "done")
            await until(lambda: not it.remote.pinned())
            await asyncio.to_thread(stack.close)


def test_a_catalog_that_is_restored_while_a_library_is_down_reads_the_other_copies(tmp_path):
    carousel, contents = Shell(tmp_path), write_files(tmp_path / "raw", 20, 200_000)
    carousel.init("--coordinators", 1, "--time-scale", COSTS["time_scale"])
    with (tmp_path / "cluster/cluster.toml").open("a") as config:
        config.write(EAST)
    carousel("library", "ingest", "raw")
    carousel("library", "ingest", "raw", "--library", "east", "--inventory", "east.csv")
    with carousel.cluster() as local:
        carousel("inventory", "add", "cluster/raw.csv")
        carousel("inventory", "add", "east.csv", "--second-copies")
        text = (config := tmp_path / "cluster/cluster.toml").read_text()
        config.write_text(text + EAST.replace("east", "west"))
        assert "not know the library west" in carousel("inventory", "add", "east.csv", status=2)
        config.write_text(text)
        carousel("backup", "catalog.tar")
        local.kill("tape"), local.stop("c1")
        carousel("restore", "catalog.tar", "--name", "c1", "--yes")
        local.start("c1")
        local.wait_ready()
        carousel("submit", carousel.campaign("all", GZIP, {"datasets": ["raw"]}))
        carousel("wait", "all", "--timeout", "60s")
        carousel("outputs", "all", "--fetch", "out")
        rows = carousel.json("status")["tape"]["libraries"]
    assert [(bool(it["problem"]), it["read_files"]) for it in rows] == [(True, 0), (False, 20)]
    fetched = {it.stem: gzip.decompress(it.read_bytes()) for it in tmp_path.glob("out/**/*.gz")}
    assert fetched == contents
