"""Each promise, as a function from the history to the ways in which it was broken."""

import bisect
import functools
import hashlib
import itertools
import math
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from checker import archive, herd, lineage, payload, sign_ins, times, unattended, yields
from checker.history import DISK_LOST, FAULTS, RETRIES, SLACK_S, Copy, Fault, History, Span, gaps

REMOVAL_S = 300
RESUME_S = 5
CATCH_UP_S = 60
GO_ON_S = 10
# More than a worker can hold, running and waiting.
FREE_TASKS = 50
# Answers and deletes that were already on their way when the majority went.
IN_FLIGHT_S = 1
# A run that takes this many times its nominal time is a straggler, and may be duplicated.
STRAGGLER = 2
# The least part of their time for which drives are busy, when tape sets the pace.
STREAMING = 0.75
# With tasks to do, fewer commands than this at a time, for this long, are a crawl. The lab runs 32.
CRAWL_SLOTS, CRAWL_S = 4, 30
SHOWN = 5

Found = Iterator[str]
input_digest = functools.cache(archive.digest)


def complete(h: History) -> Found:
    """A record with a part missing must not pass for a clean one."""
    for kind in ("site", "declared", "started", "status", "member", "manifest", "audit"):
        if not h.rows[kind]:
            yield f"the record has no {kind} row"
    for site, audit in zip(h.rows["site"], h.rows["audit"], strict=False):
        for node in site["storage"]:
            if not any(copy.node == node for copy in h.copies):
                yield f"no copy was ever seen on {node}"
            if not any(r["node"] == node for r in h.between("buffer", audit["at"], math.inf)):
                yield f"{node} was not watched to the end"
    if any(row.get("unlisted") for row in h.rows["status"]):
        yield "the run had more campaigns than one status lists"
    for row in h.rows["error"]:
        yield f"a client failed: {row['message']}"
    for row in h.rows["refusal"]:
        if row["code"] not in (None, 503, 404):
            yield f"{row['node']} answered {row['path']} with {row['code']}: {row['message']}"


def excused(h: History, copy: Copy) -> bool:
    """Whether its disk was lost, or its power cut."""
    for fault in h.during(copy.last_seen, copy.missed, "storage"):
        lost = fault.how in DISK_LOST or (fault.how == "power" and copy.unwatched)
        if lost and fault.node in (copy.node, "all"):
            return True
    return False


def claims(h: History) -> Found:
    for copy in h.copies:
        others = (c for c in h.copies_of[copy.file] if c.came <= copy.missed + SLACK_S < c.missed)
        if copy.missed == math.inf or any(others):
            continue
        claimants = h.claimants(copy.file, copy.last_seen, copy.missed)
        if claimants and not excused(h, copy):
            yield f"file {copy.file} left {copy.node} at {copy.missed}, claimed by {claimants}"


def no_rereads(h: History) -> Found:
    """A file is staged again only for a new claim, or after a fault of each node that had it."""
    for file in h.copies_of:
        for earlier, second in h.repeats(file):
            sound = [it for it in earlier if not h.is_struck(it, second.came)]
            if not sound or second.came >= h.closed_at:
                continue
            if len(earlier) == 1 and h.is_struck(sound[0], second.came, second.node):
                continue  # that node's disk may have brought an old copy back
            since = min(sound[0].last_seen, second.came)
            wanted = any(
                since < high and low < min(high, second.came)
                for low, high in h.possible_claims(file)
            )
            if not wanted or any(h.claimants_of_both(it, second) for it in sound):
                yield (
                    f"file {file} came to {sound[0].node} at {sound[0].came}, "
                    f"and again to {second.node} at {second.came}"
                )


def one_winner(h: History) -> Found:
    for row in h.rows["manifest"]:
        for task, winner in row["changed"].items():
            if winner is None or winner != h.winner(row["campaign"], task):
                yield (
                    f"{row['campaign']}/{task}: {row['node']} gave {winner} at {row['at']}, "
                    f"and the last manifest {h.winner(row['campaign'], task)}"
                )
    attempts = Counter(row["attempt"] for row in h.rows["started"])
    yield from (f"attempt {number} ran {n} times" for number, n in attempts.items() if n > 1)


