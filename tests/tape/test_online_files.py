"""The list of online files gives a file up only once nothing needs it, and nothing can bring it."""

import asyncio
import contextlib
import os

import numpy as np
import pytest

from carousel.protocol.listing import LISTED_ROW
from carousel.protocol.tape import FileNeeds, Need, Read, ReadFailure
from carousel.tape import online_files
from carousel.tape.gateway.adapter import News
from carousel.tape.online_files import FOLDER, OnlineList
from tests.support.expected_failures import known
from tests.support.sites import until


class Rig:
    """Plays the site, where an inode is online or not, and the leader."""

    def __init__(self, root):
        self.root, self.needed, self.sweeps = root, set(), 0
        self.online_inodes, self.failing, self.hanging = set(), set(), set()
        self.delay_s, self.released = 0, []
        self.list = OnlineList(root / FOLDER / "id", "tape", self, self._ask, lambda: True)

    def _ask(self, message):
        self.sweeps += 1
        files = np.frombuffer(message.rows, LISTED_ROW)["file"]
        needs = bytes(Need.BOOKED if file in self.needed else Need.NONE for file in files)
        self.list.hear(FileNeeds(needs, 1_000, 0))

    def staging(self):
        return ()

    async def ping(self):
        pass

    async def poll(self, request, paths):
        def state(path):
            return (
                "failed" if path in self.failing else "on_disk" * self.is_online(path) or "dropped"
            )

        return {path: News(state(path)) for path in paths}

    async def release(self, request, paths):
        await asyncio.sleep(self.delay_s)
        self.released.append(paths)
        for path in paths:
            if path in self.hanging:
                await asyncio.Event().wait()
            self.online_inodes.discard(os.stat(path).st_ino)

    def is_online(self, path):
        return os.stat(path).st_ino in self.online_inodes

    def listed(self):
        paths = map(str, self.root.iterdir())
        return sorted(it for it in paths if online_files._key_of(it) in self.list._entries)

    async def read(self, file, failure=None, edition=0, comes=True, size=1):
        (path := self.root / str(file)).touch()
        path, read = str(path), Read(file, file, size, 1, "s1", "", edition)
        self.needed.add(file)
        await until(lambda: self.list.admits([(path, read)]))
        self.list.reserve(path, read)
        await self.list.record([path], [] if self.is_online(path) else [path])
        self.online_inodes |= {os.stat(path).st_ino} if comes else set()
        self.list.done(path, read, failure and ReadFailure(file, failure))
        return path

    async def settle(self):
        before = self.sweeps
        await until(lambda: self.sweeps > before + 2)
        await until(lambda: not any(it.is_leaving for it in self.list._entries.values()))


@contextlib.asynccontextmanager
async def running(rig):
    async with asyncio.TaskGroup() as tasks:
        before = asyncio.all_tasks()
        tasks.create_task(rig.list.run(tasks))
        yield rig
        for task in asyncio.all_tasks() - before:
            task.cancel()


@pytest.fixture(autouse=True)
def quickly(monkeypatch):
    monkeypatch.setattr(online_files, "ASK_S", 0)
    monkeypatch.setattr(online_files, "RELEASE_AGAIN", online_files.Backoff(0.01, 0.01))


async def test_a_file_whose_poll_fails_stays_listed_until_it_has_come_and_gone(tmp_path):
    async with running(Rig(tmp_path)) as rig:
        rig.failing.add(path := await rig.read(1, "media", comes=False))
        rig.needed.clear()
        await until(rig.list.obstacles)
        assert rig.listed() == [path]
        rig.online_inodes.add(os.stat(path).st_ino)
        rig.failing.clear()
        await until(lambda: not rig.listed())
        assert not rig.is_online(path)


async def test_the_alarm_about_a_file_ends_once_it_is_pinned_again(tmp_path):
    async with running(Rig(tmp_path)) as rig:
        rig.failing.add(await rig.read(1, "media", comes=False))
        rig.needed.clear()
        await until(rig.list.obstacles)
        await rig.read(1)
        assert not rig.list.obstacles()


