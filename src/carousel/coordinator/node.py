"""A coordinator: it follows the log, leads when elected, and starts over when deposed."""

import asyncio
import gc
import logging
import math
import sys
import time
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NoReturn
from weakref import WeakSet

import aiohttp
from aiohttp import web
from aiohttp.typedefs import Handler

from carousel.common import files
from carousel.common.waits import first
from carousel.config import Site
from carousel.consensus.interface import BACKUP_PATH, Lost, Term, awaited_nodes
from carousel.consensus.open import open_log
from carousel.coordinator import (
    api,
    calls,
    downloads,
    growth,
    login,
    memory,
    samples,
    scratch,
    superseding,
    troubles,
)
from carousel.coordinator.archive import ArchiveStore
from carousel.coordinator.context import LeaderContext
from carousel.coordinator.failed_terms import FailedTerms
from carousel.coordinator.leader import Leader
from carousel.coordinator.notifier import Notifier
from carousel.coordinator.offload import Offload
from carousel.coordinator.replica import Replica
from carousel.coordinator.uploads import Uploads
from carousel.coordinator.watch import Watch
from carousel.coordinator.watchdog import Watchdog
from carousel.core.catalog.cold_store import ColdStoreDamaged
from carousel.errors import Forbidden, Unavailable
from carousel.locality import heap, prefetch
from carousel.net import health, http, process, search, security, wire
from carousel.net.relay import Relay
from carousel.net.relay_processes import RelayProcesses
from carousel.net.security import Identity
from carousel.protocol import levels
from carousel.protocol.status import CoordinatorStatus
from carousel.web import page

log = logging.getLogger(__name__)

# The loop gives up the interpreter lock at every socket call, and by default would then wait 5 ms
# for a planning thread to hand it back.
SWITCH_INTERVAL_S = 0.0002
RESIGN_TIMEOUT_S = 2
# Enough for commits to resume at once. The rest of a large cluster's nodes poll, and so spread out.
MAX_WAITING_PROBES = 32
PROBE_WAIT_S = 1
VOUCH_EVERY_S = 0.5
TRUST_TOKENS_S = 55  # with the age of a poll, that keeps within the promised minute
ADDRESSES_EVERY_S = INDEX_EVERY_S = 1


