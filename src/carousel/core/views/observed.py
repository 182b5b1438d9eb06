"""What a view may look at: the scheduler's parts, and what has been measured of them."""

from typing import Protocol

from carousel.core.parts import Parts
from carousel.core.views.stalls import Stalls


class Measurements(Protocol):
    stalls: Stalls

    def drives_at_work(self) -> float: ...

    def staged_by_campaign(self) -> dict[int, int]: ...


class Observed(Parts):
    figures: Measurements
