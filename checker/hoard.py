"""A failover, a storage node's restart, a restore and a cancel, while very many files are staged.

A watcher could not sample so many, so this has a cluster of its own, and looks at the folders only
between the faults. The files are put straight on the nodes' disks, as an earlier run would have
left them, and no drive may read. A paused campaign claims them all, and another runs on a few,
which a third keeps through the cancel. A production on those is redone through the faults.
"""

import os
import shutil
import time
import zlib
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

from carousel.client import Client
from carousel.net import ports
from carousel.protocol.commands import ChangeCampaign, Limit, Redo
from carousel.protocol.status import Status
from checker.judge import RESUME_S
from checker.local import COORDINATORS, PATIENCE_S, STORAGE, Site, until
from checker.record import Recorder

CONTENT = b"hoarded\n"
SCRIPT = "sleep 0.1; cp {inputs} {output}"
BUSY_FILES, TASKS_PER_BUSY_FILE = 300, 200
START_S = 10
REMOVAL_S = 300


def plant(buffer: Path, files: range) -> None:
    ending = f"{len(CONTENT)}-{zlib.adler32(CONTENT)}.new"
    for file in files:
        (buffer / f"{file + 1}-{file}-{ending}").write_bytes(CONTENT)


def declare(client: Client, folder: Path, files: int) -> None:
    rows = (f"/f{n},T{n // 100_000},{n * len(CONTENT)},{len(CONTENT)}" for n in range(files))
    (folder / "files.csv").write_text("\n".join(["file,cartridge,position,size", *rows]))
    client.command(Limit(drives=0))
    client.add_inventory(folder / "files.csv")
    busy = [task % BUSY_FILES for task in range(BUSY_FILES * TASKS_PER_BUSY_FILE)]
    for name, inputs in (("hoard", range(files)), ("kept", range(BUSY_FILES)), ("busy", busy)):
        pairs = (f"t{task},/f{file}" for task, file in enumerate(inputs))
        (folder / f"{name}.csv").write_text("\n".join(["task,file", *pairs]))
        keys = f'name = "{name}"\nscript = "{SCRIPT}"\ninputs.tasks = "{name}.csv"\n'
        (folder / f"{name}.toml").write_text(keys)
        client.submit(folder / f"{name}.toml")
    for name in ("hoard", "kept"):
        client.command(ChangeCampaign(campaign=name, verb="pause"))


def produce(client: Client, folder: Path) -> None:
    """Submit a campaign with a bad release and a step that delivers, and redo it half-way."""
    (folder / "make.toml").write_text(
        'name = "make"\nscript = "echo bad > {output}/out"\ninputs.tasks = "kept.csv"\n'
        "intermediate = true\npriority = 1\n"
    )
    (folder / "merge.toml").write_text(
        'name = "merge"\nscript = "cat {inputs} > {output}/out"\ninputs.outputs_of = "make"\n'
        f'inputs.files_per_task = 4\npriority = 1\ndestination.url = "{folder / "delivered"}"\n'
        'destination.path = "{output_id}/{file}"\n'
    )
    for name in ("make", "merge"):
        client.submit(folder / f"{name}.toml")
    until(lambda: any(folder.glob("delivered/*/out")), "the first delivery")
    good = ["sh", "-c", 'sleep 0.1; cat "$0"', "{input}", ">", "out"]
    client.command(Redo(campaign="make", name="fix", revision=1, command=good))


def leader_of(status: Status) -> str:
    return next(one.name for one in status.coordinators if one.role == "leader")


def restore(site: Site, leader: str) -> None:
    """Go on from the leader's disk alone, which lacks no commit."""
    backup = site.cluster / "catalog.tar"
    for name in sorted(COORDINATORS, key=leader.__eq__):
        site.kill(name)
    site.carousel("backup", backup, "--from-disk", leader)
    for name in COORDINATORS:
        shutil.rmtree(site.cluster / "data" / name)
    site.carousel("restore", backup, "--yes")
    site.carousel("up")
    site.carousel("accept", "--all", "--yes")


def is_delivered_once(site: Site, folder: Path) -> bool:
    """Whether the files that stand have each busy file's bytes once, and nothing else."""
    site.carousel("wait", "make", "merge", f"--timeout={2 * PATIENCE_S}")
    site.carousel("outputs", "merge", "--link", folder / "links")
    return b"".join(map(Path.read_bytes, folder.glob("links/*/out"))) == CONTENT * BUSY_FILES


