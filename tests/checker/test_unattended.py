"""The checks on upkeep pass a sound row, and no doctored one."""

import pytest

from checker import unattended
from checker.history import History

REFUSED = {"kind": "refused", "at": 1, "what": "a pilot", "cause": "protocol", "status": 1}
REFUSED["said"] = "the server speaks protocol 4"
EXITS = {"kind": "exits", "at": 1, "nodes": []}


@pytest.mark.parametrize(
    ("row", "change"),
    [
        (REFUSED, {"status": 0}),
        (REFUSED, {"said": "no answer"}),
        (REFUSED, {"said": "Traceback in the protocol"}),
        (EXITS, {"nodes": ["w1"]}),
    ],
)
def test_a_crash_or_a_vague_refusal_is_found(row, change):
    def found(row):
        return [text for check in unattended.CHECKS for text in check(History([row]))]

    assert not found(row) and found(row | change)
