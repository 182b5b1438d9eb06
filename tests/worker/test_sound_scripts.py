"""The guards against cut-off outputs let sound commands through."""

import sys

import pytest

from carousel.protocol import template
from carousel.worker.job import NoResult

PROBES = [
    "os.popen('grep absent /dev/null').read()",
    "(probe := subprocess.Popen(['false'], stdout=subprocess.PIPE)).stdout.read()",
]
UNTIL_IT_HAS_ENDED = "os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOWAIT)"


@pytest.mark.parametrize("probe", PROBES)
async def test_a_helper_whose_answer_the_command_has_read_need_not_be_waited_for(bench, probe):
    script = f"import os, subprocess; subprocess.Popen.__del__ = id; {probe}; {UNTIL_IT_HAS_ENDED}"
    assert await bench.run(sys.executable, "-c", f"{script}; print()", ">", "x") == {"x": b"\n"}


async def test_a_helper_that_writes_to_the_log_must_still_be_waited_for(bench):
    script = f"import os; os.spawnlp(os.P_NOWAIT, 'false', 'false'); {UNTIL_IT_HAS_ENDED}"
    assert (await bench.fail(sys.executable, "-c", script)).cause == "exit 1 in the background"


@pytest.mark.parametrize(
    "command",
    [
        ["bash", "-c", "[[ a =~ ^(b|a)$ ]]"],
        ["bash", "-c", "echo $((1|2)); ((n |= (4|8)))"],
        ["bash", "-c", "cat <<EOF\na|b\nEOF\ncat <<-'END' >x\n\tc|d\n\tEND"],
        ["bash", "select.sh", "-c", "mu|e"],
    ],
)
def test_a_bar_that_is_no_pipe_is_accepted(command):
    assert template.check(command, []) is None


async def test_a_substitution_does_not_hide_a_failure(bench):
    await bench.fail("bash", "-ec", "sort <(echo half; exit 1); sleep 0.2; echo done", ">", "x")


ALOUD = "subprocess.Popen(['cat', 'absent'], stdout=subprocess.PIPE).stdout.read()"
OPEN = pytest.mark.xfail(
    strict=True, raises=NoResult, reason="journal/bugs/untraced-probe-fails.md"
)


@pytest.mark.parametrize("watched", [False, True])
@pytest.mark.parametrize("probe", [*PROBES, pytest.param(ALOUD, marks=OPEN)])
async def test_an_untraced_helper_whose_answer_was_read_need_not_be_waited_for(
    bench, probe, watched
):
    bench.runner._processes._may_trace = bench.runner._processes._require_ptrace = False
    script = f"import os, subprocess; subprocess.Popen.__del__ = id; {probe}; print()"
    command = sys.executable, "-c", f"{script}; {UNTIL_IT_HAS_ENDED}", ">", "x"
    assert await bench.run(*command, trace_processes=watched) == {"x": b"\n"}


async def test_an_untraced_helper_that_says_no_after_the_command_still_counts(bench):
    script = "echo; (while kill -0 $$; do sleep 0.01; done 2>&-; sleep 0.5; exit 1) &"
    why = await bench.fail("sh", "-c", script, ">", "x", trace_processes=False)
    assert why.cause == "exit 1 in the background"
