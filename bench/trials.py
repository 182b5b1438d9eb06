#!/usr/bin/env python3
"""Run seeded trials of the real core, and group the failures by the rule that they broke.

bench/trials.py 10000                    random sites under random faults
bench/trials.py 10000 --faults cancel    random sites with no fault but cancels
bench/trials.py 10000 --steps            productions of several steps
bench/trials.py 1 --first 417            one seed again, with its traceback
"""

import argparse
import os
import sys
import time
import traceback
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent))

from tests.trials.approvals import ApprovalTrial
from tests.trials.blame import BlameTrial
from tests.trials.changing import ChangingTrial
from tests.trials.checks import Violation
from tests.trials.clocks import with_skewed_clocks
from tests.trials.crowded_redos import CrowdedRedoTrial
from tests.trials.limits import LimitTrial
from tests.trials.mirrors import with_mirrors
from tests.trials.nemesis import FAULTS
from tests.trials.production import ProductionTrial
from tests.trials.reductions import ReductionTrial
from tests.trials.sites import TRAITS
from tests.trials.slow_plans import SlowPlanTrial
from tests.trials.trial import Trial
from tests.trials.yielding import with_yielding

SEEDS_SHOWN = 12


def trial(args: argparse.Namespace, seed: int) -> Trial:
    kind = ProductionTrial if args.steps else ChangingTrial if args.changing else Trial
    if args.with_raw:
        kind = partial(ProductionTrial, raw_odds=0.8, delivered=bool(seed % 2))
    if args.crowded_redos:
        kind = partial(CrowdedRedoTrial, libraries=seed % 5 == 0)
    if args.slow_plans:
        kind = SlowPlanTrial
    if args.approvals:
        kind = ApprovalTrial
    if args.reductions:
        kind = ReductionTrial
    if args.limits:
        kind = LimitTrial
    if args.blame:
        kind = BlameTrial
    made = kind(seed, args.traits, args.faults, requests=args.requests)
    made = with_skewed_clocks(made) if args.skewed else made
    made = with_mirrors(made) if args.mirrors else made
    return with_yielding(made) if args.yielding else made


def attempt(args: argparse.Namespace, seed: int) -> tuple[Counter, str, str]:
    """What the seed reached, and its failure's kind and story. A crash of the core is a result."""
    try:
        return trial(args, seed).run(), "", ""
    except Exception as error:
        where = traceback.extract_tb(error.__traceback__)[-1]
        crash = f"{type(error).__name__} in {where.name} ({where.filename}:{where.lineno})"
        kind = error.rule if isinstance(error, Violation) else crash
        return Counter(), kind, "\n    ".join([str(error), *getattr(error, "__notes__", [])])


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("count", type=int)
    parser.add_argument("--steps", action="store_true", help="add steps, and redos of them")
    parser.add_argument("--with-raw", action="store_true", help="add steps that read tape too")
    parser.add_argument("--crowded-redos", action="store_true", help="and redos that lack room")
    parser.add_argument("--slow-plans", action="store_true", help="or plans that outlast tasks")
    parser.add_argument("--approvals", action="store_true", help="or a trial, amend and approve")
    parser.add_argument("--reductions", action="store_true", help="or a step with `reduce = true`")
    parser.add_argument("--limits", action="store_true", help="of campaigns, leases and groups")
    parser.add_argument("--blame", action="store_true", help="bad hosts beside sound, busy ones")
    parser.add_argument("--skewed", action="store_true", help="give new leaders wrong clocks")
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--traits", nargs="*", choices=TRAITS, help="default: drawn for each seed")
    parser.add_argument("--faults", nargs="*", choices=FAULTS, help="default: drawn for each seed")
    parser.add_argument("--changing", action="store_true", help="campaigns grow, and files change")
    parser.add_argument("--yielding", action="store_true", help="add `limit --yield-after`")
    parser.add_argument("--mirrors", action="store_true", help="let the nodes hold mirrors")
    parser.add_argument("--requests", action="store_true", help="serve most campaigns as requests")
    parser.add_argument("--jobs", type=int, default=min(6, os.cpu_count() or 1))
    args = parser.parse_args()
    if args.count == 1:
        print(dict(trial(args, args.first).run()))
        return 0
    seeds, began = range(args.first, args.first + args.count), time.monotonic()
    seen, failures = Counter(), defaultdict(dict)
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    with ProcessPoolExecutor(args.jobs, get_context("spawn")) as pool:
        results = pool.map(partial(attempt, args), seeds, chunksize=4)
        for seed, (reached, kind, story) in zip(seeds, results, strict=True):
            seen += reached
            if kind:
                failures[kind][seed] = story
    print("reached:", ", ".join(f"{what} {count:,}" for what, count in sorted(seen.items())))
    for kind, stories in failures.items():
        print(f"\n{len(stories)} x {kind}: seeds", *list(stories)[:SEEDS_SHOWN])
        print("   ", min(stories.values(), key=len))
    failed = sum(map(len, failures.values()))
    print(f"\n{failed} of {args.count} seeds failed, in {time.monotonic() - began:.0f} s")
    return bool(failed)


if __name__ == "__main__":
    sys.exit(main())
