"""What an operator is told while a storage node is back with a lost disk, on real processes."""

import re
import shutil
import sys
from urllib.request import Request, urlopen

import polars as pl
import pytest

from carousel.client import Client
from carousel.consensus.binary import find_etcd
from carousel.net import security
from tests.support.clusters import GZIP, Shell, write_files
from tests.support.sites import eventually

# A storage node whose disk is so slow that no check ends before the file `checks` exists.
SLOW_CHECKS = """
import asyncio, os, runpy, sys
from carousel.storage.outputs import Outputs

async def missing(self, *words, real=Outputs.missing, gate=sys.argv.pop(1), **keys):
    while not os.path.exists(gate):
        await asyncio.sleep(0.02)
    return await real(self, *words, **keys)

Outputs.missing = missing
runpy.run_module("carousel", run_name="__main__")
"""


def degraded(client):
    return sum(campaign.outputs_degraded for campaign in client.status().campaigns)


def leader(client):
    return next(node.name for node in client.status().coordinators if node.role == "leader")


def metric(site, name):
    token = {"Authorization": f"Bearer {security.token(site, 'viewer')}"}
    with urlopen(Request(site.url(site.coordinator(name)) + "/metrics", headers=token)) as reply:
        values = re.findall(r"^\w+degraded_outputs\S* (\S+)", reply.read().decode(), re.MULTILINE)
    return sum(map(float, values))


def manifests(client):
    return pl.concat(pl.DataFrame(client.manifest(name)) for name in ("early", "late"))


@pytest.mark.skipif(not find_etcd(), reason="needs etcd")
@pytest.mark.parametrize("old_disk", [False, True], ids=["wiped", "rolled back"])
def test_no_output_is_called_safe_before_its_copies_are_seen(tmp_path, old_disk):
    carousel = Shell(tmp_path)
    write_files(tmp_path / "raw", 20, 10_000)
    carousel.init("--time-scale", 2_000)
    carousel("library", "ingest", "raw")
    site, gate = carousel.site, tmp_path / "checks"
    with carousel.cluster() as local, Client(site) as client:
        carousel("inventory", "add", "cluster/raw.csv")
        carousel("submit", carousel.campaign("early", GZIP, {"datasets": ["raw"]}), "--wait")
        local.stop("s1")
        shutil.copytree(site.data("s1"), tmp_path / "old")
        local.start("s1")
        local.wait_ready()
        carousel("submit", carousel.campaign("late", GZIP, {"datasets": ["raw"]}), "--wait")
        eventually(lambda: not degraded(client))
        on_s1 = manifests(client)["nodes"].list.contains("s1")
        assert 0 < on_s1.sum() < len(on_s1)

        local.kill("s1")
        local.wipe("s1")
        if old_disk:
            shutil.copytree(tmp_path / "old", site.data("s1"))
        words = gate, "storage", "s1", "--cluster", site.folder
        local.add("s1", [sys.executable, "-c", SLOW_CHECKS, *words])
        local.start("s1")
        local.wait_ready()
        assert degraded(client) == metric(site, leader(client)) == on_s1.sum()

        local.kill(leader(client))
        counts = []  # the new leader doubts every node until it has heard from it, and then only s1
        eventually(lambda: counts.append(degraded(client)) or counts[-1] <= on_s1.sum())
        eventually(lambda: all(node.state == "up" for node in client.status().storage))
        assert counts[-1] == degraded(client) == on_s1.sum()
        outputs = manifests(client)["output"].to_list()
        assert outputs == ["degraded" if doubted else "present" for doubted in on_s1]

        gate.touch()
        eventually(lambda: not degraded(client))
        local.kill("s2")  # which that answer says is safe
        assert "not known to have two copies" in client.audit().problems[0]
        for name in ("early", "late"):
            assert not client.fetch(name, tmp_path / name).problems
            assert len(list((tmp_path / name).rglob("*.gz"))) == 20
