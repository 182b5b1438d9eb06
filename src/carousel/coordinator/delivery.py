"""Delivers committed outputs to their campaigns' destinations.

The leader only gives orders and records the answers: the storage nodes move the bytes. What is
still to deliver is derived from the catalog, so a new leader needs nothing from the old one.
"""

import asyncio
import contextlib
import logging
from collections import defaultdict
from collections.abc import Iterator
from functools import partial
from typing import NamedTuple

import numpy as np
import polars as pl

from carousel.coordinator import errands
from carousel.coordinator.desk import Desk
from carousel.coordinator.ledger import Pages
from carousel.core import records as r
from carousel.core.campaign import NO_NODE, Campaign
from carousel.core.catalog import COMMITTED, Unclaimed
from carousel.core.context import LiveNode
from carousel.core.custody.needs import Tasks, pages
from carousel.errors import Unavailable
from carousel.protocol.alarms import Alarm
from carousel.protocol.commands import Destination
from carousel.protocol.destination import render
from carousel.protocol.storage import DeliverOutputs, OutputKey, OutputsDelivered, Parcel

log = logging.getLogger(__name__)

MAX_ROWS = 20_000  # of one campaign in a round; more than this wait in the ledger
MAX_ORDER_OUTPUTS = 200
MAX_ORDER_BYTES = 1 << 30
ORDER_TIMEOUT_S = 120
SLOWEST_BYTES_PER_S = 1e6  # adds to an order's time limit
ROUNDS = 3  # then what is left waits for a sweep, so that it holds up nothing else
FIRST_PAUSE_S = 0.1
LAST_PAUSE_S = 10.0
FIRST_SWEEP_S = 1.0
LAST_SWEEP_S = 60.0

DELIVERED = np.uint8(r.TaskFlag.DELIVERED)


class Row(NamedTuple):
    task: int
    attempt: int
    revision: int
    size: int
    sha256: bytes
    files: list[tuple[str, int]]


async def run(desk: Desk) -> None:
    """For one term, until cancelled."""
    routes: dict[int, Route] = {}
    async with asyncio.TaskGroup() as group:

        def add(campaign: Campaign) -> None:
            if campaign.spec.destination:
                routes[campaign.id] = Route(desk, campaign, campaign.spec.destination)
                group.create_task(routes[campaign.id].run())

        def applied(record: r.Record, _: Unclaimed) -> None:
            if isinstance(record, r.Declared):
                add(desk.catalog.campaigns[-1])
            elif routes and isinstance(record, r.Committed):
                for x in record.results:
                    if x.campaign in routes:
                        files = [(file.name, file.size) for file in x.files]
                        row = Row(x.task, x.attempt, x.revision, x.size, x.sha256, files)
                        routes[x.campaign].committed(row)

        for campaign in desk.catalog.campaigns:
            add(campaign)
        desk.engine.context.observers.append(applied)
        try:
            await asyncio.Event().wait()
        finally:
            desk.engine.context.observers.remove(applied)


