"""`carousel worker` as a process, with real storage nodes, and the signals of a batch system."""

import ctypes
import hashlib
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from carousel.net import security
from carousel.protocol.worker import Verdicts
from carousel.worker import hiding, strays
from carousel.worker.command import CommandRunner
from carousel.worker.proc import children_of
from tests.support.bench import AS_ROOT, AS_USER, needs_namespaces
from tests.support.payloads import alive
from tests.support.pilot import CONTENT
from tests.support.sites import until

WITHOUT_NAMESPACES = [*AS_ROOT, "setpriv", "--bounding-set=-sys_admin"]
# Runs a command on a machine whose filter refuses ptrace (101 on x86-64).
FORBIDDING = """
import os, sys
from carousel.worker import seccomp
seccomp.install(seccomp.program((101, (), 0x5_0001)))
os.execv(sys.argv[1], sys.argv[1:])
"""
on_x86 = pytest.mark.skipif(os.uname().machine != "x86_64", reason="it names a call by number")
CRASHES = "sh -c 'echo half; kill -SEGV $$' | cat"
needs_landlock = pytest.mark.skipif(
    ctypes.CDLL(None).syscall(hiding.CREATE_RULESET, None, ctypes.c_long(0), 1) < 2,
    reason="this machine has no Landlock",
)
# Prints what each way to a file gives. $0 is the secrets' folder, $1 the worker's id.
PRYING = """
    look() { cat "$0/worker.token" "$0/ca.key" "$0/../elsewhere"; }
    look; umount "$0"; mv "$0" "$0.moved"; look
    unshare -Urm sh -c 'umount "$0"; mount --bind "$0/.." .; cat "$0"/* "$PWD"/secrets/*' "$0"
    for pid in $1 $PPID; do
        cat "/proc/$pid/root$0/worker.token"; true < /proc/$pid/mem && echo memory
    done
    id -u
"""


async def test_a_large_output_is_streamed(pilot):
    def peak_bytes():
        status = Path(f"/proc/{pilot.process.pid}/status").read_text()
        return 1024 * int(status.partition("VmHWM:")[2].split()[0])

    before_bytes, count = peak_bytes(), 800
    pilot.assign("cat", *["{input}"] * count, ">", "big")
    [result] = await until(lambda: pilot.told("results") or pilot.told("ended"), 120)
    assert result.sha256 == hashlib.sha256(CONTENT * count).digest()
    assert len({receipt.node for receipt in result.receipts}) == 2
    assert peak_bytes() - before_bytes < result.size / 3


async def test_kill_9_of_the_whole_group_leaves_no_process_and_no_file(pilot):
    pids = await pilot.start_waiting_command()
    os.killpg(pilot.process.pid, signal.SIGKILL)
    await until(lambda: not any(map(alive, pids)))
    await until(lambda: not list((pilot.folder / "scratch").iterdir()))


async def kill_with_its_guards(pilot):
    """Stopped first, so that none of them can act on another's death."""
    [supervisor] = (pid for pid in children_of(pilot.process.pid) if os.getsid(pid) == pid)
    ours = [pilot.process.pid, supervisor, *children_of(supervisor)]
    handles = [os.pidfd_open(pid) for pid in ours]
    for number in (signal.SIGSTOP, signal.SIGKILL):
        for handle in reversed(handles):
            signal.pidfd_send_signal(handle, number)
    for handle in handles:
        os.close(handle)
    await until(lambda: not any(map(alive, ours)))


async def test_a_traced_daemon_dies_with_all_its_guards(pilot):
    pids = await pilot.start_waiting_command()
    await kill_with_its_guards(pilot)
    await until(lambda: not any(map(alive, pids)))


