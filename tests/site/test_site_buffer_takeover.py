"""No stage or release takes effect on a file that the list of online files has given up."""

import asyncio
import contextlib
import os
import signal
from pathlib import Path

import pytest
from msgspec.structs import replace

from carousel.config import CommandsConfig
from carousel.protocol.listing import LISTED_ROW
from carousel.protocol.tape import FileNeeds, Need, Read
from carousel.site import init
from carousel.tape import permits
from carousel.tape.gateway.adapter import Refused
from carousel.tape.online_files import FOLDER, OnlineList
from carousel.tape.simulator.library_disk import LibraryDisk
from carousel.tape.sites.commands import CommandsAdapter
from tests.support.clusters import Shell
from tests.support.hsm import start_on_hsm
from tests.support.sites import eventually, until

# Before it acts on a file, it waits while there is a gate for that. `waiter` then has its id.
SCRIPT = """verb=$0; for path; do
    while [ -e "$path.$verb.gate" ]; do
        [ -e waiter ] || { echo $$ > new; mv new waiter; }; sleep 0.02
    done
    case $verb in
    poll) [ -e "$path" ] && echo online || echo offline ;;
    stage) [ ! -e "$path.bad" ] || exit 1; touch "$path" ;;
    release) rm "$path" ;;
    esac
done"""
SUM = ["sha256sum", "{input}", ">", "{input_name}"]


class Service:
    """A list and its adapter, with a leader that answers only while `is_heard`."""

    def __init__(self, root, name):
        verbs = {f"{it}_command": ["sh", "-c", SCRIPT, it] for it in ("stage", "poll", "release")}
        self.site = CommandsAdapter(CommandsConfig(root=str(root), staged_bytes=1, **verbs), root)
        self.online = OnlineList(root / FOLDER / "id", name, self.site, self._ask, lambda: True)
        self.site.online, self.need, self.is_heard, self.asked = self.online, Need.BOOKED, True, 0

    def _ask(self, message):
        self.asked += 1
        if self.is_heard:
            count = len(message.rows) // LISTED_ROW.itemsize
            self.online.hear(FileNeeds(bytes([self.need]) * count, 2, 0))

    def has_room(self, count):
        return self.online.admits([(f"/other{n}", read()) for n in range(count)]) == count

    async def stage(self, *files):
        paths = list(map(str, files))
        await until(lambda: self.has_room(len(paths)))
        for path in paths:
            self.online.reserve(path, read())
        return await self.site.stage(paths)

    async def sweeps(self, count):
        asked = self.asked
        await until(lambda: not self.has_room(3) and self.asked > asked + count)


def read():
    return Read(1, 1, 1, 1, "s1", "", 0)


@contextlib.asynccontextmanager
async def service(root, name):
    its = Service(root, name)
    async with contextlib.aclosing(its.site), asyncio.TaskGroup() as tasks:
        running = tasks.create_task(its.online.run(tasks))
        yield its
        running.cancel()


def has_ended(process):
    return not Path(f"/proc/{process}/cwd").exists()


async def waiter(root):
    await until((root / "waiter").exists)
    return int((root / "waiter").read_text())


async def test_a_file_keeps_its_room_until_the_old_services_stage_has_ended(tmp_path):
    (tmp_path / "a.stage.gate").touch()
    async with service(tmp_path, "tape") as old:
        request = await old.stage(file := tmp_path / "a")
        command, old.is_heard = await waiter(tmp_path), False
        async with service(tmp_path, "tape2") as new:
            new.need = Need.NONE
            await until(lambda: new.has_room(2))
            assert has_ended(command)
        await until(lambda: not old.site.staging())
        assert (await old.site.poll(request, [str(file)]))[str(file)].state == "dropped"


async def test_no_file_is_read_until_the_old_services_release_has_ended(tmp_path):
    (tmp_path / "a.release.gate").touch()
    async with service(tmp_path, "tape") as old:
        await old.stage(file := tmp_path / "a")
        old.online.done(str(file), read(), None)
        old.need = Need.NONE
        command, old.is_heard = await waiter(tmp_path), False
        async with service(tmp_path, "tape2") as new:
            await until(lambda: new.online.admits([(str(file), read())]))
            assert has_ended(command) and file.exists()


async def test_an_old_service_that_wakes_can_start_no_command(tmp_path):
    async with service(tmp_path, "tape") as old:
        await old.stage(kept := tmp_path / "kept")
        await until(kept.exists)
        old.is_heard = False
        async with service(tmp_path, "tape2") as new:
            await until(lambda: new.has_room(1))
            with pytest.raises(Refused, match=r"its permit, .* cannot be used"):
                await old.site.release("", [str(kept)])
            await old.stage(late := tmp_path / "late")
            await until(lambda: not old.site.staging())
    assert kept.exists() and not late.exists()


