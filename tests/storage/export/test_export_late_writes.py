"""A node that is paused or killed at the last step of a write or a removal."""

import asyncio
import contextlib
import os
import threading
from dataclasses import replace as changed

import pytest
from aiohttp import web

from carousel.errors import Unavailable
from carousel.storage import export
from carousel.storage.export import s3
from carousel.storage.export.azure import Azure
from carousel.storage.export.bucket import PART_BYTES, Bucket
from carousel.storage.export.place import Draft
from tests.support import exports, s3_servers
from tests.support.azure_blobs import Blobs
from tests.support.export_races import URL, apart, replace, write_of
from tests.support.exports import LARGE, SMALL, deliver, parcel, tree
from tests.support.sites import until

rig, bucket = exports.rig, exports.bucket


async def test_azure_drops_an_upload_that_is_overtaken_after_its_last_look(monkeypatch):
    blobs = Blobs()
    for name, value in blobs.environment.items():
        monkeypatch.setenv(name, value)

    async def slow_block() -> None:
        """A look that does not wait for any block comes first."""
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(blobs.looked.wait(), 1)
        if blobs.looked.is_set() and not blobs.objects:
            blobs.write("x", b"theirs")

    def upload():
        return asyncio.to_thread(store.upload, write_of(LARGE[: PART_BYTES + 1]), PART_BYTES, None)

    blobs.before_block, store = slow_block, Azure("az://results")
    async with blobs.up():
        with contextlib.suppress(Unavailable):
            await upload()
        assert [len(data) for data in blobs.objects.values()] == [len(b"theirs")]
        blobs.before_block, blobs.objects = None, {}
        assert await upload() and blobs.objects == {"x": LARGE[: PART_BYTES + 1]}


@pytest.mark.parametrize("old", [b"", SMALL, LARGE], ids=["empty", "small", "large"])
def test_with_no_conditions_a_late_write_does_not_land_on_its_successor(tmp_path, monkeypatch, old):
    server = s3_servers.Server("rclone", tmp_path)
    for name, value in s3_servers.environment(server.port).items():
        monkeypatch.setenv(name, value)
    fix = changed(write_of(b"fixed"), inherited=True)

    def overtake(request, **_):
        path, _, query = request.url.partition("?")
        completes = request.method == "POST" and "uploadId" in query
        if path.endswith("/x") and (completes or (request.method == "PUT" and not query)):
            assert other.add(fix, None)

    with server.up():
        late, other = Bucket(store := s3.store(URL), "s1"), Bucket(s3.store(URL), "s2")
        assert late.add(write_of(old), None) and server.objects() == {"x": old}
        store.delete("x")
        store._client.meta.events.register("before-send.s3", overtake)
        with contextlib.suppress(Unavailable):
            late.add(write_of(old), None)
        assert {key: data[:9] for key, data in server.objects().items()} == {"x": b"fixed"}


async def test_a_redo_looks_for_uploads_only_at_the_paths_that_it_inherits(
    rig, monkeypatch, bucket
):
    paths, old = [], await apart(rig, 1, {"x": SMALL})
    monkeypatch.setattr(s3.S3, "abort_all", lambda _, path: paths.append(path))
    async with bucket.up():
        fix = await apart(rig, 2, {"x": b"1", "y": b"2"}, old.version)
        assert (await replace(rig, URL, fix)).delivered == [2]
    assert paths == ["reco/task/x"]


def test_on_minio_a_late_removal_spares_a_later_file(tmp_path, monkeypatch):
    server = s3_servers.Server("minio", tmp_path)
    for name, value in s3_servers.environment(server.port).items():
        monkeypatch.setenv(name, value)
    with server.up():
        place = Bucket(s3.store(URL), "s1")
        place.add(write_of(b"old"), None)
        found = place.find("x")
        place.add(write_of(b"new"), found)
        place.remove(Draft("x", 2, "s1"), found, lambda: None)
        assert server.objects() == {"x": b"new"}


@pytest.mark.parametrize("overtaken", [False, True])
async def test_a_file_that_a_removal_left_aside_goes_or_goes_back(
    rig, tmp_path, monkeypatch, overtaken
):
    root, rename, cut = tmp_path / "out", os.rename, threading.Event()

    def last_call(source, target):
        if str(target).endswith(".aside") and not cut.is_set():
            if overtaken:
                (tmp_path / "new").write_bytes(b"new")
                rename(tmp_path / "new", source)
            rename(source, target)
            cut.set()
            raise RuntimeError("the node ends here")
        rename(source, target)

    await deliver(rig, root, old := await parcel(rig, 1, {"x": b"old"}))
    heir = await parcel(rig, 2, {"y": b"2"})
    heir.superseded = [old.version]
    monkeypatch.setattr(os, "rename", last_call)
    monkeypatch.setattr(export, "TIDY_EVERY_S", 0.05)
    assert (await replace(rig, root, heir)).outage and cut.is_set()
    await rig.stop("s1")
    await rig.start("s1")
    await until(lambda: not list(root.glob("*.aside")), 20)
    assert tree(root) == ({"x": b"new"} if overtaken else {})


async def test_a_large_write_to_google_starts_again_after_an_error(rig, bucket, monkeypatch):
    for name, value in bucket.google_environment().items():
        monkeypatch.setenv(name, value)
    errors = [web.HTTPServiceUnavailable()]

    async def fail_once(*request: str) -> None:
        if request == ("PUT", "x") and errors:
            raise errors.pop()

    bucket.before = fail_once
    async with bucket.up():
        answer = await deliver(rig, "gs://results", await parcel(rig, 1, {"x": LARGE}))
    assert answer.delivered == [1] and not errors and bucket.objects == {"x": LARGE}


async def test_a_store_that_refuses_a_conditional_delete_loses_only_the_file_that_was_seen(bucket):
    def remove(meanwhile: dict[str, bytes]) -> None:
        place = Bucket(s3.store("s3://results"), "s1")
        found = place.find("x")
        bucket.objects |= meanwhile
        place.remove(Draft("x", 1, "s1"), found, lambda: None)

    bucket.plain_deletes, bucket.objects = True, {"x": b"old"}
    async with bucket.up():
        await asyncio.to_thread(remove, {"x": b"new"})
        assert bucket.objects == {"x": b"new"}
        await asyncio.to_thread(remove, {})
        assert not bucket.objects
