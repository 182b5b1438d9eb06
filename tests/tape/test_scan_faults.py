"""A scan finds each file once, and passes for whole only if the site has told of everything."""

import contextlib
import errno
import itertools
import os
import threading

import polars as pl
import pytest
from aiohttp import web
from msgspec.structs import replace

from carousel.client import AsyncClient
from carousel.common.backoff import Backoff
from carousel.config import CommandsConfig, RestConfig, S3Config
from carousel.net.ports import free_port
from carousel.site import init
from carousel.tape import scan
from carousel.tape.sites import folders
from tests.support import s3_servers
from tests.support.sites import make_site

FOLDER = "<propstat><prop><resourcetype><collection/></resourcetype></prop></propstat>"
FILE = "<propstat><prop><getcontentlength>5</getcontentlength></prop></propstat>"


@pytest.fixture(autouse=True)
def no_pauses(monkeypatch):
    monkeypatch.setattr(scan, "PAUSES", Backoff(0, 0))


async def scanned(folder, tape, where):
    async with AsyncClient(make_site(folder / "cluster", tape=tape)) as client:
        done = await client.scan_inventory(where, to=folder / "found.parquet")
    return done, sorted(set(pl.read_parquet(folder / "found.parquet")["file"]))


@contextlib.asynccontextmanager
async def serving(answer):
    await (runner := web.ServerRunner(web.Server(answer))).setup()
    try:
        await web.TCPSite(runner, "127.0.0.1", port := free_port()).start()
        yield port
    finally:
        await runner.cleanup()


async def of_webdav(folder, members):
    """Scan a site whose answer for a path has the `members` of that."""

    async def answer(request):
        rows = members(request.path).items()
        text = "".join(f"<response><href>{request.path}{k}</href>{v}</response>" for k, v in rows)
        return web.Response(
            status=207 if rows else 404, text=f'<multistatus xmlns="DAV:">{text}</multistatus>'
        )

    async with serving(answer) as port:
        url = f"dav://127.0.0.1:{port}"
        return await scanned(folder, RestConfig(url=url, staged_bytes=1), url)


@pytest.mark.parametrize("form", ["{}", "<propstat><prop><getcontentlength/></prop>{}</propstat>"])
@pytest.mark.parametrize(
    ("status", "times", "whole"), [(503, 3, True), (503, scan.TRIES, False), (403, 1, False)]
)
async def test_a_member_with_an_error_is_tried_again_or_counted(
    tmp_path, form, status, times, whole
):
    errors = iter([form.format(f"<status>HTTP/1.1 {status} No</status>")] * times)

    def members(path):
        return {"": FOLDER, "a": FILE} | ({"run/": next(errors, FOLDER)} if path == "/" else {})

    done, names = await of_webdav(tmp_path, members)
    assert names == ["/a", "/run/a"][: 1 + whole]
    assert (done.listed, done.unlisted_folders) == (len(names), not whole)


async def test_a_name_that_the_site_cuts_at_its_question_mark_is_skipped(tmp_path):
    site = {
        "": {"": FOLDER, "q/": FOLDER, "q?x/": FOLDER, "f": FILE, "f?x": FILE, "why?": FILE},
        "/q": {"": FOLDER, "a": FILE},
        "/f": {"": FILE},
    }
    done, names = await of_webdav(tmp_path, lambda it: site.get(it.split("?")[0].rstrip("/"), {}))
    assert names == ["/f", "/q/a"]
    assert sorted(done.skipped) == ["/f?x", "/q?x", "/why?"]


async def test_a_busy_site_is_not_asked_about_each_question_mark(tmp_path):
    files, calls = {f"{n}?": FILE for n in range(9)}, itertools.count(1)

    def members(path):
        if (call := next(calls)) in (2, 4) or call % 8 == 0:
            raise web.HTTPTooManyRequests
        return {"": FOLDER} | files if path == "/" else {"": FILE} if path[1:] in files else {}

    done, names = await of_webdav(tmp_path, members)
    assert (names, done.unlisted_folders) == ([f"/{name}" for name in files], 0)


async def test_a_name_that_the_site_finds_in_neither_spelling_is_not_guessed(tmp_path):
    site = {"/": {"": FOLDER, "a": FILE, "r%20s": FILE}}
    done, names = await of_webdav(tmp_path, lambda path: site.get(path, {}))
    assert (names, list(done.skipped), done.unlisted_folders) == (["/a"], ["/r%20s"], 1)


async def test_empty_folders_are_counted(tmp_path):
    site = {"/": {"": FOLDER, "a": FILE, "run/": FOLDER}, "/run/": {"": FOLDER}}
    assert "1 empty folder" in (await of_webdav(tmp_path, site.get))[0].message


async def of_folder(folder):
    tape = CommandsConfig(root=str(folder / "raw"), staged_bytes=1)
    return await scanned(folder, tape, folder / "raw")


class DeadMount:
    name = "run"

    def stat(self, follow_symlinks=True):
        raise OSError(errno.ESTALE, os.strerror(errno.ESTALE))


