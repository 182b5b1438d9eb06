"""A leader does nothing before an entry of its own has settled where the log before it ends."""

from carousel.consensus.interface import Entry
from carousel.coordinator.replica import Replica


class Elected:
    """A log that makes its follower the leader at once, and is that term too."""

    def __init__(self) -> None:
        self.entries: list[Entry] = []

    async def follow(self, after: int):
        for entry in self.entries[after:]:
            yield entry
        yield self

    async def append(self, entry: Entry) -> None:
        self.entries.append(entry)


async def test_each_term_begins_with_an_entry() -> None:
    log = Elected()
    for sequence in (1, 2):
        replica = Replica(None, None)
        await replica.follow(log)
        assert log.entries[-1].sequence == replica.sequence == sequence
