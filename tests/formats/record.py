"""Keep what this release stores, for every later one to open: python -m tests.formats.record NAME

Record a new archive when a format changes. Never record an old one again.
"""

import gzip
import shutil
import sys
import tempfile
from pathlib import Path

import polars as pl

from tests.support.clusters import GZIP, Shell, write_files
from tests.support.sites import eventually

FILES, MOST_BYTES = 24, 300
# Some large outputs, which are stored differently from small ones.
PADDED = ["sh", "-c", 'cat "$0"; head -c 70000 /dev/zero', "{input}", ">", "{input_name}"]
CHECKPOINTING = """
from carousel.cli.main import main
from carousel.coordinator import checkpoints
checkpoints.MAX_TAIL_ENTRIES = 5
main()
"""


def record(carousel: Shell) -> None:
    write_files(carousel.folder / "raw", FILES, MOST_BYTES)
    carousel.init("--coordinators", 1, "--storage", 2, "--cap", "100kB")
    carousel("library", "ingest", "raw")
    with carousel.cluster() as local:
        local.stop("c1")
        where = ("--cluster", carousel.site.folder)
        local.add("c1", [sys.executable, "-c", CHECKPOINTING, "coordinator", "c1", *where])
        local.start("c1")
        local.wait_ready()
        carousel("inventory", "add", "cluster/raw.csv")
        carousel("submit", carousel.campaign("done", GZIP, {"datasets": ["raw"]}))
        carousel("submit", carousel.campaign("large", PADDED, {"files": ["/raw/f00[01]*"]}))
        carousel(
            "submit", carousel.campaign("held", ["false"], {"files": ["/raw/f002*"]}, retries=0)
        )
        carousel("wait", "done", "large")
        eventually(lambda: carousel.json("status", "held")["held"])
        local.stop("w1")
        carousel("submit", carousel.campaign("paused", GZIP, {"files": ["/raw/f01*"]}))
        carousel("pause", "paused")
        carousel("outputs", "done", "--manifest", "manifest.csv")


def carry_on(carousel: Shell) -> None:
    """Start what `record` has kept, finish its work, and check all of it."""
    raw = write_files((folder := carousel.folder) / "raw", FILES, MOST_BYTES)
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
    before = pl.read_csv(folder / "manifest.csv")
    assert pl.read_csv(folder / "now.csv").select(before.columns).equals(before)
    for name, count in (("done", FILES), ("paused", 10)):
        fetched = {p.stem: gzip.decompress(p.read_bytes()) for p in (folder / name).iterdir()}
        assert len(fetched) == count and fetched.items() <= raw.items()
    assert (folder / "large" / "f001.dat").read_bytes() == raw["f001.dat"] + bytes(70_000)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        record(Shell(folder))
        for part in ("secrets", "logs", "run", "data/c1/uploads", "data/w1", "data/tape", "../raw"):
            shutil.rmtree(folder / "cluster" / part)
        shutil.make_archive(str(Path(__file__).with_name(sys.argv[1])), "zip", folder)