@needs_namespaces
@pytest.mark.parametrize("wrapper", [AS_USER, []], ids=["user", "as the tests run"])
async def test_a_command_dies_with_all_its_guards_and_its_daemon_at_the_next_start(
    pilot, site, monkeypatch
):
    main, daemon = await pilot.start_waiting_command(trace_processes=False)
    strays.sweep(strays.label(site.cluster.id))
    assert alive(main) and alive(daemon)

    await kill_with_its_guards(pilot)
    await until(lambda: not alive(main))
    monkeypatch.delattr(signal, "pidfd_send_signal", raising=False)  # as in conda-forge's Python
    strays.sweep(strays.label("another cluster"))
    assert alive(daemon)

    # A stranger may look just like one of ours.
    copied = Path(f"/proc/{daemon}/environ").read_bytes().split(b"\0")
    environment = dict(entry.split(b"=", 1) for entry in copied if entry)
    options = {"env": environment, "cwd": environment[b"PWD"], "stdin": subprocess.PIPE}
    with subprocess.Popen(["cat"], **options) as stranger:
        await CommandRunner(site.cluster.id, pilot.folder / "next", 0, {}).close()
        await until(lambda: not alive(daemon))
    assert stranger.returncode == 0


@needs_namespaces
@pytest.mark.parametrize(
    ("wrapper", "user"),
    [
        (AS_USER, 1000),
        (AS_ROOT, 0),
        ([], os.geteuid()),
        pytest.param(WITHOUT_NAMESPACES, 0, marks=needs_landlock),
    ],
)
async def test_a_command_finds_no_way_to_the_secrets(pilot, site, user):
    assert await pilot.output_of(PRYING, site.secrets, pilot.process.pid) == f"{user}\n"
    assert security.token(site, "worker")


@needs_namespaces
@pytest.mark.parametrize(
    "wrapper", [AS_ROOT, pytest.param(WITHOUT_NAMESPACES, marks=needs_landlock)]
)
async def test_a_command_that_cannot_see_the_secrets_does_all_else(pilot, site):
    script = (
        "mkdir a b && echo own > a/x && ln a/x b/y && mv a b && rm -r b/a && chmod 0 b/y && cat b/y"
    )
    script += (
        ' && echo piped | cat /dev/stdin && cat "$0" "$CAROUSEL_INPUT" > /dev/null && echo read'
    )
    found = await pilot.output_of(script, site.folder / "cluster.toml")
    assert found.split() == ["own", "piped", "read"]


@needs_namespaces
@pytest.mark.parametrize(
    "wrapper", [AS_USER, AS_ROOT, pytest.param(WITHOUT_NAMESPACES, marks=needs_landlock)]
)
@pytest.mark.parametrize("way", ["", "/proc/{}/root"])
async def test_a_secret_cannot_be_a_commands_standard_input(pilot, site, way):
    token = f"{way.format(pilot.process.pid)}{site.secrets}/worker.token"
    pilot.assign("cat", "<", token, ">", "x")
    await until(lambda: pilot.told("results") or pilot.told("ended"))
    assert [ended.outcome for ended in pilot.told("ended")] == ["failed"]


@needs_namespaces
def test_a_worker_that_cannot_hide_the_secrets_does_not_start(site, tmp_path):
    lacking = FORBIDDING.replace("101", str(hiding.CREATE_RULESET))
    command = [*WITHOUT_NAMESPACES, sys.executable, "-c", lacking, sys.executable, "-m"]
    command += ["carousel", "worker", "--cluster", site.folder, "--scratch", tmp_path / "scratch"]
    command += ["--idle-timeout", "1s"]
    said = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert said.returncode == 2 and "CAROUSEL_HIDE_SECRETS=0" in said.stderr
    assert not list((tmp_path / "scratch").iterdir())
    subprocess.run(
        command, env=os.environ | {"CAROUSEL_HIDE_SECRETS": "0"}, timeout=120, check=True
    )


@needs_namespaces
@pytest.mark.parametrize(("wrapper", "flags"), [(AS_USER, ["--no-hide-secrets"])])
async def test_commands_run_unhidden_if_the_worker_is_told_so(pilot, site):
    found = await pilot.output_of('cat "$0/worker.token"', site.secrets)
    assert found.strip() == security.token(site, "worker")


