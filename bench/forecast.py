#!/usr/bin/env python3
"""Hold the finish times that `status` and `plan` give during a simulation against the real ends.

bench/forecast.py                    the calm reference and hard workloads
bench/forecast.py --sites 100 139    random sites (sites.py)
bench/forecast.py busy --each        every forecast of every campaign

A scenario's outages are left out. Forecasts count from when 5% of a campaign has committed, and
only if no other campaign arrives before its end, since none can foresee that. An error is a share
of the campaign's whole duration. A swing is the change from one forecast to the next, likewise.
`plan` is asked just before each submission, with the true mean run time as the estimate.
"""

import argparse
import dataclasses
import json
import subprocess
import sys
import tempfile
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from carousel.core.blocks.look import Look
from carousel.core.blocks.waits import Waits
from carousel.core.forecast import proposal
from carousel.core.scheduler import Scheduler
from carousel.inputs import inventory
from carousel.sim import scenario, world

BENCH = Path(__file__).resolve().parent
REFERENCE = ("helix", "urgent", "tight", "late", "joined", "scattered", "sparse", "busy")
HARD = (
    "trickle", "outranked", "overlap", "conditions", "nights", "interrupted", "latepass",
    "latecomers", "survey",
)  # fmt: skip
LOOKS = (0.05, 0.07, 0.1, 0.15, 0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8, 0.9)  # shares that are committed
TOLERANCE = 0.1
LONG_S = 86_400

Times = tuple[float, ...]  # the forecast, and the two ends of its range
Forecasts = list[Times | None]


def generate(name: str, args: argparse.Namespace) -> Path:
    folder = args.work / f"forecast-{name}-{args.seed}-{args.files}"
    if not folder.exists():
        draft = Path(tempfile.mkdtemp(dir=args.work))
        script = BENCH / ("workloads.py" if name in REFERENCE else "hard.py")
        words = [script, name, draft, f"--seed={args.seed}", f"--files={args.files}"]
        if name.isdigit():
            words = [BENCH / "sites.py", draft, f"--seed={name}"]
        subprocess.run([sys.executable, *words], check=True)
        draft.rename(folder)
    return folder


def from_status(args: argparse.Namespace, scheduler: Scheduler, campaigns: list) -> Forecasts:
    scheduler.figures.count_buffer()
    look = Look(scheduler._context, scheduler)
    queues = [look.queues[campaign.id] for campaign in campaigns]
    ends = (scheduler.figures.forecast(look, it, Waits(look).of(it)) for it in queues)
    return [
        None if isinstance(end, str) else tuple(look.now + it for it in end[1:]) for end in ends
    ]


def watched(
    ask: Callable[[Scheduler, list], Forecasts],
    shares: tuple[float, ...],
    looks: dict[str, list[tuple[float, Times | None]]],
    estimates: dict[str, float],
    plans: dict[str, Times],
) -> type[Scheduler]:
    class Watched(Scheduler):
        def review(self, spec, tasks, *rest) -> None:
            if self._context.now:  # those that start together are not accepted yet
                self.figures.count_buffer()
                picture = proposal.of_cluster(
                    Look(self._context, self), self.figures.forecaster, spec.name
                )
                timed = replace(spec, estimate_s=estimates[spec.name])
                answer = proposal.forecast(picture, timed, tasks)
                if answer.finish_s and not answer.unknown:
                    times = answer.finish_s, answer.earliest_s, answer.latest_s
                    plans[spec.name] = tuple(answer.at + it for it in times)
            super().review(spec, tasks, *rest)

        def advance(self) -> None:
            super().advance()
            due = []
            for campaign in self._context.catalog.campaigns:
                done, seen = 1 - campaign.unfinished / campaign.tasks.count, looks[campaign.name]
                if len(seen) < len(shares) and shares[len(seen)] <= done < 1:
                    due.append(campaign)
            for campaign, forecast in zip(due, ask(self, due) if due else (), strict=True):
                looks[campaign.name].append((self._context.now, forecast))

    return Watched


