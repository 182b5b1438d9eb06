"""The promises about steps, `redo`, delivery and notices. `production.py` makes their record."""

import itertools
import math
import re
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import PurePath

from checker import archive
from checker.history import DISK_LOST, SLACK_S, History

Found = Iterator[str]
# Until the log has it that a notice was sent.
RECORDED_S = 5


@dataclass
class Production:
    plan: dict
    looks: list[dict]
    redo: dict  # the order, or one that never came

    @property
    def closing(self) -> list[dict]:
        """The look when `wait` had returned, and the one when the books were closed."""
        return [look for look in self.looks if "rows" in look]

    def spans_redo(self, start: float, end: float) -> bool:
        return start <= self.redo["at"] and self.redo["asked"] <= end


OUTPUT_ID = re.compile(r"\d+-[0-9a-f]{12}/")


def productions(h: History) -> Iterator[Production]:
    for plan in h.rows["production"]:
        looks = [row for row in h.rows["progress"] if row["make"] == plan["make"]]
        never = {"asked": math.inf, "at": math.inf, "attempts": []}
        yield Production(plan, looks, h.redo(plan) or never)


def runs(h: History) -> dict[int, dict]:
    return {row["attempt"]: row for row in h.rows["made"]}


def steps(h: History) -> Found:
    """In the end each task has an output of the right inputs, which one task of the step read."""
    made = runs(h)
    yield from (f"refused: {row}" for row in h.rows["order"] if row["refused"])
    for p in productions(h):
        if [look["moment"] for look in p.closing] != ["ended", "last"]:
            yield f"{p.plan['make']} or its step never ended"
        for look in p.closing:
            yield from _wrongly_made(p.plan, look["rows"], made)
            yield from committed_early(h, look, made)


def committed_early(h: History, look: dict, made: dict[int, dict]) -> Found:
    """A stamp from before the winning run's end would cut its task's claims short."""
    for name, rows in look["rows"].items():
        for row in rows:
            run = made.get(row["attempt"])
            if run and h.true_time(row, look["at"]) < run["at"] - SLACK_S:
                yield f"{name}/{row['task']}: committed before its command ended"


def _wrongly_made(plan: dict, rows: dict[str, list[dict]], made: dict[int, dict]) -> Found:
    make, merge = plan["make"], plan["merge"]
    if left := [r["task"] for r in rows[make] + rows[merge] if r["attempt"] not in made]:
        yield f"{make}: no run is the winner of {left}"
        return
    for row in rows[make] + rows[merge]:
        files = {file["name"]: file["sha256"] for file in row["files"]}
        if row["state"] != "committed" or files != made[row["attempt"]]["files"]:
            yield f"{make}: {row['task']} ends {row['state']}, with the files {files}"
    wanted = {task: [archive.digest(n)] for task, n in plan["tasks"].items()}
    if {row["task"]: made[row["attempt"]]["inputs"] for row in rows[make]} != wanted:
        yield f"{make}: the outputs are not those of its tasks' inputs"
    stems = {made[r["attempt"]]["files"]["out"]: r["inputs"][0] for r in rows[make]}
    read = {row["task"]: made[row["attempt"]]["inputs"] for row in rows[merge]}
    if sorted(itertools.chain(*read.values())) != sorted(stems):
        yield f"{merge} has not read each valid output of {make} exactly once"
        return
    for row in rows[merge]:
        if sorted(row["inputs"]) != sorted(map(stems.get, read[row["task"]])):
            yield f"{merge}/{row['task']}: the manifest names other files on tape"


def redone(h: History) -> Found:
    """Once a redo is answered, nothing that it superseded stands, nor anything made from that.
    Only a redo changes a winner.
    """
    made = runs(h)
    for p in productions(h):
        void = {n for n, run in made.items() if run["release"] == "bad" or n in p.redo["attempts"]}
        tainted = {made[n]["files"]["out"] for n in void}
        void |= {n for n, run in made.items() if tainted.intersection(run["inputs"])}
        for look in p.looks:
            for name, shown in look["shown"].items():
                stale = [task for task, (attempt, _) in shown.items() if attempt in void]
                if stale and look["asked"] > p.redo["at"]:
                    yield f"{name}: {stale} stand at {look['at']}, after the redo"
        for first, second in itertools.pairwise(p.looks):
            for name, shown in first["shown"].items():
                later = second["shown"][name]
                changed = [t for t, (n, _) in shown.items() if later.get(t, [None])[0] != n]
                if changed and not p.spans_redo(first["asked"], second["at"]):
                    yield f"{name}: {changed} changed by {second['at']}, with no redo"


