"""A small site around the real core, stepped from one event to the next in virtual time."""

import math
from collections import Counter
from dataclasses import replace
from pathlib import Path

import numpy as np
import pyarrow as pa
from msgspec import structs

from carousel.core.campaigns.intake import Candidate
from carousel.core.campaigns.signer import Signature
from carousel.core.catalog.bulk import FileBatch, TaskBatch
from carousel.core.catalog.records import Declared
from carousel.core.catalog.state import Catalog
from carousel.core.engine import Engine
from carousel.core.outbox import Outbox
from carousel.core.portions import Portions
from carousel.core.scheduler import Scheduler
from carousel.core.status import site_status
from carousel.core.validate import validate
from carousel.inputs.resolve import TASKS_SCHEMA
from carousel.protocol.commands import CampaignSpec, ChangeCampaign, ChangeTasks, IssueToken
from carousel.sim.nodes import Nodes
from carousel.sim.observer import Observer
from carousel.sim.scenario import Library, Pool, Scenario, Work
from carousel.sim.workers import Script
from carousel.sim.world import feed

FILE_BYTES = 1_000
READ_S = 10
FOR_GOOD = 2**30
MAX_TURNS = 200_000


def inventory(cartridges, sizes=None, seconds=None):
    """File `n` is on `cartridges[n]`, after the earlier ones. `seconds` names second copies."""
    count, ends = len(cartridges), Counter()
    sizes, positions = sizes or [FILE_BYTES] * count, []
    for cartridge, size in zip(cartridges, sizes, strict=True):
        positions.append(ends[cartridge])
        ends[cartridge] += size
    return pa.table(
        {
            "file": pa.array([f"/raw/{file}" for file in range(count)], pa.large_string()),
            "cartridge": [name if ":" in str(name) else f"T{name}" for name in cartridges],
            "position": positions,
            "size": sizes,
            "adler32": [-1] * count,
            "second_cartridge": pa.array(seconds or [None] * count, pa.string()),
            "second_position": positions,
        }
    )


