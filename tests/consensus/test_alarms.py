"""etcd's alarms, a damaged or slow member and a full disk all pass with nobody attending."""

import asyncio
import mmap
import os
import subprocess
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import pytest

from carousel.common import files
from carousel.consensus import alarms, member, membership, room
from carousel.consensus.gateway import Gateway, put
from carousel.consensus.interface import MAX_ENTRY_BYTES, Lost
from carousel.consensus.open import bootstrap
from carousel.errors import Unavailable
from tests.support.logs import Keeper, Rig, needs_etcd, rig, started

SMALL_QUOTA_BYTES = 8 * 2**20


def generations(cluster: Rig) -> set[int]:
    return {one.log.membership.gate.standing.generation.number for one in cluster.keepers.values()}


def gateway(keeper: Keeper) -> Gateway:
    return keeper.log.membership.store.gateway


async def write_large(cluster: Rig, count: int) -> None:
    for number in range(count):
        data = b"%03d" % number * (MAX_ENTRY_BYTES // 3)
        while data not in cluster.acknowledged:
            leader = await cluster.leader()
            with suppress(Lost):
                if data not in leader.catalog:
                    await leader.append(data)
                cluster.acknowledged.append(data)


@needs_etcd
@pytest.mark.parametrize("down", [0, 1])
async def test_a_database_at_its_quota_is_swept_one_member_at_a_time(
    tmp_path: Path, monkeypatch, down: int
) -> None:
    real, steps = Gateway.defragment, []

    async def defragment(gateway, timeout_s):
        steps.append("begin")
        assert any("NOSPACE" in (why or "") for why in cluster.waiting().values())
        try:
            await real(gateway, timeout_s)
        finally:
            steps.append("end")

    monkeypatch.setattr(Gateway, "defragment", defragment)
    monkeypatch.setattr(member, "QUOTA_BYTES", SMALL_QUOTA_BYTES)
    async with started(tmp_path) as cluster:
        await cluster.kill(*cluster.coordinators[:down])
        for _ in range(2):
            leader = await cluster.write(3)
            with pytest.raises(Unavailable, match="space exceeded"):
                for _ in range(100):
                    await gateway(leader).txn((), [put(b"litter", bytes(2**19))], timeout_s=30)
            await cluster.settled()
        assert generations(cluster) == {1}
        assert len(steps) >= 2 * 2 * (3 - down)
        assert steps == ["begin", "end"] * (len(steps) // 2)
        cluster.start(*cluster.coordinators[:down])
        await cluster.settled()


@needs_etcd
async def test_a_log_that_itself_fills_the_quota_gets_a_larger(tmp_path: Path, monkeypatch) -> None:
    """As when checkpoints have long failed. One cannot be recorded while writes are refused."""
    monkeypatch.setattr(member, "QUOTA_BYTES", SMALL_QUOTA_BYTES)
    monkeypatch.setattr(alarms, "SWEEP_S", 3)
    async with started(tmp_path) as cluster:
        await write_large(cluster, 12)
        await cluster.settled()
        assert min(generations(cluster)) > 1


@needs_etcd
async def test_after_a_corrupt_alarm_every_member_is_rebuilt(tmp_path: Path, caplog) -> None:
    async with started(tmp_path) as cluster:
        leader = await cluster.write(10)
        alarm = {"action": "ACTIVATE", "alarm": "CORRUPT"}
        await gateway(leader)._call("maintenance/alarm", alarm, dict, 30)
        await cluster.settled()
        assert min(generations(cluster)) > 1
        assert "etcd's members disagree" in caplog.text


@needs_etcd
async def test_a_member_with_a_damaged_entry_is_rebuilt_alone(tmp_path: Path) -> None:
    async with started(tmp_path) as cluster:
        await write_large(cluster, 1)
        leader = await cluster.write(100)
        process = leader.log.membership.process
        before = process.pid
        path = cluster.site.data(leader.name) / "consensus/live/member/snap/db"
        await cluster.until(lambda: cluster.acknowledged[-1] in path.read_bytes())
        with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as database:
            while (place := database.find(b"0" * 900_000, 0, len(database) - 1)) >= 0:
                database[place + 450_000] = ord("?")
        await leader.term.resign()  # so that it reads its log again
        await cluster.until(lambda: process.pid not in (before, None))
        await cluster.settled()
        assert generations(cluster) == {1}


@needs_etcd
async def test_one_that_gives_up_while_joining_keeps_no_other_out(tmp_path, monkeypatch) -> None:
    monkeypatch.setattr(membership, "ABANDONED_S", 0.5)
    real = room.require

    def require(folder: Path, needed_bytes: int) -> None:
        real(folder, 2**80 if folder.parent.name == "c1" else needed_bytes)

    async with started(tmp_path, 5) as cluster:
        await cluster.kill("c1", "c2")
        leader = await cluster.write(1)
        assert (await leader.log.membership.store.take_seat("c1"))[0] == "c1"
        monkeypatch.setattr(room, "require", require)
        cluster.start("c1", "c2")
        await cluster.until(lambda: cluster.waiting()["c2"] is None)
        monkeypatch.setattr(room, "require", real)
        await cluster.settled()


@needs_etcd
async def test_an_etcd_that_is_slow_to_start_is_given_longer(tmp_path: Path, monkeypatch) -> None:
    slow = tmp_path / "slow-etcd"
    slow.write_text(f'#!/bin/sh\n[ $1 = --version ] || sleep 1.5\nexec "{member.find_etcd()}" "$@"')
    slow.chmod(0o700)
    monkeypatch.setattr(member, "find_etcd", lambda: slow)
    monkeypatch.setattr(membership, "TROUBLE_S", 0.2)
    monkeypatch.setattr(membership, "STUCK_S", 0.5)
    async with started(tmp_path) as cluster:
        assert (await cluster.leader()).catalog == cluster.acknowledged


@pytest.fixture
def small_disk(tmp_path_factory) -> Iterator[Path]:
    """A file system of its own, which needs no root and goes when its holder does."""
    folder = tmp_path_factory.mktemp("disk")
    script = 'mount -t tmpfs -o size=250m disk "$0" && echo && read _'
    command = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, folder]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        if not holder.stdout.readline():
            pytest.skip("this machine allows no user namespaces")
        yield Path(f"/proc/{holder.pid}/root{folder}")


def fill(disk: Path) -> None:
    with (disk / "filler").open("ab", buffering=0) as file, suppress(OSError):
        while True:
            file.write(bytes(2**20))


@pytest.mark.parametrize("size", [1, pytest.param(3, marks=needs_etcd)])
async def test_a_leader_whose_disk_fills_says_so_and_returns_with_the_room(
    tmp_path: Path, small_disk: Path, monkeypatch, size: int
) -> None:
    monkeypatch.setattr(room, "FULL_POLLS", 1)
    async with rig(tmp_path, size) as cluster:
        cluster.wipe("c1")
        (small_disk / "c1").mkdir()
        cluster.site.data("c1").symlink_to(small_disk / "c1")
        bootstrap(cluster.site, "c1", cluster.site.data("c1"))
        cluster.start(*cluster.witnesses, *cluster.coordinators)
        await cluster.settled()
        while (leader := await cluster.write(5)).name != "c1":
            await leader.term.resign()

        def is_waiting() -> bool:
            return "room on the disk that holds" in (cluster.waiting()["c1"] or "")

        fill(small_disk)
        writing = asyncio.create_task(write_large(cluster, 3))
        await cluster.until(is_waiting)
        if size > 1:
            await writing
            leader = await cluster.write(5)
            await leader.append(b"named", (await leader.publish(os.urandom(2**20)),))
            await leader.checkpoint()
            assert is_waiting()
        await cluster.stop("c1")
        fill(small_disk)
        cluster.start("c1")
        await cluster.until(is_waiting)

        (small_disk / "filler").unlink()
        await writing
        await cluster.settled()


@needs_etcd
async def test_a_leader_whose_link_is_slow_hands_over_though_no_write_is_late(
    tmp_path, monkeypatch
) -> None:
    monkeypatch.setattr("carousel.consensus.fitness.LATE_WRITE_S", 1_000)
    async with started(tmp_path) as cluster:
        old = await cluster.leader()
        fitness, term = old.log._fitness, old.term

        trials = set()

        async def only_a_burst_in_time(names: list[str], timeout_s: float, data=None) -> int:
            if data == b"":  # which any link carries
                return len(names)
            first = fitness._tried_at not in trials
            trials.add(fitness._tried_at)
            return int(first)

        monkeypatch.setattr(fitness, "_echoes", only_a_burst_in_time)
        await cluster.until(lambda: fitness.wrote(0) or term.over)
        await cluster.until(lambda: "given up the lead" in old.log.handicap())


@needs_etcd
async def test_a_leader_whose_disk_is_slow_hands_over_and_says_why(tmp_path, monkeypatch) -> None:
    async with started(tmp_path) as cluster:
        old = await cluster.leader()
        fitness, write, term = old.log._fitness, files.write_atomic, old.term

        def slowly(path: Path, *more) -> None:
            time.sleep(0.9 if path == fitness._probe else 0)
            write(path, *more)

        monkeypatch.setattr(files, "write_atomic", slowly)
        await cluster.until(lambda: fitness.wrote(1) or term.over)
        assert await cluster.write(1) is not old
        await cluster.until(lambda: "given up the lead" in old.log.handicap())
