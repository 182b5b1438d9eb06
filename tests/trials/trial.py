"""One trial: faults for a while, and then a healed phase in which every campaign must finish."""

import math
from collections import Counter
from collections.abc import Collection
from dataclasses import replace
from functools import partial
from random import Random

import msgspec

from carousel.common.units import count
from carousel.core.catalog.bulk import FileBatch
from carousel.core.catalog.records import TaskFlag, TaskState
from carousel.core.interface import Settings
from carousel.core.portions import Portions
from carousel.core.status import site_status
from carousel.core.sweep_limits import SweepLimits
from carousel.protocol.status import Status
from carousel.sim.clock import Clock
from carousel.sim.nodes import Nodes
from carousel.sim.workers import Script
from tests.trials import racks, sites
from tests.trials.checks import Checker, Violation, require
from tests.trials.leaders import Council, Term
from tests.trials.nemesis import FAULTS, FIXED_FAULTS, Fault, Nemesis
from tests.trials.network import Network
from tests.trials.owners import Owners
from tests.trials.sites import TRAITS, Trait

AUDIT_EVERY_S = 50
AUDITS_PER_STATUS = 10
PATIENCE_S = 50_000  # after healing, with no commit; the slowest straggler takes half of it
MAX_TURNS = 300_000


def _with_small_portions(settings: Settings, nodes: Nodes) -> Settings:
    """Half of the seeds treat a few files as a site treats millions."""
    rng = Random(f"portions {settings.seed}")
    if rng.random() < 0.5:
        return settings
    for node in nodes.storage.values():
        node.page_copies = rng.choice([1, 2, 5])
    return replace(settings, portions=Portions(*(rng.choice([1, 3, 10]) for _ in range(3))))


def _with_requests(settings: Settings) -> Settings:
    """Serve campaigns as requests that are far larger, beside the buffer, than real ones are."""
    rng = Random(f"requests {settings.seed}")
    fraction, singles = rng.choice([0.2, 0.5, 0.8]), rng.choice([0, 0, 1, 48])
    return replace(settings, sweep_places=SweepLimits(request_fraction=fraction, singles=singles))


