"""The record, arranged for the judge: who claimed what, and which copies existed, when."""

import math
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from functools import partial

from checker import holdups

# Between machines' clocks.
SLACK_S = 0.1
MIRRORED_CLAIMS, MIRRORING_S = 64, 2  # a file with so many gets a mirror, which takes up to so long
MIRROR_CLAIMS, MOST_MIRRORS = 1_000, 16  # the claims for each further mirror; the most of a file
COMPLAINT_S = 60  # for which a worker may still shun nodes once its own fault is over
UNTOLD_S = 5  # for which it may do so with no alarm
# The faults of a worker that strike its way to the storage nodes.
STORAGE_LINKS = ("cut", "mute", "deaf", "cut-storage", "mute-storage", "deaf-storage", "slow-net")
# `coordinator` is a fault of a minority of them; `majority` a time with surely no majority.
FAULTS = [
    "coordinator", "majority", "storage", "worker", "tape", "backup", "cartridge", "outputs",
    "campaign", "network", "service", "upkeep",
]  # fmt: skip
DISK_LOST = ("wipe", "rollback", "corrupt")
# How the names of a production's campaigns begin. A redo changes their winners and their counts.
PRODUCED = "p-"

# The default number of further attempts after a failure.
RETRIES = 3
# So many that fail in a row trip a breaker.
BREAKER_TASKS = 8

Span = tuple[float, float]


@dataclass
class Yield:
    """A time for which a campaign's own history says that it gave up claims."""

    start: float
    end: float
    tasks: int  # so many held ones, or 0 for the whole campaign
    allowed: bool  # by a decision, and its sickness or slowness, that had both lasted long enough

    def covers(self, start: float, end: float) -> bool:
        return self.start - SLACK_S <= end and start <= self.end + SLACK_S


@dataclass
class Fault:
    fault: str
    node: str
    how: str
    start: float
    end: float = math.inf

    def overlaps(self, start: float, end: float) -> bool:
        return self.start <= end and start <= self.end


@dataclass
class Copy:
    """A good copy, on disk from `came` until some time between `last_seen` and `missed`."""

    node: str
    file: int
    came: float
    last_seen: float = math.inf
    missed: float = math.inf
    # It was not there when its watcher restarted.
    unwatched: bool = False

    @property
    def seen(self) -> float:
        """The copy was on disk at some time from this until `came`. A sample is stamped at its end,
        so a copy that only one sample had may have gone well before `came`.
        """
        return min(self.came, self.last_seen)


def gaps(start: float, end: float, spans: Iterable[Span]) -> list[Span]:
    """The parts of start..end that no span covers."""
    found = []
    for low, high in sorted(spans):
        if start < low and start < end:
            found.append((start, min(low, end)))
        start = max(start, high)
    return found + ([(start, end)] if start < end else [])


