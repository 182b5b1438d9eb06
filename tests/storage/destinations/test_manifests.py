"""Manifests are written once, and read in order from a cursor."""

import contextlib

import pytest

from carousel.core.outputs.delivery import delivery_items
from carousel.protocol import delivery as m
from tests.support import exports, s3_servers
from tests.support.expected_failures import known, need
from tests.support.exports import packed

rig, bucket = exports.rig, exports.bucket


def entries(number: int) -> list[m.Entry]:
    return [delivery_items.entry("delivered", packed(number, {"a b": b"1"}), ["{file}"], [7])]


async def write(rig, url: str, number: int, intent=False, previous=0) -> m.OrderDone:
    await rig.ask(lambda token: m.OpenDestination(token, url, "", True))
    rest = number, entries(number), intent, previous
    return await rig.ask(lambda token: m.WriteManifest(token, url, "", "r/1", *rest))


async def read(rig, url: str, after: int, whole=False) -> m.OrderDone:
    return await rig.ask(lambda token: m.ReadManifests(token, url, "", "r/1", after, whole))


@pytest.mark.parametrize("kind", ["folder", "stand-in", "google", "minio", "rclone"])
async def test_they_are_read_in_order_after_the_cursor(rig, bucket, tmp_path, monkeypatch, kind):
    url = {"folder": str(tmp_path / "out"), "google": "gs://results"}.get(kind, "s3://results/a b")
    async with bucket.up(), contextlib.AsyncExitStack() as stack:
        settings = bucket.google_environment() if kind == "google" else {}
        if kind in ("minio", "rclone"):
            stack.enter_context((server := s3_servers.Server(kind, tmp_path / kind)).up())
            settings = s3_servers.environment(server.port)
        for name, value in settings.items():
            monkeypatch.setenv(name, value)
        await rig.ask(lambda token: m.OpenDestination(token, url, "", True))
        empty = await read(rig, url, 0)
        assert empty == m.OrderDone(empty.token)
        for number in (10, 9, 100, 11, 10, 2):
            assert not (await write(rig, url, number)).outage
        answer = await read(rig, url, 9)
        assert ([it.attempt for it in answer.entries], answer.through) == ([10, 11, 100], 100)
        assert not (await read(rig, url, 100)).through


async def test_only_a_restore_reads_an_intent_and_its_manifest_removes_it(rig, tmp_path):
    url = str(tmp_path / "out")
    for number, intent in (1, False), (1, True), (2, True), (3, True), (3, False):
        await write(rig, url, number, intent)
    pages = [await read(rig, url, after) for after in range(3)]
    assert [(it.through, it.intent) for it in pages] == [(1, False), (2, True), (3, False)]
    assert [it.attempt for it in (await read(rig, url, 0, whole=True)).entries] == [1, 3]
    await rig.ask(lambda token: m.WriteManifest(token, url, "", "r/1", 2, pages[1].entries))
    assert [int(it.name[:19]) for it in tmp_path.glob("out/*/r/1/*.intent")] == [1]


async def test_each_file_has_its_url_and_checksums(rig, tmp_path):
    await write(rig, str(tmp_path / "out"), 1)
    (manifest,) = tmp_path.glob(f"out/{m.MANIFESTS}/r/1/*")
    assert f'"adler32":"00000007","url":"file://{tmp_path}/out/a%20b"' in manifest.read_text()


async def test_a_damaged_one_is_named_and_not_skipped(rig, tmp_path):
    await write(rig, url := str(tmp_path / "out"), 1)
    (manifest,) = tmp_path.glob(f"out/{m.MANIFESTS}/r/1/*")
    manifest.write_bytes(b"")
    assert f"{manifest.name} is damaged" in (await read(rig, url, 0)).outage


async def test_a_key_that_may_not_list_is_not_told_that_there_are_none(rig, bucket):
    bucket.lists = False
    async with bucket.up():
        assert not (await write(rig, "s3://results", 1)).outage
        assert "ListObjects" in (await read(rig, "s3://results", 0)).outage