def right_outputs(h: History) -> Found:
    for campaign, final in h.final.items():
        for task, winner in final["winners"].items():
            runs = (r for r in h.runs[campaign, task] if r["attempt"] == winner["attempt"])
            run = next(runs, None)
            if not run or not run["end"] or run["end"]["failed"]:
                yield f"{campaign}/{task}: the winner is not a run that succeeded"
                continue
            inputs = [input_digest(file) for file in h.declared[campaign]["tasks"][task]]
            output = payload.output(campaign, task, run["attempt"], run["nonce"], inputs)
            if hashlib.sha256(output).hexdigest() != winner["sha256"]:
                yield f"{campaign}/{task}: the output is not what its inputs give"
            if h.committed_at(campaign, task) < run["end"]["at"] - SLACK_S:
                yield f"{campaign}/{task}: committed before its command ended"


def readable(h: History) -> Found:
    for row in h.rows["fetch"]:
        campaign, got = row["campaign"], row["got"]
        winners = h.final.get(campaign, {"winners": {}})["winners"]
        if wrong := [t for t in got if got[t] != winners.get(t, {}).get("sha256")]:
            yield f"{campaign}: fetched at {row['at']}, {wrong[:SHOWN]} are not the winners"
        down = {fault.node for fault in h.during(row["asked"], row["at"], "storage")}
        if row["problems"] and len(down) <= 1 and "all" not in down:
            yield f"{campaign}: a fetch failed at {row['at']}: {row['problems']}"
    last = {row["campaign"]: row["got"] for row in h.rows["fetch"] if row["final"]}
    for campaign, final in h.final.items():
        if missing := final["winners"].keys() - last.get(campaign, {}).keys():
            yield f"{campaign}: {len(missing)} outputs could not be fetched at the end"
        for row in final["rows"]:
            if row["state"] == "committed" and (row["output"], len(set(row["nodes"]))) != (
                "present",
                2,
            ):
                yield f"{campaign}/{row['task']}: ends {row['output']} on {row['nodes']}"
    for row in h.rows["audit"]:
        yield from (f"audit: {problem}" for problem in row["problems"])


def never_backwards(h: History) -> Found:
    """An answer holds all that any answer held which was complete before it was asked."""
    moments, floors, floor = [], [], {}
    submits = [r for rows in h.requests.values() for r in rows if r["verb"] == "submit"]
    for row in sorted(h.rows["status"] + submits, key=lambda row: row["at"]):
        if row["kind"] == "request":
            counts = {row["campaign"]: 0}
        else:
            counts = {name: committed for name, (_, committed) in row["campaigns"].items()}
            earlier = bisect.bisect_left(moments, row["asked"])
            known = floors[earlier - 1] if earlier else {}
            if behind := {n: (counts.get(n), c) for n, c in known.items() if counts.get(n, -1) < c}:
                yield f"{row['node']} at {row['at']} gave (commits, known before): {behind}"
        floor = floor | {name: max(count, floor.get(name, 0)) for name, count in counts.items()}
        moments.append(row["at"])
        floors.append(floor)


def decisions_hold(h: History) -> Found:
    for campaign, final in h.final.items():
        for task in final["winners"]:
            spans, at = h.wanted(campaign, task, surely=False), h.committed_at(campaign, task)
            if not any(low - SLACK_S <= at <= high + SLACK_S for low, high in spans):
                yield f"{campaign}/{task} was committed at {at}, while its claims were withdrawn"


def peak_bytes(h: History) -> int:
    used, peak = {}, 0
    for row in h.rows["buffer"]:
        used[row["node"]] = row["bytes"]
        peak = max(peak, sum(used.values()))
    return peak


def cap(h: History) -> Found:
    for site in h.rows["site"]:
        if peak_bytes(h) > site["cap_bytes"]:
            yield f"{peak_bytes(h):,} bytes were on disk, and the cap is {site['cap_bytes']:,}"


def unclaimed_s(h: History, copy: Copy) -> float:
    """The longest that the copy lay unclaimed, while its node and a majority could be reached."""
    end = min(copy.missed, h.rows["buffer"][-1]["at"])
    held = h.possible_claims(copy.file)
    away = [
        (fault.start, fault.end)
        for fault in h.during(copy.came, end, "majority", "storage")
        if fault.fault == "majority" or fault.node in (copy.node, "all")
    ]
    unclaimed = (gaps(*stretch, away) for stretch in gaps(copy.came, end, held))
    return max((sum(high - low for low, high in parts) for parts in unclaimed), default=0)


