"""A stage that breaks off fails the attempt, wherever its script is. Sound idioms do not."""

import gzip
import os
import random
import shutil
import signal
import sys

import pytest

from carousel.protocol import template
from carousel.worker import pipelines, tracer
from carousel.worker.job import NoResult

LINES = random.Random(1).randbytes(100_000).hex("\n", 20).encode()
CUT = gzip.compress(LINES)[:50_000]
SHELLS = ["sh", "bash"]
# Lasts until the shell has reaped its last job. A job that outlives the script is judged otherwise.
REAPED = "tail --pid=$! -s 0.01 -f /dev/null"
BROKEN = [
    "zcat $IN | sort",
    "cat $IN | gunzip | sort",
    "zcat $IN 2>/dev/null | sort",
    "zcat $IN 2>&1 | tee log",
    "zcat $IN | while read -r line; do :; done",
    'echo "$(zcat $IN | wc -l)"',
    "n=$(cat absent | wc -l)",
    "n=$(for f in $IN; do zcat $f; done | wc -l)",
    "for f in $IN; do zcat $f; done | sort",
    "{ grep -q absent $IN; zcat $IN; } | sort",
    "echo $IN | xargs zcat | sort",
    "(echo half; exit 1) | cat",
    "(exit 3) | cat",
    "main() { echo half; [ -s absent ] || return 1; }; main 2>&1 | tee log",
    "no-such-program | gzip",
    "grep x absent | wc -l",
    "zcat $IN | grep absent || true",
    "cat absent | grep x | wc -l",
    "zcat $IN | sort & wait",
    "{ yes | head -n 1; zcat $IN; } | sort",
    "echo 'echo half; exit 1' > s; sh s | sort",
    "{ echo half; grep -q absent $IN || exit 3; } 2>&1 | tee log",
    "{ echo half; grep x absent || exit 1; } | sort",
    "for f in $IN; do zcat $f | grep absent; done | sort",
    "echo $IN /dev/null | xargs -n1 sh -c 'zcat -f $0 | grep absent' | sort",
    "{ cat absent 2>&1 | cat; } | { sleep 0.1; cat; }",
    "exec <&-; zcat $IN | sort",
    "exec <&-; zcat $IN | cat | sort",
    "timeout --preserve-status 0.2 sleep 60 | sort",
    "timeout -s KILL 0.2 sleep 60 | sort",
    "sh -c 'trap : USR1; kill -USR1 $$ & wait; wait; exit 3' | sort",
    "printf '# sh has no pipefail\\nzcat $IN | sort' > s; sh s",
    "sh -e <<'EOF'\nzcat $IN | sort\nEOF",
    '"$PYTHON" -c "import os; os.system(\'zcat $IN | sort\')"',
    '"$PYTHON" -c "import os; r, w = os.pipe(); os.close(r); os.write(w, bytes(1))" | cat',
    "( zcat $IN > o; rc=$?; rm -f tmp; exit $rc ) 2>&1 | tee log",
    "set -e; main() { trap 'rm -f tmp' EXIT; zcat $IN > o; }; main 2>&1 | tee log",
    "echo 'die() { echo $(date); ex''it 1; }' > s; . ./s; { zcat $IN > o || die; } | tee log",
    "echo 'trap \"rm tmp 2>/dev/null\" EXIT; zcat $IN > o || exit 1' > s; sh s | tee log",
    "dash -c '(set -o pipefail) 2>/dev/null && set -o pipefail; zcat $IN | sort; true'",
    "set -e # and not -o pipefail\nzcat $IN | sort",
    "bash -c 'set +o pipefail; zcat $IN | sort'",
    "echo 'zcat $IN | sort' > no-pipefail; bash no-pipefail",
    "cat absent | head -n 1",
    "{ sh -c 'seq 1000; exit 2' || { rm -f tmp; exit 1; }; } | cat && true",
    "zcat $IN 2>&1 | grep -v -e -quiet",
    "zcat $IN 2>&1 | grep -ve -warm",
]
SOUND = [
    "seq 1000000 | head -n 1",
    "\"$PYTHON\" -c 'while True: print(1)' | head -n 1",
    "echo /dev/zero | xargs cat | head -c 1",
    "grep absent /dev/null | wc -l",
    "grep -c absent /dev/null | cat",
    "zgrep absent /dev/null | cat",
    "echo a > a; for f in a /dev/null; do grep a $f; done | sort",
    "echo /dev/null | xargs grep -c absent | sort",
    "echo a | diff - /dev/null | wc -l",
    "if command -v absent | grep -q x; then exit 1; fi",
    "if ls absent 2>/dev/null | grep -q x; then exit 1; fi",
    "x=$(no-such-program 2>/dev/null | head -n 1)",
    "x=$(no-such-program --version 2>&1 | head -n 1)",
    "x=$(cat absent || true); x=$(cat absent) || x=$(zcat $IN) || true",
    "echo a | cat absent || true",
    "bash -c 'x=$(type -p absent cat | head -n 1)'",
    "x=$(for n in 1 2; do [ $n = 1 ] && echo $n; done | sort)",
    "if no-such-program | sort | grep -q x; then exit 1; fi",
    "cat absent | gunzip || echo another way",
    "{ zcat $IN || true; } | sort",
    "{ cat absent; echo; } | cat",
    "{ x=$(cat absent >&2) || true; } 2>&1 | cat",
    "CAROUSEL_PIPEFAIL=0 sh -c 'zcat $IN | sort'",
    "bash -o pipefail -c 'zcat $IN | sort || echo handled'",
    "bash -c 'zcat $IN | sort; echo ${PIPESTATUS[0]}'",
    "echo 'set -o pipefail; (cd /; zcat $IN | sort) || true' > s; bash s; bash < s",
    "bash -c 'cat absent > >(cat) || true; exec > >(cat); cat absent || true'",
    "bash -c 'sort <(grep absent /dev/null) <(sleep 0.1); head -n 1 <(yes); true'",
    '"$PYTHON" -c "$CHECKS_FOR_ITSELF"',
    # The first stage of the loop's pipeline ends after the last, and then before it.
    "for n in 1 2; do { echo 1; exec >&-; sleep 0.1; } | grep $n; done | sort",
    "for n in 1 2; do echo 1 | { sleep 0.1; grep $n; }; done | sort",
    "for f in absent /dev/null; do cat $f || continue; echo; grep x $f; done | sort",
    "seq 2 | while read -r n; do [ $n = 1 ] && echo $n; done | sort",
    "for f in $IN absent; do [ -f $f ] && cat $f; done | gzip",
    "cd . || exit 1; for n in 1 2; do [ $n = 1 ] && { echo; echo; }; done | sort",
    "cd . || exit 1; for n in 1 2; do echo 1 | grep $n; done | sort",
    "cd . || exit 1; x=$({ echo; [ a = b ]; } | sort)",
    "seq 2 | xargs -n1 sh -c 'echo 1 | grep $0' | sort",
    "seq 2 | xargs -n1 sh -c 'echo; [ $0 = 1 ] && echo' | sort",
    "echo 'echo 1 | grep 2' > s; timeout 60 sh s | sort",
    "x=$( (cd /; cat absent 2>&1 | head -n 1); true)",
    '"$PYTHON" -c "import os; os.popen(\'cat absent 2>&1 | head -n 1\').read()"',
    "bash -eo pipefail -c 'cat <(echo 1 | grep 2 | sort; exit) <(ls absent 2>/dev/null | sort)'",
    'bash -eo pipefail -c \'cat <("$PYTHON" -c "while True: print(1)" | head -n 2)\'',
    "exec <&-; x=$(cat absent) || true; cat /dev/null",
    # The tool ends before its reader, and then after it.
    "sh -c 'seq 1000; exit 2' 2>&1 | (sleep 0.1; exec head -n 1)",
    "sh -c 'seq 1000; sleep 0.1; echo; exit 2' 2>&1 | head -n 1",
    "if sh -c 'seq 1000; exit 2' 2>&1 | (sleep 0.1; exec grep -q 1); then :; fi",
    "echo 'for d in / /no; do [ -d $d ]'' && echo; done | sort' > s; . ./s || exit 1",
    "ok() { [ $1 = 1 ] || return 1; }; for n in 1 2; do ok $n && echo; done | sort",
    "cd . || exit 1; for d in / /no; do [ -d $d ] \\\n && echo; done | sort",
    "bash -c 'cd . || exit 1; n=0; for f in a; do echo; ((n++)); done | sort'",
    "echo 'no-such-program --version 2>&1 | sed 1q' > s; v=$(sh s)",
    "t=$(tty | sed s,/dev/,,)",
    "cat absent & sleep 0.2; wait $! || true",
    "{ cat absent || true; } & sleep 0.2",
    "sleep 60 & kill $!; sleep 0.2",
    "true & trap '' INT QUIT; cat absent || true",
    "(trap 'rm -f t' EXIT; cat absent || true; x=$(cat absent); cat absent; true) & sleep 0.3",
    "bash -c 'cat absent 2> >(grep -v absent >&2) || true'",
    "main() { no-such-program || echo none; ls; [ a = b ] && ls; }; main 2>&1 | tee log",
    "main() { ls absent || echo none; ls; [ a = b ] && ls; }; main 2>&1 | tee log",
    "{ cat absent || true; timeout 60 grep x /dev/null; } | sort",
    "{ zcat $IN || true; echo /dev/null | xargs grep x; } | sort",
    "{ cat absent || true; echo a | { read -r head; grep x; }; } | sort",
    "bash -c 'echo \"Job #1\"; set -o pipefail; zcat $IN | sort || echo handled'",
    f"grep absent /dev/null & {REAPED}; ls",
    f"[ -f core ] && gzip core & {REAPED}; ls",
    f"(for n in 1 2; do grep x absent 2>/dev/null; done) & {REAPED}; ls",
    "(sh -c 'echo $$ > p; exec sleep 60' && kill $$) & "
    f"until [ -s p ]; do sleep 0.1; done; kill $(cat p); {REAPED}; ls",
    f"timeout 0.1 sleep 60 & {REAPED}; ls",
    f"timeout -s KILL --foreground 0.1 sleep 60 & {REAPED}; ls",
    f"timeout --preserve-status 0.1 sleep 60 & {REAPED}; ls",
    f"timeout --preserve-status 0.3 sh -c 'trap \"exit 255\" TERM; ls; sleep 60' & {REAPED}; ls",
    f"timeout 60 timeout --preserve-status 0.1 sleep 60 & {REAPED}; ls",
    f"timeout 60 no-such-program 2>/dev/null & {REAPED}; ls",
    f"timeout 60 bash -c 'no-such-program 2>/dev/null; exit' & {REAPED}; ls",
    "echo 'cat absent || true; n=$(echo | grep -c x)' > s; bash s | cat",
]
CHECKS_FOR_ITSELF = """
import os, subprocess as s
first = s.Popen(["zcat", os.environ["IN"]], stdout=s.PIPE)
s.run(["sort"], stdin=first.stdout)
assert first.wait() == s.run(first.args, capture_output=True).returncode == 1
"""


