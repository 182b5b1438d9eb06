"""Keep a cluster, and a backup of it, in the middle of a replacing redo of release 0.3.0.

Run it under that release: python -m tests.formats.replacing NAME
"""

import os
import shutil
import sys
import tempfile
from pathlib import Path

from tests.formats.halfway import BAD_RELEASE, COPY, HERE, let_through
from tests.support.clusters import Shell, write_files
from tests.support.sites import eventually

FILES, MOST_BYTES = 12, 300


def record(carousel: Shell) -> None:
    def redo_reaches(count: int) -> None:
        let_through("fix", range(count))
        for name in ("fix", "skim"):
            eventually(lambda it=name: carousel.json("status", it)["delivered"] == count, 60)

    write_files(carousel.folder / "raw", FILES, MOST_BYTES)
    carousel.init("--coordinators", 1, "--storage", 3, "--cap", "100kB", "--slots", 100)
    carousel("library", "ingest", "raw")
    with carousel.cluster() as local:
        carousel("inventory", "add", "cluster/raw.csv")
        there = {"url": f"{HERE}/flat", "path": "{file}", "drop": False}
        keys = {"datasets": ["raw"]}
        carousel("submit", carousel.campaign("reco", BAD_RELEASE, keys, destination=there))
        there = {"url": f"{HERE}/skimmed", "drop": True, "replace_superseded": True}
        copy, keys = ["cp", "{input}", "{output}"], {"outputs_of": "reco"}
        carousel("submit", carousel.campaign("skim", copy, keys, destination=there))
        carousel("wait", "reco", "skim")
        redo = "reco", "--name", "fix", "--revision", 1, "--replace-superseded", "--yes"
        carousel("redo", *redo, "--", *COPY)
        redo_reaches(4)
        carousel("backup", "catalog.tar")
        redo_reaches(7)
        for name in local.names:
            local.pause(name)
        for name in local.names:
            local.kill(name)


if __name__ == "__main__":
    archive = Path(__file__).resolve().with_name(sys.argv[1])
    with tempfile.TemporaryDirectory() as name, tempfile.TemporaryDirectory() as gates:
        os.environ["GATES"] = gates
        os.chdir(name)
        record(Shell(Path(name)))
        for part in ("secrets", "logs", "run", "data/w1", "../raw"):
            shutil.rmtree(Path("cluster", part), ignore_errors=True)
        shutil.make_archive(str(archive), "zip", name)
