"""What one caller sees of the storage nodes: which of them do not do its work.

A late call proves nothing, since it may only be large. So it starts probes, which are all alike,
and a node is faulted once several in a row fail or take far longer than other nodes' do.
A caller's own disk is probed and judged alike. A probe is too small to show every slow node, so a
late call also starts races, and a node is faulted too once it has lost several in a row.
"""

import asyncio
import contextlib
import logging
import math
import random
import statistics
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from carousel.common.backoff import Backoff
from carousel.errors import CarouselError, Forbidden
from carousel.net import fair_clock
from carousel.protocol.storage import OUTPUT_COPIES, Complaints, Directory, is_most
from carousel.transfer.channel import Distrusted

log = logging.getLogger(__name__)

# Time is counted in ticks, so that a caller which is itself paused or swamped blames nobody.
TICK_S = 0.25
LATE_CALL_TICKS = 2
LEAST_PATIENCE_TICKS, MOST_PATIENCE_TICKS = 3, 16  # for a probe
SLOWER_FACTOR = 4  # than the other nodes' probes
MISSES_TO_FAULT, PASSES_TO_CLEAR = 4, 3
FAULTED_GAP_TICKS, SOUND_GAP_TICKS = 2, 6  # between probes; while in doubt, one goes at each tick
PATROL_TICKS = 2
CUT_OFF_TICKS = 6  # with no answer from most nodes for so long, a patrol owns up to that
OWN_DISK = ""  # in place of a node's name
# A patrol's own disk stutters once a probe of it was waiting at so many of the latest ticks.
STUTTER_TICKS, WAITS_TO_FAULT, WAITS_TO_CLEAR = 40, 28, 10
CONTROLS = 2  # other nodes that are probed beside one that has missed, or run beside one
LOSSES_TO_FAULT, WINS_TO_CLEAR = 3, 2  # of races
RACE_GAP_TICKS = Backoff(16, 128)  # it grows while a node is late again and again, and runs well

Race = Callable[[str, Sequence[str]], Awaitable[bool | None]]  # as `Races.loses`


@dataclass(slots=True)
class _Node:
    call_is_done: Callable[[], bool] | None = None  # of one call, as a sample of them all
    call_began: int = 0
    worrying: bool = False
    probes: dict[asyncio.Task[None], int] = field(default_factory=dict)  # with when each began
    probed_at: int = -SOUND_GAP_TICKS
    took_ticks: int | None = None  # its last probe, until it was answered or given up
    unanswered_since: float = math.inf  # the first probe after its last answer
    misses: int = 0  # in a row
    passes: int = 0
    faulted: bool = False
    distrust: bool = False  # its last probe failed for a token or a certificate
    race: asyncio.Task[None] | None = None
    race_at: float = 0  # the earliest tick for the next
    race_gap_ticks: float = 0
    upsets: int = 0  # races in a row that have gone against `outrun`
    outrun: bool = False

    def stop(self) -> None:
        for task in [*self.probes, *filter(None, [self.race])]:
            task.cancel()