@pytest.fixture
def env(tmp_path):
    (cut := tmp_path / "cut.gz").write_bytes(CUT)
    return {"IN": str(cut), "PYTHON": sys.executable, "CHECKS_FOR_ITSELF": CHECKS_FOR_ITSELF}


@pytest.mark.parametrize("shell", SHELLS)
@pytest.mark.parametrize("script", BROKEN)
async def test_a_stage_that_breaks_off_fails_the_attempt(bench, env, shell, script):
    command = [shell, "-c", f"{script}\necho", ">", "x"]
    assert template.check(command, []) is None
    why = await bench.fail(*command, env=env)
    assert why.outcome == "failed" and why.cause.endswith("in a pipeline")
    assert "|| true" in why.log_tail and "CAROUSEL_PIPEFAIL" in why.log_tail


@pytest.mark.parametrize("shell", SHELLS)
@pytest.mark.parametrize("script", SOUND)
async def test_a_sound_script_is_accepted_and_commits(bench, env, shell, script):
    command = [shell, "-c", f"{script}\necho", ">", "x"]
    assert template.check(command, []) is None
    assert await bench.run(*command, env=env)


@pytest.mark.parametrize(
    "script",
    [
        "sort <(zcat $IN)",
        "sort <(zcat $IN); echo",
        "cat <(zcat $IN | sort); echo",
        "sort < <(zcat $IN); echo",
        "while read -r line; do :; done < <(zcat $IN); echo",
        "echo 'zcat $IN | sort' > s; bash s",
    ],
)
async def test_pipefail_does_not_excuse_what_it_does_not_cover(bench, env, script):
    why = await bench.fail("bash", "-eo", "pipefail", "-c", script, ">", "x", env=env)
    assert why.cause.startswith("exit 1 in")


