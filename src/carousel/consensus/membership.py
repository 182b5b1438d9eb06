"""A coordinator's life in the etcd cluster: through the gate, to a vote, and back to the gate."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress

import aiohttp

from carousel.common.backoff import Backoff
from carousel.common.waits import first, in_thread
from carousel.consensus import member, room, versions
from carousel.consensus.alarms import Alarms
from carousel.consensus.folder import Folder
from carousel.consensus.gate import Gate, Ticket
from carousel.consensus.gateway import TIMEOUT_S, Gateway, Members, connect
from carousel.consensus.history import History
from carousel.consensus.leadership import ReplicatedTerm
from carousel.consensus.peers import (
    ANSWER_TIMEOUT_S,
    Generation,
    Peers,
    Phase,
    Refused,
    Standing,
    poll,
)
from carousel.consensus.spread import ReplicatedBlobs
from carousel.consensus.store import CLOSED, OPEN, Store, View
from carousel.errors import Corrupt, Unavailable
from carousel.net import fair_clock

log = logging.getLogger(__name__)

POLL_S = 0.05
HEALTH_POLL_S = 0.25
SILENCE_POLL_S = 0.5
TURN_POLL_S = 2
RETRY = Backoff(0.1, 3)
TROUBLE_S = 2  # without a quorum for longer than an election of etcd's takes
STUCK_S = 15  # without one, although a majority of the coordinators is in reach
MAX_STUCK_S = 120  # it doubles, or a machine that is slow to start etcd would start it for ever
ABANDONED_S = 60  # a seat whose holder is out of reach; freeing it stops commits for a moment
CATCH_UP_S = 300
HAND_OVER_S = 0.5
PLANNED_HAND_OVER_S = 5  # nothing waits for this one
# A leader makes way so long after a renewal, or after its election. So the others go first, and the
# gaps of two failovers never add up.
LEADER_LAST_S = 15
# A write of etcd's leader can hang for 10 s on a connection from before a partition. To remove
# that peer meanwhile would stop the leader, and every commit, for the rest of that time.
LINGER_S = 11


class Membership:
    def __init__(self, name: str, folder: Folder, peers: Peers, blobs: ReplicatedBlobs) -> None:
        self.process = process = member.Process(peers.site, name, folder)
        self.gate = Gate(name, folder, peers, blobs, self._leading, lambda: process.version)
        self.store: Store | None = None  # from when this member votes in an open generation
        self.leader: str | None = None
        self.term: ReplicatedTerm | None = None  # from when this coordinator stands for election
        self.alarms: Alarms | None = None
        self._damage = asyncio.Queue[Corrupt](1)
        self._stuck_s: float = STUCK_S
        self._cut_off: tuple[Generation, float] | None = None  # when it last lacked a quorum
        self._name, self._folder, self._peers, self._blobs = name, folder, peers, blobs
        self._ssl = process.identity.ssl

    async def run(self) -> None:
        await first(self._run_members(), self.process.identity.follow_files())

    async def _run_members(self) -> None:
        self.process.check_ports()
        async with connect(self._ssl) as session:
            retry_s = RETRY.first_s
            while True:
                try:
                    with room.writing(self._folder.path):
                        await self._live(session)
                except room.DiskFull as error:
                    self.gate.wait_for(str(error))
                    self._blobs.clear_scratch()
                except Unavailable as error:
                    self.gate.wait_for(str(error))
                finally:
                    retry_s = RETRY.first_s if self.store else RETRY.following(retry_s)
                    self.store = self.leader = self.alarms = None
                    self.gate.leave()
                    if self.term:
                        self.term.end("its etcd member has stopped")
                    await self.process.stop()
                await asyncio.sleep(retry_s)

    def rebuild(self, store: Store, damage: Corrupt) -> None:
        """This member has given an answer that the log's checksums refuse."""
        if store is self.store and self._damage.empty():
            self._damage.put_nowait(damage)

    def _leading(self) -> bool:
        return bool(self.term and not self.term.over)

    async def _live(self, etcd: aiohttp.ClientSession) -> None:
        """One member's life. It ends only by raising, with the reason to go back to the gate."""
        await in_thread(self.process.find_again)
        ticket = await self.gate.enter()
        gateway = Gateway(etcd, member.client_url(self.process.node), self._ssl)
        local = Store(gateway, ticket.generation)
        work = self._take_part(ticket, local, etcd)
        del ticket  # it may hold the whole log

        async def serving() -> dict[str, Gateway]:
            others = await self.gate.survey()
            names = [name for name, one in others.items() if one.phase == Phase.SERVING]
            return {name: self._gateway(etcd, name) for name in (self._name, *names)}

        async def damaged() -> None:
            raise await self._damage.get()

        self._damage = asyncio.Queue(1)
        self.alarms = Alarms(self._name, self.process.quota_bytes, serving)
        watches = self.alarms.watch(local.gateway), room.watch(self._folder.path), damaged()
        began = time.monotonic()
        try:
            await first(self.process.watch(), work, *watches, self._note_silences(local.generation))
        except Corrupt as error:
            log.error("this etcd member is damaged, so it is rebuilt", extra={"cause": error})
            raise Unavailable(f"a new etcd member, since {error}") from error
        except asyncio.CancelledError:
            await self.hand_over(local.gateway)
            raise
        finally:
            # Half, since the first to give up takes the others with it.
            if self.store is None and time.monotonic() - began > self._stuck_s / 2:
                self._stuck_s = Backoff(STUCK_S, MAX_STUCK_S).following(self._stuck_s)

    def _gateway(self, etcd: aiohttp.ClientSession, name: str) -> Gateway:
        return Gateway(etcd, member.client_url(self._peers.site.coordinator(name)))

    async def _take_part(self, ticket: Ticket, local: Store, etcd: aiohttp.ClientSession) -> None:
        if ticket.sponsor:
            await self._join(ticket.sponsor, local, etcd)
        else:
            self.gate.wait_for(f"generation {ticket.generation.number} of the cluster to form")
            nodes = [self._peers.site.coordinator(name) for name in self._peers.roster.coordinators]
            members = [(node.name, member.peer_url(node)) for node in nodes]
            self.process.start(ticket.generation.token, members, joining=False)
        loading = self._load(local, ticket.history)
        del ticket
        raise Unavailable(await first(self._vote(local), loading, self._outlive_authority(local)))

    async def _outlive_authority(self, local: Store) -> str:
        """Return when this member should make way for one that knows a renewed authority."""
        process, identity = self.process, self.process.identity
        term, since = self.term, time.monotonic()
        while True:
            is_outdated = identity.trusted != process.trusted
            if not is_outdated or term is not self.term:
                term, since = self.term, time.monotonic()
            may_go = not self._leading() or time.monotonic() >= since + LEADER_LAST_S
            if is_outdated and (
                not identity.is_accepted_by(process.trusted)
                or (may_go and await self._take_turn(local))
            ):
                break
            await asyncio.sleep(TURN_POLL_S)
        await self.hand_over(local.gateway, PLANNED_HAND_OVER_S)
        return "a new etcd member, which trusts the renewed authority"

    async def _take_turn(self, local: Store) -> bool:
        """Take the seat if the others can do without this member. It is kept until the rejoin."""

        async def is_spare() -> bool:
            serving = sum(one.phase == Phase.SERVING for one in (await self.gate.survey()).values())
            return serving >= self._peers.roster.majority

        with suppress(Unavailable):
            holder, seat = await local.take_seat(self._name)
            if holder == self._name:
                if await is_spare():
                    return True
                await local.free_seat(seat)
        return False

    async def _load(self, local: Store, history: History | None) -> str:
        for batch in local.loading(history) if history else ():
            while True:
                with suppress(Unavailable):
                    # A write made before etcd has a leader would only run into its timeout.
                    await local.view(timeout_s=TIMEOUT_S)
                    await local.load(batch)
                    break
                await asyncio.sleep(POLL_S)
        del history
        return await asyncio.Future()

    async def _join(self, sponsor: str, local: Store, etcd: aiohttp.ClientSession) -> None:
        remote = Store(self._gateway(etcd, sponsor), local.generation)
        await self._check_versions(sponsor, remote, etcd)
        await self._fetch_blobs(remote)
        await self._linger(local.generation)
        seat = await self._take_seat(remote)
        self.gate.wait_for(f"its log to catch up with {sponsor}'s")
        my_id, added = await self._replace_member(remote.gateway)

        async def others_know() -> bool:
            """etcd takes its id from any member, and one that lags would give it the old one."""
            voting = [name for name, one in (await self.gate.survey()).items() if one.generation]
            lists, _ = await poll(voting, lambda name: self._gateway(etcd, name).members())
            return all(my_id in (one.id for one in members) for members in lists.values())

        await _until(others_know, TROUBLE_S, "the other members to hear of this one")
        members = [
            (self._name if one.id == my_id else one.id, one.peer_urls[0]) for one in added.members
        ]
        self.process.start(local.generation.token, members, joining=True)
        await self._catch_up(remote, local, my_id)
        await self._fetch_blobs(remote)

        async def promoted() -> bool:
            await remote.gateway.promote(my_id)
            return True

        await _until(promoted, self._stuck_s, "promotion to a voter")
        self.gate.standing.phase = Phase.VOTER
        await remote.free_seat(seat)

    async def _check_versions(
        self, sponsor: str, remote: Store, etcd: aiohttp.ClientSession
    ) -> None:
        """Asks the members themselves, since a coordinator of an earlier release does not say."""
        others = [name for name in self._peers.roster.coordinators if name != self._name]
        said, _ = await poll(others, lambda n: self._gateway(etcd, n).versions(ANSWER_TIMEOUT_S))
        mine = self.process.version
        minors = {name: versions.minor(one.member) for name, one in said.items()}
        if clash := versions.clash(minors | {self._name: mine}):
            raise Unavailable(f"another version of etcd: {clash}")
        # etcd never takes an older member back, but a new generation begins with no version.
        if sponsor in said and versions.minor(said[sponsor].cluster) > mine:
            await remote.close()
            raise Unavailable(f"a new generation, since this one has left etcd 3.{mine} behind")

    async def _linger(self, generation: Generation) -> None:
        """A process that has just started knows nothing of how the last ended. The others do."""
        others = [
            one for one in (await self.gate.survey()).values() if one.generation == generation
        ]
        ages_s = [one.silent_s[self._name] for one in others if self._name in one.silent_s]
        if self._cut_off and self._cut_off[0] == generation:
            ages_s.append(time.monotonic() - self._cut_off[1])
        if (left_s := LINGER_S - min(ages_s, default=LINGER_S)) > 0:
            self.gate.wait_for("the others' connections to its last etcd member to close")
            await asyncio.sleep(left_s)

    async def _note_silences(self, generation: Generation) -> None:
        """Of members that vanish without closing their connections, as a killed process does."""
        self.gate.silent_at, misses = {}, dict[str, int]()
        names = [name for name in self._peers.roster.coordinators if name != self._name]
        while True:
            answers, failures = await poll(names, self._peers.standing)
            misses |= {name: 0 for name, one in answers.items() if one.generation == generation}
            for name in misses.keys() & failures.keys():
                misses[name] = 0 if isinstance(failures[name], Refused) else misses[name] + 1
                if misses[name] > 1:  # a call may break just as a process is killed
                    self.gate.silent_at[name] = time.monotonic()
            await asyncio.sleep(SILENCE_POLL_S)

    async def _take_seat(self, remote: Store) -> int:
        """One joins at a time, so that etcd's quorum is always a majority of all coordinators."""
        rival, first_try, seen_at, working_at = "", 0, 0.0, 0.0
        while True:
            holder, revision = await remote.take_seat(self._name)
            if holder == self._name:
                return revision
            self.gate.wait_for(f"{holder} to finish joining")
            if holder != rival:
                rival, first_try = holder, revision
                seen_at = working_at = time.monotonic()
            # One that answers may have given up, as with a full disk, or fail time after time.
            other = (await self.gate.survey()).get(holder)
            if other and other.phase == Phase.LEARNER and revision == first_try:
                working_at = min(time.monotonic(), seen_at + CATCH_UP_S)
            if time.monotonic() - working_at > ABANDONED_S:
                await remote.close()
                raise Unavailable(f"a new generation, since {holder} has not managed to join")
            await asyncio.sleep(HEALTH_POLL_S)

    async def _replace_member(self, remote: Gateway) -> tuple[str, Members]:
        url = member.peer_url(self.process.node)
        for one in await remote.members():
            if one.name == self._name or url in one.peer_urls or one.is_learner:
                await remote.remove(one.id)
        added = await remote.add_learner(url)
        return next(one.id for one in added.members if url in one.peer_urls), added

    async def _catch_up(self, remote: Store, local: Store, my_id: str) -> None:
        target = (await remote.open_view()).revision
        deadline = time.monotonic() + CATCH_UP_S
        while time.monotonic() < deadline:
            found_id, revision = my_id, 0
            with suppress(Unavailable):
                found_id, revision = await local.applied()
            if found_id != my_id:
                raise Unavailable("a member of an earlier generation to stop")
            if revision >= target:
                return
            await _until(remote.open_view, TROUBLE_S, "a quorum of the others")
            await asyncio.sleep(POLL_S)
        raise Unavailable(f"etcd, which did not catch up in {CATCH_UP_S} s")

    async def _fetch_blobs(self, remote: Store) -> None:
        await self._blobs.gather(await remote.named_blobs(), 0)

    async def _vote(self, local: Store) -> str:
        """Stay for as long as there is hope for this member, and then say why there is none."""
        revision = 0
        well_at = alone_at = fair_clock.now()
        while True:
            view = None
            with suppress(Unavailable):
                view = await local.view(timeout_s=TIMEOUT_S)
            if view and view.state == CLOSED:
                # Stay a moment, so that the others still have the quorum to read the same.
                self.gate.standing.phase = Phase.VOTER
                await asyncio.sleep(2 * HEALTH_POLL_S)
                return "a new generation: this one has been closed"
            if view and (view.state == OPEN or view.revision > revision):
                revision, well_at = view.revision, fair_clock.now()
                alone_at = well_at
                self._serve(local, view)
            elif fair_clock.now() - well_at > TROUBLE_S:
                if self.gate.standing.phase == Phase.SERVING:
                    self.gate.wait_for("its etcd member to find a quorum")
                self.gate.standing.phase, self.leader = Phase.VOTER, None
                others = await self.gate.survey()
                self._cut_off = local.generation, time.monotonic()
                if len(others) + 1 < self._peers.roster.majority:
                    self.gate.wait_for("a majority of the coordinators to be in reach")
                    alone_at = fair_clock.now()
                if self._hopeless(local.generation, others, fair_clock.now() - alone_at):
                    return "a new member: this one has lost its quorum"
            await asyncio.sleep(HEALTH_POLL_S if view and view.state == OPEN else POLL_S)

    def _serve(self, local: Store, view: View) -> None:
        if view.state != OPEN:
            return
        if self.store is None:
            log.info("voting", extra={"generation": local.generation.number})
            self._blobs.hold_all(view.head.sequence + 1)
            self._folder.unmark_founder()
            self._folder.drop_damaged()
            self.gate.failures = 0
            seed = self.gate.standing.disk.head
            if seed and seed.generation == seed.origin > view.head.origin:
                log.error("a restore is dropped, since the others formed a cluster without it")
            if seed and seed > view.head:
                # A restore that the running cluster has overtaken must not come to life later.
                self._folder.seed.unlink(missing_ok=True)
        self.store, self.leader = local, view.tenure.name or None
        self.gate.standing.phase, self._stuck_s = Phase.SERVING, STUCK_S

    def _hopeless(self, mine: Generation, others: dict[str, Standing], in_reach_s: float) -> bool:
        serving = [one.generation for one in others.values() if one.phase == Phase.SERVING]
        if any(one and one != mine and one.number >= mine.number for one in serving):
            return True
        majority = self._peers.roster.majority
        voters = 1 + sum(
            one.generation == mine and one.phase != Phase.LEARNER for one in others.values()
        )
        outnumbered = mine not in serving and voters < majority <= 1 + len(others)
        return outnumbered or in_reach_s > self._stuck_s

    async def hand_over(self, local: Gateway, patience_s: float = HAND_OVER_S) -> None:
        """Give up etcd's lead and then the cluster's, so that a successor finds etcd at work."""
        if self.gate.standing.phase != Phase.SERVING:
            return
        with suppress(Unavailable, TimeoutError):
            async with asyncio.timeout(patience_s):
                await self._move_etcd_leader(local)
        if self.term:
            await self.term.resign()

    async def leads_etcd(self) -> bool:
        with suppress(Unavailable):
            return bool(self.store and await self.store.gateway.is_leader())
        return False

    async def step_back(self) -> None:
        """Hand over from a slow machine. etcd passes its lead only to a member that has caught up,
        which none may do over this link. Then the others have to hold an election.
        """
        if self.store:
            await self.hand_over(self.store.gateway)
        if await self.leads_etcd():
            await self.process.fall_silent()

    async def _move_etcd_leader(self, local: Gateway) -> None:
        """Spare the others an election, if this member is etcd's leader."""
        if not await local.is_leader():
            return
        others = await self.gate.survey()
        for one in await local.members():
            if one.name in others and others[one.name].phase == Phase.SERVING:
                return await local.move_leader(one.id)


async def _until(attempt: Callable[[], Awaitable[object]], patience_s: float, what: str) -> None:
    deadline = time.monotonic() + patience_s
    while True:
        try:
            if await attempt():
                return
            cause = "not yet"
        except Unavailable as error:
            cause = str(error)
        if time.monotonic() > deadline:
            raise Unavailable(f"{what} ({cause})")
        await asyncio.sleep(POLL_S)