class History:
    def __init__(self, rows: list[dict]) -> None:
        self.rows: dict[str, list[dict]] = defaultdict(list)
        for row in rows:
            self.rows[row["kind"]].append(row)
        self.declared = {row["campaign"]: row for row in self.rows["declared"]}
        self.final = {row["campaign"]: row for row in self.rows["final"]}
        self.requests: dict[str, list[dict]] = defaultdict(list)
        for row in self.rows["request"]:
            if not row["refused"]:
                self.requests[row["campaign"]].append(row)
        self.readers: dict[int, list[tuple[str, str]]] = defaultdict(list)
        for campaign, row in self.declared.items():
            for task, files in row["tasks"].items():
                for file in files:
                    self.readers[file].append((campaign, task))
        ended = {row["nonce"]: row for row in self.rows["ended"]}
        self.runs: dict[tuple[str, str], list[dict]] = defaultdict(list)
        for row in self.rows["started"]:
            self.runs[row["campaign"], row["task"]].append(row | {"end": ended.get(row["nonce"])})
        self.closed_at = min((row["at"] for row in self.rows["audit"]), default=math.inf)
        self._date_offsets = {0, *(row["offset_s"] for row in self.rows["date"])}
        self._shown_at = self._first_shown()
        self._commit_times = {
            (campaign, task): self.true_time(winner, final["at"])
            for campaign, final in self.final.items()
            for task, winner in final["winners"].items()
        }
        self._produced = self._productions_claims()
        self.faults = self._faults()
        self.copies = self._copies()
        self.copies_of: dict[int, list[Copy]] = defaultdict(list)
        for copy in sorted(self.copies, key=lambda it: it.seen):
            self.copies_of[copy.file].append(copy)
        self.yields = {name: list(self._yields(row)) for name, row in self.final.items()}

    def _first_shown(self) -> dict[int, float]:
        """Give the time of the first answer that showed each attempt as a winner."""
        found: dict[int, float] = {}
        for row in sorted(self.rows["manifest"] + self.rows["progress"], key=lambda r: r["at"]):
            attempts = [winner["attempt"] for winner in row.get("changed", {}).values() if winner]
            attempts += [n for its in row.get("shown", {}).values() for n, _ in its.values()]
            for attempt in attempts:
                found.setdefault(attempt, row["at"])
        return found

    def true_time(self, winner: dict, shown_at: float) -> float:
        """Give a commit's time by the record's clock. `shown_at` is when this row of it was read.

        A leader stamps commits by the date, which may have jumped. Of the times that a stamp can
        then mean, this is the latest that is possible, under which the claims last longest.
        """
        shown_at = min(shown_at, self._shown_at.get(winner["attempt"], math.inf))
        guesses = [winner["committed_at"] - offset_s for offset_s in self._date_offsets]
        return max((at for at in guesses if at <= shown_at + SLACK_S), default=min(guesses))

    def redo(self, plan: dict) -> dict | None:
        orders = (r for r in self.rows["order"] if r["campaign"] in (plan["make"], plan["merge"]))
        return next((row for row in orders if row["verb"] == "redo"), None)

    def _productions_claims(self) -> dict[int, list[tuple[tuple[str, str], Span, list[Span]]]]:
        """For each file, the productions' tasks: when each may have claimed it, and surely did.

        The first claim lasts at least until some run has read the file, and a redo's until the
        commit that stands.
        """
        first_run = {}
        for row in reversed(self.rows["made"]):
            first_run[row["campaign"], row["task"]] = row["at"]
        last = {row["make"]: row for row in self.rows["progress"] if "rows" in row}
        found = defaultdict(list)
        for plan in self.rows["production"]:
            name, redo = plan["make"], self.redo(plan)
            submit = next((row for row in self.rows["order"] if row["campaign"] == name), None)
            rows = last[name]["rows"][name] if name in last else []
            ends = {
                r["task"]: self.true_time(r, last[name]["at"]) for r in rows if r["committed_at"]
            }
            for task, file in plan["tasks"].items():
                end = ends.get(task, math.inf)
                sure = [(submit["at"], first_run.get((name, task), 0))] if submit else []
                sure += [(redo["at"], end)] if redo else []
                found[file].append(((name, task), (plan["at"], end), sure))
        return found

    def _faults(self) -> list[Fault]:
        faults = []
        for row in self.rows["begin"]:
            ends = (e["at"] for e in self.rows["end"] if e["node"] == row["node"])
            end = next((at for at in ends if at > row["at"]), math.inf)
            faults.append(Fault(row["fault"], row["node"], row["how"], row["at"], end))
        return faults

    def _yields(self, final: dict) -> Iterator[Yield]:
        rows = [row for row in self.rows["history"] if row["campaign"] == final["campaign"]]
        history = sorted({(at, what) for x in (*rows, final) for at, what in x.get("history", ())})
        for place, (at, what) in enumerate(history):
            if what == "aside":
                tasks, ends = 0, (start for start, _ in final["active"] if start > at)
            elif what.endswith("deferred: they held others up"):
                tasks = int(what.split()[0].replace(",", ""))
                ends = (then for then, words in history[place:] if " open: " in words)
            else:
                continue
            allowed = self._may_yield(final["campaign"], at, is_whole=not tasks)
            yield Yield(at, next(ends, math.inf), tasks, allowed)

    def _may_yield(self, campaign: str, at: float, *, is_whole: bool) -> bool:
        """The time runs from the first of the decisions that have followed each other."""
        after_s, since = None, math.inf
        for row in self.rows["yield_after"]:
            if row["asked" if row["seconds"] is not None else "at"] <= at + SLACK_S:
                after_s = row["seconds"]
                since = math.inf if after_s is None else min(since, row["asked"])
        if after_s is None or (start := at + SLACK_S - after_s) < since:
            return False
        scenes = self.during(start, start, "campaign")
        sickness = next((f.how for f in scenes if f.node == campaign and at <= f.end), None)
        if sickness:
            holds_up = partial(holdups.is_in_the_way, campaign)
        else:
            sharers = self._sharers_ahead(campaign, start, at)
            holds_up = partial(holdups.keeps_files_out, campaign, sharers)
        rows = self.between("usage", since, at)
        rows += [row | {"at": at} for row in rows[-1:]]
        is_halted = sickness == "no-workers" or (sickness and self._is_halted(campaign, at))
        if is_whole and not is_halted and not holdups.has_idled_the_drives(rows, holds_up):
            return False
        return holdups.has_held_up(rows, holds_up, after_s, is_sick=bool(sickness))

    def _is_halted(self, campaign: str, at: float) -> bool:
        """Return whether it was paused, or its last runs could have tripped its breaker."""
        runs = (
            run for task in self.declared[campaign]["tasks"] for run in self.runs[campaign, task]
        )
        ended = [run for run in runs if run["end"] and run["end"]["at"] <= at + SLACK_S]
        won_at = max((run["at"] for run in ended if not run["end"]["failed"]), default=0)
        failed = {
            run["task"] for run in ended if run["end"]["failed"] and run["end"]["at"] > won_at
        }
        return len(failed) >= BREAKER_TASKS or self._is_paused(campaign, at, at)

    def _sharers_ahead(self, campaign: str, start: float, at: float) -> set[str]:
        """Return the campaigns with a task that has waited since `start` for one of its files.

        They must not be paused, and must have left this one behind with a copy.
        """

        def waits(name: str, task: str) -> bool:
            spans = self.wanted(name, task, surely=False)
            return self.committed_at(name, task) > at and any(a <= start < b for a, b in spans)

        declared = self.declared[campaign]
        needs = {f for task, its in declared["tasks"].items() if waits(campaign, task) for f in its}
        pinned = {it.file for it in self.copies if it.came < at and start < it.missed} & needs
        sharers = {
            other
            for file in needs - pinned
            for other, task in self.readers[file]
            if waits(other, task)
        }
        return {
            other
            for other in sharers
            if not self._is_paused(other, start, at)
            for file in pinned
            if not any(name == other and waits(name, task) for name, task in self.readers[file])
        }

    def _is_paused(self, campaign: str, start: float, end: float) -> bool:
        """Return whether the campaign was surely paused for all of that time."""
        rows = [row for row in self.requests[campaign] if row["verb"] in ("pause", "resume")]
        rows = [row for row in rows if row["asked"] <= end]
        return bool(rows) and rows[-1]["verb"] == "pause" and rows[-1]["at"] <= start

    def is_spent(self, campaign: str, task: str, at: float) -> bool:
        """Return whether the task had used up its retries by then."""
        ends = [run["end"] for run in self.runs[campaign, task] if run["end"]]
        return sum(end["failed"] and end["at"] <= at + SLACK_S for end in ends) > RETRIES

    def _copies(self) -> list[Copy]:
        copies, held, written_at = [], defaultdict(dict), {}
        for row in self.rows["buffer"]:
            node, here = row["node"], held[row["node"]]
            for file in here.keys() - row["came"] if row["first"] else row["went"]:
                copy = here.pop(file)
                copy.last_seen = written_at[node] if row["first"] else row["since"]
                copy.missed, copy.unwatched = row["at"], row["first"]
            for file in row["came"] - here.keys():
                here[file] = Copy(node, file, row["at"])
                copies.append(here[file])
            written_at[node] = row["at"]
        return copies

    def is_handed_over(self, first: Copy, second: Copy) -> bool:
        """Return whether the second copy came from the first's node, as that stopped in good order
        or for a worker that had trouble reaching it.

        Tape's journal must have a read of the file before the first copy, and none from then on.
        """
        faults = self.during(second.came, second.came, "storage")
        is_stopping = any((fault.node, fault.how) == (first.node, "restart") for fault in faults)
        has_cause = is_stopping or self._may_be_out_of_reach(first, second.came)
        if not has_cause or first.missed < second.came - SLACK_S:
            return False
        return self._was_last_read_for(first, second)

    def repeats(self, file: int) -> Iterator[tuple[list[Copy], Copy]]:
        """Yield each further copy that is neither a mirror nor a hand-over, after the copies that
        should have served in its place: those that stood, or else the last to go.
        """
        first, *further = self.copies_of[file]
        since_read = [first]  # the copies that go back to the last read from tape
        for copy in further:
            standing = [it for it in since_read if it.missed >= copy.came - SLACK_S]
            sources = [it for it in standing if it.node != copy.node]
            sources = [it for it in sources if self._was_last_read_for(it, copy)]
            is_handed_over = any(self.is_handed_over(it, copy) for it in sources)
            if not (is_handed_over or (sources and self._may_be_a_mirror(copy, standing))):
                yield standing or [max(since_read, key=lambda it: it.missed)], copy
            since_read = [*since_read, copy] if sources else [copy]

    def _may_be_a_mirror(self, copy: Copy, standing: list[Copy]) -> bool:
        """Return whether the file was much read, and had fewer sound mirrors than it may."""
        at, spans = copy.came, self.possible_claims(copy.file)
        claims = sum(low < at < high + MIRRORING_S for low, high in spans)
        workers = max((it.get("workers", claims) for it in self.rows["status"]), default=claims)
        most = min(max(1 + claims // MIRROR_CLAIMS, math.isqrt(min(workers, claims))), MOST_MIRRORS)
        sound = [it for it in standing if it.last_seen >= at and not self.is_struck(it, at)]
        return claims >= MIRRORED_CLAIMS and len(sound) <= most

    def is_struck(self, copy: Copy, until: float, node: str = "") -> bool:
        """Return whether its node, or that other, has had a fault since it came, but a restart."""
        faults = self.during(copy.seen, until, "storage")
        return any(f.node in (node or copy.node, "all") and f.how != "restart" for f in faults)

    def _was_last_read_for(self, first: Copy, second: Copy) -> bool:
        """Return whether the last read before the second copy came before the first."""
        stamps = (row["at"] for row in self.rows["tape_read"] if row["file"] == first.file)
        times = (stamp - offset_s for stamp in stamps for offset_s in self._date_offsets)
        read_at = max((at for at in times if at < second.came + SLACK_S), default=math.inf)
        return read_at < first.came + SLACK_S

    def _may_be_out_of_reach(self, copy: Copy, at: float) -> bool:
        """Return whether a worker with a struck link could have missed this copy, for some task.

        Once the fault is over, an alarm must name both the worker and the copy's node. Any worker
        may also shun a node that has only just come back.
        """
        returns = (f.end for f in self.during(at - UNTOLD_S, at, "storage") if f.node == copy.node)
        if any(
            low < at and end < hi for end in returns for low, hi in self.possible_claims(copy.file)
        ):
            return True
        for fault in self.during(at - COMPLAINT_S, at, "worker"):
            since = max(copy.came, fault.start) - SLACK_S
            is_wanted = any(low < at and since < hi for low, hi in self.possible_claims(copy.file))
            statuses = self.between("status", at - UNTOLD_S, at + UNTOLD_S)
            alarms = (set(re.findall(r"\w+", it)) for row in statuses for it in row["alarms"])
            lasts = at <= fault.end + UNTOLD_S or any({fault.node, copy.node} <= a for a in alarms)
            if fault.how in STORAGE_LINKS and is_wanted and lasts:
                return True
        return False

    def winner(self, campaign: str, task: str) -> dict | None:
        return self.final.get(campaign, {"winners": {}})["winners"].get(task)

    def committed_at(self, campaign: str, task: str) -> float:
        return self._commit_times.get((campaign, task), math.inf)

    def wanted(self, campaign: str, task: str, surely: bool) -> list[Span]:
        """When its owner surely, or possibly, wanted the task run.

        A request takes effect at some time between its asking and its answer.
        """
        spans, start, given_up = [], None, False
        for row in self.requests[campaign]:
            if row["tasks"] and task not in row["tasks"]:
                continue
            if row["verb"] in ("submit", "resume") and start is None and not given_up:
                start = row["at" if surely else "asked"]
            elif row["verb"] in ("suspend", "cancel", "abandon") and start is not None:
                spans.append((start, row["asked" if surely else "at"]))
                start, given_up = None, row["verb"] != "suspend"
        return spans + ([] if start is None else [(start, math.inf)])

    def surely_wanted(self, campaign: str, task: str, start: float, end: float) -> bool:
        spans = self.wanted(campaign, task, surely=True)
        if any(
            given.allowed
            and given.covers(start, end)
            and (not given.tasks or self.is_spent(campaign, task, given.start))
            for given in self.yields.get(campaign, ())
        ):
            return False
        return any(low < start - SLACK_S and end + SLACK_S < high for low, high in spans)

    def claimants(self, file: int, start: float, end: float) -> list[tuple[str, str]]:
        """The tasks that surely claimed the file from start to end."""
        return [
            reader
            for reader in self.readers[file]
            if self.committed_at(*reader) > end + SLACK_S
            and self.surely_wanted(*reader, start, end)
        ] + [
            reader
            for reader, _, sure in self._produced[file]
            if any(low < start - SLACK_S and end + SLACK_S < high for low, high in sure)
        ]

    def claimants_of_both(self, first: Copy, second: Copy) -> list[tuple[str, str]]:
        """The tasks that surely claimed the file while it had each of these copies."""
        return self.claimants(first.file, first.seen, max(first.came, second.came))

    def possible_claims(self, file: int) -> list[Span]:
        spans = [
            (low, min(high, self.committed_at(*reader)))
            for reader in self.readers[file]
            for low, high in self.wanted(*reader, surely=False)
        ]
        spans += [span for _, span, _ in self._produced[file]]
        # A restore makes some tasks run again, after the books were closed.
        for restore in self.rows["restore"]:
            for campaign, task in self.readers[file]:
                winner = restore["campaigns"].get(campaign, {"winners": {}})["winners"].get(task)
                if winner and (at := self.true_time(winner, restore["at"])) > self.closed_at:
                    spans.append((self.closed_at, at))
        return spans

    def during(self, start: float, end: float, *kinds: str) -> list[Fault]:
        return [f for f in self.faults if f.fault in kinds and f.overlaps(start, end)]

    def looks(self, kind: str) -> list[tuple[Fault, dict]]:
        """Each look that was taken during a fault of this kind."""
        rows = self.rows["look"]
        return [(f, row) for row in rows for f in self.during(row["at"], row["at"], kind)]

    def between(self, kind: str, start: float, end: float) -> list[dict]:
        return [row for row in self.rows[kind] if start <= row["at"] <= end]
