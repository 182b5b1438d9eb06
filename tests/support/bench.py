"""Runs real commands through the real supervisor, with storage in memory."""

import asyncio
import os
import re
import subprocess
import tomllib
from pathlib import Path

import pytest

from carousel.worker.command import CommandRunner
from carousel.worker.job import Job
from carousel.worker.outcomes import NoResult
from tests.support.payloads import MAY_FAIL, MemoryStorage, alive, attempt, payload
from tests.support.sites import until

# Says who it is, and waits to be signalled or let go.
WAITS = 'echo half; echo $$ > "$PIDS.new"; mv "$PIDS.new" "$PIDS"'
WAITS += '; until [ -e "$PIDS.go" ]; do sleep 0.01; done; echo rest'
# The ends of programs that try to change a read-only file.
REFUSED = [f"{name}:1" for name in ("chmod", "ln", "mkdir", "mount", "mv", "rm", "touch", "umount")]
REFUSED += ["mount:32", "umount:32"]

# An ordinary user, whoever runs the tests.
AS_USER = ["unshare", "--map-user=1000", "--map-group=1000"]
AS_ROOT = ["unshare", "--map-root-user"]
needs_namespaces = pytest.mark.skipif(
    subprocess.run([*AS_ROOT, "--mount", "true"]).returncode != 0,
    reason="this machine allows no user namespaces",
)


class Bench:
    def __init__(self, folder):
        self.scratch, self.pids = folder / "scratch", folder / "pids"
        self.runner = CommandRunner(
            str(folder), self.scratch, 100, os.environ | {"PIDS": str(self.pids)}
        )
        self.storage = MemoryStorage()
        self.count, self.content = 0, b"data"

    async def run(self, *command, inputs=(), name="t", tries=0, **fields):
        self.count = number = self.count + 1
        inputs = inputs or [self.storage.stage(self.content)]
        job = Job(attempt(number, *inputs, name=name), payload(*command, **fields))
        job.attempt.number = tries
        (await self.runner.run(job, self.storage)).discard()
        return self.storage.outputs[number]

    async def lacks(self, *command, **options):
        """Return the entries that a failure asks to be added to `may_fail`, or none at a result."""
        try:
            await self.run(*command, **options)
        except NoResult as why:
            given = options.get("may_fail", MAY_FAIL)
            return [entry for entry in line_to_add(why)["may_fail"] if entry not in given]
        return []

    async def run_excused(self, *command, **options):
        """Run it, if need be again with the printed line. Only a status that a parent has judged
        is excused so, and no stage, job or crash.
        """
        try:
            return await self.run(*command, **options)
        except NoResult as why:
            if not re.fullmatch(r".* failed with .*", why.cause):
                raise
            return await self.run(*command, **options | line_to_add(why))

    async def fail(self, *command, **options):
        with pytest.raises(NoResult) as raised:
            await self.run(*command, **options)
        return raised.value

    def daemon_alive(self):
        return alive(int(self.pids.read_text()))


async def signalled(bench, run, *numbers, whom=lambda pid: pid):
    running = asyncio.create_task(run)
    await until(bench.pids.exists)
    for number in numbers:
        os.kill(whom(int(bench.pids.read_text())), number)
    bench.pids.with_suffix(".go").touch()
    return await running


def state_and_parent(pid):
    state, parent = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[:2]
    return state, int(parent)


def line_to_add(why):
    """The setting that a failure prints, read as a campaign file would be."""
    return tomllib.loads(re.search(r"may_fail = .*", why.log_tail)[0])
