"""What an operator has set up, or has running, is not undone by a later command."""

from contextlib import suppress
from pathlib import Path

import pytest

from carousel.cli import cluster
from carousel.client import Client
from carousel.config import Site
from carousel.errors import Conflict, Unavailable
from carousel.net import security
from carousel.site import credentials
from carousel.site.local import CAROUSEL, LocalCluster
from carousel.site.relocate import relocate
from tests.support.clusters import Shell
from tests.support.sites import eventually, make_site


def contents(site: Site, name: str) -> list[bytes]:
    paths = security.node_files(site, name)
    return [paths.certificate.read_bytes(), paths.key.read_bytes()]


@pytest.mark.parametrize("both_trusted", [False, True])
def test_the_sites_own_certificates_are_not_replaced(tmp_path: Path, both_trusted: bool) -> None:
    site, other = (make_site(tmp_path / name, tls=True) for name in ("cluster", "authority"))
    trusted = (site.secrets / "ca.pem").read_bytes() * both_trusted
    (site.secrets / "ca.pem").write_bytes((other.secrets / "ca.pem").read_bytes() + trusted)
    for file in ("c1/tls.pem", "c1/tls.key", "s1/tls.pem", "s1/tls.key"):
        (site.secrets / file).write_bytes((other.secrets / file).read_bytes())
    etcd = security.etcd_files(site, "c1")
    before = etcd.certificate.read_bytes()

    relocate(site, "c1", "127.0.0.3", None)
    assert contents(site, "c1") == contents(other, "c1")
    assert etcd.certificate.read_bytes() != before
    assert {*credentials.renew(site, "c1")} == {etcd.certificate, etcd.key}
    with pytest.raises(Conflict, match="own certificates"):
        credentials.renew(site, "s1")
    assert contents(site, "s1") == contents(other, "s1")


def test_up_leaves_a_cluster_running_that_has_a_leader(tmp_path: Path, monkeypatch) -> None:
    carousel = Shell(tmp_path)
    carousel.init("--coordinators", 1)
    with carousel.cluster() as local:
        wait_ready = LocalCluster.wait_ready

        def leads() -> bool:
            with suppress(Unavailable), Client(carousel.site, patience_s=0) as client:
                return bool(client.status())

        def impatient(self: LocalCluster) -> None:
            eventually(leads)
            wait_ready(self, 0)

        local.stop("c1")
        local.pause("s3")
        monkeypatch.setattr(LocalCluster, "wait_ready", impatient)
        with pytest.raises(Unavailable, match="s3"):
            cluster.up(cluster=carousel.site.folder)
        assert local.pid("c1")


def test_a_first_start_on_another_data_folder_founds_the_cluster_once(tmp_path: Path) -> None:
    carousel = Shell(tmp_path)
    carousel.init("--coordinators", 1)
    with LocalCluster(carousel.site) as local:
        words = [*CAROUSEL, "coordinator", "c1", "--cluster", carousel.site.folder]
        local.add("c1", [*words, "--data", tmp_path / "disk"])
        local.start()
        local.wait_ready()
    assert "holds no log" in carousel("coordinator", "c1", status=2)


def test_a_witness_is_not_drained_until_it_can_be_spared(tmp_path: Path) -> None:
    carousel = Shell(tmp_path)
    carousel.init("--coordinators", 1)
    carousel("node", "add", "s4")
    with carousel.cluster() as local, Client(carousel.site) as client:

        def seen() -> tuple[str, bool]:
            status = client.status()
            (state,) = [node.state for node in status.storage if node.name == "s1"]
            return state, any("as a witness" in alarm for alarm in status.alarms)

        carousel("node", "drain", "s1")
        eventually(lambda: seen() == ("draining", True))
        settings = carousel.site.folder / "cluster.toml"
        settings.write_text(settings.read_text().replace('"s1",', '"s4",', 1))
        local.stop("c1")
        local.start("c1")
        eventually(lambda: seen() == ("drained", False))


def test_a_node_whose_number_cannot_be_recorded_does_not_run_on(tmp_path, monkeypatch) -> None:
    def full(_, text: str) -> None:
        pids.append(text.split()[0])
        raise OSError("no space")

    pids: list[str] = []
    with LocalCluster(make_site(tmp_path)) as local:
        local.add("idle", ["cat"])
        monkeypatch.setattr(Path, "write_text", full)
        with pytest.raises(OSError, match="no space"):
            local.start("idle")
        assert not Path("/proc", *pids).exists()