def measure(args: argparse.Namespace, ask: Callable[..., Forecasts], name: str) -> list[dict]:
    site = dataclasses.replace(scenario.load(generate(name, args)), events=[])
    looks: dict[str, list[tuple[float, Times | None]]] = defaultdict(list)
    names, plans = inventory.read(site.inventory_path).select(["file"]), {}
    estimates = {
        c.name: float(work.seconds.mean())
        for c, work in zip(site.campaigns, site.works(names), strict=True)
    }
    policy = watched(partial(ask, args), tuple(args.looks), looks, estimates, plans)
    endings = world.simulate(site, policy).summary.campaigns
    rows = []
    for campaign, ending in zip(site.campaigns, endings, strict=True):
        if (end_s := ending.end_s) is None:
            continue
        earlier = [other for other in reversed(site.campaigns) if other.start_s < end_s]
        latest = max(earlier, key=lambda other: other.start_s)
        forecasts = [forecast for at, forecast in looks[ending.name] if at > latest.start_s]
        length_s = end_s - campaign.start_s
        given = list(filter(None, forecasts))
        errors = [(times[0] - end_s) / length_s for times in given]
        if forecasts:
            row = {"workload": name, "campaign": ending.name, "length_s": length_s}
            if ending.name in plans and latest is campaign:
                at, first, last = plans[ending.name]
                row |= {"plan": (at - end_s) / length_s, "plan_in_range": first <= end_s <= last}
            row["in_range"] = [bool(first <= end_s <= last) for _, first, last in given]
            row["widths"] = [(last - first) / length_s for _, first, last in given]
            rows.append(row | {"errors": errors, "withheld": len(forecasts) - len(errors)})
    return rows


def worst(row: dict) -> float:
    """A campaign that never had a forecast is a miss."""
    return max(row["errors"], key=abs, default=np.inf)


def summarise(title: str, rows: list[dict]) -> None:
    withheld = sum(row["withheld"] for row in rows)
    plans = [row["plan"] for row in rows if "plan" in row]
    if told := [row for row in rows if row["errors"]]:
        errors = np.abs([worst(row) for row in told])
        swings = [np.abs(np.diff(row["errors"])).max(initial=0) for row in rows]
        each = np.concatenate([row["errors"] for row in rows])
        print(
            f"{title}: {np.count_nonzero(errors <= TOLERANCE)} of {len(rows)} always within 10%, "
            f"and {len(rows) - len(told)} never forecast; "
            f"worst error: median {np.median(errors):.1%}, largest {errors.max():.0%}; "
            f"largest swing: median {np.median(swings):.1%}, largest {max(swings):.0%}; "
            f"{np.mean(abs(each) <= TOLERANCE):.0%} of {len(each)} forecasts within 10%, "
            f"the earliest {each.min():+.0%}, and {withheld} withheld"
        )
        inside, widths = (
            np.concatenate([row[key] for row in told]) for key in ("in_range", "widths")
        )
        print(
            f"  {inside.mean():.0%} in their ranges, whose median width is {np.median(widths):.0%}"
        )
    elif rows:
        print(f"{title}: all {len(rows)} never forecast")
    if plans:
        within = sum(abs(error) <= TOLERANCE for error in plans)
        print(f"  plan: {within} of {len(plans)} within 10%, the earliest {min(plans):+.0%}")
        print(f"  {sum(row.get('plan_in_range', 0) for row in rows)} of those in their ranges")


def options() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("workloads", nargs="*")
    parser.add_argument("--sites", type=int, nargs=2, metavar=("FIRST", "LAST"))
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--files", type=int, default=200_000)
    parser.add_argument("--each", action="store_true")
    parser.add_argument("--json", type=Path, help="write every error here too")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--work", type=Path, default=Path(tempfile.gettempdir(), "carousel-bench"))
    parser.add_argument("--looks", type=float, nargs="+", default=LOOKS, metavar="SHARE")
    return parser


def main(args: argparse.Namespace, ask: Callable[..., Forecasts] = from_status) -> None:
    args.work.mkdir(parents=True, exist_ok=True)
    sites = [str(seed) for seed in range(args.sites[0], args.sites[1] + 1)] if args.sites else []
    names, everything = args.workloads + sites or [*REFERENCE, *HARD], []
    with ProcessPoolExecutor(args.jobs, get_context("spawn")) as pool:
        for name, rows in zip(names, pool.map(partial(measure, args, ask), names), strict=True):
            everything += rows
            long = [f"{r['campaign']} {worst(r):+.0%}" for r in rows if r["length_s"] > LONG_S]
            short = [f"{worst(r):+.0%}" for r in rows if r["length_s"] <= LONG_S]
            print(f"{name:<12}{', '.join(long)}", *["| under a day:"] * bool(short), *short)
            for row in rows if args.each else ():
                print(
                    f"    {row['campaign']:<12}",
                    *(f"{error:+.0%}" for error in row["errors"]),
                    f"plan {row['plan']:+.0%}" if "plan" in row else "",
                )
            sys.stdout.flush()
    summarise("Campaigns of over a day", [r for r in everything if r["length_s"] > LONG_S])
    summarise("Shorter ones", [r for r in everything if r["length_s"] <= LONG_S])
    if args.json:
        args.json.write_text(json.dumps(everything))


if __name__ == "__main__":
    main(options().parse_args())
