"""Trials of what only a leader enforces: `max_running`, single leases and groups' limits.

Leaders change often, and workers find each new one at any time within their grace.
"""

from collections import Counter
from collections.abc import Collection
from dataclasses import replace as with_fields
from functools import partial
from random import Random
from unittest.mock import patch

from msgspec.structs import replace

from carousel.core.campaigns.signer import Signature
from carousel.core.catalog import records as r
from carousel.core.catalog.records import Phase
from carousel.core.interface import Ready, Settings
from carousel.protocol import commands as c
from carousel.protocol.storage import ROW_BYTES
from carousel.protocol.worker import Cancel, lease_pool
from carousel.sim.nodes import Nodes
from carousel.sim.scenario import Pool
from carousel.sim.workers import Run
from tests.trials import sites
from tests.trials.checks import Checker, require
from tests.trials.leaders import Council, Term, listed
from tests.trials.nemesis import QUICK_S, Fault
from tests.trials.sites import Declaration, RandomSite, Trait
from tests.trials.trial import Trial

ENGINES = Pool(name=lease_pool("c0"), nodes=3, slots_per_node=4)
GROUPS = {"ann": "red", "bob": "red", "cy": "blue"}  # by owner
# None of these keeps a living worker from its leader, which would let its leases lapse.
FAULTS: tuple[Fault, ...] = ("worker_kill", "worker_leaves", "node_restart", "commands", "cancel")
FAILOVERS = 12
LATEST_RETURN_S = 11
OUTPUT_BYTES = 1 + ROW_BYTES


class Limits(Checker):
    def __init__(self, site: RandomSite) -> None:
        super().__init__(site)
        self._live: dict[int, Run] = {}  # by attempt, but for those that a leader has ended
        self._ended: set[int] = set()
        self._groups: dict[str, r.GroupSet] = {}
        self.overseers.append(self._oversee)
        self.followers.append(self._follow)

    def started(self, run: Run) -> None:
        super().started(run)
        self._live = {
            number: it
            for number, it in (self._live | {run.attempt.attempt: run}).items()
            if number in it.worker.running and number not in self._ended
        }
        spec = self.books.declarations[run.script.name].spec
        tasks = [it.attempt.task for it in self._live.values() if it.script is run.script]
        if spec.max_running:
            require(len(tasks) <= spec.max_running, "over max_running", f"{spec.name}: {tasks}")
            self.seen["at max_running"] += len(tasks) == spec.max_running
        if spec.command == [c.EXTERNAL]:
            require(len(tasks) == len({*tasks}), "lent twice", f"{spec.name}: {tasks}")

    def _follow(self, record: r.Record) -> None:
        if isinstance(record, r.GroupSet):
            self._groups[record.name] = record

    def _oversee(self, epoch: int, ready: Ready, deposed: bool) -> None:
        """The log is now between two appends."""
        for _, message in ready.eager + ready.sends:
            if isinstance(message, Cancel) and not message.only_waiting:
                self._ended.update(message.attempts)
        under_way, outputs = Counter[str | None](), Counter[str | None]()
        for number, account in enumerate(self.books.accounts):
            group = GROUPS.get(self.books.owners.get(number) or "")
            under_way[group] += account.phase in (Phase.ACTIVE, Phase.ASIDE) and not account.over
            outputs[group] += len(account.winners)
        for name, limits in self._groups.items():
            if limits.campaigns is not None:
                require(under_way[name] <= limits.campaigns, "over a group's campaigns", name)
                self.seen["at a group's campaigns"] += under_way[name] == limits.campaigns
            if limits.output_bytes is not None:
                over_bytes = outputs[name] * OUTPUT_BYTES - limits.output_bytes
                require(over_bytes <= OUTPUT_BYTES, "over a group's outputs", name)
                self.seen["at a group's outputs"] += over_bytes >= 0


