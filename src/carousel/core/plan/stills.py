"""A campaign's part of the demand, taken on the loop at a bit a task, and unpacked beside it.

A byte a task would hold the loop of a large site for seconds, since fresh memory is slow.
"""

from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from carousel.core.catalog.campaign import LAST_CLAIMING, Campaign
from carousel.core.catalog.records import TaskState
from carousel.core.plan.demand import Demand, Flags, Want
from carousel.core.plan.parts import parts

_OPEN = int(TaskState.OPEN)


class Stills:
    def __init__(self) -> None:
        self._packed: list[tuple[Flags, NDArray[np.uint8] | np.bool_]] = []

    def want(self, campaign: Campaign, any_held: bool) -> Want:
        """Return the tasks that have claims now. Its flags mean nothing until `unpacked`."""
        claims = self._flags(campaign, lambda state: state <= LAST_CLAIMING)
        held = self._flags(campaign, _is_held) if any_held else None
        return Want(campaign.id, campaign.tasks, claims, campaign.facts.priority, held)

    def unpacked(self, demand: Demand) -> Demand:
        """Fill in the flags of the wants, and return the demand that has them."""
        self.unpack()
        return demand

    def unpack(self) -> None:
        for flags, bits in self._packed:
            flags[:] = bits if isinstance(bits, np.bool_) else np.unpackbits(bits, count=len(flags))

    def _flags(self, campaign: Campaign, test: Callable[[NDArray[Any]], Flags]) -> Flags:
        flags = np.empty(len(campaign.state), np.bool_)  # which takes no memory yet
        for part in parts(len(flags)):
            its = test(campaign.state[part])
            mixed = not its.all() if its[0] else its.any()
            self._packed.append((flags[part], np.packbits(its) if mixed else its[0]))
        return flags


def _is_held(state: NDArray[Any]) -> Flags:
    return np.asarray((state != _OPEN) & (state <= LAST_CLAIMING))
