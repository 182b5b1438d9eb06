"""Whether a file or the whole site is to blame, where counting failures cannot tell."""

import asyncio
import time

import pytest

from carousel.tape import conditions
from carousel.tape.rest.witness import UNSURE_POLLS
from tests.tape.test_site_trouble import FILES, POLL_S, downloads, scene

COMMAND = ["echo", "x", ">", "x"]


async def after_a_cartridge(it, files):
    """T0 is read and done with. Then a campaign asks for so many files of T1."""
    await it.submit(it.files[:FILES])
    await it.ends_clean()
    it.files[FILES : FILES + files].drop("id").write_csv(it.shell.folder / "more.csv")
    await it.run("inventory", "add", "more.csv")

    async def submit():
        await it.run("submit", it.shell.campaign("more", COMMAND, {"files": ["/raw/1/*"]}))

    return submit


async def books(it, condition):
    def more():
        return it.client.campaign("more")

    await it.when(lambda _, alarms: condition(more(), alarms))
    return more()


def spoil(it, labels, for_s):
    for label in labels:
        conditions.add(it.shell.folder / "tape", conditions.Unreadable(label, time.time() + for_s))


@pytest.mark.parametrize("fault", ["library", "door", "corruption"])
async def test_an_outage_while_one_file_is_wanted_holds_nothing(tmp_path, monkeypatch, fault):
    async with scene(tmp_path, monkeypatch, cartridges=2) as it:
        submit = await after_a_cartridge(it, 1)
        if fault == "library":
            spoil(it, ["T0", "T1"], 3_600)
        elif fault == "door":
            it.refuse = downloads(403)
        else:
            conditions.add(tmp_path / "tape", conditions.BadReads(8, "corrupt"))
        await submit()
        if fault != "corruption":
            await books(it, lambda more, alarms: more.unreadable or "fails every file" in alarms)
            await asyncio.sleep(100 * POLL_S)
            spoil(it, ["T0", "T1"], -1)
            it.refuse = lambda request: None
        assert (await books(it, lambda more, _: not more.open)).committed == 1
        await it.leaves_nothing()


@pytest.mark.parametrize("files", [1, FILES])
async def test_the_last_cartridge_is_blamed_while_others_can_be_read(tmp_path, monkeypatch, files):
    async with scene(tmp_path, monkeypatch, cartridges=2) as it:
        submit = await after_a_cartridge(it, files)
        spoil(it, ["T1"], 3_600)
        await submit()
        assert (await books(it, lambda more, _: not more.open)).unreadable == files
        await it.leaves_nothing()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/bad-files-pass-for-an-outage.md"
)
async def test_the_last_cartridge_is_blamed_at_a_site_that_evicts_nothing(tmp_path, monkeypatch):
    async with scene(tmp_path, monkeypatch, cartridges=2) as it:
        monkeypatch.setattr(it.remote, "evict", lambda path: None)
        submit = await after_a_cartridge(it, FILES)
        spoil(it, ["T1"], 3_600)
        await submit()
        await books(it, lambda more, alarms: not more.open or "fails every file" in alarms)
        await asyncio.sleep(100 * POLL_S)
        assert it.client.campaign("more").unreadable == FILES


async def listed_and_asked_for(it, pattern):
    it.files.drop("id").write_csv(it.shell.folder / "i.csv")
    await it.run("inventory", "add", "i.csv")
    await it.run("submit", it.shell.campaign("more", COMMAND, {"files": [pattern]}))


async def test_bad_files_are_blamed_though_the_site_has_evicted_nothing(tmp_path, monkeypatch):
    async with scene(tmp_path, monkeypatch, cartridges=5) as it:
        monkeypatch.setattr(it.remote, "evict", lambda path: None)
        monkeypatch.setattr(it.remote, "locate", lambda path: on_tape(it, path))
        spoil(it, ["T1"], 3_600)
        await listed_and_asked_for(it, "/raw/1/*")
        assert (await books(it, lambda more, _: not more.open)).unreadable == FILES


@pytest.mark.parametrize("fault", ["library", "door"])
async def test_an_outage_before_the_first_file_holds_nothing(tmp_path, monkeypatch, fault):
    async with scene(tmp_path, monkeypatch, cartridges=2) as it:
        if fault == "library":
            spoil(it, ["T0", "T1"], 3_600)
        else:
            it.refuse = downloads(403)
        await listed_and_asked_for(it, "/raw/1/1 *")
        await books(it, lambda more, alarms: more.unreadable or "fails every file" in alarms)
        await asyncio.sleep(100 * POLL_S)
        spoil(it, ["T0", "T1"], -1)
        it.refuse = lambda request: None
        assert (await books(it, lambda more, _: not more.open)).committed == 1
        await it.leaves_nothing()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/long-outage-holds.md")
async def test_nor_does_a_long_one_at_a_site_with_few_cartridges(tmp_path, monkeypatch):
    async with scene(tmp_path, monkeypatch, cartridges=2) as it:
        spoil(it, ["T0", "T1"], 3_600)
        await listed_and_asked_for(it, "/raw/1/1 *")
        await books(it, lambda more, alarms: more.unreadable or "fails every file" in alarms)
        for _ in range(UNSURE_POLLS):
            await asyncio.sleep(10 * POLL_S)
            assert not it.client.campaign("more").unreadable


async def test_the_alarm_says_when_no_file_can_test_the_site(tmp_path, monkeypatch):
    async with scene(tmp_path, monkeypatch, cartridges=1) as it:
        spoil(it, ["T0"], 3_600)
        await it.submit()
        await it.when(lambda _, alarms: "If these are bad, abandon their tasks" in alarms)


async def test_the_only_cartridge_is_blamed_in_the_end(tmp_path, monkeypatch):
    async with scene(tmp_path, monkeypatch, cartridges=1) as it:
        await it.submit()
        await it.ends_clean()
        monkeypatch.setattr(it.remote, "locate", lambda path: on_tape(it, path))
        spoil(it, ["T0"], 3_600)
        await it.run("submit", it.shell.campaign("more", COMMAND, {"files": ["/raw/0/1 *"]}))
        assert (await books(it, lambda more, _: not more.open)).unreadable == 1
        assert len(it.staged) > FILES + 3
        await it.leaves_nothing()


def on_tape(it, path):
    info = type(it.remote).locate(it.remote, path)
    info.locality = "TAPE" if info.locality == "UNAVAILABLE" else info.locality
    return info


async def test_a_maintenance_page_in_place_of_each_download_holds_nothing(tmp_path, monkeypatch):
    async with scene(tmp_path, monkeypatch, cartridges=1) as it:
        it.refuse = downloads(200)
        await it.submit()
        await it.when(lambda campaign, alarms: campaign.unreadable or "some other page" in alarms)
        await asyncio.sleep(100 * POLL_S)
        it.refuse = lambda request: None
        assert (await it.when(lambda campaign, _: not campaign.open)).committed == FILES
        await it.ends_clean()


async def test_wrong_sizes_are_held_however_many(tmp_path, monkeypatch):
    async with scene(tmp_path, monkeypatch, cartridges=2) as it:
        await it.submit(it.files.with_columns(size=7))
        assert (await it.when(lambda campaign, _: not campaign.open)).unreadable == 2 * FILES
