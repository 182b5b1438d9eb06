"""What a release has stored opens, whole, in this one."""

import gzip
import shutil
from pathlib import Path

import polars as pl
import pytest
from msgspec.structs import replace

from carousel.net import ports
from carousel.site import credentials, init
from tests.formats.record import FILES, MOST_BYTES
from tests.support.clusters import Shell, write_files


@pytest.mark.parametrize("archive", ["format-1"])
def test_a_stored_cluster_carries_on(tmp_path, archive):
    shutil.unpack_archive(Path(__file__).with_name(f"{archive}.zip"), tmp_path)
    carousel, raw = Shell(tmp_path), write_files(tmp_path / "raw", FILES, MOST_BYTES)
    cluster = carousel.site.cluster
    moved = {
        kind: [replace(node, port=ports.free_port()) for node in getattr(cluster, kind)]
        for kind in ("coordinator", "storage")
    }
    credentials.create(init.save(tmp_path / "cluster", replace(cluster, **moved)))
    with carousel.cluster():
        states = {row["name"]: row["state"] for row in carousel.json("status")["campaigns"]}
        assert states == {"done": "done", "large": "done", "held": "held", "paused": "paused"}
        assert "exit 1" in carousel("story", "held", "0")
        assert "submitted before" in carousel("submit", "done.toml")  # its list has another form
        carousel("resume", "paused")
        carousel("wait", "paused")
        for name in ("done", "large", "paused"):
            carousel("outputs", name, "--fetch", name, "--path", "{file}")
        carousel("outputs", "done", "--manifest", "now.csv")
        assert carousel.json("audit")["problems"] == []
    before = pl.read_csv(tmp_path / "manifest.csv")
    assert pl.read_csv(tmp_path / "now.csv").select(before.columns).equals(before)
    for name, count in (("done", FILES), ("paused", 10)):
        fetched = {p.stem: gzip.decompress(p.read_bytes()) for p in (tmp_path / name).iterdir()}
        assert len(fetched) == count and fetched.items() <= raw.items()
    assert (tmp_path / "large" / "f001.dat").read_bytes() == raw["f001.dat"] + bytes(70_000)
