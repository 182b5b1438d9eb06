"""Delivery from a real cluster to real S3 servers."""

import contextlib
import random
from collections.abc import Iterator

import pytest

from carousel.client import Client
from tests.support import s3_servers
from tests.support.clusters import Shell
from tests.support.s3_servers import Server, Valve
from tests.support.sites import eventually, without_witnesses

PATIENCE_S = 120
COPY = ["cp", "{input}", "{output}/{input_name}"]
RAW = {"datasets": ["raw"]}
LARGE = {"large.dat": random.Random(1).randbytes(40 << 20)}
ODD = {"x y#1%41é+&.dat": b"odd", "plain.dat": b"plain"}


@contextlib.contextmanager
def cluster(tmp_path, monkeypatch, port: int, contents: dict[str, bytes]) -> Iterator[Shell]:
    for name, value in s3_servers.environment(port).items():
        monkeypatch.setenv(name, value)
    (tmp_path / "raw").mkdir()
    for name, data in contents.items():
        (tmp_path / "raw" / name).write_bytes(data)
    shell = Shell(tmp_path)
    shell.init("--time-scale", 5_000, "--coordinators", 1, "--cap", "300MB")
    without_witnesses(shell.site)  # commands must be answered while two of three nodes are dead
    with shell.cluster() as shell.local, Client(shell.site) as shell.client:
        shell.client.add_inventory(tmp_path / shell.json("library", "ingest", "raw")["inventory"])
        yield shell


def submit(carousel: Shell, url: str, path: str) -> None:
    carousel("submit", carousel.campaign("copy", COPY, RAW, destination={"url": url, "path": path}))


def alarms(carousel: Shell) -> str:
    return "\n".join(carousel.client.status().alarms)


def test_a_wrong_bucket_is_named_and_put_right_at_a_plain_http_endpoint(tmp_path, monkeypatch):
    server = Server("minio", tmp_path / "minio")
    with server.up(), cluster(tmp_path, monkeypatch, server.port, ODD | LARGE) as carousel:
        submit(carousel, "s3://reslts", "{file}")
        eventually(lambda: "NoSuchBucket" in alarms(carousel), PATIENCE_S)
        carousel("amend", "copy", "--destination", "s3://results/run 1")
        carousel("wait", "copy")
        assert server.objects() == {f"run 1/{name}": data for name, data in (ODD | LARGE).items()}
        assert not alarms(carousel)


def test_a_server_that_ignores_conditions_and_ranges_works_or_is_named(tmp_path, monkeypatch):
    server = Server("rclone", tmp_path / "rclone")
    with server.up(), cluster(tmp_path, monkeypatch, server.port, ODD | LARGE) as carousel:
        submit(carousel, "s3://results", "{file}")
        eventually(lambda: "ignores If-None-Match" in alarms(carousel), PATIENCE_S)
        carousel("amend", "copy", "--destination-path", "{campaign}/{task}/{file}")
        carousel("wait", "copy")
        assert {key.split("/")[-1]: data for key, data in server.objects().items()} == ODD | LARGE


@pytest.mark.parametrize("victim", ["server", "nodes", "nodes for good"])
def test_an_interrupted_upload_leaves_nothing_behind(tmp_path, monkeypatch, victim):
    server = Server("minio", tmp_path / "minio")
    with (
        contextlib.ExitStack() as serving,
        contextlib.closing(Valve(server.port, 20 << 20)) as valve,
        cluster(tmp_path, monkeypatch, valve.port, LARGE) as carousel,
    ):
        serving.enter_context(server.up())
        submit(carousel, "s3://results", "{file}")
        assert valve.stuck.wait(PATIENCE_S) and server.uploads("large.dat") == 1
        if victim == "server":
            serving.close()
            valve.opened.set()
            eventually(lambda: "deliveries of copy" in alarms(carousel), PATIENCE_S)
            serving.enter_context(server.up())
        else:
            for name in carousel.client.manifest("copy")["nodes"][0].as_py():
                carousel.local.kill(name)
            if victim == "nodes for good":
                carousel("amend", "copy", "--no-destination")
            valve.opened.set()
            carousel.local.start()
        carousel("wait", "copy")
        expected = {} if victim == "nodes for good" else LARGE
        eventually(lambda: not server.uploads("large.dat") and server.objects() == expected, 60)
