"""A storage node's half of delivery, and the paths that it writes."""

import asyncio
import threading
import zlib
from pathlib import Path

import pytest
from hypothesis import given
from hypothesis import strategies as st

from carousel.core.outputs.delivery import delivery_items
from carousel.errors import BadInput
from carousel.protocol import delivery as m
from carousel.protocol import destination, paths
from carousel.protocol.commands import Destination
from carousel.storage.destinations.bucket import _same_bytes
from carousel.storage.destinations.drafts import Drafts
from carousel.storage.destinations.folder import MARKS, Folder
from carousel.storage.destinations.place import Draft
from tests.support import exports
from tests.support.exports import LARGE, SMALL, arrived, deliver, delivery_item, packed, tree
from tests.support.sites import until
from tests.support.storage import spoil_output

bucket, rig = exports.bucket, exports.rig


ONE = {"a/x y#1%41é.dat": SMALL, "a/empty": b""}
TWO = {"b/head": SMALL, "b/deep/body": LARGE}


async def test_a_folder_gets_each_file_and_a_repeat_changes_nothing(rig, tmp_path):
    some = [
        await delivery_item(rig, 1, ONE),
        await delivery_item(rig, 2, TWO),
        await delivery_item(rig, 3, {}),
    ]
    for _ in range(2):
        assert arrived(await deliver(rig, tmp_path / "out", *some)) == [1, 2, 3]
        assert tree(tmp_path / "out") == ONE | TWO


async def test_a_bucket_gets_each_file_once_it_is_up(rig, bucket):
    some = [await delivery_item(rig, 1, ONE), await delivery_item(rig, 2, TWO)]
    answer = await deliver(rig, "s3://results/run", *some)
    assert answer.outage and not (arrived(answer) or answer.absent or answer.refused)
    async with bucket.up():
        for _ in range(2):
            answer = await deliver(rig, "s3://results/run", *some)
            assert arrived(answer) == [1, 2], answer
    assert bucket.unreserved == {f"run/{path}": data for path, data in (ONE | TWO).items()}


async def test_googles_store_gets_each_file_and_keeps_no_broken_upload(rig, bucket, monkeypatch):
    for name, value in bucket.google_environment().items():
        monkeypatch.setenv(name, value)
    good, bad = await delivery_item(rig, 1, ONE | TWO), await delivery_item(rig, 2, {"bad": LARGE})
    spoil_output(rig.site, "s1", 2)
    async with bucket.up():
        answer = await deliver(rig, "gs://results", good)
        assert arrived(answer) == [1], answer
        assert (await deliver(rig, "gs://results", bad)).absent == [2]
        await until(lambda: bucket.unreserved == ONE | TWO)
    assert not bucket.uploads


@pytest.mark.parametrize("rival", [SMALL, LARGE[1:]], ids=["small", "large"])
async def test_of_two_uploads_to_one_name_only_one_is_delivered(rig, bucket, rival):
    first, second = (
        await delivery_item(rig, 1, {"x": LARGE}),
        await delivery_item(rig, 2, {"x": rival}),
    )
    bucket.slow_upload.clear()
    async with bucket.up():
        slow = asyncio.create_task(deliver(rig, "s3://results", first))
        await until(lambda: bucket.completing)
        answer = await deliver(rig, "s3://results", second)
        bucket.slow_upload.set()
        assert ([r.attempt for r in (await slow).refused], arrived(answer)) == ([1], [2])
    assert bucket.unreserved.keys() == {"x"} and bucket.objects["x"] == rival


async def test_a_refused_output_takes_no_file_from_one_that_was_delivered(
    rig, tmp_path, monkeypatch
):
    root, add, overtaken = tmp_path / "out", Folder.add, threading.Event()

    def slow_add(self, write):
        if write.size == 1:
            overtaken.wait()
        return add(self, write)

    monkeypatch.setattr(Folder, "add", slow_add)
    one, two = ({"common": SMALL, "result": result} for result in (b"1", b"22"))
    slow = asyncio.create_task(deliver(rig, root, await delivery_item(rig, 1, one)))
    try:
        await until((root / "common").exists)
        assert arrived(await deliver(rig, root, await delivery_item(rig, 2, two))) == [2]
    finally:
        overtaken.set()
    refused = (await slow).refused
    assert tree(root) == two
    assert refused == [m.Refusal(1, "result is there already, with other content")]


