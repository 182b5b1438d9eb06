#!/usr/bin/env python3
"""Run the scheduler on random sites (sites.py), and hold it against the best of its rivals.

bench/compare.py 0-99                        the present scheduler against the cached rivals
bench/compare.py 10000-10019                 sites with crowds, and their requests' waits
bench/compare.py 17 42 --keep                each campaign's end, and the traces
bench/compare.py 0-99 --no-deadlines         like for like: meeting a deadline can cost the others
bench/compare.py 0-99 --policy MODULE:CLASS  another design
bench/compare.py 0-99 --cache-rival model    run a rival, and keep its results
bench/compare.py 0-99 --cache-rival release --python OLD/.venv/bin/python

The referee judges every run. A run that breaks a promise or does not finish has no result.
"""

import argparse
import hashlib
import json
import os
import re
import resource
import shutil
import subprocess
import sys
import tempfile
import tomllib
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from typing import Any

import numpy as np
import polars as pl
import sites
from referee import Referee

BENCH = Path(__file__).resolve().parent
RIVALS = ("release", "model", "window", "window-fullest", "window-in-step", "window-keep")
TOLERANCE = 1.03
SLACK_DAYS = 0.5  # a campaign's end counts as late only by more than this
QUANTILES = (0, 0.1, 0.25, 0.5, 0.75, 0.9, 0.99, 1)
# It runs under the interpreter of any revision.
SIMULATE = """
import pkgutil, sys
from pathlib import Path
from carousel.sim import policies, scenario, world
policy = policies.POLICIES.get(sys.argv[1]) or pkgutil.resolve_name(sys.argv[1])
summary = world.simulate(scenario.load(Path(sys.argv[2])), policy, Path(sys.argv[3])).summary
problems = [f"{c.name}: {c.problem}" for c in summary.campaigns if c.problem]
sys.exit(f"{summary.outcome}: {problems[0]}" if problems else 0)
"""

Result = dict[str, Any]


def site(work: Path, seed: int) -> Path:
    """Sites are kept until the generator changes."""
    version = hashlib.sha256((BENCH / "sites.py").read_bytes()).hexdigest()[:8]
    folder = work / f"site-{version}-{seed}"
    if not folder.exists():
        sites.generate(seed, draft := Path(tempfile.mkdtemp(dir=work)))
        try:
            draft.rename(folder)
        except OSError:  # another run was first
            shutil.rmtree(draft)
    return folder


def without_deadlines(folder: Path, copy: Path) -> Path:
    """No rival heeds them, and the first release refuses the key."""
    shutil.copytree(folder, copy)
    text = (folder / "scenario.toml").read_text()
    (copy / "scenario.toml").write_text(re.sub(r"(?m)^deadline_s.*\n", "", text))
    return copy


def play(args: argparse.Namespace, seed: int) -> Result:
    folder, rival = site(args.work, seed), args.cache_rival
    scratch = Path(tempfile.mkdtemp(prefix=f"run-{seed}-", dir=args.work))
    policy = {None: args.policy, "release": "carousel"}.get(rival, rival)
    program = [BENCH / "model" / "policy.py"] if rival == "model" else ["-c", SIMULATE, policy]
    given = without_deadlines(folder, scratch / "site") if rival or args.no_deadlines else folder
    limit = partial(resource.setrlimit, resource.RLIMIT_CPU, (args.limit, args.limit))
    began_s = sum(os.times()[2:4])
    done = subprocess.run(
        [args.python, *program, given, scratch / "trace"],
        capture_output=True,
        text=True,
        preexec_fn=limit,
        cwd=BENCH.parent,
    )
    text = (folder / "scenario.toml").read_text()
    result: Result = {
        "seed": seed,
        "site": hashlib.sha256(text.encode()).hexdigest()[:16],
        "traits": text.partition("\n")[0].removeprefix("# ").split(", "),
        "deadlines": {
            c["name"]: c["deadline_s"] / sites.DAY
            for c in tomllib.loads(text)["campaign"]
            if "deadline_s" in c and not args.no_deadlines
        },
        "cpu_s": round(sum(os.times()[2:4]) - began_s, 1),
    }
    if done.returncode:
        killed = f"over {args.limit} CPU-seconds, or killed"
        result["problem"] = killed if done.returncode < 0 else done.stderr.strip().split("\n")[-1]
    else:
        result |= Referee(folder, scratch / "trace").verdict()
        broken = [f"violation: {what}: {why}" for what, why in result.pop("violations").items()]
        result["problem"] = "; ".join(broken)
        result["waits_h"] = waits_h(folder, scratch / "trace")
    if args.keep:
        print(f"seed {seed}: {folder} {scratch / 'trace'}", done.stderr[-2_000:], flush=True)
    else:
        shutil.rmtree(scratch)
    return result


