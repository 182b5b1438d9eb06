"""The coordinators and the witnesses are changed together, and perhaps changed back."""

from collections.abc import AsyncIterator
from pathlib import Path

import pytest
from msgspec.structs import replace

from carousel.site import init
from tests.consensus.rig import Rig, needs_etcd, rig

pytestmark = needs_etcd
FIRST, SECOND = ["s1", "s2", "s3"], ["s4", "s5"]


class Changes:
    def __init__(self, cluster: Rig) -> None:
        self.cluster, self._whole = cluster, cluster.site.cluster

    async def to(self, size: int, witnesses: list[str], *only: str) -> None:
        cluster, coordinators = self.cluster, self._whole.coordinator[:size]
        await cluster.stop(*cluster.keepers)
        changed = replace(self._whole, coordinator=coordinators, witnesses=witnesses)
        cluster.site = init.save(cluster.site.folder, changed)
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


@pytest.mark.parametrize("told", [True, False], ids=["the first witnesses", "the second"])
async def test_old_logs_wait_for_the_one_that_went_on_alone(change: Changes, told: bool) -> None:
    """Either set of witnesses tells them, if the other was down when it mattered."""
    cluster = change.cluster
    await cluster.stop(*cluster.keepers, *([] if told else FIRST))
    await change.to(1, SECOND)
    await cluster.write(2)
    if told:
        await cluster.stop("c1", *SECOND)
    else:
        cluster.start(*FIRST)
    await change.to(3, FIRST, "c2", "c3")
    await refuse(cluster, "a coordinator whose log reaches")
    cluster.start("c1")
    await cluster.settled()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no node that is up was told")
async def test_old_logs_wait_though_neither_set_of_witnesses_can_tell(change: Changes) -> None:
    cluster = change.cluster
    await cluster.stop(*cluster.keepers, *FIRST)
    await change.to(1, SECOND)
    await cluster.write(2)
    await cluster.stop("c1", *SECOND)
    cluster.start(*FIRST)
    await change.to(3, FIRST, "c2", "c3")
    await refuse(cluster, "a coordinator whose log reaches")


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
    await refuse(change.cluster, "the former witness")


async def test_a_parting_mark_is_not_held_against_the_log_that_made_it(change: Changes) -> None:
    cluster = change.cluster
    await cluster.stop(*cluster.keepers, "s3")
    await change.to(1, FIRST)
    await cluster.stop("c1")
    cluster.start("s3")
    await change.to(1, SECOND)
    await (await cluster.write(3)).checkpoint()
    await change.to(1, ["s3"])
