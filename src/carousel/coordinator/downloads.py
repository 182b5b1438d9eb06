"""The leader's part in `carousel get`.

A download is a campaign whose one worker is its owner's client. Its tasks commit with no output.
"""

import asyncio
import hashlib
import time
from collections.abc import Callable
from typing import NoReturn

from msgspec.structs import replace

from carousel.common.units import spelled_out
from carousel.coordinator.context import LeaderContext
from carousel.core.catalog.state import Catalog
from carousel.core.catalog.ties import download_of
from carousel.errors import BadInput, Forbidden, TooLarge, Unavailable
from carousel.net.security import Identity
from carousel.protocol import commands as c
from carousel.protocol.base import Message
from carousel.protocol.worker import LEASE_POOL, Ended, Held, Report, Resources, Result, WorkerHello

LOOK_EVERY_S = 1
MAX_SLOTS = 1_000
MAX_ATTEMPTS = 4 * MAX_SLOTS  # running, waiting for a slot, or awaiting a verdict
MAX_TEXT = 200  # characters
_OF_NOTHING = hashlib.sha256().digest()


class ClientLink:
    """Lets the link of an owner or an operator work for one download, and do nothing else."""

    def __init__(self, catalog: Catalog, identify: Callable[[], Identity]) -> None:
        """`identify` raises once the caller's token has been revoked."""
        self._catalog, self._identify = catalog, identify
        self._campaign = -1

    def screen(self, messages: list[Message]) -> list[Message]:
        """Return messages for the core, made anew from bounded fields of the caller's.

        Complaints of nodes are left out: a person's network says nothing about the cluster.
        """
        try:
            identity = self._identify()
        except Forbidden as ended:  # the caller's folder may have a later sign-in
            raise Unavailable(f"{ended}; the link must be opened anew") from None
        hellos = [self._hello(it, identity) for it in messages if isinstance(it, WorkerHello)]
        reports = [it for it in messages if isinstance(it, Report)]
        rows: list[Held | Result | Ended] = [it for hello in hellos for it in hello.attempts]
        held = len(rows)
        for report in reports:
            rows += [*report.results, *report.ended]
        news = len(rows) - held, sum(len(it.started) for it in reports), len(reports)
        if len(hellos) > 1 or max(held, *news) > MAX_ATTEMPTS:
            raise TooLarge(f"a download holds {MAX_ATTEMPTS:,} attempts at most, and greets once")
        if any(it.campaign != self._campaign for it in rows):
            raise Forbidden("this link may report only on the tasks of its own download")
        return [*hellos, *map(_report, reports)]

    def _hello(self, hello: WorkerHello, identity: Identity) -> WorkerHello:
        catalog, name = self._catalog, hello.pool.removeprefix(LEASE_POOL)
        if not (campaign := download_of(catalog, hello.pool)):
            pool = _short(hello.pool)
            raise Forbidden(f"{pool} is no download's pool, so it takes the worker's token")
        if identity.role != "operator" and catalog.owner_of(campaign) != identity.person:
            raise Forbidden(f"the download {name} does not belong to {identity.person}")
        self._campaign = campaign.id
        # With names of its own, it cannot displace a worker or get a worker's host blamed.
        return WorkerHello(
            f"{name}:{_short(hello.worker)}",
            f"{name}@{_short(hello.host)}",
            hello.pool,
            min(hello.slots, MAX_SLOTS),
            Resources(),
            hello.attempts,
            draining=hello.draining,
            connection=hello.connection,
            is_new=hello.is_new,
            release=_short(hello.release),
        )


def _report(report: Report) -> Report:
    """A download's results have no output, and it has no log."""
    results = [
        Result(it.attempt, it.campaign, it.task, it.revision, it.seconds, 0, _OF_NOTHING, [], [])
        for it in report.results
    ]
    ended = [
        replace(it, cause=_short(it.cause), log_tail=_short(it.log_tail)) for it in report.ended
    ]
    extra = min(report.extra, MAX_SLOTS)
    return Report(report.started, results, ended, report.draining, extra=extra)


def _short(text: str) -> str:
    return spelled_out(text[:MAX_TEXT])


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
