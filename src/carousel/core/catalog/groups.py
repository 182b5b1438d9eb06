"""The groups among which the site is shared."""

from typing import NamedTuple

import msgspec

from carousel.core.catalog import records as r
from carousel.errors import BadInput

GroupRecord = r.GroupSet | r.GroupRemoved


class RoomLeft(NamedTuple):
    """How many more bytes a group may put in the output area."""

    lasting: float
    freeing: float  # the same, for tasks without which passing outputs could never go
    passing: float  # outputs that go once a step has read them


class Groups(msgspec.Struct):
    by_name: dict[str, r.GroupSet] = {}

    @property
    def shares(self) -> dict[str, float]:
        """The part of the site that each group has been promised, if any."""
        return {name: group.share for name, group in self.by_name.items() if group.share}

    def require(self, name: str) -> None:
        if name not in self.by_name:
            raise BadInput(f"there is no group named {name!r}: `carousel group list` has the names")

    def apply(self, record: GroupRecord) -> None:
        if isinstance(record, r.GroupSet):
            self.by_name[record.name] = record
        else:
            del self.by_name[record.name]
