"""A real fault of the machine commits no cut output, in any form that drops a process's status."""

import lzma
import shutil
import sys

import msgspec
import pytest

from carousel.protocol import excuses
from carousel.protocol.commands import CampaignSpec, Excuses
from carousel.protocol.shell import SCRIPT
from tests.support.bench import line_to_add
from tests.support.expected_failures import known
from tests.support.payloads import MAY_FAIL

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
async def test_there_is_no_result_after_a_fault(bench, tmp_path, form, fault):
    (tmp_path / "in.xz").write_bytes(lzma.compress(LINES))
    env = {"IN": f"{tmp_path}/in.xz", "PYTHON": sys.executable, "PATH": f"{tmp_path}:/usr/bin:/bin"}
    command = SCRIPT, f"which absent || :\n{form}\nmv o {{output}}"

    def install(lines):
        (tmp_path / "reco").write_text(f"#!/bin/sh\nexec 2> {tmp_path}/errors\n{lines}\n")
        (tmp_path / "reco").chmod(0o755)

    install("exec xz -dc $IN")
    fields = {"env": env, "may_fail": await bench.lacks(*command, env=env)}
    assert await bench.run(*command, **fields) == {"o": LINES}
    install(FAULTS[fault][0])
    await bench.fail(*command, **fields, allow_empty_output=True)
    assert FAULTS[fault][1] in (tmp_path / "errors").read_text()


@pytest.mark.parametrize("line", ["cat absent || :", "cat absent | sort", "cat absent & wait"])
async def test_a_failure_that_is_excused_once_is_not_excused_twice(bench, line):
    once, twice = ((SCRIPT, f"{line}\n" * n + "echo", ">", "x") for n in (1, 2))
    assert await bench.run(*once, may_fail=["cat:1x1"])
    why = await bench.fail(*twice, may_fail=["cat:1x1"])
    assert "No such file" in why.log_tail and line_to_add(why) == {"may_fail": ["cat:1x2"]}
    assert await bench.run(*twice, may_fail=["cat:1x2"])
    assert await bench.run(*twice, may_fail=["cat:1"])


@pytest.mark.parametrize(
    "lines",
    [
        "ls",
        "yes | head",
        "grep -q x /dev/null || x=$(grep -c x /dev/null) || :",
        "sleep 9 & kill $!",
    ],
)
async def test_a_script_with_no_failed_process_needs_no_line(bench, lines):
    assert await bench.run(SCRIPT, f"{lines}; echo", ">", "x", may_fail=[])


@pytest.mark.parametrize(
    ("lines", "lacking"),
    [
        ('echo "$(grep absent {input} | cut -c1)"', ["grep:1"]),
        ("grep -ecount -- {input} || grep -- -q {input} || :", ["grep:1x2"]),
        ("cmp {input} /dev/null && :; diff {input} /dev/null && :", ["cmp:1x1", "diff:1x1"]),
        ("grep -q a absent || :", ["grep:2x1"]),
        ("{ grep -q absent {input}; echo rest; } | cat", ["bash:1"]),
        ("if grep -iq absent {input}; then :; fi; cat {input} | grep -c absent | cat", []),
        ("n=$(grep --count absent {input}; exit) || :", []),
        ('echo "$(grep -q absent {input} || exit 1; cat {input})"', ["bash:1x1"]),
        ("grep -e -count= {input} || :", ["grep:1x1"]),
        ("cmp -s {input} /dev/null || diff -rq {input} /dev/null || :", []),
    ],
)
async def test_by_default_only_an_answer_that_was_asked_for_is_no_failure(bench, lines, lacking):
    may_fail = CampaignSpec(name="a", command=["a"]).may_fail
    assert await bench.lacks(SCRIPT, f"{lines}; echo", ">", "x", may_fail=may_fail) == lacking


@known("journal/bugs/subshell-failure-passes-as-an-answer.md")
async def test_a_subshell_that_gives_up_after_a_count_has_failed(bench):
    lines = 'echo "$(grep -c absent {input} || exit 1; cat {input})"'
    assert await bench.lacks(SCRIPT, lines, ">", "x", may_fail=[])


async def test_an_untraced_script_is_judged_by_its_own_status(bench):
    assert await bench.run(SCRIPT, "cat absent || echo", ">", "x", trace_processes=False)


async def test_one_line_covers_failures_of_every_role_and_leaves_out_subshells(bench):
    lines = "x=$(ls absent; exit) || x=$(ls absent; exit) || :; cat absent | sort; rm absent & wait"
    command = "bash", "-c", f"{lines}; echo", ">", "x"
    assert await bench.lacks(*command) == ["cat:1", "rm:1", "ls:2x2"]
    assert await bench.run(*command, may_fail=await bench.lacks(*command))


async def test_one_line_covers_failures_of_very_many_kinds(bench):
    lines = "for n in {1..200}; do (exit $n) || sh -c 'exit $0' $n || :; done; echo"
    entries = await bench.lacks("bash", "-c", lines, ">", "x")
    assert sum(excuses.parse(entries).values()) == 400
    assert msgspec.convert([*MAY_FAIL, *entries], Excuses)
    assert await bench.run("bash", "-c", lines, ">", "x", may_fail=entries)


async def test_a_caller_of_map_gets_the_line_as_an_argument(bench):
    why = await bench.fail(SCRIPT, "cat absent || echo", ">", "x", may_fail=[])
    told = excuses.as_argument(why.log_tail)
    assert told.endswith('argument:\n  may_fail=["cat:1x1"]') and "amend" not in told
