"""A whole cluster behind the gateway, against the answers that real sites give in trouble."""

import asyncio
import base64
import json
import time

import polars as pl
import pytest

from carousel.tape.rest import schema
from carousel.tape.rest.dialects import DIALECTS
from carousel.tape.simulator import conditions
from tests.support.tape_scenes import FILES, POLL_S, downloads, scene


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


@pytest.mark.parametrize("status", [200, 403, 503])
async def test_a_file_whose_download_fails_is_held_until_it_comes(tmp_path, monkeypatch, status):
    async with scene(tmp_path, monkeypatch) as it:
        it.refuse = downloads(status, it.names[5:6])
        await it.submit()
        campaign = await it.when(lambda campaign, alarms: not campaign.open and alarms)
        assert campaign.unreadable == 1 and it.names[5] in campaign.why.message
        assert (str(status) if status > 200 else "0 bytes") in campaign.why.message
        it.refuse = lambda request: None
        await it.ends_clean()


async def test_a_whole_cartridge_of_bad_files_ends_a_wait(tmp_path, monkeypatch):
    async with scene(tmp_path, monkeypatch, cartridges=2) as it:
        await it.submit(it.files.with_columns(size=pl.col("size") - (pl.col("id") >= FILES)))
        await it.run("wait", "all", status=3)
        campaign = it.client.campaign("all")
        assert (campaign.committed, campaign.unreadable) == (FILES, FILES)


async def test_a_short_outage_of_downloads_has_no_file_staged_again(tmp_path, monkeypatch):
    async with scene(tmp_path, monkeypatch) as it:
        it.refuse = downloads(403)
        await it.submit()
        await it.when(lambda _, alarms: "403" in alarms and "library check" in alarms)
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


async def test_a_library_that_fails_every_file_needs_no_operator(tmp_path, monkeypatch):
    async with scene(tmp_path, monkeypatch) as it:
        for label in ("T0", "T1", "T2"):
            conditions.add(tmp_path / "tape", conditions.Unreadable(label, time.time() + 3_600))
        await it.submit()
        await it.when(lambda campaign, _: campaign.unreadable == len(it.names))
        await it.when(lambda _, alarms: "the cartridge is disabled" in alarms)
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
