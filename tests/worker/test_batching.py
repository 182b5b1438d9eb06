"""Short attempts are fetched, run and stored together, and each keeps its own end."""

import hashlib
import math
import os
import socket
import sys
from contextlib import AsyncExitStack

import pytest
from msgspec.structs import replace

from carousel.common.eventlog import EventLog
from carousel.protocol.shell import FUNCTION
from carousel.protocol.storage import Directory, OutputKey
from carousel.protocol.worker import Assign, Cancel, Input, Verdicts, WorkerHello
from carousel.storage import node
from carousel.transfer.client import StorageClient
from carousel.worker import batching, command
from carousel.worker.batching import Batching
from carousel.worker.command import CommandRunner
from carousel.worker.job import Job
from carousel.worker.node import SURPLUS, Offer, Worker
from tests.support.payloads import attempt, payload
from tests.support.pilot import CONTENT, stage
from tests.support.puppets import told
from tests.support.sites import fake_leader, running, until

SOURCE = Input(0, 1, "s1", len(CONTENT), False, "/raw/a")
# A task's name says what it does. A number is the size of its output.
SCRIPT = """echo $CAROUSEL_TASK >> "$HERE/ran"; case $CAROUSEL_TASK in
  crash) kill -SEGV $$;;
  killer) kill -KILL $PPID;;
  slow) until [ -e "$HERE/go" ]; do sleep 0.01; done; head -c 1 "$0";;
  huge) head -c 5000000 /dev/zero;;
  *) exec head -c $CAROUSEL_TASK "$0";;
esac > "$CAROUSEL_OUTPUT/x"
"""
MODULE = """
import os, time
def run(task):
    here, name = os.environ["HERE"], task.name
    with open(f"{here}/ran", "a") as ran:
        print(name, file=ran)
    if name in ("crash", "killer"):
        os.kill(*((os.getpid(), 11) if name == "crash" else (os.getppid(), 9)))
    while name == "slow" and not os.path.exists(f"{here}/go"):
        time.sleep(0.01)
    data = task.input.read_bytes()[: int(name) if name.isdigit() else 1]
    (task.output / "x").write_bytes(bytes(5_000_000) if name == "huge" else data)
"""


class Scene:
    """A worker of one slot that knows its campaign to be short."""

    def __init__(self, folder, leader, storage):
        self.folder, self.leader, self.storage = folder, leader, storage
        self.names, self.batches, self._attempts, self._given_again = {}, [], {}, 0

    def send(self, message):
        peers = self.leader.peers.items()
        self.leader.hub.send(next(p for p, x in peers if isinstance(x, WorkerHello)), message)

    def assign(self, *names, sources=()):
        numbers = range(len(self.names) + 1, len(self.names) + 1 + len(names))
        for number, name in zip(numbers, names, strict=True):
            self.names[number] = name
            self._attempts[number] = attempt(number, dict(sources).get(name, SOURCE), name=name)
        self.send(Assign([self._attempts[number] for number in numbers]))

    def results(self):
        return {self.names[result.attempt]: result for result in told(self.leader, "results")}

    def ended(self):
        """As a real leader does, it gives out again what a worker hands back as it slows down."""
        surplus = [x.attempt for x in told(self.leader, "ended") if x.cause == SURPLUS]
        if new := surplus[self._given_again :]:
            self._given_again = len(surplus)
            self.send(Assign([self._attempts[number] for number in new]))
        return {self.names[x.attempt]: x for x in told(self.leader, "ended") if x.cause != SURPLUS}

    def ran(self):
        return (self.folder / "ran").read_text().split()[1:]

    async def finish(self):
        """Wait for all ends, and check both copies of each output."""
        await until(lambda: len(self.results()) + len(self.ended()) == len(self.names), 60)
        for name, result in self.results().items():
            data = {"slow": CONTENT[:1], "huge": bytes(5_000_000)}.get(name) or CONTENT[: int(name)]
            assert result.sha256 == hashlib.sha256(data).digest()
            assert len({receipt.node for receipt in result.receipts}) == 2
            key = OutputKey(result.campaign, result.task, result.attempt)
            for receipt in result.receipts:
                pieces = [x async for x in self.storage.read_output(key, receipt.node)]
                assert b"".join(pieces) == data
        self.send(Verdicts([result.attempt for result in self.results().values()]))
        await until(lambda: not list(self.folder.glob("scratch/*/[0-9]*")))


@pytest.fixture(params=["command", "function"])
async def scene(site, tmp_path, monkeypatch, request):
    monkeypatch.setattr(CommandRunner, "_is_busy", True)
    monkeypatch.setattr(command, "DISCARD_S", 0)
    monkeypatch.setattr(batching, "BATCH_S", math.inf)
    (tmp_path / "tasks.py").write_text(MODULE)
    env = {"HERE": str(tmp_path), "PYTHONPATH": str(tmp_path)}
    env["PATH"] = f"{os.path.dirname(sys.executable)}:{os.defpath}"
    is_function = request.param == "function"
    words = [FUNCTION, "tasks:run"] if is_function else ["sh", "-c", SCRIPT, "{input}"]
    async with AsyncExitStack() as stack:
        leader = await stack.enter_async_context(fake_leader(site))
        for name in ("s1", "s2", "s3"):
            await stack.enter_async_context(running(node.run(site, name, site.data(name))))
        directory = await stage(site, leader)
        runner = CommandRunner("test", tmp_path / "scratch", 0, {}, site=site)
        stack.push_async_callback(runner.close)
        storage = await stack.enter_async_context(StorageClient(site, "worker"))
        worker = Worker(site, Offer("host", "default", 1), runner, storage, EventLog(None, "w"))
        await stack.enter_async_context(running(worker.run()))
        await until(lambda: leader.of(WorkerHello))
        made = Scene(tmp_path, leader, await stack.enter_async_context(StorageClient(site, "node")))
        made.worker, made.directory = worker, directory
        made.storage.update(directory)
        made.send(directory)
        made.send(payload(*words, env=env))
        made.assign("7")
        await until(made.results)
        runner._batching._parts[0] = 0
        choose = runner._batching.followers

        def followers(*arguments):
            found = choose(*arguments)
            made.batches.append([job.attempt.name for job in found])
            return found

        runner._batching.followers = followers
        yield made


