"""Runs two campaigns on a stand-in for an HSM whose disk is the buffer, under random faults.

    python -m bench.site_faults FOLDER FIRST_SEED LAST_SEED

Nodes are killed, paused and wiped, and the site evicts files early. For each seed it checks every
output, the cap, and that the site's disk ends as it began.
"""

import hashlib
import random
import shutil
import sys
import threading
import time
from pathlib import Path

from msgspec.structs import replace

from carousel.client import Client
from carousel.site import init
from carousel.site.local import LocalCluster
from tests.support.clusters import Shell, write_files
from tests.support.exports import tree
from tests.support.hsm import Hsm, start_on_hsm
from tests.support.sites import eventually

CAP_BYTES, FILES, FAULTS = 4_000_000, 150, 8
SUMS = ["sh", "-c", 'sleep 0.6; cat "$@" | sha256sum', "sh", "{inputs}", ">", "{input_name}"]


def strike(
    draw: random.Random, local: LocalCluster, client: Client, hsm: Hsm, ours: set[str]
) -> str:
    leader = next(it.name for it in client.status().coordinators if it.role == "leader")
    name = draw.choice([leader, "s1", "s2", "tape", "tape2"])
    kind = draw.choice(["kill", "pause", "evict", "wipe" if "tape" in name else "kill"])
    if kind == "evict":
        for file in sorted(ours.intersection(hsm.online()))[:3]:
            try:
                hsm.evict(file)
            except FileNotFoundError:  # it has just been released
                continue
            with (hsm.folder / "calls").open("a") as calls:
                calls.write(f"evict {file}\n")
        return kind
    (local.pause if kind == "pause" else local.kill)(name)
    if kind == "wipe":
        local.wipe(name)
    time.sleep(draw.choice([0.2, 3, 14]))
    local.resume(name) if kind == "pause" else local.start(name)
    return f"{kind} {name}"


def run(folder: Path, seed: int) -> str:
    draw, carousel = random.Random(seed), Shell(folder)
    raw = write_files(folder / "raw", FILES, 300_000, seed)
    hsm = start_on_hsm(carousel, raw, "--cap", f"{CAP_BYTES}B", "--slots", 4)
    init.save(carousel.site.folder, replace(carousel.site.cluster, tape_services=["tape", "tape2"]))
    for name in (before := sorted(draw.sample(list(raw), 5))):
        hsm.bring_online(name)
    is_over = threading.Event()

    def serve() -> None:
        while not is_over.wait(0.3):
            hsm.serve()

    if seed % 2:
        (hsm.folder / "queues").touch()
        threading.Thread(target=serve, daemon=True).start()
    inputs, faults = {"files": ["*"], "shared": ["/f000.dat"]}, []
    with carousel.cluster() as local, Client(carousel.site, patience_s=60) as client:
        carousel("inventory", "add", "cluster/raw.csv")
        in_place = carousel.campaign("in-place", SUMS, inputs, in_place=True)
        carousel("submit", in_place, carousel.campaign("copied", SUMS, inputs))
        for _ in range(FAULTS):
            time.sleep(draw.uniform(0.5, 3))
            faults.append(strike(draw, local, client, hsm, raw.keys() - before))
        carousel("wait", "in-place", "copied")
        eventually(lambda: hsm.online() == before and not hsm.waiting())
        eventually(lambda: not list(hsm.root.glob(".*/*/*")))
        for name in ("in-place", "copied"):
            carousel("outputs", name, "--fetch", name, "--path", "{file}")
    is_over.set()
    dark = raw.pop("f000.dat")
    sums = {it: f"{hashlib.sha256(raw[it] + dark).hexdigest()}  -\n".encode() for it in raw}
    assert tree(folder / "in-place") == tree(folder / "copied") == sums
    assert hsm.most_bytes() <= CAP_BYTES
    again = len(hsm.calls("stage")) - len(set(hsm.calls("stage")))
    return (
        f"peak {hsm.most_bytes() / CAP_BYTES:.0%} of the cap, {len(hsm.calls('evict'))} evicted,"
        f" {again} recalled again: {', '.join(faults)}"
    )


if __name__ == "__main__":
    for seed in range(int(sys.argv[2]), int(sys.argv[3]) + 1):
        (folder := Path(sys.argv[1], str(seed))).mkdir(parents=True)
        print(seed, run(folder, seed), flush=True)
        shutil.rmtree(folder)
