"""The coordinators and the witnesses are changed together, and perhaps changed back."""

import asyncio
from collections.abc import AsyncIterator
from pathlib import Path

import pytest
from msgspec.structs import replace

from carousel.consensus import backup
from carousel.consensus.peers import Peers
from carousel.consensus.restore import restore
from carousel.site import init
from tests.support.logs import PATIENCE_S, Rig, answering, needs_etcd, rig

pytestmark = needs_etcd
FIRST, SECOND = ["s1", "s2", "s3"], ["s4", "s5"]
CHANGED = "were changed after this log"


class Changes:
    def __init__(self, cluster: Rig) -> None:
        self.cluster, self._whole = cluster, cluster.site.cluster
        self.gone: list[str] = []

    def save(self, size: int, witnesses: list[str]) -> None:
        coordinators = self._whole.coordinator[:size]
        gone = [name for name in self.gone if name not in witnesses]
        changed = replace(
            self._whole, coordinator=coordinators, witnesses=witnesses, gone_witnesses=gone
        )
        self.cluster.site = init.save(self.cluster.site.folder, changed)

    async def to(self, size: int, witnesses: list[str], *only: str) -> None:
        cluster = self.cluster
        await cluster.stop(*cluster.keepers)
        self.save(size, witnesses)
        cluster.start(*only or cluster.coordinators[:size])
        if not only:
            await cluster.settled()


@pytest.fixture
async def change(tmp_path: Path) -> AsyncIterator[Changes]:
    async with rig(tmp_path, storage=5) as cluster:
        changes = Changes(cluster)
        cluster.start(*FIRST, *SECOND)
        await changes.to(3, FIRST)
        yield changes


async def refuse(cluster: Rig, words: str) -> None:
    def served() -> bool:
        return any(keeper.term for keeper in cluster.keepers.values())

    await cluster.until(lambda: served() or words in str(cluster.waiting()))
    assert not served()


@pytest.mark.parametrize("size", [1, 3])
async def test_a_change_waits_until_the_former_witnesses_hear_of_it(change: Changes, size) -> None:
    cluster = change.cluster
    await change.to(size, FIRST)
    await cluster.stop(*cluster.keepers, "s2", "s3")
    await change.to(size, SECOND, *cluster.coordinators[:size])
    await refuse(cluster, "2 of the former witnesses to hear of the change (s2, s3 not")
    cluster.start("s2")
    if size == 1:  # s2 has restarted, and may have gone back with c1
        await refuse(cluster, "the witnesses s3: ")
        cluster.start("s3")
    await cluster.settled()


async def test_a_change_of_coordinators_waits_for_every_former_witness(change: Changes) -> None:
    await change.cluster.stop("s3")
    await change.to(1, FIRST, "c1")
    await refuse(change.cluster, "3 of the former witnesses")
    change.cluster.start("s3")
    await change.cluster.settled()


async def test_old_logs_wait_for_the_one_that_went_on_alone(change: Changes) -> None:
    cluster = change.cluster
    await change.to(1, SECOND)
    await cluster.write(2)
    await cluster.stop("c1", *SECOND)
    await change.to(3, FIRST, "c2", "c3")
    await refuse(cluster, CHANGED)
    cluster.start("c1", *SECOND)
    await cluster.settled()


async def test_old_logs_and_gone_witnesses_do_not_outvote_the_later_ones(change: Changes) -> None:
    cluster, change.gone = change.cluster, FIRST
    await cluster.stop(*cluster.keepers, *FIRST)
    await change.to(1, SECOND)
    await cluster.stop("c1")
    await change.to(3, FIRST, *FIRST, "c2", "c3")
    await refuse(cluster, "start c1")
    cluster.start("c1")
    await cluster.settled()


async def test_witnesses_that_were_called_gone_are_told_when_they_return(change: Changes) -> None:
    cluster, change.gone = change.cluster, FIRST
    await cluster.stop(*cluster.keepers, *FIRST)
    await change.to(1, SECOND)
    cluster.start(*FIRST)
    async with Peers(cluster.site) as peers, asyncio.timeout(PATIENCE_S):
        while sum(bool(said.handover) for said in (await peers.bystanders()).values()) < 3:
            await asyncio.sleep(0.05)
    await cluster.stop("c1", *SECOND)
    await change.to(3, FIRST, "c2", "c3")
    await refuse(cluster, CHANGED)


async def test_one_that_is_behind_does_not_go_on_alone_with_new_witnesses(change: Changes) -> None:
    await change.cluster.stop("c1")
    await change.cluster.settled()
    await change.to(1, SECOND, "c1")
    await refuse(change.cluster, "its current data folder")
    await change.to(3, FIRST)


