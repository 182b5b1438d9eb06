"""Failures that Bash lets pass, what the manual advises, and the sound lines that look the same."""

import os
import shutil

import pytest

from carousel.protocol.shell import SCRIPT
from carousel.worker.job import NoResult
from tests.support.expected_failures import known

OCTAL = "printf 'echo $((08))\\necho\\n' > s; "
LOOP = "while read -r run; do :; done < absent"
needs_old_bash = pytest.mark.skipif("OLD_BASH" not in os.environ, reason="set OLD_BASH to a 4.4")


async def commits(bench, lines, **fields):
    try:
        return bool(await bench.run(SCRIPT, f"{lines}\necho", ">", "x", **fields))
    except NoResult:
        return False


@pytest.fixture
def old_env(tmp_path):
    (folder := tmp_path / "bin").mkdir()
    (folder / "bash").symlink_to(shutil.which(os.environ["OLD_BASH"]))
    return {"PATH": f"{folder}:{os.defpath}"}


@known("Bash goes on, and sound lines look the same")
@pytest.mark.parametrize(
    "lines",
    [
        "zcat {input} > o && cksum o",
        'echo "$(zcat {input})"',
        "(trap 'rm t' EXIT; echo > t; seq 500000; mv t {output}) | head -n 1",
        "eval :; echo 'set +'e > s; (source ./s; zcat {input}; echo)",
        "{ seq 500000; echo > {output}/o; } | head -n 1",
        "eval :; echo 'f() { set +e; }' > s; source ./s; f; zcat {input}",
        OCTAL + "source ./s",
        OCTAL + 'eval "$(cat s)"',
    ],
)
async def test_a_script_stops_at_any_failure(bench, lines):
    assert not await commits(bench, lines)


@needs_old_bash
@known("Bash 4.4 goes on")
async def test_so_it_does_under_an_old_bash(bench, old_env):
    assert not await commits(bench, LOOP, env=old_env)


@pytest.mark.parametrize(
    "lines", ["x=$(zcat {input})", OCTAL + "( source ./s )", LOOP, f": < absent; {LOOP} || true"]
)
async def test_what_the_manual_advises_does_stop_it(bench, lines):
    assert not await commits(bench, lines)


@pytest.mark.parametrize(
    "lines",
    [
        "which absent && absent; gzip -t {input} && zcat {input}",
        'grep -q a <<< "$(which absent)" || true; echo $(expr 1 - 1)',
        "echo 'set-up() { :; }' > s; source s; trap : USR1; kill -USR1 $$",
        "if ! true; then :; else :; fi",
    ],
)
async def test_a_sound_line_that_looks_the_same_commits(bench, lines):
    assert await commits(bench, lines)
