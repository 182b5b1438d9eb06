"""What each fault cost in time. A record is held to these limits if it has a `timed` row."""

import itertools
import math
import statistics
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from checker.history import Fault, History, Span

GAP_S = 5  # without a commit, and without a read
STATUS_S, SUBMIT_S, ALARM_S = 5, 10, 15
SETTLED_S = 15  # from here on, the healthy nodes must do most of what they can
LEAST_PACE = 0.85
ROOMY_FRACTION = 1 / 4  # of the cap
BRIEF_S = 10  # a shorter fault has no file read again
TOGETHER_S = 2  # faults that begin so close are one
BEFORE_S = 8  # of calm, against which the pace is measured
# Only their victim's own callers can tell. If those do not mind, there is nothing to raise.
HARMLESS = ("cut-storage", "mute-storage", "deaf-storage")


@dataclass
class Cost:
    faults: list[Fault]
    seconds: float
    commit_gap_s: float
    read_gap_s: float
    starved_s: float  # of those gaps, the longest in which a read was called for all along
    pace: float | None  # against the healthy workers' usual, if the fault lasted long enough
    status_s: float
    submit_s: float
    alarm_s: float  # until each victim was named
    reread: int  # files
    reread_elsewhere: int  # of those, with neither copy on a node that was struck
    condemned: list[str]  # storage nodes that were not struck, and were given up
    epochs: int

    @property
    def name(self) -> str:
        return " + ".join(f"{fault.node} {fault.how}" for fault in self.faults)

    def misses(self) -> Iterator[str]:
        for what, seconds, limit_s in (
            ("no commit for", self.commit_gap_s, GAP_S),
            ("no read for", self.starved_s, GAP_S),
            ("a status took", self.status_s, STATUS_S),
            ("a submit took", self.submit_s, SUBMIT_S),
        ):
            if seconds > limit_s:
                yield f"{what} {seconds:.1f} s"
        slowed = self.pace is not None and self.pace < LEAST_PACE
        if self.condemned:
            yield f"{', '.join(self.condemned)} given up"
        if self.reread_elsewhere or (self.reread and self.seconds < BRIEF_S):
            yield f"{self.reread} files read again, {self.reread_elsewhere} from healthy nodes"
        if self.faults[0].fault == "network":
            yield from ["the leader changed"] * (self.epochs > 1)
            return
        if slowed:
            yield f"{self.pace:.0%} of the usual pace"
        quiet = all(map(_quiet, self.faults))
        if self.seconds > ALARM_S < self.alarm_s and (slowed or not quiet):
            yield "no alarm named it in time"

    def render(self) -> str:
        pace = "   -" if self.pace is None else f"{self.pace:4.0%}"
        return (
            f"{self.name:42} {self.seconds:3.0f} s: no commit {self.commit_gap_s:4.1f}, "
            f"no read {self.read_gap_s:4.1f} ({self.starved_s:4.1f} needed), pace {pace}, "
            f"status {self.status_s:4.1f}, submit {self.submit_s:4.1f}, "
            f"alarm {self.alarm_s:4.1f}, read again {self.reread}"
        )


def _quiet(fault: Fault) -> bool:
    """Whether it may pass with no alarm, as long as it costs nothing."""
    unused = fault.fault == "storage" and fault.how in HARMLESS
    unused |= fault.fault == "tape" and fault.how == "hang"  # the simulated library writes nothing
    return unused or fault.how.startswith("slow-") or fault.how == "failovers"


def costs(h: History) -> list[Cost]:
    groups: list[list[Fault]] = []
    for fault in h.faults if h.rows["timed"] else ():
        if groups and fault.start - groups[-1][0].start < TOGETHER_S:
            groups[-1].append(fault)
        else:
            groups.append([fault])
    calm = [_work(h, group[0].start - BEFORE_S, group[0].start) for group in groups]
    return [_cost(h, group, statistics.median(calm)) for group in groups]


def in_time(h: History) -> Iterator[str]:
    for cost in costs(h):
        yield from (f"{cost.name}: {miss}" for miss in cost.misses())