async def test_old_logs_do_not_start_with_yet_other_witnesses(change: Changes) -> None:
    await change.to(1, ["s4"])
    await change.cluster.write(2)
    await change.cluster.stop("c1")
    change.cluster.wipe("c1")
    await change.to(3, ["s5"], "c1", "c2", "c3")
    await refuse(change.cluster, CHANGED)


async def test_a_former_witness_can_become_one_again(change: Changes) -> None:
    cluster = change.cluster
    await change.to(1, FIRST)
    await cluster.stop("s3")
    await cluster.write(1)
    await cluster.stop("c1")
    cluster.start("s3")
    await change.to(1, SECOND)
    await (await cluster.write(3)).checkpoint()
    await change.to(1, ["s3"])


async def test_one_that_is_behind_does_not_go_on_with_a_witness_as_stale(change: Changes) -> None:
    await change.cluster.stop("c1", "s1")
    await change.cluster.settled()
    await change.cluster.stop("c2", "c3")
    change.cluster.start("s1")
    await change.to(1, ["s1"], "c1")
    await refuse(change.cluster, "its current data folder")
    await change.to(3, FIRST)


@pytest.mark.parametrize("size", [1, 3])
async def test_old_folders_are_refused_with_their_file(change: Changes, size) -> None:
    cluster, names = change.cluster, change.cluster.coordinators[:size]
    await change.to(size, FIRST)
    await cluster.stop(*names)
    for name in names:
        cluster.copy_disk(name)
    await change.to(size, SECOND)
    await cluster.stop(*names, *SECOND)
    for name in names:
        cluster.roll_back(name)
    await change.to(size, FIRST, *names)
    await refuse(cluster, CHANGED)


async def lose_the_current_log(change: Changes, restarts: int = 0) -> None:
    """If they are called gone, the first witnesses hear nothing of the time in between."""
    cluster = change.cluster
    await cluster.stop(*cluster.keepers, *change.gone)
    for name in ("c2", "c3"):
        cluster.copy_disk(name)
    for _ in range(restarts):
        await change.to(3, SECOND)
    await change.to(1, SECOND)
    await cluster.stop(*cluster.keepers)
    cluster.wipe("c1")
    for name in ("c2", "c3"):
        cluster.roll_back(name)
    cluster.start(*change.gone)


async def test_an_empty_disk_does_not_make_old_logs_current(change: Changes) -> None:
    await lose_the_current_log(change)
    await change.to(3, FIRST, "c1", "c2", "c3")
    await refuse(change.cluster, CHANGED)


async def test_a_former_witness_that_missed_a_restore_has_no_say(change: Changes) -> None:
    cluster, saved = change.cluster, change.cluster.site.folder / "backup.tar"
    change.gone = FIRST
    await lose_the_current_log(change, restarts=4)
    await cluster.stop(*SECOND)
    change.save(3, FIRST)
    await answering(cluster, FIRST)
    await backup.copy_from_disk(cluster.site, "c2", cluster.site.data("c2"), saved)
    report = await restore(cluster.site, "c2", cluster.site.data("c2"), saved)
    assert report.exact  # so that no generations are skipped
    del cluster.acknowledged[1:]
    cluster.start(*SECOND)
    await answering(cluster, SECOND)
    await change.to(3, FIRST)
    await change.to(1, FIRST)
    await change.to(1, SECOND)


async def test_an_old_log_is_refused_while_the_later_witnesses_are_down(change: Changes) -> None:
    await lose_the_current_log(change)
    cluster = change.cluster
    await cluster.stop(*SECOND)
    await change.to(3, FIRST, "c1", "c2", "c3")
    await refuse(cluster, CHANGED)


async def test_a_restore_stands_against_earlier_ones_that_it_missed(change: Changes) -> None:
    cluster, saved = change.cluster, change.cluster.site.folder / "backup.tar"
    data = cluster.site.data("c1")
    await change.to(1, ["s4"])
    await cluster.stop("c1")
    await backup.copy_from_disk(cluster.site, "c1", data, saved)
    for _ in range(2):
        await restore(cluster.site, "c1", data, saved)
    await change.to(1, ["s4"])
    await cluster.stop("c1", "s4", *FIRST)
    cluster.wipe("c1")
    change.save(1, ["s5"])
    await restore(cluster.site, "c1", data, saved)
    cluster.start("s4")
    await answering(cluster, ["s4"])
    cluster.start("c1")
    await cluster.until(lambda: cluster.keepers["c1"].term or "s4" in str(cluster.waiting()))
    assert cluster.keepers["c1"].term
