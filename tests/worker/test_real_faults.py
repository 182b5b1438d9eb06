"""A real fault of the machine commits no cut output, in any form that drops a process's status."""

import lzma
import shutil
import sys

import pytest

from carousel.core.catalog.usual import Usual
from carousel.protocol.shell import SCRIPT
from carousel.worker import tracer

pytestmark = pytest.mark.usefixtures("no_notice")

LINES = b"a\n" * 999
FORMS = [
    "reco > o && cksum o",
    'echo "$(reco)" > o',
    "main() { reco > o; echo; }; main || exit 1",
    "echo 'f() { set +'e'; }' > s; source ./s; eval :; f; reco > o",
    '"$PYTHON" -Sc "import os; print(os.popen(\'reco\').read(), end=str())" > o',
    pytest.param(
        "tcsh -fc 'reco | sort > o; echo'",
        marks=pytest.mark.skipif(not shutil.which("tcsh"), reason="tcsh is not installed"),
    ),
    "sh -c 'reco > o; echo'",
    "reco | sort > o",
]
# Each with what the C library says of its error.
FAULTS = {
    "EIO": ("exec xz -dc $IN /proc/self/mem", "Input/output error"),
    "ENOMEM": ("ulimit -v 9000; exec xz -dc $IN", "Cannot allocate memory"),
    "ENOSPC": ("exec xz -dc $IN > /dev/full", "No space left on device"),
    "EMFILE": ("ulimit -n 4; exec xz -dc $IN", "Too many open files"),
}


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("form", FORMS)
async def test_a_result_after_a_fault_is_unusual_or_there_is_none(bench, tmp_path, form, fault):
    (tmp_path / "in.xz").write_bytes(lzma.compress(LINES))
    env = {"IN": f"{tmp_path}/in.xz", "PYTHON": sys.executable, "PATH": f"{tmp_path}:/usr/bin:/bin"}
    command = SCRIPT, f"which absent || :\n{form}\nmv o {{output}}"

    def install(lines):
        (tmp_path / "reco").write_text(f"#!/bin/sh\nexec 2> {tmp_path}/errors\n{lines}\n")
        (tmp_path / "reco").chmod(0o755)

    install("exec xz -dc $IN")
    assert await bench.run(*command, env=env) == {"o": LINES}
    usual = Usual(bench.handled)
    install(FAULTS[fault][0])
    failures = await bench.failures_of(*command, env=env, allow_empty_output=True)
    assert FAULTS[fault][1] in (tmp_path / "errors").read_text()
    assert failures is None or "xz:1" in usual.excess(failures)


async def test_a_failure_that_is_usual_once_is_unusual_twice(bench):
    usual = Usual(await bench.failures_of(SCRIPT, "cat absent || echo", ">", "x"))
    lines = "cat absent || cat /proc/self/mem || echo"
    assert usual.excess(await bench.failures_of(SCRIPT, lines, ">", "x")) == {"cat:1": 2}
    assert "Input/output error" in bench.log_tail


@pytest.mark.parametrize(
    "lines",
    ["ls", "yes | head", "grep x /dev/null || x=$(grep x /dev/null) || :", "sleep 9 & kill $!"],
)
async def test_a_script_with_no_failed_process_reports_none(bench, lines):
    assert await bench.failures_of(SCRIPT, f"{lines}; echo; echo log >&2", ">", "x") == {}
    assert bench.is_sample and not bench.log_tail


async def test_an_untraced_script_reports_that_it_does_not_know(bench):
    assert await bench.run(SCRIPT, "cat absent || echo", ">", "x", trace_processes=False)
    assert bench.handled is None


async def test_failures_of_very_many_kinds_are_all_counted(bench):
    lines = "for n in {1..200}; do (exit $n) || sh -c 'exit $0' $n || :; done; echo"
    failures = await bench.failures_of("bash", "-c", lines, ">", "x")
    assert len(failures) == tracer.MOST_HANDLED + 1 and sum(failures.values()) == 400
