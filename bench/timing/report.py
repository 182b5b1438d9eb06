"""Joins the records of all machines into the table of where the time went."""

import sys
from collections import Counter
from pathlib import Path

import numpy as np
import polars as pl
from polars import col

from bench.fleet.folder import notes
from bench.timing import tables
from carousel.common import eventlog
from carousel.tape import journal

HELD_FROM_S = 60  # by when the drive that read the calibrations has its own cartridge


def _events(folder: Path) -> list[list]:
    return [
        row for path in eventlog.files(folder) for rows in eventlog.batches(path) for row in rows
    ]


def _attempts(records: Path, workers: list[dict], zero: float) -> pl.DataFrame:
    """Return each attempt's times: start, the command's `began` and `ended`, end, and verdict."""
    rows = {}
    for worker in workers:
        for kind, at, attempt, *more in _events(worker["host"]):
            row = rows.setdefault(attempt, {"node": worker["name"]})
            row[kind] = at - zero
            row["won"] = more == ["accepted"]
    for path in records.rglob("commands.txt"):
        for attempt, began, ended in map(str.split, path.read_text().splitlines()):
            rows[int(attempt)] |= {"began": float(began) - zero, "ended": float(ended) - zero}
    return pl.DataFrame(list(rows.values()), infer_schema_length=None)


def _copies(nodes: list[dict], zero: float) -> pl.DataFrame:
    """Return when each copy began to arrive, was staged, and was removed."""
    rows = {}
    for node in nodes:
        for kind, at, copy, *more in _events(node["host"]):
            if kind in ("begin", "staged", "removed"):
                row = rows.setdefault((node["name"], copy), {"node": node["name"], "copy": copy})
                row |= {kind: at - zero, "file": more[0], "size": more[1]}
    return pl.DataFrame(list(rows.values()), infer_schema_length=None)


def _within(rows: pl.DataFrame, start: str, end: str, until: float) -> float:
    return rows.select((col(end).clip(0, until) - col(start).clip(0, until)).sum()).item()


def _machines(records: Path, machines: list[dict], begin: float, end: float) -> None:
    """Print the use of cores, network and disks: the median machine of a role, and the busiest."""
    meters = pl.DataFrame([row | {"host": str(row["host"])} for row in notes(records, "meter")])
    if meters.is_empty():
        return
    roles = pl.DataFrame([row | {"host": str(row["host"])} for row in machines])
    spans = meters.filter(col("at").is_between(begin, end)).group_by("host")
    used = spans.agg(pl.all().max() - pl.all().min()).join(roles, on="host")
    whole = col("at") * col("cores") / 100
    busy = pl.sum_horizontal("user", "nice", "system", "irq", "softirq")
    columns = {
        "our CPU, %": col("node") / whole,
        "other CPU, %": (busy - col("node")) / whole,
        "stolen, %": col("steal") / whole,
        "idle, %": (col("idle") + col("iowait")) / whole,
        "disk busy, %": col("disk") / col("at") * 100,
        "in, MB/s": col("received") / col("at") / 1e6,
        "out, MB/s": col("sent") / col("at") / 1e6,
    }
    rows = [
        [
            f"{len(some)} {role}",
            *(f"{it.min():.0f} / {it.median():.0f} / {it.max():.0f}" for it in each),
        ]
        for (role,), some in used.sort("role").group_by("role", maintain_order=True)
        for each in [some.select(**columns)]
    ]
    tables.table(["least / median / most", *columns], rows)


def _last(name: str, rows: pl.DataFrame, start: str, end: str) -> None:
    """Print the machines that finished last beside the median machine."""
    each = rows.group_by("node").agg(
        finished=col(end).max(), items=pl.len(), seconds=(col(end) - col(start)).mean()
    )
    shown = [*each.top_k(3, by="finished").rows(), ("median", *each.drop("node").median().row(0))]
    head = [f"last {name}", "finished, s", "items", "mean seconds for an item"]
    tables.table(head, [[node, *(f"{it:.1f}" for it in rest)] for node, *rest in shown])


def _drives(reads: pl.DataFrame, bytes_per_s: float, begin: float, end: float) -> None:
    """Print what the drives did in a span. A read lasts until its receivers have caught up."""
    reads = reads.with_columns(read_s=col("start_s") + col("size") / bytes_per_s)
    reads = reads.with_columns(col("start_s", "read_s", "end_s") - begin)
    steps = {"reading": ("start_s", "read_s"), "held by receivers": ("read_s", "end_s")}
    parts = {step: _within(reads, *span, end - begin) for step, span in steps.items()}
    whole_s = (end - begin) * reads["drive"].n_unique()
    name = f"drives, {begin:.0f} to {end:.0f} s"
    tables.shares(name, parts, whole_s, "without an order, moving or mounting")


