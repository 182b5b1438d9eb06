"""Downloads that wait for a place at a storage node."""

import asyncio
from types import SimpleNamespace

from carousel.tape import places
from carousel.tape.places import STREAM_BYTES_PER_S, Places


async def wait_in(line, seconds, order):
    async def download():
        async with line.taken(seconds * STREAM_BYTES_PER_S):
            order.append(seconds)

    task = asyncio.create_task(download())
    await asyncio.sleep(0)
    return task


async def test_a_large_file_overtakes_only_those_that_have_not_waited_long(monkeypatch):
    line, order, now = Places(1), [], 0
    monkeypatch.setattr(places, "time", SimpleNamespace(monotonic=lambda: now))
    async with line.taken(0):
        waiting = [await wait_in(line, 1, order)]
        now = 5
        waiting += [await wait_in(line, seconds, order) for seconds in (2, 3, 9)]
    await asyncio.gather(*waiting)
    assert order == [9, 1, 3, 2]


async def test_no_place_is_lost_to_a_download_that_is_cancelled():
    line, order = Places(1), []
    async with line.taken(0):
        early, at_its_turn, last = [await wait_in(line, seconds, order) for seconds in (90, 50, 1)]
        early.cancel()
    at_its_turn.cancel()
    await last
    async with line.taken(0):
        assert order == [1]