class Trial:
    """Traits and faults that are not given are drawn from the seed."""

    checker_kind = Checker

    def __init__(
        self,
        seed: int,
        traits: Collection[Trait] | None = None,
        faults: Collection[Fault] | None = None,
        *,
        requests: bool = False,
        libraries: bool = False,
    ) -> None:
        rng = Random(seed)
        drawn_traits = [t for t in TRAITS if rng.random() < (0.1 if t == "crowd" else 0.5)]
        drawn_faults = rng.sample(FAULTS[:FIXED_FAULTS], rng.choice([1, 2, 4, 8, 16]))
        apart, odds = Random(f"faults {seed}"), len(drawn_faults) / FIXED_FAULTS
        drawn_faults += [fault for fault in FAULTS[FIXED_FAULTS:] if apart.random() < odds]
        self.seed = seed
        self.traits = drawn_traits if traits is None else traits
        self.faults = drawn_faults if faults is None else faults
        self.site = site = sites.draw(rng, self.traits)
        if libraries:
            self.site = site = sites.with_libraries(site, Random(f"libraries {seed}"))
        self.clock, self.checker = Clock(), self.checker_kind(site)
        shares = site.shares + [0] * (3 - len(site.shares))  # so that outputs outlive one node
        shares += [0] * (racks.LEAST_NODES - len(shares)) * ("rack_lost" in self.faults)
        services = ("tape", "tape2")[: 1 + ("tape_lost" in self.faults)]
        files = FileBatch(site.inventory)
        self.nodes = nodes = Nodes(site.scenario, files, self.checker, shares, True, services)
        self.checker.storage |= nodes.storage
        self.checker.clock = self.clock
        for number, declared in enumerate(site.campaigns):
            name = declared.spec.name
            nodes.farm.scripts[name] = Script(number, name, declared.work, site.scenario.events)
        self.network: Network = Network(self.clock, nodes.wire, rng, lambda: self.council.leader)
        self.owners = Owners(rng, site, nodes, self.checker)
        settings = _with_small_portions(nodes.settings(seed), nodes)
        settings = _with_requests(settings) if requests else settings
        self.council = Council(
            self.clock, rng, settings, self.checker, self.network, self.owners.answered
        )
        self.checker.recalls.batch_s = self.council.batch_s
        self._nemesis = Nemesis(rng, nodes, self.council, self.owners)
        self._audits = self._commits = 0
        self._progress_s = site.span_s
        self._over = False

    def run(self) -> Counter[str]:
        """Return what the trial reached. Whatever it raises names the seed."""
        try:
            self._plan()
            self._play()
            self._check_the_end()
        except BaseException as error:
            error.add_note(
                f"seed {self.seed} at {self.clock.now:.1f} s (healed at {self.site.span_s:.0f} s), "
                f"traits {','.join(self.traits) or 'none'}, "
                f"faults {','.join(self.faults) or 'none'}"
            )
            raise
        return self.checker.seen

    def go_on(self) -> None:
        """Play on after the end, until whatever has been asked since is done too."""
        self._over, self._progress_s = False, self.clock.now
        self.clock.after(AUDIT_EVERY_S, self._audit)
        self._play()
        self._check_the_end()

    def _plan(self) -> None:
        clock, site = self.clock, self.site
        self._nemesis.plan(self.faults, site.span_s)
        for declared in site.campaigns:
            clock.at(declared.start_s, partial(self.owners.submit, self.council, declared))
        for event in site.scenario.events:
            if event.kind == "pool_down" and event.pool:
                clock.at(event.from_s, partial(self._set_pool, event.pool, False))
                clock.at(event.to_s, partial(self._set_pool, event.pool, True))
        clock.at(site.span_s, self._nemesis.heal)
        clock.after(AUDIT_EVERY_S, self._audit)
        self._dial()

    def _dial(self) -> None:
        for node in self.nodes:
            self.network.dial(node)

    def _set_pool(self, pool: str, up: bool) -> None:
        self.checker.seen["half staged in a stall"] += self.checker.half_staged() if up else 0
        self.nodes.set_pool(pool, up, self.clock.now)
        self._dial()

    def _play(self) -> None:
        clock, nodes, council = self.clock, self.nodes, self.council
        for _ in range(MAX_TURNS):
            nodes.advance(clock.now)
            clock.run_due()
            self.owners.call_leader(council)
            council.step_due()
            nodes.advance(clock.now)
            self.network.carry_up()
            if self._over:
                return
            retry_s = clock.now + 1 if nodes.farm.unstored else math.inf
            clock.now = max(clock.now, min(clock.next_s, nodes.next_s, council.next_s, retry_s))
        raise Violation("livelock", self._diagnosis())

    def _audit(self) -> None:
        now, checker, leader = self.clock.now, self.checker, self.council.leader
        checker.check_releases(now, self.network.serves)
        self._nemesis.obstructions.time_answers()
        self._audits += 1
        if leader:
            self.council.destinations.check_figures(leader.engine)
        if leader and "node_rollback" not in self.faults:  # an old disk can bring a copy back
            self._check_losses(leader)
        if leader and self._audits % AUDITS_PER_STATUS == 0:
            self._check_status(leader)
        if checker.seen["commits"] > self._commits:
            self._commits, self._progress_s = checker.seen["commits"], max(now, self._progress_s)
        if now > self.site.span_s:
            self.owners.tidy(self.council)
            self._over = not self._unfinished()
            if now > self._progress_s + PATIENCE_S:
                raise Violation(self._unfinished(), self._diagnosis())
        self.clock.after(AUDIT_EVERY_S, self._audit)

    def _unfinished(self) -> str:
        """What is still to come, as the name of the rule that is broken if it never does."""
        leader, checker = self.council.leader, self.checker
        if leader is None or self.owners.waiting:
            return "no answer"
        if not all(account.over for account in checker.books.accounts):
            return "gridlock"
        if not self.nodes.empty:
            return "buffer or drives not given back"
        if any(w.running or w.finished or w.waiting for w in self.nodes.workers):
            return "attempts left behind"
        if checker.unsafe_outputs():
            return "outputs not repaired"
        if self._nemesis.racks and not self._nemesis.racks.all_spread():
            return "outputs not spread"
        if rule := self.council.destinations.unfinished():
            return rule
        if any(map(checker.holders, checker.books.deleted)):
            return "deleted outputs kept"
        buffer = self._check_status(leader).buffer
        if buffer.staged_bytes or buffer.arriving_bytes:
            return "space leaked"
        for number, account in enumerate(checker.books.accounts):
            campaign = leader.engine.context.catalog.campaigns[number]
            flags = campaign.flags
            valid = {
                attempt: bool(flags[task] & TaskFlag.ONCE_DELIVERED)
                for task, attempt in account.winners.items()
                if account.states[task] == TaskState.COMMITTED
                if not flags[task] & TaskFlag.DELIVERED  # which `destinations` has checked
            }
            kept = valid.keys() - checker.dispensable
            once_delivered = [valid[attempt] for attempt in kept if not checker.holders(attempt)]
            gone, unseen = once_delivered.count(False), once_delivered.count(True)
            words = f"no node has {count(unseen, 'output')} of {campaign.name} that went"
            if unseen and not any(words in it.message for it in leader.engine.outputs.alarms()):
                return "outputs that are not found are not reported"
            if leader.engine.outputs.lost(number) < gone:
                return "lost outputs not reported"
            if leader.engine.outputs.lost(number) > gone or leader.engine.outputs.out_of_reach(
                number
            ):
                return "outputs not found again"
        return ""

    def _check_losses(self, leader: Term) -> None:
        """No disk has an output that is called lost, whichever nodes are out of reach."""
        for campaign in leader.engine.context.catalog.campaigns:
            for attempt in campaign.attempt[campaign.lost()].tolist():
                self.checker.seen["lost outputs"] += 1
                require(not self.checker.holders(attempt), "false loss", f"attempt {attempt}")

    def _check_status(self, leader: Term) -> Status:
        """The views must work in any state, encode, and balance."""
        scheduler = leader.engine.scheduler
        status = site_status(leader.engine)
        msgspec.json.encode([status, scheduler.sample(), scheduler.cartridge_map()])
        for c in status.campaigns:
            parts = (c.committed, c.open, c.held, c.unreadable, c.deferred, c.abandoned)
            require(sum(parts) + c.superseded == c.tasks, "status does not balance", f"{c}")
            require(c.ended or c.forecast_at or c.no_forecast, "no forecast or reason", f"{c}")
        for campaign in leader.engine.context.catalog.campaigns[:1]:
            task = self._audits % campaign.tasks.count
            scheduler.task_story(campaign, task)
            scheduler.file_story(campaign.inputs(task)[0])
        return status

    def _check_the_end(self) -> None:
        checker, log = self.checker, self.council.log
        self.council.destinations.check_the_end()
        declared = [account.declared for account in checker.books.accounts]
        roots = [each for each in declared if not (each.root or each.spec.outputs_of)]
        decided = len(roots) + len(self.owners.refused)
        require(decided == len(self.site.campaigns), "campaign lost", f"{decided} were decided")
        for row in self._check_status(self.council.terms[-1]).campaigns:
            if not row.redoes:
                self.owners.meanings.check_account(row)
        checker.check_catalog(self.council.terms[-1].engine.context.catalog, "the leader")
        checker.check_catalog(log.rebuild(from_checkpoint=False), "the log")
        checker.check_catalog(log.rebuild(from_checkpoint=True), "the checkpoint")

    def _diagnosis(self) -> str:
        status = site_status(self.council.terms[-1].engine)
        stuck = [c for c in status.campaigns if c.state not in ("done", "cancelled")]
        disks = {n.name: (n.used_bytes, n.share_bytes) for n in self.nodes.storage.values()}
        return "; ".join(
            [
                *(
                    f"{c.name} is {c.state} at {c.committed}/{c.tasks}: {c.why.message}"
                    for c in stuck[:4]
                ),
                f"disks used and allowed: {disks}",
                f"{status.buffer}",
            ]
        )
