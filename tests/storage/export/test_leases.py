"""A removal or a replacement that is held up on its way to an object store."""

import asyncio
import contextlib
import io
import time
from dataclasses import replace as changed
from datetime import UTC, datetime
from functools import partial
from types import SimpleNamespace
from urllib.parse import unquote, urlsplit

import pytest
from aiohttp import web
from botocore.awsrequest import AWSResponse
from botocore.exceptions import ConnectionClosedError
from botocore.httpsession import URLLib3Session
from urllib3 import HTTPResponse

from carousel.errors import Unavailable
from carousel.protocol import storage as m
from carousel.storage.export import leases, s3
from carousel.storage.export.azure import Azure
from carousel.storage.export.bucket import Bucket
from carousel.storage.export.place import Draft, PathClosed
from carousel.storage.export.store import Unsupported
from tests.support import exports, s3_servers
from tests.support.azure_blobs import Blobs
from tests.support.export_races import URL, hold, replace, write_of
from tests.support.exports import parcel, version
from tests.support.sites import eventually

rig, bucket = exports.rig, exports.bucket
DRAFT = Draft("x", 2, "s1")


@pytest.fixture
def server(request, tmp_path, monkeypatch):
    server = s3_servers.Server(getattr(request, "param", "minio"), tmp_path)
    for name, value in s3_servers.environment(server.port).items():
        monkeypatch.setenv(name, value)
    with server.up():
        yield server


def node(name: str) -> Bucket:
    return Bucket(s3.store(URL), name)


def remove(place: Bucket, check_wanted=lambda: None) -> None:
    if found := place.find("x"):
        place.remove(DRAFT, found, check_wanted)


def put(place: Bucket, data: bytes) -> None:
    assert place.add(changed(write_of(data), inherited=True), place.find("x"))


def insist(call) -> None:
    def works() -> bool:
        with contextlib.suppress(PathClosed):
            call()
            return True
        return False

    eventually(works, 100)


def overtake(monkeypatch, last_step, meanwhile) -> list:
    """The first such request about the file waits, signed and ready, until `meanwhile` is done."""
    send, held = URLLib3Session.send, []

    def late_send(session, request):
        path, _, query = request.url.partition("?")
        if not held and path.endswith("/x") and last_step(request.method, query):
            held.append(request)
            meanwhile()
            held.append("overtaken")
        return send(session, request)

    monkeypatch.setattr(URLLib3Session, "send", late_send)
    return held


@pytest.mark.parametrize("server", ["minio", "rclone"], indirect=True)
@pytest.mark.parametrize("later", [b"old", b"new"], ids=["equal-bytes", "other-bytes"])
@pytest.mark.parametrize("removes", [True, False], ids=["removed-first", "replaced"])
def test_a_late_removal_spares_a_later_file(server, monkeypatch, later, removes):
    late, other, life_s = node("s1"), node("s2"), leases.LIFE_S

    def meanwhile() -> None:
        monkeypatch.setattr(leases, "LIFE_S", life_s)
        if removes:
            insist(partial(remove, other))
        insist(partial(put, other, later))

    put(other, b"old")
    monkeypatch.setattr(leases, "LIFE_S", 1)
    monkeypatch.setattr(leases, "GRACE_S", 1)
    held = overtake(monkeypatch, lambda method, _: method == "DELETE", meanwhile)
    with contextlib.suppress(Unavailable):
        remove(late)
    late.discard(DRAFT)
    assert "overtaken" in held and server.objects() == {"x": later}


def test_a_late_replacement_spares_a_later_file_with_the_old_bytes(server, monkeypatch):
    late, other = node("s1"), node("s2")

    def last_step(method: str, query: str) -> bool:
        return (method, query) == ("PUT", "") or (method == "POST" and "uploadId" in query)

    put(other, b"first")
    put(other, b"old")
    held = overtake(monkeypatch, last_step, lambda: (put(other, b"new"), put(other, b"old")))
    with contextlib.suppress(Unavailable, AssertionError):
        put(late, b"new")
    assert "overtaken" in held and server.objects() == {"x": b"old"}


