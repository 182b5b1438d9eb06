"""A coordinator's port, with relays in other processes behind it."""

import os
import signal
from contextlib import asynccontextmanager
from pathlib import Path

import pytest

from carousel.net import http, relay_processes, wire
from carousel.net.hub import LINK_ROLES, not_leader
from carousel.net.relay_processes import RelayProcesses
from tests.support.links import cut_off, relaying_leader, workers
from tests.support.sites import make_site, until


@pytest.fixture(autouse=True)
def _no_links_of_its_own(monkeypatch):
    monkeypatch.setattr(relay_processes, "OWN_LINKS", 0)


@asynccontextmanager
async def follower(site):
    """Yields the roles of the callers that it has served itself."""
    roles = []

    async def handle(request):
        roles.append(request[http.ROLE])
        return not_leader(site, "c1")

    app = http.application(site, lambda _: LINK_ROLES)
    app.router.add_get(wire.PATH, handle)
    async with (
        RelayProcesses(site, "c2", lambda: 0) as relays,
        http.serve(app, site, site.coordinator("c2"), divert=relays.take),
    ):
        yield roles


def relays() -> list[int]:
    children = Path(f"/proc/self/task/{os.getpid()}/children").read_text().split()
    name = relay_processes.__name__
    return [int(pid) for pid in children if name in Path(f"/proc/{pid}/cmdline").read_text()]


@pytest.mark.parametrize("tls", [False, True])
async def test_workers_cost_the_coordinator_no_handshake_and_outlive_a_relay(tmp_path, tls):
    site = make_site(tmp_path / "site", coordinators=3, tls=tls)
    far = cut_off(site, tmp_path / "far", "c1")
    async with relaying_leader(site) as leader, follower(site) as roles, workers(far, 5) as team:
        await until(lambda: len(leader.peers) == 5)
        async with http.session(site, "node") as session:
            await session.get(site.url(site.coordinator("c2")) + wire.PATH)
        os.kill(*relays(), signal.SIGKILL)
        await until(lambda: all(w.link.connection == 2 for w in team) and len(leader.peers) == 5)
    assert set(roles) == {"node"}
    assert not relays()


async def test_more_relays_start_as_each_nears_its_limit_of_descriptors(tmp_path, monkeypatch):
    site = make_site(tmp_path / "site", coordinators=3)
    far, start = cut_off(site, tmp_path / "far", "c1"), relay_processes.subprocess.Popen

    def limited(command, **options):
        return start(["sh", "-c", 'ulimit -n 80 && exec "$@"', "sh", *command], **options)

    monkeypatch.setattr(relay_processes.subprocess, "Popen", limited)
    async with relaying_leader(site) as leader, follower(site), workers(far, 90):
        await until(lambda: len(leader.peers) == 90)
        assert len(relays()) >= 2


async def test_more_relays_start_while_callers_queue(tmp_path, monkeypatch):
    monkeypatch.setattr(relay_processes, "QUEUE_BYTES", 8_192)
    monkeypatch.setattr(relay_processes, "PROCESSES_FOR_HANDSHAKES", 2)
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: {0, 1, 2})
    site = make_site(tmp_path / "site", coordinators=3)
    far = cut_off(site, tmp_path / "far", "c1")
    async with relaying_leader(site) as leader, follower(site), workers(far, 1):
        await until(lambda: leader.peers)
        os.kill(*relays(), signal.SIGSTOP)
        async with workers(far, 40, first=1):
            await until(lambda: {f"w{n}" for n in range(1, 41)} <= names(leader))
            assert len(relays()) == 2


def names(leader):
    return {hello.worker for hello in leader.peers.values()}
