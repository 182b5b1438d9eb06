"""The real core, looking after outputs on real storage nodes."""

import asyncio
import contextlib
import itertools

import numpy as np
import pytest

from carousel.core.catalog import records as r
from carousel.core.catalog.bulk import FileBatch, TaskBatch
from carousel.core.catalog.state import Catalog
from carousel.core.durations import Durations
from carousel.core.engine import Engine
from carousel.core.interface import Commit, Lookup, Settings
from carousel.core.outputs.replicas import reconcile
from carousel.net import http, wire
from carousel.net.hub import LINK_ROLES, Hub
from carousel.protocol import storage as m
from carousel.protocol.commands import CampaignSpec, ChangeNode
from carousel.protocol.worker import Report, Resources, Result, WorkerHello
from carousel.storage.output_index import Layout, OutputIndex
from carousel.transfer.wire import SMALL_BYTES
from tests.support.core import Obliging, inventory, outbox_to, task_table
from tests.support.sites import make_site, running, until
from tests.support.storage import Nodes

TASKS = 40
WORKER = 0  # a peer that no hub hands out
GRACE_S = 60
DURATIONS = Durations(storage_grace_s=GRACE_S, repair_order_s=10**5)  # the clock here is fast
TICK_S = 0.2  # of the core's time, for each turn of the shell


def content(task: int) -> bytes:
    return b"%d," % task * (SMALL_BYTES if task % 10 == 0 else 3)


class Cluster(Nodes):
    """Nodes are written off only when a test says so: until then the core's clock waits."""

    def __init__(self, site) -> None:
        super().__init__(site)
        self.catalog, self.now = Catalog(), 0.0
        self._offered: dict[int, Commit] = {}  # by attempt
        self._epochs = itertools.count(1)
        self.lead()
        self.engine.add_files(0, 0, ("files", FileBatch(inventory(1))))
        spec = CampaignSpec(name="reco", command=["true"])
        self.engine.submit(0, 1, spec, "tasks", TaskBatch(task_table([[0]] * TASKS)))

    def lead(self) -> None:
        epoch = next(self._epochs)
        settings = Settings(900, ("grid",), dict.fromkeys(self.names, 900), DURATIONS)
        self.engine = engine = Engine(self.catalog, settings, epoch, self.now, Obliging)
        self.context, self.outputs = engine.context, engine.outputs
        self.hub = Hub(
            self.site,
            epoch,
            lambda peer, messages: engine.receive(self.now, peer, messages),
            lambda peer: engine.gone(self.now, peer),
        )
        engine.receive(self.now, WORKER, [WorkerHello("w", "host", "grid", 1, Resources(), [])])

    async def shell(self) -> None:
        outbox = outbox_to(
            lambda sends: [self.hub.send(*send) for send in sends], look_up=self._look_up
        )
        while True:
            if all(n.peer is not None or n.facts.standing != "good" for n in self.context.nodes):
                self.now += TICK_S
            outbox.carry_out_at_once(self.engine.step(self.now))
            await asyncio.sleep(0.002)

    def _look_up(self, lookup: Lookup) -> None:
        commits = [self._offered[self.key(task).attempt] for task in lookup.tasks]
        self.engine.job_done(self.now, lookup, commits)

    @property
    def campaign(self):
        return self.catalog.campaigns[0]

    def live(self, name: str):
        return self.context.nodes[self.catalog.node_ids[name]]

    async def start(self, *names: str) -> None:
        for name in names:
            self.launch(name)
        await until(lambda: len(self.context.node_at) == len(self.tasks))

    async def take_away(self, *names: str) -> None:
        await self.stop(*names)
        await until(lambda: all(self.live(name).peer is None for name in names))

    async def write_off(self, *names: str) -> None:
        await self.take_away(*names)
        if 2 * len(names) > len(self.names):
            for name in names:
                self.command(ChangeNode(node=name, verb="write_off"))
        self.now += GRACE_S + 1
        await until(lambda: all(self.live(name).facts.standing != "good" for name in names))

    async def run_task(
        self, task: int, on=("s1", "s2"), attempt: int | None = None, campaign: int = 0
    ) -> Result:
        nodes = [m.Address(name, self.live(name).facts.url, 0, True) for name in on]
        self.worker.update(m.Directory(nodes))
        key = m.OutputKey(campaign, task, attempt or self.context.new_id())
        s = await self.worker.store(key, "out", content(task))
        return Result(key.attempt, campaign, task, 1, 1, s.size, s.sha256, s.files, s.receipts)

    async def commit(self, tasks, on=("s1", "s2")) -> None:
        self.offer([await self.run_task(task, on) for task in tasks])
        await until(lambda: (self.campaign.state[list(tasks)] == r.TaskState.COMMITTED).all())

    def offer(self, results: list[Result]) -> None:
        self._offered |= {result.attempt: Commit.of(result) for result in results}
        self.engine.receive(self.now, WORKER, [Report(results=results)])

    def command(self, command) -> None:
        self.engine.command(self.now, 0, command)

    def on_disk(self, name: str) -> list[int]:
        """The tasks of all that a node has."""
        with contextlib.closing(OutputIndex(Layout(self.site.data(name) / "outputs"))) as shelf:
            return sorted(shelf.listing(-1, 10**6)[1])

    def holders(self, task: int) -> list[str]:
        nodes = self.catalog.site.nodes
        return sorted(nodes[node].name for node in self.campaign.holders[task] if node >= 0)

    def key(self, task: int) -> m.OutputKey:
        return m.OutputKey(0, task, int(self.campaign.attempt[task]))

    async def drained(self, *names: str) -> None:
        await until(
            lambda: not any(self.outputs.holds_outputs(self.live(n).facts.id) for n in names)
        )
        committed = np.flatnonzero(self.campaign.state == r.TaskState.COMMITTED)
        assert not {name for task in committed for name in self.holders(task)} & set(names)

    async def settled(self) -> None:
        """Until every node has been checked and listed."""
        await until(lambda: not self.outputs._reconciler._passes)

    async def healthy(self, tasks) -> None:
        """Each output is right on both its holders, and they are there."""
        await self.settled()
        figures = self.outputs.degraded, self.outputs.out_of_reach, self.outputs.lost
        await until(lambda: not any(figure(0) for figure in figures))
        for task in tasks:
            key = self.key(task)
            assert len(set(self.holders(task))) == 2
            for name in self.holders(task):
                chunks = [chunk async for chunk in self.operator.read_output(key, name)]
                assert b"".join(chunks) == content(task)
        assert self.outputs.alarms() == []


@pytest.fixture
async def cluster(tmp_path, monkeypatch):
    monkeypatch.setattr(reconcile, "PAGE_OUTPUTS", 7)
    site = make_site(tmp_path / "cluster", storage=4)
    cluster = Cluster(site)

    async def link(request):
        return await cluster.hub.handle(request)

    app = http.application(site, lambda request: LINK_ROLES)
    app.router.add_get(wire.PATH, link)
    async with http.serve(app, site, site.coordinator("c1")), running(cluster.shell()):
        try:
            await cluster.start(*cluster.names)
            await until(lambda: cluster.campaign.may_run)
            yield cluster
        finally:
            await cluster.close()
            await cluster.hub.close()
