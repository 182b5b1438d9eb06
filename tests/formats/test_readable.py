"""Whatever a release has stored is still read, however classes and modules are renamed.

If this fails after a rename, keep the stored name with `tag=` or `msgspec.field(name=)`.
"""

import json
import re

import pytest

from tests.formats import schemas
from tests.formats.readable import Comparison

PINS = {path.stem: json.loads(path.read_text())["stored"] for path in schemas.PINS.iterdir()}
# What is stored and no longer read, and why it is not needed.
_EDITIONS = "A copy's own edition says whether it outlasts a restore: see protocol/editions.py."
_WRITE_ONCE = (
    "It served the overwriting of delivered files, and since 0.4.0 a path is written once."
)
RETIRED = {
    "Draft.doomed": _WRITE_ONCE,
    "Facts.folder_names": _WRITE_ONCE,
    "Facts.redone_again": _WRITE_ONCE,
    "FilesChange.spans": _EDITIONS,
    "Node.backup_copy_floor": _EDITIONS,
    "SiteFacts.backup_files_edition": _EDITIONS,
    "Node.voids": "The node's own list is read instead: see storage/old_copies.py.",
    "ShareChanged.voids": "It only filled `Node.voids`.",
}


@pytest.fixture(scope="module")
def today():
    now = schemas.current()
    return now["stored"] | now["sent"]


def rewritten(shapes, pattern, replacement):
    text, count = re.subn(pattern, replacement, json.dumps(shapes))
    assert count
    return json.loads(text)


@pytest.mark.parametrize("release", sorted(PINS))
def test_all_that_a_release_has_stored_is_read_or_retired(today, release):
    assert sorted(Comparison(PINS[release], today).losses() - RETIRED.keys()) == []


def test_nothing_is_listed_as_retired_that_is_still_read(today):
    lost = set().union(*(Comparison(pin, today).losses() for pin in PINS.values()))
    assert RETIRED.keys() <= lost


def renamed(shapes):
    """Give every module and class another name. The tags stay."""
    names = "|".join(map(re.escape, sorted(shapes, key=len, reverse=True)))
    numbers = {name: number for number, name in enumerate(shapes)}
    return rewritten(shapes, rf"(?<![\w.])({names})\b", lambda it: f"new.C{numbers[it[0]]}")


def test_names_that_are_not_stored_may_change():
    pin = PINS["0.5.0"]
    later = rewritten(renamed(pin), '"UNREADABLE = ', '"BAD_INPUT = ')
    later = rewritten(later, r'(tag Blamed", )"at:', r'\1"time:')
    assert Comparison(pin, later).losses() == set()


@pytest.mark.parametrize(
    ("pattern", "replacement", "loss"),
    [
        ("the tag SequelOwed", "the tag FollowUpOwed", "Batch.records: SequelOwed"),
        ('"redo_forgotten:', '"lost_redo:', "Facts.redo_forgotten"),
        ('"spells:', '"trips:', "SiteFacts.spells"),
        ('"upload_id:', '"upload:', "Draft.upload_id"),
        ('"second_position:', '"position_2:', "SCHEMA.second_position"),
        ("'written_off'", "'absent'", "Node.standing: 'written_off'"),
        ('"HELD = 1", "UNREADABLE = 2"', '"UNREADABLE = 1", "HELD = 2"', "TaskState.HELD"),
        ('"FOLLOWS = 32768"', '"OTHER = 65536"', "TaskFlag.FOLLOWS"),
        ('("node: Int"), ("share_bytes: Int")', r"\2, \1", "ShareChanged.node"),
        (r'"voids: List[^"]*= None"', '"zone: Int = 0"', "ShareChanged.voids: List"),
        ('"absent_s: Float', '"absent_s: Int', "Node.absent_s: Float"),
        ('("takes_outputs: Bool = True")', r'\1, "zone: Str"', "Node: zone has no default"),
    ],
)
def test_a_change_to_what_is_stored_is_found_under_any_names(pattern, replacement, loss):
    pin = PINS["0.5.0"]
    later = rewritten(pin, pattern, replacement)
    assert loss in Comparison(pin, later).losses()
    assert loss in Comparison(pin, renamed(later)).losses()
