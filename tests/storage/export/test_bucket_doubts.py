"""What is gone from a destination, and stays gone, where its answers leave a doubt."""

import asyncio
import contextlib
import errno
import os
from dataclasses import replace as changed
from pathlib import Path

import pytest
from aiohttp import web

from carousel.errors import Unavailable
from carousel.protocol import storage as m
from carousel.storage.export import s3
from carousel.storage.export.azure import Azure
from carousel.storage.export.bucket import PART_BYTES, Bucket
from carousel.storage.export.folder import MARKS
from carousel.storage.export.place import PathClosed
from tests.support import exports
from tests.support.azure_blobs import Blobs
from tests.support.export_races import URL, apart, known, replace, write_of
from tests.support.exports import LARGE, SMALL, deliver, parcel, tree, version

rig, bucket = exports.rig, exports.bucket

TROUBLES = {
    "denied": lambda: web.HTTPForbidden(text="<Error><Code>AccessDenied</Code></Error>"),
    "no-backend": lambda: web.HTTPNotFound(text="404 page not found"),
    "maintenance": lambda: web.HTTPOk(text="<html>Back soon.</html>"),
}


async def heir_of(rig, files: dict[str, bytes]) -> m.Parcel:
    heir = await apart(rig, 2, {"y": b"2"})
    heir.superseded = [version(1, files)]
    return heir


def trouble_from(bucket, start: tuple[str, str], requests: int, trouble: str) -> None:
    met = []

    async def before(*request: str) -> None:
        if (met or request == start) and len(met) < requests:
            met.append(request)
            raise TROUBLES[trouble]()

    bucket.before = before


@pytest.mark.parametrize("name", ["bad", "x" * 1_100], ids=["store", "length"])
async def test_an_old_name_that_no_object_can_have_holds_up_no_redo(rig, bucket, name):
    bucket.bad_keys = {"bad"}
    async with bucket.up():
        assert (await replace(rig, URL, await heir_of(rig, {name: LARGE}))).delivered == [2]


@pytest.mark.parametrize("trouble", TROUBLES)
@pytest.mark.parametrize("method", ["HEAD", "DELETE"])
async def test_trouble_of_any_length_does_not_pass_for_a_removal(rig, bucket, trouble, method):
    bucket.lists, heir = False, await heir_of(rig, {"x": b"old"})
    async with bucket.up():
        for requests in (1, 2, 3, 4, 100):
            bucket.objects = {"x": b"old"}
            trouble_from(bucket, (method, "x"), requests, trouble)
            answer = await replace(rig, URL, heir)
            assert not (answer.delivered and "x" in bucket.objects), requests
            bucket.before = None
            assert (await replace(rig, URL, heir)).delivered == [2]
            assert bucket.objects == {"reco/task/y": b"2"}


@pytest.mark.parametrize("trouble", TROUBLES)
async def test_trouble_does_not_pass_for_the_loss_of_an_output(rig, bucket, trouble):
    sought = m.Parcel(m.OutputKey(0, 1, 1), "task", version(1, {"x": b"there"}))
    bucket.lists, bucket.objects = False, {"x": b"there"}
    async with bucket.up():
        for requests in (2, 3, 100):
            trouble_from(bucket, ("HEAD", "x"), requests, trouble)
            assert not (await deliver(rig, URL, sought)).absent
        bucket.before, bucket.objects = None, {}
        assert (await deliver(rig, URL, sought)).absent == [1]


@known("bugs/denied-key-still-leaves-superseded-files")
async def test_a_denial_of_the_old_path_alone_does_not_pass_for_a_removal(rig, bucket):
    bucket.lists, bucket.objects, bucket.locked = False, {"x": b"old"}, {"x"}
    async with bucket.up():
        assert not (await replace(rig, URL, await heir_of(rig, {"x": b"old"}))).delivered


async def test_an_upload_whose_order_lapses_during_its_last_look_is_not_completed(bucket):
    looks = []

    async def before(method: str, _: str) -> None:
        looks.extend([method] * (method == "HEAD"))

    def check_wanted() -> None:
        if looks:
            raise Unavailable("the order has lapsed")

    bucket.before, write = before, changed(write_of(SMALL), check_wanted=check_wanted)
    async with bucket.up():
        with pytest.raises(Unavailable, match="lapsed"):
            await asyncio.to_thread(s3.store(URL).upload, write, PART_BYTES, None)
    assert not bucket.objects


