"""Whatever commits has the bytes of a run by hand, even with unbuffered pipes and suspensions."""

import asyncio
import contextlib
import os
import random
import signal
import subprocess
import sys

import pytest

from carousel.protocol.shell import SCRIPT
from carousel.worker import proc
from carousel.worker.outcomes import NoResult
from tests.support.bench import WAITS
from tests.support.sites import until

pytestmark = pytest.mark.usefixtures("no_notice")

# It never looks at how much of a write was taken.
WRITES = """
import os, random, subprocess, sys, threading
def start_programs():
    for _ in range(20):
        os.system("")
if "threads" in sys.argv:
    for _ in range(3):
        threading.Thread(target=start_programs).start()
for n in range(40):
    child = "children" in sys.argv and subprocess.Popen("true")
    os.write(1, random.Random(n).randbytes(300_000))
    child and child.wait()
"""
ENV = {"PYTHON": sys.executable, "WRITES": WRITES}
SUSPENSIONS = 40


async def suspend_often(bench, dice):
    await until(bench.pids.exists)
    for _ in range(SUSPENSIONS):
        family = proc.family_of(int(bench.pids.read_text()))
        for number in (signal.SIGSTOP, signal.SIGCONT):
            for pid in dice.sample(family, len(family)):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, number)
            await asyncio.sleep(dice.random() / 100)
    bench.pids.with_suffix(".go").touch()


@pytest.mark.parametrize("is_suspended", [False, True])
@pytest.mark.parametrize("beside", ["nothing", "children", "threads"])
async def test_a_commit_has_the_bytes_of_a_run_by_hand(bench, beside, is_suspended):
    lines = f'"$PYTHON" -c "$WRITES" {beside} | dd bs=512 status=none | cksum'
    alone = lines.replace(beside, "")  # `system` in a thread can cut a write by hand too
    by_hand = subprocess.check_output(["bash", "-c", alone], env=os.environ | ENV)
    if not is_suspended:
        assert await bench.run(SCRIPT, lines, ">", "x", env=ENV) == {"x": by_hand}
        return
    lines = WAITS.replace("until", f"{lines}; until")
    stops = asyncio.create_task(suspend_often(bench, random.Random(beside)))
    try:
        got = await bench.run(SCRIPT, lines, ">", "x", env=ENV)
        assert got == {"x": b"half\n%brest\n" % by_hand}
    except NoResult as why:
        assert why.outcome == "returned" and (beside == "threads" or os.uname().machine != "x86_64")
    finally:
        stops.cancel()
