"""An engine with no scheduler's policy, so that a test decides what runs and when."""

import msgspec
import numpy as np
import pyarrow as pa

from carousel.core.catalog import records as r
from carousel.core.catalog.bulk import FileBatch, TaskBatch
from carousel.core.catalog.state import Catalog
from carousel.core.durations import Durations
from carousel.core.engine import Engine
from carousel.core.interface import Settings
from carousel.core.outbox import Outbox, Sends
from carousel.protocol.commands import CampaignSpec
from carousel.protocol.storage import Barrier, BarrierPassed, StorageHello
from carousel.protocol.worker import Receipt, Report, Resources, Result, Verdicts, WorkerHello

GRACE_S = 60
FILE_BYTES = 10


def inventory(count: int, first: int = 0) -> pa.Table:
    ids = np.arange(first, first + count)
    return pa.table(
        {
            "file": [f"/raw/{i}" for i in ids],
            "cartridge": [f"T{i // 10}" for i in ids],
            "position": ids % 10 * FILE_BYTES,
            "size": np.full(count, FILE_BYTES),
            "adler32": np.full(count, -1),
            "second_cartridge": pa.nulls(count, pa.string()),
            "second_position": np.full(count, -1),
        }
    )


def task_table(inputs: list[list[int]]) -> pa.Table:
    return pa.table({"task": [f"t{i}" for i in range(len(inputs))], "files": inputs})


class Obliging:
    """Activates every queued campaign, and takes every file to be staged."""

    def __init__(self, context):
        self.context = context

    def advance(self):
        for campaign in self.context.catalog.campaigns:
            if campaign.facts.phase == r.Phase.QUEUED:
                self.context.set_phase(campaign.id, r.Phase.ACTIVE)

    def review(self, spec, tasks, then):
        then(None)

    def staged(self, files):
        return files

    def steps_behind(self):
        return []

    def quota_left(self, campaign):
        return float("inf")

    def is_being_weighed(self, campaign):
        return False

    def crowded_out(self, campaign):
        return False

    def deleting_for(self, campaign):
        return range(len(self.context.nodes))

    def _ignore(self, *_):
        pass

    def retry(self, campaign, tasks, then):
        if len(tasks):
            self.context.set_tasks(campaign.id, tasks, r.TaskState.OPEN, "by the owner")
        then()

    receive = gone = moved = applied = dismissed = review_buffer_limit = _ignore


def outbox_to(send, answer=lambda request, answer: None, look_up=lambda lookup: None) -> Outbox:
    """For a core that needs no log, closes no connection and runs no job."""

    def ignore(_):
        pass

    return Outbox(store=ignore, send=send, answer=answer, drop=ignore, run=ignore, look_up=look_up)


class Harness:
    """Nodes s1 to s3 and a worker. The nodes answer barriers, unless they are `deaf`."""

    def __init__(self, catalog: Catalog | None = None, epoch: int = 1):
        self.now, self.peers, self.requests = 0.0, 0, 0
        settings = Settings(
            900, ("grid",), {"s1": 600, "s2": 600, "s3": 600}, Durations(15, GRACE_S)
        )
        self.engine = Engine(catalog or Catalog(), settings, epoch, self.now, Obliging)
        self.catalog, self.context = self.engine.context.catalog, self.engine.context
        self.peer: dict[str, int] = {}
        self.deaf: set[str] = set()
        self.on_disk: dict[str, int] = {}
        self.replies: dict[int, object] = {}
        self.sent: list[tuple[int, object]] = []
        self._outbox = outbox_to(self._send, self.replies.__setitem__)
        if catalog is None:
            self.engine.add_files(0, -1, ("files", FileBatch(inventory(50))))
        for name in settings.storage_nodes:
            self.join(name)
        self.connect("worker", WorkerHello("w", "host", "grid", 4, Resources(), []))

    def connect(self, name: str, hello) -> None:
        self.peers += 1
        self.peer[name] = self.peers
        self.say(name, hello)

    def join(self, name: str, incarnation: int = 1) -> None:
        self.connect(name, StorageHello(name, f"url/{name}", incarnation, 600, 0, b"", [], 0, 100))

    def leave(self, name: str) -> None:
        self.engine.gone(self.now, self.peer.pop(name))
        self.settle()

    def say(self, name: str, message) -> None:
        self.engine.receive(self.now, self.peer[name], [message])
        self.settle()

    def wait(self, seconds: float) -> None:
        self.now += seconds
        self.settle()

    def settle(self) -> None:
        for _ in range(20):
            self._outbox.carry_out_at_once(self.engine.step(self.now))
            assert sum(node.share_bytes for node in self.catalog.site.nodes) <= 900

    def _send(self, sends: Sends) -> None:
        self.sent += sends
        names = {peer: name for name, peer in self.peer.items() if name not in self.deaf}
        for peer, message in sends:
            if isinstance(message, Barrier) and peer in names:
                passed = BarrierPassed(message.token, self.on_disk.get(names[peer], 0))
                self.engine.receive(self.now, peer, [passed])

    def _ask(self, call, *arguments):
        """The answer, or None while it is held back."""
        self.requests += 1
        call(self.now, self.requests, *arguments)
        self.settle()
        return self.replies.get(self.requests)

    def submit(self, name: str, inputs: list[list[int]], **keys):
        spec = CampaignSpec(name=name, command=["true"], **keys)
        return self._ask(self.engine.submit, spec, str(inputs), TaskBatch(task_table(inputs)))

    def command(self, command, tasks=None):
        named = None if tasks is None else np.array(tasks, np.int32)
        return self._ask(self.engine.command, command, named)

    def result(self, campaign: int, task: int, receipts=(("s1", 1), ("s2", 1)), revision=1):
        stored = [Receipt(*receipt) for receipt in receipts]
        return Result(self.context.new_id(), campaign, task, revision, 1, 3, bytes(32), [], stored)

    def offer(self, *results: Result) -> list[str]:
        self.sent.clear()
        self.say("worker", Report(results=list(results)))
        answers = {
            attempt: verdict
            for _, message in self.sent
            if isinstance(message, Verdicts)
            for verdict, attempts in msgspec.structs.asdict(message).items()
            for attempt in attempts
        }
        return [answers[result.attempt] for result in results]
