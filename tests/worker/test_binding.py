"""A busy worker keeps a command on one core, but only while it is short."""

import os

import pytest

from carousel.protocol.worker import Resources
from carousel.worker.command import CommandRunner

CORES = b"%d\n" % len(os.sched_getaffinity(0))
COUNT = "env -u OMP_NUM_THREADS nproc"

pytestmark = pytest.mark.skipif(CORES == b"1\n", reason="it needs two cores")


@pytest.fixture
def output(bench, monkeypatch):
    monkeypatch.setattr(CommandRunner, "_is_busy", True)

    async def run(script, **fields):
        inputs = [bench.storage.stage(script.encode())]
        fields |= {"inputs": inputs, "time_limit_s": 20}
        return (await bench.run("sh", "{input}", ">", "x", **fields))["x"]

    return run


async def test_every_process_gets_all_cores_back_when_the_command_goes_on(output):
    slow = f"{COUNT}; (until [ $({COUNT}) != 1 ]; do sleep 0.05; done; {COUNT}) | cat"
    for _ in range(100):  # on a loaded machine few commands are short
        await output("echo")
        if (counts := await output(slow)).startswith(b"1\n"):
            break
    assert counts == b"1\n" + CORES
    assert await output(COUNT) == CORES


async def test_a_task_that_declares_several_cores_is_not_bound(output):
    assert {await output(COUNT, resources=Resources(cores=2)) for _ in range(5)} == {CORES}
