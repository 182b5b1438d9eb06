"""The part of a rehearsal that runs against the clock: submissions, events, faults, the wait."""

import contextlib
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor

import msgspec
import pyarrow as pa

from carousel.client import Client
from carousel.common import files
from carousel.errors import BadInput, NotFound, Unavailable
from carousel.inputs import selection
from carousel.protocol.api import Submission
from carousel.protocol.commands import ChangeTasks
from carousel.protocol.status import PAGE_CAMPAIGNS, CampaignQuery
from carousel.rehearsal.faults import Faults
from carousel.rehearsal.options import Options
from carousel.rehearsal.script import Origin
from carousel.rehearsal.stage import Part, Stage
from carousel.sim.scenario import Scenario
from carousel.site.local import LocalCluster
from carousel.tape.simulator import conditions

STEP_S = 0.02
STATUS_EVERY_S = 0.25
ORIGIN_NOTICE_S = 1.0  # for the worker processes and the library to learn the origin
OWNERS = 32  # that may be submitting at once
SMALL_TASKS = 1_000  # a campaign with fewer sends its table when it is submitted
CROWD_ROWS = 20  # in each status, if the campaigns are too many to list anyway


class Stuck(Exception):
    """A rehearsal has stopped making progress."""


class Play:
    """Acts as the campaigns' owners would, through the public client alone."""

    def __init__(
        self, scenario: Scenario, stage: Stage, cluster: LocalCluster, options: Options
    ) -> None:
        self._scenario, self._stage, self._cluster = scenario, stage, cluster
        self._options = options
        self._tasks = sum(len(part.files) for part in stage.parts)
        self._over = threading.Event()
        self._threads: list[Future[None]] = []
        self.status = cluster.wait_ready()
        self._asked_at = time.monotonic()  # for `status`
        self.origin = Origin.after(0, options.time_scale)
        self.retried, self.percent = 0, 0.0
        self._accepted: dict[str, int] = {}  # each campaign's tasks

    def run(self, faults: Faults, show: Callable[["Play"], None]) -> None:
        """Returns when every task has committed, the buffer is empty and all is repaired."""
        with (
            Client(self._stage.site, patience_s=self._options.patience_s) as client,
            ThreadPoolExecutor(OWNERS + 2) as pool,
        ):
            try:
                self._threads = [pool.submit(self._watch)]
                self._await_workers()
                tables = {part.spec.name: self._table(client, part) for part in self._stage.parts}
                self._set_origin()
                self._threads.append(pool.submit(self._own, client, pool, tables))
                self._follow(faults, show)
            finally:
                self._over.set()

    def _pause(self) -> None:
        time.sleep(STEP_S)
        self._cluster.check()
        for thread in self._threads:
            if thread.done():
                thread.result()

    def _await_workers(self) -> None:
        wanted = sum(pool.nodes for pool in self._scenario.pools)
        deadline = time.monotonic() + self._options.patience_s
        while (joined := sum(pool.workers for pool in self.status.pools)) < wanted:
            if time.monotonic() > deadline:
                raise Unavailable(f"only {joined} of {wanted} workers have joined")
            self._pause()

    def _set_origin(self) -> None:
        self.origin = origin = Origin.after(ORIGIN_NOTICE_S, self._options.time_scale)
        files.write_atomic(self._stage.folders.origin, msgspec.json.encode(origin))
        for event in self._scenario.events:
            if event.kind == "drives_down" and event.count:
                begin, end = self._unix_time(event.from_s), self._unix_time(event.to_s)
                drives = self._scenario.libraries[event.library].drives
                outage = conditions.Outage(list(range(drives - event.count, drives)), begin, end)
                conditions.add(self._stage.cartridges(event.library), outage)

    def _unix_time(self, scenario_s: float) -> float:
        return self.origin.wall + scenario_s / self.origin.time_scale

    def _table(self, client: Client, part: Part) -> tuple[pa.Table, str | None]:
        """An upload tells the scheduler nothing, so it is made ahead of the campaign's start."""
        table = selection.from_task_table(self._scenario.folder / part.campaign.tasks)
        return table, client.upload(table) if len(part.files) >= SMALL_TASKS else None

    def _own(
        self,
        client: Client,
        pool: ThreadPoolExecutor,
        tables: dict[str, tuple[pa.Table, str | None]],
    ) -> None:
        """Submit each campaign at its start."""
        parts = deque(sorted(self._stage.parts, key=lambda part: part.campaign.start_s))
        calls, wait_s = deque[Future[None]](), 0.0
        while not self._over.wait(wait_s):
            wait_s = STATUS_EVERY_S
            if parts:
                wait_s = min(self.origin.at(parts[0].campaign.start_s) - time.monotonic(), wait_s)
            if wait_s <= 0:
                part = parts.popleft()
                calls.append(pool.submit(self._submit, client, part, *tables.pop(part.spec.name)))
            while calls and calls[0].done():
                calls.popleft().result()

    def _submit(self, client: Client, part: Part, table: pa.Table, upload: str | None) -> None:
        submitted, spec = None, part.spec
        if spec.deadline is not None:
            spec = msgspec.structs.replace(spec, deadline=self._unix_time(spec.deadline))
        with contextlib.suppress(NotFound):  # the upload went with its leader, or has expired
            if upload:
                submitted = client.submit_upload(Submission(spec=spec, upload=upload))
        submitted = submitted or client.submit((spec, table)).submitted
        if not submitted.accepted:
            raise BadInput(submitted.outcome.message)
        self._accepted[part.spec.name] = len(part.files)

    def _retry_held(self, client: Client, name: str) -> None:
        """Once the release is good again, as an owner would. The summary counts these."""
        now_s = self.origin.scenario_s(time.monotonic())
        if not any(e.from_s <= now_s < e.to_s for e in self._scenario.events if e.campaign == name):
            self.retried += client.command(ChangeTasks(campaign=name, verb="retry")).tasks

    def _watch(self) -> None:
        """A status lists the unfinished campaigns first. Those that it leaves out count as done."""
        crowd = len(self._stage.parts) > PAGE_CAMPAIGNS
        query = CampaignQuery(limit=CROWD_ROWS if crowd else PAGE_CAMPAIGNS)
        with Client(self._stage.site, patience_s=0) as client:
            while not self._over.wait(STATUS_EVERY_S):
                asked_at, accepted = time.monotonic(), self._accepted.copy()
                with contextlib.suppress(Unavailable):
                    self.status = client.status(query)
                    committed = accepted | {c.name: c.committed for c in self.status.campaigns}
                    self.percent = 100 * sum(committed.values()) / self._tasks
                    self._asked_at = asked_at
                    for row in self.status.campaigns:
                        if row.held or row.unreadable:
                            self._retry_held(client, row.name)

    def _follow(self, faults: Faults, show: Callable[["Play"], None]) -> None:
        slowest = max((event.factor or 1 for event in self._scenario.events), default=1)
        longest_s = max(part.longest_s for part in self._stage.parts) * max(slowest, 1)
        patience_s = self._options.patience_s + longest_s / self.origin.time_scale
        progress, moved_at, faulty_at = None, time.monotonic(), 0.0
        while self._asked_at <= faulty_at or faults.pending or any(self._unfinished()):
            self._pause()
            faults.step(self.status, self.percent)
            show(self)
            now, status = time.monotonic(), self.status
            if not faults.healed:
                faulty_at = now + STATUS_EVERY_S
            latest = (self.percent, status.tape.read_files, status.buffer.files)
            excused = faults.in_force or any(self._excuses(self.origin.scenario_s(now)))
            if latest != progress or excused:
                progress, moved_at = latest, now
            if now - moved_at > patience_s:
                raise Stuck(
                    f"no progress for {patience_s:.0f} s. The last status, from"
                    f" {now - self._asked_at:.0f} s ago: {'; '.join(self._unfinished())}"
                )

    def _excuses(self, now_s: float) -> Iterator[bool]:
        yield from (now_s < campaign.start_s for campaign in self._scenario.campaigns)
        yield from (event.from_s <= now_s < event.to_s for event in self._scenario.events)

    def _unfinished(self) -> Iterator[str]:
        status, buffer = self.status, self.status.buffer
        if self.percent < 100:
            yield f"{self.percent:.2f}% has committed"
            yield from (f"{c.name}: {c.why.message}" for c in status.campaigns)
        if buffer.files or buffer.arriving_bytes:
            yield f"the buffer has {buffer.files} files, and {buffer.arriving_bytes} bytes to come"
        for campaign in status.campaigns:
            if campaign.outputs_degraded:
                yield f"{campaign.outputs_degraded} outputs of {campaign.name} lack a second copy"
        for node in status.storage:
            if node.state != "up" or node.buffer_bytes:
                yield f"{node.name} is {node.state}, with {node.buffer_bytes} bytes staged"
        for member in status.coordinators:
            if member.role not in ("leader", "follower"):
                yield f"{member.name} is {member.role} ({member.detail})"
