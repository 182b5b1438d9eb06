"""Records and messages change only together with their version."""

import json

import msgspec
import pytest

from carousel.core.catalog.records import attempts as records
from carousel.protocol import worker
from tests.formats import schemas


def test_this_release_is_pinned():
    pin = schemas.PINS / f"{schemas.release()}.json"
    assert pin.exists(), "run `python -m tests.formats.schemas`, as the last step of the release"


@pytest.mark.parametrize("pin", sorted(schemas.PINS.iterdir()), ids=lambda path: path.stem)
def test_no_shape_differs_from_a_release_with_the_same_version(pin):
    assert schemas.unversioned(json.loads(pin.read_text()), schemas.current()) == {}


@pytest.mark.parametrize(
    ("module", "name", "numbers"),
    [
        (records, "Committed", {"files.FORMAT", "protocol.VERSION"}),
        (records, "Novel", {"files.FORMAT", "protocol.VERSION"}),
        (worker, "Novel", {"protocol.VERSION"}),
    ],
)
def test_a_change_asks_for_the_numbers_that_it_needs(monkeypatch, module, name, numbers):
    pinned = schemas.current()
    if name == "Novel":
        novel = msgspec.defstruct(name, [("size", int)], module=module.__name__)
        monkeypatch.setattr(module, name, novel, raising=False)
    else:
        pinned["stored"][f"core.catalog.records.attempts.{name}"].pop()
    now = schemas.current()
    assert schemas.unversioned(pinned, now).keys() == numbers
    now["versions"] = {kind: version + 1 for kind, version in now["versions"].items()}
    assert schemas.unversioned(pinned, now) == {}
