"""The schedulers that `carousel simulate --policy` can run."""

from collections.abc import Callable
from functools import partial

from carousel.core.context import Context
from carousel.core.scheduler import Scheduler
from carousel.sim.baselines import Baseline
from carousel.sim.world import Policy

POLICIES: dict[str, Callable[[Context], Policy]] = {
    "carousel": Scheduler,
    "on-demand": partial(Baseline, reach="slots", keeps_claims=False),
    "window": partial(Baseline, reach="buffer", keeps_claims=False),
    "window-fullest": partial(Baseline, reach="buffer", keeps_claims=False, first="fullest"),
    "window-in-step": partial(Baseline, reach="proportion", keeps_claims=False),
    "window-keep": partial(Baseline, reach="buffer", keeps_claims=True),
}
