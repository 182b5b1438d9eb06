"""A node's write at a destination carries its own condition, and its trouble stays its own."""

import asyncio
import errno
import http.client
import os
import threading
from functools import partial
from pathlib import Path

import numpy as np
import pytest

from carousel.coordinator.sharers import Maker, leave_each_to_one
from carousel.core.interface import Commit
from carousel.errors import BadInput
from carousel.protocol import destination
from carousel.protocol.commands import Destination
from carousel.protocol.worker import OutputFile
from carousel.storage.export import s3
from carousel.storage.export.drafts import Drafts
from carousel.storage.export.place import Draft
from tests.support import exports
from tests.support.export_races import APART, URL, apart, hold, replace
from tests.support.exports import LARGE, SMALL, deliver, parcel, tree, version
from tests.support.sites import until

rig, bucket = exports.rig, exports.bucket


@pytest.mark.parametrize("replacing", [False, True])
async def test_a_late_upload_does_not_land_on_the_output_that_supersedes_it(rig, bucket, replacing):
    key, first = "reco/task/x", version(1, {"x": b"first"}, APART)
    bucket.objects = {key: b"first"} if replacing else {}
    late = await apart(rig, 2, {"x": LARGE}, first)
    fix = await apart(rig, 3, {"x": SMALL}, first, late.version)
    posts = []

    async def count(method: str, _: str) -> None:
        posts.extend([method] * (method == "POST"))

    bucket.before = count
    bucket.slow_upload.clear()
    async with bucket.up():
        slow = asyncio.create_task(replace(rig, URL, late))
        await until(lambda: len(posts) == 2)  # its completion has reached the store
        assert (await replace(rig, URL, fix)).delivered == [3]
        bucket.slow_upload.set()
        assert not (await slow).delivered
    assert bucket.objects == {key: SMALL} and bucket.aborted == [0]


async def test_an_upload_under_a_nested_prefix_does_not_overwrite(rig, bucket):
    outer, inner = await parcel(rig, 1, {"a/x": LARGE}), await parcel(rig, 2, {"x": SMALL})
    bucket.slow_upload.clear()
    async with bucket.up():
        slow = asyncio.create_task(deliver(rig, URL, outer))
        await until(lambda: bucket.uploads)
        delivered = (await deliver(rig, f"{URL}/a", inner)).delivered
        bucket.slow_upload.set()
        assert (delivered, [r.attempt for r in (await slow).refused]) == ([2], [1])
    assert bucket.objects == {"a/x": SMALL}


async def test_a_late_reading_back_does_not_delete_the_fix(rig, bucket):
    key, old = "reco/task/x", await apart(rig, 1, {"x": SMALL})
    fix = await apart(rig, 2, {"x": b"fixed"}, old.version)
    arrived, go = hold(bucket, "GET", key)
    async with bucket.up():
        slow = asyncio.create_task(deliver(rig, URL, old))
        await arrived.wait()
        assert (await replace(rig, URL, fix)).delivered == [2]
        go.set()
        assert not (await slow).delivered
    assert bucket.objects == {key: b"fixed"}


async def test_a_late_rename_does_not_land_on_the_fix(rig, tmp_path, monkeypatch):
    root, rename = tmp_path / "out", os.replace
    arrived, go = threading.Event(), threading.Event()

    def late_rename(source, target):
        if Path(source).name == ".carousel-2-s1.part":
            arrived.set()
            go.wait()
        rename(source, target)

    monkeypatch.setattr(os, "replace", late_rename)
    await deliver(rig, root, first := await apart(rig, 1, {"x": b"first"}))
    late = await apart(rig, 2, {"x": b"second"}, first.version)
    slow = asyncio.create_task(replace(rig, root, late))
    try:
        await until(arrived.is_set)
        second = version(2, {"x": b"second"}, APART)
        second.holders = ["s1", "s2"]
        fix = await apart(rig, 3, {"x": b"third"}, first.version, second)
        assert (await replace(rig, root, fix)).delivered == [3]
    finally:
        go.set()
    assert not (await slow).delivered and tree(root) == {"reco/task/x": b"third"}


async def test_an_object_that_may_not_be_read_is_left_alone(rig, bucket):
    bucket.objects, bucket.unreadable = {"x": b"theirs"}, {"x"}
    async with bucket.up():
        answer = await deliver(rig, URL, await parcel(rig, 1, {"x": LARGE}))
    assert [r.attempt for r in answer.refused] == [1] and bucket.objects == {"x": b"theirs"}


async def test_googles_store_replaces_only_the_superseded_generation(rig, bucket, monkeypatch):
    for name, value in bucket.google_environment().items():
        monkeypatch.setenv(name, value)
    old = {"small": b"1", "large": b"2", "edited": b"3"}
    new = {"small": SMALL, "large": LARGE, "edited": b"4"}
    bucket.objects = {f"reco/task/{name}": data for name, data in old.items()}
    arrived, go = hold(bucket, "PUT", "reco/task/edited")
    fix = await apart(rig, 2, new, version(1, old, APART))
    async with bucket.up():
        slow = asyncio.create_task(replace(rig, "gs://results", fix))
        await arrived.wait()
        bucket.objects["reco/task/edited"] = b"mine"
        go.set()
        assert not (await slow).delivered
    assert list(bucket.objects.values()) == [SMALL, LARGE, b"mine"]


