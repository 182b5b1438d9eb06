"""The groups among which the site is shared, and how long one may hold up another."""

from typing import NamedTuple

import msgspec

from carousel.core.catalog import records as r
from carousel.errors import BadInput

GroupRecord = r.GroupSet | r.GroupRemoved | r.YieldAfter | r.KeptFor | r.HeldUp


class RoomLeft(NamedTuple):
    """How many more bytes a group may put in the output area."""

    lasting: float
    freeing: float  # the same, for tasks without which passing outputs could never go
    passing: float  # outputs that go once a step has read them


class Groups(msgspec.Struct):
    by_name: dict[str, r.GroupSet] = {}
    yield_after_s: float | None = None  # for the whole site
    all_lend: bool = False  # as in the latest KeptFor
    held_up_s: dict[int, float] = {}  # as in the latest HeldUp

    @property
    def shares(self) -> dict[str, float]:
        """The part of the site that each group has been promised, if any."""
        return {name: group.share for name, group in self.by_name.items() if group.share}

    def patience_s(self, name: str) -> float | None:
        """Return for how long operators let a group's campaigns hold others up; None for ever."""
        its_s = self.by_name[name].yield_after_s if name in self.by_name else None
        return self.yield_after_s if its_s is None else its_s

    def allowed(self, name: str, priority: int) -> int:
        """Return this priority, or the group's highest if that is lower."""
        highest = group.max_priority if (group := self.by_name.get(name)) else None
        return priority if highest is None else min(priority, highest)

    def require(self, name: str) -> None:
        if name not in self.by_name:
            raise BadInput(f"there is no group named {name!r}: `carousel group list` has the names")

    def apply(self, record: GroupRecord) -> None:
        if isinstance(record, r.GroupSet):
            self.by_name[record.name] = record
        elif isinstance(record, r.YieldAfter):
            self.yield_after_s = record.seconds
        elif isinstance(record, r.KeptFor):
            self.all_lend = record.started_only
        elif isinstance(record, r.HeldUp):
            self.held_up_s = record.seconds
        else:
            del self.by_name[record.name]