async def test_a_redo_aborts_the_uploads_of_files_that_it_removes(rig, bucket, monkeypatch):
    paths = []
    monkeypatch.setattr(s3.S3, "abort_all", lambda _, path: paths.append(path))
    async with bucket.up():
        assert (await replace(rig, URL, await heir_of(rig, {"x": LARGE, "z": SMALL}))).delivered
    assert paths == ["x"]


async def test_a_redo_takes_the_drafts_of_files_that_it_removes(rig, tmp_path):
    (root := tmp_path / "out").mkdir()
    (root / ".carousel-1-s2.part").write_bytes(b"old")
    heir = await heir_of(rig, {"x": b"old"})
    heir.superseded[0].holders = ["s1", "s2"]
    assert (await replace(rig, root, heir)).delivered == [2]
    assert tree(root) == {"reco/task/y": b"2"}


@known("bugs/woken-upload-revives-superseded-file")
async def test_a_write_that_is_already_on_its_way_brings_no_removed_file_back(rig, bucket):
    heir, arrived, go = await heir_of(rig, {"x": b"old"}), asyncio.Event(), asyncio.Event()

    async def before(*request: str) -> None:
        if request == ("PUT", "x"):
            arrived.set()
            await go.wait()

    def write() -> None:
        with contextlib.suppress(Unavailable):
            Bucket(s3.store(URL), "s2").add(write_of(b"old"), None)

    bucket.before = before
    async with bucket.up():
        late = asyncio.create_task(asyncio.to_thread(write))
        await arrived.wait()
        await replace(rig, URL, heir)
        go.set()
        await late
    assert "x" not in bucket.objects


def deny(monkeypatch, folder: Path) -> None:
    """Modes do not bind root."""
    mkdir = os.mkdir

    def guarded(path, *more):
        if Path(path).parent == folder and not os.path.exists(path):
            raise PermissionError(errno.EACCES, "Permission denied", str(path))
        mkdir(path, *more)

    monkeypatch.setattr(os, "mkdir", guarded)


async def test_a_closed_subfolder_holds_up_no_other_output_of_the_order(rig, tmp_path, monkeypatch):
    deny(monkeypatch, tmp_path / "out/closed")
    parcels = [await parcel(rig, n, {f"closed/{n}/x": b"1"}) for n in range(1, 21)]
    answer = await deliver(rig, tmp_path / "out", *parcels, await parcel(rig, 21, {"x": b"2"}))
    assert answer.delivered == [21] and len(answer.failed) == 20
    assert "Permission denied" in answer.outage


@pytest.mark.parametrize("scheme", ["s3", "gs"])
async def test_a_denied_prefix_holds_up_no_other_output_of_the_order(
    rig, bucket, monkeypatch, scheme
):
    for name, value in bucket.google_environment().items() if scheme == "gs" else ():
        monkeypatch.setenv(name, value)
    bucket.locked = {f"reco/task/closed/{n}" for n in range(1, 21)}
    parcels = [await apart(rig, n, {f"closed/{n}": b"1"}) for n in range(1, 21)]
    async with bucket.up():
        sound = await apart(rig, 21, {"x": b"2"})
        answer = await deliver(rig, f"{scheme}://results", *parcels, sound)
    assert answer.delivered == [21] and len(answer.failed) == 20
    assert "403 AccessDenied" in answer.outage and not answer.refused


async def test_a_denial_by_azure_is_of_that_path(monkeypatch):
    (blobs := Blobs()).locked = {"x"}
    for name, value in blobs.environment.items():
        monkeypatch.setenv(name, value)
    async with blobs.up():
        with pytest.raises(PathClosed):
            await asyncio.to_thread(Azure("az://results").put, "x", b"1", None)


async def test_a_folder_that_takes_no_mark_is_used_unless_it_is_bare(rig, tmp_path, monkeypatch):
    (root := tmp_path / "out").mkdir()
    one = await parcel(rig, 1, {"reco/x": b"1"})
    with monkeypatch.context() as patch:
        deny(patch, root)
        assert "Permission denied" in (await deliver(rig, root, one)).outage
        assert "mounted" in (await deliver(rig, root, one, first=False)).outage
    (root / "reco").mkdir()
    deny(monkeypatch, root)
    for first in (True, False):
        assert (await deliver(rig, root, one, first=first)).delivered == [1]
    assert tree(root) == {"reco/x": b"1"} and not (root / MARKS).exists()
