"""`inventory scan`, against real servers and folders. Each back end's main job scans too."""

import contextlib
import gzip
import os
import shutil
import socket
import subprocess

import polars as pl
import pytest
from aiohttp import web

from carousel.client import AsyncClient, scanning
from carousel.common.backoff import Backoff
from carousel.config import CommandsConfig, RestConfig, S3Config, XrootdConfig
from carousel.errors import BadInput, Unavailable
from carousel.net.ports import free_port
from carousel.tape import scan
from carousel.tape.gateway.adapter import Entry
from tests.support import s3_servers
from tests.support.clusters import GZIP, Shell, write_files
from tests.support.sites import eventually, make_site
from tests.support.xrootd_server import grid, needs_xrootd  # noqa: F401

ODD = ["a b+c&d=e%41#.dat", "-é'\"$(x)*<i>.dat", "odd %41 é&/x;y", " edge ", "why?"]
SIZES = {name: n for n, name in enumerate(["empty", "run9/a", "run9/deep/er/b", *ODD])}
FIRST_S = 1_700_000_000


def fill(folder):
    for name, size in SIZES.items():
        (path := folder / name).parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(bytes(size))
        os.utime(path, (FIRST_S + size,) * 2)
    (folder / "nothing").mkdir()


async def scanned(folder, kind, where, **keys):
    """Return the outcome and the listing of a scan, for which no cluster runs."""
    shutil.rmtree(folder / "cluster", ignore_errors=True)
    site = make_site(folder / "cluster", tape=kind(staged_bytes=1, **keys))
    async with AsyncClient(site) as client:
        done = await client.scan_inventory(where, to=folder / "found.parquet")
    return done, pl.read_parquet(folder / "found.parquet")


def assert_whole(done, rows, prefix="/raw/", timed=True, but=()):
    assert (list(done.skipped), done.unlisted_folders) == ([prefix + it for it in but], 0)
    wanted = sorted((prefix + k, v) for k, v in SIZES.items() if k not in but)
    assert sorted(rows["file", "size"].rows()) == wanted
    assert not timed or (rows["modified"] == rows["size"] + FIRST_S).all()


@needs_xrootd
@pytest.mark.parametrize(("key", "name"), [("token_file", "token"), ("certificate_file", "proxy")])
async def test_xrootd_is_listed_with_the_credentials_of_the_gateway(tmp_path, grid, key, name):  # noqa: F811
    fill(grid.out / "raw")
    grid.renew_proxy()
    with grid.server() as port:
        keys = {"url": f"davs://localhost:{port}/out", "server": f"roots://localhost:{port}"}
        keys["authorities"], url = str(grid.folder / "ca.pem"), f"root://localhost:{port}//out/raw"
        with pytest.raises(BadInput, match=r"403.*check the token"):
            await scanned(tmp_path, XrootdConfig, url, **keys)
        keys[key] = str(grid.folder / name)
        assert_whole(*await scanned(tmp_path, XrootdConfig, url, **keys), but=["why?"])
        with pytest.raises(BadInput, match="404"):
            await scanned(tmp_path, XrootdConfig, f"{url}/absent", **keys)


@pytest.mark.skipif(not shutil.which("rclone"), reason="rclone is not installed")
async def test_the_webdav_of_rclone_is_listed(tmp_path):
    def listens():
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port)):
            return True

    fill(tmp_path / "data/helix/raw")
    url = f"dav://127.0.0.1:{(port := free_port())}/helix"
    words = ["rclone", "serve", "webdav", "data", "--addr", f"127.0.0.1:{port}", "--config", ""]
    with subprocess.Popen(words, cwd=tmp_path, stderr=subprocess.DEVNULL) as server:
        try:
            eventually(listens)
            assert_whole(*await scanned(tmp_path, RestConfig, f"{url}/raw/", url=url))
        finally:
            server.kill()


