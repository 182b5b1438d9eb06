"""The files on tape that every task of a step gets after its own.

A step claims nothing in the buffer. So a small campaign of its own, its *supplier*, copies these
files to the output area, where they stay for as long as the step may need them.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.claims import gone, lacking
from carousel.core.catalog.records import TaskState
from carousel.core.catalog.state import Catalog
from carousel.core.catalog.ties import head_of
from carousel.core.context import Context
from carousel.core.interface import Commit
from carousel.core.steps.listings import Listings
from carousel.core.steps.selection import Chosen, Selection
from carousel.protocol.commands import Reading

SUPPLIED_NAME = "copy"  # the file that the supplier's command makes


class Supplied(NamedTuple):
    name: str  # in the inventory
    commit: Commit
    chosen: Chosen
    is_inherited: bool  # the parent shares it too, so it comes with each task's raw files


def outdated(catalog: Catalog, supplier: Campaign) -> NDArray[np.bool_]:
    """For each shared file, whether its copy is from before it was corrected or retired."""
    old = np.zeros(supplier.tasks.count, np.bool_)
    floors = catalog.files.corrected[supplier.tasks.inputs]
    for member, at, rows in supplier.versions.locate(np.arange(len(old))):
        old[at] = (member.state[rows] == TaskState.COMMITTED) & (member.attempt[rows] < floors[at])
    return old


def only_gone(catalog: Catalog, supplier: Campaign) -> NDArray[np.bool_]:
    """For each shared file, whether its copy is gone, and a new one would have the same bytes."""
    keys, copied_by = np.arange(supplier.tasks.count), np.zeros(supplier.tasks.count, np.int64)
    for member in supplier.family:
        rows = np.flatnonzero(member.state >= TaskState.COMMITTED)
        copied_by[supplier.versions.keys(member, rows)] = member.attempt[rows]
    same = copied_by >= catalog.files.corrected[supplier.tasks.inputs]
    return np.asarray(lacking(supplier, keys) & same)


class SharedFiles:
    def __init__(self, context: Context, supplier: Campaign) -> None:
        self._context, self.supplier = context, supplier
        self._listings, self._reading = Listings(context, supplier), False
        self._keys = np.arange(supplier.tasks.count, dtype=np.int32)
        self._copies = Selection(Reading(campaign=supplier.name, files=[SUPPLIED_NAME]))
        self._files: list[Supplied] = []
        self._version = 0  # of the inventory, when those were found
        self._spoilt: list[int] = []  # the supplier's tasks whose outputs are not copies

    @property
    def files(self) -> list[Supplied]:
        """All of them, or none."""
        return self._files if self._version == len(self._context.catalog.site.inventory) else []

    @property
    def given_up(self) -> bool:
        return TaskState.ABANDONED in self.supplier.versions.states(self._keys)

    @property
    def held(self) -> bool:
        states = self.supplier.versions.states(self._keys)
        return bool(np.isin(states, (TaskState.HELD, TaskState.UNREADABLE)).any())

    @property
    def needs_owner(self) -> bool:
        return not self.files and (self.given_up or self.held or bool(self.missing()))

    def forget(self) -> None:
        self._files, self._spoilt = [], []
        self._listings.forget()

    def missing(self) -> list[int]:
        """The supplier's tasks whose outputs were made, and are gone or of no use."""
        catalog = self._context.catalog
        lacking = gone(self.supplier, self._keys) | outdated(catalog, self.supplier)
        lacking[self._spoilt] = True
        return list(np.flatnonzero(lacking))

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
        files, found = self._context.catalog.files, []
        for key, file in enumerate(supplier.tasks.inputs.tolist()):
            copies = self._copies.of(known[key])
            if [copy.file.size for copy in copies] == [files.size[file]]:
                is_inherited = self._is_inherited(file)
                found.append(Supplied(files.names[file], known[key], copies[0], is_inherited))
            else:
                self._spoilt.append(key)
        self._files = [] if self._spoilt else found
        self._version = len(self._context.catalog.site.inventory)

    def _is_inherited(self, file: int) -> bool:
        step = self.supplier.supplies
        once = step and step.reads_tape and step.facts.declared.shares_once
        if not (step and once and file in step.inputs(0)):
            return False
        tasks = head_of(step).tasks
        return bool(np.count_nonzero(tasks.inputs == file) == tasks.count)

    def _read(self) -> None:
        self._reading = False
