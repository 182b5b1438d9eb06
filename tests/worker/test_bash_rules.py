"""Failures that Bash lets pass, what the manual advises, and the sound lines that look the same."""

import gzip
import os
import shutil

import pytest

from carousel.protocol.shell import SCRIPT
from carousel.worker import resuming
from carousel.worker.outcomes import NoResult

OCTAL = "printf 'echo $((08))\\necho\\n' > s; "
LOOP = "while read -r run; do :; done < absent"
on_x86 = pytest.mark.skipif(not resuming.WORKS_HERE, reason="the breakpoint needs x86-64")
needs_tcsh = pytest.mark.skipif(not shutil.which("tcsh"), reason="tcsh is not installed")
needs_old_bash = pytest.mark.skipif("OLD_BASH" not in os.environ, reason="set OLD_BASH to a 4.4")


async def commits(bench, lines, **fields):
    """Say whether it does, once the statuses that it handles are excused."""
    try:
        return bool(await bench.run_excused(SCRIPT, f"{lines}\necho", ">", "x", **fields))
    except NoResult:
        return False


@pytest.fixture
def old_env(tmp_path):
    (folder := tmp_path / "bin").mkdir()
    (folder / "bash").symlink_to(shutil.which(os.environ["OLD_BASH"]))
    return {"PATH": f"{folder}:{os.defpath}"}


@pytest.mark.parametrize(
    "lines",
    [
        "(trap 'rm t' EXIT; echo > t; seq 500000; mv t {output}) | head -n 1",
        "{ seq 500000; echo > {output}/o; } | head -n 1",
        "seq 500000 | sed 'w {output}/o' | head -n 1",
        "( process tree 9; seq 500000; echo >&9 ) 9> {output}/o | head -n 1",
    ],
)
async def test_a_stage_that_head_ends_before_its_first_file_fails(bench, lines):
    assert not await commits(bench, lines)


@pytest.mark.parametrize(
    "lines",
    [
        "zcat {input} > o && cksum o",
        'echo "$(zcat {input})"',
        'sort <<< "$(zcat {input})"',
        "for x in $(zcat {input}); do :; done",
        "export x=$(zcat {input})",
        "echo 'f() { set +'e'; }' > s; source ./s; eval :; f; zcat {input}",
        'python3 -c \'import os, subprocess as s, sys; p = s.Popen(["zcat", sys.argv[1]]);'
        " os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOWAIT)' {input}",
        "main() { zcat {input}; echo; }; main || exit 1",
        "echo 'trap : E'RR'; f() { set +'e'; }' > s; source ./s; f; zcat {input}",
        "echo 'f() { set +'e'; }; g() { zcat $1; :; }' > s; source ./s; f; g {input}",
        "echo 'f() { set +'e'; }' > s; source ./s; f; zcat {input} # it's no set +e",
        pytest.param("tcsh -fc 'zcat | sort; echo done' < {input}", marks=needs_tcsh),
        pytest.param("tcsh -fc 'zcat < $CAROUSEL_INPUT & wait'", marks=needs_tcsh),
    ],
)
async def test_a_failure_after_which_a_script_goes_on_fails_the_attempt(bench, lines):
    command = SCRIPT, f"which absent || :; {lines}\necho", ">", "x"
    bench.content = gzip.compress(b"data")
    assert await bench.run(*command, may_fail=(harmless := await bench.lacks(*command)))
    bench.content = bench.content[:-9]
    assert "gzip:1x1" in await bench.lacks(*command, may_fail=harmless)


async def test_a_builtin_that_fails_with_no_dash_e_is_not_seen(bench):
    """The manual states this limit. The last test here has a sound line that looks the same."""
    lines = "echo 'f() { set +'e'; }; g() { false; :; }' > s; source ./s; f; g"
    assert await bench.run(SCRIPT, f"{lines}\necho", ">", "x")


async def assert_skips(bench, lines, **fields):
    why = await bench.fail(SCRIPT, f"{lines}\necho", ">", "x", **fields)
    assert "skipped a command" in why.cause and "skipped:1" in why.log_tail
    assert await commits(bench, lines, may_fail=["skipped:1"], **fields)


@on_x86
@pytest.mark.parametrize(
    "lines",
    [
        "source ./s",
        'eval "$(cat s)"',
        "bash -e s",
        "source ./s; seq 100000 >&2",
        "source ./s 2> log",
        "bash s 2>&-",
        "chmod +x s; ./s",  # with no #!, a fork of Bash runs it
        'echo "$(source ./s)"',
        "bash -c 'trap \"source ./s; exit 0\" EXIT; exit 0'",
        "python3 -c 'import os; os.system(\"bash s\")'",
    ],
)
async def test_a_command_that_bash_skips_fails_the_attempt_wherever_it_is(bench, lines):
    await assert_skips(bench, OCTAL + lines)


@on_x86
@pytest.mark.parametrize("is_old", [False, pytest.param(True, marks=needs_old_bash)])
@pytest.mark.parametrize(
    "line",
    [
        "echo ${x.root}",
        "n=$(echo 0; echo 0); echo $((n + 1))",
        "declare -i n; n=1/0",
        "a=(1); a[-5]=1",
        "x=a.b; echo ${!x}",
        "x=abc; echo ${x:1:-5}",
        "readonly r=1; r=2",
        "shopt -s failglob; echo absent*",
        "shift 1 2",
        "FUNCNEST=3; f() { f; }; f",
    ],
)
async def test_so_does_every_kind_of_error_after_which_bash_skips(bench, request, line, is_old):
    env = request.getfixturevalue("old_env") if is_old else {}
    lines = f"cat > s <<'E'\n{line}; : > rest\n: > next\nE\nbash s; test ! -e rest -a -e next"
    await assert_skips(bench, lines, env=env)


@needs_tcsh
@pytest.mark.parametrize("lines", ["cat {input} optional | sort; echo", "cat absent | cat || echo"])
async def test_a_sound_script_of_tcsh_that_looks_the_same_commits(bench, lines):
    assert await commits(bench, f"tcsh -fc '{lines}'")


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
async def test_an_old_bash_goes_on_in_a_sourced_file(bench, old_env, tmp_path):
    """The manual states this limit: no process fails."""
    (tmp_path / "s").write_text(f"{LOOP}\necho")
    assert await commits(bench, f"source {tmp_path}/s", env=old_env)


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
        "((08)) || let 08 || [[ 08 -eq 1 ]] || true",
        "echo 's: line 1: 08: value too great for base (error token is \"08\")' >&2",
        "trap ': > got' TRAP; kill -TRAP $$; (trap 'exit 0' EXIT; eval exit); test -e got",
    ],
)
async def test_a_sound_line_that_looks_the_same_commits(bench, lines):
    assert await commits(bench, lines)


@pytest.mark.parametrize(
    "lines",
    [
        "md5sum {input} > sum; echo > {input}; md5sum -c sum > {output}/report && : > {output}/ok",
        'echo "$(cat {input} optional)" > {output}/all',
        "main() { rm absent; echo; }; main || exit 1",
        "echo 'f() { set +'e'; }; g() { which absent; set -e; }' > s; source ./s; f; g",
    ],
)
async def test_the_twin_of_a_failure_that_passes_has_a_whole_output_and_commits(bench, lines):
    """The journal has these pairs. A rule that fails the faulty one must spare its twin."""
    assert await commits(bench, lines)
