"""One coordinator that is there, but sick, stops nobody, and its bad disk destroys nothing."""

import asyncio
import errno
import math
import os
from pathlib import Path

import pytest
from msgspec.structs import replace

from carousel.consensus import blobs, gate, membership
from carousel.consensus.peers import Peers
from carousel.consensus.store import Store
from carousel.errors import Unavailable
from tests.support.logs import needs_etcd, started

pytestmark = needs_etcd


async def refuse(*_, **__):
    raise Unavailable("something that only this one lacks")


async def hear_nobody(*_, **__):
    return {}


async def hang(*_, **__):
    await asyncio.Future()


@pytest.mark.parametrize("fault", ["no room", "hung disk", "no witnesses", "no etcd"])
async def test_the_first_in_line_is_passed_over(tmp_path: Path, monkeypatch, fault: str) -> None:
    """Its log is the freshest too, by an entry that was never acknowledged."""
    monkeypatch.setattr(gate, "TURN_S", 1, raising=False)
    async with started(tmp_path) as cluster:
        await cluster.kill(*cluster.coordinators)
        monkeypatch.setattr(membership, "STUCK_S", 4)
        cluster.start("c1")
        log = cluster.keepers["c1"].log
        part, name, stand_in = {
            "no room": (log.blobs, "secure", refuse),
            "hung disk": (log.blobs, "secure", hang),
            "no witnesses": (log._peers, "witness_replies", hear_nobody),
            "no etcd": (log.membership.process, "start", lambda *_, **__: None),
        }[fault]
        monkeypatch.setattr(part, name, stand_in)
        await cluster.all_wait_for("a majority")
        disk = log.membership.gate.standing.disk
        head = replace(disk.head, sequence=disk.head.sequence + 1)
        if fault != "no etcd":
            log.membership.gate.standing.disk = replace(disk, head=head)
        cluster.start("c2", "c3")
        leader = await cluster.write(1)
        assert leader.catalog == cluster.acknowledged


async def test_one_that_fails_to_join_time_after_time_keeps_no_other_out(tmp_path, monkeypatch):
    monkeypatch.setattr(membership, "ABANDONED_S", 5)
    monkeypatch.setattr(membership, "RETRY", membership.Backoff(0.1, 0.1))

    async def fail(*_):
        await asyncio.sleep(1)
        await refuse()

    async with started(tmp_path, 5) as cluster:
        await cluster.kill("c4", "c5")
        await cluster.write(1)
        cluster.start("c5")
        monkeypatch.setattr(cluster.keepers["c5"].log.membership, "_replace_member", fail)
        await cluster.until(lambda: "to catch up with c" in (cluster.waiting()["c5"] or ""))
        cluster.start("c4")
        await cluster.until(lambda: cluster.waiting()["c4"] is None)


def bad_sector() -> OSError:
    return OSError(errno.EIO, os.strerror(errno.EIO))


async def test_a_bulk_file_that_cannot_be_read_is_fetched_again(tmp_path, monkeypatch) -> None:
    sha256_of = blobs.sha256_of
    async with started(tmp_path) as cluster:
        leader = await cluster.leader()
        blob = await leader.publish(b"an inventory")
        await leader.append(b"named", (blob,))
        await cluster.settled()
        path = cluster.keepers["c3"].log.blobs.path(blob)
        await cluster.kill("c3")
        os.link(path, tmp_path / "bad")

        def failing(asked: Path) -> bytes:
            if asked.samefile(tmp_path / "bad"):
                raise bad_sector()
            return sha256_of(asked)

        monkeypatch.setattr(blobs, "sha256_of", failing)
        cluster.start("c3")
        await cluster.settled()
        assert path.read_bytes() == b"an inventory" and not path.samefile(tmp_path / "bad")


@pytest.mark.parametrize("fault", ["wrong bytes", "an error"])
async def test_a_log_that_is_misread_once_is_not_erased(tmp_path, monkeypatch, fault: str) -> None:
    pread = os.pread

    def failing(descriptor: int, size_bytes: int, at: int) -> bytes:
        if b"entry 3 in" in (data := pread(descriptor, size_bytes, at)):
            raise bad_sector()
        return data

    def swap(old: bytes, new: bytes) -> None:
        for path in filter(Path.is_file, cluster.site.data("c1").rglob("*")):
            if old in (data := path.read_bytes()):
                path.write_bytes(data.replace(old, new))

    async with started(tmp_path) as cluster:
        await cluster.write(10)
        await cluster.settled()
        await cluster.kill(*cluster.coordinators)
        cluster.wipe("c2")
        with monkeypatch.context() as patch:
            if fault == "an error":
                patch.setattr(os, "pread", failing)
            else:
                swap(b"entry 3 in", b"entry ? in")
            cluster.start("c1", "c2")
            await cluster.all_wait_for("whose log reaches entry 12")
            await cluster.stop("c1")
        swap(b"entry ? in", b"entry 3 in")
        cluster.start("c1")
        await cluster.settled()
        assert not (cluster.site.data("c1") / "consensus" / "damaged").exists()


async def test_one_that_vanished_with_its_connections_open_is_not_replaced_at_once(
    tmp_path: Path, monkeypatch
) -> None:
    """Its new process cannot know that, and to remove its old member would stall the others."""
    standing, unanswered = Peers.standing, []

    async def silent_c3(peers: Peers, name: str, *timeout_s: float):
        if name == "c3":
            unanswered.extend([] if timeout_s else [peers])  # with one, it asks who leads
            raise Unavailable("no answer")
        return await standing(peers, name, *timeout_s)

    async def counted(peers: Peers, name: str, *timeout_s: float):
        answer = await standing(peers, name, *timeout_s)
        if name == "c3" and answer.generation and not timeout_s:
            answered.add(peers)
        return answer

    answered = set()
    monkeypatch.setattr(Peers, "standing", counted)
    async with started(tmp_path) as cluster:
        monkeypatch.setattr(membership, "LINGER_S", 1_000)
        first = cluster.keepers["c1"].log
        answered.clear()
        await cluster.until(lambda: first._peers in answered)
        before = await first.membership.store.gateway.members()
        with monkeypatch.context() as patch:
            patch.setattr(Peers, "standing", silent_c3)
            await cluster.kill("c3")
            await cluster.until(lambda: unanswered.count(first._peers) > 3)
        cluster.start("c3")
        await cluster.until(lambda: "its last etcd member" in (cluster.waiting()["c3"] or ""))
        leader = await cluster.write(3)
        assert await leader.log.membership.store.gateway.members() == before


async def test_a_starved_leader_that_has_been_replaced_lets_go(tmp_path: Path, monkeypatch) -> None:
    """Its member is cut off. By its own clock, which leaves out waits, the lease never ends."""
    async with started(tmp_path) as cluster:
        old = (await cluster.leader()).term
        beat = Store.beat

        def cut_off(store, tenure, *rest):
            return refuse() if tenure.epoch == old.epoch else beat(store, tenure, *rest)

        monkeypatch.setattr(old._lease, "_lease_s", math.inf)
        monkeypatch.setattr(Store, "beat", cut_off)
        await cluster.until(lambda: old.over)
        assert "has been elected" in str(old.end(""))
        assert (await cluster.write(1)).term.epoch > old.epoch
