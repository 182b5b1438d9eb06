"""Keep a cluster, and a backup of it, that lost power in the middle of several operations.

Run it under release 0.5.0: python -m tests.formats.interrupted NAME
"""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from tests.formats.halfway import BAD_RELEASE, COPY, HERE, let_through
from tests.support.clusters import Shell
from tests.support.sites import eventually

FILES, FILE_BYTES, CAP_FILES = 96, 1_000, 48
SLOW = "--time-scale", 30
SMALL = {"files": ["/raw/f00[0-7].dat"]}
UNTIL_MENDED = ["sh", "-c", '[ -n "$MENDED" ] && cat "$0"', "{input}", ">", "{input_name}"]
# Its redos stop once their revision is withdrawn, and its deletes after three outputs.
STOPPING_COORDINATOR = """
import asyncio
from carousel.cli.main import main
from carousel.coordinator import superseding
from carousel.core.outputs import deletion

async def never(*_):
    await asyncio.Event().wait()

async def first_part(leading, command, outputs, first):
    if command.dry_run:
        return await whole(leading, command, outputs, first)
    await whole(leading, command, [next(deletion.in_parts(outputs))], first)
    leading.redo_lock.release()
    await never()

whole, deletion.PART_OUTPUTS = superseding._delete, 3
superseding._supersede, superseding._delete = never, first_part
main()
"""


def write_raw(folder: Path) -> dict[str, bytes]:
    contents = {f"f{n:03d}.dat": (b"%04d" % n) * (FILE_BYTES // 4) for n in range(FILES)}
    folder.mkdir()
    for name, data in contents.items():
        (folder / name).write_bytes(data)
    return contents


def record(carousel: Shell) -> None:
    def reaches(name: str, **counts: object) -> None:
        eventually(lambda: counts.items() <= carousel.json("status", name).items(), 120)

    def begin(*words: object) -> subprocess.Popen[bytes]:
        return subprocess.Popen([*carousel.command, *map(str, words)])

    write_raw(carousel.folder / "raw")
    cap = CAP_FILES * FILE_BYTES
    carousel.init("--coordinators", 1, "--storage", 2, "--cap", cap, "--slots", 100, *SLOW)
    carousel("library", "ingest", "raw", "--cartridge-size", 48 * FILE_BYTES)
    with carousel.cluster() as local:
        local.stop("c1")
        where = ("--cluster", carousel.site.folder)
        local.add("c1", [sys.executable, "-c", STOPPING_COORDINATOR, "coordinator", "c1", *where])
        local.start("c1")
        local.wait_ready()
        carousel("inventory", "add", "cluster/raw.csv")
        record_outputs(carousel, reaches)

        only = {"files": ["/raw/f0[01]*"]}
        carousel("submit", carousel.campaign("tripped", UNTIL_MENDED, only, retries=50))
        eventually(lambda: carousel.json("status", "tripped")["why"]["limit"] == "breaker", 120)

        # Each task reads one file of each cartridge. Tape stops between the two.
        rows = (f"{n},/raw/f{file:03d}.dat" for n in range(20, 48) for file in (n, n + 48))
        Path("joined.csv").write_text("\n".join(["task,file", *rows, ""]))
        carousel("limit", "--drives", 1)
        before = len(carousel.staged())
        carousel("submit", carousel.campaign("joined", COPY, {"tasks": "joined.csv"}))
        eventually(lambda: len(carousel.staged()) > before + 2, 120)
        local.pause("tape")

        calls = [begin("outputs", "deleted", "--delete", "--yes")]
        reaches("deleted", outputs_deleted=3)
        calls.append(begin("redo", "bad", "--name", "fix", "--revision", 1, "--yes", "--", *COPY))
        reaches("bad", committed=0, superseded=8)
        carousel("backup", "catalog.tar")
        print(carousel("status"))
        for name in local.names:
            local.pause(name)
        for call in calls:
            call.kill()
        for name in local.names:
            local.kill(name)
    Path("unmounted").rename("second")


def record_outputs(carousel: Shell, reaches) -> None:
    """Make the outputs to redo and to delete, a move that is half done, and a half-formed sum."""
    carousel("submit", carousel.campaign("bad", BAD_RELEASE, SMALL), "--wait")
    let_through("deleted", range(8))
    carousel("submit", carousel.campaign("deleted", COPY, SMALL), "--wait")

    let_through("moved", range(3))
    first = {"url": f"{HERE}/first", "path": "{file}"}
    carousel("submit", carousel.campaign("moved", COPY, SMALL, destination=first))
    total = {"outputs_of": "moved", "group_by": "all"}
    carousel("submit", carousel.campaign("sum", ["cat", "{inputs}", ">", "all"], total))
    reaches("moved", delivered=3)
    carousel("amend", "moved", "--destination", f"{HERE}/second", "--destination-path", "{file}")
    reaches("moved", delivered=3)
    Path("second").rename("unmounted")
    let_through("moved", range(3, 6))
    reaches("moved", committed=6, delivered=3)


if __name__ == "__main__":
    archive = Path(__file__).resolve().with_name(sys.argv[1])
    with tempfile.TemporaryDirectory() as name, tempfile.TemporaryDirectory() as gates:
        os.environ["GATES"] = gates
        os.chdir(name)
        record(Shell(Path(name)))
        for part in ("secrets", "logs", "run", "data/w1", "../raw"):
            shutil.rmtree(Path("cluster", part), ignore_errors=True)
        shutil.make_archive(str(archive), "zip", name)