class NodeHealthMonitor:
    """It works only while it has `watchers`. They are called when `complaints` changes."""

    def __init__(
        self,
        probe: Callable[[str], Awaitable[None]],
        race: Race,
        is_unreached: Callable[[str], bool] = lambda _: False,
    ) -> None:
        self.watchers: list[Callable[[], None]] = []
        self.complaints = Complaints([])
        self.patrols = False  # it probes the nodes in turn, so that a fault of an idle one is seen
        self.probe_own_disk: Callable[[], Awaitable[None]] | None = None
        self._probe, self._race, self._own_disk = probe, race, _Node()
        self._is_unreached = is_unreached
        self._own_waits, self._stutters = deque[bool](maxlen=STUTTER_TICKS), False
        self._directory = Directory([])
        self._nodes: dict[str, _Node] = {}
        self._ticks, self._fair = 0, fair_clock.Ticks(TICK_S)
        self._timer: asyncio.TimerHandle | None = None

    def close(self) -> None:
        if self._timer:
            self._timer.cancel()
        for node in (*self._nodes.values(), self._own_disk):
            node.stop()

    def hear(self, directory: Directory) -> None:
        self._directory = directory
        for name in self._nodes.keys() - {address.name for address in directory.nodes}:
            self._nodes.pop(name).stop()
        for address in directory.nodes:
            self._nodes.setdefault(address.name, _Node())
        self._keep_ticking()

    def view(self) -> Directory:
        """The leader's directory, in which the nodes that are faulted here count as silent too.

        Not if they are most of the nodes, or would leave too few failure domains: slow work is
        better than none.
        """
        nodes, faulted = self._directory.nodes, self.complaints.nodes
        left = {it.domain or it.name for it in nodes if it.accepting and it.name not in faulted}
        if not faulted or is_most(len(faulted), len(nodes)) or len(left) < OUTPUT_COPIES:
            return self._directory
        unusable = {"writable": False, "accepting": False, "silent": True}
        return Directory([replace(n, **unusable) if n.name in faulted else n for n in nodes])

    def watch(self, name: str, is_done: Callable[[], bool]) -> None:
        """A call to the node has begun."""
        node = self._nodes.get(name)
        if node and (node.call_is_done is None or node.call_is_done()):
            node.call_is_done, node.call_began = is_done, self._ticks

    def worry(self, name: str) -> None:
        """A call to the node has failed, or is late."""
        if node := self._nodes.get(name):
            node.worrying = True

    def _keep_ticking(self) -> None:
        if self.watchers and self._timer is None:
            self._timer = asyncio.get_running_loop().call_later(TICK_S, self._wake)

    def _wake(self) -> None:
        self._timer = None
        if self.watchers and self._fair.counts():
            self._tick()
        self._keep_ticking()

    def _tick(self) -> None:
        self._ticks += 1
        turn, between = divmod(self._ticks, PATROL_TICKS)
        if self.patrols and self._nodes and not between:
            self.worry(list(self._nodes)[turn % len(self._nodes)])
        for address in self._directory.nodes:
            self._review(address.name, self._nodes[address.name], address.doubted)
        if self.probe_own_disk:
            self._judge_stutter()
            self._review(OWN_DISK, self._own_disk, doubted=True)
        faulted = self._faulted()
        distrust = 2 * sum(self._nodes[name].distrust for name in faulted) > len(faulted)
        own_disk = self._own_disk.faulted or self._stutters
        unreached = [] if distrust else list(filter(self._is_unreached, faulted))
        complaints = Complaints(faulted, own_disk, distrust, unreached)
        if complaints != self.complaints:
            self.complaints = complaints
            for tell in list(self.watchers):
                tell()

    def _judge_stutter(self) -> None:
        """Short stalls miss few probes in a row, since one that begins late in a stall is quick."""
        disk = self._own_disk
        if self.patrols and not disk.faulted:
            self._own_waits.append(bool(disk.probes) and not self._usual_ticks(disk))
            waits = sum(self._own_waits)
            self._stutters = waits > WAITS_TO_CLEAR if self._stutters else waits >= WAITS_TO_FAULT

    def _faulted(self) -> list[str]:
        """A complaint of most is held against no node, and a standby may be ready to do better."""
        nodes, before = self._nodes.items(), self._ticks - CUT_OFF_TICKS
        faulted = [name for name, node in nodes if node.faulted or node.outrun]
        if self.patrols:
            late = [n for n, node in nodes if n in faulted or node.unanswered_since <= before]
            if is_most(len(late), len(nodes)):
                return late
        return faulted

    def _review(self, name: str, node: _Node, doubted: bool) -> None:
        if node.call_is_done and node.call_is_done():
            node.call_is_done = None
        late = node.call_is_done and self._ticks - node.call_began >= LATE_CALL_TICKS
        probed_since = min(node.probes.values(), default=self._ticks)
        lags = late or self._ticks - probed_since >= LATE_CALL_TICKS or (doubted and self.patrols)
        if (lags or node.upsets or node.outrun) and node is not self._own_disk:
            self._start_race(name, node)
        if node.probes:
            self._judge_probes(name, node)
        if node.faulted:
            gap_ticks = 1 if node.passes else FAULTED_GAP_TICKS
        elif node.misses or node.probes:
            gap_ticks = 1
        elif node is self._own_disk and self.patrols:  # every read waits for it
            gap_ticks = PATROL_TICKS
        elif late or doubted or node.worrying:
            gap_ticks = SOUND_GAP_TICKS
        else:
            return
        if self._ticks - node.probed_at >= gap_ticks:
            node.probed_at, node.worrying = self._ticks, False
            node.unanswered_since = min(node.unanswered_since, self._ticks)
            node.probes[asyncio.create_task(self._run_probe(name, node))] = self._ticks

    def _usual_ticks(self, node: _Node) -> int:
        """What the other nodes' probes take."""
        others = [
            max(
                other.took_ticks or 0, self._ticks - min(other.probes.values(), default=self._ticks)
            )
            for other in self._nodes.values()
            if other is not node and (other.probes or other.took_ticks is not None)
        ]
        return statistics.median_low(others or [0])

    def _judge_probes(self, name: str, node: _Node) -> None:
        usual_ticks = self._usual_ticks(node)
        if node is self._own_disk and not self.patrols:  # a worker's may stall from its own tasks
            usual_ticks = MOST_PATIENCE_TICKS
        patience_ticks = min(
            max(SLOWER_FACTOR * usual_ticks, LEAST_PATIENCE_TICKS), MOST_PATIENCE_TICKS
        )
        for probe, began in list(node.probes.items()):
            if self._ticks - began >= patience_ticks:
                node.took_ticks = self._ticks - began
                del node.probes[probe]
                probe.cancel()
                self._missed(name, node)

    async def _run_probe(self, name: str, node: _Node) -> None:
        began, task = self._ticks, asyncio.current_task()
        try:
            own = self.probe_own_disk if node is self._own_disk else None
            await (own() if own else self._probe(name))
        except CarouselError as error:
            before, node.distrust = node.distrust, isinstance(error, Forbidden | Distrusted)
            if node.distrust and not before:
                log.warning("a token or certificate is refused", extra={"cause": str(error)})
            self._missed(name, node)
        else:
            node.distrust = False
            node.took_ticks, node.unanswered_since = self._ticks - began, math.inf
            node.misses, node.passes = 0, node.passes + 1
            node.faulted &= node.passes < PASSES_TO_CLEAR
        if task:
            node.probes.pop(task, None)

    def _missed(self, name: str, node: _Node) -> None:
        node.misses, node.passes = node.misses + 1, 0
        node.faulted |= node.misses >= MISSES_TO_FAULT
        if node.misses == 1 and node is not self._own_disk:
            others = [other for other in self._nodes if other != name]
            for other in random.sample(others, min(CONTROLS, len(others))):
                self.worry(other)

    def _start_race(self, name: str, node: _Node) -> None:
        if node.race or self._ticks < node.race_at:
            return
        sound = (a.name for a in self.view().nodes if a.accepting and not a.doubted)
        if others := [other for other in sound if other != name]:
            controls = random.sample(others, min(CONTROLS, len(others)))
            node.race = asyncio.create_task(self._run_race(name, node, controls))
        else:
            node.outrun, node.upsets = False, 0

    async def _run_race(self, name: str, node: _Node, controls: list[str]) -> None:
        gap_ticks, again = RACE_GAP_TICKS.first_s, self._ticks < node.race_at + node.race_gap_ticks
        with contextlib.suppress(CarouselError):  # failures are for the probes to judge
            lost = await self._race(name, controls)
            node.upsets = node.upsets + 1 if bool(lost) != node.outrun else 0
            if node.upsets >= (WINS_TO_CLEAR if node.outrun else LOSSES_TO_FAULT):
                node.outrun, node.upsets = not node.outrun, 0
                said = "is far slower than others" if node.outrun else "keeps up again"
                log.info(f"a storage node {said}", extra={"storage": name})
            elif node.upsets:
                gap_ticks = 0
            elif lost is False and again:
                gap_ticks = RACE_GAP_TICKS.following(node.race_gap_ticks)
        node.race, node.race_at, node.race_gap_ticks = None, self._ticks + gap_ticks, gap_ticks