async def test_a_bucket_needs_no_right_to_list(rig, bucket):
    bucket.lists = False
    async with bucket.up():
        answer = await deliver(rig, "s3://results", await delivery_item(rig, 1, TWO))
    assert arrived(answer) == [1] and bucket.unreserved == TWO


@pytest.mark.parametrize(
    ("method", "cause"),
    [("PUT", "403 AccessDenied to PutObject"), ("DELETE", "to DeleteObject"), ("GET", "read back")],
)
async def test_a_missing_right_is_named_before_any_output_is_sent(rig, bucket, method, cause):
    bucket.forbidden = {method}
    async with bucket.up():
        answer = await deliver(rig, "s3://results", await delivery_item(rig, 1, ONE))
    assert cause in answer.outage and not bucket.objects.keys() & ONE.keys()


async def test_a_draft_goes_whichever_node_left_it(rig, tmp_path):
    root = tmp_path / "out"
    root.mkdir()
    for name in (".carousel-1-s2.part", ".carousel-7-s1.part"):
        (root / name).write_bytes(b"half")
    await rig.stop("s1")
    Drafts(rig.site.data("s1") / "deliveries").note(str(root), Draft("never again", 7, "s1"))
    await rig.start("s1")
    await deliver(rig, root, await delivery_item(rig, 1, {"x": SMALL}))
    await until(lambda: sorted(path.name for path in root.iterdir()) == [MARKS, "x"])


async def test_what_does_not_read_back_is_not_delivered(rig, bucket):
    bucket.garbles = True
    async with bucket.up():
        answer = await deliver(rig, "s3://results", await delivery_item(rig, 1, ONE))
    assert "read back" in answer.outage and not arrived(answer)
    async with bucket.up():
        assert (await deliver(rig, "s3://results", await delivery_item(rig, 1, ONE))).refused


@pytest.mark.parametrize("path", ["theirs", "theirs/below", "folder", "x" * 300])
async def test_nothing_at_the_destination_is_overwritten(rig, tmp_path, path):
    root = tmp_path / "out"
    (root / "folder").mkdir(parents=True)
    (root / "theirs").write_bytes(b"precious")
    clashing = await delivery_item(rig, 1, {"first": SMALL, path: SMALL})
    answer = await deliver(rig, root, clashing, await delivery_item(rig, 2, {"fine": SMALL}))
    assert arrived(answer) == [2] and [r.attempt for r in answer.refused] == [1]
    assert tree(root) == {"theirs": b"precious", "first": SMALL, "fine": SMALL}


async def test_a_folder_that_has_gone_is_an_outage_and_is_not_made_again(rig, tmp_path):
    answer = await deliver(
        rig, tmp_path / "mount/out", await delivery_item(rig, 1, ONE), first=False
    )
    assert answer.outage and not arrived(answer) and not (tmp_path / "mount").exists()


@given(st.lists(st.binary(min_size=1, max_size=3)), st.lists(st.binary(min_size=1, max_size=3)))
def test_streams_are_compared_however_they_are_cut(ours, theirs):
    whole = b"".join(ours)
    for other in (theirs, [whole], [whole[:1], whole[1:]], [whole[:-1]], [whole, b"x"]):
        size = len(start) if whole.startswith(start := b"".join(other)) else None
        assert _same_bytes(iter(ours), iter(other)) == size


async def test_a_corrupt_output_never_reaches_the_destination(rig, tmp_path):
    bad = await delivery_item(rig, 1, TWO)
    spoil_output(rig.site, "s1", 1)
    assert (await deliver(rig, tmp_path / "out", bad)).absent == [1]
    assert tree(tmp_path / "out") == {}


