"""Keep a cluster of 81d249f5, and a backup of it, with campaigns over members and folders.

python -m tests.formats.bundles NAME CAROUSEL, where CAROUSEL is that release's command.
"""

import io
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

from tests.support.clusters import Shell

MEMBERS = {f"/raw/b{bundle}.tar/f{n}": f"{bundle}{n}" for bundle in range(2) for n in range(3)}
FOLDERS = {f"/raw/s{folder}/f{n}": f"{folder}-{n}" for folder in range(2) for n in range(2)}
BY_MEMBER, BY_FOLDER = (
    ["cat", "{inputs}", ">", "out"],
    ["sh", "-c", 'cat "$0"/*', "{input}", ">", "out"],
)


def record(carousel: Shell) -> None:
    """`ended` has run. The two others wait, since no drive may read."""
    for name, text in FOLDERS.items():
        (path := carousel.folder / name[1:]).parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)
    for name, text in MEMBERS.items():
        with tarfile.open(carousel.folder / Path(name[1:]).parent, "a") as tar:
            (head := tarfile.TarInfo(Path(name).name)).size = len(text)
            tar.addfile(head, io.BytesIO(text.encode()))
    carousel.init("--coordinators", 1, "--cap", "100kB", "--time-scale", 5_000, "--slots", 2)
    carousel("library", "ingest", "raw")
    carousel("up")
    try:
        carousel("inventory", "add", "cluster/raw.csv")
        carousel("inventory", "index", "/raw/*.tar")
        members = {"members": ["/raw/*.tar/*"], "files_per_task": 2}
        carousel("submit", carousel.campaign("ended", BY_MEMBER, members), "--wait")
        carousel("limit", "--drives", 0)
        carousel("submit", carousel.campaign("members", BY_MEMBER, members))
        carousel("submit", carousel.campaign("folders", BY_FOLDER, {"folders": ["/raw/s?"]}))
        carousel("backup", "catalog.tar")
    finally:
        carousel("down")


if __name__ == "__main__":
    archive = Path(__file__).resolve().with_name(sys.argv[1])
    with tempfile.TemporaryDirectory() as name:
        record(Shell(Path(name), [sys.argv[2]]))
        for part in ("secrets", "logs", "run", "data/w1", "../raw"):
            shutil.rmtree(Path(name, "cluster", part), ignore_errors=True)
        for unwanted in [*Path(name).rglob("etcd.log"), *Path(name).rglob("wal/*.tmp")]:
            unwanted.unlink()
        shutil.make_archive(str(archive), "zip", name)
