"""A whole cluster behind the gateway, against the answers that real sites give in trouble."""

import asyncio
import base64
import contextlib
import json
import time

import msgspec
import polars as pl
import pytest
from aiohttp import web

from carousel.client import Client
from carousel.config import LibraryConfig, RestConfig
from carousel.eventlog import EventLog
from carousel.net.ports import free_port
from carousel.tape import conditions
from carousel.tape.rest import record, rehearsal, schema, server
from carousel.tape.rest.dialects import DIALECTS
from carousel.tape.rest.site import TapeSite
from tests.support.clusters import Shell
from tests.support.sites import PATIENCE_S, until
from tests.tape.rig import archive, never_serve

COSTS = {"drives": 2, "time_scale": 2_000, "size_scale": 10**6}
POLL_S = 60 / COSTS["time_scale"]
FILES = 12  # on each cartridge


class Scene:
    """`remote` is the site. `refuse` gives the status for a call that it is not to carry out."""

    def __init__(self, shell: Shell, remote: TapeSite, files: pl.DataFrame) -> None:
        self.shell, self.remote, self.files = shell, remote, files
        self.names = files["file"].to_list()
        self.refuse = lambda request: None
        self.staged: list[str] = []
        self.client = None

    async def run(self, *words, status=0):
        return await asyncio.to_thread(self.shell, *words, status=status)

    async def submit(self, files=None):
        (self.files if files is None else files).drop("id").write_csv(self.shell.folder / "i.csv")
        await self.run("inventory", "add", "i.csv")
        command = ["sh", "-c", 'wc -c < "$1"', "sh", "{input}", ">", "size"]
        await self.run("submit", self.shell.campaign("all", command, {"datasets": ["raw"]}))

    async def when(self, condition):
        """The first status for which `condition(campaign, alarms)` holds."""
        deadline = time.monotonic() + 2 * PATIENCE_S
        while True:
            status = await asyncio.to_thread(self.client.status)
            if condition(status.campaigns[0], "\n".join(status.alarms)):
                return status.campaigns[0]
            assert time.monotonic() < deadline, (status.campaigns[0], status.alarms)
            await asyncio.sleep(0.05)

    async def ends_clean(self):
        await self.when(lambda campaign, alarms: campaign.state == "done" and not alarms)
        await self.leaves_nothing()

    async def leaves_nothing(self):
        await until(lambda: not self.remote.pinned() and not self.remote._requests)
        await until(lambda: not record.pins(self.shell.site.data("tape")))

    def never_serve(self, paths):
        return never_serve(self.remote, paths)


@contextlib.asynccontextmanager
async def scene(tmp_path, monkeypatch, dialect="dcache", sizes=None, cartridges=3, up=True):
    shell, port = Shell(tmp_path), free_port()
    await asyncio.to_thread(shell.init, "--coordinators", 1)
    (tmp_path / "token").write_text("opaque")
    url, token = f"http://127.0.0.1:{port}", str(tmp_path / "token")
    pin_s = rehearsal.PIN_WALL_S * COSTS["time_scale"]  # the default would run out in 7 s
    tape = RestConfig(url=url, staged_bytes=10**5, token_file=token, disk_lifetime_s=pin_s, **COSTS)
    cluster = msgspec.to_builtins(msgspec.structs.replace(shell.site.cluster, tape=tape))
    cluster = json.loads(
        json.dumps(cluster), object_hook=lambda t: {k: v for k, v in t.items() if v is not None}
    )
    (tmp_path / "cluster/cluster.toml").write_bytes(msgspec.toml.encode(cluster))
    files = archive(tmp_path / "tape", sizes or [10**9] * FILES, cartridges, COSTS["size_scale"])
    library = LibraryConfig(**COSTS)
    remote = TapeSite(library, tmp_path / "tape", EventLog(None, ""), DIALECTS[dialect], 10**8)
    it, stage, application = Scene(shell, remote, files), remote.stage, server._Front.application
    remote.stage = lambda files: it.staged.extend(f.path for f in files) or stage(files)

    @web.middleware
    async def refusing(request, handler):
        status = it.refuse(request)
        return web.Response(status=status) if status else await handler(request)

    def with_refusals(front):
        app = application(front)
        app.middlewares.append(refusing)
        return app

    monkeypatch.setattr(server._Front, "application", with_refusals)
    async with server.serve(remote, port, None):
        with contextlib.ExitStack() as stack:
            try:
                if up:
                    await asyncio.to_thread(stack.enter_context, shell.cluster())
                    it.client = stack.enter_context(Client(tmp_path / "cluster"))
                yield it
            finally:
                await asyncio.to_thread(stack.close)


