"""A node's write at a destination carries its own condition, and its trouble stays its own."""

import asyncio
import contextlib
import errno
import http.client
from pathlib import Path

import pytest
from aiohttp import web

from carousel.errors import BadInput, Unavailable
from carousel.protocol import destination
from carousel.storage.destinations import s3
from carousel.storage.destinations.azure import Azure
from carousel.storage.destinations.bucket import PART_BYTES
from carousel.storage.destinations.drafts import Drafts
from carousel.storage.destinations.place import Draft
from tests.support import exports
from tests.support.azure_blobs import Blobs
from tests.support.export_races import URL, apart, write_of
from tests.support.exports import LARGE, SMALL, arrived, deliver, delivery_item, tree
from tests.support.sites import until

rig, bucket = exports.rig, exports.bucket


async def test_an_upload_under_a_nested_prefix_does_not_overwrite(rig, bucket):
    outer, inner = (
        await delivery_item(rig, 1, {"a/x": LARGE}),
        await delivery_item(rig, 2, {"x": SMALL}),
    )
    bucket.slow_upload.clear()
    async with bucket.up():
        slow = asyncio.create_task(deliver(rig, URL, outer))
        await until(lambda: bucket.completing)
        delivered = arrived(await deliver(rig, f"{URL}/a", inner))
        bucket.slow_upload.set()
        assert (delivered, [r.attempt for r in (await slow).refused]) == ([2], [1])
    assert bucket.unreserved == {"a/x": SMALL}


async def test_an_object_that_may_not_be_read_is_left_alone(rig, bucket):
    bucket.objects, bucket.unreadable = {"x": b"theirs"}, {"x"}
    async with bucket.up():
        answer = await deliver(rig, URL, await delivery_item(rig, 1, {"x": LARGE}))
    assert [r.attempt for r in answer.refused] == [1] and bucket.unreserved == {"x": b"theirs"}


async def test_a_late_upload_to_google_does_not_land_on_another_file(rig, bucket, monkeypatch):
    for name, value in bucket.google_environment().items():
        monkeypatch.setenv(name, value)

    async def overtake(method: str, key: str) -> None:
        if (method, key) == ("POST" if bucket.uploads else "PUT", "x"):  # its last request
            bucket.objects[key] = b"theirs"

    bucket.before = overtake
    async with bucket.up():
        await deliver(rig, "gs://results", await delivery_item(rig, 1, {"x": LARGE}))
    assert len(bucket.objects["x"]) == len(b"theirs")


async def test_the_same_file_from_two_outputs_at_once_is_no_refusal(rig, bucket):
    one, two = [await delivery_item(rig, attempt, {"README": LARGE}) for attempt in (1, 2)]
    bucket.slow_upload.clear()
    async with bucket.up():
        slow = asyncio.create_task(deliver(rig, URL, one))
        await until(lambda: bucket.completing)
        answer = await deliver(rig, URL, two)
        bucket.slow_upload.set()
        assert (arrived(await slow), arrived(answer)) == ([1], [2])
    assert bucket.unreserved == {"README": LARGE}


async def test_a_key_that_the_store_rejects_is_refused_alone(rig, bucket):
    bucket.bad_keys = {"odd"}
    delivery_items = (
        await delivery_item(rig, 1, {"odd": SMALL}),
        await delivery_item(rig, 2, {"fine": SMALL}),
    )
    async with bucket.up():
        answer = await deliver(rig, URL, *delivery_items)
    assert (arrived(answer), [r.attempt for r in answer.refused], answer.outage) == ([2], [1], "")


async def test_credentials_that_have_run_out_are_an_outage(rig, bucket, monkeypatch):
    monkeypatch.setenv("AWS_SESSION_TOKEN", "made-up")
    monkeypatch.setenv("AWS_CREDENTIAL_EXPIRATION", "2020-01-01T00:00:00Z")
    async with bucket.up():
        answer = await deliver(rig, URL, await delivery_item(rig, 1, {"x": SMALL}))
    assert "expired" in answer.outage and not rig.tasks["s1"].done()