@pytest.mark.parametrize("program", ["minio", "moto_server"])
async def test_a_bucket_is_listed(tmp_path, monkeypatch, program):
    server, url = s3_servers.Server(program, tmp_path), f"s3://{s3_servers.BUCKET}/helix"
    for name, value in s3_servers.environment(server.port).items():
        monkeypatch.setenv(name, value)
    with server.up():
        objects = {f"raw/{k}": v for k, v in SIZES.items()} | {"raw/marker/": 0, "raw2/x": 1}
        for key, size in objects.items():
            server.client.put_object(Bucket=s3_servers.BUCKET, Key=f"helix/{key}", Body=bytes(size))
        keys = {"url": url, "endpoint": os.environ["AWS_ENDPOINT_URL"]}
        assert_whole(*await scanned(tmp_path, S3Config, f"{url}/raw", **keys), timed=False)
        with pytest.raises(BadInput, match="has no objects"):
            await scanned(tmp_path, S3Config, f"{url}/rwa", **keys)


async def test_a_folder_is_listed_without_the_cluster_or_what_cannot_be_read(tmp_path):
    fill(tmp_path)
    done, rows = await scanned(tmp_path, CommandsConfig, tmp_path, root=str(tmp_path))
    assert_whole(done, rows, "/")
    assert {"run9", "run9/deep/er", tmp_path.name} < set(rows["dataset"])
    os.mkfifo((odd := tmp_path / "nothing") / "pipe")
    for name in ("a", "two\nlines", os.fsdecode(b"\xff")):
        (odd / name).touch()
    for name, target in {"in": "a", "out": "../empty", "loop": ".", "broken": "gone"}.items():
        (odd / name).symlink_to(target)
    done, rows = await scanned(tmp_path, CommandsConfig, odd, root=str(odd))
    assert sorted(rows["file"]) == ["/a"]
    assert (done.skipped_count, done.unlisted_folders) == (7, 0)
    with pytest.raises(BadInput, match=r"is in no library.*Scan .*, or a folder inside"):
        await scanned(tmp_path, CommandsConfig, tmp_path, root=str(odd))


def multistatus(folder, names):
    """Answer as dCache does, with full URLs and its own property for checksums."""
    file = "<d:getcontentlength>5</d:getcontentlength><c:Checksums>md5=YQ==,adler32=0000000a"
    kinds = f"{file}</c:Checksums>", "<d:resourcetype><d:collection/></d:resourcetype>"
    rows = (
        f"<d:response><d:href>https://door{folder}{name}</d:href><d:propstat><d:prop>"
        f"{kinds[(folder + name).endswith('/')]}</d:prop></d:propstat></d:response>"
        for name in ["", *names]
    )
    spaces = 'xmlns:d="DAV:" xmlns:c="http://www.dcache.org/2013/webdav"'
    return f"<d:multistatus {spaces}>{''.join(rows)}</d:multistatus>"


async def test_a_folder_that_fails_is_tried_again_or_named(tmp_path, monkeypatch):
    answers = {
        "/": [(207, multistatus("/", ["a", "cut/", "busy/", "closed/"]))],
        "/cut/": [(207, multistatus("/cut/", "b")[:-9]), (207, multistatus("/cut/", "bc"))],
        "/busy/": [(503, ""), (429, ""), (207, multistatus("/busy/", "d"))],
        "/closed/": [(403, "")],
        "/login/": [(207, "<html></html>")] * scan.FIRST_TRIES,
    }

    async def answer(request):
        status, text = answers[request.path].pop(0)
        return web.Response(status=status, text=text)

    monkeypatch.setattr(scan, "PAUSES", Backoff(0, 0))
    await (runner := web.ServerRunner(web.Server(answer))).setup()
    try:
        await web.TCPSite(runner, "127.0.0.1", port := free_port()).start()
        done, rows = await scanned(tmp_path, RestConfig, url := f"dav://127.0.0.1:{port}", url=url)
        with pytest.raises(Unavailable, match="not WebDAV's"):
            await scanned(tmp_path, RestConfig, f"{url}/login", url=url)
    finally:
        await runner.cleanup()
    assert set(rows["file"]) == {"/a", "/cut/b", "/cut/c", "/busy/d"}
    assert set(rows["adler32"]) == {10}
    assert (list(done.skipped), done.unlisted_folders) == (["/closed/"], 1)