def removal(h: History) -> Found:
    for copy in h.copies:
        if (seconds := unclaimed_s(h, copy)) > REMOVAL_S:
            yield f"file {copy.file} lay unclaimed on {copy.node} for {seconds:.0f} s"
    for node, used in {row["node"]: row["bytes"] for row in h.rows["buffer"]}.items():
        if used:
            yield f"{used:,} bytes are left on {node} at the end"
    for row in h.rows["audit"]:
        if row["counted"]:
            yield f"status still counts {row['counted']:,} bytes in the buffer at the end"


def tapes(h: History) -> Found:
    prints = [row["sha256"] for row in h.rows["tapes"]]
    if len(prints) < 2 or not prints[0]:
        yield "the cartridges were not read both before and after"
    elif any(later != prints[0] for later in prints):
        yield "the cartridges have changed"


@functools.lru_cache(maxsize=1)
def rises(h: History) -> list[dict]:
    """The answers that first showed some commit."""
    found, most = [], 0
    for row in h.rows["status"]:
        if (total := sum(committed for _, committed in row["campaigns"].values())) > most:
            found.append(row)
            most = total
    return found


def silences(h: History, fault: Fault) -> Iterator[Span]:
    """The times in the fault for which clients saw no new commit.

    The last runs on past the fault's end, until a commit or the next fault.
    """
    shown = [row["at"] for row in rises(h)]
    later = [at for at in shown + [f.start for f in h.faults] if at >= fault.end]
    end = min(later, default=min(fault.end, h.rows["status"][-1]["at"]))
    return itertools.pairwise([fault.start, *(at for at in shown if fault.start < at < end), end])


def silence_s(h: History, fault: Fault) -> float:
    return max(end - start for start, end in silences(h, fault))


def stretches(start: float, end: float, seconds: float) -> Iterator[Span]:
    """Each part of a silence that is this long: work may have come, or a fault ended, within it."""
    return ((start + n, start + n + seconds) for n in range(math.ceil(end - start - seconds)))


def waiting(h: History, start: float, end: float) -> Iterator[list[int]]:
    """The inputs of each task that was wanted, and not committed, from start to end."""
    for campaign, declared in h.declared.items():
        for task, files in declared["tasks"].items():
            if h.committed_at(campaign, task) > end and h.surely_wanted(campaign, task, start, end):
                yield files


def resumes(h: History) -> Found:
    """With a storage node away too, a new leader may order no reads: only staged work counts.

    Upkeep has no such excuse.
    """

    def needless(start: float, end: float) -> bool:
        away = {f.node for f in h.during(start, end, "storage") if not f.how.startswith("days-")}
        staged = {c.file for c in h.copies if c.node not in away and c.came < start < c.missed}
        return not away or sum(map(staged.issuperset, waiting(h, start, end))) > FREE_TASKS

    for fault in h.during(0, math.inf, "coordinator", "upkeep"):
        for start, end in silences(h, fault):
            spans = stretches(start, end, RESUME_S)
            if any(fault.fault == "upkeep" or needless(*span) for span in spans):
                yield f"no commit for {end - start:.1f} s in {fault}"


def free_tasks(h: History, away: set[str], start: float, end: float) -> int:
    """How many tasks were wanted from start to end, with no input on these nodes."""
    there = {c.file for c in h.copies if c.node in away and c.came < end and start < c.missed}
    return sum(map(there.isdisjoint, waiting(h, start, end)))


def goes_on(h: History) -> Found:
    """With a storage node, a worker or one of each away, tasks that need neither still commit."""

    def needless(start: float, end: float) -> bool:
        faults = h.during(start, end, *FAULTS)
        return (
            Counter(f.fault for f in faults) <= Counter(["storage", "worker"])
            and free_tasks(h, {f.node for f in faults}, start, end) > FREE_TASKS
        )

    for fault in h.during(0, math.inf, "storage", "worker"):
        for start, end in silences(h, fault):
            if any(itertools.starmap(needless, stretches(start, end, GO_ON_S))):
                yield f"no commit from {start} to {end} in {fault}, with tasks to do"


