import asyncio

import pytest

from carousel.common.waits import Stopper, first


async def stopping(name, events, gate):
    try:
        await asyncio.Future()
    finally:
        events.append(f"{name} stops")
        try:
            await gate.wait()
        finally:
            events.append(f"{name} ended")


async def test_the_rest_stop_one_by_one_in_their_order():
    events, gate = [], asyncio.Event()

    async def fail():
        asyncio.get_running_loop().call_later(0.01, gate.set)
        raise KeyError

    with pytest.raises(KeyError):
        await first(stopping("a", events, gate), fail(), stopping("b", events, gate))
    assert events == ["a stops", "a ended", "b stops", "b ended"]


async def test_a_second_cancellation_leaves_nothing_running():
    events, never, at_once = [], asyncio.Event(), asyncio.Event()
    at_once.set()
    task = asyncio.create_task(first(stopping("a", events, never), stopping("b", events, at_once)))
    await asyncio.sleep(0)
    task.cancel()
    while not events:
        await asyncio.sleep(0)
    task.cancel()
    await asyncio.wait([task])
    assert task.cancelled() and {"a ended", "b ended"} <= set(events)


async def test_a_stopper_ends_its_block_and_does_nothing_at_other_times():
    stopper = Stopper()
    stopper.stop()
    async with stopper.stoppable():
        await asyncio.sleep(0)
    stopper.stop()
    with pytest.raises(TimeoutError):
        async with stopper.stoppable():
            stopper.stop()
            try:
                await asyncio.Future()
            finally:
                stopper.stop()
    stopper.stop()
