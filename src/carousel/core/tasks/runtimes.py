"""How long a campaign's tasks take, from the latest that have succeeded."""

import math
from collections import deque

import numpy as np
from numpy.typing import NDArray

SAMPLES = 256
MIN_SAMPLES = 5
REFIT_AFTER = SAMPLES  # new samples, once there are enough
# An attempt is overdue when it is both this many deviations and this many times over its forecast.
OVERDUE_DEVIATIONS = 3
OVERDUE_FACTOR = 2
LEAST_OVERDUE_FACTOR = 1.5  # times the typical task, however small its own input
EBB_FRACTION = 0.8
EBB_RUNS = 16  # after so many run times, fewer running tasks are the new normal
DEVIATION_PER_MAD = 1.4826


class RunTimes:
    """Run time is fitted as a power of the input bytes, so that a large task is not a straggler."""

    def __init__(self, estimate_s: float | None) -> None:
        self.samples: deque[float] = deque(maxlen=SAMPLES)  # seconds
        self.sample_bytes: deque[int] = deque(maxlen=SAMPLES)  # the input of each
        self.unseen = 0  # samples added since the last fit
        self.slot_s = 0.0  # that its attempts have held slots for, whatever came of them
        self.done_bytes = 0  # the inputs of those with a result, and a byte for each
        self._ebbing = False
        self._tide = (-math.inf, 0)  # when the number running was last steady, and that number
        self.typical_s = estimate_s
        self.mean_s = estimate_s or 0.0
        self.s_per_byte = 0.0  # once there are enough samples
        self.bulk = 1.0  # a running task's input, in parts of the mean: large ones run longer
        self.least_overdue_s = math.inf
        self._scale, self._presumed_bytes = math.inf, 1.0
        self._power, self._mean_bytes = 0.0, 1.0

    @property
    def soonest_s(self) -> float | None:
        """Like `typical_s`, but the first result counts before any fit."""
        if self.samples and self.unseen == len(self.samples) and self._scale == math.inf:
            return min(self.samples[0], self.typical_s or math.inf)
        return self.typical_s

    def columns(self) -> NDArray[np.float64]:
        """Return the samples' input bytes and their seconds."""
        return np.array([self.sample_bytes, self.samples], np.float64, order="F")

    def presume(self, overdue_s: float, input_bytes: float) -> None:
        """Until there are enough samples, call a task with so much input overdue after so long,
        and a larger one in proportion.
        """
        self.least_overdue_s, self._presumed_bytes = overdue_s, input_bytes + 1

    def overdue_s(self, input_bytes: NDArray[np.float64]) -> NDArray[np.float64]:
        if self._scale == math.inf:
            return self.least_overdue_s * np.maximum((input_bytes + 1) / self._presumed_bytes, 1)
        return np.maximum(self._scale * (input_bytes + 1) ** self._power, self.least_overdue_s)

    def mean_for(self, input_bytes: float) -> float:
        """Of tasks with this much input on average, which the latest need not have had."""
        return float(self.mean_s * ((input_bytes + 1) / self._mean_bytes) ** self._power)

    def observe(self, now: float, running: int) -> None:
        """While fewer and fewer tasks run, those that finish are the slow ones. A fit to them would
        excuse a straggler at the end of a campaign, just when it costs most.
        """
        since, before = self._tide
        recent = now - since < EBB_RUNS * (self.typical_s or 0)
        self._ebbing = running < EBB_FRACTION * before and recent
        if not self._ebbing and (running >= before or not recent):
            self._tide = (now, running)

    def fit(self, *, eagerly: bool = False) -> None:
        if self.unseen < (1 if eagerly or len(self.samples) < SAMPLES else REFIT_AFTER):
            return
        if self._ebbing and len(self.samples) == SAMPLES and self._scale < math.inf:
            return
        self.unseen = 0
        input_bytes, seconds = self.columns()
        self.typical_s = _median(seconds)
        self.mean_s = float(seconds.mean())
        if len(seconds) < MIN_SAMPLES:
            return
        self.s_per_byte = float(seconds.sum() / (input_bytes.sum() + 1))
        self._mean_bytes = float(input_bytes.mean()) + 1
        self.bulk = float(np.average(input_bytes + 1, weights=seconds + 1e-9)) / self._mean_bytes
        x, y = np.log(input_bytes + 1), np.log(np.maximum(seconds, 1e-9))
        spread = x - x.mean()
        self._power = min(max(float(spread @ y / max(spread @ spread, 1e-9)), 0), 1)
        rest = y - self._power * x
        middle = _median(rest)
        deviation = DEVIATION_PER_MAD * _median(np.abs(rest - middle))
        margin = max(OVERDUE_DEVIATIONS * deviation, math.log(OVERDUE_FACTOR))
        self._scale = math.exp(middle + margin)
        self.least_overdue_s = LEAST_OVERDUE_FACTOR * self.typical_s


def _median(values: NDArray[np.float64]) -> float:
    """Return what `np.median` would, in a tenth of its time."""
    ordered, count = np.sort(values), len(values)
    return float(ordered[count // 2] + ordered[(count - 1) // 2]) / 2
