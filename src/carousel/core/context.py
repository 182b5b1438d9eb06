"""What the parts of the core share: the catalog, the time, and the batch of instructions."""

import dataclasses
from collections.abc import Callable, Collection, Iterator
from contextlib import AbstractContextManager
from typing import Any, NamedTuple, Protocol, TypeVar

import numpy as np
from numpy.typing import NDArray

from carousel.core.catalog import records as r
from carousel.core.catalog.bulk import TaskBatch
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.state import Catalog, Unclaimed
from carousel.core.interface import Job, Peer, Ready, Settings
from carousel.core.peers.node import LiveNode, Wait
from carousel.core.peers.presence import Presence, Presences, State
from carousel.core.portions import Allowance
from carousel.core.timers import Timers
from carousel.errors import CarouselError
from carousel.protocol import levels
from carousel.protocol.alarms import Alarm, AlarmKey, AlarmKind
from carousel.protocol.base import Message, first_id
from carousel.protocol.commands import CampaignSpec
from carousel.protocol.worker import Report, Result

T = TypeVar("T")


class Sighting(NamedTuple):
    """The outcome of a look for the files of some tasks' delivered outputs."""

    seen: NDArray[np.bool_]  # for each of those tasks
    trouble: str = ""  # why nothing is known of the others. With none, their files are not there,
    put_off: NDArray[np.bool_] | np.bool_ = np.False_  # unless the look had no time for them


Heard = Callable[[Sighting], None]


class Looker(Protocol):
    def __call__(
        self, campaign: Campaign, tasks: NDArray[Any], then: Heard, anywhere: bool = False
    ) -> None:
        """Have a node look for these outputs at the destination that their campaign must have, or
        `anywhere` that it has delivered to. `then` is called later, and should only take a note.
        """


class Part(Protocol):
    """A part of the core that keeps soft state. The engine makes one for each term."""

    def receive(self, peer: Peer, message: Message) -> None:
        """A message of a type that the engine routes here. For a StorageHello the roster has
        been first, and sends the node's SetShare after anything that is sent now.
        """

    def gone(self, peer: Peer) -> None:
        """The connection has closed or been replaced. `Context.node_at` still has it."""

    def applied(self, record: r.Record, unclaimed: Unclaimed) -> None:
        """Called from within `Context.record`, whoever made the record."""

    def advance(self) -> None:
        """Called once at the end of each step: act on what has changed."""


class Scheduling(Part, Protocol):
    """Gets TapeHello, TapeReport, StorageHello, Staged, Removed, WorkerHello and Report.

    A Report's results free their slots, and are judged before `advance`: each then comes in a
    Committed record, or in `dismissed`, or is stale or put off, and will be offered again. The
    scheduler makes QUEUED campaigns ACTIVE, dispatches only those that `may_run`, sends deletes
    with `send`, and reopens DEFERRED tasks for a later sweep.
    """

    def moved(self, presence: Presence, before: State) -> None:
        """A peer's state has changed."""

    def expect(self, reports: list[tuple[Peer, Report]]) -> None:
        """A hint that these are about to be received."""

    def dismissed(self, results: list[Result]) -> None:
        """Every offer so far is judged. These were refused, or had won already, and are over."""

    def review(
        self, spec: CampaignSpec, tasks: TaskBatch, then: Callable[[CarouselError | None], None]
    ) -> None:
        """Call `then`, now or after a job, with the reason if the campaign can never fit."""

    def review_buffer_limit(self, buffer_bytes: int, node_bytes: int | None = None) -> None:
        """Raise Conflict, with the numbers, if the campaigns could not finish in so little, or
        with no node that stages more than `node_bytes`.
        """

    def retry(self, campaign: Campaign, tasks: NDArray[np.int32], then: Callable[[], None]) -> None:
        """Open the tasks again, and call `then`. Any that must wait for room are left DEFERRED."""

    def staged(self, files: NDArray[np.int32]) -> NDArray[np.int32]:
        """Those of these files that take space in the buffer now."""

    def spare_outputs(self, root: Campaign, until: float) -> None:
        """Remove none of its outputs for having been read, nor any of the steps that follow it."""

    def steps_halted(self, root: Campaign) -> AbstractContextManager[None]:
        """Within it, the steps that follow a campaign start no task, and remove no output."""

    def yet_to_form(self, step: Campaign, keys: NDArray[Any]) -> NDArray[np.bool_]:
        """Say which of these outputs of its parent a growing step has yet to put in a task."""

    def steps_behind(self) -> list[Campaign]:
        """Return the steps with `with_raw` that are about to get claims, or to be turned away."""

    def has_queued_tasks(self, campaign: int) -> bool:
        """Say whether some of its tasks wait to be let in."""

    def quota_left(self, campaign: Campaign) -> float:
        """Return how many more bytes of outputs the campaign's group may commit."""

    def is_being_weighed(self, campaign: int) -> bool:
        """Whether a job is running, and a queued campaign has yet to hear if it fits."""

    def crowded_out(self, campaign: int) -> bool:
        """Whether a queued campaign would not fit beside the others once the buffer had drained."""

    def deleting_for(self, campaign: int) -> Collection[int]:
        """The nodes that have yet to answer a delete of a file which the campaign claims."""


