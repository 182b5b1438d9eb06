"""What is gone from a destination, and stays gone, where its answers leave a doubt."""

import asyncio
import errno
import itertools
import os
from dataclasses import replace as changed
from pathlib import Path

import pytest
from aiohttp import web

from carousel.core.outputs.delivery import delivery_items
from carousel.errors import Unavailable
from carousel.protocol import delivery as m
from carousel.storage.destinations import s3
from carousel.storage.destinations.azure import Azure
from carousel.storage.destinations.bucket import PART_BYTES
from carousel.storage.destinations.folder import MARKS
from carousel.storage.destinations.place import PathClosed
from tests.support import exports
from tests.support.azure_blobs import Blobs
from tests.support.export_races import URL, apart, write_of
from tests.support.exports import LARGE, SMALL, arrived, deliver, delivery_item, find, packed, tree

rig, bucket = exports.rig, exports.bucket

TROUBLES = {
    "denied": lambda: web.HTTPForbidden(text="<Error><Code>AccessDenied</Code></Error>"),
    "no-backend": lambda: web.HTTPNotFound(text="404 page not found"),
    "maintenance": lambda: web.HTTPOk(text="<html>Back soon.</html>"),
}


def trouble_from(bucket, start: tuple[str, str], requests: int, trouble: str) -> None:
    met = []

    async def before(*request: str) -> None:
        if (met or request == start) and len(met) < requests:
            met.append(request)
            raise TROUBLES[trouble]()

    bucket.before = before


@pytest.mark.parametrize("trouble", TROUBLES)
async def test_trouble_does_not_pass_for_the_loss_of_an_output(rig, bucket, trouble):
    sought = packed(1, {"x": b"there"})
    bucket.lists, bucket.objects = False, {"x": b"there"}
    async with bucket.up():
        for requests in (1, 2, 3, 100):
            trouble_from(bucket, ("GET", "x"), requests, trouble)
            assert not (await deliver(rig, URL, sought)).absent
        bucket.before, bucket.objects = None, {}
        assert (await deliver(rig, URL, sought)).absent == [1]


async def test_an_upload_whose_order_lapses_during_its_last_look_is_not_completed(bucket):
    looks = []

    async def before(method: str, _: str) -> None:
        looks.extend([method] * (method == "HEAD"))

    def check_wanted() -> None:
        if looks:
            raise Unavailable("the order has lapsed")

    bucket.before, write = before, changed(write_of(SMALL), check_wanted=check_wanted)
    store = s3.store(URL)
    async with bucket.up():
        with pytest.raises(Unavailable, match="lapsed"):
            await asyncio.to_thread(
                store.upload, write, PART_BYTES, lambda: store.size("x") is None
            )
    assert not bucket.objects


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
    some = [await delivery_item(rig, n, {f"closed/{n}/x": b"1"}) for n in range(1, 21)]
    answer = await deliver(rig, tmp_path / "out", *some, await delivery_item(rig, 21, {"x": b"2"}))
    assert arrived(answer) == [21] and len(answer.failed) == 20
    assert "Permission denied" in answer.outage


@pytest.mark.parametrize("scheme", ["s3", "gs"])
async def test_a_denied_prefix_holds_up_no_other_output_of_the_order(
    rig, bucket, monkeypatch, scheme
):
    for name, value in bucket.google_environment().items() if scheme == "gs" else ():
        monkeypatch.setenv(name, value)
    bucket.locked = {f"reco/task/closed/{n}" for n in range(1, 21)}
    some = [await apart(rig, n, {f"closed/{n}": b"1"}) for n in range(1, 21)]
    async with bucket.up():
        sound = await apart(rig, 21, {"x": b"2"})
        answer = await deliver(rig, f"{scheme}://results", *some, sound)
    assert arrived(answer) == [21] and len(answer.failed) == 20
    assert "403 AccessDenied" in answer.outage and not answer.refused


async def test_a_denial_by_azure_is_of_that_path(monkeypatch):
    (blobs := Blobs()).locked = {"x"}
    for name, value in blobs.environment.items():
        monkeypatch.setenv(name, value)
    async with blobs.up():
        with pytest.raises(PathClosed):
            await asyncio.to_thread(Azure("az://results").put, "x", b"1")