def waits_h(folder: Path, trace: Path) -> dict[str, float]:
    """Return the hours from each request of the crowd until its last file was read. Those that had
    no workers meanwhile are left out, since they get only idle drives.
    """
    spec, waits = tomllib.loads((folder / "scenario.toml").read_text()), {}
    reads = pl.read_parquet(trace / "reads.parquet").with_columns(pl.col("file").cast(str))
    attempts = pl.read_parquet(trace / "attempts.parquet")
    last_s = dict(attempts.group_by("campaign").agg(pl.max("start_s")).rows())
    outages = [
        e for e in spec.get("event", ()) if (e["kind"], e.get("pool")) == ("pool_down", "grid")
    ]
    for request in (c for c in spec["campaign"] if c["name"].startswith("team")):
        name, start_s = request["name"], request["start_s"]
        its = reads.join(pl.read_parquet(folder / request["tasks"]), on="file")["end_s"].to_numpy()
        end_s = its[its <= last_s.get(name, np.inf)].max(initial=start_s)
        if not any(start_s < e["to_s"] and e["from_s"] < end_s for e in outages):
            waits[name] = float(end_s - start_s) / sites.HOUR
    return waits


def finishers(cache: Path, ours: Result) -> dict[str, Result]:
    """The rivals that finish this site within the rules."""
    found = {}
    for rival in RIVALS:
        path = cache / f"{rival}-{ours['seed']}.json"
        if path.exists():
            found[rival] = json.loads(path.read_text())
            if found[rival]["site"] != ours["site"]:
                sys.exit(f"{path} is of another site: the generator has changed, so run it again")
    return {rival: result for rival, result in found.items() if not result["problem"]}


def ends(result: Result) -> dict[str, float]:
    return {name: campaign["end_day"] for name, campaign in result["campaigns"].items()}


def distribution(title: str, ratios: list[float]) -> None:
    if ratios:
        cells = " ".join(f"{ratio:7.3f}" for ratio in np.quantile(ratios, QUANTILES))
        print(f"{title:<34}{len(ratios):5} {np.exp(np.log(ratios).mean()):7.3f} {cells}")


def report(results: list[Result], cache: Path, worst: int) -> bool:
    rivals = {ours["seed"]: finishers(cache, ours) for ours in results}
    ratios: defaultdict[str, list[float]] = defaultdict(list)
    by_trait: defaultdict[str, list[float]] = defaultdict(list)
    behind, late = [], []
    for ours in results:
        seed, others = ours["seed"], rivals[ours["seed"]]
        for rival, result in (({} if ours["problem"] else {"ours": ours}) | others).items():
            ratios[f"days / bound: {rival}"].append(result["days"] / result["bound_days"])
        if ours["problem"] or not others:
            continue
        best = min(others, key=lambda rival: others[rival]["days"])
        ratio = ours["days"] / others[best]["days"]
        ratios["days / best rival's"].append(ratio)
        least = min(other["mean_end_day"] for other in others.values())
        ratios["mean end / best rival's"].append(ours["mean_end_day"] / least)
        for trait in ours["traits"]:
            by_trait[trait].append(ratio)
        figures = " ".join(f"{rival} {other['days']}" for rival, other in others.items())
        line = (
            f"{ours['days']} days, bound {ours['bound_days']}; {figures}; mounts {ours['mounts']}"
        )
        behind.append(
            (ratio, seed, f"{line} / {others[best]['mounts']}\n{'':21}{', '.join(ours['traits'])}")
        )
        # Each rival favours some campaigns at the cost of others, so only a rival that ends the
        # whole site as soon shows that a campaign could have ended sooner.
        fair = [ends(x) for x in others.values() if x["days"] <= TOLERANCE * ours["days"]]
        for name, end in ends(ours).items() if fair else ():
            soonest = min(other[name] for other in fair)
            ratios["campaign's end / best rival's"].append(
                (end + SLACK_DAYS) / (soonest + SLACK_DAYS)
            )
            late.append((end - soonest, seed, f"{name} ends on day {end}, and could on {soonest}"))
    print(f"{'':<34}{'n':>5} {'mean':>7}", *(f"{q:7.0%}" for q in QUANTILES))
    for title in sorted(ratios):
        distribution(title, ratios[title])
    distribution("CPU-seconds", [ours["cpu_s"] for ours in results])
    means = sorted(((np.mean(x), trait) for trait, x in by_trait.items()), reverse=True)
    print("\ndays / best rival's, by trait:", ", ".join(f"{t} {mean:.3f}" for mean, t in means))
    for title, rows in (("days / best rival's", behind), ("days lost by one campaign", late)):
        print(f"\nThe worst, by {title}:")
        for figure, seed, line in sorted(rows, reverse=True)[:worst]:
            print(f"  {figure:6.3f} seed {seed:<6} {line}")
    return conclude(results, rivals, sum(ratio > TOLERANCE for ratio, *_ in behind))


