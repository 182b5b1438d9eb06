"""How a coordinator reaches the others and the witnesses, and what it tells them of itself."""

import asyncio
import dataclasses
import errno
from collections.abc import Awaitable, Callable, Iterable
from enum import StrEnum
from typing import TypeVar

import aiohttp
import msgspec
from msgspec.structs import replace

from carousel.common.files import FORMAT
from carousel.config import Cluster, Site
from carousel.consensus import rules, witness
from carousel.consensus.frames import Head
from carousel.consensus.interface import ROUTES_PREFIX
from carousel.consensus.rules import Disk, Roster
from carousel.consensus.witness import Ask, Handover, WitnessReply
from carousel.core.peers import racks
from carousel.errors import CarouselError, Unavailable, VersionMismatch
from carousel.net import fair_clock, http

T = TypeVar("T")

ANSWER_TIMEOUT_S = 1.0
NO_LIMITS = aiohttp.ClientTimeout()  # beside a call's own
TOUCH_S, RETOUCH_S = 5, 1
STANDING_PATH = ROUTES_PREFIX + "standing"


class Phase(StrEnum):
    STARTING = "starting"  # it is reading its disk
    GATE = "gate"  # it has no member, and its disk does not change
    LEARNER = "learner"
    VOTER = "voter"  # with no quorum in sight
    SERVING = "serving"


class Generation(msgspec.Struct, frozen=True):
    """One etcd cluster. No member of it is ever started twice."""

    number: int
    token: str


class Standing(msgspec.Struct):
    roster: str
    phase: Phase = Phase.STARTING
    visit: str = ""  # new each time it comes to the gate
    disk: Disk = Disk()
    generation: Generation | None = None
    leading: bool = False
    addresses: dict[str, str] = {}  # of the coordinators, as it knows them
    format: int = FORMAT
    etcd: int = 0  # its minor version, if it says
    silent_s: dict[str, float] = {}  # since each member was last gone with its connections open
    failures: int = 0  # the generations that it has formed since it last served


class Refused(Unavailable):
    """The machine is up and the process is not."""