class LimitTrial(Trial):
    checker_kind = Limits

    def __init__(
        self,
        seed: int,
        traits: Collection[Trait] | None = None,
        faults: Collection[Fault] | None = None,
        **options: bool,
    ) -> None:
        rng = self._rng = Random(f"limits {seed}")
        draw, settings = sites.draw, Nodes.settings

        def without_the_engines(nodes: Nodes, seed: int) -> Settings:
            found = settings(nodes, seed)
            return with_fields(found, pools=found.pools[:-1])

        faults = rng.sample(FAULTS, rng.randint(0, len(FAULTS))) if faults is None else faults
        with (
            patch.object(sites, "draw", lambda *given: _limited(draw(*given), rng)),
            patch.object(Nodes, "settings", without_the_engines),
        ):
            super().__init__(seed, traits, faults, **options)

    def _plan(self) -> None:
        rng, span_s, order = self._rng, self.site.span_s, partial(self.owners.command, self.council)
        for name in dict.fromkeys(GROUPS.values()):
            room_bytes = rng.choice([None, 10 * OUTPUT_BYTES, 40 * OUTPUT_BYTES])
            order(c.SetGroup(name=name, campaigns=rng.randint(1, 2), output_bytes=room_bytes))
            self.clock.at(span_s, partial(order, c.SetGroup(name=name, unset=["output_bytes"])))
        for name, group in GROUPS.items():
            order(c.IssueToken(name=name, role="owner", sha256=name, group=group))
        for _ in range(FAILOVERS):
            self.clock.at(rng.uniform(0, span_s), self._fail_over)
        with patch.object(self.owners, "submit", self._submit):
            super()._plan()

    def _submit(self, council: Council, declared: Declaration) -> None:
        name, owner = declared.spec.name, self._rng.choice([None, *GROUPS])
        tasks = council.log.blobs[name] = listed(declared.work.tasks)

        def make(term: Term, request: int) -> None:
            self.owners._add_files(council, term, 1 + int(tasks.inputs.max()))
            with term.engine.signer.signing(Signature(owner, f"submit {name}")):
                term.engine.submit(self.clock.now, request, declared.spec, name, tasks)

        def then(_: object) -> None:
            if not self.checker.books.account(name):
                self.owners.refused.add(name)
            elif self._rng.random() < 0.3:  # it ends, and begins again while others are under way
                order = partial(self.owners.command, council)
                order(c.ChangeTasks(campaign=name, verb="abandon"), [*range(tasks.count)])
                retry = partial(order, c.ChangeTasks(campaign=name, verb="retry"), [0])
                self.clock.after(self._rng.uniform(0, self.site.span_s / 2), retry)

        self.owners.ask(make, then)

    def _loses_a_pool(self) -> bool:
        return any(event.kind == "pool_down" for event in self.site.scenario.events)

    def _fail_over(self) -> None:
        if leader := self.council.leader:
            # A simulated worker that restarts does not say that it is new, and would be counted.
            if not {"worker_kill", "worker_leaves"} & {*self.faults} and not self._loses_a_pool():
                count = leader.engine.scheduler.workers_to_await()
                self.council.settings = with_fields(self.council.settings, earlier_workers=count)
            self.council.fail_over(gap_s := self._rng.choice([1, 4, 40]), 0, QUICK_S)
            for worker in self.nodes.workers:
                late_s = self._rng.choice([0, self._rng.uniform(0, LATEST_RETURN_S)])
                self.network.cut(worker, gap_s + late_s, QUICK_S)


def _limited(site: RandomSite, rng: Random) -> RandomSite:
    site.scenario.pools.append(ENGINES)
    for number, declared in enumerate(site.campaigns):
        spec = replace(declared.spec, max_running=rng.choice([0, 2, 5]), destination=None)
        if number == 0 and rng.random() < 0.5:
            spec = replace(spec, command=[c.EXTERNAL], pools=[])
        site.campaigns[number] = with_fields(declared, spec=spec)
    return site