def conclude(results: list[Result], rivals: dict[int, dict[str, Result]], behind: int) -> bool:
    print()
    failed = [ours for ours in results if ours["problem"]]
    for ours in failed:
        others = ", ".join(rivals[ours["seed"]]) or "no rival"
        print(f"seed {ours['seed']} (finished by {others}): {ours['problem'][:200]}")
    met = missed = avoidable = 0
    for ours in results:
        for name, day in () if ours["problem"] else ours["deadlines"].items():
            kept = ends(ours)[name] <= day
            met, missed = met + kept, missed + (not kept)
            if not kept and any(ends(x)[name] <= day for x in rivals[ours["seed"]].values()):
                avoidable += 1
                print(
                    f"seed {ours['seed']}: {name} ends on day {ends(ours)[name]}, due on {day:.2f}"
                )
    needless = sum(bool(rivals[ours["seed"]]) for ours in failed)
    print(
        f"{len(results)} sites: {behind} over {TOLERANCE - 1:.0%} behind the best rival; "
        f"{len(failed)} with no result, of which a rival finishes {needless}; "
        f"{sum(not found for found in rivals.values())} with no rival's result. "
        f"Deadlines: {met} met, {missed} missed, of which a rival meets {avoidable}."
    )
    return not behind and not needless


def show_ends(ours: Result, cache: Path) -> None:
    runs = ({} if ours["problem"] else {"ours": ours}) | finishers(cache, ours)
    print(f"\nseed {ours['seed']:<9}{'alone':>9}", *(f"{name:>14}" for name in runs))
    for name, campaign in next(iter(runs.values()), {"campaigns": {}})["campaigns"].items():
        days = (f"{ends(run)[name]:14}" for run in runs.values())
        print(f"{name:<14}{campaign['alone_bound_day']:9}", *days)
    for figure in ("mounts", "reads_per_file", "slot_use", "buffer_peak_share"):
        print(f"{figure:<23}", *(f"{run[figure]:14}" for run in runs.values()))


def seeds_of(text: str) -> range:
    first, _, last = text.partition("-")
    return range(int(first), int(last or first) + 1)


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    work = Path(tempfile.gettempdir(), "carousel-bench")
    parser.add_argument("seeds", nargs="*", type=seeds_of, help="such as 7, or 0-99")
    parser.add_argument("--policy", default="carousel")
    parser.add_argument("--no-deadlines", action="store_true", help="leave them out, as rivals do")
    parser.add_argument("--cache-rival", choices=RIVALS)
    parser.add_argument("--python", default=sys.executable, help="of the revision to run")
    parser.add_argument("--cache", type=Path, default=work / "rivals", help="the rivals' results")
    parser.add_argument("--work", type=Path, default=work)
    parser.add_argument("--jobs", type=int, default=min(6, os.cpu_count() or 1))
    parser.add_argument("--limit", type=int, default=240, help="CPU-seconds for one run")
    parser.add_argument("--worst", type=int, default=10, help="how many cases to show")
    parser.add_argument("--keep", action="store_true", help="keep the traces, and say more")
    parser.add_argument("--json", type=Path, help="write every figure to this file")
    parser.add_argument("--read", type=Path, nargs="+", default=[], help="report on such files")
    args = parser.parse_args()
    if args.cache_rival == "release" and args.python == sys.executable:
        parser.error("name the release's interpreter with --python")
    args.work, args.cache = args.work.absolute(), args.cache.absolute()
    for folder in (args.work, args.cache):
        folder.mkdir(parents=True, exist_ok=True)
    os.environ["POLARS_MAX_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"  # for the children
    results = [result for path in args.read for result in json.loads(path.read_text())]
    with ProcessPoolExecutor(args.jobs, get_context("spawn")) as pool:
        for result in pool.map(partial(play, args), [s for span in args.seeds for s in span]):
            results.append(result)
            if args.cache_rival:
                path = args.cache / f"{args.cache_rival}-{result['seed']}.json"
                path.write_text(json.dumps(result))
                said = result["problem"][:100] or f"{result['days']} days of {result['bound_days']}"
                print(f"seed {result['seed']}, {result['cpu_s']} s: {said}", flush=True)
            elif waits := result.get("waits_h"):
                hours = np.quantile(list(waits.values()), (0.5, 0.9, 0.99, 1)).round(1)
                said = f"{result['days']} days; waits for tape of {hours} h (50, 90, 99, 100%)"
                print(f"seed {result['seed']}: {said}, {max(waits, key=waits.get)}", flush=True)
            elif args.keep:
                show_ends(result, args.cache)
    if args.json:
        args.json.write_text(json.dumps(results))
    return 0 if args.cache_rival else not report(results, args.cache, args.worst)


if __name__ == "__main__":
    sys.exit(main())
