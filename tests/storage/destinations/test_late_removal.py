"""On real processes, a removal hangs while its successors are lost."""

import os

from carousel.client import Client
from carousel.protocol.commands import Collect
from tests.support.clusters import Shell, write_files
from tests.support.exports import standing, tree
from tests.support.sites import eventually

# The removal of an old file says that it has begun, and then waits for the gate to open.
HANG = """
import sys, time
if "storage" in sys.orig_argv:
    from carousel.storage.destinations.folder import Folder
    def remove(self, path, output_id, then=Folder.remove):
        while path.endswith("/old") and not self.root.with_name("open").exists():
            self.root.with_name("begun").touch()
            time.sleep(0.05)
        then(self, path, output_id)
    Folder.remove = remove
"""


def test_lost_successors_are_delivered_again_across_a_pause_and_a_failover(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(HANG)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    carousel, raw, out = (
        Shell(tmp_path),
        write_files(tmp_path / "raw", 6, 200_000),
        tmp_path / "out",
    )
    carousel.init("--time-scale", 5_000, "--coordinators", 1, "--storage", 3)
    there = {"url": str(out), "path": "{task}/{output_id}/{file}", "drop": True}
    old, new = (["cp", "{input}", f"{{output}}/{name}"] for name in ("old", "new"))
    with carousel.cluster() as local, Client(carousel.site) as client:
        carousel("inventory", "add", carousel.json("library", "ingest", "raw")["inventory"])
        reco = carousel.campaign("reco", old, {"datasets": ["raw"]}, destination=there)
        carousel("submit", reco, "--wait")
        carousel("redo", "reco", "--name", "fix", "--revision", 1, "--yes", "--", *new)
        carousel("wait", "reco")
        client.command(Collect(campaign="reco"))
        eventually((tmp_path / "begun").exists, 60)
        for name in (nodes := ("s1", "s2", "s3")):
            local.pause(name)
        for path in out.glob("*/*/new"):
            path.unlink()
        local.kill("c1")
        (tmp_path / "open").touch()
        for name in nodes:
            local.resume(name)
        local.start()
        local.wait_ready()
        carousel("wait", "reco", "--timeout", "2m")
        assert client.campaign("reco").collects_stopped == 0
        assert carousel.json("audit")["problems"] == []
    assert tree(out) == standing(out) and sorted(tree(out).values()) == sorted(raw.values())
    assert {path.rpartition("/")[2] for path in tree(out)} == {"new"}