@on_x86
@pytest.mark.parametrize("wrapper", [[sys.executable, "-c", FORBIDDING]])
@pytest.mark.parametrize("trace", [True, False])
async def test_without_ptrace_a_traced_command_does_not_start_unasked(pilot, trace):
    mark = pilot.folder / "ran"
    pilot.assign("sh", "-c", f"touch {mark}; echo", ">", "x", trace_processes=trace)
    await until(lambda: pilot.told("results") or pilot.told("ended"))
    told = [(x.outcome, "trace_processes = false" in x.log_tail) for x in pilot.told("ended")]
    assert told == [("worker", True)] * trace and mark.exists() != trace


@needs_namespaces
@pytest.mark.parametrize(("wrapper", "flags"), [(AS_USER, ["--no-hide-secrets"])])
@pytest.mark.parametrize("script", [CRASHES, "yes | head -n 1"])
async def test_a_crash_is_seen_without_hiding(pilot, script):
    pilot.assign("sh", "-c", script, ">", "x")
    await until(lambda: pilot.told("results") or pilot.told("ended"))
    causes = [ended.cause for ended in pilot.told("ended")]
    assert causes == ["a process got signal 11 (Segmentation fault)"] * (script == CRASHES)


@pytest.mark.parametrize("wrapper", [["env", "LC_ALL=C", "PYTHONUTF8=0", "PYTHONCOERCECLOCALE=0"]])
async def test_names_are_utf_8_in_any_locale(pilot):
    pilot.assign("cp", "{input}", "{output}/Hé")
    await until(lambda: pilot.told("results") or pilot.told("ended"))
    assert [file.name for result in pilot.told("results") for file in result.files] == ["Hé"]


async def test_term_hands_work_back_even_if_the_command_gets_it_first(pilot):
    pids = await pilot.start_waiting_command()
    os.kill(pids[0], signal.SIGTERM)
    await until(lambda: not alive(pids[0]))
    pilot.process.terminate()
    assert await pilot.process.wait() == 0
    await until(lambda: pilot.peer not in pilot.leader.peers)
    assert [ended.outcome for ended in pilot.told("ended")] == ["returned"] * 2
    assert not any(map(alive, pids))
    assert not list((pilot.folder / "scratch").iterdir())


async def test_usr1_drains(pilot):
    await pilot.start_waiting_command()
    pilot.process.send_signal(signal.SIGUSR1)
    assert [ended.attempt for ended in await until(lambda: pilot.told("ended"))] == [2]
    (pilot.folder / "go").touch()
    await until(lambda: pilot.told("results"))
    assert pilot.process.returncode is None
    pilot.send(Verdicts(accepted=[1]))
    assert await pilot.process.wait() == 0


@needs_namespaces
@pytest.mark.parametrize("wrapper", [AS_USER, []], ids=["user", "as the tests run"])
async def test_a_command_that_exits_with_0_on_term_is_handed_back_by_a_worker_that_stays(pilot):
    script = 'trap "exit 0" TERM; sleep 600 & kill -9 $!; echo half; echo $$ > "$0.new"'
    script += '; mv "$0.new" "$0"; while :; do sleep 0.01; done'
    pilot.assign("sh", "-c", script, str(pilot.folder / "main"), ">", "x")
    await until((pilot.folder / "main").exists)
    os.kill(int((pilot.folder / "main").read_text()), signal.SIGTERM)
    await until(lambda: pilot.told("results") or pilot.told("ended"))
    assert [ended.outcome for ended in pilot.told("ended")] == ["returned"]


@pytest.mark.parametrize("wrapper", [["env", "OMP_NUM_THREADS=8", "MKL_NUM_THREADS=8"]])
@pytest.mark.parametrize("flags", [["--cores", "8", "--slots", "4"]])
async def test_a_task_gets_its_share_of_the_pilots_threads(pilot):
    assert await pilot.output_of("echo $OMP_NUM_THREADS $MKL_NUM_THREADS") == "2 2\n"


@pytest.mark.parametrize("name", ["SIGUSR1", "SIGTERM"])
def test_a_signal_during_the_start_ends_the_worker_with_0(site, tmp_path, name):
    (tmp_path / "typer.py").write_text(f"import signal; signal.raise_signal(signal.{name})")
    command = [sys.executable, "-m", "carousel", "worker", "--cluster", site.folder]
    assert subprocess.run(command, cwd=tmp_path).returncode == 0
