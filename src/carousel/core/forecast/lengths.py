"""How long a campaign's tasks take, as a power of their input's size with a lognormal spread.

The first tasks to end are the quick ones. So those that still run count too, for what is known of
them: that they take longer than they have so far.
"""

import math
from dataclasses import dataclass

import numpy as np
from scipy.special import log_ndtr, ndtri

from carousel.core.catalog.bulk import TaskBatch
from carousel.core.plan.demand import Floats, Ints

# What is assumed before anything is seen, and as how many tasks that counts.
USUAL_POWER, USUAL_SPREAD, PRIOR_TASKS = 1.0, 0.25, 2
ROUNDS = 30
MAX_CORRECTION = 3  # a hung task is not to be taken for the first of many slow ones
TIMES_TRIED = 128
_GOLDEN = (5**0.5 - 1) / 2


@dataclass(frozen=True, slots=True)
class Lengths:
    """Sizes are in bytes, and at least 1."""

    scale: float  # the mean of a task with one byte
    power: float = USUAL_POWER
    spread: float = USUAL_SPREAD  # the deviation of the logarithm

    def mean_s(self, size: Floats) -> Floats:
        return self.scale * size**self.power

    def examples_s(self, size: Floats) -> Floats:
        """A run time for each, spread as chance would."""
        evenly = (np.arange(len(size)) * _GOLDEN + 1 / 2) % 1
        examples: Floats = self._median_s(size) * np.exp(self.spread * ndtri(evenly))
        return examples

    def rest_s(self, size: Floats, age_s: Floats) -> Floats:
        """The mean of what is left of tasks that have run for so long."""
        place = self._place(size, age_s)
        longer = np.exp(log_ndtr(self.spread - place) - log_ndtr(-place))
        rest_s: Floats = np.maximum(self.mean_s(size) * longer - age_s, 0)
        return rest_s

    def last_end_s(self, size: Floats, age_s: Floats, each: float) -> float:
        """When it is as likely as not that all have ended. One stands for `each` such tasks."""
        most_s = float(self._median_s(size).max()) * math.exp(5 * self.spread)
        after_s = np.geomspace(most_s / 1_000, most_s, TIMES_TRIED)
        running = log_ndtr(-self._place(size, age_s + after_s[:, None]))
        running = np.exp(running - log_ndtr(-self._place(size, age_s)))
        over = each * np.log(np.maximum(1 - running, 1e-300)).sum(axis=1)
        return float(np.interp(math.log(1 / 2), over, after_s))

    def _median_s(self, size: Floats) -> Floats:
        return self.mean_s(size) * math.exp(-(self.spread**2) / 2)

    def _place(self, size: Floats, seconds: Floats) -> Floats:
        place: Floats = np.log(np.maximum(seconds, 1e-12) / self._median_s(size)) / self.spread
        return place


def fit(
    ended: tuple[Floats, Floats], running: tuple[Floats, Floats], weight: float, s_per_byte: float
) -> Lengths:
    """`ended` has sizes and run times, and `running` sizes and ages. A running task counts `weight`
    times as much. `s_per_byte` is what those that ended cost, and sets the level.
    """
    size = np.r_[ended[0], running[0]]
    x, y = np.log(size), np.log(np.maximum(np.r_[ended[1], running[1]], 1e-9))
    x, count = x - x[: len(ended[0])].mean(), len(ended[0])
    weights = np.r_[np.ones(count), np.full(len(running[0]), weight)]
    middle, power, spread = _regress(x[:count], y[:count], weights[:count], 0)
    for _ in range(ROUNDS if len(running[0]) else 0):
        expected = middle + power * x[count:]
        place = (y[count:] - expected) / spread
        hazard = np.exp(-(place**2) / 2 - log_ndtr(-place)) / math.sqrt(2 * math.pi)
        doubt = weight * spread**2 * np.maximum(1 + place * hazard - hazard**2, 0).sum()
        middle, power, spread = _regress(
            x, np.r_[y[:count], expected + spread * hazard], weights, doubt
        )
    seen = np.exp(y[:count] - middle - power * x[:count]).mean()
    correction = min(max(math.exp(spread**2 / 2) / seen, 1), MAX_CORRECTION)
    correction = 1 + (correction - 1) * min(2 * weight * len(running[0]) / count, 1)
    scale = correction * s_per_byte * ended[0].sum() / (ended[0] ** power).sum()
    return Lengths(float(scale), power, spread)


def _regress(x: Floats, y: Floats, weights: Floats, doubt: float) -> tuple[float, float, float]:
    """`doubt` is the variance of those of `y` that are only estimates, summed."""
    total = weights.sum()
    mean_x, mean_y = weights @ x / total, weights @ y / total
    prior = PRIOR_TASKS * USUAL_SPREAD**2
    power = (weights @ ((x - mean_x) * (y - mean_y)) + prior * USUAL_POWER) / (
        weights @ (x - mean_x) ** 2 + prior
    )
    power = min(max(float(power), 0), 1)
    middle = mean_y - power * mean_x
    variance = (weights @ (y - middle - power * x) ** 2 + doubt + prior) / (total + PRIOR_TASKS)
    return float(middle), power, math.sqrt(variance)


def sizes_of(batch: TaskBatch, tasks: Ints, file_size: Ints) -> Floats:
    counts = batch.offsets[tasks + 1] - batch.offsets[tasks]
    sizes: Floats = (
        np.add.reduceat(file_size[batch.inputs_of(tasks)], np.cumsum(counts) - counts) + 1.0
    )
    return sizes


def guess(mean_s: float, mean_size: float) -> Lengths:
    """From a mean alone."""
    return Lengths(mean_s / mean_size**USUAL_POWER)
