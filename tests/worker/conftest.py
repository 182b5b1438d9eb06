"""Runs real commands through the real warden, with storage in memory."""

import os

import pytest

from carousel.worker.command import CommandRunner
from carousel.worker.job import Job, NoResult
from tests.support.payloads import MemoryStorage, alive, attempt, payload
from tests.support.sites import until


class Bench:
    def __init__(self, folder):
        self.scratch, self.pids = folder / "scratch", folder / "pids"
        self.runner = CommandRunner(
            str(folder), self.scratch, 100, os.environ | {"PIDS": str(self.pids)}
        )
        self.storage = MemoryStorage()
        self._count = 0

    async def run(self, *command, inputs=(), name="t", tries=0, **fields):
        self._count = number = self._count + 1
        inputs = inputs or [self.storage.stage(b"data")]
        job = Job(attempt(number, *inputs, name=name), payload(*command, **fields))
        job.attempt.number = tries
        (await self.runner.run(job, self.storage)).discard()
        return self.storage.outputs[number]

    async def fail(self, *command, **options):
        with pytest.raises(NoResult) as raised:
            await self.run(*command, **options)
        return raised.value

    def daemon_alive(self):
        return alive(int(self.pids.read_text()))


@pytest.fixture
async def bench(tmp_path):
    made = Bench(tmp_path)
    yield made
    await until(lambda: not list(made.scratch.glob("*/[0-9]*")))
    await made.runner.close()
    assert not list(made.scratch.iterdir())
