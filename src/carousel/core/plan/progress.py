"""How far the reading of a plan has come.

A claimed file is *unread* until it is ordered. It is *owed* in between if a task that needs it has
been started: room is then booked for it, and the drives are in debt until they have read it.
"""

import copy
from collections.abc import Iterable

import numpy as np

from carousel.core.plan.demand import Flags, Floats, Ints
from carousel.core.plan.planner import Plan

DONE, UNREAD, OWED = range(3)


class Progress:
    """Campaigns are numbered by their *column*, which is their place in the plan's demand."""

    def __init__(self, plan: Plan) -> None:
        self.plan, kinds = plan, len(plan.kinds.role)
        self.campaigns = [want.campaign for want in plan.demand.wants]
        self.column = {campaign: column for column, campaign in enumerate(self.campaigns)}
        self.state = (plan.lot >= 0).view(np.uint8)  # by file: UNREAD if the plan has it
        on_disk = np.r_[plan.demand.on_disk, plan.demand.barred]  # neither is to be read
        on_disk = on_disk[plan.lot[on_disk] >= 0]
        self.state[on_disk] = DONE
        self.state_at = self.state.data
        # These three are by lot. A debt holds up the bytes that are on disk and wait for it.
        size = np.maximum(plan.demand.size[on_disk], 1)
        done = np.bincount(plan.lot[on_disk], size, len(plan.lot_bytes))
        self.unread: Floats = plan.lot_bytes - done
        self.owed: Floats = np.zeros(len(self.unread))
        self.holds_up: Floats = np.zeros(len(self.unread))
        self.owed_since: Floats = np.zeros(len(self.unread))  # in `booked_bytes`
        self.unread_by_kind: Floats = np.bincount(plan.lot_kind, self.unread, kinds).astype(float)
        self.owed_by_kind: Floats = np.zeros(kinds)
        self.debts: dict[int, int] = {}  # file: what it holds up
        self.booked_bytes = 0  # so far: ordered, or owed
        self.changes = 0  # counts whatever may give a drive something new to read
        self.lot_at, self.kind_at = plan.lot.data, plan.lot_kind.data
        self._size, self._unread = plan.demand.size.data, self.unread.data
        self._owed, self._holds_up = self.owed.data, self.holds_up.data
        self._kind_unread, self._kind_owed = self.unread_by_kind.data, self.owed_by_kind.data
        self._pairs = np.nonzero(plan.kinds.readers)
        self._lots: dict[int, Ints] = {}

    def detached(self) -> "Progress":
        """A copy for counting by lot alone, in which what is owed is unread."""
        other = copy.copy(self)
        other.unread, other.owed = self.unread + self.owed, np.zeros(len(self.owed))
        return other

    def strike(self, file: int) -> None:
        """The file has been ordered, or is not to be read after all."""
        state = self.state_at[file]
        if state:
            lot, size = self.lot_at[file], self._size[file] or 1
            self.state_at[file] = DONE
            if state == UNREAD:
                self._unread[lot] -= size
                self._kind_unread[self.kind_at[lot]] -= size
                self.booked_bytes += size
            else:
                self._owed[lot] -= size
                self._kind_owed[self.kind_at[lot]] -= size
                self._holds_up[lot] -= self.debts.pop(file)

    def owe(self, file: int, holds_up_bytes: int) -> None:
        """For a file that is unread or owed."""
        lot = self.lot_at[file]
        if self.state_at[file] == UNREAD:
            if not self._owed[lot]:
                self.owed_since[lot] = self.booked_bytes
            self.strike(file)
            self.state_at[file], self.debts[file] = OWED, 0
            self._owed[lot] += self._size[file] or 1
            self._kind_owed[self.kind_at[lot]] += self._size[file] or 1
        self.debts[file] += holds_up_bytes
        self._holds_up[lot] += holds_up_bytes
        self.changes += 1

    def strike_all(self, files: Ints) -> None:
        """Strike any number of distinct files of the plan."""
        for file in files[self.state[files] == OWED].tolist():
            self.strike(file)
        self._shift(files[self.state[files] == UNREAD], DONE)

    def give_back(self, files: Ints) -> None:
        """For distinct files of the plan that are done, and must be read after all."""
        self._shift(files, UNREAD)
        self.changes += len(files)

    def _shift(self, files: Ints, to: int) -> None:
        lots, sizes = self.plan.lot[files], np.maximum(self.plan.demand.size[files], 1)
        sizes = sizes if to == UNREAD else -sizes
        self.state[files] = to
        np.add.at(self.unread, lots, sizes.astype(np.float64))
        np.add.at(self.unread_by_kind, self.plan.lot_kind[lots], sizes.astype(np.float64))
        self.booked_bytes -= int(sizes.sum())

    def among(self, files: Ints) -> Ints:
        """Return those of the files that the plan has."""
        files = files[files < len(self.state)]
        return files[self.plan.lot[files] >= 0]

    def has(self, file: int) -> bool:
        return 0 <= file < len(self.state) and self.lot_at[file] >= 0

    def kind_of(self, file: int) -> int:
        return self.kind_at[self.lot_at[file]]

    def by_campaign(self, by_kind: Floats) -> Floats:
        """A file counts in full for each of its readers."""
        kind, column = self._pairs
        return np.bincount(column, by_kind[kind], len(self.campaigns)).astype(np.float64)

    def flags(self, campaigns: Iterable[int]) -> Flags:
        flags = np.zeros(len(self.campaigns), np.bool_)
        flags[[self.column[campaign] for campaign in campaigns if campaign in self.column]] = True
        return flags

    def lots_of(self, column: int) -> Ints:
        if column not in self._lots:
            self._lots[column] = np.flatnonzero(self.plan.kinds.readers[self.plan.lot_kind, column])
        return self._lots[column]

    def shelf(self, cartridge: int) -> Ints:
        """The plan's files on the cartridge, in the order in which they lie."""
        plan = self.plan
        files = plan.files[plan.first_file[cartridge] : plan.first_file[cartridge + 1]]
        return files[np.argsort(plan.demand.position[files], kind="stable")]

    def lots_on(self, cartridge: int) -> slice:
        return slice(self.plan.first_lot[cartridge], self.plan.first_lot[cartridge + 1])

    def left_bytes(self, campaign: int | None = None) -> Floats:
        """By cartridge, what has yet to be ordered: for one campaign, or for any."""
        lots: Ints | slice = slice(None)
        if campaign is not None:
            lots = self.lots_of(self.column[campaign]) if campaign in self.column else slice(0)
        left = self.unread[lots] + self.owed[lots]
        return np.bincount(self.plan.lot_cartridge[lots], left, len(self.plan.rank)).astype(float)

    def shared_bytes(self) -> Floats:
        """For each two campaigns, what has yet to be ordered and is read by both."""
        left = self.unread_by_kind + self.owed_by_kind
        readers = self.plan.kinds.readers[left > 0].astype(np.float64)
        shared: Floats = (readers.T * left[left > 0]) @ readers
        return shared
