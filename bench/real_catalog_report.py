#!/usr/bin/env python3
"""Check the answers of a run of real_catalog.py, and print where its time went.

real_catalog_report.py SCENARIO FOLDER
"""

import json
import sys
from collections import defaultdict
from pathlib import Path

import numpy as np
import polars as pl
from load.notes import COLUMNS
from polars import col
from timing import tables

LONG_TURN_S = 0.5
ON_TAPE = ("reco", "calib", "skim")
# Of the leader's loop. The first whose path is anywhere in a sample's stack gets the sample.
PARTS = {
    "delivery": "core/outputs/delivery/",
    "steps": "core/steps/",
    "outputs' copies and removal": "core/outputs/",
    "mirrors": "core/buffer/mirrors",
    "steering and planning": "core/recall/|core/plan/",
    "dispatch": "core/tasks/dispatch",
    "commits": "core/tasks/commits",
    "the buffer's books": "core/buffer/",
    "status and requests": "coordinator/(api|survey|watch|preparation)|core/(status|campaigns)",
    "the rest of the core": "core/",
    "the log and checkpoints": "consensus/|coordinator/(batches|replica|checkpoints|ledger)",
    "links": "net/[^p]|leader.py:_send",
}


class Record:
    def __init__(self, scenario: Path, folder: Path) -> None:
        self.scenario, self.folder, self.events = scenario, folder, defaultdict(list)
        for event in map(json.loads, (folder / "events.jsonl").read_text().splitlines()):
            self.events[event["kind"]].append(event)
        self.spans = {it["name"]: (it["began"], it["at"]) for it in self.events["span"]}
        self.began = self.spans["submit"][0]
        paths = folder.glob("manifests/*.parquet")
        self.books = {it.stem: pl.read_parquet(it).cast(pl.Int64) for it in paths}
        self.heard = self.notes("acknowledged").with_columns(ended=col("at") - col("wait") / 1e6)
        starts = self.notes("begun").group_by("task_id", made_by_id="campaign")
        self.starts = starts.agg(begun=col("at").max())
        self.has_ended = self.events["end"][0]["has_ended"]

    def notes(self, kind: str) -> pl.DataFrame:
        """Times become seconds since `submit`."""
        paths, columns = self.folder.glob(f"cluster/notes/{kind}-*"), COLUMNS[kind]
        rows = np.concatenate([np.fromfile(it, np.int64) for it in paths])
        notes = pl.DataFrame(rows.reshape(-1, len(columns)), columns, orient="row")
        return notes.with_columns(col("^at$") / 1e6 - self.began)

    def commits(self, *names: str) -> pl.DataFrame:
        """Of a task whose worker was stopped before the verdict, only the start is known."""
        books = pl.concat([self.books[name] for name in names])
        books = books.join(self.heard.drop("task_id"), on="attempt", how="left")
        books = books.join(self.starts, on=["made_by_id", "task_id"], how="left")
        return books.with_columns(col("ended").fill_null(col("begun")))


def _lacking(rows: pl.DataFrame, among: pl.DataFrame, *on: str) -> int:
    return rows.join(among, on=on, how="anti").height


def check_tape(record: Record) -> dict[str, int]:
    """Count the tasks that got other files, and the files that left before their last reader."""
    names = pl.scan_parquet(record.scenario / "inventory.parquet").select("file")
    given, wrong, ends = record.notes("given"), 0, []
    for name in ON_TAPE:
        rows = pl.scan_parquet(record.scenario / f"{name}.parquet")
        rows = rows.join(names.with_row_index("row"), on="file")
        rows = rows.select(task_id="task", file=col("row").cast(pl.Int64)).collect()
        commits = record.commits(name).join(given, on="attempt", how="left")
        sums = rows.group_by("task_id").agg(files=(col("file") + 1).sum())
        wrong += _lacking(commits, sums, "task_id", "files")
        rows = rows.join(commits.select("task_id", "ended"), on="task_id", how="left")
        ends.append(rows.group_by("file").agg(col("ended").fill_null(np.inf).max()))
    releases = record.notes("released").filter(col("at") > record.spans["submit"][1] - record.began)
    early = releases.join(pl.concat(ends), on="file").filter(col("at") < col("ended"))
    return {"tasks with wrong files": wrong, "files released too soon": early.height}


