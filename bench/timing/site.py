"""Makes the cluster, and runs each machine's part of it."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

from msgspec.structs import replace

from bench.fleet.folder import CLUSTER, RECORD, note
from bench.timing.meter import meter
from carousel.client import Client
from carousel.config import LibraryConfig, Listener
from carousel.site import init
from carousel.tape.simulator import ingest

PLAN = Path("plan.json")
PID = Path("node.pid")
CALIBRATION_BYTES = 10**8
MOUNT_S = 5  # a mount only delays the start
SERVER_PORT = 7_399
ROLES = {"coordinators": "c", "servers": "t", "storage": "s", "workers": "w"}


def plan() -> dict:
    return json.loads(PLAN.read_text())


def role_of(host: str) -> tuple[str, str]:
    """Return a machine's role, and the name of its node."""
    hosts = plan()
    for role, letter in ROLES.items():
        if host in hosts[role]:
            return role, f"{letter}{hosts[role].index(host) + 1}"
    return "head", "tape"


def found(
    drives: int,
    seconds: float,
    file_mb: int,
    share_gb: float,
    calibrations: int,
    seed: int,
    scale: int,
    **hosts,
):
    servers = [
        Listener(name=f"t{n}", host=host, port=SERVER_PORT, listen="0.0.0.0")
        for n, host in enumerate(hosts["servers"], 1)
    ]
    library = LibraryConfig(drives=drives, mount_s=MOUNT_S, server=servers)
    library = replace(library, drive_bytes_per_s=library.drive_bytes_per_s // scale)
    share_bytes, file_bytes = int(share_gb * 1e9 / scale), file_mb * 10**6 // scale
    site = init.create(
        CLUSTER,
        cap_bytes=share_bytes * len(hosts["storage"]),
        buffer_bytes=share_bytes,
        coordinators=hosts["coordinators"],
        storage=hosts["storage"],
        tape=library,
        tls=True,
    )
    reachable = {
        kind: [replace(node, listen="0.0.0.0") for node in getattr(site.cluster, kind)]
        for kind in ("coordinator", "storage")
    }
    init.save(site.folder, replace(site.cluster, **reachable))
    count = round(seconds * library.drive_bytes_per_s / file_bytes)
    datasets = {f"raw{seed}-{drive}": (count, file_bytes) for drive in range(drives)}
    datasets |= {"calibrations": (calibrations, CALIBRATION_BYTES // scale)} if calibrations else {}
    for name, files in datasets.items():  # each dataset gets a cartridge
        ingest.generate(*files, site.folder, library, site.folder / f"{name}.csv", name, 10**13)
    facts = {"drives": drives, "drive_bytes_per_s": library.drive_bytes_per_s, "mount_s": MOUNT_S}
    PLAN.write_text(json.dumps(hosts | facts | {"seed": seed, "scale": scale}))


def node(host: str, slots: int, scratch: Path, is_metered: bool) -> None:
    role, name = role_of(host)
    journal = f"--journal={RECORD.resolve()}"
    scratch.mkdir(exist_ok=True)
    words = {
        "head": ["tape", journal],
        "coordinators": ["coordinator", name],
        "servers": ["tape", name],
        "storage": ["storage", name, journal],
        "workers": [
            "worker",
            f"--name={name}",
            f"--slots={slots}",
            f"--scratch={scratch}",
            journal,
        ],
    }[role]
    note("machine", role=role, name=name, cores=os.cpu_count(), slots=slots)
    with (RECORD / "node.log").open("a") as log:
        # The child is never reaped, so its id stays good for `kill`.
        child = subprocess.Popen(["carousel", *words], stderr=log, start_new_session=True)
    PID.write_text(str(child.pid))
    if is_metered:
        meter(child.pid)
    else:
        signal.pause()


def kill(host: str, names: list[str]) -> None:
    role, name = role_of(host)
    if role == "coordinators" and "leader" in names:
        with Client(CLUSTER) as client:
            names = [it.name for it in client.status().coordinators if it.role == "leader"]
        time.sleep(2)  # so that every coordinator has asked about the same leader
    if name in names:
        os.killpg(int(PID.read_text()), signal.SIGKILL)
        note("kill", at=time.time(), name=name)
