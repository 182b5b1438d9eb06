"""Records and messages change only together with their version."""

import json

import pytest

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
