"""What a coordinator knows beyond its core: how the others are, and the history of the charts."""

import asyncio
import logging
import math
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import NoReturn, TypeVar
from weakref import WeakKeyDictionary

import aiohttp
import msgspec
from msgspec.structs import replace

from carousel.config import CoordinatorConfig, Site
from carousel.consensus import checked
from carousel.consensus.placement import crowded_rack, spread_witnesses
from carousel.consensus.rules import Roster
from carousel.coordinator import detours, history
from carousel.coordinator.certificates import Certificates
from carousel.coordinator.leader import Leader
from carousel.coordinator.node_reports import NodeReports
from carousel.core.interface import Job
from carousel.core.views import peers
from carousel.errors import CarouselError
from carousel.net import fair_clock, http
from carousel.protocol.alarms import Alarm
from carousel.protocol.levels import LEVEL
from carousel.protocol.status import (
    CampaignQuery,
    CampaignStatus,
    CoordinatorStatus,
    FailedTerm,
    Sample,
    Status,
)

T = TypeVar("T")

POLL_S = 1
COUNT_WAIT_S = 0.3

HISTORY_COPY_S = 10
POLL_TIMEOUT_S = 2
GLANCES_PER_TURN = 5_000
SHARED_CAMPAIGNS = 1_000  # in an answer that several callers share

log = logging.getLogger(__name__)


@dataclass
class _Shared:
    """One answer for all who ask together."""

    campaigns: set[int] = field(default_factory=set)
    status: Status | None = None