async def test_a_removal_whose_order_lapses_while_it_takes_its_lease_is_not_sent(bucket):
    def check_wanted() -> None:
        if len(bucket.objects) > 1:
            raise Unavailable("the order has lapsed")

    def play() -> None:
        with pytest.raises(Unavailable, match="lapsed"):
            remove(place := node("s1"), check_wanted)
        place.discard(DRAFT)

    bucket.objects = {"x": b"old"}
    async with bucket.up():
        await asyncio.to_thread(play)
    assert bucket.objects == {"x": b"old"}


async def test_a_removal_with_no_clear_answer_closes_its_path_until_it_has_expired(
    bucket, monkeypatch
):
    tries = []

    async def before(*request: str) -> None:
        if request == ("DELETE", "x"):
            tries.append(request)
            raise web.HTTPGatewayTimeout()

    def play() -> None:
        with pytest.raises(Unavailable, match="504"):
            remove(place := node("s1"))
        for call in (remove, partial(put, data=b"new"), partial(Bucket.discard, draft=DRAFT)):
            with pytest.raises(PathClosed, match="may still be on its way"):
                call(place)
        monkeypatch.setattr(place._store, "now", lambda: time.time() + 2 * leases.LIFE_S)
        place.discard(DRAFT)

    monkeypatch.setattr(leases, "LIFE_S", 3_600)
    bucket.objects, bucket.before = {"x": b"old"}, before
    async with bucket.up():
        await asyncio.to_thread(play)
    assert len(tries) == 1 and bucket.objects == {"x": b"old"}


async def test_an_order_that_the_leader_has_stopped_removes_nothing(rig, bucket):
    bucket.objects, heir = {"x": b"old"}, await parcel(rig, 2, {"y": b"2"})
    heir.superseded, tokens = [version(1, {"x": b"old"})], []

    def order(token: int) -> m.DeliverOutputs:
        tokens.append(token)
        return m.DeliverOutputs(token, URL, [heir], True, True)

    arrived, go = hold(bucket, "GET", "x")
    async with bucket.up():
        slow = asyncio.create_task(rig.ask(order))
        await arrived.wait()
        rig.send(m.LapseOrder(*tokens))
        await rig.barrier()
        go.set()
        assert "lapsed" in (await slow).outage
    assert bucket.objects == {"x": b"old"}


async def test_a_repeated_removal_spares_the_new_files_under_an_earlier_path(rig, bucket):
    heir = await parcel(rig, 2, {"same": b"1"})
    heir.superseded = [version(1, {"same": b"1", "old": b"1"}, "was/{file}")]
    heir.leaving, heir.kept = True, [version(2, {"same": b"1"}, "was/{file}")]
    bucket.objects = {"was/same": b"1", "was/old": b"1"}
    async with bucket.up():
        assert (await replace(rig, URL, heir)).delivered == [2]
    assert bucket.objects == {"was/same": b"1"}


def set_the_nodes_clock(monkeypatch, ahead_s: float) -> None:
    def now() -> float:
        return time.time() + ahead_s

    monkeypatch.setattr(s3, "time", SimpleNamespace(time=now))
    monkeypatch.setattr(
        "botocore.auth.get_current_datetime", lambda: datetime.fromtimestamp(now(), UTC)
    )


def is_closed(place: Bucket) -> bool:
    try:
        put(place, b"new")
    except PathClosed:
        return True
    return False


@pytest.mark.parametrize("ahead_s", [-600, 600], ids=["behind", "ahead"])
def test_a_removal_and_its_lease_last_by_the_stores_clock(server, monkeypatch, ahead_s):
    """The remover's clock is behind, by more than a removal lasts. The writer's is either."""
    late, other, closed = node("s1"), node("s2"), []

    def meanwhile() -> None:
        set_the_nodes_clock(monkeypatch, ahead_s)
        closed.append(is_closed(other))
        set_the_nodes_clock(monkeypatch, -600)

    put(other, b"old")
    monkeypatch.setattr(leases, "LIFE_S", 300)
    set_the_nodes_clock(monkeypatch, -600)
    overtake(monkeypatch, lambda method, _: method == "DELETE", meanwhile)
    remove(late)
    assert closed == [True] and server.objects() == {}


@pytest.mark.parametrize("region", ["", "eu-west-2"])
def test_a_removal_is_signed_for_the_buckets_region(tmp_path, monkeypatch, region):
    server = s3_servers.Server("minio", tmp_path, "eu-central-1")
    for name, value in s3_servers.environment(server.port).items():
        monkeypatch.setenv(name, value)
    monkeypatch.delenv("AWS_REGION")
    if region:
        monkeypatch.setenv("AWS_REGION", region)
    with server.up():
        put(place := node("s1"), b"old")
        remove(place)
        assert server.objects() == {}


