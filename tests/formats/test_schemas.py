"""Records and messages change only together with their version."""

import json

import msgspec
import pytest

from carousel.core.catalog.records import attempts as records
from carousel.protocol import levels
from tests.formats import schemas


def test_this_release_is_pinned():
    pin = schemas.PINS / f"{schemas.release()}.json"
    assert pin.exists(), "run `python -m tests.formats.schemas`, as the last step of the release"


@pytest.mark.parametrize("pin", sorted(schemas.PINS.iterdir()), ids=lambda path: path.stem)
def test_no_shape_differs_from_a_release_with_the_same_version(pin):
    assert schemas.unversioned(json.loads(pin.read_text()), schemas.current()) == {}


BOTH = {"files.FORMAT", "protocol.VERSION"}
RECORD, HELLO = "core.catalog.records.attempts.Committed", "protocol.worker.WorkerHello"
SPEC = "protocol.commands.CampaignSpec"


@pytest.mark.parametrize(
    ("name", "change", "is_marked", "numbers"),
    [
        (HELLO, lambda lines: [*lines, "zone: Str = ''"], False, set()),
        (HELLO, lambda lines: [*lines, "zone: Str"], False, {"protocol.VERSION"}),
        (
            HELLO,
            lambda lines: [lines[0], "zone: Str = ''", *lines[1:]],
            False,
            {"protocol.VERSION"},
        ),
        (HELLO, lambda lines: lines[:-1], False, {"protocol.VERSION"}),
        (RECORD, lambda lines: [*lines, "zone: Str = ''"], True, set()),
        (RECORD, lambda lines: [*lines, "zone: Str = ''"], False, BOTH),
        (RECORD, lambda lines: lines[:-1], True, BOTH),
        (SPEC, lambda lines: [*lines, "zone: Str = UNSET"], True, set()),
        (SPEC, lambda lines: [*lines, "zone: Str = ''"], True, BOTH),
    ],
)
def test_a_change_asks_for_the_numbers_that_it_needs(name, change, is_marked, numbers):
    pinned, now = schemas.current(), schemas.current()
    shapes = now["stored" if name in now["stored"] else "sent"]
    shapes[name] = change(shapes[name])
    if is_marked:
        now["level"] = now["since"][f"{name}.zone"] = pinned["level"] + 1
    assert schemas.unversioned(pinned, now).keys() == numbers
    now["versions"] = {kind: version + 1 for kind, version in now["versions"].items()}
    assert schemas.unversioned(pinned, now) == {}


@pytest.mark.parametrize("is_marked", [False, True])
def test_a_new_record_is_found_and_needs_a_mark_or_both_numbers(monkeypatch, is_marked):
    pinned = schemas.current()
    monkeypatch.setattr(levels, "LEVEL", levels.LEVEL + 1)
    mark = {"since": levels.LEVEL} if is_marked else {}
    novel = msgspec.defstruct(
        "Novel", [("size", int)], bases=(records.Record,), module=records.__name__, namespace=mark
    )
    monkeypatch.setattr(records, "Novel", novel, raising=False)
    assert schemas.unversioned(pinned, schemas.current()).keys() == (set() if is_marked else BOTH)
