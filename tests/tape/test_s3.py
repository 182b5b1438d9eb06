"""The S3 adapter against MinIO, which keeps objects on a second server, and against moto, which
refuses a read before the restore as AWS does.
"""

import contextlib
import os
import shutil
import subprocess

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from carousel.config import S3Config
from carousel.errors import BadInput, Forbidden, TooFast, Unavailable
from carousel.tape.gateway.adapter import NotDone, Refused
from carousel.tape.gateway.check import check
from carousel.tape.sites.s3 import S3Adapter
from carousel.transfer.wire import SourceBroke
from tests.support import site_jobs
from tests.support.s3_servers import BUCKET, KEY, SECRET, Server
from tests.support.sites import eventually


@pytest.fixture(autouse=True)
def keys(monkeypatch):
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", KEY)
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", SECRET)
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")


def config_for(port, **keys):
    usual = {"url": f"s3://{BUCKET}/helix", "endpoint": f"http://127.0.0.1:{port}"}
    return S3Config(**usual | site_jobs.COSTS | keys)


@contextlib.contextmanager
def archive(program, folder):
    """Gives the server, and a function that archives a file."""
    hot = Server(program, folder / "hot")
    with contextlib.ExitStack() as servers:
        servers.enter_context(hot.up())
        if program == "minio":
            cold = Server(program, folder / "cold")
            servers.enter_context(cold.up())
            add_tier(hot, cold, folder)

        def put(name, body):
            names = {"Bucket": BUCKET, "Key": f"helix{name}"}
            kind = "STANDARD" if program == "minio" else "GLACIER"
            hot.client.put_object(**names, Body=body, StorageClass=kind)
            eventually(lambda: hot.client.head_object(**names).get("StorageClass") or not body)

        yield hot, put


def add_tier(hot, cold, folder):
    if not shutil.which("mc"):
        pytest.skip("mc is not installed")
    env = {"PATH": os.environ["PATH"], "MC_HOST_hot": f"http://{KEY}:{SECRET}@127.0.0.1:{hot.port}"}
    for words in (
        f"tier add minio hot TAPE --endpoint http://127.0.0.1:{cold.port} --bucket {BUCKET} "
        f"--access-key {KEY} --secret-key {SECRET}",
        f"rule add hot/{BUCKET} --transition-days 0 --transition-tier TAPE",
    ):
        subprocess.run(["mc", "--config-dir", folder, "ilm", *words.split()], env=env, check=True)


@pytest.mark.timeout(300)
@pytest.mark.parametrize("program", ["minio", "moto_server"])
def test_the_main_job_outlasts_a_leader_and_a_gateway(tmp_path, program):
    files = site_jobs.made_up()
    with archive(program, tmp_path) as (server, put):
        for name, body in files.items():
            put(name, body)
        shell = site_jobs.connect(tmp_path, config_for(server.port))
        assert "NoSuchKey" in site_jobs.check_the_site(shell, files)
        site_jobs.run_main_job(
            shell, files, put, lambda: site_jobs.scan(shell, f"s3://{BUCKET}/helix")
        )
        for name in filter(files.get, files):
            assert "Restore" in server.client.head_object(Bucket=BUCKET, Key=f"helix{name}")


async def test_only_an_archived_object_waits_for_a_restore(tmp_path):
    with archive("moto_server", tmp_path) as (server, put):
        put("/cold", b"cold")
        server.client.put_object(Bucket=BUCKET, Key="helix/warm", Body=b"warm")
        async with contextlib.aclosing(S3Adapter(config_for(server.port), tmp_path)) as site:
            paths = [site.path_of(name) for name in ("/cold", "/warm", "/absent")]
            news = await site.poll("", paths)
            assert [it.state for it in news.values()] == ["dropped", "on_disk", "failed"]
            with pytest.raises(SourceBroke, match=r"helix/cold answered 403") as failure:
                async with site.download(paths[0], checksum=False):
                    pass
            assert "Signature" not in str(failure.value)
            news = await site.poll(await site.stage(paths), paths)
            assert [it.state for it in news.values()] == ["on_disk", "on_disk", "failed"]


async def test_an_object_is_read_at_a_store_that_has_no_restores(tmp_path):
    server = Server("rclone", tmp_path)
    with server.up():
        server.client.put_object(Bucket=BUCKET, Key="helix/warm", Body=b"warm")
        async with contextlib.aclosing(S3Adapter(config_for(server.port), tmp_path)) as site:
            found = await check(site, "/warm", 0.01, 10, (said := []).append)
    assert (found.bytes, found.error) == (4, None) and "RestoreObject" in said[-1]