async def test_a_helper_that_only_inherits_a_pipe_must_be_waited_for(bench):
    job = "import os; os.spawnlp(os.P_NOWAIT, 'cat', 'cat', 'absent')"
    job += "; os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOWAIT); print()"
    command = "bash", "-eo", "pipefail", "-c", '"$0" -c "$1" | tee log', sys.executable, job
    assert (await bench.fail(*command, ">", "x")).cause == "exit 1 in the background"


@pytest.mark.parametrize("shell", SHELLS)
@pytest.mark.parametrize(
    "job",
    ["zcat $IN > f", "(zcat $IN; exit) > f", "timeout 60 zcat $IN > f", ": --wait; zcat $IN > f"],
)
async def test_a_job_that_its_shell_merely_reaps_was_not_waited_for(bench, env, shell, job):
    script = f"mkfifo f; {job} & sort f; {REAPED}; true"
    why = await bench.fail(shell, "-ec", script, ">", "x", env=env)
    assert why.cause == "exit 1 in the background" and "|| true" in why.log_tail


@pytest.mark.parametrize("shell", SHELLS)
@pytest.mark.parametrize(
    ("job", "status"),
    [("60 sh -c 'echo half; exit 255'", 255), ("60 no-such-program", 127), ("soon ls", 125)],
)
async def test_a_job_under_timeout_is_excused_only_if_it_runs_out(bench, shell, job, status):
    script = f"mkfifo f; timeout {job} > f & sort f; {REAPED}; echo"
    why = await bench.fail(shell, "-c", script, ">", "x")
    assert why.cause == f"exit {status} in the background"


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="journal/bugs/failed-job-under-timeout.md"
)
@pytest.mark.parametrize("status", [124, 130])
async def test_a_program_that_exits_as_timeout_would_has_not_run_out(bench, status):
    script = f"mkfifo f; timeout 60 sh -c 'echo half; exit {status}' > f & sort f; {REAPED}; echo"
    await bench.fail("sh", "-c", script, ">", "x")


