"""At a site with no groups, a request for the cartridge that a production is reading waits for the visit's end.

One drive works through three cartridges of 150 files of 10 GB each, at 100 times life. The request wants
one further file of the one that is mounted. The control also defines a group, which nobody is in.
"""

import json
import random
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import _site as site
import rig


def scene(cluster, trigger):
    cluster.run("init", "--cap", "50MB", "--port", 0, "--coordinators", 1, "--drives", 1)
    settings = cluster.folder / "cluster/cluster.toml"
    settings.write_text(settings.read_text().replace("size_scale = 1\n", "size_scale = 1000000\n"))
    for dataset in "abc":
        for name in site.names(dataset, 0, 151):
            cluster.write(name[1:], random.Random(name).randbytes(10_000))
        cluster.run("library", "ingest", dataset, "--cartridge-size", "20TB")
    cluster.run("up")
    for dataset in "abc":
        cluster.run("inventory", "add", f"cluster/{dataset}.csv")
    trigger or cluster.run("group", "set", "unused")
    cluster.submit(
        "reco",
        site.CAT,
        f"inputs.files = {json.dumps([x for d in 'abc' for x in site.names(d, 1, 150)])}",
    )
    rig.need(rig.until(lambda: cluster.books("reco")["committed"] > 2, 30), "the production runs")
    drives = json.dumps(cluster.json("status")["tape"]["drives"])
    mounted = next(d for d in "abc" if site.cartridge_of(cluster, d) in drives)
    cluster.submit("look", site.CAT, f'inputs.files = ["/{mounted}/f0000"]')
    began, before = time.monotonic(), cluster.books("reco")["committed"]
    rig.need(site.done(cluster, "look", 90), "the request ends")
    waited, read = time.monotonic() - began, cluster.books("reco")["committed"] - before
    return (
        read > 50
        and f"the production read {read} more files first, which took {waited * 100 / 60:.0f} minutes of the library's time"
    )


rig.main(scene)
