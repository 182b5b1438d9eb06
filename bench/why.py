#!/usr/bin/env python3
"""Hold what `why` says during a simulation against what would really help.

bench/why.py                    the hard workloads
bench/why.py --sites 100 139    random sites (sites.py), with their outages

Every few days the simulation is forked, once as it is and once for each remedy: twice the workers
in a pool, a campaign suspended, or a bad release replaced. A remedy's *gain* for a campaign is how
much faster that commits over the next day. An answer

- *misses* if some remedy gains half as much again, and none that it names gains half of that;
- is *idle* if it names pools or campaigns, and all their remedies together gain under a twentieth.
"""

import argparse
import os
import pickle
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context
from pathlib import Path

from forecast import HARD, generate

from carousel.core.scheduler import Scheduler
from carousel.core.status import site_status
from carousel.protocol.commands import Amend, ChangeCampaign
from carousel.protocol.status import CampaignStatus
from carousel.sim import scenario, world
from carousel.sim.workers import Worker

EVERY_S, HORIZON_S = 3.7 * 86_400, 86_400
LARGE_GAIN, LEAST_GAIN = 1 / 2, 1 / 20
LEAST_TASKS = 20  # open: with fewer, chance decides
POOL = "pool "  # before a pool's name, since a campaign may have the same one
MEND = "mend "  # before the name of a campaign whose release is bad


def _named(row: CampaignStatus) -> frozenset[str]:
    pools = [POOL + name for name in row.why.blockers if row.why.limit == "slots"]
    mends = [MEND + row.name] * (f"carousel amend {row.name} -- COMMAND" in row.why.commands)
    return frozenset(pools + mends + row.why.blockers) - {row.name}


class Trying(world._World):
    rows: list[dict]

    def run(self) -> world.Simulation:
        self._look_at, self._pipe = EVERY_S / 2, None
        return super().run()

    def _chores(self) -> bool:
        if self._pipe is None and self._clock.now >= self._look_at:
            self._look_at += EVERY_S
            self._look()
        return super()._chores()

    def _look(self) -> None:
        rows = site_status(self._engine).campaigns
        rows = [row for row in rows if row.state == "running" and row.open >= LEAST_TASKS]
        pools = sorted({POOL + pool for row in rows for pool in self._queue(row.name).pools})
        others = [c.name for c in self._catalog.campaigns if c.active and c.unfinished]
        mends = [MEND + row.name for row in rows if self._is_broken(row.name)]
        remedies = [frozenset([name]) for name in pools + mends + others * (len(others) > 1)]
        named = {row.name: _named(row) & {*pools, *mends, *others} for row in rows}
        paces = {}
        for remedy in dict.fromkeys([frozenset(), *remedies, *named.values()] if rows else ()):
            paces[remedy] = self._paces(remedy, pools)
        for row in rows:
            usual = paces[frozenset()][row.name]
            gains = {
                remedy: (pace[row.name] + 1e-9) / (usual + 1e-9) - 1
                for remedy, pace in paces.items()
                if row.name not in remedy
            }
            best = max([frozenset(), *remedies], key=lambda remedy: gains.get(remedy, 0))
            its = max(gain for remedy, gain in gains.items() if remedy <= named[row.name])
            verdict = "idle" if named[row.name] and its < LEAST_GAIN else "right"
            if gains[best] > LARGE_GAIN and its < min(gains[best], 1) / 2:
                verdict = "misses"
            text = f"day {self._clock.now / 86_400:.1f} {row.name}: {row.why.message}"
            text += f" [{its:+.0%}; {'+'.join(best)} {min(gains[best], 99):+.0%}]"
            self.rows.append({"verdict": verdict, "limit": row.why.limit, "text": text})

    def _is_broken(self, name: str) -> bool:
        spells = self._nodes.farm.scripts[name].broken
        return any(from_s <= self._clock.now < to_s for from_s, to_s in spells)

    def _queue(self, name: str):
        return self._engine.scheduler.queues.all[self._catalog.campaign(name).id]

    def _paces(self, remedy: frozenset[str], pools: list[str]) -> dict[str, float]:
        """In a fork: the share of its input that each campaign commits in a day."""
        reading, self._pipe = os.pipe()
        if child := os.fork():
            os.close(self._pipe)
            self._pipe = None
            with open(reading, "rb") as pipe:
                paces = pickle.load(pipe)
            os.waitpid(child, 0)
            return paces
        try:
            os.write(self._pipe, pickle.dumps(self._try(remedy, pools)))
        finally:
            os._exit(0)

    def _command(self, remedy: str) -> Amend | ChangeCampaign:
        if not remedy.startswith(MEND):
            return ChangeCampaign(campaign=remedy, verb="suspend")
        script = self._nodes.farm.scripts[name := remedy.removeprefix(MEND)]
        script.broken = [spell for spell in script.broken if spell[0] > self._clock.now]
        return Amend(campaign=name, command=["mended"])

    def _try(self, remedy: frozenset[str], pools: list[str]) -> dict[str, float]:
        nodes, clock, began = self._nodes, self._clock, self._clock.now
        campaigns = [c for c in self._catalog.campaigns if c.unfinished]
        before = [c.facts.committed_input_bytes for c in campaigns]
        for old in [worker for worker in nodes.workers if POOL + worker.pool in remedy]:
            place = old.pool, f"{old.host}-more", old.slots
            nodes.workers.append(Worker(nodes.wire, self._recorder, nodes.farm, *place))
        for name in sorted(remedy - {*pools}):
            self._engine.command(began, 0, self._command(name), None)
        self._dial()
        while clock.now < began + HORIZON_S:
            if clock.next_s <= clock.now:
                clock.run_due()
            self._converse()
            due_s = max(min(nodes.next_s, self._wake_s), clock.now + self._tick_s)
            clock.now = min(due_s, clock.next_s, began + HORIZON_S)
        return {
            c.name: (c.facts.committed_input_bytes - done)
            / c.facts.input_bytes
            / (((c.facts.finished_at or clock.now) - began + 1) / HORIZON_S)
            for c, done in zip(campaigns, before, strict=True)
        }


def measure(args: argparse.Namespace, name: str) -> list[dict]:
    world._World, Trying.rows = Trying, []
    world.simulate(scenario.load(generate(name, args)), Scheduler)
    return Trying.rows


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("workloads", nargs="*")
    parser.add_argument("--sites", type=int, nargs=2, metavar=("FIRST", "LAST"))
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--files", type=int, default=60_000)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--work", type=Path, default=Path(tempfile.gettempdir(), "carousel-bench"))
    args = parser.parse_args()
    args.work.mkdir(parents=True, exist_ok=True)
    sites = [str(seed) for seed in range(args.sites[0], args.sites[1] + 1)] if args.sites else []
    names, counts = args.workloads + sites or [*HARD, "dominoes"], Counter()
    with ProcessPoolExecutor(args.jobs, get_context("spawn")) as pool:
        for name, rows in zip(names, pool.map(partial(measure, args), names), strict=True):
            counts.update(row["verdict"] for row in rows)
            for row in rows:
                if row["verdict"] != "right":
                    print(f"{name:<12}{row['verdict']:<8}{row['text']}", flush=True)
    print(f"{counts.total()} answers: {counts['misses']} miss, and {counts['idle']} are idle")


if __name__ == "__main__":
    main()
