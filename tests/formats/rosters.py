"""Keep a cluster that was restored and changed its witnesses.

Run `python -m tests.formats.rosters NAME COORDINATORS` under the release whose folder is kept.
"""

import os
import re
import shutil
import sys
import tempfile
from pathlib import Path

from tests.support.clusters import Shell, write_files
from tests.support.sites import eventually

FILES, MOST_BYTES = 12, 300
COPY = ["cat", "{input}", ">", "{input_name}"]


def name_witnesses(carousel: Shell, *names: str) -> None:
    path = carousel.site.folder / "cluster.toml"
    path.write_text(re.sub(r"witnesses = \[[^]]*]", f"witnesses = {[*names]}", path.read_text()))


def record(carousel: Shell, coordinators: int) -> None:
    """`early.tar` is from before all that, and `late.tar` from the end. `waiting` is staged."""
    write_files(carousel.folder / "raw", FILES, MOST_BYTES)
    carousel.init("--storage", 4, "--coordinators", coordinators, "--cap", "100kB")
    carousel("library", "ingest", "raw")
    name_witnesses(carousel, "s1", "s2")
    with carousel.cluster():
        carousel("inventory", "add", "cluster/raw.csv")
        carousel("submit", carousel.campaign("first", COPY, {"datasets": ["raw"]}), "--wait")
        carousel("backup", "early.tar")
    carousel("restore", "early.tar", "--yes")
    with carousel.cluster():
        carousel("submit", carousel.campaign("second", COPY, {"datasets": ["raw"]}), "--wait")
    name_witnesses(carousel, "s3", "s4")
    with carousel.cluster():
        gated = ["sh", "-c", 'until [ "$MENDED" ]; do sleep 1; done; cat "$0"', *COPY[1:]]
        carousel("submit", carousel.campaign("waiting", gated, {"datasets": ["raw"]}))
        eventually(lambda: len(carousel.staged()) == FILES)
        carousel("backup", "late.tar")


def finish(carousel: Shell, campaigns: list[str], raw: dict[str, bytes], restored=False) -> None:
    with carousel.cluster():
        assert [row["name"] for row in carousel.json("status")["campaigns"]] == campaigns
        if restored:
            carousel("accept", "--all", "--yes")
        carousel("wait", *campaigns, "--timeout", "2m")
        for name in campaigns:
            shutil.rmtree(folder := carousel.folder / name, ignore_errors=True)
            carousel("outputs", name, "--fetch", name, "--path", "{file}")
            assert {path.name: path.read_bytes() for path in folder.iterdir()} == raw


if __name__ == "__main__":
    archive = Path(__file__).resolve().with_name(sys.argv[1])
    with tempfile.TemporaryDirectory() as name:
        os.chdir(name)
        record(Shell(Path(name)), int(sys.argv[2]))
        for part in ("secrets", "logs", "run", "data/w1", "../raw"):
            shutil.rmtree(Path("cluster", part), ignore_errors=True)
        for unwanted in [*Path("cluster").rglob("etcd.log"), *Path("cluster").rglob("wal/*.tmp")]:
            unwanted.unlink()
        shutil.make_archive(str(archive), "zip", name)