def _rates(verb: str, rows: pl.DataFrame, took_s: float) -> None:
    """Print the rate at which files were staged, or were removed after their last commit."""
    each = np.histogram(rows[verb], np.arange(0, took_s + 30, 30), weights=rows["size"])[0]
    held = rows.filter(col(verb).is_between(HELD_FROM_S, HELD_FROM_S + 300))["size"].sum() / 300e9
    print(f"GB/s {verb}, in each 30 s:", *(f"{it / 30e9:.2f}" for it in each), end=". ")
    print(f"In the five minutes from {HELD_FROM_S} s: {held:.2f}")


def report(records: Path) -> None:
    [plan], [job], [began] = (notes(records, kind) for kind in ("plan", "job", "began"))
    zero, machines, status = began["at"], notes(records, "machine"), notes(records, "status")
    workers, nodes = ([it for it in machines if it["role"] == r] for r in ("workers", "storage"))
    attempts, copies = _attempts(records, workers, zero), _copies(nodes, zero)
    mounts, reads = journal.tables(began["host"], zero)
    won, staged = attempts.filter("won"), copies.drop_nulls("staged")
    took_s, gb = won["verdict"].max(), job["tape_bytes"] * plan["scale"] / 1e9
    tape_s = plan["mount_s"] + job["tape_bytes"] / plan["drives"] / plan["drive_bytes_per_s"]
    print(f"{gb:.0f} GB took {took_s:.1f} s. The drives need {tape_s:.1f} s.")
    links = Counter()
    for row in notes(records, "links"):
        links[row["role"]] += row["received_per_s"] / 1e9
    print({role: f"bare TCP brings {rate:.1f} GB/s" for role, rate in links.items() if rate})
    firsts = staged.sort("staged").unique("file", keep="first")
    lasts = staged.sort("staged").unique("file", keep="last").drop_nulls("removed")
    for verb, rows in (("staged", firsts), ("removed", lasts)):
        _rates(verb, rows.with_columns(col("size") * plan["scale"]), took_s)
    print(f"{len(mounts)} mounts, {len(reads) / len(firsts):.3f} reads a file,", end=" ")
    print(f"{len(attempts)} attempts for {len(won)} tasks.")
    print("Killed:", [(it["name"], round(it["at"] - zero)) for it in notes(records, "kill")], "\n")
    ends = {
        "drives read": reads.group_by("drive").agg(col("end_s").max())["end_s"],
        "storage nodes receive": staged.group_by("node").agg(col("staged").max())["staged"],
        "workers commit": won.group_by("node").agg(col("verdict").max())["verdict"],
    }
    tables.finishing("s", ends)
    until = ends["drives read"].quantile(0.9)
    sized = reads.join(copies.select("copy", "size"), on="copy")
    for span in (0, until), (HELD_FROM_S, min(until, HELD_FROM_S + 300)):
        _drives(sized, plan["drive_bytes_per_s"], *span)
    steps = {
        "fetching": ("start", "began"),
        "running": ("began", "ended"),
        "storing": ("ended", "end"),
    }
    parts = {step: _within(won, *span, until) for step, span in steps.items()}
    parts["in attempts that lost"] = _within(attempts.filter(~col("won")), "start", "end", until)
    tables.shares("slots", parts, until * sum(it["slots"] for it in workers), "without a task")
    early = pl.DataFrame([row | {"host": 0} for row in status if row["at"] < zero + until])
    print("The mean of the buffer that is staged:", end=" ")
    print(f"{(early['staged'] / early['cap']).mean():.0%}; tasks that wait for a slot:", end=" ")
    print(f"{early['ready'].mean():.0f}; `why`: {dict(Counter(early['limit']))}\n")
    _machines(records, machines, zero, zero + until)
    lengths = {
        "a file arrives": staged["staged"] - staged["begin"],
        "a file stays": (staged["removed"] - staged["staged"]).drop_nulls(),
    }
    steps["the verdict comes"] = ("end", "verdict")
    tables.waits("seconds", lengths | {step: won[b] - won[a] for step, (a, b) in steps.items()})
    _last("storage nodes", staged, "begin", "staged")
    _last("workers", won, "start", "verdict")
    checks = notes(records, "check")
    count, faults = sum(it["outputs"] for it in checks), [f for it in checks for f in it["faults"]]
    print(
        f"{count} of {status[-1]['tasks']} outputs were checked: {len(faults)} faults", *faults[:5]
    )
    sys.exit(bool(faults) or count != status[-1]["tasks"])
