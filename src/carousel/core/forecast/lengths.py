"""How long a campaign's tasks take, as a power of their input's size with a lognormal spread.

The first tasks to end are the quick ones. So those that still run count too, for what is known of
them: that they take longer than they have so far.
"""

import math
from dataclasses import dataclass, field

import numpy as np
from scipy.special import log_ndtr

from carousel.core.catalog.bulk import TaskBatch
from carousel.core.plan.demand import Floats, Ints

# What is assumed before anything is seen, and as how many tasks that counts.
USUAL_POWER, USUAL_SPREAD, PRIOR_TASKS = 1.0, 0.25, 2
ROUNDS = 30
MAX_CORRECTION = 3  # a hung task is not to be taken for the first of many slow ones
# Real run times have a limit, where a lognormal has none. After so many tasks, an attempt is taken
# to last at most this much longer than any has, or than it has so far.
MANY_TASKS, LONGEST_MARGIN = 200, 1.1
MAX_ATTEMPTS = 3  # more are too rare to move a median
TIMES_TRIED, SIZES_TRIED = 128, 32


@dataclass(frozen=True, slots=True)
class Tasks:
    """Some tasks, of which one stands for `each`. One that has yet to start has a negative age."""

    size: Floats = field(default_factory=lambda: np.zeros(0))
    age_s: Floats = field(default_factory=lambda: np.zeros(0))
    each: float = 1

    @property
    def tasks(self) -> float:
        return self.each * len(self.size)


@dataclass(frozen=True, slots=True)
class Starts:
    at_s: Floats
    tasks: Floats  # so many start at each of those times


@dataclass(frozen=True, slots=True)
class Lengths:
    """Sizes are in bytes, and at least 1."""

    scale: float  # the mean of a task with one byte
    power: float = USUAL_POWER
    spread: float = USUAL_SPREAD  # the deviation of the logarithm
    failing: float = 0  # the share of attempts that fail; the mean allows for them
    longest_s: float = math.inf  # of one attempt, once so many have been seen that it is known

    def mean_s(self, size: Floats) -> Floats:
        return self.scale * size**self.power

    def running_after(self, size: Floats, seconds: Floats, age_s: Floats | float = 0) -> Floats:
        """The chance that a task which has run for `age_s` is not through so many seconds later.
        Attempts that fail are taken to do so at their end, and to be followed at once.
        """
        before = log_ndtr(-self._place(size, age_s + 0 * size))
        chance: Floats = np.zeros(np.broadcast_shapes(size.shape, seconds.shape))
        for attempts in range(1, MAX_ATTEMPTS + 1):
            likelihood = self.failing ** (attempts - 1) * (1 - self.failing)
            each_s = np.maximum((age_s + seconds) / attempts, age_s)
            longer = np.exp(log_ndtr(-self._place(size, each_s)) - before)
            chance += (
                likelihood * longer * (each_s < np.maximum(self.longest_s, LONGEST_MARGIN * age_s))
            )
        return chance

    def _median_s(self, size: Floats) -> Floats:
        """Of one attempt."""
        return self.mean_s(size) * (1 - self.failing) * math.exp(-(self.spread**2) / 2)

    def _place(self, size: Floats, seconds: Floats) -> Floats:
        place: Floats = np.log(np.maximum(seconds, 1e-12) / self._median_s(size)) / self.spread
        return place


def last_end_s(model: Lengths, known: list[Tasks], sizes: Floats, others: Starts) -> float:
    """When it is as likely as not that all tasks have ended. Of the `others`, only some `sizes`
    are known.
    """
    starts = [*(-tasks.age_s for tasks in known), others.at_s]
    last_s = float(np.concatenate(starts).max(initial=0))
    if not model.scale or not any(map(len, starts)):
        return last_s
    size = np.concatenate([*(tasks.size for tasks in known), sizes])
    longest_s = float(model.mean_s(size).max()) * math.exp(4 * model.spread)
    longest_s = max(longest_s, 1e-9)  # an estimate may be too short to divide
    after_s = np.geomspace(longest_s / 1_000, MAX_ATTEMPTS * longest_s, TIMES_TRIED)[:, None]
    over = np.zeros(TIMES_TRIED)
    for tasks in known:
        seconds = last_s + after_s + np.minimum(tasks.age_s, 0)
        running = model.running_after(tasks.size, seconds, np.maximum(tasks.age_s, 0))
        over += tasks.each * _log_not(running).sum(axis=1)
    if (late := others.at_s > last_s - after_s.max()).any():
        sizes = np.quantile(sizes, (np.arange(SIZES_TRIED) + 1 / 2) / SIZES_TRIED)
        through = _log_not(model.running_after(sizes, after_s).mean(axis=1))
        run_s = last_s - others.at_s[late] + after_s
        over += np.interp(run_s, after_s.ravel(), through) @ others.tasks[late]
    return last_s + float(np.interp(math.log(1 / 2), over, after_s.ravel()))


def _log_not(chance: Floats) -> Floats:
    return np.log(np.maximum(1 - chance, 1e-12))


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
    longest_s = LONGEST_MARGIN * float(ended[1].max()) if count >= MANY_TASKS else math.inf
    return Lengths(float(scale), power, spread, longest_s=longest_s)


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
