"""Kills, pauses, restarts, wipes and rolls back the real processes of a rehearsal."""

import contextlib
import heapq
import itertools
import math
import os
import random
import shutil
import signal
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Final

import numpy as np

from carousel.common import eventlog
from carousel.common.eventlog import EventLog
from carousel.errors import BadInput
from carousel.protocol.status import Status
from carousel.protocol.tape import MAIN, TAPE
from carousel.rehearsal.options import Fault, Kind, Options
from carousel.rehearsal.stage import Stage
from carousel.site.local import LocalCluster
from carousel.tape.simulator import conditions
from carousel.worker.proc import children_of

GAP_S = (0.5, 4.0)
LENGTHS_S = ((0.0, 1.0), (1.0, 7.0))  # shorter than every timer, or longer than some
MOST_AT_ONCE = 3
LAST_PERCENT = 97  # the rest of the run shows that a healed cluster finishes
NOTICE_S = 3.0  # for the leader to see that a node went down; its status then shows the repair

_NODE: dict[Kind, int] = {"kill": 3, "pause": 3, "restart": 1, "undo": 0}
_DISK: dict[Kind, int] = {"wipe": 2, "rollback": 2}
# A trace gives each read one removal, so it cannot show a task that reads a file back from the
# dead. A `rollback` brings back only files that no task can read, and this one is never drawn.
_SCRIPTED_ONLY: dict[Kind, int] = {"resurrect": 0}
_OLD_DISK: Final = ("rollback", "resurrect")
_TROUBLES: Final = ("eviction", "lost_stage_reply", "busy", "lost_release_reply")
# For each kind of target: its weight, and those of the faults that it can suffer.
_MENU: dict[str, tuple[int, dict[Kind, int]]] = {
    "leader": (4, _NODE | _DISK | {"kill-etcd": 1, "pause-etcd": 1, "blackout": 1}),
    "coordinator": (2, _NODE | _DISK | {"kill-etcd": 1}),
    "storage": (4, _NODE | _DISK | _SCRIPTED_ONLY),
    "farm": (3, _NODE),
    TAPE: (2, _NODE | {"drive-dies": 3, "bad-reads": 3, "site-trouble": 6}),
}


