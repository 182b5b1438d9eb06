"""A process at its limit of threads is slower, and does nothing behind a caller's back."""

import asyncio
import threading

import pytest

from carousel.common.threads import Threads
from carousel.net.transfer_pool import NATIVE, NATIVE_BYTES
from carousel.protocol.storage import Delete, OutputKey
from tests.support.output_bytes import LARGE, SMALL
from tests.support.sites import PATIENCE_S, make_site, until
from tests.support.storage import input_of, read_of, rig_of


def reach_the_limit(spell):
    def refuse(_):
        raise RuntimeError("can't start new thread")

    spell.setattr(threading.Thread, "start", refuse)


def test_work_waits_for_a_thread_that_is_there(monkeypatch):
    go = threading.Event()
    with Threads(9) as threads:
        threads.submit(go.wait, PATIENCE_S)
        reach_the_limit(monkeypatch)
        waiting = threads.submit(sum, [1, 2])
        go.set()
    assert waiting.result() == 3


def test_threads_are_started_again_once_a_shortage_is_over(monkeypatch):
    go, meeting = threading.Event(), threading.Barrier(4, timeout=PATIENCE_S)
    with Threads(9) as threads:
        threads.submit(go.wait, PATIENCE_S)
        with monkeypatch.context() as spell:
            reach_the_limit(spell)
            waiting = [threads.submit(abs, -number) for number in range(9)]
        go.set()
        assert [work.result() for work in waiting] == list(range(9))
        meeting_works = [threads.submit(meeting.wait) for _ in range(4)]
    assert sorted(work.result() for work in meeting_works) == [0, 1, 2, 3]


def test_an_idle_thread_is_used_before_another_is_started():
    with Threads(9) as threads:
        used = set()
        for _ in range(50):
            go, ended = threading.Event(), threading.Event()
            work = threads.submit(lambda go=go: go.wait(PATIENCE_S) and threading.get_ident())
            work.add_done_callback(lambda _, ended=ended: ended.set())
            go.set()
            assert ended.wait(PATIENCE_S)
            used.add(work.result())
    assert len(used) == 1


def test_work_that_was_refused_is_never_done(monkeypatch):
    done = []
    with Threads(9) as threads:
        with monkeypatch.context() as spell, pytest.raises(RuntimeError):
            reach_the_limit(spell)
            threads.submit(done.append, "refused")
        threads.submit(done.append, "taken")
    assert done == ["taken"]


@pytest.mark.skipif(not NATIVE, reason="the native module is not installed")
async def test_a_storage_node_that_can_start_no_thread_still_stores_and_deletes(tmp_path):
    async def pass_through(number, data):
        await rig.tape.deliver(read_of(number, data), data)
        assert await rig.worker.fetch(input_of(number, data)) == data
        # Here the sender shares the node's pool, so a larger output would need two of its threads.
        await rig.worker.store(OutputKey(0, number, number), "out", data[:NATIVE_BYTES])

    async with rig_of(make_site(tmp_path / "cluster", storage=2)) as rig:
        with pytest.MonkeyPatch.context() as spell:
            reach_the_limit(spell)
            async with asyncio.timeout(PATIENCE_S):
                await asyncio.gather(*map(pass_through, [1, 2, 3], [SMALL, LARGE, LARGE]))
            rig.send(Delete([1, 2, 3]))
            await until(lambda: sorted(rig.removed()) == [1, 2, 3])
            assert (rig.buffer_files(), await rig.listing("s1")) == ([], [1, 2, 3])