def tidy(files, per_cartridge=20):
    return inventory([file // per_cartridge for file in range(files)])


def each(files):
    return [[file] for file in files]


def groups(files, width):
    files = list(files)
    return [files[first : first + width] for first in range(0, len(files), width)]


def task_table(tasks, first=0):
    names = [f"t{first + task}" for task in range(len(tasks))]
    return pa.table({"task": names, "files": tasks}, schema=TASKS_SCHEMA)


class Site(Observer):
    """`pools` gives each pool's workers and the slots of each. A plan takes `planning_s`.
    `others` has the further libraries, each with the keys in which it differs from the first.
    """

    def __init__(
        self,
        table,
        shares=(20, 20, 20),
        drives=2,
        pools=None,
        events=(),
        planning_s=0,
        tapes=("tape",),
        portions=None,
        others=None,
        **timing,
    ):
        library = Library(
            inventory="",
            drives=drives,
            drive_bytes_per_s=FILE_BYTES / READ_S,
            mount_s=30,
            unmount_s=5,
            locate_s=1,
            locate_bytes_per_s=10 * FILE_BYTES,
            **timing,
        )
        pools = [
            Pool(name=name, nodes=workers, slots_per_node=slots)
            for name, (workers, slots) in (pools or {"grid": (3, 4)}).items()
        ]
        shares = [int(share * FILE_BYTES) for share in shares]
        self.cap_bytes, self.planning_s = sum(shares), planning_s
        self.reads, self.mounts, self.runs, self.fates = Counter(), [], [], Counter()
        self.read_order, self.ends, self.replies = [], {}, {}
        self.now = self._wake_s = 0.0
        self._jobs, self._requests = [], 0
        others = {name: structs.replace(library, **keys) for name, keys in (others or {}).items()}
        scenario = Scenario(Path(), library, self.cap_bytes, pools, [], list(events), others=others)
        self.nodes = Nodes(scenario, FileBatch(table), self, shares, True, tapes)
        self._outbox = Outbox(
            store=lambda records: None,
            send=lambda sends: self.nodes.deliver(sends, self.now),
            answer=lambda request, answer: request and self.replies.update({request: answer}),
            drop=self._drop,
            run=lambda job: self._jobs.append((self.now + self.planning_s, job, job.work())),
        )
        self.catalog = Catalog()
        self._portions = portions or Portions()
        settings = replace(self.nodes.settings(0), portions=self._portions)
        self.engine = Engine(self.catalog, settings, 1, 0.0, Scheduler)
        self.engine.add_files(0.0, 0, ("inventory", FileBatch(table)))
        self.dial()
        self.wait(1)

    def mounted(self, drive, cartridge, start_s, end_s):
        self.mounts.append((cartridge, start_s, end_s))

    def read(self, drive, read, start_s, end_s, aborted):
        if not aborted:
            self.reads[read.file] += 1
            self.read_order.append(read.file)

    def overflowed(self, node, copy):
        raise AssertionError(f"{node.name} was sent more than its share")

    def started(self, run):
        self.runs.append(run)

    def settled(self, run, fate, now):
        self.fates[run.script.name, fate] += 1
        if fate == "committed":
            self.ends[run.script.name] = now

    @property
    def used_bytes(self):
        return sum(node.used_bytes for node in self.nodes.storage.values())

    def dial(self):
        for node in self.nodes:
            if node.alive and not node.peer:
                node.connect(self.now)

    def set_pool(self, pool, up):
        self.nodes.set_pool(pool, up, self.now)
        self.dial()

    def fail_over(self, gap_s=3, earlier_workers=0):
        """A new leader, with the same catalog and none of the soft state."""
        for node in self.nodes:
            node.disconnect()
        self.now += gap_s
        self.nodes.advance(self.now)
        self.nodes.wire.take()
        epoch, self._jobs = self.engine.context.epoch + 1, []
        settings = replace(
            self.nodes.settings(0), earlier_workers=earlier_workers, portions=self._portions
        )
        self.engine = Engine(self.catalog, settings, epoch, self.now, Scheduler)
        self.dial()

    def depose(self):
        """The leader acts on, and none of its appends succeeds any more."""
        self._outbox.carry_out_at_once = self._outbox.carry_out

    def submit(self, *campaign, **spec):
        return self._answer(self.offer(*campaign, **spec))

    def offer(self, *campaign, **spec):
        """Submit, and return the number of the request without waiting for its answer."""
        new = self.candidate(*campaign, **spec)
        return self._ask(self.engine.submit, new.record.spec, new.record.blob, new.tasks)

    def submit_together(self, *candidates):
        return self._answer(self._ask(self.engine.submit_together, list(candidates)))

    def candidate(self, name, tasks, seconds=20, fails=None, straggle=None, **spec):
        def column(values, default, kind):
            return np.array([(values or {}).get(t, default) for t in range(len(tasks))], kind)

        times = np.broadcast_to(np.asarray(seconds, float), len(tasks)).copy()
        work = Work(task_table(tasks), times, column(fails, 0, int), column(straggle, 1, float))
        farm = self.nodes.farm
        farm.scripts[name] = Script(len(farm.scripts), name, work, farm.events)
        declared = CampaignSpec(name=name, **{"command": ["stand-in"], **spec})
        return Candidate(Declared(self.now, declared, name), TaskBatch(work.tasks))

    def submit_as(self, owner, *campaign, **spec):
        with self.engine.signer.signing(Signature(owner, "submit", by_owner=True)):
            request = self.offer(*campaign, **spec)
        return self._answer(request)

    def join(self, owner, group):
        self.command(IssueToken(name=owner, role="owner", sha256=owner, group=group))

    def command(self, command, tasks=None):
        named = tasks and np.array(tasks, np.int32)
        return self._answer(self._ask(self.engine.command, command, named))

    def tell(self, name, verb, tasks=None):
        kind = ChangeTasks if verb in ("retry", "abandon", "defer") else ChangeCampaign
        return self.command(kind(campaign=name, verb=verb), tasks)

    def status(self, name=None):
        status = site_status(self.engine)
        return next(c for c in status.campaigns if c.name == name) if name else status

    def wait(self, seconds):
        self._play(lambda: False, self.now + float(seconds))

    def until(self, done, within_s=100_000):
        self._play(done, self.now + within_s)
        assert done(), [(c.name, c.state, c.committed, c.why) for c in self.status().campaigns]

    def finish(self, *names):
        """Run until these campaigns have ended, or with no names until all is over and tidy."""
        campaigns = [self.catalog.campaign(name) for name in names] or self.catalog.campaigns
        self.until(lambda: not any(c.unfinished for c in campaigns) and (names or self.nodes.empty))

    def _ask(self, call, *arguments):
        self._requests += 1
        call(self.now, self._requests, *arguments)
        return self._requests

    def _answer(self, request):
        self.until(lambda: request in self.replies)
        return self.replies[request]

    def _play(self, done, until_s):
        nodes = self.nodes
        for _ in range(MAX_TURNS):
            self._step()
            if not nodes.wire.sent and (done() or self.now >= until_s):
                validate(self.engine)
                return
            job_s = self._jobs[0][0] if self._jobs else math.inf
            if not nodes.wire.sent:
                self.now = max(self.now, min(nodes.next_s, self._wake_s, job_s, until_s))
        raise AssertionError("the core never came to rest")

    def _step(self):
        now, nodes, engine = self.now, self.nodes, self.engine
        nodes.advance(now)
        feed(engine, now, nodes.wire.take())
        while self._jobs and self._jobs[0][0] <= now:
            engine.job_done(now, *self._jobs.pop(0)[1:])
        ready = engine.step(now)
        self._wake_s = ready.wake_at
        self._outbox.carry_out_at_once(ready)
        nodes.advance(now)

    def _drop(self, peer):
        if node := self.nodes.wire.nodes.get(peer):
            node.disconnect()
