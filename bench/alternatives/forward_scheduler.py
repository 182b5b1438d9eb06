#!/usr/bin/env python3
"""A forecast that runs the real scheduler forward: what is left of its error is chance.

bench/alternatives/forward_scheduler.py latecomers
bench/alternatives/forward_scheduler.py --sites 500 539 --draws 5

At each look the whole simulation is forked. The fork draws again all that is hidden from a
scheduler: which tasks are slow for their size, fail or straggle. It then runs until the campaign
ends, and the forecast is the median of such ends. It knows the true distribution of run times, so
no real forecast can do better but by luck. It takes the options of `bench/forecast.py`, and prints
the same table. journal/one-forecast.md says why the product does not do this.
"""

import math
import os
import sys
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).parent.parent))

import forecast

from carousel.sim import world
from carousel.sim.workers import Run, Script

TRIES = 200  # to draw a run time that is longer than an attempt has run


class Forking(world._World):
    running: "Forking"

    def run(self) -> world.Simulation:
        Forking.running, self._awaited = self, None
        return super().run()

    def ends(self, campaigns: list, draws: int) -> list[float] | None:
        """None in a fork, which only goes on."""
        found = []
        for draw in range(draws):
            reading, writing = os.pipe()
            if not (child := os.fork()):
                self._awaited = campaigns, writing
                self._draw_again(np.random.default_rng([draw, int(self._clock.now)]))
                return None
            os.close(writing)
            with open(reading, "rb") as pipe:
                found.append(np.frombuffer(pipe.read()))
            os.waitpid(child, 0)
        return np.median(found, axis=0).tolist()

    @property
    def forked(self) -> bool:
        return self._awaited is not None

    def _exchange(self) -> None:
        super()._exchange()
        if self._awaited and not any(campaign.unfinished for campaign in self._awaited[0]):
            self._report()

    def _conclude(self) -> world.Simulation:
        if self._awaited:
            self._report()
        return super()._conclude()

    def _report(self) -> None:
        campaigns, pipe = self._awaited
        os.write(pipe, np.array([c.facts.finished_at or math.inf for c in campaigns]).tobytes())
        os._exit(0)

    def _draw_again(self, rng: np.random.Generator) -> None:
        size = self._catalog.files.size
        for script, tasks in self._plays:
            volume = np.add.reduceat(size[tasks.inputs], tasks.offsets[:-1]) + 1.0
            seconds, order = np.asarray(script.seconds), rng.permutation(tasks.count)
            pace, straggle = seconds / volume, np.asarray(script.straggle)
            begun = np.asarray(script.starts) > 0
            fails = np.asarray(script.fails)
            script.seconds = np.where(begun, seconds, pace[order] * volume).data
            script.straggle = straggle[order].data
            script.fails = np.where(begun, 0, fails[order]).data
            self._draw_running(rng, script, volume, pace * straggle, np.mean(fails > 0))

    def _draw_running(
        self, rng: np.random.Generator, script: Script, volume, pace, failing: float
    ) -> None:
        now = self._clock.now
        for worker in self._nodes.workers:
            for number, run in list(worker.running.items()):
                if run.script is not script:
                    continue
                task, length_s = run.attempt.task, run.end_s - run.start_s
                if script.starts[task] == 1:
                    drawn_s = rng.choice(pace, TRIES) * volume[task]
                    length_s = next(iter(drawn_s[drawn_s > now - run.start_s]), length_s)
                end_s, fails = run.start_s + float(length_s), bool(rng.random() < failing)
                again = Run(run.attempt, worker, script, run.start_s, end_s, fails)
                worker.running[number] = again
                self._nodes.farm.agenda.add(end_s, -number, again)


def ask(args, scheduler, campaigns: list) -> forecast.Forecasts:
    ends = None if Forking.running.forked else Forking.running.ends(campaigns, args.draws)
    return [(end, end, end) for end in ends] if ends else [None] * len(campaigns)


world._World = Forking

if __name__ == "__main__":
    parser = forecast.options()
    parser.add_argument("--draws", type=int, default=3)
    forecast.main(parser.parse_args(), ask)
