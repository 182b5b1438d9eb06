"""No number of failed reads is a reason to leave an output behind."""

import asyncio
import hashlib
import itertools
import random
from contextlib import closing, contextmanager

import pytest

from carousel.core.catalog import records as r
from carousel.protocol.base import first_id
from carousel.protocol.commands import ChangeNode
from carousel.storage import leaves, output_index, salvage
from carousel.storage.output_index import Layout, Malformed, Output, OutputIndex
from carousel.storage.outputs import Outputs
from tests.support.sites import until
from tests.support.storage import flip
from tests.support.stored_outputs import TASKS, cluster

__all__ = ["cluster"]

SHA256 = hashlib.sha256(b"x").digest()
SMALL = [Output(n**5, 0, n, 1, SHA256, b"x") for n in range(20)]
LARGE = [Output(n**5, 0, n, 1, SHA256, None) for n in range(20, 24)]
IN_FILES = range(0, TASKS, 10)  # the tasks of `cluster` whose outputs are large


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

    def read_page(pages, number, read=leaves.Pages.read):
        if not next(works):
            raise OSError("EIO")
        return read(pages, number)

    with pytest.MonkeyPatch.context() as spell:
        spell.setattr(leaves.Pages, "read", read_page)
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
        await until(lambda: cluster.outputs.lost(0) == TASKS - len(IN_FILES))
    await until(lambda: not cluster.outputs.lost(0))
    await cluster.healthy(range(TASKS))


def layout_of(cluster, name: str = "s1") -> Layout:
    return Layout(cluster.site.data(name) / "outputs")


def files_on(cluster, name: str = "s1") -> list[int]:
    return sorted(int(path.name) for path in cluster.site.data(name).glob("outputs*/large/*/*"))


@pytest.mark.parametrize("fate", ["removed", "zeroed"])
async def test_last_copies_outlive_their_rows_unless_they_have_rotted(cluster, fate):
    await cluster.commit(IN_FILES)
    await cluster.take_away("s1", "s2")
    cluster.wipe("s2")
    flip(layout_of(cluster).file(cluster.key(0).attempt))
    database = layout_of(cluster).database
    database.unlink() if fate == "removed" else database.write_bytes(bytes(9_999))
    await cluster.start("s1", "s2")
    assert await until(lambda: cluster.outputs.lost(0)) == 1
    await until(lambda: [len(cluster.holders(task)) for task in IN_FILES] == [0, 2, 2, 2])


async def test_a_file_with_no_row_takes_room_and_goes_if_it_won_nothing(cluster):
    await cluster.commit([0])
    await cluster.run_task(10)
    await cluster.take_away("s1")
    layout_of(cluster).database.unlink()
    await cluster.start("s1")
    await until(lambda: files_on(cluster) == [cluster.key(0).attempt])
    await until(lambda: cluster.on_disk("s1") == [0])
    await cluster.healthy([0])


async def test_a_file_with_no_row_from_before_a_restore_stays_until_it_is_given_up(cluster):
    await cluster.commit([0])
    forgotten = await cluster.run_task(10)
    await cluster.take_away("s1")
    layout_of(cluster).database.unlink()
    await cluster.hub.close()
    cluster.catalog.apply(r.RestoredFromBackup(0, first_id(2)))
    cluster.lead()
    await cluster.start("s1")
    await until(lambda: cluster.context.forgotten.get(cluster.live("s1").facts.id) == 1)
    assert files_on(cluster) == [cluster.key(0).attempt, forgotten.attempt]
    cluster.command(ChangeNode(node="s1", verb="tidy"))
    await until(lambda: files_on(cluster) == [cluster.key(0).attempt])


async def test_a_file_with_no_row_that_turns_up_late_is_used(cluster, tmp_path):
    await cluster.commit([0])
    await cluster.take_away("s1", "s2")
    cluster.wipe("s2")
    layout_of(cluster).database.unlink()
    layout_of(cluster).folder.rename(tmp_path / "away")
    await cluster.start("s1", "s2")
    await until(lambda: cluster.outputs.lost(0))
    (tmp_path / "away").rename(cluster.site.data("s1") / salvage.ASIDE)
    await cluster.healthy([0])


@pytest.mark.parametrize("fault", ["fits_on_disk", "take_over", "take_nameless"])
async def test_last_copies_that_cannot_be_taken_over_yet_are_not_called_lost(cluster, fault):
    def read_only(*_, **__):
        raise OSError("the disk takes no writes")

    await cluster.commit(range(TASKS))
    await cluster.take_away("s1", "s2")
    cluster.wipe("s2")
    if fault == "take_nameless":
        with closing(output_index.connect(layout_of(cluster), "rw")) as db:
            db.execute("DELETE FROM outputs WHERE data IS NULL")
    await asyncio.to_thread(salvage.set_aside, layout_of(cluster))
    ever_lost, step = set(), cluster.engine.step
    cluster.engine.step = lambda now: (step(now), ever_lost.add(cluster.outputs.lost(0)))[0]
    with pytest.MonkeyPatch.context() as spell:
        if fault == "fits_on_disk":
            spell.setattr(Outputs, fault, lambda *_: False)
        else:
            spell.setattr(OutputIndex, fault, read_only)
        await cluster.start("s1", "s2")
        await until(lambda: cluster.outputs.out_of_reach(0) or cluster.outputs.lost(0))
        cluster.command(ChangeNode(node="s1", verb="drain"))
        await cluster.settled()
        assert any("outputs.damaged on s1" in it.message for it in cluster.outputs.alarms())
        assert cluster.outputs.holds_outputs(cluster.live("s1").facts.id)
    await cluster.healthy(range(TASKS))
    assert ever_lost == {0}