def is_draft(path: str) -> bool:
    return PurePath(path).name.startswith(".")


def delivers(h: History) -> Found:
    """A destination has only whole files, all that is called delivered, and in the end no other."""
    made = runs(h)
    whole = {digest for run in made.values() for digest in run["files"].values()}
    for p in productions(h):
        for look, name in itertools.product(p.looks, p.plan["destinations"]):
            if name not in look["there"]:
                if look["moment"] == "last":
                    yield f"the destination of {name} could not be read at the end"
                continue
            there = {path: sha for path, sha in look["there"][name].items() if not is_draft(path)}
            if torn := [path for path, sha in there.items() if sha not in whole]:
                yield f"{name}: at {look['at']}, no run wrote {torn}"
            places = {(*PurePath(path).parts[-2:], sha) for path, sha in there.items()}
            due = {
                (task, *file)
                for task, (attempt, delivered) in look["shown"][name].items()
                for file in made[attempt]["files"].items()
                if delivered or "rows" in look
            }
            if due - places and not p.spans_redo(look["asked"], look["at"]):
                yield f"{name}: at {look['at']}, the destination lacks {sorted(due - places)[:3]}"
            if "rows" in look and _needs_manifests(h, name, look):
                yield from _manifests_agree(name, look, due, there)
            # Only the node that began a draft knows of it.
            faults = h.during(p.plan["at"], p.closing[0]["at"] if p.closing else 0, "storage")
            if look["moment"] == "last" and not any(f.how in DISK_LOST for f in faults):
                yield from (f"{name}: {d} is left" for d in look["there"][name] if is_draft(d))


def _needs_manifests(h: History, name: str, look: dict) -> bool:
    """A destination of 0.3.0 gets manifests at its next delivery. So it may lack them only while it
    has the very files that 0.3.0 left there. Once they list anything, they must list all.
    """
    left = (row["there"] for row in h.rows["inherited"] if row["campaign"] == name)
    return bool(look["listed"][name]) or look["there"][name] not in left


def _manifests_agree(name: str, look: dict, due: set, there: dict[str, str]) -> Found:
    """Once all has ended, the manifests list the files that stand, and `collect` has taken every
    other whose path has an output's id.
    """
    listed = look["listed"][name]
    if odd := due ^ {(*PurePath(path).parts[-2:], sha) for path, sha in listed.items()}:
        yield f"{name}: at {look['at']}, its manifests are wrong about {sorted(odd)[:3]}"
    if wrong := listed.items() - there.items():
        yield f"{name}: at {look['at']}, its manifests list what is not there: {sorted(wrong)[:3]}"
    if left := [path for path in there if path not in listed and OUTPUT_ID.search(path)]:
        yield f"{name}: at {look['at']}, the destination keeps {sorted(left)[:3]}"


def frees_outputs(h: History) -> Found:
    """Intermediate and dropped outputs leave the nodes, and all others keep two copies."""
    for p in productions(h):
        for look in p.closing[1:]:
            for name, rows in look["rows"].items():
                destination = p.plan["destinations"].get(name)
                if p.plan["intermediate"] and name == p.plan["make"]:
                    unread = "deleted" if p.plan["discard_unread"] else "present"
                    due = "dropped" if destination else unread
                else:
                    due = "dropped" if destination and destination["drop"] else "present"
                ends = Counter(row["output"] for row in rows)
                if ends.keys() != {due}:
                    yield f"{name}: its outputs end as {dict(ends)}"