def no_repeats(h: History) -> Found:
    for (campaign, task), runs in h.runs.items():
        for first, second in itertools.pairwise(runs):
            span = first["at"], second["at"]
            ran_s = (first["end"] or second)["at"] - first["at"]
            if (
                h.during(*span, "coordinator", "majority")
                and not h.during(*span, "storage", "worker")
                and h.surely_wanted(campaign, task, *span)
                and not (first["end"] and first["end"]["failed"])
                and ran_s < STRAGGLER * h.declared[campaign]["task_s"]
            ):
                yield f"{campaign}/{task} started at {span[0]} and again at {span[1]}"


def stops_without_majority(h: History) -> Found:
    for fault in h.during(0, math.inf, "majority"):
        start, end = fault.start + IN_FLIGHT_S, fault.end
        if seen := [row["at"] for row in rises(h) if start < row["at"] < end]:
            yield f"a new commit was shown at {seen[0]}"
        for row in h.between("request", start, end):
            yield f"{row['verb']} {row['campaign']} was answered at {row['at']}"
        for copy in h.copies:
            if start < copy.last_seen and copy.missed < end and not excused(h, copy):
                yield f"file {copy.file} left {copy.node} at {copy.missed}"


def catch_up_s(h: History, fault: Fault) -> float:
    """From the end of the fault until the coordinator has all that was answered before it."""
    known = max((row["sequence"] for row in h.between("member", 0, fault.start)), default=0)
    for row in h.between("member", fault.end, math.inf):
        if (
            row["node"] == fault.node
            and row["role"] in ("leader", "follower")
            and row["sequence"] >= known
        ):
            return row["at"] - fault.end
    return math.inf


def catches_up(h: History) -> Found:
    for fault in h.during(0, math.inf, "coordinator"):
        if fault.end < math.inf and catch_up_s(h, fault) > CATCH_UP_S:
            yield f"not caught up {CATCH_UP_S} s after {fault}"


def books(h: History) -> Found:
    for campaign, declared in h.declared.items():
        if campaign not in h.final:
            yield f"{campaign} has no books"
            continue
        rows, kept = h.final[campaign]["rows"], h.final[campaign]["books"]
        inputs = [(task, sorted(map(archive.name, f))) for task, f in declared["tasks"].items()]
        if [(row["task"], sorted(row["inputs"])) for row in rows] != inputs:
            yield f"{campaign}: the manifest's tasks are not those submitted"
        counts = Counter(row["state"] for row in rows) + Counter(declared=len(inputs))
        if Counter({k: n for k, n in kept.items() if k != "output_bytes"}) != counts:
            yield f"{campaign}: the books say {kept}, and the manifest {dict(counts)}"
        for row in rows:
            allowed = {"committed"}
            for request in h.requests[campaign]:
                if request["verb"] == "cancel":
                    allowed.add("cancelled")
                elif request["verb"] == "abandon" and row["task"] in request["tasks"]:
                    allowed.add("abandoned")
            if row["state"] not in allowed:
                yield f"{campaign}/{row['task']} ends {row['state']}"


def outlives_a_rack(h: History) -> Found:
    """The polls end before any disks are lost past the assumptions."""
    if called := next((row for row in h.rows["status"] if row.get("lost")), None):
        yield f"{called['lost']} outputs were called lost at {called['at']}"
    racks = h.rows["status"][-1].get("racks", {}) if h.rows["status"] else {}
    for campaign, final in h.final.items() if len(set(racks.values())) > 1 else ():
        for row in final["rows"]:
            if len(its := [racks.get(node, node) for node in row["nodes"] or ()]) > len(set(its)):
                yield f"{campaign}/{row['task']} ends with both copies in the rack {its[0]}"


def losses_are_told(h: History) -> Found:
    outputs = {row["output"] for loss in h.rows["loss"] for row in loss["rows"]}
    if h.rows["loss"] and "lost" not in outputs:
        yield "two disks were lost, and no manifest calls an output lost"
    for loss in h.rows["loss"]:
        for row in loss["rows"]:
            fetched = loss["got"].get(row["task"])
            if fetched != (None if row["output"] == "lost" else row["sha256"]):
                yield f"{row['task']} is called {row['output']}, and a fetch gave {fetched}"
        lost = any(row["output"] == "lost" for row in loss["rows"])
        if lost and not (loss["alarms"] and loss["problems"]):
            yield f"{loss['campaign']} has lost outputs, with no alarm or no word from the fetch"


