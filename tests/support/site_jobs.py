"""The main job on a whole cluster whose tape is a site's real server, whatever its interface."""

import csv
import hashlib
import random
import zlib
from collections.abc import Callable
from pathlib import Path

from msgspec.structs import replace

from carousel.client import Client
from carousel.site import init
from carousel.tape.gateway import record
from tests.support.clusters import Shell
from tests.support.sites import eventually

COSTS = {"drives": 2, "time_scale": 600, "mount_age_s": 0, "staged_bytes": 600_000}
ODD_NAMES = ["/raw/a b+c&d=e%41#.dat", "/raw/-é'\"$(x)*.dat"]
ABSENT = "/raw/absent"
# A task of the second half, in whichever order they come, waits at the door for the faults.
SCRIPT = (
    'mktemp "$1.XXXXXX"; n=$(ls "$1".* | wc -l); '
    'until [ -e "$1" ] || [ $n -le 20 ]; do sleep 0.1; done; sha256sum < "$2" > "$3"/sum'
)


def made_up(odd_names=ODD_NAMES) -> dict[str, bytes]:
    """Files on both sides of the size from which a node fetches them itself, and an empty one."""
    names = [f"/raw/f{n:04}" for n in range(40)] + odd_names
    files = {
        name: random.Random(n).randbytes((900, 100_000)[n % 2]) for n, name in enumerate(names)
    }
    return files | {"/raw/empty": b""}


def connect(folder: Path, tape) -> Shell:
    shell = Shell(folder)
    shell.init("--cap", "900kB", "--coordinators", 3, "--storage", 3, "--slots", 4)
    init.save(shell.site.folder, replace(shell.site.cluster, tape=tape))
    return shell


def check_the_site(shell: Shell, files: dict[str, bytes]) -> str:
    """Run `library check` on sound files, and return its error for one that is absent."""
    for name in list(files)[-3:]:
        found, body = shell.json("library", "check", name), files[name]
        assert (found["bytes"], found["adler32"]) == (len(body), f"{zlib.adler32(body):08x}")
    return shell.json("library", "check", ABSENT, status=1)["error"]


def scan(shell: Shell, url: str) -> None:
    for changed in (True, False):
        assert shell.json("inventory", "scan", url)["changed"] == changed


def run_main_job(
    shell: Shell,
    files: dict[str, bytes],
    put: Callable[[str, bytes], None],
    find_the_rest: Callable[[], None] | None = None,
) -> None:
    """Two campaigns overlap, while the leader and the gateway are killed. One file reaches the
    site only after its tasks have been held, through `put`. With `find_the_rest`, the listing has
    only some of the files. One of its cartridges has no order.
    """
    files = {ABSENT: b"late" * 30_000} | files
    with (shell.folder / "raw.csv").open("w") as listing:
        table = csv.writer(listing)
        table.writerow(["file", "cartridge", "order", "size", "dataset", "adler32"])
        for n, (name, body) in enumerate(list(files.items())[: 14 if find_the_rest else None]):
            order = "" if n // 8 == 1 else n + 1
            table.writerow(
                [name, f"T{n // 8}", order, len(body), "raw", f"{zlib.adler32(body):#x}"]
            )
    door = shell.folder / "door"
    command = ["sh", "-c", SCRIPT, "sh", str(door), "{input}", "{output}"]
    campaigns = {"all": list(files), "some": [name for name in files if "f001" in name]}
    with shell.cluster() as cluster, Client(shell.site.folder) as client:

        def books():
            return next(it for it in client.status().campaigns if it.name == "all")

        shell("inventory", "add", "raw.csv")
        if find_the_rest:
            find_the_rest()
        shell("submit", shell.campaign("all", command, {"datasets": ["raw"]}))
        shell("submit", shell.campaign("some", command, {"files": ["/raw/f001*"]}))
        eventually(lambda: books().committed >= 4)
        leader = next(it.name for it in client.status().coordinators if it.role == "leader")
        cluster.kill(leader)
        cluster.kill("tape")
        door.touch()
        cluster.start()
        eventually(lambda: books().unreadable and books().committed == len(files) - 1, 90)
        put(ABSENT, files[ABSENT])
        eventually(lambda: books().state == "done", 120)
        for name, inputs in campaigns.items():
            shell("wait", name)
            shell("outputs", name, "--fetch", name)
            sums = [path.read_text()[:64] for path in (shell.folder / name).rglob("sum")]
            assert sorted(sums) == sorted(hashlib.sha256(files[it]).hexdigest() for it in inputs)
        eventually(lambda: not shell.staged())
        in_use = {"staging", "held", "releasing"}
        eventually(lambda: not in_use & {pin.state for pin in record.pins(shell.site.data("tape"))})


def in_doubt(shell: Shell) -> set[str]:
    """The paths that the gateway says may be pinned still, since it was killed during a call."""
    return {pin.path for pin in record.pins(shell.site.data("tape"))}
