"""How a command's end becomes a result, a failure or a hand-back, and what its owner is told."""

import asyncio
import gzip
import os
import random
import shlex
import signal
import sys

import pytest

from carousel.errors import BadInput
from carousel.protocol import excuses
from carousel.worker import endings
from tests.support.bench import WAITS, line_to_add, signalled, state_and_parent
from tests.support.sites import until

pytestmark = pytest.mark.usefixtures("no_notice")


async def test_a_child_that_is_still_writing_is_waited_for(bench):
    data = random.Random(1).randbytes(3_000_000)
    script = "cat {input} > >(sleep 0.2; gzip > {output}/x)"
    for content in (data, data[:100]):
        files = await bench.run("bash", "-c", script, inputs=[bench.storage.stage(content)])
        assert gzip.decompress(files["x"]) == content


@pytest.mark.parametrize("trace", [True, False])
@pytest.mark.parametrize("end", ["exit 3", "exec sh -c 'kill -9 $$'"])
async def test_a_child_that_fails_after_the_command_fails_the_attempt(bench, end, trace):
    script = f"(while kill -0 $$; do sleep 0.01; done; sleep 0.5; echo half; {end}) &"
    why = await bench.fail("sh", "-c", script, ">", "x", trace_processes=trace)
    assert why.outcome == "failed"


async def test_a_task_that_is_signalled_every_time_fails_in_the_end(bench):
    run = bench.fail("sh", "-c", WAITS, ">", "x", tries=endings.MOST_HAND_BACKS)
    assert (await signalled(bench, run, signal.SIGTERM)).outcome == "failed"


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGCONT])
async def test_untraced_a_signal_to_the_whole_job_is_still_seen(bench, number):
    run = bench.fail("sh", "-c", WAITS, ">", "x", trace_processes=False)
    why = await signalled(bench, run, number, whom=lambda pid: state_and_parent(pid)[1])
    assert why.outcome == "returned"


@pytest.mark.parametrize("trace", [True, False])
async def test_a_failure_that_nothing_waits_for_counts_whenever_it_comes(bench, trace):
    unreaped = "os.waitid(os.P_PID, os.fork() or os._exit(3), os.WEXITED | os.WNOWAIT)"
    command = (sys.executable, "-c", f"import os; {unreaped}; print('half')", ">", "x")
    assert (await bench.fail(*command, trace_processes=trace)).cause == "exit 3 in the background"
    cut = [bench.storage.stage(gzip.compress(random.Random(1).randbytes(4_000))[:2_000])]
    for _ in range(20):
        script = "cat {input} > >(gunzip > {output}/x)"
        why = await bench.fail("bash", "-c", script, inputs=cut, trace_processes=trace)
        assert why.cause == "exit 1 in the background"


async def test_a_failure_that_its_parent_has_seen_is_counted(bench):
    script = "for n in $(seq 100); do /bin/false; done; echo"
    assert await bench.lacks("sh", "-c", script, ">", "x") == ["false:1x100"]


@pytest.mark.parametrize("trace", [True, False])
async def test_a_helper_that_nothing_waits_for_is_excused_by_the_printed_line(bench, trace):
    unreaped = (
        "os.spawnlp(os.P_NOWAIT, *sys.argv[1:]); os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOWAIT)"
    )
    python = sys.executable, "-c", f"import os, sys; {unreaped}; print()"
    assert await bench.run(
        *python, "grep", "grep", "a", os.devnull, ">", "x", trace_processes=trace
    )
    command = *python, "cat", "cat", "absent", ">", "x"
    why = await bench.fail(*command, trace_processes=trace)
    assert why.cause == "exit 1 in the background"
    assert await bench.run(*command, trace_processes=trace, **line_to_add(why))