def restores(h: History) -> Found:
    for backup, restore in zip(h.during(0, math.inf, "backup"), h.rows["restore"], strict=False):
        campaigns = restore["campaigns"]
        for row in h.rows["manifest"]:
            kept = campaigns.get(row["campaign"], {"winners": {}})["winners"]
            lost = [task for task, winner in row["changed"].items() if winner != kept.get(task)]
            if lost and row["at"] < backup.start:
                yield f"{row['campaign']}: {lost[:SHOWN]} committed before the backup, and are lost"
            elif lost and not restore["lost_entries"]:
                yield f"{row['campaign']}: {lost[:SHOWN]} are lost, and the restore did not say so"
        for name, campaign in campaigns.items():
            if campaign["got"] != {task: w["sha256"] for task, w in campaign["winners"].items()}:
                yield f"{name}: after the restore, a fetch does not give the winners"
        yield from (f"audit after the restore: {problem}" for problem in restore["problems"])
        yield from (f"{path} was collected after the restore" for path in restore["collected"])


def spares_retries(h: History) -> Found:
    """Only a command's own failure counts as one, and only enough of those hold a task."""
    failed = Counter(
        key for key, runs in h.runs.items() for r in runs if not r["end"] or r["end"]["failed"]
    )
    broken = {fault.node for fault in h.faults if fault.how == "bad-release"}
    for look in h.rows["look"]:
        for campaign, states in look["left"].items():
            for task in (task for task, state in states.items() if state == "held"):
                if failed[campaign, task] <= RETRIES or campaign in broken:
                    yield f"{campaign}/{task} is held after {failed[campaign, task]} failures"


def holds_only_the_unreadable(h: History) -> Found:
    for fault, look in h.looks("cartridge"):
        bad = set(look["bad"])
        for campaign, states in look["left"].items():
            for task, state in states.items():
                if state == "unreadable" and bad.isdisjoint(h.declared[campaign]["tasks"][task]):
                    yield f"{campaign}/{task} is held in {fault}, and its inputs can be read"
        states = Counter(look["left"].get(fault.node, {}).values())
        if states.keys() != ({"unreadable"} if bad else set()):
            yield f"{fault.node} is left with {dict(states)}, and {len(bad)} files cannot be read"
        shown = next(c for c in look["status"]["campaigns"] if c["name"] == fault.node)
        told = f"carousel retry {fault.node}" in (shown["why"] or {"commands": []})["commands"]
        if bad and (shown["unreadable"] != states["unreadable"] or not told):
            yield f"status says {shown['unreadable']} unreadable, and {shown['why']}, in {fault}"


def waits_for_room(h: History) -> Found:
    for fault, look in h.looks("outputs"):
        status = look["status"]
        if started := h.between("started", look["at"] - GO_ON_S, look["at"]):
            yield f"{len(started)} commands were started with no room for outputs, in {fault}"
        for node in status["storage"]:
            if node["output_bytes"] > node["output_limit_bytes"]:
                yield f"{node['name']} holds {node['output_bytes']:,} bytes, past its limit"
        whys = [c["why"] for c in status["campaigns"] if c["state"] == "running" and c["ready"]]
        if not whys or any("output" not in why["message"] for why in whys):
            yield f"in {fault}, the campaigns with tasks ready say {whys}"


def overlap(spans: Iterable[Span], start: float, end: float) -> float:
    """How many of the spans were under way from start to end, on average."""
    return sum(max(0, min(high, end) - max(low, start)) for low, high in spans) / (end - start)


def linked(stalled: Iterable[list[int]], others: Iterable[list[int]]) -> set[int]:
    """A stalled campaign's inputs, and all that a chain of other unfinished tasks joins to them.

    A task that read one of these would leave it on disk for a task that waits. The one hot file
    is there anyway, and joins nothing.
    """
    files = {file for inputs in stalled for file in inputs}
    joins = [set(inputs) - {archive.SHARED_FILE} for inputs in others if len(inputs) > 1]
    while further := [join for join in joins if join & files and join - files]:
        files = files.union(*further)
    return files


