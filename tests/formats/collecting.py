"""Keep a cluster, and a backup of it, in the middle of a `collect` of release 0.5.0.

Run it under that release: python -m tests.formats.collecting NAME
"""

import os
import shutil
import sys
import tempfile
from pathlib import Path

from carousel.client import Client
from carousel.protocol.commands import Collect
from tests.formats.halfway import HERE
from tests.support.clusters import Shell, write_files
from tests.support.sites import eventually

FILES, OLD_LEFT = 24, 6
# The nodes' removals hang once only so many old files are left.
HANG = f"""
import sys, time
if "storage" in sys.orig_argv:
    from carousel.storage.destinations.folder import Folder
    def remove(self, *given, then=Folder.remove):
        if len(list(self.root.glob("*/*/old"))) == {OLD_LEFT}:
            time.sleep(1e6)
        then(self, *given)
    Folder.remove = remove
"""


def record(carousel: Shell) -> None:
    write_files(carousel.folder / "raw", FILES, 100)
    carousel.init("--coordinators", 1, "--storage", 3, "--cap", "100kB", "--time-scale", 5_000)
    carousel("library", "ingest", "raw")
    with carousel.cluster() as local, Client(carousel.site) as client:
        carousel("inventory", "add", "cluster/raw.csv")
        there = {"url": f"{HERE}/out", "path": "{task}/{output_id}/{file}", "drop": True}
        old, new = (["cp", "{input}", f"{{output}}/{name}"] for name in ("old", "new"))
        carousel("submit", carousel.campaign("reco", old, {"datasets": ["raw"]}, destination=there))
        carousel("wait", "reco")
        carousel("redo", "reco", "--name", "fix", "--revision", 1, "--yes", "--", *new)
        carousel("wait", "reco")
        client.command(Collect(campaign="reco"))
        eventually(lambda: len(list(carousel.folder.glob("out/*/*/old"))) == OLD_LEFT, 60)
        carousel("backup", "catalog.tar")
        for name in local.names:
            local.pause(name)
        for name in local.names:
            local.kill(name)


if __name__ == "__main__":
    archive = Path(__file__).resolve().with_name(sys.argv[1])
    with tempfile.TemporaryDirectory() as name, tempfile.TemporaryDirectory() as planted:
        Path(planted, "sitecustomize.py").write_text(HANG)
        os.environ["PYTHONPATH"] = planted
        os.chdir(name)
        record(Shell(Path(name)))
        for part in ("secrets", "logs", "run", "data/w1", "../raw"):
            shutil.rmtree(Path("cluster", part), ignore_errors=True)
        for mark in Path("cluster").glob("data/*/in-use"):  # its node has been killed
            mark.unlink()
        shutil.make_archive(str(archive), "zip", name)