def check_steps(record: Record) -> dict[str, int]:
    """Count the outputs that a step read twice or never, or that went before their time."""
    read, found = record.notes("read"), {}
    for step, parent in ("merge", "reco"), ("total", "merge"), ("late", "calib"):
        rounds = [name for name in record.books if name.startswith(f"{step}.")]
        inputs = read.join(record.commits(step, *rounds), on="attempt")
        inputs = inputs.select(attempt="output", read_at="ended")
        outputs = record.commits(parent, *rounds)
        found[f"{step}: read twice"] = inputs.height - inputs["attempt"].n_unique()
        found[f"{step}: read, and no commit"] = _lacking(inputs, outputs, "attempt")
        if record.has_ended:
            found[f"{step}: never read"] = _lacking(outputs, inputs, "attempt")
            found[f"{step}: further results"] = abs(record.books[step].height - 1) * bool(rounds)
        if step == "merge":
            merged = inputs
    delivered, listed = (
        record.notes(it).group_by("attempt").agg(col("at").min().alias(it))
        for it in ("delivered", "listed")
    )
    gone = record.notes("collected").group_by("attempt").agg(gone=col("at").min(), copies=pl.len())
    reco = record.books["reco"].rename({"delivered": "said"})
    for facts in (merged, delivered, listed, gone):
        reco = reco.join(facts, on="attempt", how="left")
    needed = pl.max_horizontal(col("read_at", "delivered").fill_null(np.inf))
    kept = [name for name in record.books if name not in ("reco", "calib")]
    found |= {
        "removed too soon": reco.filter(col("gone") < needed).height,
        "removed, and not to be": record.commits(*kept).join(gone, on="attempt").height,
        "delivered, and no commit": _lacking(delivered, reco, "attempt"),
        "called delivered": reco.filter(col("said") == 1, col("delivered").is_null()).height,
    }
    if record.has_ended:
        found["not in a destination's manifest"] = reco["listed"].null_count()
        twice = gone.filter(col("copies") >= 2)
        found["not removed"] = _lacking(record.commits("reco", "calib"), twice, "attempt")
    return found


def check(record: Record) -> dict[str, int]:
    heard, books = record.heard, pl.concat(record.books.values())
    undone = sum(len(record.books[it["name"]]) != it["files"] for it in record.events["request"])
    return {
        "acknowledged twice": heard.height - heard.n_unique(["campaign", "task_id"]),
        "acknowledged, and not in a manifest": _lacking(heard, books, "attempt", "task_id"),
        "requests not done": record.has_ended * undone,
        "problems of `audit`": len(record.events["audit"][0]["problems"]),
        **check_tape(record),
        **check_steps(record),
    }