class Faults:
    """Random faults stay within what the promises assume: between repairs, the disks of a minority
    of coordinators and of one storage node are lost at most. Scripted ones may go past that.
    """

    def __init__(self, stage: Stage, cluster: LocalCluster, options: Options) -> None:
        self._stage, self._cluster = stage, cluster
        self._random = None if options.seed is None else random.Random(options.seed)
        self._script = sorted(options.faults, key=lambda fault: fault.percent)
        self._groups = {
            "coordinator": [node.name for node in stage.site.cluster.coordinator],
            "storage": [node.name for node in stage.site.cluster.storage],
            "farm": stage.farms,
            TAPE: list(stage.site.cluster.services),
        }
        self._events = EventLog(stage.folders.journal, "faults")
        self._undos: list[tuple[float, int, str, Callable[[], object]]] = []
        self._serial = itertools.count()
        self._unrepaired: dict[str, float] = {}  # lost disks, with the time of their nodes' return
        self._next_at = 0.0
        self._drives_back_at = 0.0  # in Unix time
        self._claims_since: dict[str, float] = {}  # by campaign: a time when its claims stood
        self._finished: set[str] = set()  # campaigns
        self.files_resurrected = 0
        self.done: Counter[str] = Counter()
        for fault in self._script:
            self._check(fault)

    @property
    def healed(self) -> bool:
        return not self._undos

    @property
    def in_force(self) -> bool:
        """Whether a fault has yet to end, and so may explain why no work is done."""
        return not self.healed or time.time() < self._drives_back_at

    @property
    def pending(self) -> bool:
        return bool(self._script)

    def close(self) -> None:
        self._events.close()

    def heal(self, until: float = math.inf) -> None:
        """Undo the faults that end by then."""
        while self._undos and self._undos[0][0] <= until:
            _, _, name, undo = heapq.heappop(self._undos)
            undo()
            self._events.add("undone", time.time(), name)
            if name in self._unrepaired:
                self._unrepaired[name] = time.time()

    def step(self, status: Status, percent: float) -> None:
        """`status` is the latest that any leader gave, and may be old."""
        self.heal(time.monotonic())
        for campaign in status.campaigns:
            if campaign.committed:
                self._claims_since.setdefault(campaign.name, time.time())
            if campaign.committed == campaign.tasks > 0:
                self._finished.add(campaign.name)
        while self._script and self._script[0].percent <= percent:
            fault = self._script[0]
            if fault.kind != "undo" and _resolve(fault.target, status) in self._hit:
                break
            if self.healed and self._would_bring_nothing_back(fault, percent):
                break
            self._inflict(self._script.pop(0), status)
        if self._random and 0 < percent < LAST_PERCENT and time.monotonic() >= self._next_at:
            self._note_repairs(status)
            fault = self._draw(self._random, percent)
            if self._allowed(fault, status):
                self._inflict(fault, status)
                self._next_at = time.monotonic() + self._random.uniform(*GAP_S)

    @property
    def _hit(self) -> set[str]:
        return {name for _, _, name, _ in self._undos}

    def _would_bring_nothing_back(self, fault: Fault, percent: float) -> bool:
        """Whether a storage node's rollback, or the stop that saves its disk, comes too soon."""
        name, old = fault.target, self._old_disk(fault.target)
        if name not in self._groups["storage"]:
            return False
        if fault.kind in _OLD_DISK:
            return bool(_staged(old)) and not self._returning(name, fault.kind)
        is_wanted = any(f.target == name and f.kind in _OLD_DISK for f in self._script)
        saves = is_wanted and fault.kind in ("kill", "restart") and not old.exists()
        return saves and percent < 100 and not _staged(self._stage.site.data(name))

    def _check(self, fault: Fault) -> None:
        groups = {name: group for group, names in self._groups.items() for name in names}
        groups |= dict.fromkeys(("leader", *self._groups["coordinator"]), "leader")
        if fault.target not in groups:
            raise BadInput(f"no fault can hit {fault.target!r}: there are {', '.join(groups)}")
        if fault.kind not in (kinds := _MENU[groups[fault.target]][1]):
            raise BadInput(f"the faults for {fault.target} are {', '.join(kinds)}")

    def _draw(self, draw: random.Random, percent: float) -> Fault:
        [group] = draw.choices(list(_MENU), [weight for weight, _ in _MENU.values()])
        kinds = _MENU[group][1]
        [kind] = draw.choices(list(kinds), list(kinds.values()))
        target = draw.choice(self._groups.get(group, [group]))
        return Fault(percent, kind, target, draw.uniform(*draw.choice(LENGTHS_S)))

    def _allowed(self, fault: Fault, status: Status) -> bool:
        name, coordinators = _resolve(fault.target, status), self._groups["coordinator"]
        if name in self._hit or len(self._undos) >= MOST_AT_ONCE:
            return False
        if fault.kind in _DISK:
            group = coordinators if name in coordinators else self._groups["storage"]
            most = (len(group) - 1) // 2 if group is coordinators else 1
            has_past = fault.kind == "wipe" or self._old_disk(name).exists()
            return has_past and len({name, *self._unrepaired} & set(group)) <= most
        if fault.kind == "site-trouble":
            return self._stage.tape_server is not None and name == TAPE
        return not fault.kind.endswith("etcd") or self._stage.site.cluster.consensus == "etcd"

    def _note_repairs(self, status: Status) -> None:
        whole = {node.name for node in status.coordinators if node.role in ("leader", "follower")}
        if not any(campaign.outputs_degraded for campaign in status.campaigns):
            whole |= {node.name for node in status.storage if node.state == "up"}
        for name in whole & self._unrepaired.keys() - self._hit:
            if status.at > self._unrepaired[name] + NOTICE_S:
                del self._unrepaired[name]

    def _inflict(self, fault: Fault, status: Status) -> None:
        name, cluster = _resolve(fault.target, status), self._cluster
        self._events.add(fault.kind, time.time(), name, fault.seconds)
        self.done[fault.kind] += 1
        match fault.kind:
            case "pause":
                cluster.pause(name)
                self._later(fault.seconds, name, lambda: cluster.resume(name))
            case "undo":
                at = time.monotonic() + fault.seconds
                self._undos = sorted((at, *u[1:]) if u[2] == name else u for u in self._undos)
            case "pause-etcd":
                self._signal_children(name, signal.SIGSTOP)
                self._later(fault.seconds, name, lambda: cluster.resume(name))
            case "kill-etcd":
                self._signal_children(name, signal.SIGKILL)
            case "blackout":
                for member in set(self._groups["coordinator"]) - self._hit:
                    self._take_down(member, "kill", fault.seconds)
            case "drive-dies" | "bad-reads" | "site-trouble":
                library = self._stage.site.cluster.services.get(name, MAIN)
                conditions.add(
                    self._stage.cartridges(library), self._tape_condition(fault, library)
                )
            case _:
                self._take_down(name, fault.kind, fault.seconds)

    def _take_down(self, name: str, kind: Kind, seconds: float) -> None:
        (self._cluster.stop if kind == "restart" else self._cluster.kill)(name)
        disk, old = self._stage.site.data(name), self._old_disk(name)
        if kind in _DISK | _SCRIPTED_ONLY:
            self._unrepaired[name] = time.time()
            if kind != "wipe":
                self._sift_old_disk(name, kind)
            self._cluster.wipe(name)
            if kind != "wipe" and old.exists():
                old.rename(disk)
        elif (
            disk.exists()
            and not old.exists()
            and name not in self._groups[TAPE]
            and self._rolls_back
        ):
            shutil.copytree(disk, old)
        self._later(seconds, name, lambda: self._cluster.start(name))

    def _sift_old_disk(self, name: str, kind: Kind) -> None:
        """Of the staged files that have been deleted since, leave only those that may return."""
        buffer, returning = self._stage.site.data(name) / "buffer", self._returning(name, kind)
        self.files_resurrected += len(returning)
        for path in set(self._old_disk(name).glob("buffer/*")) - returning:
            if not (buffer / path.name).exists():
                path.unlink()

    def _returning(self, node: str, kind: Kind) -> set[Path]:
        """The old disk's deleted files that no task can read: each campaign that reads one has
        finished, or had claims when it was released."""
        kept = set(map(_ids, _staged(self._stage.site.data(node))))
        deleted = {path for path in _staged(self._old_disk(node)) if _ids(path) not in kept}
        if not deleted:
            return deleted
        rows = list(eventlog.read(self._stage.folders.journal, f"storage-{node}."))
        if kind == "resurrect":  # a listing can miss a copy that the node is renaming
            removed = {row[2] for row in rows if row[0] == "removed"}
            return {path for path in deleted if _ids(path)[0] in removed}
        spent_after = np.full(len(self._stage.inventory), -math.inf)  # by file
        for part in self._stage.parts:
            if part.spec.name not in self._finished:
                since = self._claims_since.get(part.spec.name, math.inf)
                files = part.files.values.to_numpy()
                np.maximum.at(spent_after, files, math.inf if part.spec.may_step_aside else since)
        released_at = {r[2]: r[1] for r in rows if r[0] == "removed" and r[5] == "released"}
        return {
            path
            for path in deleted
            for copy, file in [_ids(path)]
            if released_at.get(copy, 0) > spent_after[file]
        }

    @property
    def _rolls_back(self) -> bool:
        return bool(self._random) or any(fault.kind in _OLD_DISK for fault in self._script)

    def _old_disk(self, name: str) -> Path:
        """The node's disk as it was at an earlier kill or restart."""
        return self._stage.folders.root / "old-disks" / name

    def _tape_condition(self, fault: Fault, library: str) -> conditions.Condition:
        turn = self.done[fault.kind]
        if fault.kind == "bad-reads":
            return conditions.BadReads(1 + turn % 3, "short" if turn % 2 else "corrupt")
        if fault.kind == "site-trouble":
            return conditions.SiteTrouble(1 + turn % 3, _TROUBLES[turn % len(_TROUBLES)])
        drive, now = turn % self._stage.site.cluster.tape_of(library).drives, time.time()
        self._drives_back_at = max(self._drives_back_at, now + fault.seconds)
        return conditions.Outage([drive], now, now + fault.seconds, abrupt=True)

    def _signal_children(self, name: str, number: signal.Signals) -> None:
        parent = self._cluster.pid(name)
        for pid in children_of(parent) if parent else []:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def _later(self, seconds: float, name: str, undo: Callable[[], object]) -> None:
        heapq.heappush(self._undos, (time.monotonic() + seconds, next(self._serial), name, undo))


def _staged(disk: Path) -> list[Path]:
    return [path for path in disk.glob("buffer/*") if path.suffix != ".part"]


def _ids(staged: Path) -> tuple[int, int]:
    """The copy and the file."""
    copy, file, _ = staged.name.split("-", 2)
    return int(copy), int(file)


def _resolve(target: str, status: Status) -> str:
    if target != "leader":
        return target
    leaders = (node for node in status.coordinators if node.role == "leader")
    return max(leaders, key=lambda node: node.sequence).name