@pytest.mark.parametrize("call", ["stat", "scandir"])
@pytest.mark.parametrize("times", [3, scan.TRIES])
async def test_a_dead_mount_is_tried_again_or_counted(tmp_path, monkeypatch, call, times):
    (tmp_path / "raw/run").mkdir(parents=True)
    for name in ("raw/a", "raw/run/b"):
        (tmp_path / name).touch()
    fails = iter([True] * times)

    class System:
        @staticmethod
        @contextlib.contextmanager
        def scandir(path):
            if call == "scandir" and path.endswith("run/") and next(fails, False):
                DeadMount().stat()
            with os.scandir(path) as found:
                is_dead = call == "stat" and next(fails, False)
                yield (DeadMount() if is_dead and it.name == "run" else it for it in found)

    monkeypatch.setattr(folders, "os", System)
    done, names = await of_folder(tmp_path)
    whole = times < scan.TRIES
    assert names == ["/a", "/run/b"][: 1 + whole]
    assert (done.listed, done.unlisted_folders) == (len(names), not whole)


async def test_a_snapshot_or_a_link_is_no_further_file(tmp_path):
    for name in ("run/a", ".snapshot/daily/run/a", "run/.zfs/snapshot/x/a", ".hidden/b"):
        (path := tmp_path / "raw" / name).parent.mkdir(parents=True, exist_ok=True)
        path.touch()
    (tmp_path / "raw/run/latest").symlink_to("a")
    done, names = await of_folder(tmp_path)
    assert names == ["/.hidden/b", "/run/a"]
    assert sorted(done.skipped) == ["/.snapshot/", "/run/.zfs/", "/run/latest"]


async def of_bucket(folder, monkeypatch, token, fails=lambda page: False, key="k{}".format):
    """Scan a store of 12 pages with one object each, which names a next page by `token`."""

    async def answer(request):
        if fails(page := int(request.query.get("continuation-token", 0))):
            return web.Response(status=501, text="<Error><Code>Trouble</Code></Error>")
        text = f"<IsTruncated>{str(page < 11).lower()}</IsTruncated>"
        if page < 11 and token:
            text += f"<NextContinuationToken>{token(page)}</NextContinuationToken>"
        text += f"<Contents><Key>{key(page)}</Key><Size>1</Size>"
        text += "<LastModified>2019-05-01T10:00:00Z</LastModified></Contents>"
        return web.Response(text=f"<ListBucketResult>{text}</ListBucketResult>")

    async with serving(answer) as port:
        for name, value in s3_servers.environment(port).items():
            monkeypatch.setenv(name, value)
        tape = S3Config(url="s3://vault", endpoint=f"http://127.0.0.1:{port}", staged_bytes=1)
        return await scanned(folder, tape, "s3://vault")


@pytest.mark.parametrize("token", [None, lambda page: 1])
async def test_a_bucket_that_names_no_next_page_is_not_whole(tmp_path, monkeypatch, token):
    done, _ = await of_bucket(tmp_path, monkeypatch, token)
    assert done.unlisted_folders == 1 and "has not ended" in done.skipped["/"]


async def test_a_bucket_goes_on_from_the_page_that_failed(tmp_path, monkeypatch):
    asked = []

    def fails(page):
        asked.append(page)
        return page > 0 and asked.count(page) == 1

    done, names = await of_bucket(tmp_path, monkeypatch, lambda page: page + 1, fails)
    assert (done.listed, len(names), done.unlisted_folders) == (12, 12, 0)


async def test_a_snapshot_in_a_bucket_is_no_further_file(tmp_path, monkeypatch):
    def key(page):
        return f"run/.snapshot/{page}/a" if page else "run/a"

    done, names = await of_bucket(tmp_path, monkeypatch, lambda page: page + 1, key=key)
    assert names == ["/run/a"] and "snapshots" in done.skipped["/run/.snapshot/1/a"]


def test_a_library_whose_mount_hangs_stops_no_scan_of_another(tmp_path, monkeypatch):
    def realpath(path, **how):
        if str(path) == east.root:
            gave_up.append(not back.wait(20))
        return usual(path, **how)

    main, east = (CommandsConfig(root=f"{tmp_path}/{it}", staged_bytes=1) for it in "ab")
    (tmp_path / "a").symlink_to("real")
    site = make_site(tmp_path / "cluster", tape=main)
    site = init.save(site.folder, replace(site.cluster, library={"east": east}))
    usual, back, gave_up = os.path.realpath, threading.Event(), []
    monkeypatch.setattr(os.path, "realpath", realpath)
    start = scan.start_of(site, f"{tmp_path}/real/raw")
    assert (start.library, start.folder, gave_up) == ("main", "/raw/", [])
    back.set()


async def test_a_site_may_echo_a_name_in_the_askers_own_spelling(tmp_path):
    site = {"/": {"": FOLDER, "12%3A00": FILE}, "/12:00": {"": FILE}}
    assert (await of_webdav(tmp_path, lambda path: site.get(path, {})))[1] == ["/12:00"]
