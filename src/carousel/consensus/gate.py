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

from carousel.consensus import member, room, rules, versions
from carousel.consensus.calls import procedure
from carousel.consensus.folder import Folder
from carousel.consensus.frames import GENESIS, Head
from carousel.consensus.history import History
from carousel.consensus.interface import ROUTES_PREFIX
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
from carousel.errors import Conflict, Unavailable
from carousel.waits import in_thread

log = logging.getLogger(__name__)

POLL_S = 0.1
# Without it, two that each see a different majority arrive form rival generations. That is safe,
# but each undoes the other.
SETTLE_S = 0.5
# etcd's database ends in a hole of up to 16 MiB. On a full tmpfs, to map that is to die of SIGBUS.
READING_ROOM_BYTES = 20 * 10**6
INVITE_PATH = ROUTES_PREFIX + "invite"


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
        self._history: History | None = None
        self._invited = asyncio.Event()
        self._objections: list[str] = []
        self._company: set[str] = set()  # who was last seen at the gate, and since when
        self._company_at = 0.0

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
        self._history = None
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
        obstacle = "; ".join([obstacle, *self._objections])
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
        try:
            return await self._form(present)
        except Unavailable as error:
            if before or not now:
                self.wait_for(str(error))
        await asyncio.sleep(POLL_S)
        return None

    async def _form(self, present: dict[str, Standing]) -> Ticket:
        """Raises Unavailable with what to wait for."""
        minors = {name: one.etcd for name, one in present.items()} | {self._name: self._etcd()}
        if clash := versions.clash(minors):
            raise Unavailable(f"another version of etcd: {clash}")
        roster, disks = self._peers.roster, {name: one.disk for name, one in present.items()}
        heard = await self._peers.testimonies() if len(disks) >= roster.majority else {}
        if obstacle := rules.obstacle(roster, disks, heard):
            raise Unavailable(obstacle)
        if (freshest := rules.freshest(disks)) != self._name:
            raise Unavailable(f"{freshest}, whose log is the freshest, to form the cluster")
        if len(disks) < len(roster.coordinators) and time.monotonic() - self._company_at < SETTLE_S:
            raise Unavailable("any others that are starting")
        history = self._history or History(None, [], Head(0, 0, 0, GENESIS, ""))
        await self._blobs.secure(await in_thread(history.blobs), history.head.sequence + 1)

        if self.standing.generation:
            raise Unavailable("the generation that it has been invited to")
        # After the seal, no earlier leader can acknowledge an entry past the mark that is read.
        number = rules.next_generation(disks.values(), heard.values())
        sealed = await self._peers.testimonies(seal=number)
        heard = {name: said for name, said in sealed.items() if name in heard}
        if obstacle := rules.obstacle(roster, disks, heard):
            raise Unavailable(obstacle)
        generation = Generation(number, secrets.token_hex(8))

        async def invite(name: str) -> None:
            invitation = Invitation(generation, present[name].visit)
            url = self._peers.url(name) + INVITE_PATH
            await self._peers.call(url, invitation, type(None), ANSWER_TIMEOUT_S)

        await self._accept(Invitation(generation, self.standing.visit))
        await poll(present.keys() - {self._name}, invite)
        head = replace(history.head, generation=number, roster=roster.digest)
        log.info("forming the cluster", extra={"generation": number, "sequence": head.sequence})
        return Ticket(generation, history=History(history.base, history.links, head))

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
        return replace(self.standing, addresses=addresses, leading=leading, etcd=etcd)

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
        self._history = history = self._folder.salvage().history
        self._folder.settle(history)
        room.require(self._folder.path, member.ROOM_BYTES)
        return Disk(
            history.head if history else None,
            history.base_sequence if history else 0,
            self._folder.generation(),
            self._folder.is_founder,
        )