class Route:
    """One campaign's deliveries: new commits as they come, and sweeps for whatever was missed."""

    def __init__(self, desk: Desk, campaign: Campaign, destination: Destination) -> None:
        self._desk, self._campaign, self._destination = desk, campaign, destination
        self._loop = asyncio.get_running_loop()
        self._fresh: list[Row] = []
        self._news = asyncio.Event()
        self._sweep_at: float | None = self._loop.time()
        self._sweep_pause_s = FIRST_SWEEP_S
        self._pause_s = FIRST_PAUSE_S
        self._outages: dict[int, str] = {}  # by node id, until it delivers again
        self._refusal = ""  # the latest, until a sweep meets none

    def committed(self, row: Row) -> None:
        if len(self._fresh) < MAX_ROWS:
            self._fresh.append(row)
        else:
            self._sweep_at = self._loop.time()
        self._news.set()

    async def run(self) -> None:
        while True:
            if self._sweep_at is not None and self._sweep_at <= self._loop.time():
                await self._sweep()
            await self._deliver_fresh()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout_at(self._sweep_at):
                    await self._news.wait()

    async def _deliver_fresh(self) -> None:
        rows, self._fresh = self._fresh, []
        self._news.clear()
        await self._deliver(rows)

    async def _sweep(self) -> None:
        desk, campaign = self._desk, self._campaign
        self._sweep_at, self._refusal = None, ""
        delivered = campaign.facts.delivered
        for tasks in self._backlog():
            try:
                await desk.leader.confirm()  # the ledger has only durable commits
                ledger = desk.ledger.pages([campaign])
                rows = await desk.offload.run(ledger.rows, _rows, ledger, campaign.id, tasks)
            except Unavailable as error:
                log.warning("cannot read the ledger", extra={"cause": str(error)})
                self._sweep_later()
                return
            await self._deliver(rows)
            await self._deliver_fresh()
        stuck = self._sweep_at is not None and campaign.facts.delivered == delivered
        self._sweep_pause_s = min(2 * self._sweep_pause_s, LAST_SWEEP_S) if stuck else FIRST_SWEEP_S
        if self._sweep_at is None:
            self._outages.clear()
        self._show()

    def _sweep_later(self) -> None:
        """Only a refusal is likely to last, and it is the one that costs a read to find again."""
        pause_s = self._sweep_pause_s if self._refusal else min(self._sweep_pause_s, LAST_PAUSE_S)
        if self._sweep_at is None:
            self._sweep_at = self._loop.time() + pause_s

    def _backlog(self) -> Iterator[Tasks]:
        campaign = self._campaign
        waiting: Tasks = np.zeros(0, np.int64)
        for page in pages(campaign):
            due = (campaign.state[page] == COMMITTED) & (campaign.flags[page] & DELIVERED == 0)
            waiting = np.concatenate([waiting, np.flatnonzero(due) + page.start])
            while len(waiting) >= MAX_ROWS:
                yield waiting[:MAX_ROWS]
                waiting = waiting[MAX_ROWS:]
        if len(waiting):
            yield waiting

    def _due(self, row: Row) -> bool:
        campaign = self._campaign
        return campaign.state_at[row.task] == COMMITTED and not campaign.flags[row.task] & DELIVERED

    async def _deliver(self, rows: list[Row]) -> None:
        for _ in range(ROUNDS):
            delivered = self._campaign.facts.delivered
            shares = self._share_out(list(filter(self._due, rows)))
            nodes = self._desk.engine.context.nodes
            senders = sorted(shares, key=lambda node: node in self._outages)
            if not delivered:
                # One node makes the folder. Any that then cannot see it does not share that disk.
                del senders[1:]
            left = await asyncio.gather(*(self._send(nodes[n], shares.pop(n)) for n in senders))
            rows = [row for share in (*left, *shares.values()) for row in share]
            self._show()
            if self._campaign.facts.delivered > delivered:
                self._pause_s = FIRST_PAUSE_S
            elif rows:
                await asyncio.sleep(self._pause_s)
                self._pause_s = min(2 * self._pause_s, LAST_PAUSE_S)
            if not rows:
                return
        self._sweep_later()

    def _share_out(self, rows: list[Row]) -> dict[int, list[Row]]:
        """Each goes to the holder that has less to do, and by choice one that has had no outage."""
        nodes = self._desk.engine.context.nodes
        shares: dict[int, list[Row]] = defaultdict(list)
        for row in rows:
            holders = self._campaign.holder_at[2 * row.task : 2 * row.task + 2]
            here = [n for n in holders if n != NO_NODE and nodes[n].peer is not None]
            if here:
                chosen = min(here, key=lambda n: (n in self._outages, len(shares.get(n, ()))))
                shares[chosen].append(row)
            else:
                self._sweep_later()
        return shares

    async def _send(self, node: LiveNode, rows: list[Row]) -> list[Row]:
        """Returns the rows that are worth another try soon."""
        again: list[Row] = []
        orders = _orders(rows)
        for order in orders:
            timeout_s = ORDER_TIMEOUT_S + sum(row.size for row in order) / SLOWEST_BYTES_PER_S
            make = partial(self._order, order)
            try:
                answer = await errands.ask(self._desk, node, make, OutputsDelivered, timeout_s)
            except Unavailable as error:
                answer = OutputsDelivered(0, [], outage=str(error))
            self._desk.leader.feed(self._record, node, order, answer)
            settled = {*answer.delivered, *(attempt for attempt, _ in answer.refused)}
            again += [row for row in order if row.attempt not in settled]
            if answer.outage:
                self._outages[node.facts.id] = f"{node.facts.name}: {answer.outage}"
                self._sweep_later()  # which ends the alarm, if other nodes deliver these meanwhile
                return again + [row for rest in orders for row in rest]
            self._outages.pop(node.facts.id, None)
        return again

    def _order(self, rows: list[Row], token: int) -> DeliverOutputs:
        campaign, parcels = self._campaign, []
        for row in rows:
            path = partial(
                render,
                self._destination.path,
                campaign=campaign.name,
                task=campaign.tasks.names[row.task],
                attempt=row.attempt,
                revision=row.revision,
            )
            key = OutputKey(campaign.id, row.task, row.attempt)
            parcels.append(Parcel(key, row.sha256, [(path(file=n), size) for n, size in row.files]))
        return DeliverOutputs(token, self._destination.url, parcels, not campaign.facts.delivered)

    def _record(
        self, now: float, node: LiveNode, rows: list[Row], answer: OutputsDelivered
    ) -> None:
        context, campaign = self._desk.engine.context, self._campaign
        tasks = {row.attempt: row.task for row in rows}
        if answer.delivered:
            flags = r.TaskFlag.DELIVERED | (r.TaskFlag.DROPPED if self._destination.drop else 0)
            done = r.pack([tasks[attempt] for attempt in answer.delivered])
            context.record(r.OutputsFlagged(now, campaign.id, done, flags))
        if answer.absent:
            keys = [OutputKey(campaign.id, tasks[attempt], attempt) for attempt in answer.absent]
            self._desk.engine.custody.strike(node.facts.id, keys)
        for attempt, cause in answer.refused[:1]:
            self._refusal = f"task {campaign.tasks.names[tasks[attempt]]}: {cause}"
            self._sweep_later()

    def _show(self) -> None:
        name, url = self._campaign.name, self._destination.url
        context = self._desk.engine.context
        context.clear_alarm("delivery_refused", name)
        context.clear_alarm("delivery_failing", name)
        if self._refusal:
            message = (
                f"some outputs of {name} cannot be delivered to {url}, and are kept. Move away "
                f"what is in their way, such as for {self._refusal}"
            )
            context.raise_alarm(Alarm("delivery_refused", name, message))
        elif self._outages:
            cause = next(iter(self._outages.values()))
            message = f"deliveries of {name} to {url} fail, and are being tried again ({cause})"
            context.raise_alarm(Alarm("delivery_failing", name, message))


def _orders(rows: list[Row]) -> Iterator[list[Row]]:
    order: list[Row] = []
    size_bytes = 0
    for row in rows:
        order.append(row)
        size_bytes += row.size
        if len(order) >= MAX_ORDER_OUTPUTS or size_bytes >= MAX_ORDER_BYTES:
            yield order
            order, size_bytes = [], 0
    if order:
        yield order


def _rows(ledger: Pages, campaign: int, tasks: Tasks) -> list[Row]:
    task = pl.col("task_id")
    wanted = task.is_between(int(tasks[0]), int(tasks[-1])) & task.is_in(tasks.tolist())
    found = ledger.commits().filter((pl.col("campaign") == campaign) & wanted)
    columns = found.select("task_id", "attempt", "revision", "size", "sha256", "files").collect()
    return [
        Row(task_id, attempt, revision, size, sha256, [(f["name"], f["size"]) for f in files])
        for task_id, attempt, revision, size, sha256, files in columns.iter_rows()
    ]