async def test_a_late_upload_to_google_does_not_land_on_another_file(rig, bucket, monkeypatch):
    for name, value in bucket.google_environment().items():
        monkeypatch.setenv(name, value)

    async def overtake(method: str, key: str) -> None:
        if (method, key) == ("POST" if bucket.uploads else "PUT", "x"):  # its last request
            bucket.objects[key] = b"theirs"

    bucket.before = overtake
    async with bucket.up():
        await deliver(rig, "gs://results", await parcel(rig, 1, {"x": LARGE}))
    assert len(bucket.objects["x"]) == len(b"theirs")


async def test_two_files_of_one_output_may_not_have_one_path(rig, tmp_path):
    root, template = tmp_path / "out", "{campaign}/{task}.root"
    old, fix = await parcel(rig, 1, {"data": b"1"}), await parcel(rig, 2, {"data": b"1", "s": b"2"})
    old.version.template = fix.version.template = template
    fix.superseded = [old.version]
    await deliver(rig, root, old)
    (refusal,) = (await replace(rig, root, fix)).refused
    assert "would both be reco/task.root" in refusal.cause
    assert tree(root) == {"reco/task.root": b"1"}


async def test_old_files_go_only_once_the_new_ones_are_there(rig, tmp_path):
    root, old = tmp_path / "out", await apart(rig, 1, {"old": b"1"})
    await deliver(rig, root, old)
    (root / "reco/task/new").write_bytes(b"theirs")
    assert (await replace(rig, root, await apart(rig, 2, {"new": b"2"}, old.version))).refused
    assert tree(root / "reco/task") == {"old": b"1", "new": b"theirs"}


async def test_a_late_removal_spares_the_object_that_has_taken_the_old_ones_place(rig, bucket):
    bucket.objects, heir = {"x": b"old"}, await parcel(rig, 2, {"y": b"2"})
    heir.superseded = [version(1, {"x": b"old"})]
    arrived, go = hold(bucket, "DELETE", "x")
    async with bucket.up():
        slow = asyncio.create_task(replace(rig, URL, heir))
        await arrived.wait()
        bucket.objects["x"] = b"new"
        go.set()
        assert (await slow).delivered == [2]
    assert bucket.objects == {"x": b"new", "y": b"2"}


async def test_a_late_removal_spares_the_file_that_has_taken_the_old_ones_place(
    rig, tmp_path, monkeypatch
):
    def overtaken(call, path, *rest, **more):
        if Path(path) == root / "x" and (tmp_path / "new").exists():
            os.replace(tmp_path / "new", path)
        call(path, *rest, **more)

    await deliver(rig, root := tmp_path / "out", old := await parcel(rig, 1, {"x": b"old"}))
    (tmp_path / "new").write_bytes(b"new")
    heir = await parcel(rig, 2, {"y": b"2"})
    heir.superseded = [old.version]
    for call in ("rename", "unlink"):
        monkeypatch.setattr(os, call, partial(overtaken, getattr(os, call)))
    assert (await replace(rig, root, heir)).delivered == [2]
    assert tree(root) == {"x": b"new", "y": b"2"}


def test_an_old_file_of_several_heirs_is_left_to_the_one_that_writes_to_its_path():
    def commit(task: int, *names: str, superseded=()) -> Commit:
        files = [OutputFile(name, 1, bytes([task])) for name in names]
        return Commit(0, task, task, 1, files, list(superseded))

    old = commit(0, "x", "gone")
    heirs = [commit(1, "y", superseded=[old]), commit(2, "x", superseded=[old])]
    leave_each_to_one(heirs, [Maker(0, "s", np.arange(3), [Destination(url=URL, path="{file}")])])
    assert [[f.name for f in it.superseded[0].files] for it in heirs] == [["gone"], ["x"]]


async def test_two_tasks_may_trade_the_names_of_their_files(rig, tmp_path):
    root = tmp_path / "out"
    old = await parcel(rig, 1, {"a": b"1"}), await parcel(rig, 2, {"b": b"2"})
    new = await parcel(rig, 3, {"b": b"3"}), await parcel(rig, 4, {"a": b"4"})
    await deliver(rig, root, *old)
    for fix, bad in zip(new, old, strict=True):
        fix.superseded = [bad.version]
    for _ in range(2):  # one may come before the other has made way
        await replace(rig, root, *new)
    assert tree(root) == {"a": b"4", "b": b"3"}


async def test_a_file_and_a_folder_may_take_each_others_place(rig, tmp_path):
    root, old = tmp_path / "out", await parcel(rig, 1, {"a": b"1", "b/c/d": b"2"})
    await deliver(rig, root, old)
    fix = await parcel(rig, 2, new := {"a/x": b"3", "b": b"4"})
    fix.superseded = [old.version]
    assert (await replace(rig, root, fix)).delivered == [2] and tree(root) == new