@pytest.mark.parametrize(
    "script", ["tee >(gunzip > o) < $IN", "yes > >(sleep 0.1; exec <&-; sleep 0.1; cat absent)"]
)
async def test_nor_was_the_reader_of_a_substitution(bench, env, script):
    command = "bash", "-o", "pipefail", "-c", f"{script}; sleep 0.5; echo", ">", "x"
    assert (await bench.fail(*command, env=env)).cause == "exit 1 in the background"


async def test_the_failure_names_the_program_within_a_stage(bench, env):
    why = await bench.fail("sh", "-c", "{ cat absent; exit 3; } | sort", ">", "x", env=env)
    assert "cat failed" in why.log_tail


async def test_a_probe_may_be_started_by_any_thread(bench):
    probe = "subprocess.check_output('no-such-program 2>&1 | sed 1q', shell=True)"
    script = f"import subprocess, threading; threading.Thread(target=lambda: print([{probe}"
    script += " for _ in range(60)])).start()"
    assert await bench.run(sys.executable, "-c", script, ">", "x")


async def test_a_campaign_can_leave_pipelines_to_its_scripts(bench, env):
    env["CAROUSEL_PIPEFAIL"] = "0"
    assert await bench.run("sh", "-c", "zcat $IN | sort", ">", "x", env=env)


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="journal/bugs/dropped-status-unseen.md"
)
@pytest.mark.parametrize(
    ("script", "trace"),
    [
        ("zcat $IN | sort", False),
        ("zcat absent 2>/dev/null | gzip", True),
        ("([ -d . ] && echo half; exit 1) | cat", True),
        ("sh -c 'grep -q absent $IN || { echo bad; exit 1; }' | sort", True),
        ("for f in a; do echo half; [ -s $f ] || exit 1; done | cat", True),
        ("zcat $IN 2>&1 | head -n 1000000", True),
        ("mkfifo f; zcat $IN > f & sort f; sleep 0.3; wait", True),
        ('"$PYTHON" -c "${CHECKS_FOR_ITSELF%assert*}"; echo', True),
        ("bash -o pipefail -c 'zcat $IN | sort; echo'", True),
        ("{ ls absent || { rm -f tmp; exit 1; }; } | cat && echo", True),
        ("zcat $IN | { cat; exit 2; }; echo", True),
        (f"echo please wait; mkfifo f; zcat $IN > f & sort f; {REAPED}; true", True),
        (f"bash -c 'g() {{ zcat $IN; }}; mkfifo f; g > f & sort f; {REAPED}; true'", True),
        (f"timeout 0.1 sleep 60 & {REAPED}; echo", True),
        ("echo 'zcat $IN; rc=$?; n=$(echo | grep -c x); exit $rc' > s; bash s | cat", True),
    ],
)
async def test_every_dropped_failure_is_seen(bench, env, script, trace):
    await bench.fail("sh", "-c", script, ">", "x", env=env, trace_processes=trace)


def unseen(*values):
    reason = "journal/bugs/cut-output-commits.md"
    return pytest.param(
        *values, marks=pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason)
    )


