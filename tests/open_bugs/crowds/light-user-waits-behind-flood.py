"""A light user's request waits behind all the older requests of another member of his group.

A production has 75% of four drives, and the students the rest. Ann submits 150 requests, each for its own
cartridge. Then Bob submits one. The library runs at 200 times life. In the control Bob is in another group.
"""

import random
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import _site as site
import rig


def scene(cluster, trigger):
    cluster.run("init", "--cap", "50MB", "--port", 0, "--coordinators", 1, "--time-scale", 200)
    settings = cluster.folder / "cluster/cluster.toml"
    settings.write_text(settings.read_text().replace("size_scale = 1\n", "size_scale = 1000000\n"))
    for dataset, count, cartridge in ("raw", 1800, "1500kB"), ("odd", 151, "15kB"):
        for name in site.names(dataset, 0, count):
            cluster.write(name[1:], random.Random(name).randbytes(10_000))
        cluster.run("library", "ingest", dataset, "--cartridge-size", cartridge)
    cluster.run("up")
    for dataset in "raw", "odd":
        cluster.run("inventory", "add", f"cluster/{dataset}.csv")
    site.people(cluster, pat="production", ann="students", bob="students" if trigger else "guests")
    cluster.run("group", "set", "production", "--share", "75%")
    cluster.run("group", "set", "students", "--share", "25%")
    site.submit(cluster, "reco", "raw", env=site.by("pat"))
    for n in range(150):
        site.ask(cluster, "ann", f"flood{n}", site.names("odd", n, 1))
    rig.need(
        rig.until(lambda: site.count(cluster, "state", "flood")["done"] >= 35, 60),
        "the flood is being served",
    )
    site.ask(cluster, "bob", "look", site.names("odd", 150, 1))
    began, before = time.monotonic(), site.count(cluster, "state", "flood")["done"]
    served = site.done(cluster, "look", 25)
    hers, minutes = (
        site.count(cluster, "state", "flood")["done"] - before,
        (time.monotonic() - began) * 200 / 60,
    )
    print(f"{hers} of Ann's requests ended in {minutes:.0f} minutes of the library's time")
    return not served and hers > 15 and site.picture(cluster, "look")


rig.main(scene)