def downloads(status, paths=None):
    def refuse(request):
        wanted = request.path in paths if paths else request.path.startswith("/raw")
        return status if request.method == "GET" and wanted else None

    return refuse


async def test_an_empty_input_is_never_made_up(tmp_path, monkeypatch):
    async with scene(tmp_path, monkeypatch, sizes=[10**9, 0], cartridges=1) as it:
        listed = pl.concat([it.files, it.files[1].with_columns(file=pl.lit("/raw/nowhere"))])
        await it.submit(listed.with_columns(size=0, position=pl.int_range(3)).drop("adler32"))
        campaign = await it.when(lambda campaign, _: not campaign.open)
        assert (campaign.committed, campaign.unreadable) == (1, 2)


async def test_files_that_the_site_never_serves_are_named_and_keep_no_drive(tmp_path, monkeypatch):
    async with scene(tmp_path, monkeypatch, cartridges=6) as it:
        stuck = it.names[3 : 5 * FILES : FILES]  # more than there are drives, twice over
        relent = it.never_serve(stuck)
        await it.submit()
        campaign = await it.when(
            lambda campaign, alarms: campaign.open == 5 and all(name in alarms for name in stuck)
        )
        assert campaign.committed == len(it.names) - 5 and "overdue" in campaign.why.message
        assert sorted(it.staged) == sorted(it.names)
        relent()
        await it.ends_clean()


async def test_cartridges_that_the_site_never_mounts_leave_room_for_the_rest(tmp_path, monkeypatch):
    async with scene(tmp_path, monkeypatch, sizes=[5 * 10**9] * FILES, cartridges=5) as it:
        it.never_serve(it.names[: 3 * FILES])  # more than `staged_bytes`
        await it.submit()
        await it.when(lambda campaign, alarms: campaign.committed == 2 * FILES and "over" in alarms)
        await it.run("cancel", "all", "--yes")
        await it.when(lambda _, alarms: not alarms)
        await it.leaves_nothing()


@pytest.mark.parametrize("status", [403, 404])
async def test_a_staged_file_that_cannot_be_downloaded_is_held(tmp_path, monkeypatch, status):
    async with scene(tmp_path, monkeypatch) as it:
        it.refuse = downloads(status, it.names[5:6])
        await it.submit()
        campaign = await it.when(lambda campaign, alarms: not campaign.open and alarms)
        assert campaign.unreadable == 1 and it.names[5] in campaign.why.message
        assert it.staged.count(it.names[5]) == 3
        await it.leaves_nothing()


async def test_a_file_whose_disk_server_is_down_is_named_and_waited_for(tmp_path, monkeypatch):
    async with scene(tmp_path, monkeypatch) as it:
        it.refuse = downloads(503, it.names[5:6])
        await it.submit()
        campaign = await it.when(
            lambda _, alarms: "keep failing" in alarms and it.names[5] in alarms
        )
        assert campaign.open == 1 and not campaign.unreadable
        it.refuse = lambda request: None
        await it.ends_clean()


async def test_while_every_download_is_refused_no_file_is_staged_again(tmp_path, monkeypatch):
    async with scene(tmp_path, monkeypatch) as it:
        it.refuse = downloads(403)
        await it.submit()
        await it.when(lambda _, alarms: "403" in alarms and "library check" in alarms)
        await asyncio.sleep(40 * POLL_S)
        assert "403" in await it.run("library", "check", it.names[-1], status=1)
        it.staged.remove(it.names[-1])
        it.refuse = lambda request: None
        await it.ends_clean()
        assert sorted(it.staged) == sorted(it.names)