class Coordinator:
    def __init__(self, site: Site, name: str, data: Path, session: aiohttp.ClientSession) -> None:
        self.site, self.session, self._name = site, session, name
        self.log = open_log(site, name, data)
        self.watch = Watch(site, name, data, session)
        self.relay = Relay(site, inside=True)
        self.leading: LeaderContext | None = None
        self._leading = asyncio.Event()
        self._waiting_probes = asyncio.Semaphore(MAX_WAITING_PROBES)
        self._vouching, self._vouched_at = asyncio.Lock(), 0.0
        self._current_at = -math.inf  # the replica has all that was recorded before then
        self._uploads, self._offload = Uploads(data / "uploads"), Offload()
        self._archives = ArchiveStore(self.log.blobs, data / "index")
        medium = partial(scratch.Mapping, data)
        self._new_replica = partial(Replica, self.log.blobs, self._archives, medium)
        self._replica = self._new_replica()
        self._watchdog = Watchdog(is_lone=len(site.cluster.coordinator) == 1)
        self._failed_terms = FailedTerms()
        self._old_catalogs = WeakSet[object]()  # that work from an earlier term still holds

    def member(self) -> CoordinatorStatus:
        waiting = self.log.waiting_for()
        return CoordinatorStatus(
            name=self._name,
            role="waiting" if waiting else "leader" if self.leading else "follower",
            sequence=self._replica.sequence,
            detail=str(waiting or ""),
            awaited_nodes=awaited_nodes(waiting),
            handicap=self.log.handicap(),
            level=levels.LEVEL,
            failed_terms=tuple(self._failed_terms.own()),
        )

    def is_ready(self) -> bool:
        """Return whether this coordinator leads, or can pass requests to a leader."""
        is_led = bool(self.leading) or self.watch.leaders_sequence() is not None
        return is_led and not self.log.waiting_for()

    def worker_links(self) -> int:
        """Return how many workers have links to this process."""
        return self.leading.leader.hub.workers if self.leading else self.relay.peers

    @web.middleware
    async def vouch(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        """Before it calls a named token unknown, a leader makes sure that no successor has issued
        it. Such requests take turns, so that strangers cannot flood the log.
        """
        token, leading = http.token_of(request), self.leading
        named = token.startswith(security.PERSONAL_PREFIX)
        if leading and named and security.digest(token) not in leading.catalog.site.people.tokens:
            try:
                await self._confirm_in_turn(leading.leader)
            except Unavailable as error:
                return http.error_response(error)
        return await handler(request)

    async def _confirm_in_turn(self, leader: Leader) -> None:
        arrived_at = time.monotonic()
        async with self._vouching:
            if self._vouched_at < arrived_at:
                await asyncio.sleep(self._vouched_at + VOUCH_EVERY_S - time.monotonic())
                began = time.monotonic()
                await leader.confirm()
                self._vouched_at = began

    def person(self, request: web.Request, token: str) -> Identity:
        """A follower may be behind, so it leaves to the leader a new token, and in the end any."""
        if request.path.removeprefix(wire.THROUGH) == BACKUP_PATH:
            raise Forbidden("a backup holds secrets, so it takes the cluster's own operator token")
        known = self._replica.catalog.site.people.tokens.get(security.digest(token))
        if known and known.has_expired(time.time()):
            raise Forbidden(f"the sign-in of {known.name} has expired: give `carousel login` again")
        if known and known.revoked_at is not None:
            raise Forbidden(f"the token of {known.name} has been revoked")
        is_stale = time.monotonic() > self._current_at + TRUST_TOKENS_S
        if not self.leading and (known is None or is_stale):
            raise Unavailable(f"{self._name} does not lead, and cannot vouch for this token")
        if known is None:
            again = ". If it is from a sign-in, give `carousel login` again"
            advice = again if self.site.reread().login else ""
            raise Forbidden(f"the token is not one of this cluster's{advice}")
        return Identity(known.role, known.name)

    async def keep_up(self) -> NoReturn:
        """Note how recently this coordinator has had all that a leader had, revocations too."""
        wanted, seen_at = None, 0.0
        while True:
            if wanted is None:
                wanted, seen_at = self.watch.leaders_sequence(), time.monotonic()
            if self.leading:
                wanted, self._current_at = None, time.monotonic()
            elif wanted is not None and self._replica.sequence >= wanted:
                wanted, self._current_at = None, seen_at
            elif time.monotonic() > seen_at + TRUST_TOKENS_S:
                wanted = None
            await asyncio.sleep(VOUCH_EVERY_S)

    async def wait_to_lead(self) -> None:
        """For a short while at most."""
        if not self._waiting_probes.locked():
            with suppress(TimeoutError):
                async with self._waiting_probes, asyncio.timeout(PROBE_WAIT_S):
                    await self._leading.wait()

    async def take_part(self) -> None:
        self._archives.tidy()
        await first(self._take_terms(), memory.collect_while_any(self._old_catalogs))

    async def _take_terms(self) -> NoReturn:
        while True:
            chores = self.watch.copy_history(), self.relay.run(), self._keep_indexed()
            following = self._replica.follow(self.log), self._replica.keep_sealing()
            try:
                term = await first(*following, *chores)
                with self._watchdog.watching():
                    await self._lead(term)
            except (Lost, ColdStoreDamaged) as lost:
                log.warning("reading the log again", extra={"cause": str(lost)})
            self._old_catalogs.add(self._replica.catalog)
            self._replica = self._new_replica()
            gc.collect()  # the old catalog goes before the new one is read

    async def _keep_indexed(self) -> NoReturn:
        """Keep the inventory's index ready, so that a new leader can answer at once."""
        count = 0
        while True:
            await asyncio.sleep(INDEX_EVERY_S)
            changes = self._replica.catalog.site.inventory
            # While it catches up, each look would merge runs that the next one replaces.
            if count != len(changes) and not self.log.waiting_for():
                blobs = [record.blob for record in changes]
                with suppress(Unavailable, OSError):  # a request would be told of it
                    await asyncio.to_thread(self._archives.at, blobs)
                    count = len(blobs)

    async def watch_certificates(self) -> None:
        """Followers watch too, so that a failover does not clear the alarms."""

        def storage_urls() -> dict[str, str]:
            nodes = self._replica.catalog.site.nodes
            return {node.name: node.url for node in nodes if node.standing != "destroyed"}

        await self.watch.certificates.watch(storage_urls)

    async def _tell_addresses(self, leader: Leader) -> None:
        while True:
            leader.hub.tell_addresses(search.addresses(self.site))
            await asyncio.sleep(ADDRESSES_EVERY_S)

    async def _lead(self, term: Term) -> None:
        """A bug ends only the term, unless it is an error with no request or campaign behind it."""
        log.info("leading", extra={"epoch": term.epoch, "sequence": self._replica.sequence})
        catalog = self._replica.catalog
        try:
            aside = self._failed_terms.records(catalog, term.epoch, self.watch.failed_terms())
            headcount = self.relay.take_headcount()
            leader = Leader(self.site, self._replica, term, self._offload, headcount, aside)
            self.leading = LeaderContext(self.site, leader, self._offload, self._uploads)
            self._leading.set()
            chores = (
                self._tell_addresses(leader),
                self.watch.record_history(leader),
                growth.follow(self.leading),
                login.end_expired(leader),
                downloads.cancel_unattended(self.leading),
                self.watch.survey_crowd(leader),
            )
            follow_ups = superseding.finish_redos(self.leading), samples.cancel_failed(self.leading)
            notifier = Notifier(self.site, leader, self.watch)
            await first(
                leader.run(), notifier.run(), *chores, *follow_ups, memory.keep_pages_huge()
            )
        except (Lost, ColdStoreDamaged):
            raise
        except Exception as bug:
            if self.leading and (request := self.leading.leader.failed_request):
                troubles.report(request.what, bug)
            elif not self._failed_terms.note(catalog, term.epoch, bug):
                if not isinstance(bug, troubles.LongTurn):
                    raise
                troubles.report("a turn", bug)
        finally:
            if self.leading:
                self.leading.residents.stop()
            self.leading = None
            self._leading.clear()
            self._uploads.clear()
            log.info("no longer leading", extra={"epoch": term.epoch})
            with suppress(Lost, TimeoutError):
                await asyncio.wait_for(term.resign(), RESIGN_TIMEOUT_S)


async def run(site: Site, name: str, data: Path) -> None:
    sys.setswitchinterval(SWITCH_INTERVAL_S)
    memory.return_freed_columns()
    memory.sort_for_sets()
    if not (heap.reuse_warm_blocks() and prefetch.NATIVE):
        log.warning("a C module is missing or cannot load, so each commit may cost more")
    with files.locked(data):
        await _serve(site, name, data)


async def _serve(site: Site, name: str, data: Path) -> None:
    async with http.session(site, "node") as session:
        coordinator = Coordinator(site, name, data, session)
        app = http.application(site, api.roles_for, coordinator.person)
        app.middlewares.insert(0, coordinator.vouch)
        app.on_response_prepare.append(calls.end_plain_connection)
        app.add_routes([*api.Api(coordinator).routes(), *coordinator.log.routes()])
        app.add_routes(health.routes(coordinator.is_ready))
        logins = login.Logins(site, name, lambda: coordinator.leading, coordinator.log.leader)
        app.add_routes(logins.routes())
        page.add_to(app, site.coordinator_urls, lambda: site.reread().login is not None)
        async with (
            RelayProcesses(site, name, coordinator.worker_links) as relays,
            http.serve(app, site, site.coordinator(name), divert=relays.take),
        ):
            chores = (
                coordinator.watch.poll_others(),
                coordinator.watch.reports.keep_saved(),
                coordinator.keep_up(),
                memory.collect_garbage(),
            )
            # The log stops last, since a leader needs it to resign.
            await first(
                coordinator.take_part(),
                coordinator.watch_certificates(),
                *chores,
                process.return_freed_memory(),
                coordinator.log.run(),
            )