@pytest.mark.parametrize("whole", [False, True])
async def test_a_lost_one_is_passed_only_on_purpose(rig, tmp_path, whole):
    for number in 1, 2, 3:
        await write(rig, url := str(tmp_path / "out"), number, previous=number - 1)
    (lost := sorted(tmp_path.glob("out/*/r/1/*"))[1]).unlink()
    assert (await read(rig, url, 0, whole)).through == 1
    assert f"{2:019}.lost" in (await read(rig, url, 1, whole)).outage
    lost.with_name(f"{2:019}.lost").touch()
    assert (await read(rig, url, 0, whole)).numbers == [1, 3]


async def test_each_of_several_lost_in_a_row_is_named(rig, tmp_path):
    for number in range(1, 6):
        await write(rig, url := str(tmp_path / "out"), number, previous=number - 1)
    for lost in sorted(tmp_path.glob("out/*/r/1/*"))[1:4]:
        lost.unlink()
    for number in 4, 3, 2:
        assert f"{number:019}.lost" in (await read(rig, url, 1)).outage
        lost.with_name(f"{number:019}.lost").touch()
    assert (await read(rig, url, 0)).numbers == [1, 5]


@pytest.mark.parametrize("lenient", [True, False])
async def test_those_that_went_with_a_replaced_folder_are_no_gap(rig, tmp_path, lenient):
    (tmp_path / "out" / m.MARKS / (mark := "new" + m.replacing("old"))).mkdir(parents=True)
    for number in 2, 3:
        await write(rig, url := str(tmp_path / "out"), number, previous=number - 1)

    def order(token):
        return m.ReadManifests(token, url, mark, "r/1", 0, True, past_replacement=lenient)

    assert (await rig.ask(order)).through == 3 * lenient
    min(tmp_path.glob("out/*/r/1/*.jsonl")).unlink()
    assert "2-*.jsonl is missing" in (await rig.ask(order)).outage


@pytest.mark.parametrize(
    "excess",
    [0, pytest.param(1 << 18, marks=known("journal/bugs/full-destination-cannot-be-collected.md"))],
)
async def test_tombstones_find_room_at_a_store_whose_quota_is_used_up(rig, bucket, excess):
    async def keep_quota(*_):
        bucket.forbidden = {"PUT"} if sum(map(len, bucket.objects.values())) >= quota else set()

    url, tombstones = "s3://results", [m.Entry("collected", "1-id", "reco", "task", 1, 1, 1)]
    async with bucket.up():
        need(
            (
                await exports.deliver(rig, url, await exports.delivery_item(rig, 1, {"a": b"1"}))
            ).arrived
        )
        quota, bucket.before = sum(map(len, bucket.objects.values())) - excess, keep_quota
        answer = await rig.ask(lambda token: m.WriteManifest(token, url, "", "r/1", 1, tombstones))
        assert not answer.outage


async def test_a_slow_place_gives_a_shorter_page(rig, bucket, monkeypatch):
    monkeypatch.setattr("carousel.storage.destinations.manifests.READ_S", -1)
    where, entries = ("s3://results", "", "r/1"), [m.Entry("superseded", "1-id", "r", "t", 1, 1, 1)]
    async with bucket.up():
        await rig.ask(lambda token: m.WriteManifest(token, *where, 1, entries))
        await rig.ask(lambda token: m.WriteManifest(token, *where, 2, entries, previous=1))
        page = await rig.ask(lambda token: m.ReadManifests(token, *where, 0, True))
    assert (page.through, page.latest, page.entries) == (1, 2, entries)


async def test_a_look_needs_the_files_at_each_route_and_takes_no_outage_for_a_loss(
    rig, bucket, tmp_path
):
    (out := tmp_path / "out" / "some").mkdir(parents=True)
    url, routes = str(out.parent), [m.Target("s3://results", "", False, ["b"])]
    its = [
        await exports.delivery_item(rig, n, {"a": b"1", "b": b"2"}, "{attempt}/{file}")
        for n in (1, 2)
    ]
    async with bucket.up():
        await rig.ask(lambda token: m.DeliverOutputs(token, url, "", its, routes=routes))
        del bucket.objects[next(key for key in bucket.objects if key.endswith("1/b"))]
        assert (await exports.find(rig, url, *its, routes=routes)).found == [False, True]
        bucket.forbidden = {"HEAD", "GET", "PUT"}
        assert (await exports.find(rig, url, *its, routes=routes)).outage