def _cost(h: History, faults: list[Fault], usual: float) -> Cost:
    start, repaired = faults[0].start, max(fault.end for fault in faults)
    end = min([row["at"] for row in h.between("lifted", start, repaired)], default=repaired)
    struck = {fault.node for fault in faults}
    statuses = [r for r in h.rows["answer"] if r["at"] > start and r["asked"] < repaired]
    submits = [r for r in h.rows["request"] if r["verb"] == "submit" and r["at"] > start]
    workers = max(row["workers"] for row in h.rows["answer"])
    healthy = 1 - sum(fault.fault == "worker" for fault in faults) / workers
    settled = end > start + SETTLED_S + GAP_S
    unread = _gaps((copy.came for copy in h.copies), start, end)
    again = list(_read_again(h, start, repaired))
    return Cost(
        faults,
        end - start,
        max(high - low for low, high in _gaps(_commits(h), start, end)),
        max(high - low for low, high in unread),
        max(_starved_s(h, low, high, struck) for low, high in unread),
        _work(h, start + SETTLED_S, end) / (usual * healthy) if settled else None,
        max((row["at"] - row["asked"] for row in statuses), default=math.inf),
        max((r["at"] - r["asked"] for r in submits if r["asked"] < end), default=0),
        max(_named_at(statuses, fault.node) for fault in faults) - start,
        len(again),
        sum(map(struck.isdisjoint, again)),
        sorted({node for row in statuses for node in row["given_up"]} - struck),
        len({row["epoch"] for row in statuses}),
    )


def _commits(h: History) -> Iterator[float]:
    """When the leader proposed each commit that stands."""
    for campaign, final in h.final.items():
        yield from (h.committed_at(campaign, task) for task in final["winners"])


def _gaps(times: Iterable[float], start: float, end: float) -> list[Span]:
    """The spans with none that touch the fault, from the fault's start on."""
    later = sorted(at for at in times if at > start)
    inside = [at for at in later if at < end]
    after = later[len(inside) :][:1] or [end]
    return list(itertools.pairwise([start, *inside, *after]))


def _starved_s(h: History, start: float, end: float, struck: set[str]) -> float:
    """Of a time with no read, the part in which claimed files were on no disk, and the healthy
    nodes were mostly empty. A sound cluster rests its drives too, when its slots are behind.
    """
    if end - start <= GAP_S:
        return end - start
    on_disk = {copy.file for copy in h.copies if copy.came < end and start < copy.missed}
    if not any(h.claimants(file, start, end) for file in h.readers.keys() - on_disk):
        return 0
    used, roomy_from = {}, start
    for row in h.between("buffer", 0, end):
        used[row["node"]] = row["bytes"] * (row["node"] not in struck)
        if sum(used.values()) > ROOMY_FRACTION * h.rows["site"][0]["cap_bytes"]:
            roomy_from = max(row["at"], start)
    return end - roomy_from


def _work(h: History, start: float, end: float) -> float:
    """The mean number of commands running that went on to commit, or that their owner stopped.
    Unlike a count of commits, it depends little on how long the tasks of the moment are.
    """
    seconds = 0.0
    for (campaign, task), runs in h.runs.items():
        winner = h.winner(campaign, task)
        for run in (run for run in runs if run["at"] < end):
            won = winner and run["end"] and run["attempt"] == winner["attempt"]
            until = run["end"]["at"] if won else _stopped_at(h, campaign, run)
            seconds += max(min(until, end) - max(run["at"], start), 0)
    return seconds / (end - start)


def _stopped_at(h: History, campaign: str, run: dict) -> float:
    """When a `cancel` or a `suspend` cut the run short, or else its start."""
    due = run["at"] + h.declared[campaign]["task_s"]
    stops = (r["asked"] for r in h.requests[campaign] if r["verb"] in ("cancel", "suspend"))
    return next((at for at in stops if run["at"] < at < due and not run["end"]), run["at"])


def _named_at(statuses: list[dict], node: str) -> float:
    names = {node, "tape service"} if node == "tape" else {node}
    for row in statuses:
        words = " ".join(row["alarms"]).translate(str.maketrans("(),.:;`", "       "))
        if any(f" {name} " in f" {words} " for name in names):
            return row["at"]
    return math.inf


def _read_again(h: History, start: float, end: float) -> Iterator[set[str]]:
    """The two nodes of each file that came a second time while the first copy was still wanted."""
    for file in h.copies_of:
        for earlier, second in h.repeats(file):
            for first in earlier if start < second.came < end else ():
                if h.claimants_of_both(first, second):
                    yield {first.node, second.node}