async def test_a_part_goes_out_in_blocks_that_each_have_the_time_limit(rig, bucket, monkeypatch):
    sizes, send = [], http.client.HTTPConnection.send
    monkeypatch.setattr(
        http.client.HTTPConnection,
        "send",
        lambda it, data: sizes.append(len(data)) or send(it, data),
    )
    async with bucket.up():
        assert arrived(await deliver(rig, URL, await delivery_item(rig, 1, {"x": LARGE}))) == [1]
    slowest_bytes_per_s = s3.PARTS_AT_ONCE * max(sizes) / s3._CONFIG.connect_timeout
    assert sum(sizes) > len(LARGE) and slowest_bytes_per_s < 1e6


async def test_a_maintenance_page_is_an_outage_and_no_file_in_the_way(rig, bucket):
    one, two = await apart(rig, 1, {"x": SMALL}), await apart(rig, 2, {"y": SMALL})
    async with bucket.up():
        assert arrived(await deliver(rig, URL, one)) == [1]
        bucket.closed = True
        answer = await deliver(rig, URL, two)
    assert answer.outage and not (answer.refused or arrived(answer))


async def test_a_stored_url_that_the_library_rejects_is_an_outage(rig, monkeypatch):
    def reject(*_, **__):
        raise ValueError("invalid port number")

    monkeypatch.setattr("carousel.storage.destinations.azure.from_url", reject)
    answer = await deliver(rig, "az://account:results", await delivery_item(rig, 1, {"x": SMALL}))
    assert "invalid port number" in answer.outage


async def test_a_name_outside_the_nodes_locale_is_refused_alone(rig, tmp_path, monkeypatch):
    is_dir = Path.is_dir
    monkeypatch.setattr(Path, "is_dir", lambda path: path.name.encode("latin-1") and is_dir(path))
    delivery_items = (
        await delivery_item(rig, 1, {"H\u03b1": SMALL}),
        await delivery_item(rig, 2, {"fine": SMALL}),
    )
    answer = await deliver(rig, tmp_path / "out", *delivery_items)
    assert arrived(answer) == [2] and "locale" in answer.refused[0].cause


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
    its = await delivery_item(rig, 1, {"x": SMALL})
    assert "is its share mounted" in (await deliver(rig, root, its, first=False)).outage
    assert not list(root.iterdir())
    (root / "earlier").touch()
    assert arrived(await deliver(rig, root, its, first=False)) == [1]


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


async def test_two_files_of_one_output_may_not_have_one_path(rig, tmp_path):
    twins = await delivery_item(rig, 2, {"data": b"1", "s": b"2"}, "{campaign}/{task}.root")
    (refusal,) = (await deliver(rig, tmp_path / "out", twins)).refused
    assert "would both be reco/task.root" in refusal.cause and not tree(tmp_path / "out")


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
        write = write_of(LARGE[: PART_BYTES + 1])
        return asyncio.to_thread(store.upload, write, PART_BYTES, lambda: store.size("x") is None)

    blobs.before_block, store = slow_block, Azure("az://results")
    async with blobs.up():
        with contextlib.suppress(Unavailable):
            await upload()
        assert [len(data) for data in blobs.objects.values()] == [len(b"theirs")]
        blobs.before_block, blobs.objects = None, {}
        assert await upload() and blobs.objects == {"x": LARGE[: PART_BYTES + 1]}


async def test_a_large_write_to_google_starts_again_after_an_error(rig, bucket, monkeypatch):
    for name, value in bucket.google_environment().items():
        monkeypatch.setenv(name, value)
    errors = [web.HTTPServiceUnavailable()]

    async def fail_once(*request: str) -> None:
        if request == ("PUT", "x") and errors:
            raise errors.pop()

    bucket.before = fail_once
    async with bucket.up():
        answer = await deliver(rig, "gs://results", await delivery_item(rig, 1, {"x": LARGE}))
    assert arrived(answer) == [1] and not errors and bucket.unreserved == {"x": LARGE}
