"""What is online at the site for a cluster stays within the cap, and is released in the end."""

import hashlib
import os
import shutil
import time

import pytest

from carousel.client import Client
from tests.support.clusters import Shell
from tests.support.exports import tree
from tests.support.hsm import start_on_hsm
from tests.support.sites import eventually

FILE_BYTES, CAP_BYTES = 100_000, 900_000
RAW = {f"{kind}{n}": os.urandom(FILE_BYTES) for kind in "ab" for n in range(9)}


class Scene:
    def __init__(self, folder, local, client, carousel, hsm):
        self.folder, self.local, self.client = folder, local, client
        self.carousel, self.hsm = carousel, hsm

    def submit(self, name, pattern):
        script = f'until [ -e {self.folder}/{name}.go ]; do sleep 0.05; done; sha256sum < "$0"'
        command = ["sh", "-c", script, "{input}", ">", "{input_name}"]
        self.carousel("submit", self.carousel.campaign(name, command, {"files": [pattern]}))

    def finish(self, name, count):
        (self.folder / f"{name}.go").touch()
        self.carousel("wait", name)
        self.carousel("outputs", name, "--fetch", name, "--path", "{file}")
        sums = tree(self.folder / name)
        assert len(sums) == count
        assert all(hashlib.sha256(RAW[it]).hexdigest() == sums[it][:64].decode() for it in sums)

    def pins(self, node="s*"):
        return list(self.folder.glob(f"cluster/data/{node}/pins/*.ok"))


def with_slots(slots):
    """Each slot's task and one more must be staged. How many others are is up to the scheduler."""
    return pytest.mark.parametrize("scene", [slots], indirect=True)


@pytest.fixture
def scene(tmp_path, request):
    slots = getattr(request, "param", 2)
    options = "--coordinators", 1, "--storage", 3, "--slots", slots, "--cap", f"{CAP_BYTES}B"
    hsm = start_on_hsm(carousel := Shell(tmp_path), RAW, *options)
    with carousel.cluster() as local, Client(carousel.site) as client:
        carousel("inventory", "add", "cluster/raw.csv")
        yield Scene(tmp_path, local, client, carousel, hsm)


def test_a_file_that_was_online_before_stays_online(scene):
    scene.hsm.bring_online("a1")
    scene.submit("first", "/a*")
    scene.finish("first", 9)
    eventually(lambda: len(scene.hsm.online()) <= 1 and not scene.pins())
    assert scene.hsm.online() == ["a1"] and "a1" not in scene.hsm.calls("release")


@with_slots(7)
def test_recalls_that_cannot_be_cancelled_count_until_they_are_released(scene):
    (scene.hsm.folder / "queues").touch()
    scene.submit("first", "/a*")
    eventually(lambda: len(scene.hsm.waiting()) >= 3)
    scene.carousel("cancel", "first", "--yes")
    (scene.hsm.folder / "queues").unlink()
    scene.submit("second", "/b*")
    eventually(lambda: scene.pins() or "neither served" in scene.carousel("status"))
    scene.hsm.serve()
    eventually(lambda: len(scene.pins()) >= 7)
    scene.finish("second", 9)
    eventually(lambda: not scene.hsm.online())
    assert scene.hsm.most_bytes() <= CAP_BYTES


def test_a_file_that_the_site_fails_to_release_keeps_its_room_and_raises_an_alarm(scene):
    (stuck := scene.hsm.folder / "stuck/a0").touch()
    scene.submit("first", "/a*")
    scene.finish("first", 9)
    scene.submit("second", "/b*")
    eventually(lambda: "a0 is busy" in scene.carousel("status"))
    stuck.unlink()
    scene.finish("second", 9)
    eventually(lambda: not scene.hsm.online())
    assert scene.hsm.most_bytes() <= CAP_BYTES


def test_a_release_that_failed_is_not_made_good_under_a_new_claim(scene):
    (stuck := scene.hsm.folder / "stuck/a0").touch()
    scene.submit("first", "/a0")
    scene.finish("first", 1)
    eventually(lambda: (scene.hsm.folder / "refused").exists())
    scene.submit("second", "/a0")
    eventually(scene.pins)
    stuck.unlink()
    time.sleep(4)  # the release would be tried again in this time
    assert scene.hsm.online() == ["a0"]
    scene.finish("second", 1)
    eventually(lambda: not scene.hsm.online())


@with_slots(7)
def test_the_files_of_a_node_that_never_returns_are_released(scene):
    """No copy is on order at the kill. Such a one would go only at the node's write-off."""
    scene.submit("first", "/a[0-6]")
    eventually(lambda: scene.client.status().campaigns[0].running == 7)
    assert eventually(lambda: len(scene.pins()) == 7) and scene.pins("s2")
    scene.local.kill("s2")
    scene.carousel("cancel", "first", "--yes")
    eventually(lambda: not scene.hsm.online(), 60)


def test_so_are_they_at_its_write_off_if_a_copy_may_be_on_order(scene):
    """The promise is five minutes, and the write-off comes after one."""
    scene.submit("first", "/a*")
    eventually(lambda: scene.pins("s2"))
    scene.local.kill("s2")
    scene.carousel("cancel", "first", "--yes")
    eventually(lambda: not scene.hsm.online(), 240)


def test_the_recalls_of_a_tape_service_that_has_lost_its_disk_are_released(scene):
    (scene.hsm.folder / "queues").touch()
    scene.submit("first", "/a*")
    eventually(scene.hsm.waiting)
    scene.local.kill("tape")
    shutil.rmtree(scene.carousel.site.data("tape"))
    scene.carousel("cancel", "first", "--yes")
    scene.hsm.serve()
    scene.local.start("tape")
    eventually(lambda: not scene.hsm.online())


@with_slots(6)
def test_a_file_that_rots_online_is_recalled_anew_though_it_has_no_checksum(scene):
    scene.submit("first", "/a*")
    eventually(lambda: len(scene.pins()) >= 7)
    eventually(lambda: scene.client.status().campaigns[0].running == 6)
    for name in (rotted := scene.hsm.online()):
        (scene.hsm.root / name).write_bytes(bytes(reversed(RAW[name])))
    scene.finish("first", 9)
    assert any(scene.hsm.calls("stage").count(name) == 2 for name in rotted)


def test_no_file_is_recalled_while_the_list_cannot_be_written(scene):
    scene.local.kill("tape")
    shutil.rmtree(in_the_way := scene.hsm.root / ".carousel-online", ignore_errors=True)
    in_the_way.touch()
    scene.local.start("tape")
    scene.submit("first", "/a*")
    eventually(lambda: "must be able to write there" in scene.carousel("status"))
    assert not scene.hsm.calls("stage")
    in_the_way.unlink()
    scene.finish("first", 9)
