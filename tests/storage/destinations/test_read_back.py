"""A node stores a dropped output again from its delivered files."""

import hashlib

import pytest

from carousel.protocol import delivery as m
from carousel.storage.destinations.folder import Folder
from tests.support.exports import LARGE, SMALL, packed, read_back, stored
from tests.support.exports import bucket as bucket
from tests.support.exports import rig as rig

OWN = "{output_id}/{file}"


def put(folder, attempt: int, files: dict[str, bytes]) -> None:
    (folder / f"{attempt}-id").mkdir(parents=True, exist_ok=True)
    for name, data in files.items():
        (folder / f"{attempt}-id" / name).write_bytes(data)


@pytest.mark.parametrize("kind", ["folder", "bucket"])
@pytest.mark.parametrize("first", [SMALL, LARGE], ids=["small", "large"])
async def test_only_an_output_that_gives_its_checksum_is_stored(rig, bucket, tmp_path, kind, first):
    files = {"z": first, "empty": b"", "a": b"last"}
    delivered = {1: files, 2: files | {"a": b"LAST"}, 3: {"z": first}, 4: files | {"a": b"long."}}
    for attempt, its in delivered.items():
        put(tmp_path / "out", attempt, its)
        bucket.objects |= {f"{attempt}-id/{name}": data for name, data in its.items()}
    url = "s3://results" if kind == "bucket" else tmp_path / "out"
    async with bucket.up():
        found = []
        while len(found) < 4:
            answer = await read_back(rig, url, dict.fromkeys(range(len(found) + 1, 5), files))
            assert answer.found, answer.outage
            found += answer.found
    assert found == [True, False, False, False] and await stored(rig, range(1, 5)) == [1]


async def test_each_file_is_read_from_a_route_that_has_it(rig, tmp_path):
    files, (out, one, two) = {"a.root": SMALL, "log": b"log"}, (tmp_path / it for it in "abc")
    put(out, 1, {"log": b"log"})
    put(one, 1, {})
    put(two, 1, {"a.root": SMALL})
    routes = [m.Target(str(it), "", False, ["*.root"]) for it in (one, two)]
    assert (await read_back(rig, out, {1: files}, routes=routes)).found == [True]


async def test_a_folder_that_lacks_its_mark_is_an_outage_and_no_loss(rig, tmp_path):
    put(out := tmp_path / "out", 2, {})
    sought, sums = [packed(1, {"a": SMALL}, OWN)], [hashlib.sha256(SMALL).digest()]
    answer = await rig.ask(lambda token: m.ReadBackOutputs(token, str(out), "mark", sought, sums))
    assert answer.outage and not answer.found


@pytest.mark.parametrize("data", [SMALL, LARGE], ids=["small", "large"])
async def test_a_file_that_cannot_be_read_holds_up_no_other(rig, tmp_path, monkeypatch, data):
    def read_into(place, path, sink, then=Folder.read_into):
        if path.startswith("2-id"):
            raise PermissionError(13, "Permission denied")
        then(place, path, sink)

    outputs = {attempt: {"a": data} for attempt in (1, 2, 3)}
    for attempt, files in outputs.items():
        put(out := tmp_path / "out", attempt, files)
    monkeypatch.setattr(Folder, "read_into", read_into)
    assert (await read_back(rig, out, outputs)).found == [True]
    del outputs[1]
    outage = (await read_back(rig, out, outputs)).outage
    assert "2-id/a cannot be read" in outage and "Permission denied" in outage
    assert (await read_back(rig, out, outputs, past_errors=True)).found == [False, True]


async def test_an_output_that_is_only_checked_is_read_through_and_not_stored(rig, tmp_path):
    put(out := tmp_path / "out", 1, {"a": b"sound"})
    put(out, 2, {"a": b"souNd"})
    answer = await read_back(
        rig, out, {1: {"a": b"sound"}, 2: {"a": b"sound"}}, only_checked=[1, 2]
    )
    assert answer.found == [True, False] and await stored(rig, [1, 2]) == []
