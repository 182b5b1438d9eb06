"""Time the inventory's commands and an open campaign through the client, on a local cluster.

python bench/inventory.py 20000000

No drive is lent to the campaigns, so nothing is read: this times the catalog and the plans.
"""

import sys
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
import polars as pl

from carousel.client import Client
from carousel.protocol.api import InventoryQuery
from carousel.protocol.commands import ChangeCampaign, Limit
from carousel.site import init
from carousel.site.local import LocalCluster

FILE_BYTES = 2 * 10**9
FILES_A_NIGHT, FILES_A_CARTRIDGE = 2_000, 3_300
CAMPAIGN = """name = "reco"
command = ["cat", "{inputs}", ">", "copy"]
[inputs]
datasets = ["night*"]
shared = ["{input_dir}/0.fits"]
open = true
"""


def listing(path: Path, ids: np.ndarray, adler32: int = 1) -> Path:
    number = pl.col("id")
    night = pl.format("night{}", number // FILES_A_NIGHT)
    pl.DataFrame({"id": ids}).select(
        file=pl.format("/helix/{}/{}.fits", night, number % FILES_A_NIGHT),
        cartridge=pl.format("HX{}", number // FILES_A_CARTRIDGE),
        position=number % FILES_A_CARTRIDGE * FILE_BYTES,
        size=pl.lit(FILE_BYTES, pl.Int64),
        dataset=night,
        adler32=pl.lit(adler32, pl.Int64),
    ).write_parquet(path)
    return path


def timed(client: Client, what: str, call: Callable[[], object]) -> None:
    """Also the longest that the leader took meanwhile to answer a small question."""
    done, longest_s = threading.Event(), [0.0]

    def probe() -> None:
        while not done.wait(0.05):
            began = time.monotonic()
            client.history()
            longest_s[0] = max(longest_s[0], time.monotonic() - began)

    (thread := threading.Thread(target=probe)).start()
    began = time.monotonic()
    try:
        answer = call()
    finally:
        seconds = time.monotonic() - began
        done.set()
        thread.join()
    said = str(getattr(answer, "message", answer))[:150]
    print(f"{what:<34}{seconds:6.1f} s, longest stall {longest_s[0]:.2f} s: {said}", flush=True)


def main(files: int, folder: Path) -> None:
    site = init.create(folder / "cluster", cap_bytes=400 * 10**12, coordinators=1, free_ports=True)
    (campaign := folder / "reco.toml").write_text(CAMPAIGN)
    whole = listing(folder / "all.parquet", np.arange(files))
    night = listing(folder / "night.parquet", np.arange(files, files + FILES_A_NIGHT))
    wrong = listing(folder / "wrong.parquet", np.array([0, 1]), adler32=2)
    uncovered = InventoryQuery(by="file", campaign="reco", uncovered=True)
    with LocalCluster(site) as cluster, Client(site) as client, Client(site) as prober:
        cluster.start()
        cluster.wait_ready()
        client.command(Limit(drives=0))
        steps = {
            "inventory add": lambda: client.add_inventory(whole),
            "inventory list": lambda: len(client.inventory()),
            "submit, with a companion": lambda: client.submit(campaign).submitted.outcome,
            "inventory add of one more night": lambda: client.add_inventory(night),
            "inventory list --uncovered": lambda: len(client.inventory(uncovered)),
            "close": lambda: client.command(ChangeCampaign(campaign="reco", verb="close")),
            "inventory correct": lambda: client.correct_inventory(wrong),
            "inventory retire": lambda: client.retire_files(["/helix/night0/7.fits"]),
            "inventory outdated": lambda: len(client.outdated("reco")),
            "inventory list --to, every file": lambda: client.save_inventory(
                folder / "all.txt", InventoryQuery(by="file")
            ),
        }
        for what, call in steps.items():
            timed(prober, what, call)
        status = client.campaign("reco")
        print(f"{status.tasks:,} tasks, {status.waiting:,} waiting, {status.deferred:,} deferred")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary:
        main(int(sys.argv[1]), Path(temporary))
