"""Trials of blame: hosts that fail sound tasks, beside sound hosts that are often busy.

Bad hosts are never mended, and each pool keeps a sound host. A pool has under eight bad hosts, and
each campaign has its three retries. So the manual's limits on the search for a host do not apply.
"""

from collections import defaultdict
from collections.abc import Collection
from dataclasses import replace as with_fields
from functools import partial
from random import Random
from typing import Literal, get_args
from unittest.mock import patch

from msgspec.structs import replace

from carousel.core.catalog import records as r
from carousel.core.interface import Ready
from carousel.protocol.base import Message
from carousel.protocol.worker import WorkerHello
from carousel.sim.scenario import Work
from carousel.sim.workers import Run, Worker
from tests.support.failing_pilots import fail_at_once
from tests.trials import sites
from tests.trials.checks import Checker, require
from tests.trials.nemesis import Fault
from tests.trials.sites import Declaration, RandomSite, Trait
from tests.trials.trial import Trial

HostFault = Literal[
    "breaks",  # some bad hosts work at first
    "picky",  # some fail only one campaign
    "slow",  # some take minutes to fail
    "busy",  # some tasks keep a sound host's slot for long
]
HOST_FAULTS: tuple[HostFault, ...] = get_args(HostFault)
# None of these can make a task fail or lose its worker, but for the tasks that are drawn to fail.
TRAITS: tuple[Trait, ...] = ("joins", "late", "doomed")
FAULTS: tuple[Fault, ...] = ("late", "repeats", "failover")
MOST_HOSTS = 7  # in all pools, beside the sound one of each
QUICK_S, SLOW_S = 0.05, 150  # that a bad host takes to fail a task
TASK_COUNTS = (1, 2, 4, 8, 12, 24)  # at most. A small campaign gives little evidence
RULE = "sound task held"


class Verdicts(Checker):
    """No sound task is held while a sound host is connected."""

    def __init__(self, site: RandomSite) -> None:
        super().__init__(site)
        self.bad: dict[str, int | None] = {}  # by host: the one campaign that it fails, or None
        self._hosts: defaultdict[int, dict[str, str]] = defaultdict(dict)  # their pools, by epoch
        self._failed_on: defaultdict[tuple[int, int], list[str]] = defaultdict(list)  # by task
        self.overseers.append(self._oversee)

    def heard(self, epoch: int, peer: int, message: Message) -> None:
        super().heard(epoch, peer, message)
        if isinstance(message, WorkerHello):
            self._hosts[epoch][message.host] = message.pool

    def started(self, run: Run) -> None:
        super().started(run)
        if run.failing:
            self._failed_on[run.attempt.campaign, run.attempt.task].append(run.worker.host)
            self.seen["failures on bad hosts"] += run.worker.faulty

    def _oversee(self, epoch: int, ready: Ready, deposed: bool) -> None:
        """Judge a hold as it is decided, by the hosts that have then greeted that leader."""
        for record in ready.records:
            if isinstance(record, r.TasksChanged) and record.state == r.TaskState.HELD:
                for task in r.unpack(record.tasks).tolist():
                    self._check_hold(epoch, record.campaign, task)

    def _check_hold(self, epoch: int, campaign: int, task: int) -> None:
        declared = self.books.accounts[campaign].declared
        if declared.work.fails[task]:
            self.seen["bad tasks held"] += 1
            return
        sound = [
            host
            for host, pool in self._hosts[epoch].items()
            if pool in (declared.spec.pools or [pool])
            if host not in self.bad or self.bad[host] not in (None, campaign)
        ]
        detail = f"task {task} of {declared.spec.name} failed on {self._failed_on[campaign, task]}"
        require(not sound, RULE, f"{detail}, though {sound} would run it")


class BlameTrial(Trial):
    checker_kind = Verdicts

    def __init__(
        self,
        seed: int,
        traits: Collection[Trait] | None = None,
        faults: Collection[Fault] | None = None,
        host_faults: Collection[HostFault] | None = None,
        **options: bool,
    ) -> None:
        rng = Random(f"blame {seed}")
        drawn = [[it for it in kinds if rng.random() < 0.4] for kinds in (TRAITS, FAULTS)]
        drawn_host_faults = [it for it in HOST_FAULTS if rng.random() < 0.5]
        self.host_faults = drawn_host_faults if host_faults is None else host_faults
        self._rng, draw = rng, sites.draw
        traits, faults = (
            drawn[0] if traits is None else traits,
            drawn[1] if faults is None else faults,
        )
        with patch.object(sites, "draw", lambda *given: self._with_more_hosts(draw(*given))):
            super().__init__(seed, traits, faults, **options)

    def _with_more_hosts(self, site: RandomSite) -> RandomSite:
        rng, pools = self._rng, site.scenario.pools
        pools[:] = [replace(it, nodes=1 + rng.randint(1, MOST_HOSTS // len(pools))) for it in pools]
        for number, declared in enumerate(site.campaigns):
            spec = replace(declared.spec, out_of_retries="hold", cores=rng.choice([0, 1]))
            declared = _cut(declared, rng.choice(TASK_COUNTS))
            site.campaigns[number] = with_fields(declared, spec=spec)
            for task in range(len(declared.inputs)) if "busy" in self.host_faults else ():
                declared.work.seconds[task] *= rng.choice([1, 1, 1, 1, 10])
        return site

    def _plan(self) -> None:
        rng = self._rng

        def draws(fault: HostFault) -> bool:
            return fault in self.host_faults and rng.random() < 0.5

        for pool in self.site.scenario.pools:
            workers = [worker for worker in self.nodes.workers if worker.pool == pool.name]
            count = max(rng.randint(1, pool.nodes - 1) for _ in range(2))
            for worker in rng.sample(workers, count):
                campaign = rng.randrange(len(self.site.campaigns)) if draws("picky") else None
                spoil = partial(self._spoil, worker, campaign, SLOW_S if draws("slow") else QUICK_S)
                self.clock.at(rng.uniform(0, self.site.span_s) if draws("breaks") else 0, spoil)
        super()._plan()

    def _spoil(self, worker: Worker, campaign: int | None, after_s: float) -> None:
        self.checker.bad[worker.host] = campaign
        fail_at_once(worker, campaign, after_s)


def _cut(declared: Declaration, tasks: int) -> Declaration:
    work = declared.work
    columns = (it[:tasks] for it in (work.tasks, work.seconds, work.fails, work.straggle))
    return with_fields(declared, inputs=declared.inputs[:tasks], work=Work(*columns))
