"""Manifests read from a cursor on a live cluster, and the example that registers them."""

import json
import runpy
import sys
import zlib
from pathlib import Path
from types import SimpleNamespace
from urllib.parse import unquote

from tests.support.live_destinations import FILES, RAW
from tests.support.live_destinations import carousel as carousel
from tests.support.source_tree import ROOT

COPY = ["cp", "{input}", "{output}/a b"]
FIX = ["--task", 0, "--yes", "--", "echo", "good", ">", "a"]


class Rucio:
    """It has the example's calls. Stock permissions allow no `delete_replicas`."""

    def __init__(self):
        self.replicas, self.dataset = {}, set()

    def add_replicas(self, rse, files):
        assert self.replicas.keys().isdisjoint(file["name"] for file in files)
        self.replicas |= {file["name"]: file for file in files}

    def update_replicas_states(self, rse, files):
        """A replica that is being deleted is no longer listed."""
        (file,) = files
        assert file["state"] == "B"
        del self.replicas[file["name"]]

    def attach_dids_to_dids(self, attachments, ignore_duplicate):
        self.dataset |= {did["name"] for did in attachments[0]["dids"]}

    def detach_dids(self, scope, name, dids):
        self.dataset.remove(dids[0]["name"])


def deliver(carousel, name):
    there = {"url": f"{name}-results", "path": "{output_id}/{file}", "drop": True}
    there["routes"] = [{"files": "*", "url": f"{name}-{it}"} for it in ("disk", "tape")]
    carousel("submit", carousel.campaign(name, COPY, RAW, destination=there), "--wait")


def test_each_event_is_read_once_from_a_cursor(carousel, tmp_path):
    def read(since):
        words = "outputs", "read", "--manifest", tmp_path / "new.jsonl", "--since", since
        cursor, lines = carousel.json(*words)["cursor"], (tmp_path / "new.jsonl").read_text()
        return cursor, [json.loads(line)["event"] for line in lines.splitlines()]

    deliver(carousel, "read")
    cursor, events = read(0)
    assert events == ["delivered"] * FILES and read(cursor) == (cursor, [])
    carousel("redo", "read", "--name", "read-fix", *FIX)
    carousel("wait", "read")
    assert sorted(read(cursor)[1]) == ["delivered", "superseded"]
    carousel("amend", "read", "--no-destination")
    assert len(read(0)[1]) == FILES + 2
    carousel("submit", carousel.campaign("kept", COPY, RAW))
    for path, cause in [("a.jsonl", "no destination"), ("a.csv", ".jsonl")]:
        words = "outputs", "kept", "--manifest", path, "--since", 0
        assert cause in carousel.run(*words, status=2).stderr


def test_rucio_comes_to_have_the_files_that_stand(carousel, tmp_path, monkeypatch):
    def register():
        runpy.run_path(str(ROOT / "examples/rucio/register.py"), run_name="__main__")

    rucio = Rucio()
    errors = SimpleNamespace(DataIdentifierNotFound=KeyError, ReplicaNotFound=KeyError)
    monkeypatch.setitem(sys.modules, "rucio.client", SimpleNamespace(Client=lambda: rucio))
    monkeypatch.setitem(sys.modules, "rucio.common.exception", errors)
    words = ["reco", "SITE", "helix:reco", "--cluster", str(carousel.site.folder)]
    words += ["--under", tape := (carousel.site.folder.parent / "reco-tape").as_uri()]
    monkeypatch.setattr(sys, "argv", ["register.py", *words])
    monkeypatch.chdir(tmp_path)
    deliver(carousel, "reco")
    register()
    carousel("redo", "reco", "--name", "fix", *FIX)
    carousel("wait", "reco")
    register()
    assert (len(rucio.dataset), len(rucio.replicas)) == (FILES, FILES + 1)
    carousel("collect", "reco", "--yes")
    carousel("wait", "reco")
    register()
    assert rucio.dataset == rucio.replicas.keys() and len(rucio.dataset) == FILES
    for file in rucio.replicas.values():
        assert file["pfn"].startswith(tape)
        data = Path(unquote(file["pfn"].removeprefix("file://"))).read_bytes()
        assert (file["bytes"], file["adler32"]) == (len(data), f"{zlib.adler32(data):08x}")