async def test_a_failure_names_each_end_and_the_line_that_excuses_just_those(bench):
    name = 'my "é" program with a long name'
    script = f"cp $(command -v cat) '{name}'; './{name}' absent | sort; ls absent & wait; echo"
    why = await bench.fail("sh", "-c", script, ">", "x")
    assert why.cause == "exit 1 in a pipeline"
    assert "failed in a pipeline before `| sort`, with exit 1" in why.log_tail
    assert "ls failed in the background, with exit 2" in why.log_tail
    entries = line_to_add(why)["may_fail"]
    assert shlex.split(why.log_tail.splitlines()[-1])[-2:] == ["--may-fail", ",".join(entries)]
    assert await bench.run("sh", "-c", script, ">", "x", may_fail=entries)
    assert await bench.run("sh", "-c", script, ">", "x", may_fail=[f"{name}:1", "/bin/ls:2"])
    await bench.fail("sh", "-c", script, ">", "x", may_fail=[f"{name}:1", "ls:1"])


async def test_may_fail_excuses_a_childs_crash_but_never_the_command(bench):
    command = "bash", "-c", "sh -c 'kill -SEGV $$'; echo", ">", "x"
    assert line_to_add(await bench.fail(*command))["may_fail"][-1] == "sh:SEGV"
    assert await bench.run(*command, may_fail=["sh:SEGV"])
    assert (await bench.fail("grep", "-c", "absent", "{input}", ">", "x")).cause == "exit 1"


@pytest.mark.parametrize(
    "entry", ["grep", "grep:0", "grep:256", ":1", "grep:kill", "grep:NO", "a:1x0"]
)
def test_a_misspelt_excuse_is_refused(entry):
    with pytest.raises(BadInput, match="gzip:2"):
        excuses.parse([entry])


# A `struct sigaction` of glibc with no handler, and SA_NOCLDWAIT.
NO_ZOMBIES = "ctypes.CDLL(None).sigaction(SIGCHLD, bytes(136) + bytes([2]) + bytes(15), None)"


@pytest.mark.parametrize("ignores", ["signal(SIGCHLD, SIG_IGN)", NO_ZOMBIES])
async def test_a_child_that_linux_reaps_for_its_parent_is_an_orphan(bench, ignores):
    program = f"import ctypes, subprocess, sys; from signal import *; {ignores}\n"
    command = sys.executable, "-c", f"{program}subprocess.run(sys.argv[1:], check=True)", "cat"
    assert await bench.run(*command, "{input}", ">", "x") == {"x": b"data"}
    why = await bench.fail(*command, "{input}", "absent", ">", "x")
    assert why.cause == "exit 1 in the background"


async def test_a_stage_that_is_no_plain_filter_fails_if_it_loses_its_reader(bench):
    command = "sh", "-c", "seq 500000 | tee {output}/all | head"
    why = await bench.fail(*command)
    assert "tee failed in a pipeline before `| head`, with signal 13" in why.log_tail
    assert line_to_add(why)["may_fail"][3:] == ["tee:PIPE"]
    assert await bench.run(*command, **line_to_add(why))


async def test_an_attempt_that_cannot_commit_is_ended_though_its_command_waits_on(bench):
    doomed = "sh -c 'kill -SEGV $$'", "cat absent > /dev/null & :"
    runs = [bench.fail("sh", "-c", f"mkfifo f; {line}; cat f", ">", "x") for line in doomed]
    excused = bench.run("sh", "-c", f"grep absent /dev/null | cat; {WAITS}", ">", "x")
    excused = asyncio.create_task(excused)
    waits = 'until [ -e "$PIDS.go" ]; do sleep 0.01; done; sleep 2; exit 75'
    late = asyncio.create_task(bench.fail("sh", "-c", f"cat absent | cat; {waits}"))
    after_crash = "sh", "-c", f"{doomed[0]}; {waits}"
    after_crash = asyncio.create_task(bench.fail(*after_crash, has_temporary_codes=True))
    await until(bench.pids.exists)
    assert [(why.cause, why.exceeded) for why in await asyncio.gather(*runs)] == [
        ("a process got signal 11 (Segmentation fault)", ""),
        ("exit 1 in the background", ""),
    ]
    bench.pids.with_suffix(".go").touch()
    assert await excused == {"x": b"half\nrest\n"}
    assert (await late).exit_code == (await after_crash).exit_code == 75
