import pytest

from carousel.consensus.interface import MAX_ENTRY_BYTES, Entry
from carousel.coordinator import batches
from carousel.core.catalog import records as r
from carousel.errors import VersionMismatch


def entries_of(size_bytes: int, after: int = 0) -> tuple[batches.Batch, list[Entry]]:
    batch = batches.Batch([r.Noted(1.0, "key", bytes(size_bytes)), r.FilesAdded(1.0, "blob")])
    return batch, batches.to_entries(batch, batches.encode(batch), after)


@pytest.mark.parametrize(
    "size_bytes", [0, *range(MAX_ENTRY_BYTES - 65, MAX_ENTRY_BYTES - 50), 3**14]
)
def test_a_batch_of_any_size_comes_back_whole_with_its_last_entry(size_bytes):
    batch, entries = entries_of(size_bytes)
    *parts, whole = map(batches.Assembler().add, entries)
    assert parts == [None] * len(parts)
    assert batches.decode(whole) == batch
    assert entries[-1].blobs == ["blob"]
    assert max(len(entry.data) for entry in entries) <= MAX_ENTRY_BYTES


def test_a_batch_that_its_leader_never_finished_has_no_effect():
    assembler = batches.Assembler()
    assert assembler.add(entries_of(2 * MAX_ENTRY_BYTES)[1][0]) is None
    batch, [entry] = entries_of(5, after=1)
    assert batches.decode(assembler.add(entry)) == batch


def test_a_later_format_is_refused():
    with pytest.raises(VersionMismatch, match="entry 7 has format 99"):
        batches.Assembler().add(Entry(7, bytes([99, 3])))
