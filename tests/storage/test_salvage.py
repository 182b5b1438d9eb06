"""No number of failed reads is a reason to leave an output behind."""

import asyncio
import hashlib
import itertools
import random
from contextlib import closing, contextmanager

import pytest

from carousel.storage import output_index, salvage
from carousel.storage.output_index import Layout, Malformed, Output, OutputIndex
from carousel.storage.outputs import Outputs
from tests.support.sites import until
from tests.support.stored_outputs import TASKS, cluster

__all__ = ["cluster"]

SHA256 = hashlib.sha256(b"x").digest()
SMALL = [Output(n**5, 0, n, 1, SHA256, b"x") for n in range(20)]
LARGE = [Output(n**5, 0, n, 1, SHA256, None) for n in range(20, 24)]


@pytest.fixture
def layout(tmp_path) -> Layout:
    """An empty area, beside one that has been set aside."""
    layout = Layout(tmp_path / "outputs")
    with closing(OutputIndex(layout)) as index:
        index.recover()
        index.add_small(SMALL)
        for output in LARGE:
            (draft := layout.pending / "draft").write_bytes(b"x")
            index.add_large([(output, str(draft))])
    salvage.set_aside(layout)
    return layout


@contextmanager
def failing(works):
    """Each read of a folder that was set aside fails unless the next of `works` is true."""
    execute, has_file = output_index._Connection.execute, Layout.has_file

    def flaky(db, sql, values=()):
        if sql.endswith("LIMIT 1") and not next(works):
            raise Malformed("SQLite reports EIO as damage")
        return execute(db, sql, values)

    def is_seen(layout, *file):
        return (layout.folder.name == "outputs" or next(works)) and has_file(layout, *file)

    with pytest.MonkeyPatch.context() as spell:
        spell.setattr(output_index._Connection, "execute", flaky)
        spell.setattr(Layout, "has_file", is_seen)
        yield


async def start(layout: Layout, limit_bytes: int = 10**9) -> list[Output]:
    """Salvage as a node does when it starts, and return all that it then has."""
    outputs = Outputs(layout.folder, limit_bytes, lambda _: None)
    try:
        await salvage.salvage(outputs)
        return await outputs.read(lambda index: index.page(output_index.MAX_ATTEMPT, 99)[::-1])
    finally:
        await outputs.close()


async def test_reads_that_fail_now_and_then_hide_no_output_even_at_first(layout):
    with failing(itertools.cycle([True] * 6 + [False])):
        assert await start(layout) == SMALL + LARGE
    assert all(map(layout.is_good, LARGE))


@pytest.mark.parametrize("seed", range(12))
async def test_no_run_of_failed_reads_costs_an_output(layout, seed):
    rng = random.Random(seed)
    runs = ([True] * rng.randrange(9) + [False] * rng.randrange(900) for _ in itertools.count())
    with failing(itertools.chain.from_iterable(runs)):
        for _ in range(3):
            await start(layout)
    assert await start(layout) == SMALL + LARGE
    assert all(map(layout.is_good, LARGE))


async def test_a_file_that_cannot_be_moved_keeps_back_no_other_and_comes_later(layout):
    (obstacle := layout.folder_of(LARGE[0].attempt)).parent.mkdir(parents=True)
    obstacle.touch()
    await start(layout)
    assert all(map(layout.is_good, LARGE[1:]))
    obstacle.unlink()
    await start(layout)
    assert layout.is_good(LARGE[0])


async def test_an_output_that_was_taken_over_and_removed_does_not_come_back(layout):
    with failing(itertools.chain([True] * 5, itertools.repeat(False))):
        assert await start(layout) == SMALL[:5]
    with closing(OutputIndex(layout)) as index:
        index.remove([SMALL[0].attempt])
    assert await start(layout) == SMALL[1:] + LARGE


async def test_outputs_that_find_no_room_come_once_there_is_some(layout):
    assert await start(layout, limit_bytes=0) == []
    assert await start(layout) == SMALL + LARGE


async def test_a_running_node_brings_the_last_copies_back_once_they_can_be_read(cluster):
    await cluster.commit(range(TASKS))
    await cluster.take_away("s1", "s2")
    cluster.wipe("s2")
    await asyncio.to_thread(salvage.set_aside, Layout(cluster.site.data("s1") / "outputs"))
    with failing(itertools.repeat(False)):
        await cluster.start("s1", "s2")
        await until(lambda: cluster.outputs.lost(0) == TASKS)
    await until(lambda: not cluster.outputs.lost(0))
    await cluster.healthy(range(TASKS))
