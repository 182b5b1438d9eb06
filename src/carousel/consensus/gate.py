"""The start gate, which a coordinator passes each time before it has an etcd member.

No disk can tell that it is an old copy, so etcd is never restarted on one. Either the others have
a quorum and this coordinator joins them as a new learner, or those at the gate form a new
generation from the freshest log, once `rules` shows that it lacks nothing.
"""

import asyncio
import logging
import secrets
import time
from collections.abc import Callable
from dataclasses import dataclass

import msgspec
from aiohttp import web
from msgspec.structs import replace

from carousel.common.waits import first, in_thread
from carousel.consensus import forgotten, marks, member, room, rules, versions
from carousel.consensus.calls import procedure
from carousel.consensus.folder import Folder
from carousel.consensus.frames import GENESIS, Head
from carousel.consensus.history import History
from carousel.consensus.interface import ROUTES_PREFIX, Obstacle, awaited_nodes
from carousel.consensus.peers import (
    ANSWER_TIMEOUT_S,
    STANDING_PATH,
    Generation,
    Peers,
    Phase,
    Standing,
    poll,
)
from carousel.consensus.rules import Disk
from carousel.consensus.spread import ReplicatedBlobs
from carousel.consensus.witness import WitnessReply
from carousel.errors import Conflict, Unavailable

log = logging.getLogger(__name__)

POLL_S = 0.1
# Without it, two that each see a different majority arrive form rival generations. That is safe,
# but each undoes the other.
SETTLE_S = 0.5
# If everything has been down, the one that is late may have a restore that no witness has heard of.
COLD_SETTLE_S = 5
TURN_S = 5  # that each who may form the cluster is given, before the next tries too
# etcd's database ends in a hole of up to 16 MiB. On a full tmpfs, to map that is to die of SIGBUS.
READING_ROOM_BYTES = 20 * 10**6
INVITE_PATH = ROUTES_PREFIX + "invite"
INVITED = "the generation that it has been invited to"


class Invitation(msgspec.Struct):
    generation: Generation
    visit: str  # good only while the invited has stayed at the gate


@dataclass(frozen=True, slots=True)
class Ticket:
    generation: Generation
    sponsor: str | None = None  # to join as a learner, through this coordinator's member
    history: History | None = None  # for the one who forms the generation, to load into it