async def test_wrong_keys_are_waited_out_and_a_wrong_bucket_is_named(tmp_path, monkeypatch):
    server = Server("minio", tmp_path)
    with server.up():
        site = S3Adapter(config_for(server.port, url="s3://another"), tmp_path)
        async with contextlib.aclosing(site):
            with pytest.raises(Refused, match="NoSuchBucket"):
                await site.connect()
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
        async with contextlib.aclosing(S3Adapter(config_for(server.port), tmp_path)) as site:
            for call in (site.ping(), site.stage(["a"]), site.poll("", ["a"])):
                with pytest.raises(NotDone, match="SignatureDoesNotMatch") as failure:
                    await call
                assert isinstance(failure.value.cause, Forbidden)


@pytest.mark.parametrize(
    ("status", "code", "cause"),
    [
        (503, "SlowDown", TooFast),
        (500, "InternalError", Unavailable),
        (404, "NoSuchBucket", Unavailable),
        *((status, "", Unavailable) for status in (400, 401, 403, 404)),
    ],
)
async def test_a_store_in_trouble_fails_no_file(tmp_path, status, code, cause):
    async def answer(request):
        return web.Response(status=status, text=code and f"<Error><Code>{code}</Code></Error>")

    async with (
        RawTestServer(answer, host="127.0.0.1") as server,
        contextlib.aclosing(S3Adapter(config_for(server.port), tmp_path)) as site,
    ):
        with pytest.raises(NotDone) as failure:
            await site.stage(["a"])
        assert isinstance(failure.value.cause, cause)
        for call in (site.poll("", ["a"]), site.ping()):
            with pytest.raises(NotDone):
                await call


@pytest.mark.parametrize(
    ("keys", "cause"),
    [
        ({"url": "https://127.0.0.1/bucket"}, "s3://BUCKET/PREFIX"),
        ({"endpoint": "http://tape.invalid"}, "must be https"),
        ({"profile": "no-such-profile"}, "no-such-profile"),
    ],
)
async def test_bad_settings_are_explained(tmp_path, keys, cause):
    with pytest.raises(BadInput, match=cause):
        S3Adapter(config_for(1, **keys), tmp_path)


@contextlib.asynccontextmanager
async def stand_in(folder, error_for, restore='ongoing-request="false"'):
    """Give an adapter for a store in eu-west-1, whose objects are restored but for their errors."""

    async def answer(request):
        key = request.path.rpartition("/")[2]
        headers = {"x-amz-bucket-region": "eu-west-1", "x-amz-restore": restore}
        status, code = (404, "NoSuchKey") if len(key) > 30 else error_for(key) or (200, "")
        text = code and f"<Error><Code>{code}</Code></Error>"
        return web.Response(status=status, text=text, headers=headers)

    async with (
        RawTestServer(answer, host="127.0.0.1") as server,
        contextlib.aclosing(S3Adapter(config_for(server.port), folder)) as site,
    ):
        yield site


async def test_a_broken_object_fails_alone(tmp_path):
    async with stand_in(tmp_path, {"bad": (500, "InternalError")}.get) as site:
        with pytest.raises(Refused, match="InternalError"):
            await site.stage(["a", "bad"])
        news = await site.poll("", ["a", "bad"])
    assert [it.state for it in news.values()] == ["on_disk", "failed"]


@pytest.mark.parametrize(
    ("header", "state"),
    [
        ("true", "waiting"),
        ('ongoing-request="true"', "waiting"),
        ('ongoing-request="false"', "dropped"),
        ('ongoing-request="false", expiry-date="Sun, 1 Jan 2040 00:00:00 GMT"', "on_disk"),
    ],
)
async def test_only_a_restore_with_an_end_is_believed_without_a_read(tmp_path, header, state):
    answers = iter([None, (403, "InvalidObjectState")])  # to the HEAD, and to the read
    async with stand_in(tmp_path, lambda _: next(answers), header) as site:
        assert (await site.poll("", ["a"]))["a"].state == state


async def test_a_stage_that_is_slowed_down_goes_on_where_it_was(tmp_path):
    taken, most = [], 3

    def error_for(key):
        return (503, "SlowDown") if len(taken) >= most else taken.append(key)

    async with stand_in(tmp_path, error_for) as site:
        with pytest.raises(NotDone):
            await site.stage(list("abcd"))
        most = 6
        await site.stage(list("abcd"))
    assert set(taken) == set("abcd")


async def test_downloads_are_signed_for_the_buckets_own_region(tmp_path):
    async with stand_in(tmp_path, {}.get) as site:
        await site.connect()
        assert "eu-west-1" in (await site.source("a")).url