class Peers:
    """Use it inside `async with`."""

    def __init__(self, site: Site) -> None:
        self.site, site.adds_coordinators = site, False
        cluster = self._written = site.cluster
        names, gone = [node.name for node in cluster.coordinator], cluster.gone_witnesses or ()
        self.roster = Roster(names, cluster.witnesses, gone, _domains(cluster))
        self.marked_generation = 0  # the last in which this coordinator has had enough marks
        self.incarnations: dict[str, str] = {}  # of the witnesses, as each last answered
        self.unreached: list[str] = []  # the witnesses that it lacks for a mark, if it lacks any
        self._session: aiohttp.ClientSession | None = None

    async def __aenter__(self) -> "Peers":
        self._session = http.session(self.site, "node")
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.session.close()
        self._session = None

    @property
    def session(self) -> aiohttp.ClientSession:
        if self._session is None:
            raise Unavailable("this coordinator is not running")
        return self._session

    def url(self, name: str) -> str:
        return self.site.url(self.site.coordinator(name))

    def reload(self) -> None:
        """Take up new addresses and racks from cluster.toml, so that they need no restart here.

        The whole process shares the one Site, and so learns them too.
        """
        written, cluster = self.site.reread(), self.site.cluster
        if written is self._written:
            return
        self._written = written
        self.roster = dataclasses.replace(self.roster, domains=_domains(written))
        moved = {node.name: node for node in written.storage}
        storage = [
            replace(node, host=new.host, port=new.port) if (new := moved.get(node.name)) else node
            for node in cluster.storage
        ]
        self.site.cluster = replace(cluster, storage=storage)

    async def standing(self, name: str, timeout_s: float = ANSWER_TIMEOUT_S) -> Standing:
        standing = await self.call(self.url(name) + STANDING_PATH, None, Standing, timeout_s)
        if standing.format != FORMAT:
            raise VersionMismatch(f"it has log format {standing.format}, and this release {FORMAT}")
        return standing

    async def ask(
        self, name: str, ask: Ask, timeout_s: float = 2 * ANSWER_TIMEOUT_S
    ) -> WitnessReply:
        url = self.site.url(self.site.storage(name)) + witness.PATH
        said = await self.call(url, ask, WitnessReply, timeout_s)
        self.incarnations[name] = said.incarnation
        return said

    async def keep_in_touch(self) -> None:
        """With an open connection and a known incarnation, a term's first mark takes one call."""
        while True:
            answers = await self.witness_replies()
            silent = [name for name in self.roster.witnesses if name not in answers]
            self.unreached = silent * (len(answers) < self.roster.marks_needed)
            await asyncio.sleep(RETOUCH_S if self.unreached else TOUCH_S)

    async def witness_replies(
        self, head: Head | None = None, seal: int = 0, sealer: str = ""
    ) -> dict[str, WitnessReply]:
        """Asks the witnesses, and those that the log with this head had if they were others. With
        a seal, the latter also learn that the log is leaving them.
        """
        former = rules.former_witnesses(self.roster, head)
        handover = rules.handover(self.roster, head, seal) if head and seal else None
        ask = Ask(seal, sealer=sealer)
        parting = replace(ask, handover=handover)
        asks = dict.fromkeys(self.roster.witnesses, ask) | dict.fromkeys(former, parting)
        answers, _ = await poll(asks, lambda name: self.ask(name, asks[name]))
        return answers

    async def bystanders(self) -> dict[str, WitnessReply]:
        """Asks the storage nodes that are no witnesses, but may be so in another file."""
        answers, _ = await poll(self._bystanders(), lambda name: self.ask(name, Ask()))
        return answers

    async def keep_bystanders_told(self) -> None:
        """Tells the other storage nodes that earlier generations are over, whenever they answer.
        One of them may be a former witness that missed the change, and would vouch for an old log.
        """
        told: dict[str, int] = {}

        async def tell(name: str) -> None:
            generation = self.marked_generation
            if told.get(name, 0) < generation:
                await self.ask(name, Ask(generation, handover=Handover(generation - 1)))
                told[name] = generation

        while True:
            self.reload()  # also for the witnesses' sake, since both kinds of log run this
            await poll(self._bystanders(), tell)
            await asyncio.sleep(RETOUCH_S)

    def _bystanders(self) -> set[str]:
        return {node.name for node in self.site.cluster.storage} - {*self.roster.witnesses}

    async def call(self, url: str, body: object, answer: type[T], timeout_s: float | None) -> T:
        limits = self.session.timeout if timeout_s is None else NO_LIMITS
        try:
            async with (
                fair_clock.timeout(timeout_s),
                self.session.post(
                    url, data=msgspec.msgpack.encode(body), timeout=limits
                ) as response,
            ):
                await http.check(response)
                return msgspec.msgpack.decode(await response.read(), type=answer)
        except http.UNREACHABLE as error:
            if isinstance(error, OSError) and error.errno == errno.ECONNREFUSED:
                raise Refused(f"nothing answers at {url}") from None
            raise http.explain(url, error) from None
        except msgspec.DecodeError as error:
            raise VersionMismatch(f"{url} answered in an unknown form: {error}") from None


def _domains(cluster: Cluster) -> dict[str, str]:
    places = [racks.Place(node.name, node.host, node.rack or "") for node in cluster.storage]
    return {place.name: it for place, it in zip(places, racks.domains(places)[1], strict=True)}


async def poll(
    names: Iterable[str], ask: Callable[[str], Awaitable[T]]
) -> tuple[dict[str, T], dict[str, CarouselError]]:
    """Ask all at once. Returns the answers, and why the rest gave none."""
    answers: dict[str, T] = {}
    failures: dict[str, CarouselError] = {}

    async def one(name: str) -> None:
        try:
            answers[name] = await ask(name)
        except CarouselError as error:
            failures[name] = error

    await asyncio.gather(*map(one, names))
    return answers, failures