async def test_each_attempt_of_a_batch_has_its_own_output(scene):
    scene.assign(*(sizes := ["10", "70000", "65536", "256000", "65537", "1"]))
    await scene.finish()
    assert scene.batches[0] == sizes[1:]
    assert scene.ran() == sizes
    assert not scene.ended()
    assert sorted(told(scene.leader, "started")) == list(scene.names)


@pytest.mark.parametrize("place", [0, 2])
async def test_a_crash_ends_only_its_own_attempt(scene, place):
    (names := ["1", "70000", "3", "4"]).insert(place, "crash")
    scene.assign(*names)
    await scene.finish()
    assert scene.ran() == names
    ((name, ended),) = scene.ended().items()
    assert (name, ended.outcome, ended.cause[:9]) == ("crash", "failed", "signal 11")


async def test_a_slow_attempt_holds_up_no_earlier_result_and_keeps_the_slot(scene):
    scene.assign("1", "70000", "slow", "4")
    await until(lambda: {"1", "70000"} <= scene.results().keys())
    await until(lambda: [job.attempt.name for job in scene.worker.jobs()] == ["slow"])
    assert "4" not in scene.ran()
    (scene.folder / "go").touch()
    await scene.finish()
    assert scene.ran() == ["1", "70000", "slow", "4"]
    assert not scene.ended()


async def test_a_slow_follower_can_be_cancelled(scene):
    scene.assign("1", "slow", "3")
    await until(lambda: "slow" in scene.ran())
    scene.send(Cancel([3]))
    await scene.finish()
    assert {name: ended.outcome for name, ended in scene.ended().items()} == {"slow": "cancelled"}


async def test_an_output_that_is_too_large_for_a_batch_is_stored_alone(scene):
    scene.assign("1", "huge", "3")
    await scene.finish()
    assert scene.ran() == ["1", "huge", "3"]
    assert not scene.ended()


@pytest.mark.parametrize("place", [0, 1])
async def test_a_missing_input_ends_only_its_own_attempt(scene, place):
    (names := ["1", "3"]).insert(place, "2")
    scene.assign(*names, sources={"2": replace(SOURCE, copy=99)})
    await scene.finish()
    assert scene.ran() == ["1", "3"]
    assert {name: ended.outcome for name, ended in scene.ended().items()} == {"2": "input"}


async def test_a_task_that_kills_the_runner_uses_no_retry_of_the_others(scene):
    scene.assign("1", "2", "killer", "4")
    await scene.finish()
    assert {ended.outcome for name, ended in scene.ended().items() if name != "killer"} <= {
        "returned"
    }
    assert "killer" in scene.ended()
    assert scene.ran().count("2") == 1  # under one number, a second output could differ


async def test_outputs_pass_a_node_that_refuses_them(scene):
    *sound, last = sorted(scene.directory.nodes, key=lambda each: each.name)
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        last = replace(last, url=f"http://127.0.0.1:{closed.getsockname()[1]}")
        scene.worker._storage.targets = lambda: [(x.name, x.url) for x in (sound[0], last)]
        scene.send(Directory([*sound, last]))
        scene.assign("1", "70000", "3")
        await until(lambda: len(scene.results()) == 4)
    scene.storage.update(scene.directory)
    await scene.finish()
    assert scene.ran() == ["1", "70000", "3"]


def jobs_of(campaigns, nodes="", tries=""):
    payloads = {name: payload("x", campaign=ord(name)) for name in campaigns}
    made = []
    for n, name in enumerate(campaigns):
        job = Job(attempt(n, replace(SOURCE, node=nodes[n : n + 1])), payloads[name])
        job.attempt.number = int(tries[n : n + 1] or 0)
        made.append(job)
    return made


@pytest.mark.parametrize(
    ("jobs", "most", "followers"),
    [
        (jobs_of("aaaaa"), 9, [1, 2, 3]),  # four fill the time of a batch
        (jobs_of("aaaaa"), 1, [1]),
        (jobs_of("aaaaa"), 0, []),
        (jobs_of("abab"), 9, [2]),
        (jobs_of("aaLa"), 9, [1]),  # none overtakes a long one
        (jobs_of("aa?a"), 9, [1]),  # or one that may be long
        (jobs_of("LL"), 9, []),
        (jobs_of("aaa", nodes="121"), 9, [2]),
        (jobs_of("aaa", tries="010"), 9, [2]),
        (jobs_of("aaa", tries="100"), 9, []),
    ],
)
def test_the_choice_of_followers(jobs, most, followers):
    chooser = Batching(lambda _: True)
    for name, part in {"a": 0.24, "b": 0.24, "L": 10}.items():
        chooser.note(payload("x", campaign=ord(name)), part * batching.BATCH_S, 0)
    assert [job.attempt.attempt for job in chooser.followers(jobs[0], jobs[1:], most)] == followers
