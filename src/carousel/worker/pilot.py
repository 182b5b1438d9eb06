"""A worker as a process of its own: its deadline, its idle timeout and its signals."""

import asyncio
import contextlib
import logging
import os
import signal
import time
from dataclasses import dataclass
from pathlib import Path

import msgspec

from carousel.common.eventlog import EventLog
from carousel.common.waits import first
from carousel.config import Site
from carousel.errors import BadInput, NotFound
from carousel.net import http, security
from carousel.net.search import Search
from carousel.protocol.operation import CAPACITY_PATH, Capacity
from carousel.transfer.client import StorageClient
from carousel.transfer.probe import OwnDisk
from carousel.worker import machine
from carousel.worker.command import CommandRunner, payload_environment
from carousel.worker.node import Offer, Worker

# Slurm kills 30 s after TERM. In this time the commands die and the last verdicts arrive.
LEAVE_S = 5.0
POOLS_WAIT_S = 10  # longer than a failover

log = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class Settings:
    offer: Offer
    scratch: Path
    cache_bytes: int
    idle_timeout_s: float | None = None
    journal: Path | None = None
    hide_secrets: bool = True


async def _pools(site: Site) -> list[str]:
    """Return the pools in force, or those of cluster.toml if no leader answers in time."""
    async with http.session(site, "worker") as session:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(POOLS_WAIT_S):
                url = await Search(site, session, may_detour=True).leader(0)
                async with session.get(url + CAPACITY_PATH) as reply:
                    await http.check(reply)
                    return msgspec.json.decode(await reply.read(), type=Capacity).pools
    return site.cluster.pools


async def run(site: Site, settings: Settings) -> None:
    """Returns once drained, idle or at the deadline. If cancelled, hands its work back first."""
    offer = settings.offer
    if not security.token_path(site, "worker").exists():
        raise NotFound(
            f"{site.folder} has no worker.token, so no worker can run from it. Run this on a "
            "worker's host, with --cluster naming a folder from `carousel bundle worker`"
        )
    if offer.pool not in site.cluster.pools and offer.pool not in (pools := await _pools(site)):
        raise BadInput(
            f"the cluster has no pool named {offer.pool!r}; its pools are {', '.join(pools)}. "
            "An operator adds a pool with `carousel pool add`"
        )
    environment = payload_environment(os.environ, security.token(site, "worker"))
    async with contextlib.AsyncExitStack() as stack:
        slot_cores = max(offer.resources.cores // offer.slots, 1)
        runner = CommandRunner(
            site.cluster.id,
            settings.scratch,
            settings.cache_bytes,
            environment,
            slot_cores,
            site,
            offer.resources.memory_bytes,
        )
        stack.push_async_callback(runner.close)
        await runner.prepare(site.secrets if settings.hide_secrets else None)
        storage = StorageClient(site, "worker")
        stack.push_async_callback(storage.close)
        scratch = stack.enter_context(contextlib.closing(OwnDisk(settings.scratch)))
        storage.node_health.probe_own_disk = scratch.probe
        events = EventLog(settings.journal, f"worker-{offer.pool}")
        stack.callback(events.close)
        worker = Worker(site, offer, runner, storage, events, runner.overlaps)
        asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, worker.drain)
        limit_bytes = offer.resources.memory_bytes or machine.memory_bytes()
        guard = runner.guard.watch(limit_bytes, offer.slots, worker.jobs, worker.stop)
        await first(serve(worker, settings.idle_timeout_s), guard)


async def serve(worker: Worker, idle_timeout_s: float | None = None) -> None:
    working = asyncio.create_task(worker.run())
    watching = asyncio.create_task(_until_time_to_leave(worker, idle_timeout_s))
    try:
        await asyncio.wait([working, watching], return_when=asyncio.FIRST_COMPLETED)
    finally:
        watching.cancel()
        try:
            if not working.done():
                await _leave(worker)
        finally:
            working.cancel()
            await asyncio.wait([working])
    if not working.cancelled():
        working.result()


async def _until_time_to_leave(worker: Worker, idle_timeout_s: float | None) -> None:
    deadline = worker.offer.deadline
    left_s = None if deadline is None else deadline - time.monotonic()
    try:
        async with asyncio.timeout(left_s):
            while not (worker.draining and worker.idle):
                await _until_busy(worker, idle_timeout_s)
                await _until_idle(worker)
    except TimeoutError:
        log.info("leaving: the deadline has come")


async def _until_busy(worker: Worker, idle_timeout_s: float | None) -> None:
    try:
        async with asyncio.timeout(idle_timeout_s):
            while worker.idle and not worker.draining:
                await _change(worker)
    except TimeoutError:
        log.info("leaving: no work for %g s", idle_timeout_s)
        worker.drain()


async def _until_idle(worker: Worker) -> None:
    while not worker.idle:
        await _change(worker)


async def _change(worker: Worker) -> None:
    worker.changed.clear()
    await worker.changed.wait()


async def _leave(worker: Worker) -> None:
    worker.hand_back()
    try:
        async with asyncio.timeout(LEAVE_S):
            await _until_idle(worker)
            await worker.flush()
    except TimeoutError:
        log.warning("leaving with results that have no verdict; their tasks will run again")