class Gate:
    def __init__(
        self,
        name: str,
        folder: Folder,
        peers: Peers,
        blobs: ReplicatedBlobs,
        leading: Callable[[], bool],
        etcd: Callable[[], int],
    ) -> None:
        self._leading, self._etcd = leading, etcd
        self.standing = Standing(peers.roster.digest)
        self.obstacle = "its disk to be read"
        self._name, self._folder, self._peers, self._blobs = name, folder, peers, blobs
        self._address = peers.url(name)
        self.failures = 0
        self.silent_at: dict[str, float] = {}
        self._histories: list[History] = []
        self._invited = asyncio.Event()
        self._objections: list[str] = []
        self._company: set[str] = set()  # who was last seen at the gate, and since when
        self._company_at = 0.0
        self._turns_at: float | None = None  # since when this company has lacked nothing

    def routes(self) -> list[web.RouteDef]:
        return [
            procedure(STANDING_PATH, type(None), self._tell),
            procedure(INVITE_PATH, Invitation, self._accept),
        ]

    def leave(self) -> None:
        """This coordinator's member has ended, or is about to."""
        self.standing = Standing(self._peers.roster.digest)

    async def enter(self) -> Ticket:
        """Only while this coordinator has no member."""
        disk = await in_thread(self._read_disk)
        self._invited.clear()
        self._company = set()
        self.standing = Standing(self.standing.roster, Phase.GATE, secrets.token_hex(8), disk)
        before: dict[str, Standing] = {}
        ticket = None
        while ticket is None:
            others = await self.survey()
            ticket = await self._try(before, others)
            before = others
        self._histories = []
        return ticket

    async def survey(self) -> dict[str, Standing]:
        """The other coordinators that answer, and agree on what the cluster is."""
        self._peers.reload()
        names = [name for name in self._peers.roster.coordinators if name != self._name]
        answers, failures = await poll(names, self._standing_of)
        self._objections = [
            f"{name}: {error}"
            for name, error in sorted(failures.items())
            if not isinstance(error, Unavailable)
        ]
        return answers

    def wait_for(self, obstacle: str) -> None:
        obstacle = Obstacle("; ".join([obstacle, *self._objections]), awaited_nodes(obstacle))
        if obstacle != self.obstacle:
            log.info("waiting for %s", obstacle)
        self.obstacle = obstacle

    async def _try(self, before: dict[str, Standing], now: dict[str, Standing]) -> Ticket | None:
        if self.standing.generation:
            await self._invited.wait()
            return Ticket(self.standing.generation)
        for name, other in now.items():
            if other.phase == Phase.SERVING and other.generation:
                self.standing.phase, self.standing.generation = Phase.LEARNER, other.generation
                return Ticket(other.generation, sponsor=name)
        # Those seen at the gate twice were all there at one moment. If they are a majority, then
        # every earlier generation had lost its quorum for good by then.
        present = {self._name: self.standing} | {
            name: other
            for name, other in now.items()
            if other.phase == Phase.GATE and name in before and before[name].visit == other.visit
        }
        if present.keys() != self._company:
            self._company, self._company_at = {*present}, time.monotonic()
            self._turns_at = None
        try:
            return await self._form(present)
        except Unavailable as error:
            if before or not now:
                self.wait_for(error.args[0])  # `str` would drop an obstacle's nodes
        await asyncio.sleep(POLL_S)
        return None

    async def _form(self, present: dict[str, Standing]) -> Ticket:
        """Raises Unavailable with what to wait for."""
        minors = {name: one.etcd for name, one in present.items()} | {self._name: self._etcd()}
        if clash := versions.clash(minors):
            raise Unavailable(f"another version of etcd: {clash}")
        roster = self._peers.roster
        disks = rules.without_overtaken({name: one.disk for name, one in present.items()})
        best = disks[rules.freshest(disks)].head
        heard, others = await self._hear(best, len(disks))
        # Bystanders may be the witnesses of another cluster.toml, under which the log went on.
        heard |= {
            name: said
            for name, said in others.items()
            if best is None or (said.mark and best < said.mark)
        }
        self._await_turn(present, disks, heard)
        history = await first(self._secure(), self._unless_invited())

        if self.standing.generation:
            raise Unavailable(INVITED)
        # After the seal, no earlier leader can acknowledge an entry past the mark that is read.
        number = rules.next_generation(disks.values(), heard.values())
        heard = await self._seal(number, disks, heard)
        history = forgotten.settled(history, roster, others | heard)
        generation = Generation(number, secrets.token_hex(8))

        async def invite(name: str) -> None:
            invitation = Invitation(generation, present[name].visit)
            url = self._peers.url(name) + INVITE_PATH
            await self._peers.call(url, invitation, type(None), ANSWER_TIMEOUT_S)

        await self._accept(Invitation(generation, self.standing.visit))
        self.failures += 1  # until it serves
        await poll(present.keys() - {self._name}, invite)
        old = history.head
        epoch = rules.last_epoch(disks.values(), heard.values())
        origin = old.origin or old.generation
        head = roster.stamp(replace(old, generation=number, epoch=epoch, origin=origin))
        log.info("forming the cluster", extra={"generation": number, "sequence": head.sequence})
        return Ticket(generation, history=History(history.base, history.links, head))

    async def _hear(
        self, best: Head | None, present: int
    ) -> tuple[dict[str, WitnessReply], dict[str, WitnessReply]]:
        """Ask the witnesses. Ask the bystanders too, unless all are here with a log that served."""
        peers = self._peers
        if present < peers.roster.majority:
            return {}, {}
        if best and best.generation != best.origin and present == len(peers.roster.coordinators):
            return await peers.witness_replies(best), {}
        return await asyncio.gather(peers.witness_replies(best), peers.bystanders())

    async def _seal(
        self, number: int, disks: dict[str, Disk], heard: dict[str, WitnessReply]
    ) -> dict[str, WitnessReply]:
        """A slow witness that is needed gets as long as a leader would give it. It is asked for the
        same seal again, since a higher one would take it another fsync.
        """
        roster, ends_at = self._peers.roster, time.monotonic() + marks.PATIENCE.last_s
        while not self.standing.generation:
            answers = await self._peers.witness_replies(disks[self._name].head, number)
            sealed = {name: said for name, said in answers.items() if name in heard}
            if self._name in rules.founders(roster, disks, sealed):
                return sealed
            if len(sealed) == len(heard) or time.monotonic() >= ends_at:
                obstacle = rules.obstacle(roster, disks, sealed)
                raise Unavailable(obstacle or "a fresher log than its own")
            await asyncio.sleep(POLL_S)
        raise Unavailable(INVITED)

    def _await_turn(
        self, present: dict[str, Standing], disks: dict[str, Disk], heard: dict[str, WitnessReply]
    ) -> None:
        """One that is sick, and cannot form the cluster, must not stop those that can."""
        roster, now = self._peers.roster, time.monotonic()
        if obstacle := rules.obstacle(roster, disks, heard):
            self._turns_at = None
            raise Unavailable(obstacle)
        self._turns_at = self._turns_at or now
        failures = {name: one.failures for name, one in present.items()}
        failures[self._name] = self.failures
        queue = sorted(rules.founders(roster, disks, heard), key=failures.__getitem__)
        if self._name not in queue:
            raise Unavailable(f"{queue[0]}, whose log is fresher, to form the cluster")
        is_cold = heard and not any(said.current for said in heard.values())
        settle_s = COLD_SETTLE_S if is_cold else SETTLE_S
        settled_at = self._company_at + settle_s * (len(disks) < len(roster.coordinators))
        if now < settled_at:
            raise Unavailable("any others that are starting")
        late = self._histories and forgotten.awaited(self._histories[0], roster, heard)
        begins_at = max(settled_at, self._turns_at + forgotten.LATE_S * bool(late))
        if late and now < begins_at:
            raise Unavailable(late)
        if now < begins_at + TURN_S * queue.index(self._name):
            raise Unavailable(f"{queue[0]} to form the cluster")

    async def _secure(self) -> History:
        """This disk's log, from the newest checkpoint whose blobs are still to be had."""
        failures = []
        for history in self._histories or [History(None, [], Head(0, 0, 0, GENESIS, ""))]:
            try:
                await self._blobs.secure(await in_thread(history.blobs), history.head.sequence + 1)
                return history
            except Unavailable as error:
                failures.append(error)
        raise failures[0]

    async def _unless_invited(self) -> History:
        await self._invited.wait()
        raise Unavailable(INVITED)

    async def _accept(self, invitation: Invitation) -> None:
        if (self.standing.phase, self.standing.visit) != (Phase.GATE, invitation.visit):
            raise Unavailable(f"{self._name} has left the gate")
        self.standing = replace(self.standing, phase=Phase.VOTER, generation=invitation.generation)
        try:
            await in_thread(lambda: self._folder.record_generation(invitation.generation.number))
        finally:
            self._invited.set()

    async def _tell(self, _: None) -> Standing:
        self._peers.reload()
        names = self._peers.roster.coordinators
        addresses = {name: self._peers.url(name) for name in names}
        leading, etcd = self._leading(), self._etcd()
        silent_s = {name: time.monotonic() - at for name, at in self.silent_at.items()}
        standing = replace(self.standing, addresses=addresses, leading=leading, etcd=etcd)
        return replace(standing, failures=self.failures, silent_s=silent_s)

    async def _standing_of(self, name: str) -> Standing:
        standing = await self._peers.standing(name)
        if standing.roster != self.standing.roster:
            raise Conflict(
                "it runs with other coordinators or witnesses in its cluster.toml "
                "(restart every coordinator with the same file)"
            )
        if (address := standing.addresses.get(self._name)) != self._address:
            raise Conflict(f"its cluster.toml has {self._name} at {address}")
        if clash := versions.clash({"it": standing.etcd, self._name: self._etcd()}):
            raise Conflict(clash)
        return standing

    def _read_disk(self) -> Disk:
        self._folder.clear_drafts()
        room.require(self._folder.path, READING_ROOM_BYTES)
        found = self._folder.salvage()
        if found.unreadable or found.greatest != (found.history and found.history.head):
            self._folder.set_aside()
        self._histories = found.histories
        self._folder.settle(found.frames() if found.history else None)
        room.require(self._folder.path, member.ROOM_BYTES)
        return self._folder.describe(found)