class Watch:
    def __init__(self, site: Site, name: str, data: Path, session: aiohttp.ClientSession) -> None:
        self._site, self._name, self._session = site, name, session
        self.reports = NodeReports(site, data / "node-reports.json")
        self._others: dict[str, CoordinatorStatus] = {}
        self._following_since: dict[str, float] = {}  # on the monotonic clock
        self._counting: dict[Leader, asyncio.Task[None]] = {}
        # Until it is worked out. It must not keep a deposed leader's catalog alive.
        self._answers: WeakKeyDictionary[Leader, _Shared] = WeakKeyDictionary()
        self.certificates = Certificates(site, name)
        self.history: list[Sample] = []
        self._led_at = -math.inf  # when some coordinator was last known to lead
        self.client_detoured_at = -math.inf  # on the monotonic clock

    async def status(self, leader: Leader, query: CampaignQuery | None = None) -> Status:
        """Those who ask together share one answer, worked out after the last of them has asked.
        So a leader that has fallen behind does not fall further behind for each who waits.
        """
        await self._prepare(leader)
        wanted, matching = leader.survey.select(query or CampaignQuery())
        page = leader.survey.page(await self._shared_status(leader, wanted), wanted)
        self.reports.locate(page)
        return replace(page, campaigns_matching=matching, cluster=self._site.cluster.label)

    async def campaigns(self, leader: Leader, query: CampaignQuery) -> list[CampaignStatus]:
        """Return some campaigns' rows, at a cost that goes by them and not by the site."""
        await self._prepare(leader)
        if leader.now() > leader.survey.at + POLL_S:
            await self._shared_status(leader, [])
        leader.engine_now()
        rows = leader.survey.rows(leader.survey.select(query)[0])
        self.reports.locate_rows(rows)
        return rows

    async def names(self, leader: Leader, query: CampaignQuery) -> list[str]:
        """Name the campaigns that match at this moment, whatever the query's `limit`."""
        await self._take_census(leader)
        campaigns = leader.catalog.campaigns
        numbers, _ = leader.survey.select(replace(query, limit=len(campaigns)))
        return [campaigns[number].name for number in numbers]

    async def status_for_hooks(self, leader: Leader) -> Status:
        """Return a status with the rows of campaigns whose end, or new start, may be news."""
        await self._prepare(leader)
        names = leader.engine.notices.of_interest(leader.survey.census.ended_names)
        known = leader.catalog.campaign_ids
        status = await self._shared_status(leader, [known[name] for name in names])
        rows = [known[row.name] for row in status.campaigns]
        return leader.survey.page(status, rows, leader.engine.notices.followed())

    async def survey_crowd(self, leader: Leader) -> NoReturn:
        """Examine the unfinished campaigns in turns, if they are too many for each answer."""
        durations = leader.engine.context.durations
        await asyncio.sleep(durations.chores_wait_s(len(leader.catalog.unfinished)))
        while True:
            await asyncio.sleep(POLL_S / (leader.survey.parts if leader.survey.crowded else 1))
            with leader.alone("the search for campaigns in trouble"):
                await self._take_census(leader)
                if leader.survey.crowded:
                    await self._count_buffer(leader)
                    await self._shared_status(leader, leader.survey.next_part())

    async def _prepare(self, leader: Leader) -> None:
        await self._take_census(leader)
        await self._count_buffer(leader)
        await leader.after_late_append()

    async def _take_census(self, leader: Leader) -> None:
        while leader.survey.census.catch_up(GLANCES_PER_TURN) or leader.engine.outputs.scan():
            await asyncio.sleep(0)

    async def _shared_status(self, leader: Leader, campaigns: list[int]) -> Status:
        while len(self._answers.setdefault(leader, _Shared()).campaigns) > SHARED_CAMPAIGNS:
            await asyncio.sleep(0)
        answer = self._answers[leader]
        answer.campaigns.update(campaigns)
        try:
            await asyncio.sleep(0)  # for the other requests that have come in
        finally:
            if self._answers.get(leader) is answer:
                del self._answers[leader]
        if answer.status is None:
            answer.status = self._status(leader, answer.campaigns)
        return answer.status

    def _status(self, leader: Leader, campaigns: set[int]) -> Status:
        engine = leader.engine_now()
        status = leader.survey.status(campaigns)
        unchecked = engine.outputs.unchecked()
        for node in status.storage:
            node.checking = node.name in unchecked
            emptied = node.state == "draining" and not (node.buffer_bytes or node.share_bytes)
            if emptied and not engine.outputs.holds_outputs(leader.catalog.node_ids[node.name]):
                node.state = "drained"
        _keep_needed_witnesses(status, self._site.cluster.witnesses)
        status.add_alarms(_unspread_witnesses(status, self._site.cluster.witnesses))
        sequence = leader.replica.sequence
        me = CoordinatorStatus(name=self._name, role="leader", sequence=sequence, level=LEVEL)
        # One that led when it was last polled has been deposed since, and may well be dead.
        deposed = {x.name for x in self._others.values() if x.role == "leader"}
        others = [
            replace(x, role="unreachable", detail="not heard since it led")
            if x.name in deposed
            else x
            for x in self._others.values()
        ]
        status.coordinators = sorted([me, *others], key=lambda row: row.name)
        status.settling |= bool(deposed)
        status.add_alarms([*self.certificates.alarms(), *self._damage(leader)])
        status.add_alarms(self.reports.alarms(engine.context))
        if alarm := detours.alarm(self._name, leader, self.client_detoured_at):
            status.add_alarms([alarm])
        status.add_alarms(
            Alarm(
                "coordinator_missing",
                row.name,
                f"coordinator {row.name} is {row.role}" + f" for {row.detail}" * bool(row.detail),
                (f"carousel coordinator {row.name}",) if row.role == "unreachable" else (),
            )
            for row in self._others.values()
            if row.role in ("waiting", "unreachable")
        )
        context = engine.context
        if context.now > context.started_at + context.durations.peer_alarm_s:  # it has asked anew
            status.add_alarms(
                Alarm("node_out_of_reach", row.name, f"coordinator {row.name} {row.handicap}")
                for row in self._others.values()
                if row.handicap and row.role == "follower"
            )
        for name, since in self._following_since.items():
            if time.monotonic() > since + context.durations.peer_alarm_s:  # and so have its callers
                status.add_alarms(peers.of_follower(context, name))
        return status

    def _damage(self, leader: Leader) -> list[Alarm]:
        first = leader.replica.blobs.damaged()[:1]
        return [Alarm("bulk_file_damaged", self._name, checked.advice(path)) for path in first]

    async def poll_others(self) -> None:
        while True:
            found = await self.ask_others()
            self._others = {row.name: row for row in found}
            if any(row.role == "leader" for row in found):
                self._led_at = time.time()
            self._following_since = {
                row.name: self._following_since.get(row.name, time.monotonic())
                for row in found
                if row.role == "follower"
            }
            await asyncio.sleep(POLL_S)

    async def ask_others(self) -> list[CoordinatorStatus]:
        others = [node for node in self._site.cluster.coordinator if node.name != self._name]
        return await asyncio.gather(*map(self._member, others))

    def failed_terms(self) -> list[FailedTerm]:
        """Return those of the others, as of the last poll."""
        return [it for row in self._others.values() for it in row.failed_terms]

    def leaders_sequence(self) -> int | None:
        """Return how far the log had got at the last poll, if another coordinator led then."""
        rows = self._others.values()
        return max((row.sequence for row in rows if row.role == "leader"), default=None)

    async def record_history(self, leader: Leader) -> None:
        """Go on from the latest history that any coordinator has. It thins out as it grows."""
        others = [node for node in self._site.cluster.coordinator if node.name != self._name]
        led_at, began_at = self._led_at, time.time()
        asked = (self._get(node, "/v1/member/history", list[Sample]) for node in others)
        # The pause is for the nodes to find this leader.
        _, *copies = await asyncio.gather(asyncio.sleep(POLL_S), *asked)
        self.history = history.latest([self.history, *filter(None, copies)])
        leaderless_s = began_at - max(led_at, self.history[-1].at) if self.history else 0
        try:
            while True:
                with leader.alone("a sample for the charts"):
                    await self._count_buffer(leader)
                    engine = leader.engine_now()
                    sample = engine.scheduler.sample()
                    sample.leaderless_s, leaderless_s = max(leaderless_s, 0), 0
                    history.add(self.history, sample, engine.tallies())
                await asyncio.sleep(max(POLL_S, history.spacing_s(self.history)))
        finally:
            self._led_at = time.time()

    async def copy_history(self) -> NoReturn:
        """So that the charts outlive the leader."""
        while True:
            await asyncio.sleep(POLL_S)
            leaders = [row.name for row in self._others.values() if row.role == "leader"]
            node = self._site.coordinator(leaders[0]) if leaders else None
            if node and (copy := await self._get(node, "/v1/history", list[Sample])):
                self.history = history.latest([copy, self.history])
                await asyncio.sleep(HISTORY_COPY_S)

    async def _count_buffer(self, leader: Leader) -> None:
        """Ten million files take some seconds. Meanwhile `status` goes by the last count."""

        async def count(job: Job) -> None:
            try:
                with leader.alone("a count of the buffer"):
                    job.then(await asyncio.to_thread(job.work))
            finally:
                del self._counting[leader]

        if leader in self._counting:
            return
        if job := leader.engine_now().scheduler.figures.slow_count():
            self._counting[leader] = counting = asyncio.create_task(count(job))
            await asyncio.wait([counting], timeout=_patience_s(leader))

    async def _member(self, node: CoordinatorConfig) -> CoordinatorStatus:
        found = await self._get(node, "/v1/member", CoordinatorStatus)
        return found or CoordinatorStatus(name=node.name, role="unreachable", sequence=0)

    async def _get(self, node: CoordinatorConfig, path: str, kind: type[T]) -> T | None:
        try:
            async with (
                fair_clock.timeout(POLL_TIMEOUT_S),
                self._session.get(self._site.url(node) + path) as reply,
            ):
                await http.check(reply)
                return msgspec.json.decode(await reply.read(), type=kind)
        except (*http.UNREACHABLE, CarouselError, msgspec.DecodeError, UnicodeDecodeError):
            return None


