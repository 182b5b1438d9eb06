"""Blocking calls in other processes."""

import asyncio
import os
import signal
import time
from functools import partial

import pytest

from carousel.net.process_pool import ProcessPool
from tests.support.payloads import alive
from tests.support.sites import until


@pytest.fixture
async def pool():
    made = ProcessPool(2, "json")
    yield made
    await made.close()


async def test_results_and_errors_come_back_from_a_few_processes(pool, tmp_path):
    pids = await asyncio.gather(*(pool.run(os.getpid) for _ in range(20)))
    assert len(set(pids) - {os.getpid()}) == 2
    assert await pool.run(partial(bytes, 10**6)) == bytes(10**6)
    with pytest.raises(FileNotFoundError, match="absent"):
        await pool.run((tmp_path / "absent").read_bytes)
    await pool.close()
    await until(lambda: not any(map(alive, pids)))


async def test_a_cancelled_call_ends_its_process(pool):
    pid = await pool.run(os.getpid)
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(pool.run(partial(time.sleep, 600)), 0.05)
    await until(lambda: not alive(pid))
    assert await pool.run(os.getpid) != pid


async def test_a_batch_systems_signals_do_no_harm_and_a_kill_costs_one_call(pool):
    assert await pool.run(partial(signal.raise_signal, signal.SIGTERM)) is None
    os.kill(template := await pool.run(os.getppid), signal.SIGKILL)
    await until(lambda: not alive(template))
    with pytest.raises(ChildProcessError):
        await pool.run(partial(signal.raise_signal, signal.SIGKILL))
    assert await pool.run(os.getppid) != template
