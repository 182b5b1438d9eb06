"""etcd's versions. One program plays them all, but for the tests that find a real `etcd-3.4`."""

import os
import shutil
import signal
from pathlib import Path

import pytest
from msgspec.structs import replace

from carousel.consensus import member, versions
from carousel.consensus.binary import find_etcd
from carousel.consensus.gateway import Gateway
from carousel.consensus.open import open_log
from carousel.errors import VersionMismatch
from carousel.site import authority
from tests.support.logs import Rig, needs_etcd, rig, started

pytestmark = needs_etcd


@pytest.fixture
def install(tmp_path_factory, monkeypatch):
    """From now on, the etcd that coordinators find says that it is this version."""

    def install(version: str) -> None:
        path = tmp_path_factory.mktemp("etcd") / "etcd"
        says = f'[ "$1" = --version ] && exec echo "etcd Version: {version}"'
        path.write_text(f'#!/bin/sh\n{says}\nexec "{find_etcd()}" "$@"')
        path.chmod(0o700)
        monkeypatch.setattr(member, "find_etcd", lambda: path)

    return install


def generation(cluster: Rig, name: str) -> int:
    return cluster.keepers[name].log.membership.gate.standing.generation.number


def members_say(monkeypatch, changes) -> None:
    real = Gateway.versions

    async def versions(gateway, timeout_s):
        return replace(await real(gateway, timeout_s), **changes())

    monkeypatch.setattr(Gateway, "versions", versions)


@pytest.mark.parametrize("version", ["3.3.27", "3.8.0", "3.40.1", "4.5.0", "unknown"])
async def test_a_version_that_is_not_known_to_work_is_refused(tmp_path, install, version) -> None:
    install(version)
    async with rig(tmp_path) as cluster:
        with pytest.raises(VersionMismatch, match=f"is not {versions.SUPPORTED}.*{version}"):
            open_log(cluster.site, "c1", cluster.site.data("c1"))


@pytest.mark.parametrize("version", ["3.4.7", "3.5.0", "3.5.2", "3.5.5"])
async def test_a_release_that_loses_commits_is_refused(tmp_path, install, version) -> None:
    install(version)
    async with rig(tmp_path) as cluster:
        with pytest.raises(VersionMismatch, match=f"etcd {version}, which can lose commits"):
            open_log(cluster.site, "c1", cluster.site.data("c1"))


def test_the_releases_after_those_are_not() -> None:
    assert not any(map(versions.flaw, ["3.4.8", "3.4.16", "3.5.6", "3.5.16", "3.6.0"]))


@pytest.mark.skipif(not shutil.which("etcd-3.4"), reason="etcd-3.4 is not installed")
@pytest.mark.parametrize("at_once", [False, True], ids=["in turn", "all killed"])
async def test_a_log_passes_from_a_real_3_4_to_ours_and_back(tmp_path, monkeypatch, at_once):
    old = Path(shutil.which("etcd-3.4"))
    monkeypatch.setattr(member, "find_etcd", lambda: old)
    async with started(tmp_path) as cluster:
        for program in find_etcd(), old:
            await cluster.write(20)
            monkeypatch.setattr(member, "find_etcd", lambda program=program: program)
            names = cluster.coordinators
            for group in [names] if at_once else [[name] for name in names]:
                await cluster.kill(*group)
                cluster.start(*group)
                await cluster.settled()
            assert (await cluster.write(1)).catalog == cluster.acknowledged


async def test_an_upgrade_under_a_running_coordinator_is_checked_too(tmp_path, install) -> None:
    async with started(tmp_path) as cluster:
        real = member.find_etcd
        install("3.8.0")
        os.kill(cluster.keepers["c1"].log.membership.process.pid, signal.SIGKILL)
        await cluster.until(lambda: "it says 'etcd Version: 3.8" in (cluster.waiting()["c1"] or ""))
        member.find_etcd = real
        await cluster.settled()


@pytest.mark.parametrize("told_by", ["coordinators", "members"])
async def test_one_that_skips_a_version_waits_and_harms_no_other(
    tmp_path: Path, install, monkeypatch, told_by: str
) -> None:
    """Beside a 3.6 member, those of 3.4 die again and again."""
    install("3.4.23")
    running = "3.4.0"
    members_say(monkeypatch, lambda: {"member": running, "cluster": running})
    async with started(tmp_path) as cluster:
        await cluster.kill("c1")
        if told_by == "members":
            for keeper in cluster.keepers.values():
                keeper.log.membership.process.version = 0
        install("3.6.0")
        cluster.start("c1")
        await cluster.until(lambda: "has etcd 3.4 and c1 has 3.6" in cluster.waiting()["c1"])
        await cluster.write(3)
        assert cluster.keepers["c1"].log.membership.process.pid is None
        assert generation(cluster, "c2") == 1

        await cluster.kill("c2", "c3")
        running = "3.6.0"  # c1 asks them again, unless it is at the gate when they come back
        cluster.start("c2", "c3")
        await cluster.settled()


async def test_versions_too_far_apart_form_no_cluster(tmp_path: Path, install, monkeypatch) -> None:
    """The one in the middle suits both of the others."""
    async with rig(tmp_path) as cluster:
        for name, version in (("c1", "3.5.16"), ("c2", "3.4.23"), ("c3", "3.6.0")):
            monkeypatch.setattr(member.Process, "find_again", lambda _: None)
            install(version)
            cluster.start(name)
        cluster.start(*cluster.witnesses)
        await cluster.all_wait_for("one minor version at a time")


async def test_an_older_version_comes_back_in_a_new_generation(tmp_path, monkeypatch) -> None:
    async with started(tmp_path) as cluster:
        await cluster.kill("c1")
        newer = f"3.{cluster.keepers['c2'].log.membership.process.version + 1}.0"
        store = cluster.keepers["c2"].log.membership.store
        is_first = lambda: cluster.keepers["c2"].log.membership.store is store  # noqa: E731
        members_say(monkeypatch, lambda: {"cluster": newer} if is_first() else {})
        cluster.start("c1")
        await cluster.settled()
        assert generation(cluster, "c1") > 1


async def test_a_member_may_dial_from_an_address_that_its_certificate_lacks(
    tmp_path: Path, monkeypatch
) -> None:
    """The setting for this has another name from 3.6 on. All of these dial from 127.0.0.1."""
    real, hosts = authority._host_name, ["127.0.0.11", "127.0.0.12", "127.0.0.13"]
    monkeypatch.setattr(
        authority, "_host_name", lambda host: real(host if host in hosts else "127.0.0.99")
    )
    async with started(tmp_path, hosts) as cluster:
        assert (await cluster.leader()).catalog == cluster.acknowledged
