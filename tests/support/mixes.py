"""Every small mix of bad hosts, bad tasks, a busy sound host and failovers, on the real core.

Each mix has one sound host. All sound tasks must commit, and all bad tasks must be held.
"""

from collections.abc import Iterator
from itertools import combinations_with_replacement, product
from typing import NamedTuple

from carousel.core.tasks.blame import BREAKER_TASKS
from tests.support.failing_pilots import fail_at_once, starts
from tests.support.scheduler import FOR_GOOD, Site, each, tidy

HOST_KINDS = (
    "bad",  # fails every task at once
    "slow",  # takes minutes to fail every task
    "picky",  # has done well with another campaign, and fails this campaign
    "breaks",  # fails every task after its first
    "sound",
)
NEIGHBOURS = (
    "none",
    "long",  # another campaign's task keeps the sound host for longer than all retries last
    "refills",  # an urgent campaign of another owner takes each slot of the sound host
)
TASKS = ("s", "b", "sb", "sss", "sssbb", "s" * 10, "bsssbssssb")  # each is sound or bad
RUN_S, SLOW_S, LONG_S, LIMIT_S = 20, 150, 900, 6_000
MOST_STARTS = 16  # of one task, if its campaign is too small to trip the breaker and be probed


class Mix(NamedTuple):
    hosts: tuple[str, ...]  # beside the sound host
    tasks: str
    neighbour: str
    fails_over: bool  # after every third failure

    def __str__(self) -> str:
        return "-".join([*self.hosts, self.tasks, self.neighbour, *["failover"] * self.fails_over])


def mixes(most_hosts: int) -> Iterator[Mix]:
    for count in range(1, most_hosts + 1):
        hosts = combinations_with_replacement(HOST_KINDS, count)
        yield from map(Mix._make, product(hosts, TASKS, NEIGHBOURS, (False, True)))


def play(mix: Mix) -> tuple[str, int, float]:
    """Return what went wrong or "", the campaign's attempts, and the time that it took."""
    site = _site_with(mix)
    began, earlier = site.now, len(site.runs)
    site.tell("reco", "resume")
    failures_due = 3 if mix.fails_over else FOR_GOOD
    facts = site.catalog.campaign("reco").facts

    def is_over() -> bool:
        return not facts.counts[0] or site.now > began + LIMIT_S

    while not is_over():
        site._play(lambda due=failures_due: is_over() or facts.failures >= due, site.now + LIMIT_S)
        if facts.failures >= failures_due:
            failures_due = facts.failures + 3
            site.fail_over(gap_s=1)
    site.runs = [run for run in site.runs[earlier:] if run.script.name == "reco"]
    row, problem = site.status("reco"), ""
    if row.held > mix.tasks.count("b"):
        problem = "sound task held"
    elif (row.committed, row.held) != (mix.tasks.count("s"), mix.tasks.count("b")):
        problem = "never settled"
    elif len(mix.tasks) < BREAKER_TASKS and max(starts(site).values()) > MOST_STARTS:
        problem = "too many attempts"
    return problem, len(site.runs), site.now - began


def _site_with(mix: Mix) -> Site:
    """Return a site on which the campaign is paused, with its inputs staged."""
    site = Site(tidy(2), pools={"grid": (1, 1), "spare": (len(mix.hosts), 1)})
    bad = {task: FOR_GOOD for task, kind in enumerate(mix.tasks) if kind == "b"}
    cores = int(mix.neighbour == "refills")  # such tasks never wait on a busy worker
    site.submit_as("ann", "reco", each([0] * len(mix.tasks)), RUN_S, bad, cores=cores)
    site.tell("reco", "pause")
    if "picky" in mix.hosts:
        site.submit("earlier", each([0] * len(mix.hosts)), RUN_S, pools=["spare"])
        site.finish("earlier")
    if mix.neighbour == "long":
        site.submit_as("ann", "other", each([0]), LONG_S, pools=["grid"])
    elif mix.neighbour == "refills":
        tasks = each([0] * (2 * LIMIT_S // SLOW_S))
        site.submit_as("bob", "other", tasks, SLOW_S, pools=["grid"], priority=100, cores=1)
    site.wait(120)
    for worker, kind in zip(site.nodes.workers[1:], mix.hosts, strict=True):
        if kind == "breaks":
            _break_after_one(worker)
        elif kind != "sound":
            fail_at_once(worker, after_s=SLOW_S if kind == "slow" else 0.05)
    return site


def _break_after_one(worker) -> None:
    start = worker._start

    def starting(attempt, now):
        start(attempt, now)
        worker._start = start
        fail_at_once(worker)

    worker._start = starting
