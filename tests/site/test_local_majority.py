"""`up` waits for a leader only if the nodes that run can elect one."""

import socket
from types import SimpleNamespace

import pytest

from carousel.site import local
from tests.support.clusters import Shell
from tests.support.logs import needs_etcd


@pytest.mark.parametrize(
    ("witnesses", "running", "enough"), [(4, 2, False), (4, 3, True), (0, 0, True)]
)
def test_half_of_the_witnesses_are_too_few(witnesses, running, enough):
    names = [f"s{number}" for number in range(witnesses)]
    cluster = SimpleNamespace(coordinator=[SimpleNamespace(name="c1")], witnesses=names)
    pids = dict.fromkeys(["c1", *names[:running]], 1)
    nodes = SimpleNamespace(site=SimpleNamespace(cluster=cluster), pid=pids.get)
    assert local.LocalCluster.has_majority(nodes) == enough


def test_a_single_coordinators_nodes_can_be_started_again_one_by_one(tmp_path):
    carousel = Shell(tmp_path)
    carousel.init("--coordinators", 1, "--cap", "1MB")
    with local.LocalCluster(carousel.site):
        for _ in "the first start", "a restart":
            assert "waits for the witnesses s3" in carousel("up", "c1", "s1", "s2")
            assert "is ready" in carousel("up", "s3")
            carousel("down")


@needs_etcd
def test_up_does_not_wait_for_a_coordinator_that_it_was_not_to_start(tmp_path):
    carousel = Shell(tmp_path)
    carousel.init("--coordinators", 3, "--cap", "1MB")
    with local.LocalCluster(carousel.site):
        assert "waits for c3" in carousel("up", "c1", "c2", "s1", "s2")
        assert "is ready" in carousel("up", "c3")


def test_storage_nodes_that_are_started_alone_listen_when_up_returns(tmp_path):
    """A restore comes next, and asks them what it loses."""
    carousel = Shell(tmp_path)
    carousel.init("--coordinators", 1)
    try:
        carousel("up", "s1", "s2", "s3")
        for node in carousel.site.cluster.storage:
            socket.create_connection((node.host, node.port)).close()
    finally:
        carousel("down")