def show_phases(record: Record, slots: int) -> float:
    """Return the time by which 90% of the commits were made."""
    heard, began = record.heard, record.began
    most_s, first_s = heard["at"].quantile(0.9), record.commits("reco")["at"].min()
    print(f"{heard.height:,} commits in {heard['at'].max():.0f} s. The first of `reco` came after")
    print(f"{first_s:.1f} s, and then {0.9 * heard.height / (most_s - first_s):,.0f} a second.\n")
    tables.table(["command", "s"], [(k, f"{b - a:.1f}") for k, (a, b) in record.spans.items()])
    phases = {}
    for name in (*ON_TAPE, "merge", "total", "late"):
        its = record.commits(*(it for it in record.books if it.partition(".")[0] == name))
        phases[f"{len(its):,} tasks of {name}"] = its["at"].drop_nulls()
    for kind in ("delivered", "collected"):
        times = record.notes(kind).group_by("attempt").agg(col("at").max())["at"]
        phases[f"{len(times):,} outputs {kind}"] = times
    tables.finishing("s", {name: times for name, times in phases.items() if len(times)})
    asked = record.events["request"]
    ends = dict(heard.group_by("campaign").agg(col("at").max()).rows())
    served = [(it, book) for it in asked if len(book := record.books[it["name"]]) == it["files"]]
    waits = {
        "a commit's wait": heard["wait"] / 1e6,
        "`status`": [it["at"] - it["began"] for it in record.events["status"]],
        f"`submit` of {len(asked):,} requests": [it["at"] - it["began"] for it in asked],
        f"the last commit of {len(served):,} of them": [
            ends[book["made_by_id"][0]] + began - it["began"] for it, book in served
        ],
    }
    tables.waits("s", waits)
    times, killed_s = np.sort(heard["at"]), record.events["kill"][0]["at"] - began
    gaps = np.flatnonzero(np.diff(times) > 1)
    said = ", ".join(f"{times[it + 1] - times[it]:.1f} s at {times[it]:.0f}" for it in gaps[:8])
    print(f"The leader was killed at {killed_s:.0f} s. Gaps in all commits: {said}.")
    longest_s = record.commits("reco")["at"].sort().diff().max()
    print(f"The longest in those of `reco` was {longest_s:.1f} s.")
    looks = pl.DataFrame(record.events["status"]).filter(col("at") < began + most_s)
    print(f"Leaders: {looks['leader'].rle().struct['value'].to_list()}, at most", end=" ")
    print(f"{looks['gb'].max()} GB. Attempts: {len(record.notes('begun')):,}.")
    runs = record.commits(*record.books)
    run_s = (runs["ended"].clip(0, most_s) - runs["begun"].clip(0, most_s)).sum()
    print(f"Slots ran tasks for {run_s / slots / most_s:.0%} of the time. In the median,", end=" ")
    ready, staged_tb = looks["ready"].median(), looks["staged"].median() / 1e12
    print(f"{ready:,.0f} tasks were ready, and {staged_tb:.0f} TB staged.\n")
    return most_s


def show_leader(record: Record, until_s: float) -> None:
    looks = pl.DataFrame(record.events["status"]).select("at", "leader")
    schema = {"at": pl.Float64, "cpu": pl.Float64, "turn": pl.Int64, "stack": pl.String}
    samples = pl.concat(
        pl.read_csv(it, has_header=False, schema=schema).with_columns(
            name=pl.lit(it.stem.removeprefix("samples-"))
        )
        for it in record.folder.glob("samples-*.csv")
    ).sort("at")
    samples = samples.join_asof(looks, on="at", strategy="nearest").fill_null("")
    samples = samples.filter(col("name") == col("leader")).with_columns(col("at") - record.began)
    part = pl.coalesce(
        *(pl.when(col("stack").str.contains(rule)).then(pl.lit(it)) for it, rule in PARTS.items()),
        pl.lit("TLS, HTTP and the loop"),
    )
    early = samples.filter(col("at").is_between(0, until_s))
    parts = early.group_by(part=part).agg(col("cpu").sum()).sort("cpu", descending=True)
    tables.shares("the leader's loop", dict(parts.rows()), until_s, "waiting")
    commits = record.heard.filter(col("at") <= until_s).height
    print(f"That is {1e6 * early['cpu'].sum() / commits:.0f} µs of CPU for each commit.\n")
    turns = samples.group_by("name", "turn").agg(
        col("at").min(), col("cpu").sum(), col("stack").sort_by("cpu").last()
    )
    turns = turns.filter(col("cpu") > LONG_TURN_S).sort("cpu", descending=True)
    rows = turns.head(12).select(col("at", "cpu").round(1), col("stack").str.head(300)).rows()
    tables.table([f"{len(turns)} turns of over {LONG_TURN_S} s: at", "CPU-s", "in"], rows)


def report(scenario: Path, folder: Path, slots: int = 20_000) -> int:
    record = Record(scenario, folder)
    show_leader(record, show_phases(record, slots))
    found = check(record)
    print(f"Ended: {record.has_ended}. Of {len(found)} checks, these failed:", end=" ")
    print({what: count for what, count in found.items() if count})
    return any(found.values())


if __name__ == "__main__":
    sys.exit(report(*map(Path, sys.argv[1:])))