async def test_the_same_file_from_two_outputs_at_once_is_no_refusal(rig, bucket):
    one, two = [await parcel(rig, attempt, {"README": LARGE}) for attempt in (1, 2)]
    bucket.slow_upload.clear()
    async with bucket.up():
        slow = asyncio.create_task(deliver(rig, URL, one))
        await until(lambda: bucket.uploads)
        answer = await deliver(rig, URL, two)
        bucket.slow_upload.set()
        assert ((await slow).delivered, answer.delivered) == ([1], [2])
    assert bucket.objects == {"README": LARGE}


async def test_a_key_that_the_store_rejects_is_refused_alone(rig, bucket):
    bucket.bad_keys = {"odd"}
    parcels = await parcel(rig, 1, {"odd": SMALL}), await parcel(rig, 2, {"fine": SMALL})
    async with bucket.up():
        answer = await deliver(rig, URL, *parcels)
    assert (answer.delivered, [r.attempt for r in answer.refused], answer.outage) == ([2], [1], "")


async def test_credentials_that_have_run_out_are_an_outage(rig, bucket, monkeypatch):
    monkeypatch.setenv("AWS_SESSION_TOKEN", "made-up")
    monkeypatch.setenv("AWS_CREDENTIAL_EXPIRATION", "2020-01-01T00:00:00Z")
    async with bucket.up():
        answer = await deliver(rig, URL, await parcel(rig, 1, {"x": SMALL}))
    assert "expired" in answer.outage and not rig.tasks["s1"].done()


async def test_a_part_goes_out_in_blocks_that_each_have_the_time_limit(rig, bucket, monkeypatch):
    sizes, send = [], http.client.HTTPConnection.send
    monkeypatch.setattr(
        http.client.HTTPConnection,
        "send",
        lambda it, data: sizes.append(len(data)) or send(it, data),
    )
    async with bucket.up():
        assert (await deliver(rig, URL, await parcel(rig, 1, {"x": LARGE}))).delivered == [1]
    slowest_bytes_per_s = s3.PARTS_AT_ONCE * max(sizes) / s3._CONFIG.connect_timeout
    assert sum(sizes) > len(LARGE) and slowest_bytes_per_s < 1e6


async def test_a_maintenance_page_is_an_outage_and_no_file_in_the_way(rig, bucket):
    one, two = await apart(rig, 1, {"x": SMALL}), await apart(rig, 2, {"y": SMALL})
    async with bucket.up():
        assert (await deliver(rig, URL, one)).delivered == [1]
        bucket.closed = True
        answer = await deliver(rig, URL, two)
    assert answer.outage and not (answer.refused or answer.delivered)


async def test_a_stored_url_that_the_library_rejects_is_an_outage(rig, monkeypatch):
    def reject(*_, **__):
        raise ValueError("invalid port number")

    monkeypatch.setattr("carousel.storage.export.azure.from_url", reject)
    answer = await deliver(rig, "az://account:results", await parcel(rig, 1, {"x": SMALL}))
    assert "invalid port number" in answer.outage


async def test_a_name_outside_the_nodes_locale_is_refused_alone(rig, tmp_path, monkeypatch):
    is_dir = Path.is_dir
    monkeypatch.setattr(Path, "is_dir", lambda path: path.name.encode("latin-1") and is_dir(path))
    parcels = await parcel(rig, 1, {"H\u03b1": SMALL}), await parcel(rig, 2, {"fine": SMALL})
    answer = await deliver(rig, tmp_path / "out", *parcels)
    assert answer.delivered == [2] and "locale" in answer.refused[0].cause


def test_a_note_that_cannot_be_read_or_written_is_passed_over(tmp_path, monkeypatch):
    def fail(*_):
        raise OSError(errno.EIO, "Input/output error")

    drafts = Drafts(tmp_path)
    drafts.note("/out", Draft("x", 1, "s1"))
    for call in ("read_bytes", "write_bytes"):
        monkeypatch.setattr(Path, call, fail)
    drafts.note("/out", Draft("y", 2, "s1"))
    assert list(map(drafts.read, drafts.names())) == [None]


async def test_an_empty_folder_is_not_taken_for_one_that_has_had_deliveries(rig, tmp_path):
    """As after an upgrade, when the catalog has no mark yet."""
    (root := tmp_path / "out").mkdir()
    its = await parcel(rig, 1, {"x": SMALL})
    assert "is its share mounted" in (await deliver(rig, root, its, first=False)).outage
    assert not list(root.iterdir())
    (root / "earlier").touch()
    assert (await deliver(rig, root, its, first=False)).delivered == [1]


@pytest.mark.parametrize(
    ("url", "cause"),
    [
        ("s3://b/pass#2", "%23"),
        ("s3://b/pass?", "%3F"),
        ("S3://b/x", "s3://"),
        ("az://account:results/x", "no container"),
    ],
)
def test_a_url_that_would_mean_another_place_is_refused(url, cause):
    with pytest.raises(BadInput, match=cause):
        destination.check_url(url)