def crawl(h: History, fault: Fault, until: float) -> Span | None:
    """The first time in a stall in which the slots stood idle, and unlinked tasks wanted them."""
    runs = [(r["at"], r["end"]["at"]) for runs in h.runs.values() for r in runs if r["end"]]
    for start, end in stretches(fault.start, until, CRAWL_S):
        if overlap(runs, start, end) < CRAWL_SLOTS:
            others = [*waiting(h, start, start), *waiting(h, end, end)]
            files = linked(h.declared[fault.node]["tasks"].values(), others)
            if sum(map(files.isdisjoint, waiting(h, start, end))) > FREE_TASKS:
                return start, end
    return None


def left_waiting(h: History, look: dict, stalled: str) -> dict[str, dict[str, list[int]]]:
    """For each campaign, the inputs of the tasks that had been waiting for a while at this look."""
    return {
        name: {
            task: h.declared[name]["tasks"][task]
            for task in states
            if name == stalled or h.surely_wanted(name, task, look["at"] - GO_ON_S, look["at"])
        }
        for name, states in look["left"].items()
    }


def delays_only_the_linked(h: History) -> Found:
    """Once a stall has stopped all commits, shared inputs link each task that waits to it."""
    for fault, look in h.looks("campaign"):
        stalled, left = fault.node, left_waiting(h, look, fault.node)
        own = left.pop(stalled)
        files = linked(own.values(), (f for tasks in left.values() for f in tasks.values()))
        cures = {f"carousel suspend {stalled}"}
        if "held" in look["left"][stalled].values():
            cures.add(f"carousel defer {stalled}")
        for campaign in look["status"]["campaigns"]:
            name, why = campaign["name"], campaign["why"]
            tasks = left.get(name, {})
            if free := [task for task, inputs in tasks.items() if files.isdisjoint(inputs)]:
                yield f"nothing links {len(free)} tasks of {name} to {stalled}: {free[:SHOWN]}"
            if tasks and (stalled not in why["blockers"] or cures.isdisjoint(why["commands"])):
                yield f"{name} waits for {stalled}, and status says {why}"
        if not any(left.values()):
            yield f"nothing waited for {stalled}, so it showed nothing"
        if span := crawl(h, fault, look["at"]):
            yield f"tasks that nothing links to {stalled} crawled from {span[0]} to {span[1]}"


def busy(h: History, drives: dict, start: float, end: float) -> float:
    """The part of this time for which the drives changed cartridges or read.

    A read counts by when its copy was complete.
    """
    spans = [
        (copy.came - archive.size(copy.file) / drives["bytes_per_s"], copy.came)
        for copy in h.copies
        if start < copy.came < end + CATCH_UP_S
    ]
    spans += [(row["at"], row["at"] + drives["mount_s"]) for row in h.rows["mount_began"]]
    spans += [(row["at"] - drives["unmount_s"], row["at"]) for row in h.rows["unmount_ended"]]
    return overlap(spans, start, end) / drives["count"]


def busy_at_failovers(h: History) -> Iterator[tuple[Fault, float]]:
    """For each failover with all drives busy, the worse of its first 5 s and the next."""
    for drives in h.rows["drives"]:
        fault = next((f for f in h.faults if f.start >= drives["at"]), None)
        if fault and fault.fault == "coordinator":
            times = itertools.pairwise(fault.start + n * RESUME_S for n in range(3))
            yield fault, min(busy(h, drives, *span) for span in times)


def streams(h: History) -> Found:
    for fault, part in busy_at_failovers(h):
        if part < STREAMING:
            yield f"the drives were busy for {part:.0%} of the time in {fault}"


def sound_share(h: History, campaign: str, slots: int) -> float:
    """Give the share of the sound slots' time in which the campaign's good runs were under way."""
    runs = [run for (name, _), its in h.runs.items() if name == campaign for run in its]
    spans = [(r["at"], r["end"]["at"]) for r in runs if r["end"] and not r["end"]["failed"]]
    end = max((end for _, end in spans), default=math.inf)
    return overlap(spans, min(run["at"] for run in runs), end) / slots


