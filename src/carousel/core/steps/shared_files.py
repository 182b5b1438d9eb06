"""The files on tape that every task of a step gets after its own.

A step claims nothing in the buffer. So a small campaign of its own, its *supplier*, copies these
files to the output area, where they stay for as long as the step may need them.
"""

from typing import NamedTuple

import numpy as np

from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.claims import gone
from carousel.core.catalog.records import TaskState
from carousel.core.context import Context
from carousel.core.interface import Commit
from carousel.core.steps.listings import Listings


class Supplied(NamedTuple):
    name: str  # in the inventory
    commit: Commit


class SharedFiles:
    def __init__(self, context: Context, supplier: Campaign) -> None:
        self._context, self.supplier = context, supplier
        self._listings, self._reading = Listings(context, supplier), False
        self._keys = np.arange(supplier.tasks.count, dtype=np.int32)
        self.files: list[Supplied] = []  # all of them, or none

    @property
    def given_up(self) -> bool:
        return TaskState.ABANDONED in self.supplier.versions.states(self._keys)

    def forget(self) -> None:
        self.files = []
        self._listings.forget()

    def missing(self) -> list[int]:
        """The supplier's tasks whose outputs were made, and are gone."""
        return list(np.flatnonzero(gone(self._context.catalog, self.supplier, self._keys)))

    def advance(self) -> None:
        supplier, known = self.supplier, self._listings.known
        if self.files or self._reading:
            return
        if (supplier.versions.states(self._keys) != TaskState.COMMITTED).any() or self.missing():
            return
        if len(known) < len(self._keys):
            self._reading = True
            self._listings.look_up(self._keys, self._read)
            return
        names = self._context.catalog.files.names.take(supplier.tasks.inputs.tolist())
        self.files = [Supplied(name, known[key]) for key, name in enumerate(names)]

    def _read(self) -> None:
        self._reading = False