async def test_a_folder_that_takes_no_mark_is_used_unless_it_is_bare(rig, tmp_path, monkeypatch):
    (root := tmp_path / "out").mkdir()
    one = await delivery_item(rig, 1, {"reco/x": b"1"})
    with monkeypatch.context() as patch:
        deny(patch, root)
        assert "Permission denied" in (await deliver(rig, root, one)).outage
        assert "mounted" in (await deliver(rig, root, one, first=False)).outage
    (root / "reco").mkdir()
    deny(monkeypatch, root)
    for first in (True, False):
        assert arrived(await deliver(rig, root, one, first=first)) == [1]
    assert tree(root) == {"reco/x": b"1"} and not (root / MARKS).exists()


@pytest.mark.parametrize("trouble", TROUBLES)
async def test_trouble_that_lasts_does_not_pass_for_a_removal(rig, bucket, trouble):
    its = packed(1, {"x": b"old"}, "{output_id}")
    entries, bucket.objects = (
        [delivery_items.entry("collected", its, its.templates)],
        {"1-id": b"old"},
    )
    trouble_from(bucket, ("DELETE", "1-id"), 100, trouble)
    async with bucket.up():
        doomed = m.doomed_paths(entries)
        assert (await rig.ask(lambda token: m.RemoveFiles(token, URL, "", doomed))).outage


@pytest.mark.parametrize("refusal", [web.HTTPServiceUnavailable, web.HTTPTooManyRequests])
async def test_a_store_that_throttles_gets_every_file_of_an_output(rig, bucket, refusal):
    files, requests = {"a": b"1", "b": b"2"}, itertools.count()

    async def before(_: str, key: str) -> None:
        if key in files and next(requests) % 3 < 2 and "a" in bucket.objects:
            raise refusal(text="<Error><Code>SlowDown</Code></Error>")

    bucket.before = before
    async with bucket.up():
        assert arrived(await deliver(rig, URL, await delivery_item(rig, 1, files))) == [1]
    assert bucket.unreserved == files


async def test_a_store_that_honours_conditions_needs_no_right_to_list_uploads(
    rig, bucket, monkeypatch
):
    def deny(*_: object) -> None:
        raise PathClosed("the store answers 403")

    monkeypatch.setattr("carousel.storage.destinations.s3.S3.abort_all", deny)
    async with bucket.up():
        assert arrived(await deliver(rig, URL, await delivery_item(rig, 1, {"x": LARGE}))) == [1]


async def remove(rig, *names):
    files = [m.ListedFile(name, f"1-id/{name}", 1, "") for name in names]
    tombstones = [m.Entry("collected", "1-id", "reco", "task", 1, 1, 1, files)]
    return await rig.ask(lambda token: m.RemoveFiles(token, URL, "", m.doomed_paths(tombstones)))


async def test_a_name_that_no_object_can_have_holds_up_no_collect(rig, bucket):
    bucket.bad_keys, bucket.objects = {"1-id/bad"}, {"1-id/x": b"old"}
    async with bucket.up():
        assert not (await remove(rig, "bad", "x" * 1_100, "x")).outage and not bucket.objects


@pytest.mark.parametrize(
    ("refusal", "code", "lists"),
    [
        (web.HTTPForbidden, "InvalidAccessKeyId", False),
        (web.HTTPBadRequest, "ExpiredToken", False),
        (web.HTTPForbidden, "AccessDenied", True),
        (web.HTTPForbidden, "AccessDenied", False),
    ],
)
async def test_an_old_file_that_cannot_be_seen_still_has_to_go(rig, bucket, refusal, code, lists):
    async def refuse(_: str, key: str) -> None:
        if key == "1-id/x":
            raise refusal(text=f"<Error><Code>{code}</Code></Error>")

    bucket.objects, bucket.lists, bucket.before = {"1-id/x": b"old"}, lists, refuse
    async with bucket.up():
        assert code in (await remove(rig, "x", "gone")).outage
        bucket.before = None
        assert not (await remove(rig, "x", "gone")).outage and not bucket.objects


@pytest.mark.parametrize("trouble", TROUBLES)
async def test_a_store_that_takes_no_write_shows_its_files_but_misses_none(rig, bucket, trouble):
    async def refuse(method: str, _: str) -> None:
        if method == "PUT":
            raise TROUBLES[trouble]()

    there, gone = packed(1, {"x": b"there"}), packed(2, {"y": b"gone"})
    bucket.objects, bucket.before = {"x": b"there"}, refuse
    async with bucket.up():
        assert (await find(rig, URL, there)).found == [True]
        assert (await find(rig, URL, there, gone)).outage
        bucket.before = None
        assert arrived(await deliver(rig, URL, await delivery_item(rig, 3, {"z": SMALL}))) == [3]
