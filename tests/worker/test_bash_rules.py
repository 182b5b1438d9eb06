"""Failures that Bash lets pass, what the manual advises, and the sound lines that look the same."""

import os
import shutil
import subprocess

import pytest

from carousel.protocol.shell import SCRIPT
from carousel.worker.job import NoResult
from tests.support.expected_failures import known

OCTAL = "printf 'echo $((08))\\necho\\n' > s; "
LOOP = "while read -r run; do :; done < absent"
CATCHES_CRASH = """
#include <setjmp.h>
#include <signal.h>
sigjmp_buf prompt;
void back(int number) { siglongjmp(prompt, 1); }
int main(void) { signal(SIGSEGV, back); if (!sigsetjmp(prompt, 1)) *(volatile int *)8 = 1; }
"""
needs_tcsh = pytest.mark.skipif(not shutil.which("tcsh"), reason="tcsh is not installed")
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
        "{ seq 500000; echo > {output}/o; } | head -n 1",
        "( flock 9; seq 500000; echo >&9 ) 9> {output}/o | head -n 1",
        "echo 'f() { set +'e'; }' > s; source ./s; eval :; f; zcat {input}",
        'python3 -c \'import os, subprocess as s; p = s.Popen(["false"]);'
        " os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOWAIT)'",
        "main() { zcat {input}; echo; }; main || exit 1",
        "echo 'trap : E'RR'; f() { set +'e'; }' > s; source ./s; f; zcat {input}",
        "echo 'f() { set +'e'; }; g() { false; :; }' > s; source ./s; f; g",
        "echo 'f() { set +'e'; }' > s; source ./s; f; zcat {input} # it's no set +e",
        OCTAL + "source ./s",
        OCTAL + 'eval "$(cat s)"',
    ],
)
async def test_a_script_stops_at_any_failure(bench, lines):
    assert not await commits(bench, lines)


@needs_tcsh
@known("sound scripts of tcsh look the same")
@pytest.mark.parametrize("lines", ["cat absent | sort; echo done", "cat absent & wait"])
async def test_a_failed_stage_of_tcsh_fails_the_attempt(bench, lines):
    assert not await commits(bench, f"tcsh -fc '{lines}'")


@needs_tcsh
@pytest.mark.parametrize("lines", ["cat {input} optional | sort; echo", "cat absent | cat || echo"])
async def test_a_sound_script_of_tcsh_that_looks_the_same_commits(bench, lines):
    assert await commits(bench, f"tcsh -fc '{lines}'")


@known("a program that probes its memory does the same")
async def test_a_program_that_catches_its_own_crash_fails_the_attempt(bench, tmp_path):
    build = "gcc", "-x", "c", "-", "-o", tmp_path / "prompt"
    subprocess.run(build, input=CATCHES_CRASH, text=True, check=True)
    assert not await commits(bench, f"{tmp_path}/prompt")


@needs_old_bash
@pytest.mark.parametrize(
    "lines",
    [
        LOOP,
        "{ :; } < <(echo $(:)) > absent/o",
        f"cat <<E\nit's\nE\n{LOOP} # it's",
        f": | {{ {LOOP}; :; }}",
        "{ :; }>absent/o",
        f'x="$({LOOP}; :)"',
        "if :; then :\nfi \\\n 2>&1 < absent",
        "{\n:\n} &>> absent/o",
    ],
)
async def test_an_old_bash_is_not_given_a_script_in_which_it_would_go_on(bench, old_env, lines):
    why = await bench.fail(SCRIPT, f"{lines}\necho", ">", "x", env=old_env)
    assert why.outcome == "worker" and "Bash 5.1" in why.log_tail


@needs_old_bash
async def test_it_runs_others_and_stops_at_what_the_refusal_advises(bench, old_env):
    lines = "cat {input} > o; echo ${HOME} done >> o; while read -r x; do :; done < <(cat o)"
    assert await commits(bench, lines + "; exec 3< o; { :; } <&3", env=old_env)
    assert (await bench.fail(SCRIPT, "exec 3< no; { :; } <&3", env=old_env)).cause == "exit 1"


@needs_old_bash
@pytest.mark.parametrize(
    "lines",
    [
        "echo '{f(x)}</td>' ${N:-$(nproc)} > o; awk '{ print; }' o > p",
        "{ cat; } < <(\necho\n)",
        "echo |\n while read -r x; do if :; then :; fi; done > o",
    ],
)
async def test_it_runs_what_only_looks_like_that(bench, old_env, lines):
    assert await commits(bench, lines, env=old_env)


@needs_old_bash
@known("only the script's own lines are searched")
async def test_an_old_bash_stops_in_a_sourced_file(bench, old_env, tmp_path):
    (tmp_path / "s").write_text(f"{LOOP}\necho")
    assert not await commits(bench, f"source {tmp_path}/s", env=old_env)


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


@pytest.mark.parametrize(
    "lines",
    [
        "md5sum {input} > sum; echo > {input}; md5sum -c sum > {output}/report && : > {output}/ok",
        'echo "$(cat {input} optional)" > {output}/all',
        "printf 'echo rate $((9 / 0)) >&2\\necho' > s; source ./s",
        "main() { rm absent; echo; }; main || exit 1",
        "echo 'f() { set +'e'; }; g() { which absent; set -e; }' > s; source ./s; f; g",
        "{ seq 500000; : ; } | head -n 1",
        "(trap 'rm t' EXIT; echo > t; seq 500000; cat t) | head -n 1",
    ],
)
async def test_the_twin_of_a_failure_that_passes_has_a_whole_output_and_commits(bench, lines):
    """The journal has these pairs. A rule that fails the faulty one must spare its twin."""
    assert await commits(bench, lines)