async def test_a_file_that_the_site_has_lost_gives_its_room_back_in_the_end(tmp_path, monkeypatch):
    monkeypatch.setattr(online_files, "UNKNOWN_S", 0)
    async with running(Rig(tmp_path)) as rig:
        rig.failing.add(await rig.read(1, "media", comes=False))
        rig.needed.clear()
        await until(lambda: not rig.listed())


async def test_only_wrong_bytes_release_a_claimed_file(tmp_path):
    async with running(Rig(tmp_path)) as rig:
        path = await rig.read(1, "media")
        await rig.settle()
        assert rig.is_online(path)
        rig.list.condemn(path)
        await until(lambda: not rig.is_online(path))


async def test_a_corrected_file_is_released_before_it_is_read_again(tmp_path):
    async with running(Rig(tmp_path)) as rig:
        await rig.read(1)
        assert not rig.is_online(await rig.read(1, edition=7, comes=False))


@pytest.mark.parametrize("fails_over", [False, True])
async def test_only_the_last_name_of_a_file_releases_it(tmp_path, fails_over):
    async with running(rig := Rig(tmp_path)):
        os.link(first := await rig.read(1), tmp_path / "2")
    if fails_over:
        rig.list = Rig(tmp_path).list
        rig.list._site, rig.list._send = rig, rig._ask
    async with running(rig):
        second = await rig.read(2)
        rig.needed.remove(1)
        await until(lambda: first not in rig.listed())
        assert rig.is_online(second)
        rig.needed.clear()
        await until(lambda: not rig.listed())
        assert not rig.is_online(second)


