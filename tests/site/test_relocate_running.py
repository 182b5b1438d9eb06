"""Every secret and every coordinator is replaced under a running campaign, and no pilot ends."""

import shutil
import ssl

import pytest

from carousel.client import Client
from carousel.net import ports, security
from carousel.site.local import CAROUSEL
from tests.support.clusters import Shell, write_files
from tests.support.sites import eventually

pytestmark = pytest.mark.skipif(not shutil.which("etcd"), reason="three coordinators need etcd")
FILES = 400


def test_a_pilot_and_a_client_with_their_first_bundles_work_through_it_all(tmp_path):
    carousel = Shell(tmp_path)
    write_files(tmp_path / "raw", FILES, 100)
    carousel.init("--tls", "--pool", "work", "--pool", "grid", "--slots", 1)
    carousel("library", "ingest", "raw")
    carousel("bundle", "worker", "--to", "pilot")
    command = ["sh", "-c", "sleep 1; echo ok", ">", "said"]
    campaign = carousel.campaign("all", command, {"datasets": ["raw"]}, pools=["grid"])

    carousel("bundle", "operator", "--to", "person")
    (tmp_path / "word").write_text("late")
    words = ["cat", "{sent}/word", ">", "said"]
    late = carousel.campaign(
        "late", words, {"files": ["/raw/f001*"]}, pools=["grid"], send=["word"]
    )

    def settles():
        look = client.status
        goal = look().campaigns[0].committed + 2
        eventually(lambda: {c.role for c in look().coordinators} == {"leader", "follower"}, 90)
        eventually(lambda: look().campaigns[0].committed >= goal)

    with carousel.cluster() as local, Client(tmp_path / "person", patience_s=60) as client:
        words = ["--pool", "grid", "--slots", "1", "--scratch", tmp_path / "scratch"]
        local.add("pilot", [*CAROUSEL, "worker", *words, "--cluster", tmp_path / "pilot"])
        local.start("pilot")
        carousel("inventory", "add", "cluster/raw.csv")
        carousel("submit", campaign)
        carousel("renew", "all", "--overlap", "1h", "--yes")
        for node in carousel.site.cluster.listeners:
            issued = security.node_files(carousel.site, node.name).certificate.read_text()
            eventually(
                lambda at=(node.host, node.port), it=issued: ssl.get_server_certificate(at) in it
            )
        settles()
        for name in ("c1", "c2", "c3"):
            local.stop(name)
            port = ports.claim_block().start
            carousel("replace-coordinator", name, "--host", "127.0.0.1", "--port", port)
            local.site = carousel.site
            local.wipe(name)
            local.start(name)
            settles()
            assert client.site.coordinator(name).port == port
        carousel("pause", "all")
        carousel("submit", late)
        carousel("wait", "late", "--timeout", "50s")
        assert not client.fetch("all", tmp_path / "out").problems
        assert {path.read_text() for path in tmp_path.glob("out/*/said")} == {"ok\n"}