@pytest.mark.parametrize("times", [1, 500])
def test_a_large_scan_comes_in_bounded_parts_with_the_oldest_first(tmp_path, monkeypatch, times):
    for name, files in {"RUN_FILES": 64, "PART_FILES": 256, "SAMPLES_PER_RUN": 16}.items():
        monkeypatch.setattr(scanning, name, files)
    haul = scanning.Haul(tmp_path, pl.lit(""))
    for n in range(1_000):
        haul.add([Entry(f"/{n}", n, n * 7_919 % times)])
    parts = list(haul.parts())
    assert sorted(pl.concat(parts)["size"]) == list(range(1_000))
    assert max(map(len, parts)) < 320
    bounds = [it for part in parts for it in (part["modified"].min(), part["modified"].max())]
    assert bounds == sorted(bounds)


def test_a_plain_folder_goes_from_a_scan_to_outputs_and_grows(tmp_path):
    carousel, contents = Shell(tmp_path), write_files(tmp_path / "raw", 30, 200_000)
    carousel.init("--cap", "600kB", "--archive", "raw", "--coordinators", 1)
    with carousel.cluster():
        assert "30 files listed; 30 added" in carousel("inventory", "scan", "raw")
        campaign = carousel.campaign("all", GZIP, {"datasets": ["raw"], "open": True})
        assert "on unknown cartridges" in (plan := carousel("plan", campaign))
        assert "were written together" in plan
        carousel("submit", campaign)
        for name in ("f000.dat", "new"):
            (tmp_path / "raw" / name).write_bytes(contents.setdefault(name, b"") + b"more")
            contents[name] += b"more"
        said = carousel("inventory", "scan", "raw")
        assert "31 files listed; 1 added" in said and "1 known file, such as /f000.dat" in said
        carousel("inventory", "correct", "cluster/differing.parquet", "--yes")
        carousel("cancel", "all", "--yes")
        carousel("submit", carousel.campaign("again", GZIP, {"files": ["*"]}))
        carousel("wait", "again")
        carousel("outputs", "again", "--fetch", "got", "--path", "{input_dir}/{file}")
        assert " a mount " not in carousel("status")
        carousel("inventory", "list", "--by", "file", "--to", "back.csv")
        said = carousel("inventory", "correct", "back.csv", "--yes", status=2)
        assert f"nothing was corrected: no checksum shows new content for {len(contents)}" in said
    got = {it.stem: gzip.decompress(it.read_bytes()) for it in tmp_path.glob("got/*.gz")}
    assert got == contents == {it.name: it.read_bytes() for it in tmp_path.glob("raw/*")}


def test_a_file_of_a_library_that_has_left_the_settings_gains_its_copy_in_main(tmp_path):
    carousel, settings = Shell(tmp_path), tmp_path / "cluster/cluster.toml"
    write_files(tmp_path / "raw", 3, 100)
    mirror = shutil.copytree(tmp_path / "raw", tmp_path / "mirror")
    carousel.init("--cap", "600kB", "--archive", "raw", "--coordinators", 1)
    east = f'\n[library.east]\nkind = "commands"\nroot = "{mirror}"\nstaged_bytes = 9999\n'
    settings.write_text((alone := settings.read_text()) + east)
    with carousel.cluster():
        carousel("inventory", "scan", mirror)
    settings.write_text(alone)
    with carousel.cluster():
        assert "3 got a second copy" in carousel("inventory", "scan", "raw", "--second-copies")