def _patience_s(leader: Leader) -> float:
    """Return how long an answer waits for a fresh figure. In a crowd it would wait in vain."""
    return 0 if leader.survey.crowded else COUNT_WAIT_S


def _unspread_witnesses(status: Status, witnesses: list[str]) -> list[Alarm]:
    """Warn if the loss of one rack would stop the log, and other witnesses would prevent that."""
    racks = {x.name: x.rack for x in status.storage if x.rack and x.state in ("up", "away")}
    if not racks.keys() >= {*witnesses}:
        return []  # while one is out of service, its own alarm says so
    better = spread_witnesses(racks)
    if not (rack := crowded_rack(witnesses, racks)) or crowded_rack(better, racks):
        return []
    message = (
        f"over half of the witnesses are in {rack}, so all work would stop without it. "
        f"Make `witnesses` in cluster.toml these: {', '.join(better)}"
    )
    return [Alarm("witnesses_unspread", "", message)]


def _keep_needed_witnesses(status: Status, witnesses: list[str]) -> None:
    """A node is not `drained` while the cluster would stand fewer faults than its storage does.

    A start needs more witnesses than a commit, so it is the start that counts.
    """
    needed = Roster([], witnesses).answers_needed
    cure = "changed `witnesses` in cluster.toml, and restarted all the coordinators together"
    lost = [x.name for x in status.storage if x.state == "destroyed" and x.name in witnesses]
    if len(witnesses) - len(lost) < needed:
        message = (
            "is destroyed, but is needed as a witness. The coordinators cannot start again until "
            f"you have put it in `gone_witnesses`, {cure}"
        )
        status.add_alarms(Alarm("witness_needed", name, f"{name} {message}") for name in lost)
    leaving = {x.name for x in status.storage if x.state != "up"}
    spare_nodes = len(status.storage) - len(leaving) - 2  # an output needs two
    if len({*witnesses} - leaving) - needed >= max(0, min(1, spare_nodes)):
        return
    for node in status.storage:
        if node.state == "drained" and node.name in witnesses:
            node.state = "draining"
            message = f"is empty, but is needed as a witness. Keep it running until you have {cure}"
            status.add_alarms([Alarm("witness_needed", node.name, f"{node.name} {message}")])
