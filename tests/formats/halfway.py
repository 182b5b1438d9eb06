"""Keep a cluster that lost power half-way through its work: python -m tests.formats.halfway NAME

Run it under the release whose folder is to be kept. Never record an old archive again.
"""

import os
import shutil
import sys
import tempfile
from pathlib import Path

from tests.support.clusters import Shell, write_files
from tests.support.sites import eventually

FILES, MOST_BYTES = 60, 300
UNREAD_CARTRIDGE = "TC0015"
# Every node is started in the working folder, so this leads there wherever the archive is unpacked.
HERE = "file:///proc/self/cwd"
# Until MENDED is set, three tasks fail, and each of the others waits for a file in GATES.
SCRIPT = """
if [ -z "$MENDED" ]; then
    case $CAROUSEL_CAMPAIGN/$0 in main/f00[345].dat) exit 3; esac
    until [ -e "$GATES/$CAROUSEL_CAMPAIGN-$0" ]; do sleep 0.1; done
fi
cat "$@"
"""
COPY = ["sh", "-c", SCRIPT, "{input_name}", "{inputs}", ">", "{input_name}"]
BAD_RELEASE = ["echo", "wrong", ">", "{input_name}"]


def let_through(campaign: str, files: range) -> None:
    for file in files:
        Path(os.environ["GATES"], f"{campaign}-f{file:03d}.dat").touch()


def record(carousel: Shell) -> None:
    def reaches(name: str, **counts: int) -> None:
        eventually(lambda: counts.items() <= carousel.json("status", name).items())

    write_files(carousel.folder / "raw", FILES, MOST_BYTES)
    carousel.init("--storage", 3, "--cap", "100kB", "--slots", 100)
    carousel("library", "ingest", "raw")
    with carousel.cluster() as local:
        carousel("inventory", "add", "cluster/raw.csv")
        carousel("submit", carousel.campaign("bad", BAD_RELEASE, {"files": ["/raw/f00*"]}))
        carousel("wait", "bad")
        let_through("fix", range(5))
        carousel("redo", "bad", "--name", "fix", "--revision", 1, "--yes", "--", *COPY)
        reaches("fix", committed=5)

        let_through("pairs", range(10))
        inputs = {"files": ["/raw/f0[01]*"], "files_per_task": 2, "shared": ["/raw/f059.dat"]}
        dropped = {"url": f"{HERE}/dropped", "path": "{file}", "drop": True}
        carousel("submit", carousel.campaign("pairs", COPY, inputs, destination=dropped))
        reaches("pairs", committed=5, delivered=5)

        carousel("hold", UNREAD_CARTRIDGE)
        let_through("main", range(13))
        keys = {"retries": 0, "destination": {"url": f"{HERE}/delivered", "path": "{file}"}}
        carousel("submit", carousel.campaign("main", COPY, {"datasets": ["raw"]}, **keys))
        reaches("main", committed=10, delivered=10)
        Path("delivered").rename("unmounted")
        let_through("main", range(13, 25))
        reaches("main", committed=22, delivered=10, held=3)
        carousel("defer", "main", "5", "--yes")
        reaches("main", held=2, deferred=1)
        for name in local.names:
            local.pause(name)
        for name in local.names:
            local.kill(name)
    Path("unmounted").rename("delivered")


if __name__ == "__main__":
    archive = Path(__file__).resolve().with_name(sys.argv[1])
    with tempfile.TemporaryDirectory() as name, tempfile.TemporaryDirectory() as gates:
        os.environ["GATES"] = gates
        os.chdir(name)
        record(Shell(Path(name)))
        for part in ("secrets", "logs", "run", "data/w1", "../raw"):
            shutil.rmtree(Path("cluster", part), ignore_errors=True)
        for unwanted in [*Path("cluster").rglob("etcd.log"), *Path("cluster").rglob("wal/*.tmp")]:
            unwanted.unlink()
        shutil.make_archive(str(archive), "zip", name)
