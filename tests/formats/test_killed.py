"""A catalog or a backup of an earlier release migrates whole, though it is killed at each step."""

import re
import shutil
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest

from carousel.errors import Unavailable
from carousel.site.local import LocalCluster, NodeDied
from tests.formats import record, rosters
from tests.support.clusters import Shell, move_to_free_ports, write_files

# Each step of a migration renames a file, or marks a folder's format. This runs a command, which
# kills itself just before each step that it has not been killed at. Hashes go by their turn.
KILLED = """
import collections, os, re, signal, sys
from pathlib import Path
from carousel.cli.main import main
if "coordinator" in sys.argv:
    from carousel.coordinator import checkpoints
    async def only_once(*arguments, write=checkpoints.Checkpoints._write):
        await write(*arguments)
        checkpoints.MAX_TAIL_ENTRIES = 10**6
    checkpoints.MAX_TAIL_ENTRIES, checkpoints.Checkpoints._write = 0, only_once
steps, turns = Path(sys.argv.pop(1)), collections.Counter()
def kill(event, words):
    marks = event == "open" and words[1] == "r+" and str(words[0]).endswith("format.json")
    path = words[1] if event == "os.rename" else words[0] if marks else ""
    if path and (found := re.search("/data/(.*)", str(path))):
        step = re.sub("[0-9a-f]{8,}.*", "", found[1]).replace("/", " ")
        turns[step] += 1
        mark = steps / f"{sys.argv[1]} {step} {turns[step]}"
        if "buffer" not in step and not mark.exists():
            mark.touch()
            os.kill(os.getpid(), signal.SIGKILL)
sys.addaudithook(kill)
main()
"""


def migrate(carousel: Shell, backup: str | None = None) -> str:
    """Go on until the coordinator has made a checkpoint of this release, and name the steps."""
    move_to_free_ports(carousel)
    (steps := carousel.folder / "steps").mkdir()
    killed, where = [sys.executable, "-c", KILLED, steps], ["--cluster", carousel.site.folder]
    while backup:
        words = [*killed, "restore", carousel.folder / backup, "--yes", *where]
        done = subprocess.run(words, capture_output=True, text=True)
        assert done.returncode in (0, -signal.SIGKILL), done.stderr
        backup = backup if done.returncode else None
    with LocalCluster(carousel.site) as local:
        local.add("c1", [*killed, "coordinator", "c1", *where])
        node = carousel.site.cluster.storage[-1].name
        local.add(node, [*killed, "storage", node, *where])
        local.start("c1")
        while not re.search(r'"checkpoint"', local.log("c1").read_text()):
            try:
                with suppress(Unavailable):
                    local.wait_ready(0)
            except NodeDied as death:
                assert f"status {-signal.SIGKILL}" in str(death)
            local.start("c1", *(it.name for it in carousel.site.cluster.storage))
    return "\n".join(sorted(path.name for path in steps.iterdir()))


@pytest.mark.parametrize("backup", [None, "late.tar"], ids=["the cluster", "its backup"])
def test_a_log_of_0_3_0(tmp_path, monkeypatch, backup):
    shutil.unpack_archive(Path(__file__).with_name("rosters-0.3-1.zip"), tmp_path)
    monkeypatch.setenv("MENDED", "yes")
    steps = migrate(carousel := Shell(tmp_path), backup)
    for step in "format.json", "index", "blobs  5", "storage", *["restore"] * bool(backup):
        assert step in steps
    raw = write_files(tmp_path / "raw", rosters.FILES, rosters.MOST_BYTES)
    rosters.finish(carousel, ["first", "second", "waiting"], raw, restored=bool(backup))


def test_a_checkpoint_in_the_form_that_0_3_0_wrote(tmp_path):
    shutil.unpack_archive(Path(__file__).with_name("format-1.zip"), tmp_path)
    assert "blobs  5" in migrate(Shell(tmp_path))
    record.carry_on(Shell(tmp_path))