@pytest.mark.parametrize("after", [0, FILES], ids=["from the start", "half-way"])
async def test_eos_denies_every_file_to_a_token_that_it_refuses(tmp_path, monkeypatch, after):
    async with scene(tmp_path, monkeypatch, "eos") as it:
        remote, status, locate, error = it.remote, it.remote.status, it.remote.locate, "no access"
        download, served, refused = remote.download, [], lambda: after <= len(served)
        remote.download = lambda path: served.append(path) or download(path)
        remote.locate = lambda p: schema.ArchiveInfo(p, error=error) if refused() else locate(p)
        remote.status = lambda name: (
            schema.Status([schema.FileStatus(f.path, error=error) for f in status(name).files])
            if refused()
            else status(name)
        )
        it.refuse = lambda request: 403 * (request.path.startswith("/raw") and refused())
        await it.submit()
        await it.when(lambda _, alarms: "Check the token" in alarms)
        await asyncio.sleep(100 * POLL_S)
        after = len(it.names) * 2
        await it.ends_clean()


async def test_an_expired_token_is_not_sent(tmp_path, monkeypatch):
    def write_token(left_s):
        claims = base64.urlsafe_b64encode(json.dumps({"exp": time.time() + left_s}).encode())
        (tmp_path / "token").write_text(f"head.{claims.decode().rstrip('=')}.signature")

    async with scene(tmp_path, monkeypatch, "eos") as it:
        write_token(-60)
        await it.submit()
        await it.when(lambda _, alarms: "expired" in alarms and str(tmp_path / "token") in alarms)
        assert not it.staged
        write_token(3_600)
        await it.ends_clean()


async def test_a_library_that_fails_every_file_condemns_none(tmp_path, monkeypatch):
    async with scene(tmp_path, monkeypatch) as it:
        for label in ("T0", "T1", "T2"):
            conditions.add(tmp_path / "tape", conditions.Unreadable(label, time.time() + 3_600))
        await it.submit()
        await it.when(lambda _, alarms: "fails every file" in alarms)
        await asyncio.sleep(100 * POLL_S)
        for label in ("T0", "T1", "T2"):
            conditions.add(tmp_path / "tape", conditions.Unreadable(label, 0))
        await it.ends_clean()


async def test_files_that_the_site_really_lacks_are_held_however_many(tmp_path, monkeypatch):
    async with scene(tmp_path, monkeypatch, cartridges=6) as it:
        gone = pl.when(pl.col("id") < 5 * FILES).then(pl.col("file") + "~").otherwise("file")
        await it.submit(it.files.with_columns(file=gone))
        campaign = await it.when(lambda campaign, _: not campaign.open)
        assert (campaign.committed, campaign.unreadable) == (FILES, 5 * FILES)


async def test_downtime_of_dcaches_bulk_service_orphans_nothing(tmp_path, monkeypatch):
    async with scene(tmp_path, monkeypatch) as it:
        download, down = it.remote.download, []
        it.remote.download = lambda path: down.append(path) or download(path)
        it.refuse = lambda r: 400 * bool(down and ("/stage" in r.path or "/release" in r.path))
        await it.submit()
        await it.when(lambda _, alarms: "400" in alarms)
        await asyncio.sleep(40 * POLL_S)
        it.refuse = lambda request: None
        await it.ends_clean()
        assert sorted(it.staged) == sorted(it.names)


@pytest.mark.parametrize(("status", "word"), [(429, "too busy"), (503, "503"), (400, "400")])
async def test_a_site_that_takes_no_request_raises_an_alarm(tmp_path, monkeypatch, status, word):
    async with scene(tmp_path, monkeypatch) as it:
        it.refuse = lambda request: status * request.path.endswith("/stage")
        await it.submit()
        await it.when(lambda _, alarms: word in alarms)
        it.refuse = lambda request: None
        await it.when(lambda campaign, alarms: campaign.state == "done" and not alarms)


@pytest.mark.parametrize("dialect", DIALECTS)
async def test_a_check_downloads_its_file_and_leaves_nothing(tmp_path, monkeypatch, dialect):
    async with scene(tmp_path, monkeypatch, dialect, up=False) as it:
        found = json.loads(
            (
                await asyncio.to_thread(it.shell.run, "library", "check", it.names[0], "--json")
            ).stdout
        )
        assert (found["bytes"], found["adler32"]) == it.files.select("size", "adler32").row(0)
        conditions.add(tmp_path / "tape", conditions.BadReads(1, "corrupt"))
        assert "the site says" in await it.run("library", "check", it.names[1], status=1)
        it.never_serve(it.names[2:3])
        said = await it.run("library", "check", it.names[2], "--wait", "0.2 s", status=1)
        assert "has not staged it" in said
        await it.leaves_nothing()
