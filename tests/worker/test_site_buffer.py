"""No command can write to the site's disk, if that is the buffer."""

import subprocess
import sys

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
from tests.support.payloads import MemoryStorage, attempt, payload

async def main(folder, script):
    site, storage = Site(folder / "cluster"), MemoryStorage()
    runner = CommandRunner("id", folder / "scratch", 100, os.environ, site=site)
    await runner.prepare(site.secrets)
    work = payload("sh", "-c", script, str(site.cluster.site_buffer), ">", "x")
    await runner.run(Job(attempt(1, storage.stage(b"")), work), storage)
    print(storage.outputs[1]["x"].decode())
    await runner.close()

asyncio.run(main(Path(sys.argv[1]), sys.argv[2]))
"""
HARM = """touch own || exit 9
for d in "$0" "$0/in side"; do
    f="$d/a"; echo x >> "$f"; true > "$f"; ln "$f" link && echo x >> link
    mv "$f" moved; rm -f "$f"; mkdir "$d/new"; cat "$f"; ls -A "$d"
done"""
MOUNTS_INSIDE = 'mount --bind "$0" "$0" && exec "$@"'


@pytest.fixture
def site(tmp_path):
    for folder in (disk := tmp_path / "the disk", disk / "in side"):
        folder.mkdir()
        (folder / "a").write_text("raw\n")
    return make_site(tmp_path / "cluster", tape=LibraryConfig(disk=str(disk)))


@pytest.mark.parametrize(
    "wrapper",
    [[], AS_USER, ["setpriv", "--bounding-set=-sys_admin"]],
    ids=["root", "user", "Landlock"],
)
def test_a_command_can_read_the_disk_and_change_nothing_there(site, tmp_path, wrapper):
    mounted = [*AS_ROOT, "--mount", "sh", "-c", MOUNTS_INSIDE, site.cluster.site_buffer / "in side"]
    worker = [*mounted, *wrapper, sys.executable, "-c", WORKER, tmp_path, HARM]
    done = subprocess.run(worker, capture_output=True, text=True)
    assert done.stdout == "raw\na\nin side\nraw\na\n\n", done.stderr


def test_a_scratch_on_that_disk_is_refused(site):
    with pytest.raises(BadInput, match="another --scratch"):
        CommandRunner("id", site.cluster.site_buffer / "tmp", 100, {}, site=site)