@pytest.mark.parametrize(
    ("shell", "job"),
    [
        ("bash", "zcat $IN"),
        ("bash", "zcat absent"),
        unseen("zsh", "zcat $IN"),
        unseen("bash", "zcat absent 2>/dev/null"),
    ],
)
async def test_a_failed_job_is_seen_in_any_shell_however_quiet(bench, env, shell, job):
    if not shutil.which(shell):
        pytest.skip(f"{shell} is not installed")
    script = f"mkfifo f; {job} > f & sort f; echo; {REAPED}; true"
    why = await bench.fail(shell, "-c", script, ">", "x", env=env)
    assert why.cause == "exit 1 in the background"


@pytest.mark.xfail(strict=True, raises=NoResult, reason="journal/bugs/sound-idioms-now-fail.md")
async def test_a_script_file_may_end_on_a_false_test(bench):
    assert await bench.run("sh", "-c", "echo 'echo; [ a = b ] && echo' > s; sh s | cat", ">", "x")


@pytest.mark.xfail(strict=True, raises=NoResult, reason="journal/bugs/sound-scripts-fail.md")
@pytest.mark.parametrize(
    "script",
    [
        "echo 'set -o' pipe''fail > s; . ./s; zcat $IN | sort || echo another way",
        "touch run_{1..200}.root; ls *.root *.hist 2>/dev/null | sort",
        "printf 'all:\\n\\t-ls *.tmp | xargs -r rm\\n' > Makefile; make",
        "for f in absent /dev/null; do cat $f || continue; [ -s $f ] && echo; done | sort; echo",
        "{ seq 2; exit 3; } | (sleep 0.2; exec head -n 1)",
        "main() { cat absent || true; ls; [ a = b ] && ls; }; main 2>&1 | tee log; echo",
        "echo 'trap \"rm -f t\" EXIT; grep -c x /dev/null' > s; sh s | cat",
    ],
)
async def test_no_harmless_failure_counts(bench, env, script):
    assert await bench.run("bash", "-c", script, ">", "x", env=env)


def test_a_middle_stage_may_end_before_the_last_has_begun(monkeypatch):
    """As in `cat absent | grep x | wc -l`. Each stage's pipe is named after its process."""
    monkeypatch.setattr(pipelines, "_link", lambda _, descriptor: f"pipe:{descriptor}")
    monkeypatch.setattr(
        pipelines, "_pipe_ends", lambda pid: ({f"pipe:{pid}": 3}, {f"pipe:{pid}": 4})
    )
    monkeypatch.setattr(pipelines, "written_bytes", {11: 40, 12: 0}.get)
    watch = pipelines.Pipelines(10)
    watch._processes[10].shell = True
    for pid, name in ((11, "cat"), (12, "grep")):
        watch.born(pid, 10)
        watch._processes[pid].shell = False
        watch.redirects(pid, pid - 1, 0)
        watch.fails(pid, 1, name, excused=False)
        watch.ended(pid, 1)
    watch.born(13, 10)
    watch.redirects(13, 12, 0)
    watch.ended(13, 0)
    assert watch.failure() == (1, "cat")


def test_a_fork_may_be_reported_after_the_child_has_ended(monkeypatch):
    parent, child = os.getppid(), os.getpid()

    def ptrace(request, _thread, _address, data):
        if request == tracer.PTRACE_GETEVENTMSG:
            data._obj.value = child

    monkeypatch.setattr(tracer._libc, "ptrace", ptrace)
    watch = tracer.Tracer(parent)
    for status in (1, 2):  # the second time, its id is in use again
        watch.stopped(child, tracer.EVENT_STOP << 8 | signal.SIGTRAP)
        assert child not in watch._ended
        watch.exits(child, status)
        watch.ended(child, status)
        watch.stopped(parent, tracer.EVENT_FORK << 8 | signal.SIGTRAP)
        assert [x.status for x in watch.pipelines._processes[parent].last_command] == [status]
        assert child in watch._ended and child not in watch._live


@pytest.mark.parametrize("program", ["cat", "grep"])
def test_subshells_may_be_nested_deeply(program):
    chain = [pipelines._Process(None, "")]
    for _ in range(sys.getrecursionlimit()):
        shell = chain[-1]
        shell.shell, shell.status = True, 1
        chain.append(child := pipelines._Process(shell, ""))
        shell.last_command = shell.suspects = [child]
    child.shell, child.status, child.name, child.excused = False, 1, program, program == "grep"
    assert chain[0].said_no() == (program == "grep")
    assert chain[0].culprit() is (None if program == "grep" else child)