def run(recorder: Recorder, folder: Path, files: int) -> None:
    site = Site(recorder, folder)
    buffers = [site.cluster / "data" / node / "buffer" for node in STORAGE]
    port = f"--port={ports.claim_block().start}"
    site.carousel("init", port, "--coordinators=3", "--cap=1GB", "--slots=4")

    def committed() -> int:
        return sum(campaign.committed for campaign in client.status().campaigns)

    def is_whole(status: Status) -> bool:
        return status.buffer.files == files and all(n.state == "up" for n in status.storage)

    def look(after: str, **facts: object) -> None:
        held = [int(name.split("-")[1]) for buffer in buffers for name in os.listdir(buffer)]
        mirrored = [file for file in held if file < BUSY_FILES and after != "cancel"]
        on_disk = len(held) - len(mirrored) + len(set(mirrored))  # a busy file may have mirrors
        recorder.add("hoard", after=after, files=files, on_disk=on_disk, **facts)

    with ExitStack() as stack:
        stack.callback(site.carousel, "down")
        site.carousel("up")
        client = stack.enter_context(Client(site.cluster, patience_s=PATIENCE_S))
        declare(client, folder, files)
        for number, (node, buffer) in enumerate(zip(STORAGE, buffers, strict=True)):
            plant(buffer, range(number, files, len(STORAGE)))
            site.kill(node)
        site.carousel("up")
        until(lambda: is_whole(client.status()) and committed() > 0, "the first commits")
        produce(client, folder)

        before, began = client.status(), time.monotonic()
        site.kill(leader_of(before))
        goal = committed() + 20  # more than the workers can have had in hand
        until(lambda: committed() >= goal, "new attempts to commit")
        seconds = time.monotonic() - began
        until(lambda: is_whole(client.status()), "the new leader to know the buffer")
        site.carousel("up")
        look("failover", seconds=seconds, leaders=client.status().epoch - before.epoch)

        before = client.status()
        site.kill(STORAGE[0])
        until(lambda: not is_whole(client.status()), "the node to be missed")
        began = time.monotonic()
        site.carousel("up")
        until(lambda: is_whole(client.status()), "the node's return")
        seconds = time.monotonic() - began
        look("restart", seconds=seconds, leaders=client.status().epoch - before.epoch)

        began = time.monotonic()
        restore(site, leader_of(client.status()))
        until(lambda: is_whole(client.status()), "the restored leader to know the buffer")
        seconds = time.monotonic() - began
        look("restore", seconds=seconds, leaders=0, right=is_delivered_once(site, folder))

        before, began = client.status(), time.monotonic()
        for name in ("busy", "hoard"):
            client.command(ChangeCampaign(campaign=name, verb="cancel"))
        until(lambda: client.status().buffer.files <= BUSY_FILES, "the removals", 2 * REMOVAL_S)
        seconds = time.monotonic() - began
        look("cancel", seconds=seconds, leaders=client.status().epoch - before.epoch)


def broken(rows: list[dict]) -> Iterator[str]:
    looks = {row["after"]: row for row in rows if row["kind"] == "hoard"}
    limits_s = {
        "failover": RESUME_S,
        "restart": START_S,
        "restore": PATIENCE_S,
        "cancel": REMOVAL_S,
    }
    for after, most_s in limits_s.items():
        if not (row := looks.get(after)):
            yield f"the {after} never ended"
            continue
        if row["seconds"] > most_s:
            yield f"the {after} took {row['seconds']:.1f} s"
        if row["leaders"] != (after == "failover"):
            yield f"the {after} brought {row['leaders']} new leaders"
        if not row.get("right", True):
            yield f"after the {after}, the destination has the wrong bytes"
        if row["on_disk"] != (claimed := BUSY_FILES if after == "cancel" else row["files"]):
            yield f"after the {after}, {claimed:,} files were claimed and {row['on_disk']:,} staged"


def report(rows: list[dict]) -> int:
    for row in (row for row in rows if row["kind"] == "hoard"):
        print(f"{row['after']} with {row['files']:,} staged files: {row['seconds']:.1f} s")
    problems = list(broken(rows))
    print("hoard:", "BROKEN" if problems else "kept", *(f"\n    {text}" for text in problems))
    return int(bool(problems))