@given(st.text(st.sampled_from("./\\{}a\0\n%")), st.text(min_size=1))
def test_no_name_leads_out_of_the_destination(task, file):
    path = paths.render("{campaign}/{task}/{file}", campaign="c", task=task, file=file)
    paths.check_path(path)
    assert path.split("/")[0] == "c" and ".." not in Path(path).parts


def test_a_name_is_not_a_template():
    assert paths.render("{task}/{file}", task="/raw/{file}", file="..") == "raw/{file}/%2E%2E"


@pytest.mark.parametrize(
    ("url", "path", "cause"),
    [
        ("results", "{task}", "absolute"),
        ("ftp://host/x", "{task}", "s3://"),
        ("http://host:9000/results", "{task}", "AWS_ENDPOINT_URL"),
        ("s3://key:hush@bucket", "{task}", "secret"),
        ("/out", "{tsak}", "tsak"),
        ("/out", "{campaign}", "share one"),
        ("/out", "../{task}", "relative"),
        ("/out", "/{task}", "relative"),
    ],
)
def test_a_bad_destination_is_refused_with_its_cause(url, path, cause):
    with pytest.raises(BadInput, match=cause) as refusal:
        destination.check(Destination(url=url, path=path))
    assert "hush" not in str(refusal.value)


@pytest.mark.parametrize("data", [SMALL, LARGE], ids=["small", "large"])
async def test_each_files_adler32_is_told_even_if_it_was_there_already(rig, bucket, tmp_path, data):
    its = await delivery_item(rig, 1, {"x": data, "y": b"1"})
    async with bucket.up():
        for url in [tmp_path / "out", "s3://results"] * 2:
            (arrival,) = (await deliver(rig, url, its)).arrived
            assert arrival.adler32s == [zlib.adler32(data), zlib.adler32(b"1")]


async def test_a_store_that_lets_an_upload_overwrite_gets_no_large_file_at_a_shared_path(
    rig, bucket, monkeypatch
):
    allows = bucket._allows
    monkeypatch.setattr(bucket, "_allows", lambda it, key: it.method == "POST" or allows(it, key))
    async with bucket.up():
        answer = await deliver(rig, "s3://results", await delivery_item(rig, 1, {"x": LARGE}))
        assert "{output_id}" in answer.outage and not bucket.unreserved
        own = await delivery_item(rig, 2, {"x": LARGE}, "{output_id}/{file}")
        assert arrived(await deliver(rig, "s3://results", own)) == [2]


async def test_no_output_can_pass_for_a_manifest(rig, tmp_path):
    forged = await delivery_item(rig, 1, {f"{m.MANIFESTS}/reco/1/x": SMALL})
    assert (await deliver(rig, tmp_path / "out", forged)).refused


@pytest.mark.parametrize("kind", ["folder", "bucket"])
async def test_only_a_path_with_its_outputs_id_is_removed(rig, bucket, tmp_path, kind):
    url = "s3://results" if kind == "bucket" else str(tmp_path / "out")
    own = await delivery_item(rig, 1, {"deep/x": b"1"}, "top/{output_id}/{file}")
    plain = await delivery_item(rig, 2, {"y": b"2"})

    async def remove(its: m.DeliveryItem) -> str:
        doomed = m.doomed_paths([delivery_items.entry("collected", its, its.templates)])
        return (await rig.ask(lambda token: m.RemoveFiles(token, url, "", doomed))).outage

    async with bucket.up():
        await deliver(rig, url, own, plain)
        assert "never removed" in await remove(plain)
        assert not await remove(own) and not await remove(own)
    assert (bucket.unreserved or tree(tmp_path / "out")) == {"y": b"2"}
    assert not list(tmp_path.glob("out/top/*"))


async def test_a_link_to_the_same_bytes_is_not_a_delivered_file(rig, tmp_path):
    (tmp_path / "old").write_bytes(SMALL)
    (out := tmp_path / "out").mkdir()
    (out / "a").symlink_to(tmp_path / "old")
    answer = await deliver(
        rig, out, await delivery_item(rig, 1, {"a": SMALL}), packed(2, {"a": SMALL})
    )
    assert (arrived(answer), len(answer.refused), answer.absent) == ([], 1, [2])
