"""The leader's part in `carousel get`.

A download is a campaign whose one worker is its owner's client. Its tasks commit with no output.
"""

import asyncio
import time
from collections.abc import Callable
from typing import NoReturn

from carousel.coordinator.context import LeaderContext
from carousel.core.catalog.state import Catalog
from carousel.errors import BadInput, Forbidden
from carousel.net.security import Identity
from carousel.protocol import commands as c
from carousel.protocol.base import Message
from carousel.protocol.worker import LEASE_POOL, Ended, Held, Report, Result, WorkerHello

LOOK_EVERY_S = 1
MAX_SLOTS = 1_000


class ClientLink:
    """Lets the link of an owner or an operator work for one download, and do nothing else."""

    def __init__(self, catalog: Catalog, identify: Callable[[], Identity]) -> None:
        """`identify` raises once the caller's token has been revoked."""
        self._catalog, self._identify = catalog, identify
        self._campaign = -1

    def screen(self, messages: list[Message]) -> list[Message]:
        """Return the messages for the core. Complaints of nodes are left out: a person's network
        says nothing about the cluster's health.
        """
        identity = self._identify()
        for message in messages:
            attempts: list[Held | Result | Ended] = []
            if isinstance(message, WorkerHello):
                self._greet(message, identity)
                attempts += message.attempts
            elif isinstance(message, Report):
                attempts += message.results + message.ended
            if any(attempt.campaign != self._campaign for attempt in attempts):
                raise Forbidden("this link may report only on the tasks of its own download")
        return [message for message in messages if isinstance(message, WorkerHello | Report)]

    def _greet(self, hello: WorkerHello, identity: Identity) -> None:
        catalog, name = self._catalog, hello.pool.removeprefix(LEASE_POOL)
        known = name != hello.pool and name in catalog.campaign_ids
        if not (known and c.is_download((campaign := catalog.campaign(name)).spec.command)):
            raise Forbidden(f"{hello.pool} is no download's pool, so it takes the worker's token")
        if identity.role != "operator" and catalog.owner_of(campaign) != identity.person:
            raise Forbidden(f"the download {name} does not belong to {identity.person}")
        self._campaign = campaign.id
        # With names of its own, it cannot displace a worker or get a worker's host blamed.
        hello.worker, hello.host = f"{name}:{hello.worker}", f"{name}@{hello.host}"
        hello.slots = min(hello.slots, MAX_SLOTS)


def check_submission(catalog: Catalog, spec: c.CampaignSpec) -> None:
    if c.is_download(spec.command) and (spec.destination or spec.outputs_of or spec.intermediate):
        raise _no_outputs(spec.name)
    parent = spec.outputs_of.campaign if spec.outputs_of else ""
    if parent in catalog.campaign_ids and c.is_download(catalog.campaign(parent).spec.command):
        raise _no_outputs(parent)


def check_change(catalog: Catalog, change: c.Amend | c.Redo) -> None:
    command = catalog.campaign(change.campaign).spec.command
    only_priority = isinstance(change, c.Amend) and not (
        change.command or change.destination or change.settings
    )
    if not only_priority and (c.is_download(command) or c.is_download(change.command or ())):
        raise _no_outputs(change.campaign)


def _no_outputs(name: str) -> BadInput:
    return BadInput(
        f"{name} is a download by `carousel get`, which runs no command and has no outputs: "
        "only its priority can be changed. Submit a campaign instead"
    )


async def cancel_unattended(leading: LeaderContext) -> NoReturn:
    """Cancel each download whose client has had no link for the workers' grace."""
    seen_at: dict[str, float] = {}
    grace_s = leading.site.cluster.timers.worker_grace_s
    while True:
        await asyncio.sleep(LOOK_EVERY_S)
        with leading.leader.alone("cancelling unattended downloads"):
            now, pools = time.monotonic(), leading.engine.scheduler.workforce.pools
            unfinished = leading.catalog.unfinished.values()
            names = [it.name for it in unfinished if c.is_download(it.spec.command)]
            seen_at = {name: seen_at.get(name, now) for name in names}
            for name in names:
                pool = pools.get(LEASE_POOL + name)
                if pool and any(worker.peer is not None for worker in pool.workers.values()):
                    seen_at[name] = now
                elif now > seen_at[name] + grace_s:
                    cancel = c.ChangeCampaign(campaign=name, verb="cancel")
                    await leading.leader.ask(leading.engine.command, cancel, None)