def spares_the_sound(h: History) -> Found:
    for fault, look in h.looks("pilots"):
        if left := look["left"].get(fault.node):
            yield f"{len(left)} tasks of {fault.node} are held, though each can succeed"
        if look.get("killed"):
            yield f"{look['killed']} pilots were killed for their memory"
        if (slots := look.get("sound_slots")) and sound_share(h, fault.node, slots) < STREAMING:
            yield f"the sound host was busy for {sound_share(h, fault.node, slots):.0%} of the time"


CHECKS = [
    complete, claims, one_winner, right_outputs, readable, never_backwards, decisions_hold, cap,
    removal, tapes, resumes, goes_on, no_repeats, no_rereads, stops_without_majority, catches_up,
    books, losses_are_told, restores, spares_retries, holds_only_the_unreadable, waits_for_room,
    delays_only_the_linked, outlives_a_rack, streams, herd.herd_returns, times.in_time,
    yields.yields_by_decision, spares_the_sound, *lineage.CHECKS, *unattended.CHECKS,
    sign_ins.signs_in,
]  # fmt: skip


def figures(h: History) -> Found:
    commits = sum(len(final["winners"]) for final in h.final.values())
    yield (
        f"{len(h.declared)} campaigns, {commits:,} commits of {len(h.rows['started']):,} runs, "
        f"{len(h.copies):,} staged copies, {len(h.rows['request'])} requests, "
        f"{len(h.rows['status']):,} statuses, {len(h.rows['manifest']):,} manifests, "
        f"{sum(len(row['got']) for row in h.rows['fetch']):,} outputs fetched"
    )
    yield from lineage.figures(h)
    yield from (f"{r['at']:.1f} the date is {r['offset_s']:+.1f} s out" for r in h.rows["date"])
    slowest_s = max((unclaimed_s(h, copy) for copy in h.copies), default=0)
    yield f"peak buffer {peak_bytes(h):,} bytes; slowest removal {slowest_s:.1f} s"
    answer_s = max((row["at"] - row["asked"] for row in h.rows["request"]), default=0)
    yield f"slowest answer to a command {answer_s:.1f} s"
    for fault, look in h.looks("campaign"):
        left = left_waiting(h, look, fault.node)
        files = linked(left.pop(fault.node).values(), [])
        inputs = [f for tasks in left.values() for f in tasks.values()]
        apart = sum(map(files.isdisjoint, inputs))
        yield f"{len(inputs)} tasks waited for {fault.node}; {apart} shared no input with it"
    for fault, look in h.looks("pilots"):
        if slots := look.get("sound_slots"):
            yield f"the sound host was busy for {sound_share(h, fault.node, slots):.0%} of the time"
        else:
            yield f"greedy tasks took their pilot to {look['peak_bytes']:,} bytes"
    if parts := [f"{part:.0%}" for _, part in busy_at_failovers(h)]:
        yield f"through the failovers, the drives were busy for {', '.join(parts)} of the time"
    for fault in h.faults if h.rows["status"] else []:
        epochs = {row["epoch"] for row in h.between("status", fault.start - 1, fault.end + 1)}
        after_s = next((r["at"] for r in rises(h) if r["at"] > fault.end), math.inf) - fault.end
        yield (
            f"{fault.start:.1f} {fault.fault:11} {fault.node:4} {fault.how:16} "
            f"for {fault.end - fault.start:5.1f} s; longest without a commit "
            f"{silence_s(h, fault):4.1f} s; next commit {after_s:4.1f} s after; "
            f"epochs {sorted(epochs)}"
        )
    yield from (cost.render() for cost in times.costs(h))


@dataclass
class Verdict:
    violations: dict[str, list[str]]
    figures: list[str]

    def render(self) -> str:
        lines = list(self.figures)
        for name in (check.__name__ for check in CHECKS):
            found = self.violations.get(name, [])
            lines.append(f"{name}: {f'BROKEN {len(found)} times' if found else 'kept'}")
            lines += [f"    {text}" for text in found[:SHOWN]]
        return "\n".join(lines)


def judge(h: History) -> Verdict:
    found = {check.__name__: list(check(h)) for check in CHECKS}
    return Verdict({name: texts for name, texts in found.items() if texts}, list(figures(h)))
