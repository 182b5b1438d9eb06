"""The whole check on one machine, through the command line, with a few faults."""

import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from multiprocessing.connection import wait
from pathlib import Path

from carousel.client import Client
from carousel.net import ports
from checker import archive, herd, tape_reads
from checker.record import Recorder

FILES = 150
PILOTS = 200
COORDINATORS = ["c1", "c2", "c3"]
STORAGE = ["s1", "s2", "s3"]
LIBRARIES = {"main": "tape", "east": "east", "west": "west"}  # with their services
TIME_SCALE = 2_000
PATIENCE_S = 120
NO_MAJORITY_S = 4
# A watcher's last sample must come after the last removal.
LAST_SAMPLE_S = 1.5


def until(
    condition: Callable[[], bool], what: str, patience_s: float = PATIENCE_S, pause_s: float = 0.1
) -> None:
    deadline = time.monotonic() + patience_s
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {patience_s} s for {what}")
        time.sleep(pause_s)


@contextmanager
def checker(record: Path, *words: object) -> Iterator[subprocess.Popen]:
    command = [sys.executable, "-m", "checker", "--record", record, *map(str, words)]
    with subprocess.Popen(command, cwd=Path(__file__).parent.parent) as process:
        try:
            yield process
        finally:
            process.terminate()


@contextmanager
def noted(recorder: Recorder, fault: str, node: str, how: str) -> Iterator[None]:
    recorder.add("begin", fault=fault, node=node, how=how)
    yield
    recorder.add("end", node=node)


class Site:
    def __init__(self, recorder: Recorder, folder: Path) -> None:
        self.recorder, self.cluster = recorder, folder / "cluster"

    def up(self) -> None:
        """Start what is not running. The nodes keep their journals in the record."""
        self.carousel("up", "--journal", self.recorder.folder / tape_reads.FOLDER)

    def carousel(self, *words: object) -> None:
        program = Path(sys.executable).with_name("carousel")
        subprocess.run(
            [program, *map(str, words), "--cluster", self.cluster], check=True, stdout=sys.stderr
        )

    def kill(self, node: str) -> None:
        pid = int((self.cluster / "run" / f"{node}.pid").read_text().split()[0])
        handle = os.pidfd_open(pid)
        os.kill(pid, signal.SIGKILL)
        wait([handle])
        os.close(handle)


def strike(site: Site, client: Client, libraries: bool) -> None:
    def committed() -> int:
        return sum(campaign.committed for campaign in client.status().campaigns)

    def progress(commits: int = 30) -> None:
        goal = committed() + commits
        until(lambda: committed() >= goal, "more commits")

    def herd_is_linked() -> bool:
        return sum(p.workers for p in client.status().pools if p.name == herd.POOL) == PILOTS

    progress()
    until(herd_is_linked, "the herd")
    for service in ("tape", "east") if libraries else ():
        with noted(site.recorder, "tape", service, "kill"):
            site.kill(service)
            progress(2 * FILES)
            site.up()
    leader = next(c.name for c in client.status().coordinators if c.role == "leader")
    if libraries:
        site.recorder.add("begin", fault="tape", node="west", how="kill")
        site.kill("west")
    with noted(site.recorder, "coordinator", leader, "wipe"):
        site.kill(leader)
        shutil.rmtree(site.cluster / "data" / leader)
        progress()
        until(herd_is_linked, "the herd's return")
        site.up()
    if libraries:
        site.recorder.add("end", node="west")
    with noted(site.recorder, "storage", "s1", "wipe"):
        site.kill("s1")
        shutil.rmtree(site.cluster / "data" / "s1")
        site.up()
    progress()
    for node in COORDINATORS[:2]:
        site.kill(node)
    with noted(site.recorder, "majority", "all", "kill"):
        time.sleep(NO_MAJORITY_S)
    site.up()
    progress()
    until(herd_is_linked, "the herd's return")


def mirror(site: Site, folder: Path) -> list[list[object]]:
    """Put each third of the files in two of three libraries, and return what to add."""
    names, listings, third = list(LIBRARIES), [], FILES // len(LIBRARIES)
    with (site.cluster / "cluster.toml").open("a") as file:
        for drives, name in enumerate(names[1:], 2):
            file.write(f'\n[library.{name}]\nkind = "library"\ndrives = {drives}\n')
            file.write(f"time_scale = {TIME_SCALE}\n")
    for part in range(len(names)):
        raw = archive.write(folder / f"part{part}", third, first=part * third)
        for copy in (0, 1):
            name, listing = names[(part + copy) % len(names)], folder / f"{part}.{copy}.csv"
            site.carousel("library", "ingest", raw, "--library", name, "--inventory", listing)
            listings.append([listing, *["--second-copies"] * copy])
    return listings


def fingerprint(site: Site) -> dict[str, str]:
    prints = ((shelf.name, archive.fingerprint(shelf)) for shelf in site.cluster.glob("tape*"))
    return {f"{shelf}/{name}": sha for shelf, its in prints for name, sha in its.items()}


def run(recorder: Recorder, record: Path, folder: Path, libraries: bool = False) -> None:
    site = Site(recorder, folder)
    port = f"--port={ports.claim_block().start}"
    site.carousel(
        "init", port, "--coordinators=3", "--cap=1500kB", f"--time-scale={TIME_SCALE}", "--slots=24"
    )
    if libraries:
        listings = mirror(site, folder)
    else:
        site.carousel("library", "ingest", archive.write(folder, FILES))
        listings = [[site.cluster / f"{archive.DATASET}.csv"]]
    recorder.add("tapes", sha256=fingerprint(site))
    with ExitStack() as stack:
        stack.callback(site.carousel, "down")
        site.up()
        for listing in listings:
            site.carousel("inventory", "add", *listing)
        for node in STORAGE:
            stack.enter_context(
                checker(record, "watch", node, site.cluster / "data" / node / "buffer")
            )
        stack.enter_context(checker(record, "poll", site.cluster))
        stack.enter_context(checker(record, "herd", site.cluster, PILOTS))
        produce = ["--produce", folder / "delivered"]
        load = stack.enter_context(checker(record, "load", site.cluster, FILES, 1, *produce))
        strike(site, stack.enter_context(Client(site.cluster, patience_s=PATIENCE_S)), libraries)
        (record / "stop").touch()
        load.wait()
        time.sleep(LAST_SAMPLE_S)
    recorder.add("tapes", sha256=fingerprint(site))
