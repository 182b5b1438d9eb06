"""Ways of preventing gridlock that lost, on tiny sites. journal/gridlock.md has their figures.

They replace private parts of the scheduler, so run them in a checkout of 25bf687:

python -m bench.alternatives.gridlock plan_alone 2000
"""

import argparse
import math
from collections import Counter

from carousel.core.scheduler.admission import Admission
from carousel.sim.trials.checks import Violation
from carousel.sim.trials.trial import Trial

from carousel.core.scheduler import planner, proposals

TRAITS = ["joins", "strays", "hot", "tiny", "split", "late"]
FAULTS = ["commands", "node_wipe", "rot", "failover", "deposed", "node_drain", "node_destroyed"]


def chosen():
    """The plan's slack steers the drives, and the guard has the last word."""


def plan_alone():
    """Campaigns come in by the invariant, but reads do not ask the guard."""
    Admission.obey = lambda self, guard: None


def guard_alone():
    """Any file of an open visit is read if the guard allows it."""
    Admission._slack = lambda self, itinerary: math.inf


def neither():
    plan_alone()
    guard_alone()


def largest_first():
    """Also accept a campaign that fits only if each task's largest files are placed first."""

    def shortfall(demand):
        draft = planner.Draft(demand)
        orders = planner._exact_orders(draft, draft.joins) if draft.joins else ()
        fits = any(draft.base(draft.joins, order).holds for order in orders)
        return None if fits else planner.shortfall(demand)

    proposals.shortfall = shortfall


if __name__ == "__main__":
    designs = {f.__name__: f for f in (chosen, plan_alone, guard_alone, neither, largest_first)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("design", choices=designs)
    parser.add_argument("seeds", type=int)
    args = parser.parse_args()
    designs[args.design]()
    totals = Counter()
    for seed in range(args.seeds):
        trial = Trial(seed, TRAITS, FAULTS)
        try:
            trial.run()
        except Violation as violation:
            totals[violation.rule] += 1
        totals["campaigns"] += len(trial.site.campaigns)
        totals["refused"] += len(trial.owners.refused)
    print(args.design, dict(totals))