@pytest.mark.parametrize("region", ["us-east-1", "eu-west-2", "eu-central-2"])
def test_at_aws_a_removal_goes_to_the_buckets_regional_host(monkeypatch, region):
    host, sent = "results.s3.eu-central-2.amazonaws.com", []

    def answer(_, request):
        sent.append(request.url)
        done = 204 if request.method == "DELETE" else 200
        status = done if urlsplit(request.url).netloc == host else 301
        body = HTTPResponse(io.BytesIO(), preload_content=False)
        return AWSResponse(request.url, status, {"x-amz-bucket-region": "eu-central-2"}, body)

    monkeypatch.setattr(URLLib3Session, "send", answer)
    for name, value in (s3_servers.environment(0) | {"AWS_REGION": region}).items():
        monkeypatch.setenv(name, value)
    monkeypatch.delenv("AWS_ENDPOINT_URL")
    (store := s3.store(URL)).put("x", b"old", None)
    assert store.sign_delete("x", "tag", 60).send()
    assert "/eu-central-2/s3/aws4_request" in unquote(sent[-1])


def test_an_error_does_not_quote_a_signed_url(server, monkeypatch):
    def cut(_, request):
        raise ConnectionClosedError(request=request, endpoint_url=request.url)

    signed = s3.store(URL).sign_delete("x", "tag", 60)
    monkeypatch.setattr(URLLib3Session, "send", cut)
    with pytest.raises(Unavailable, match="Connection was closed") as raised:
        signed.send()
    assert str(raised.value).endswith('/results/x".')


@pytest.mark.parametrize(
    ("earlier", "needs_the_right"),
    [([b"1", b"2"], True), ([b"1"], False), ([b"2", b"1"], False), ([b"2", b"3"], False)],
)
async def test_only_a_roll_back_waits_for_the_right_to_list_uploads(
    rig, bucket, monkeypatch, earlier, needs_the_right
):
    def deny(*_: object) -> None:
        raise PathClosed("the store answers 403")

    bucket.objects, heir = {"x": earlier[-1]}, await parcel(rig, 9, {"x": b"1"})
    heir.superseded = [version(n, {"x": data}) for n, data in enumerate(earlier, 1)]
    monkeypatch.setattr(s3.S3, "abort_all", deny)
    async with bucket.up():
        answer = await replace(rig, URL, heir)
        assert answer.delivered == ([] if needs_the_right else [9])
        assert ("ListBucketMultipartUploads" in answer.outage) == needs_the_right
        monkeypatch.setattr(s3.S3, "abort_all", lambda *_: None)
        assert (await replace(rig, URL, heir)).delivered == [9]
    assert bucket.objects == {"x": b"1"}


OPEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/late-removal.md")


@pytest.mark.parametrize(
    ("url", "path"), [(URL, "deep/x"), pytest.param(f"{URL}/deep", "x", marks=OPEN)]
)
def test_a_removal_on_its_way_closes_its_key_under_any_url(server, monkeypatch, url, path):
    late, other, closed = node("s1"), Bucket(s3.store(url), "s2"), []

    def meanwhile() -> None:
        try:
            other.add(changed(write_of(b"old"), draft=Draft(path, 3, "s2"), contested=True), None)
        except PathClosed:
            closed.append(path)

    server.client.put_object(Bucket=s3_servers.BUCKET, Key="deep/x", Body=b"old")
    monkeypatch.setattr(leases, "LIFE_S", 3_600)
    overtake(monkeypatch, lambda method, _: method == "DELETE", meanwhile)
    late.remove(Draft("deep/x", 2, "s1"), late.find("deep/x"), lambda: None)
    assert closed


@pytest.mark.parametrize("stalls", [False, pytest.param(True, marks=OPEN)])
def test_the_late_end_of_one_lease_leaves_the_next(server, monkeypatch, stalls):
    late, other, closed, ends = node("s1"), node("s2"), [], []

    def meanwhile() -> None:
        for end in ends:
            end()
        closed.append(is_closed(other))

    put(other, b"first")
    monkeypatch.setattr(leases, "LIFE_S", 3_600)
    with monkeypatch.context() as stall:
        if stalls:
            release = leases._release

            def later(lease: bytes, request: leases.SignedDelete) -> None:
                release(lease, request._replace(send=lambda: ends.append(request.send)))

            stall.setattr(leases, "_release", later)
        remove(late)
    put(late, b"old")
    overtake(monkeypatch, lambda method, _: method == "DELETE", meanwhile)
    remove(late)
    assert closed == [True]


