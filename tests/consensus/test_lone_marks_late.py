"""A witness that returns to a single coordinator after a checkpoint has passed its mark."""

from pathlib import Path

from tests.support.logs import OLD, Rig, all_marking, serve_old_copy, started


async def checkpoint_and_restart(cluster: Rig) -> None:
    await (await cluster.write(5)).checkpoint()
    await cluster.stop("c1")
    cluster.start("c1")
    await cluster.write(1)


async def test_it_still_tells_an_old_copy(tmp_path: Path) -> None:
    async with started(tmp_path, 1) as cluster:
        await serve_old_copy(cluster, lost=1)
        await checkpoint_and_restart(cluster)
        cluster.start("s3")
        await cluster.all_wait_for(OLD)
        await cluster.stop("c1")
        cluster.start("c1")
        await cluster.all_wait_for(OLD)


async def test_it_finds_no_fault_with_a_sound_log(tmp_path: Path) -> None:
    async with started(tmp_path, 1) as cluster:
        for _ in range(2):  # the second time, its mark is past the first absence
            await all_marking(cluster)
            await cluster.stop("c1", "s3")
            cluster.start("c1")
            await checkpoint_and_restart(cluster)
            await cluster.stop("s1")
            cluster.start("s3")
            await cluster.write(1)
            cluster.start("s1")
        await checkpoint_and_restart(cluster)
        await cluster.settled()