async def test_a_frozen_command_holds_up_the_takeover_with_an_alarm(tmp_path):
    (tmp_path / "a.stage.gate").touch()
    async with service(tmp_path, "tape") as old:
        await old.stage(tmp_path / "a")
        group, old.is_heard = os.getpgid(await waiter(tmp_path)), False
        os.killpg(group, signal.SIGSTOP)
        async with service(tmp_path, "tape2") as new:
            try:
                await until(new.online.obstacles)
                assert "tape service tape is frozen" in new.online.obstacles()[0].detail
                assert not new.has_room(1)
            finally:
                os.killpg(group, signal.SIGCONT)
            await until(lambda: new.has_room(1) and not new.online.obstacles())


async def test_a_service_whose_permit_is_revoked_late_takes_over_again(tmp_path):
    async with service(tmp_path, "tape") as its:
        await until(lambda: its.has_room(1))
        first, stem = its.online.permit, f"{tmp_path / FOLDER}/id.permit."
        permits.revoke_others(stem, stale := permits.issue(stem, "tape2"))
        await until(lambda: not its.has_room(3) and its.online.permit != first)
        await its.stage(file := tmp_path / "a")
        await until(file.exists)
        assert not permits.is_valid(stale)


async def test_a_new_leader_ends_no_stage(tmp_path):
    (gate := tmp_path / "a.stage.gate").touch()
    async with service(tmp_path, "tape") as its:
        await its.stage(file := tmp_path / "a")
        permit = its.online.permit
        its.online.connected()
        await until(lambda: its.has_room(1))
        gate.unlink()
        await until(file.exists)
        assert its.online.permit == permit


@pytest.mark.parametrize("cause", ["the command fails later", "another user recalls it first"])
async def test_a_released_file_is_not_recalled_by_a_stage_that_still_runs(tmp_path, cause):
    done, slow = tmp_path / "done", tmp_path / "slow"
    (gate := tmp_path / "slow.stage.gate").touch()
    async with service(tmp_path, "tape") as its:
        await its.stage(*([done, slow] if "fails" in cause else [slow, done]))
        await waiter(tmp_path)
        (tmp_path / "slow.bad" if "fails" in cause else done).touch()
        its.online.done(str(done), read(), None)
        its.need = Need.NONE
        await its.sweeps(10)
        gate.unlink()
        await until(lambda: not its.site.staging() and its.has_room(1))
    assert not done.exists()


async def test_an_old_simulated_library_releases_nothing(tmp_path):
    def make_list(calls):
        return OnlineList(tmp_path / "id", "tape", calls, lambda _: None, lambda: True)

    disk, stem = LibraryDisk(tmp_path, None, make_list), f"{tmp_path}/id.permit."
    disk.online.permit = permits.issue(stem, "tape")
    (file := tmp_path / "a.staged").touch()
    permits.revoke_others(stem, permits.issue(stem, "tape2"))
    with pytest.raises(FileNotFoundError):
        await disk.release("", [str(file)])
    assert file.exists()


def test_a_frozen_services_stage_leaves_no_file_online(tmp_path):
    raw = {f"{kind}{n}": os.urandom(100_000) for kind in "ab" for n in range(9)}
    options = "--coordinators", 1, "--storage", 3, "--slots", 2, "--cap", "900000B"
    hsm = start_on_hsm(carousel := Shell(tmp_path), raw, *options)
    init.save(carousel.site.folder, replace(carousel.site.cluster, tape_services=["tape", "tape2"]))
    (gate := hsm.folder / "blocks").touch()
    with carousel.cluster() as local:
        carousel("inventory", "add", "cluster/raw.csv")
        carousel("submit", carousel.campaign("first", SUM, {"files": ["/a*"]}))
        eventually(hsm.blocked)
        local.pause("tape")
        carousel("cancel", "first", "--yes")
        eventually(lambda: not list(hsm.root.glob(f"{FOLDER}/*/*")), 60)
        gate.unlink()
        eventually(lambda: all(map(has_ended, hsm.blocked())))
        assert not hsm.online()
        local.resume("tape")
        carousel("submit", carousel.campaign("second", SUM, {"files": ["/b*"]}))
        carousel("wait", "second")
        eventually(lambda: not hsm.online())
    assert hsm.most_bytes() <= 900_000
