"""At a real store that ignores conditions and writes in place, no late write touches a file."""

import asyncio
import contextlib
import threading

import pytest

from carousel.errors import Unavailable
from carousel.storage.destinations.s3 import S3
from tests.support import s3_servers
from tests.support.expected_failures import need
from tests.support.exports import SMALL, arrived, deliver, delivery_item
from tests.support.exports import rig as rig
from tests.support.sites import until

URL, OWN, PLAIN = "s3://results", "{output_id}/{file}", "{campaign}/{task}/{file}"


@pytest.fixture
def server(tmp_path, monkeypatch):
    server = s3_servers.Server("rclone", tmp_path / "rclone")
    for name, value in s3_servers.environment(server.port).items():
        monkeypatch.setenv(name, value)
    with server.up():
        yield server


async def test_a_file_on_its_way_is_not_at_its_path(rig, server, tmp_path, monkeypatch):
    """Or the store would remove that path when the upload breaks, whoever has filled it since."""
    its = await delivery_item(rig, 1, {"a": bytes(6 << 20)}, OWN)
    with contextlib.closing(s3_servers.Valve(server.port, 5 << 20)) as valve:
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{valve.port}")
        delivery = asyncio.create_task(deliver(rig, URL, its))
        await until(valve.stuck.is_set)
        begun = (tmp_path / "rclone/data/results/1-id/a").exists()
        valve.opened.set()
        assert (arrived(await delivery), begun) == ([1], False)


async def test_a_late_write_replaces_nothing(rig, server, monkeypatch):
    held, go = threading.Event(), threading.Event()

    def late(self, name, path, *more, call=S3._call, **named):
        last = name in ("put_object", "complete_multipart_upload")
        if last and path.endswith("/a") and not held.is_set():
            held.set()
            go.wait(30)
        return call(self, name, path, *more, **named)

    monkeypatch.setattr(S3, "_call", late)
    first = asyncio.create_task(
        deliver(rig, URL, await delivery_item(rig, 1, {"a": b"late"}, PLAIN))
    )
    await until(held.is_set)
    assert arrived(await deliver(rig, URL, await delivery_item(rig, 2, {"a": b"good"}, PLAIN))) == [
        2
    ]
    go.set()
    assert not arrived(await first) and server.objects() == {"reco/task/a": b"good"}


async def test_only_an_outputs_own_cut_off_file_is_completed(rig, server):
    others = {"2-id/a": SMALL[1:], "reco/task/a": SMALL[:10]}
    for key, data in (others | {"1-id/a": SMALL[:10], "1-id/b": b""}).items():
        server.client.put_object(Bucket=s3_servers.BUCKET, Key=key, Body=data)
    files = {"a": SMALL, "b": SMALL, "empty": b""}
    delivery_items = [
        await delivery_item(rig, n, files, path) for n, path in enumerate([OWN, OWN, PLAIN], 1)
    ]
    answer = await deliver(rig, URL, *delivery_items)
    assert (arrived(answer), len(answer.refused)) == ([1], 2), answer
    assert server.objects() == others | {f"1-id/{name}": data for name, data in files.items()}


async def test_a_file_that_the_stores_crash_cut_at_a_plain_path_is_completed(
    rig, server, monkeypatch
):
    def crash(_, path, *__):
        server.client.put_object(Bucket=s3_servers.BUCKET, Key=path, Body=SMALL[:10])
        raise Unavailable("the store has died")

    its = await delivery_item(rig, 1, {"a": SMALL}, PLAIN)
    with monkeypatch.context() as patch:
        patch.setattr(S3, "_complete", crash)
        need((await deliver(rig, URL, its)).outage)
    assert arrived(await deliver(rig, URL, its))
