"""The groups among which the site is shared."""

import msgspec

from carousel.core.catalog import records as r


class Groups(msgspec.Struct):
    by_name: dict[str, r.GroupSet] = {}

    @property
    def shares(self) -> dict[str, float]:
        """The part of the site that each group has been promised, if any."""
        return {name: group.share for name, group in self.by_name.items() if group.share}

    def apply(self, record: r.GroupSet) -> None:
        self.by_name[record.name] = record
