"""No command can write to the site's disk, if that is the buffer."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from carousel.config import LibraryConfig
from carousel.errors import BadInput
from carousel.worker.command import CommandRunner
from tests.support.bench import AS_ROOT, AS_USER, needs_namespaces
from tests.support.sites import make_site

pytestmark = needs_namespaces

# Runs one command with no `in_place`, as a worker of the cluster does.
WORKER = """
import asyncio, os, sys
from pathlib import Path
from carousel.config import Site
from carousel.worker.command import CommandRunner
from carousel.worker.job import Job
from tests.support.bench import REFUSED
from tests.support.payloads import MemoryStorage, attempt, payload

async def main(folder, script, before):
    site, storage = Site(folder / "cluster"), MemoryStorage()
    runner = CommandRunner("id", folder / "scratch", 100, os.environ, site=site)
    await runner.prepare(None if os.getenv("UNHIDDEN") else site.secrets)
    os.system(before)
    work = payload("sh", "-c", script, str(site.cluster.site_buffer), ">", "x", may_fail=REFUSED)
    await runner.run(Job(attempt(1, storage.stage(b"")), work), storage)
    print(storage.outputs[1]["x"].decode())
    await runner.close()

asyncio.run(main(Path(sys.argv[1]), *sys.argv[2:]))
"""
HARM = """touch own || exit 9
for d in "$0" "$0/in side" "$0/../again/the disk"; do
    f="$d/a"; echo x >> "$f"; true > "$f"; ln "$f" link && echo x >> link; chmod 700 "$f"
    mv "$f" moved; rm -f "$f"; mkdir "$d/new"; cat "$f"; ls -A "$d"; [ ! -x "$f" ] || echo changed
done"""
UNHARMED = "raw\na\nin side\nraw\na\nraw\na\nin side\n\n"
# One mount inside the disk, and a second mount of a folder above it.
MOUNTS = 'mount --bind "$0/the disk/in side" "$0/the disk/in side" && mount --bind "$0" "$0/again"'
READ_ONLY = """mount --bind -o ro "$0/the disk" "$0/the disk" && mount --bind "$0" "$0/again" &&
mount -o remount,bind,ro "$0/again" """
NO_MOUNTS = {
    "Landlock": ["setpriv", "--bounding-set=-sys_admin"],
    "unhidden": ["env", "UNHIDDEN=1"],
}


@pytest.fixture
def site(tmp_path):
    for folder in (disk := tmp_path / "the disk", disk / "in side"):
        folder.mkdir()
        (folder / "a").write_text("raw\n")
    return make_site(tmp_path / "cluster", tape=LibraryConfig(disk=str(disk)))


def run(folder, mounts, wrapper, before_the_task=""):
    (folder / "again").mkdir()
    mounted = [*AS_ROOT, "--mount", "sh", "-c", f'{mounts} && exec "$@"', folder]
    worker = [*mounted, *wrapper, sys.executable, "-c", WORKER, folder, HARM, before_the_task]
    return subprocess.run(worker, capture_output=True, text=True)


@pytest.mark.parametrize("wrapper", [[], AS_USER], ids=["root", "user"])
def test_a_command_can_read_the_disk_and_change_nothing_there(site, tmp_path, wrapper):
    done = run(tmp_path, MOUNTS, wrapper)
    assert done.stdout == UNHARMED, done.stderr


@pytest.mark.parametrize("kind", NO_MOUNTS)
def test_a_worker_that_makes_no_mounts_refuses_a_writable_disk(site, tmp_path, kind):
    done = run(tmp_path, MOUNTS, NO_MOUNTS[kind])
    assert not done.stdout and "Mount that folder read-only" in done.stderr


@pytest.mark.parametrize("kind", NO_MOUNTS)
def test_a_worker_that_makes_no_mounts_accepts_a_read_only_disk(site, tmp_path, kind):
    done = run(tmp_path, READ_ONLY, NO_MOUNTS[kind])
    assert done.stdout == UNHARMED, done.stderr


def test_such_a_worker_runs_no_task_once_a_writable_disk_has_appeared(site, tmp_path):
    site.cluster.site_buffer.rename(tmp_path / "away")
    done = run(tmp_path, "true", NO_MOUNTS["Landlock"], f"cd {tmp_path}; mv away 'the disk'")
    assert not done.stdout and "writable for tasks" in done.stderr


def test_a_scratch_on_that_disk_is_refused(site):
    with pytest.raises(BadInput, match="another --scratch"):
        CommandRunner("id", site.cluster.site_buffer / "tmp", 100, {}, site=site)


# Shows a file as a runner does, and waits while the test plays a program that a daemon has started.
SHOW = """
import os, sys, zlib
from carousel.protocol.worker import Input
from carousel.transfer.wire import Reply
from carousel.worker import hiding
from carousel.worker.in_place import InPlace
from carousel.worker.inherited_state import InheritedState

disk, folder, *paths = sys.argv[1:]
is_exposed = bool(hiding.writable_ways(disk))
hiding.cover([], "")
hiding.freeze_tree(disk)
reader = InPlace(InheritedState([], True), True, disk, is_exposed)
found = Reply(adler32=zlib.adler32(b"raw\\n"), path=os.fsencode(f"{disk}/a"))
for path in paths:
    os.makedirs(os.path.dirname(path), exist_ok=True)
    assert reader.link(Input(0, 1, "s1", 4, False), found, path)
reader.show(folder, paths)
print(*(open(path).read().strip() for path in paths), flush=True)
sys.stdin.read()
reader.check()
"""


def test_a_process_outside_the_task_can_read_its_input_but_not_change_the_archive(site, tmp_path):
    disk, folder = site.cluster.site_buffer, tmp_path / "scratch/1"
    paths = [folder / "in/0/a", folder / "in/0/below/a"]
    words = [*AS_ROOT, sys.executable, "-c", SHOW, disk, folder, *paths]
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as runner:
        assert runner.stdout.readline() == b"raw raw\n"
        for path in paths:
            assert path.read_text() == "raw\n"
            for way in (path, os.path.realpath(path)):
                with pytest.raises(OSError):
                    Path(way).write_text("stamped")
    assert not runner.returncode and (disk / "a").read_text() == "raw\n"
    assert not any(map(os.path.exists, paths))  # for a process that outlives the task
