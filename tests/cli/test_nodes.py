"""Nodes that come and go under the command line, and a cluster run from bundles."""

from urllib.request import Request, urlopen

import pytest
from msgspec.structs import replace

from carousel.client import Client
from carousel.errors import Unavailable
from carousel.net import security
from carousel.protocol.commands import Limit
from carousel.site import init
from carousel.site.local import CAROUSEL, LocalCluster
from tests.support.live_machines import archive, needs_etcd, run_campaign
from tests.support.sites import eventually


def leader(client):
    return next(node.name for node in client.status().coordinators if node.role == "leader")


@needs_etcd
def test_the_client_rides_out_a_killed_and_a_paused_leader(tmp_path):
    carousel = archive(tmp_path)
    with carousel.cluster() as local, Client(carousel.site) as client:
        first = leader(client)
        local.kill(first)
        assert client.command(Limit(drives=3)).changed
        local.start(first)
        local.wait_ready()
        second = leader(client)
        local.pause(second)
        client.command(Limit(drives=2))
        assert leader(client) != second and client.status().tape.drive_limit == 2
        run_campaign(carousel)


@needs_etcd
def test_without_its_witnesses_the_leader_says_so_and_wait_outlasts_it(tmp_path):
    carousel = archive(tmp_path)
    with carousel.cluster() as local, Client(carousel.site, patience_s=0) as client:
        run_campaign(carousel)
        assert "one of the `witnesses`" in carousel("node", "drain", "s1", "--dry-run")
        url = carousel.site.url(carousel.site.coordinator(leader(client)))
        local.stop("s1", "s2")
        for call in (lambda: client.command(Limit(drives=1)), client.status):
            with pytest.raises(Unavailable, match="nothing commits: start s1, s2"):
                call()
        token = {"Authorization": f"Bearer {security.token(carousel.site, 'viewer')}"}
        with urlopen(Request(f"{url}/metrics", headers=token)) as metrics:
            assert b"carousel_coordinator_leading 0" in metrics.read()
        (ended,) = client.wait(["all"], watch=lambda news: local.start("s2"))
        assert ended.state == "done"


def test_a_storage_node_is_added_and_another_drained(tmp_path):
    carousel = archive(tmp_path, "--coordinators", 1, "--storage", 2)
    with carousel.cluster() as local, Client(carousel.site) as client:
        run_campaign(carousel)
        assert "add one" in carousel("node", "drain", "s1", status=2)
        carousel("node", "add", "s3")
        carousel("up", "s3")
        carousel("node", "drain", "s1")
        eventually(lambda: "needed as a witness" in str(client.status().alarms))
        local.stop("c1")
        init.save(carousel.site.folder, replace(carousel.site.cluster, witnesses=["s2", "s3"]))
        local.start("c1")
        local.wait_ready()
        eventually(
            lambda: [n.state for n in client.status().storage if n.name == "s1"] == ["drained"]
        )
        assert {tuple(sorted(n)) for n in client.manifest("all")["nodes"].to_pylist()} == {
            ("s2", "s3")
        }
        assert carousel.json("outputs", "all", "--fetch", "out")["fetched"]["files"] == 20


@needs_etcd
def test_five_coordinators_each_run_from_a_bundle_of_its_own(tmp_path):
    hosts = ",".join(f"127.0.0.{n}" for n in range(11, 16))
    carousel = archive(
        tmp_path, "--coordinators", hosts, "--storage", "127.0.0.21,127.0.0.22", "--tls"
    )
    site = carousel.site
    nodes = {node.name: ["coordinator", node.name] for node in site.cluster.coordinator}
    nodes |= {node.name: ["storage", node.name] for node in site.cluster.storage}
    nodes |= {"tape": ["tape"], "worker": ["worker", "--slots", "2"]}
    with LocalCluster(site) as local:
        for name, words in nodes.items():
            carousel("bundle", name, "--to", name)
            local.add(name, [*CAROUSEL, *words, "--cluster", tmp_path / name])
        (site.folder / "tape").rename(tmp_path / "tape" / "tape")
        carousel("bundle", "operator", "--to", "desk")
        local.start(*nodes)
        local.wait_ready()
        run_campaign(carousel, "--cluster", "desk")
        fetched = carousel.json("outputs", "all", "--fetch", "out", "--cluster", "desk")["fetched"]
    assert fetched["files"] == 20


def test_a_node_is_drained_only_once_it_has_given_back_its_share(tmp_path):
    carousel, gate = archive(tmp_path, "--coordinators", 1), tmp_path / "gate"
    carousel("node", "add", "s4")
    waits = ["sh", "-c", f"until [ -e {gate} ]; do sleep 0.1; done; echo", ">", "line"]
    with carousel.cluster(), Client(carousel.site) as client:

        def s4():
            return next(node for node in client.status().storage if node.name == "s4")

        carousel("inventory", "add", "cluster/raw.csv")
        carousel("submit", carousel.campaign("all", waits, {"datasets": ["raw"]}))
        eventually(lambda: s4().buffer_bytes)
        carousel("node", "drain", "s4")
        gate.touch()
        eventually(lambda: s4().state == "drained")
        assert s4().share_bytes == 0