async def test_files_that_never_come_give_their_room_to_others_and_stay_listed(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(online_files, "RESERVED_S", 0)
    async with running(Rig(tmp_path)) as rig:
        rig.failing.add(lost := await rig.read(1, "media", comes=False, size=1_000))
        rig.needed.clear()
        sound = await rig.read(2, size=600)
        assert rig.listed() == [lost, sound]
        assert not rig.list.admits([(lost, Read(1, 1, 1_000, 1, "s1", "", 0))])
        rig.online_inodes.add(os.stat(lost).st_ino)
        rig.failing.clear()
        await until(lambda: rig.listed() == [sound])
        assert not rig.is_online(lost) and rig.list._used_bytes == 600


async def late_file(rig, size):
    """Return a file whose polls have failed for longer than `RESERVED_S`."""
    rig.failing.add(path := await rig.read(1, "media", comes=False, size=size))
    rig.needed.clear()
    await until(rig.list.obstacles)
    entry = rig.list._entries[online_files._key_of(path)]
    entry.unknown_since, failures = entry.unknown_since - online_files.RESERVED_S, entry.failures
    await until(lambda: entry.failures > failures + 1)
    return path


@pytest.mark.parametrize(
    "size", [500, pytest.param(600, marks=known("journal/bugs/late-file-passes-the-cap.md"))]
)
async def test_a_late_file_does_not_pass_the_cap_while_other_work_goes_on(
    tmp_path, monkeypatch, size
):
    monkeypatch.setattr(online_files, "RESERVED_S", 3_600)
    async with running(Rig(tmp_path)) as rig:
        await late_file(rig, size)
        await rig.read(2, size=1_000 - size)
        admitted = rig.list.admits([(str(tmp_path / "3"), Read(3, 3, 1, 1, "s1", "", 0))])
    assert not admitted


async def test_a_small_lost_file_gives_way_to_a_read_that_has_waited_while_smaller_ones_passed(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(online_files, "RESERVED_S", 3_600)
    async with running(Rig(tmp_path)) as rig:
        lost = await late_file(rig, 100)
        large = str(tmp_path / "2")
        assert not rig.list.admits([(large, Read(2, 2, 950, 1, "s1", "", 0))])
        rig.list._waiting_since[large] -= online_files.RESERVED_S
        small = await rig.read(3)
        assert [lost, await rig.read(2, size=950), small] == rig.listed()


async def test_no_recall_takes_the_room_of_a_file_whose_polls_work_again(tmp_path, monkeypatch):
    monkeypatch.setattr(online_files, "RESERVED_S", 0)
    monkeypatch.setattr(online_files, "RELEASE_AGAIN", online_files.Backoff(3_600, 3_600))
    async with running(Rig(tmp_path)) as rig:
        rig.failing.add(late := await rig.read(1, "media", comes=False, size=1_000))
        rig.needed.clear()
        await until(rig.list.obstacles)
        rig.online_inodes.add(os.stat(late).st_ino)
        rig.failing.clear()
        reading = asyncio.create_task(rig.read(2, size=600))
        await until(lambda: rig.list._used_bytes == 1_600)
        await rig.settle()
        assert not reading.done()
        rig.list._entries[online_files._key_of(late)].retry_at = 0
        assert rig.is_online(await reading) and not rig.is_online(late)


@pytest.mark.parametrize("reserved_s, on_disk", [(3_600, 0), (0, 1_000)])
async def test_a_file_whose_poll_fails_keeps_its_room(tmp_path, monkeypatch, reserved_s, on_disk):
    monkeypatch.setattr(online_files, "RESERVED_S", reserved_s)
    (tmp_path / "1").write_bytes(os.urandom(on_disk))
    async with running(Rig(tmp_path)) as rig:
        rig.failing.add(await rig.read(1, "media", comes=False, size=1_000))
        rig.needed.clear()
        await until(rig.list.obstacles)
        assert rig.list._used_bytes == 1_000


async def test_a_file_that_has_come_is_released_though_its_poll_fails(tmp_path):
    async with running(Rig(tmp_path)) as rig:
        rig.failing.add(path := await rig.read(1))
        rig.needed.clear()
        await until(lambda: not rig.listed())
        assert not rig.is_online(path)


@pytest.mark.parametrize("failure, has_come", [("media", False), ("node", True), (None, True)])
async def test_a_listed_file_is_ours_only_once_it_has_come(tmp_path, failure, has_come):
    async with running(rig := Rig(tmp_path)):
        path = await rig.read(1, failure)
        await rig.settle()
        assert rig.list.has(path) == has_come
    async with running(standby := Rig(tmp_path)):
        standby.needed.add(1)
        await until(standby.listed)
        assert standby.list.has(path) == has_come
        await standby.read(1, "media")  # it is offline at this site, and its recall fails
        assert not standby.list.has(path)


async def test_files_with_one_inode_number_are_each_released(tmp_path, monkeypatch):
    monkeypatch.setattr(online_files, "_inode_of", lambda _: 7)
    async with running(Rig(tmp_path)) as rig:
        first, second = await rig.read(1), await rig.read(2)
        rig.needed.remove(1)
        await until(lambda: first not in rig.listed())
        assert not rig.is_online(first) and rig.is_online(second)


def impatient(monkeypatch):
    lanes = [it._replace(patience_s=0.01) for it in online_files.LANES]
    monkeypatch.setattr(online_files, "LANES", lanes)


async def test_a_slow_site_gets_its_files_in_one_call(tmp_path, monkeypatch):
    impatient(monkeypatch)
    async with running(Rig(tmp_path)) as rig:
        paths = [await rig.read(file) for file in range(20)]
        rig.delay_s = 0.1
        rig.needed.clear()
        await until(lambda: not rig.listed())
        assert paths in rig.released and not rig.online_inodes


@pytest.mark.parametrize("hung", [slice(5), slice(-5, None)], ids=["first", "last"])
async def test_a_release_that_hangs_keeps_no_other_file(tmp_path, monkeypatch, hung):
    lanes = online_files.LANES
    worst_s = sum(2 * lane.patience_s + online_files.Backoff(1, 30).after(9) for lane in lanes[:-1])
    assert worst_s < 300
    impatient(monkeypatch)
    async with running(Rig(tmp_path)) as rig:
        paths = [await rig.read(file) for file in range(20)]
        rig.hanging = set(paths[hung])
        rig.needed.clear()
        await until(lambda: rig.listed() == sorted(rig.hanging))
        assert not any(map(rig.is_online, set(paths) - rig.hanging)) and rig.list.obstacles()
