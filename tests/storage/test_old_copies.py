"""Staged copies keep their editions on a node's disk, and those of 0.5.0 are given one."""

import msgspec
import pytest

from carousel.protocol import editions
from carousel.storage.copy_table import name_of, read_names
from carousel.storage.old_copies import give_editions

NAMES = ["1-10-5-77.ok", "2-11-5-77.ok", "8-11-5-77.new", "9-11-5-77-0.ok", "10-12-5-77-6.ok"]


@pytest.mark.parametrize(
    ("sharing", "old"),
    [
        (None, [editions.UNKNOWN] * 3),
        ([100, ["s1"], 0], [editions.UNKNOWN] * 3),
        ([100, ["s1"], 0, 0, [], []], [editions.as_of(0)] * 3),
        (
            [100, ["s1"], 0, 4, [[[0], [[11, 11]]]], [[4, 11, 20]]],
            [editions.as_of(4), editions.VOID, editions.as_of(4)],
        ),
    ],
    ids=["no file", "release 0.3.0", "no change", "a void"],
)
def test_an_old_copy_gets_the_edition_that_its_node_knew(tmp_path, sharing, old):
    (folder := tmp_path / "buffer").mkdir()
    for name in NAMES:
        (folder / name).touch()
    if sharing:
        (tmp_path / "sharing").write_bytes(msgspec.json.encode(sharing))
    records, others = read_names(folder)
    give_editions(records, tmp_path)
    assert records["edition"].tolist() == [*old, 0, 6] and not others
    assert list(map(name_of, records.tolist())) == NAMES
