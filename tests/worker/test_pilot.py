"""`carousel worker` as a process, with real storage nodes, and the signals of a batch system."""

import asyncio
import hashlib
import os
import signal
import sys
from contextlib import AsyncExitStack
from pathlib import Path

import pytest

from carousel.protocol.base import NO_CHECKSUM
from carousel.protocol.storage import (
    Address,
    Barrier,
    BarrierPassed,
    Directory,
    SetShare,
    StorageHello,
)
from carousel.protocol.tape import Read
from carousel.protocol.worker import Assign, Input, Report, Verdicts, WorkerHello
from carousel.storage import node
from carousel.storage.client import StorageClient
from tests.support.payloads import alive, attempt, payload
from tests.support.sites import fake_leader, running, until

CONTENT = bytes(range(256)) * 1_000
# Leaves a daemon, writes down its id and its own, and waits to be let go.
WAITS = '(setsid sleep 600 & echo $! > "$0/daemon"); echo $$ > "$0/new"; mv "$0/new" "$0/main"'
WAITS += '; until [ -e "$0/go" ]; do sleep 0.01; done'


class Pilot:
    def __init__(self, leader, process, folder):
        self.leader, self.process, self.folder = leader, process, folder
        self.peer = next(p for p, hello in leader.peers.items() if isinstance(hello, WorkerHello))

    def send(self, *messages):
        for message in messages:
            self.leader.hub.send(self.peer, message)

    def assign(self, *command, count=1):
        source = Input(0, 1, "s1", len(CONTENT), False, "/raw/a")
        self.send(payload(*command), Assign([attempt(n + 1, source) for n in range(count)]))

    async def start_waiting_command(self):
        self.assign("sh", "-c", WAITS, str(self.folder), count=2)
        await until((self.folder / "main").exists)
        return [int((self.folder / name).read_text()) for name in ("main", "daemon")]

    def told(self, part):
        return [item for report in self.leader.of(Report) for item in getattr(report, part)]


async def _stage(site, leader):
    hellos = await until(lambda: len(found := leader.of(StorageHello)) == 3 and found)
    leader.broadcast(SetShare(10**8))
    leader.broadcast(Barrier(1))
    await until(lambda: len(leader.of(BarrierPassed)) == 3)
    storage = StorageClient(site, "node")
    await storage.deliver(Read(1, 0, len(CONTENT), NO_CHECKSUM, "s1"), CONTENT)
    await storage.close()
    return Directory([Address(h.name, h.url, h.incarnation, True, True) for h in hellos])


@pytest.fixture
async def pilot(site, tmp_path):
    async with AsyncExitStack() as stack:
        leader = await stack.enter_async_context(fake_leader(site))
        for name in ("s1", "s2", "s3"):
            await stack.enter_async_context(running(node.run(site, name, site.data(name))))
        directory = await _stage(site, leader)
        options = ["--cluster", site.folder, "--slots", "1", "--scratch", tmp_path / "scratch"]
        process = await asyncio.create_subprocess_exec(
            sys.executable, "-m", "carousel", "worker", *options, start_new_session=True
        )
        try:
            await until(lambda: leader.of(WorkerHello))
            made = Pilot(leader, process, tmp_path)
            made.send(directory)
            yield made
        finally:
            if process.returncode is None:
                process.kill()
            await process.wait()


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
