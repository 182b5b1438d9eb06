"""What attempts have in common on a worker, a fetch or a runner, and what they must not."""

import asyncio
import os
import signal
import subprocess
import sys

import pytest

from carousel.errors import NotFound
from carousel.worker import processes, spares
from carousel.worker.outcomes import NoResult
from tests.support.bench import AS_ROOT, Bench, needs_namespaces, state_and_parent
from tests.support.payloads import alive
from tests.support.sites import until

SPOIL = ("sh", "-c", "cat {input}; echo spoilt > {input}", ">", "x")
as_root = pytest.mark.skipif(os.geteuid() != 0, reason="it mounts")


class Gate:
    """Holds every fetch until it is opened. The first may be made to fail."""

    def __init__(self, bench, first_fails=False):
        self.opened, self.calls = asyncio.Event(), 0
        fetch_to = bench.storage.fetch_to

        async def held(*arguments):
            self.calls += 1
            await self.opened.wait()
            if first_fails and self.calls == 1:
                raise NotFound("not this time")
            return await fetch_to(*arguments)

        bench.storage.fetch_to = held


async def three_at_once(bench, gate):
    wanted = bench.storage.stage(b"raw")
    runs = [asyncio.create_task(bench.run(*SPOIL, inputs=[wanted]))]
    await until(lambda: gate.calls)
    runs += [asyncio.create_task(bench.run(*SPOIL, inputs=[wanted])) for _ in range(2)]
    [fetch] = bench.runner._staging._fetches._under_way.values()
    await until(lambda: len(fetch.followers) == 2)
    return runs


async def test_what_the_disk_has_lost_of_a_shared_fetch_is_not_copied(bench):
    bench.storage.lost_writes = 1
    runs = await three_at_once(bench, gate := Gate(bench))
    gate.opened.set()
    assert (await asyncio.gather(*runs))[1:] == [{"x": b"raw"}] * 2


async def test_attempts_that_want_one_input_share_a_fetch_and_not_a_file(bench):
    runs = await three_at_once(bench, gate := Gate(bench))
    gate.opened.set()
    assert await asyncio.gather(*runs) == [{"x": b"raw"}] * 3
    assert gate.calls == 1


@pytest.mark.parametrize("cancelled", [0, 1])
async def test_a_cancelled_attempt_costs_those_that_shared_its_fetch_nothing(bench, cancelled):
    runs = await three_at_once(bench, gate := Gate(bench))
    runs[cancelled].cancel()
    await asyncio.wait([runs.pop(cancelled)])
    gate.opened.set()
    assert await asyncio.gather(*runs) == [{"x": b"raw"}] * 2


async def test_a_failed_fetch_is_made_again_by_those_that_waited_for_it(bench):
    first, *others = await three_at_once(bench, gate := Gate(bench, first_fails=True))
    gate.opened.set()
    with pytest.raises(NoResult):
        await first
    assert await asyncio.gather(*others) == [{"x": b"raw"}] * 2


@pytest.fixture
def lasting(monkeypatch):
    monkeypatch.setattr(processes, "IDLE_S", 600)


async def runner_of(bench, script="true", **fields):
    return int((await bench.run("sh", "-c", f"{script}; echo $PPID", ">", "x", **fields))["x"])


async def test_a_runner_is_used_again_and_gathers_no_descriptors(bench, lasting):
    runner = await runner_of(bench)
    descriptors = os.listdir(f"/proc/{runner}/fd")
    for trace in (True, False, True):
        assert await runner_of(bench, "echo chatter >&2", trace_processes=trace) == runner
    assert os.listdir(f"/proc/{runner}/fd") == descriptors
    assert (await bench.fail("false")).log_tail == ""
    assert await runner_of(bench) != runner


@pytest.mark.parametrize(
    ("change", "show"),
    [
        ("renice -n 19 -p $PPID", "nice"),
        ("prlimit --pid $PPID --nofile=99", "ulimit -n"),
        (f"taskset -pc {min(os.sched_getaffinity(0))} $PPID", "grep Cpus_ /proc/self/status"),
        ("chrt --idle -p 0 $PPID", "chrt -p $$ | cut -d: -f2"),
        ("ionice -c 3 -p $PPID", "ionice"),
        ("echo 1 > /proc/$PPID/coredump_filter", "cat /proc/self/coredump_filter"),
    ],
)
async def test_what_a_command_does_to_its_parent_is_not_inherited(bench, lasting, change, show):
    before = await bench.run("sh", "-c", show, ">", "x")
    await runner_of(bench, f"({change}) >&2")
    assert await bench.run("sh", "-c", show, ">", "x") == before


@pytest.mark.parametrize(
    "change",
    ["os.setxattr(path, 'user.mark', b'x')", pytest.param("os.chown(path, 7, 7)", marks=as_root)],
)
async def test_a_spent_input_that_was_marked_is_not_written_over(bench, monkeypatch, change):
    bench.content = bytes(spares.LEAST_BYTES)
    monkeypatch.setattr(spares, "KEEP_S", 600)

    def python(code):
        script = f"import os, sys; path = sys.argv[1]; print({code})"
        return bench.run(sys.executable, "-c", script, "{input}", ">", "x")

    before = await python(show := "os.listxattr(path), os.stat(path)[4:6]")
    await python(change)
    assert await python(show) == before


async def test_an_idle_runner_leaves(bench, monkeypatch):
    monkeypatch.setattr(processes, "IDLE_S", 0)
    runner = await runner_of(bench)
    await until(lambda: not alive(runner))


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
async def test_a_signal_to_an_idle_runner_is_nothing_to_the_next_command(bench, lasting, number):
    os.kill(runner := await runner_of(bench), number)
    if number == signal.SIGKILL:
        await until(lambda: not os.path.exists(f"/proc/{runner}"))
    await asyncio.sleep(0.2)
    assert await bench.run("echo", ">", "x") == {"x": b"\n"}


@needs_namespaces
async def test_a_mount_retires_no_runner_that_shares_the_workers(tmp_path, lasting, monkeypatch):
    monkeypatch.setattr(processes, "SUPERVISOR", (*AS_ROOT, "--mount", *processes.SUPERVISOR))
    bench = Bench(tmp_path)
    runners = {await runner_of(bench, "mount -t tmpfs x /dev/shm || exit") for _ in range(2)}
    await bench.runner.close()
    assert len(runners) == 1


async def test_a_slow_supervisor_removes_the_scratch_once_its_worker_has_left(bench, monkeypatch):
    monkeypatch.setattr(processes, "CLOSE_S", 0)
    os.kill(supervisor := state_and_parent(await runner_of(bench))[1], signal.SIGSTOP)
    await bench.runner.close()
    os.kill(supervisor, signal.SIGCONT)
    await until(lambda: not list(bench.scratch.iterdir()))


@as_root
@pytest.mark.parametrize("change", ["unmounted", "replaced"])
async def test_secrets_are_hidden_anew_once_they_have_come_to_light(
    bench, lasting, tmp_path, change
):
    (secrets := tmp_path / "secrets").mkdir()
    await bench.runner.hide(secrets)
    runner = await runner_of(bench, "true")
    if change == "unmounted":
        subprocess.run(["nsenter", "-m", "-t", str(runner), "umount", secrets], check=True)
    if change == "replaced":
        secrets.rename(tmp_path / "old")
        secrets.mkdir()
    (secrets / "worker.token").touch()
    assert await bench.run("sh", "-c", f"ls {secrets}; echo", ">", "x") == {"x": b"\n"}
