"""The manual's steps for a rack that is lost for good, with its coordinator and its witnesses."""

import re
import shutil

import pytest

from carousel.client import Client
from carousel.net import ports
from tests.support.clusters import Shell, write_files
from tests.support.exports import tree
from tests.support.sites import eventually

pytestmark = pytest.mark.skipif(not shutil.which("etcd"), reason="three coordinators need etcd")


def test_a_campaign_goes_on_and_every_output_is_there(tmp_path):
    carousel, raw = Shell(tmp_path), write_files(tmp_path / "raw", 120, 100)
    carousel.init("--storage", 6, "--racks", "a,a,b,b,c,c", "--slots", 2)
    carousel("library", "ingest", "raw")
    command = ["sh", "-c", 'sleep 0.3; cat "$0"', "{input}", ">", "{input_name}"]
    coordinators = ["c1", "c2", "c3"]

    def goes_on():
        goal = min(client.status().campaigns[0].committed + 5, len(raw))
        eventually(lambda: client.status().campaigns[0].committed >= goal)

    with carousel.cluster() as local, Client(carousel.site, patience_s=60) as client:
        carousel("inventory", "add", "cluster/raw.csv")
        carousel("submit", carousel.campaign("all", command, {"datasets": ["raw"]}))
        goes_on()
        leader = next(one.name for one in client.status().coordinators if one.role == "leader")
        rack = [f"s{2 * coordinators.index(leader) + place}" for place in (1, 2)]
        for name in (leader, *rack):
            local.kill(name)
            local.wipe(name)
        goes_on()

        port = ports.claim_block().start
        carousel("replace-coordinator", leader, "--host", "127.0.0.1", "--port", port)
        local.start(leader)
        for name in rack:
            carousel("node", "destroyed", name, "--yes")
        others = [node.name for node in carousel.site.cluster.storage if node.name not in rack]
        path = tmp_path / "cluster/cluster.toml"
        path.write_text(re.sub(r"witnesses = \[[^]]*]", f"witnesses = {others}", path.read_text()))
        local.stop(*coordinators)
        local.start(*coordinators)
        goes_on()
        carousel("wait", "all")
        carousel("outputs", "all", "--fetch", "out", "--path", "{file}")
        eventually(lambda: not client.status().alarms)
    assert tree(tmp_path / "out") == raw