@OPEN
def test_a_late_removal_spares_a_file_of_another_program(server, monkeypatch):
    write = partial(server.client.put_object, Bucket=s3_servers.BUCKET, Key="x", Body=b"theirs")
    put(late := node("s1"), b"old")
    monkeypatch.setattr(leases, "LIFE_S", 3_600)
    overtake(monkeypatch, lambda method, _: method == "DELETE", write)
    remove(late)
    assert server.objects() == {"x": b"theirs"}


NO_LISTING = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/roll-back-without-listing.md"
)


@pytest.mark.parametrize(
    "refusal", [PathClosed, pytest.param(Unsupported, marks=NO_LISTING)], ids=["403", "501"]
)
def test_a_roll_back_that_counts_as_delivered_outlasts_a_late_replacement(
    server, monkeypatch, refusal
):
    late, other, delivered = node("s1"), node("s2"), []

    def refuse(*_: object) -> None:
        raise refusal("the store lists no uploads")

    def meanwhile() -> None:
        put(other, b"new")
        write = changed(write_of(b"old"), inherited=True, rolls_back=True)
        with contextlib.suppress(Unavailable):
            delivered.append(other.add(write, other.find("x")))

    put(other, b"first")  # so that the next is an upload in parts, and has such a tag
    put(other, b"old")
    monkeypatch.setattr(s3.S3, "abort_all", refuse)
    held = overtake(monkeypatch, lambda how, ask: how == "POST" and "uploadId" in ask, meanwhile)
    with contextlib.suppress(Unavailable):
        late.add(changed(write_of(b"new"), inherited=True), late.find("x"))
    assert "overtaken" in held
    assert not any(delivered) or server.objects() == {"x": b"old"}


@OPEN
def test_a_later_write_clears_away_the_lease_of_a_node_that_is_gone(server, monkeypatch):
    put(gone := node("s1"), b"old")
    monkeypatch.setattr(leases, "_release", lambda *_: None)
    remove(gone)
    monkeypatch.setattr(s3._Signing, "now", lambda _: time.time() + 3_600)
    put(node("s2"), b"new")
    assert server.objects() == {"x": b"new"}


@pytest.mark.parametrize(
    ("signs", "overtaken", "path"),
    [
        (True, True, "x"),
        (True, False, "x"),
        (False, False, "x"),
        (True, False, "x y"),
        pytest.param(False, True, "x", marks=OPEN),
        pytest.param(True, True, "x y", marks=OPEN),
    ],
)
async def test_on_azure_a_removal_takes_only_the_blob_that_was_seen(
    monkeypatch, signs, overtaken, path
):
    blobs = Blobs()
    for name, value in blobs.environment.items():
        monkeypatch.setenv(name, value)
    if not signs:
        monkeypatch.delenv("AZURE_STORAGE_ACCOUNT_KEY")
        monkeypatch.setenv("AZURE_STORAGE_SAS_KEY", "sv=1&sig=made-up")

    async def before(*request: str) -> None:
        if overtaken and request == ("DELETE", path):
            blobs.write(path, b"new")

    def play() -> None:
        place = Bucket(Azure("az://results"), "s1")
        place.remove(Draft(path, 2, "s1"), place.find(path), lambda: None)

    blobs.objects, blobs.before = {path: b"old"}, before
    async with blobs.up():
        await asyncio.to_thread(play)
    assert blobs.objects == ({path: b"new"} if overtaken else {})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it passes for a roll-back")
async def test_a_first_delivery_needs_no_right_to_list_uploads(rig, bucket, monkeypatch):
    def deny(*_: object) -> None:
        raise PathClosed("the store answers 403")

    heir = await parcel(rig, 9, {"x": b"1"})
    heir.superseded = [version(1, {"x": b"1"}), version(2, {"x": b"2"})]
    monkeypatch.setattr(s3.S3, "abort_all", deny)
    async with bucket.up():
        answer = await replace(rig, URL, heir)
    assert answer.delivered == [9], answer.outage
