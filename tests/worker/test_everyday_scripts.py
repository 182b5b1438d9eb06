"""Sound scripts in the style of real payloads. A model wrote them before it read the rule's code.

Each runs on inputs that differ. journal/cut-outputs.md has the figures, with seven more scripts.
"""

import gzip
import os
import random
import shutil
import subprocess
from pathlib import Path

import pytest

from carousel.protocol.shell import SCRIPT

HERE = Path(__file__).parent
NAMES = sorted(path.stem for path in (HERE / "everyday").glob("*.sh"))
ROWS = 40, 25_000, 300
# Without these entries some tasks, or all, are held.
NEEDS_A_LINE = {
    "first_good_rows": ["awk:PIPE"],
    "git_provenance": ["git:128x1"],
    "job_banner": ["cat:1", "bash:127"],  # it asks after things that a machine may lack
    "make_and_run": ["pkg-config:1x2", "sh:1x3", "sh:127", "rm:1x1"],
    "optional_products": ["cp:1x1"],
    "pick_compressor": ["which:1"],
    "python_subprocess": ["git:128x1", "sh:1x1"],
    "retry_fetch": ["fetch-conditions:7"],
    "site_setup": ["which:1", "ls:2x1", "tty:1x1"],
    "unpack_sandbox": ["tar:PIPE"],
    "zgrep_optional": ["zgrep:1", "gzip:2"],
}
# Without these an attempt fails now and then, by a race between two of its processes.
RACES = {
    "captured_report": ["bash:PIPE"],
    "git_provenance": ["git:PIPE"],
    "job_banner": ["ldd:PIPE", "lscpu:PIPE"],
}
BY_MACHINE = "job_banner", "pick_compressor"  # a machine with more programs may need no line
TOOLS = {
    "count_flags": ["bc"],
    "csh_driver": ["tcsh"],
    "java_jar": ["javac"],
    "job_banner": ["free", "gcc"],
    "make_and_run": ["make", "gcc"],
    "split_and_merge": ["xz"],
}


@pytest.fixture(scope="module")
def env(tmp_path_factory):
    software = tmp_path_factory.mktemp("software")
    subprocess.run(["bash", HERE / "everyday_software.sh"], cwd=software, check=True)
    return {"SOFT": str(software), "PATH": os.environ["PATH"]}


def events(run):
    """Return a table in which only the runs after the first have saturated events."""
    draw, lines = random.Random(run), ["id,energy,detector,flag\n"]
    for event in range(ROWS[run]):
        flag = "saturated" if run and event % 29 == 7 else "ok"
        detector = draw.choice(["north", "south", "east"])
        lines.append(f"{event},{draw.expovariate(0.1):.3f},{detector},{flag}\n")
    return gzip.compress("".join(lines).encode())


async def all_commit(bench, env, name, entries):
    if lacking := [tool for tool in TOOLS.get(name, ()) if not shutil.which(tool)]:
        pytest.skip(f"{lacking[0]} is not installed")
    script = (HERE / "everyday" / f"{name}.sh").read_text()
    for run in range(len(ROWS)):
        inputs = [bench.storage.stage(events(run), f"/raw/run{run:03}.csv.gz")]
        fields = {"inputs": inputs, "env": env, "may_fail": entries}
        if await bench.lacks(SCRIPT, script, **fields):
            return False
    return True


@pytest.mark.parametrize("name", NAMES)
async def test_every_task_commits(bench, env, name):
    assert await all_commit(bench, env, name, NEEDS_A_LINE.get(name, []) + RACES.get(name, []))


@pytest.mark.parametrize("name", sorted(NEEDS_A_LINE.keys() - {"unpack_sandbox", *BY_MACHINE}))
async def test_a_task_is_held_without_its_line(bench, env, name):
    """`tar -t | head` is left out, since a quick `tar` may finish before `head` has left."""
    assert not await all_commit(bench, env, name, [])