def notifies(h: History) -> Found:
    """A hook hears of each campaign's end under one id, and a repeat says that it may be one."""
    # After a restore, a campaign that the backup had as running really ends a second time.
    again = [row["at"] for row in h.between("started", h.closed_at, math.inf) if h.rows["restore"]]
    again_at = min(again, default=math.inf)
    backup_at = min((f.start for f in h.during(0, math.inf, "backup")), default=0)
    for name in h.final if h.rows["hook"] else ():
        its = (row for row in reversed(h.rows["notice"]) if row["notice"]["campaign"] == name)
        told = {row["notice"]["id"]: row["at"] for row in its}.values()
        first, later = [at for at in told if at <= again_at], sum(at > again_at for at in told)
        if len(first) != 1 or later > (first[0] > backup_at - RECORDED_S):
            yield f"the end of {name} was told of under {len(told)} ids"
    seen = set()
    # A command gets its notice as it starts. It may be paused with its leader before it says so.
    given = sorted(h.rows["notice"], key=lambda row: row["at"] - row["age_s"])
    for notice in (row["notice"] for row in given):
        if notice["id"] in seen and not notice["maybe_repeat"]:
            yield f"the notice {notice['id']} came again, and did not say so"
        seen.add(notice["id"])


def restores_productions(h: History) -> Found:
    """After a restore and the manual's remedies, productions end as rightly as they did before."""
    made = runs(h)
    for backup, restore in zip(h.during(0, math.inf, "backup"), h.rows["restore"], strict=False):
        for p in (p for p in productions(h) if p.closing):
            found, last = restore["productions"][p.plan["make"]], p.closing[-1]
            ends = {row["attempt"]: row for rows in last["rows"].values() for row in rows}
            early = (look["shown"] for look in p.looks if look["at"] < backup.start)
            stood = {n for shown in early for its in shown.values() for n, _ in its.values()}
            if forgotten := stood.intersection(ends).difference(found["first"]):
                yield f"{p.plan['make']}: {forgotten} committed before the backup, and are lost"
            if len(found["rows"]) == 2:  # or the backup came before the step
                yield from _wrongly_made(p.plan, found["rows"], made)
            yield from _misplaced(h, found, ends)
            standing = {row["attempt"] for rows in found["rows"].values() for row in rows}
            if bad := [n for n in standing if n in made and made[n]["release"] == "bad"]:
                yield f"{p.plan['make']}: {bad[:3]} stand after the redo was given again"
            for name, there in last["there"].items():
                if gone := [p for p in there if found["there"][name].get(p) != there[p]]:
                    yield f"{name}: after the restore, the destination has lost {gone[:3]}"


def _misplaced(h: History, found: dict, ends: dict[int, dict]) -> Found:
    """Each output is where its manifest says, and only those are gone that had gone before."""
    for name, rows in found["rows"].items():
        due = {file["sha256"] for row in rows if row["delivered"] for file in row["files"]}
        needed = name in found["listed"] and _needs_manifests(h, name, found)
        if needed and (odd := due ^ set(found["listed"][name].values())):
            yield f"{name}: after the restore, its manifests are wrong about {len(odd)} files"
        for row in rows:
            what, files = f"{name}/{row['task']}", {file["sha256"] for file in row["files"]}
            if row["output"] == "present" and not files <= set(found["got"][name]):
                yield f"{what} is called present after the restore, and cannot be fetched"
            if (
                row["output"] != "present"
                and ends.get(row["attempt"], {}).get("output") == "present"
            ):
                yield f"{what} was present before the restore, and is {row['output']}"
            if row["output"] == "lost" and row["attempt"] not in found["first"]:
                yield f"{what} was made after the restore, and is lost"
            absent = not files <= set(found["there"].get(name, {}).values())
            if row["delivered"] and absent:
                yield f"{what} is called delivered after the restore, and is not there"


def figures(h: History) -> Found:
    if found := list(productions(h)):
        last = [look for p in found for look in p.closing[1:]]
        yield (
            f"{len(found)} productions, {sum(p.redo['at'] < math.inf for p in found)} redos, "
            f"{sum(len(rows) for look in last for rows in look['rows'].values()):,} valid outputs "
            f"of {len(h.rows['made']):,} runs, "
            f"{sum(len(files) for look in last for files in look['there'].values()):,} files "
            f"delivered, {len(h.rows['progress']):,} looks, {len(h.rows['notice'])} notices"
        )


CHECKS = [steps, redone, delivers, frees_outputs, notifies, restores_productions]