def _in_force(settings: Settings, catalog: Catalog) -> Settings:
    """Return the settings with the cap and the pools that commands have set."""
    site = catalog.site
    cap_bytes = site.cap.cap_bytes if site.cap else settings.cap_bytes
    pools = tuple(dict.fromkeys([*settings.pools, *site.pools]))
    return dataclasses.replace(settings, cap_bytes=cap_bytes, pools=pools)


class Context:
    def __init__(self, catalog: Catalog, settings: Settings, epoch: int, now: float) -> None:
        self.catalog, self.settings, self.epoch = catalog, _in_force(settings, catalog), epoch
        catalog.files.keep_still_for_plans()
        self.durations = settings.durations
        self.now = self.started_at = now
        self.ready, self.allowance = Ready(), Allowance(settings.portions.pairs)
        self.observers: list[Callable[[r.Record, Unclaimed], None]] = []
        self.presences = Presences()
        self.nodes: list[LiveNode] = []  # by node id
        self.node_at: dict[Peer, LiveNode] = {}
        self.next_id = first_id(epoch) + 1  # of a copy, an attempt, a visit or a token
        self.new_barriers: list[Wait] = []  # for the roster to send
        self.hang_ups: list[Peer] = []  # for the engine to close
        self.alarms: dict[AlarmKey, Alarm] = {}  # those that cannot be read off the state
        # Roots whose outputs wait to be delivered and dropped, and fill their part of the area.
        self.backed_up: set[Campaign] = set()
        self.forgotten: dict[
            int, int
        ] = {}  # by node id: outputs that a restore left, as last listed
        self.look_for_files: Looker
        # Says whether more of a campaign's outputs may reach its destination unasked.
        self.is_delivering: Callable[[Campaign], bool] = lambda _: False
        # Says whether it owes some, and each has a file in its way.
        self.is_refused: Callable[[Campaign], bool] = lambda _: False
        # Returns the room that a campaign's group has under `--outputs`.
        self.quota_left: Callable[[Campaign], float] = lambda _: float("inf")
        self.timers = Timers()

    def new_id(self) -> int:
        self.next_id += 1
        return self.next_id - 1

    def record(self, record: r.Record) -> None:
        """Apply it now. Whatever is sent with `send` from here on waits until it is durable."""
        levels.require_usable(record, self.catalog.site.level)
        unclaimed = self.catalog.apply(record)
        self.ready.records.append(record)
        if isinstance(record, r.CapSet | r.PoolAdded):
            self.settings = _in_force(self.settings, self.catalog)
        for observer in self.observers:
            observer(record, unclaimed)

    def set_phase(self, campaign: int, phase: r.Phase) -> None:
        self.record(r.PhaseChanged(self.now, campaign, phase, self.next_id))

    def set_tasks(
        self,
        campaign: int,
        tasks: Any,
        state: r.TaskState,
        reason: str,
        cause: r.Cause = r.Cause.OTHER,
    ) -> None:
        change = (campaign, r.pack(tasks), state, self.next_id, reason)
        self.record(r.TasksChanged(self.now, *change, cause=cause))

    def send(self, peer: Peer, message: Message) -> None:
        """In order, once all records so far are durable. Everything for a storage node goes so."""
        self.ready.sends.append((peer, message))

    def send_eager(self, peer: Peer, message: Message) -> None:
        """At once, perhaps ahead of earlier `send`s: for Payload, Assign and tape orders."""
        self.ready.eager.append((peer, message))

    def hang_up(self, peer: Peer) -> None:
        """Close its connection, in a step that follows at once."""
        self.hang_ups.append(peer)
        self.wake(self.now)

    def run(
        self, work: Callable[[], T], then: Callable[[T], None], is_review: bool = False
    ) -> None:
        """Run `work` on another thread. It must copy, beforehand, any column that may change."""
        self.ready.jobs.append(Job(work, then, is_review))

    def in_turns(self, work: Iterator[None]) -> None:
        """Do it up to its first `yield` now, and up to each further one in a later step."""
        for _ in work:
            self.timers.set(self.now + self.durations.between_turns_s, self.in_turns, work)
            break

    def wake(self, when: float) -> None:
        """Ask for a step by `when`. It holds for this step only."""
        self.ready.wake_at = min(self.ready.wake_at, when)

    def barrier(
        self,
        then: Callable[[], None],
        what: str = "reading from tape",
        nodes: Collection[int] | None = None,
    ) -> None:
        """Call `then` once each storage node, or each of `nodes`, has answered all that was sent
        before, or is down.
        """
        self.new_barriers.append(Wait(what, self.now, nodes, then, fence=False))

    def fence(self, then: Callable[[], None], what: str, nodes: Collection[int]) -> None:
        """Call `then` once no delete can still take effect that an earlier leader sent, or that
        this one has sent to `nodes`.
        """
        self.new_barriers.append(Wait(what, self.now, nodes, then, fence=True))

    def raise_alarm(self, alarm: Alarm) -> None:
        """It stands, with its latest words, until it is cleared or the term ends."""
        self.alarms[alarm.key] = alarm

    def clear_alarm(self, kind: AlarmKind, subject: str) -> None:
        self.alarms.pop((kind, subject), None)

    def take_ready(self) -> Ready:
        self.wake(self.timers.next_at())
        self.allowance.renew()
        ready, self.ready = self.ready, Ready()
        return ready
