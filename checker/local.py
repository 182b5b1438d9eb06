"""The whole check on one machine, through the command line, with a few faults."""

import os
import select
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from carousel.client import Client
from carousel.net import ports
from checker import archive, herd
from checker.record import Recorder

FILES = 150
PILOTS = 200
COORDINATORS = ["c1", "c2", "c3"]
STORAGE = ["s1", "s2", "s3"]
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

    def carousel(self, *words: object) -> None:
        program = Path(sys.executable).with_name("carousel")
        subprocess.run(
            [program, *map(str, words), "--cluster", self.cluster], check=True, stdout=sys.stderr
        )

    def kill(self, node: str) -> None:
        pid = int((self.cluster / "run" / f"{node}.pid").read_text().split()[0])
        handle = os.pidfd_open(pid)
        os.kill(pid, signal.SIGKILL)
        select.select([handle], [], [])
        os.close(handle)


def strike(site: Site, client: Client) -> None:
    def committed() -> int:
        return sum(campaign.committed for campaign in client.status().campaigns)

    def progress() -> None:
        goal = committed() + 30
        until(lambda: committed() >= goal, "more commits")

    def herd_is_linked() -> bool:
        return sum(p.workers for p in client.status().pools if p.name == herd.POOL) == PILOTS

    progress()
    until(herd_is_linked, "the herd")
    leader = next(c.name for c in client.status().coordinators if c.role == "leader")
    with noted(site.recorder, "coordinator", leader, "wipe"):
        site.kill(leader)
        shutil.rmtree(site.cluster / "data" / leader)
        progress()
        until(herd_is_linked, "the herd's return")
        site.carousel("up")
    with noted(site.recorder, "storage", "s1", "wipe"):
        site.kill("s1")
        shutil.rmtree(site.cluster / "data" / "s1")
        site.carousel("up")
    progress()
    for node in COORDINATORS[:2]:
        site.kill(node)
    with noted(site.recorder, "majority", "all", "kill"):
        time.sleep(NO_MAJORITY_S)
    site.carousel("up")
    progress()
    until(herd_is_linked, "the herd's return")


def run(recorder: Recorder, record: Path, folder: Path) -> None:
    site = Site(recorder, folder)
    raw = archive.write(folder, FILES)
    port = f"--port={ports.claim_block().start}"
    site.carousel(
        "init", port, "--coordinators=3", "--cap=1500kB", "--time-scale=2000", "--slots=24"
    )
    site.carousel("library", "ingest", raw)
    recorder.add("tapes", sha256=archive.fingerprint(site.cluster / "tape"))
    with ExitStack() as stack:
        stack.callback(site.carousel, "down")
        site.carousel("up")
        site.carousel("inventory", "add", site.cluster / f"{archive.DATASET}.csv")
        for node in STORAGE:
            stack.enter_context(
                checker(record, "watch", node, site.cluster / "data" / node / "buffer")
            )
        stack.enter_context(checker(record, "poll", site.cluster))
        stack.enter_context(checker(record, "herd", site.cluster, PILOTS))
        produce = ["--produce", folder / "delivered"]
        load = stack.enter_context(checker(record, "load", site.cluster, FILES, 1, *produce))
        strike(site, stack.enter_context(Client(site.cluster, patience_s=PATIENCE_S)))
        (record / "stop").touch()
        load.wait()
        time.sleep(LAST_SAMPLE_S)
    recorder.add("tapes", sha256=archive.fingerprint(site.cluster / "tape"))
