"""Joins all machines' records: each campaign's rate, its CPU, and what its workers saw."""

import statistics
import sys
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np

from bench.fleet.folder import notes


def _costs(meters: list[dict], begin: float, end: float) -> dict[str, list[float]]:
    """Cores, for each machine that ran each kind of process."""
    by_host, costs = defaultdict(list), defaultdict(list)
    for row in meters:
        if begin <= row["at"] <= end:
            by_host[row["host"]].append(row)
    for first, *_, last in (rows for rows in by_host.values() if len(rows) > 1):
        seconds, kinds = last["at"] - first["at"], "+".join(sorted(last["count"]))
        cores = {
            key: (s - first["cpu_s"].get(key, 0)) / seconds for key, s in last["cpu_s"].items()
        }
        if min(cores.values()) < 0:  # a process was restarted
            continue
        costs[f"cores a machine, {kinds or 'idle'}"].append(cores["machine"])
        for kind, count in last["count"].items():
            costs[f"cores a process, {kind}"].append(cores[kind] / count)
            costs[f"cores a main thread, {kind}"].append(cores[f"{kind} loop"] / count)
            costs[f"MB a process, {kind}"].append(last["memory_bytes"][kind] / count / 1e6)
    return costs


def _spread(values: list[float]) -> str:
    low, middle, high = min(values), statistics.median(values), max(values)
    return f"{low:.3g} / {middle:.3g} / {high:.3g} (least / median / most of {len(values)})"


def _workers_agree(run: dict, tallies: list[dict]) -> bool:
    """The attempts that workers were told had won, against the manifest, by count and by sum."""
    # A machine's later tally replaces its earlier one.
    mine = {row["host"]: row for row in tallies if row["campaign"] == run["campaign"]}.values()
    total = {key: sum(row[key] for row in mine) for key in ("starts", "accepted", "accepted_sum")}
    agree = (total["accepted"], total["accepted_sum"]) == (run["tasks"], run["winners_sum"])
    print(f"  workers agree: {agree}; extra attempts: {total['starts'] - run['tasks']}")
    if mine:
        waits_s = np.concatenate([row["waits_s"] for row in mine])
        weights = np.concatenate([[row["accepted"]] * len(row["waits_s"]) for row in mine])
        cuts = np.quantile(waits_s, [0.5, 0.99], weights=weights, method="inverted_cdf")
        print(f"  result to verdict: p50 {cuts[0] * 1e3:.0f} ms, p99 {cuts[1] * 1e3:.0f} ms")
    return agree


def _timeline(run: dict, joins: set[tuple[float, str]]) -> None:
    begin, end = run["whole"]
    silences = ", ".join(f"{length:.2f} s at {at - begin:.1f}" for at, length in run["silences"])
    print(f"  first commit at {begin:.1f}, Unix time; longest silences: {silences}")
    commits = dict(run["each_second"])
    print("  commits each second:", *(commits.get(s, 0) for s in range(int(begin), int(end) + 1)))
    if during := Counter(int(at) - int(begin) for at, _ in joins if begin <= at <= end):
        print("  workers that connected, by second:", dict(sorted(during.items())))
    steady = [row for row in run["seen"] if run["steady"][0] <= row["at"] <= run["steady"][1]]
    print("  limited by:", dict(Counter(row["limit"] for row in steady)))


def _recovery(run: dict, fault_at: float, joins: set[tuple[float, str]]) -> None:
    """From a kill, or from the end of a partition."""
    first_back = {}
    for at, worker in sorted(joins):
        if fault_at <= at <= run["whole"][1]:
            first_back.setdefault(worker, at - fault_at)
    if waits_s := list(first_back.values()):
        print(f"  {len(waits_s)} workers opened a new link, in seconds: {_spread(waits_s)}")
    commits = dict(run["each_second"])
    seconds = range(int(fault_at), int(run["whole"][1]) + 1)
    print(f"  commits from {fault_at % 1:.1f} s before the kill or healing:", end=" ")
    print(*(commits.get(second, 0) for second in seconds))


def report(records: Path) -> None:
    meters, tallies, good = notes(records, "meter"), notes(records, "tally"), True
    joins = {tuple(join) for row in notes(records, "joins") for join in row["joins"]}
    for run in notes(records, "run"):
        keys = ("workers", "storage", "tasks", "tasks_per_s", "whole_s", "faults")
        print(f"{run['name']}:", ", ".join(f"{key} {run[key]}" for key in keys))
        good &= _workers_agree(run, tallies) and not run["faults"]
        _timeline(run, joins)
        for fault in notes(records, "fault"):
            if run["whole"][0] <= fault["at"] <= run["whole"][1]:
                _recovery(run, fault["at"], joins)
        for label, values in sorted(_costs(meters, *run["steady"]).items()):
            print(f"  {label}: {_spread(values)}")
    transfers = defaultdict(list)
    for row in notes(records, "transfer"):
        transfers[row["begin"], row["seconds"]].append(row)
    for (begin, seconds), rows in transfers.items():
        print(f"transfers to {len(rows)} nodes:")
        figures = {key: [row[key] for row in rows] for key in ("in_gb_per_s", "out_gb_per_s")}
        print("  in all:", {key: round(sum(rates), 2) for key, rates in figures.items()})
        for label, values in sorted((figures | _costs(meters, begin, begin + seconds)).items()):
            print(f"  {label}: {_spread(values)}")
    sys.exit(not good)
