"""How long the libraries take to read so many bytes from so many cartridges."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from carousel.core.forecast.model import Floats
from carousel.core.plan.demand import Ints
from carousel.protocol import travel
from carousel.protocol.tape import Timing

USUAL_RUNS = 4  # stretches in which a campaign's files lie on a cartridge, if that is not known


@dataclass(frozen=True, slots=True)
class Tape:
    timings: Sequence[Timing]  # this and the next are by library
    drives: Sequence[int]
    library_of: Ints  # by cartridge
    cartridge_bytes: float  # on average
    factor: float = 1  # the drives' real time, over what the timings explain

    def times(
        self,
        cartridges: Ints,
        size_bytes: Floats,
        runs: Floats | float = USUAL_RUNS,
        spans: tuple[Floats, Floats] | None = None,
    ) -> tuple[Floats, float]:
        """Return each library's time with all its drives, and the least time to read everything.

        The bytes on each cartridge lie in so many `runs`, between the positions of `spans`.
        """
        loads_s, least_s = np.zeros(len(self.timings)), 0.0
        start, end = spans or (0 * size_bytes, np.maximum(size_bytes, self.cartridge_bytes))
        runs = runs + 0 * size_bytes
        for library, (timing, drives) in enumerate(zip(self.timings, self.drives, strict=True)):
            if not (its := self.library_of[cartridges] == library).any():
                continue
            span = end[its] - start[its]
            visits_s = travel.scattered_s(timing, runs[its], size_bytes[its], span)
            visits_s = visits_s + travel.travel_s(timing, 0 * span, start[its], np.minimum)
            visits_s = self.factor * visits_s
            loads_s[library] = visits_s.sum() / drives
            rounds_s = -(-len(visits_s) // drives) * visits_s.mean()
            least_s = max(least_s, max(rounds_s, visits_s.max()) - timing.unmount_s)
        return loads_s, float(least_s)

    def mount_s(self) -> float:
        return min(timing.mount_s for timing in self.timings)
