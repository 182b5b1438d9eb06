"""The part of a rehearsal that runs against the clock: submissions, events, faults, the wait."""

import contextlib
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor

import msgspec

from carousel import files
from carousel.client import Client
from carousel.errors import BadInput, NotFound, Unavailable
from carousel.inputs import selection
from carousel.protocol.api import Submission
from carousel.protocol.commands import ChangeTasks
from carousel.rehearsal.faults import Faults
from carousel.rehearsal.options import Options
from carousel.rehearsal.script import Origin
from carousel.rehearsal.stage import Part, Stage
from carousel.sim.scenario import Scenario
from carousel.site.local import LocalCluster
from carousel.tape import conditions

STEP_S = 0.02
STATUS_EVERY_S = 0.25
ORIGIN_NOTICE_S = 1.0  # for the worker processes and the library to learn the origin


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
        self.retried = 0

    @property
    def percent(self) -> float:
        return 100 * sum(campaign.committed for campaign in self.status.campaigns) / self._tasks

    def run(self, faults: Faults, show: Callable[["Play"], None]) -> None:
        """Returns when every task has committed, the buffer is empty and all is repaired."""
        parts = self._stage.parts
        uploaded = threading.Barrier(len(parts) + 1, action=self._set_origin)
        with ThreadPoolExecutor(len(parts) + 1) as pool:
            try:
                self._threads = [pool.submit(self._watch)]
                self._await_workers()
                self._threads += [pool.submit(self._own, part, uploaded) for part in parts]
                while uploaded.n_waiting < len(parts):
                    self._pause()
                uploaded.wait()
                self._follow(faults, show)
            finally:
                self._over.set()
                uploaded.abort()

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
                begin, end = (
                    origin.wall + s / origin.time_scale for s in (event.from_s, event.to_s)
                )
                drives = self._scenario.libraries[event.library].drives
                outage = conditions.Outage(list(range(drives - event.count, drives)), begin, end)
                conditions.add(self._stage.cartridges(event.library), outage)

    def _own(self, part: Part, uploaded: threading.Barrier) -> None:
        """An upload tells the scheduler nothing, so it is made ahead of the campaign's start."""
        with Client(self._stage.site, patience_s=self._options.patience_s) as client:
            table = self._scenario.folder / part.campaign.tasks
            upload = client.upload(selection.from_task_table(table))
            uploaded.wait()
            if self._over.wait(self.origin.at(part.campaign.start_s) - time.monotonic()):
                return
            try:
                submitted = client.submit_upload(Submission(spec=part.spec, upload=upload))
            except NotFound:  # the upload went with its leader, or has expired
                submitted = client.submit((part.spec, selection.from_task_table(table))).submitted
            if not submitted.accepted:
                raise BadInput(submitted.outcome.message)
            while not self._over.wait(STATUS_EVERY_S):
                self._retry_held(client, part.spec.name)

    def _retry_held(self, client: Client, name: str) -> None:
        """Once the release is good again, as an owner would. The summary counts these."""
        now_s = self.origin.scenario_s(time.monotonic())
        held = any(c.held + c.unreadable for c in self.status.campaigns if c.name == name)
        broken = (e.from_s <= now_s < e.to_s for e in self._scenario.events if e.campaign == name)
        if held and not any(broken):
            self.retried += client.command(ChangeTasks(campaign=name, verb="retry")).tasks

    def _watch(self) -> None:
        with Client(self._stage.site, patience_s=0) as client:
            while not self._over.wait(STATUS_EVERY_S):
                asked_at = time.monotonic()
                with contextlib.suppress(Unavailable):
                    self.status = client.status()
                    self._asked_at = asked_at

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
            if latest != progress or any(self._excuses(self.origin.scenario_s(now))):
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
