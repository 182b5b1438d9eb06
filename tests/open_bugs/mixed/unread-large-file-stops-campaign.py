"""F4, K1, C1: a large file that nobody reads shrinks the shares of all nodes but s1. When s1 is lost,
a campaign of ordinary files stops for good. Control: the large file is not added to the inventory.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import rig


def scene(cluster, trigger):
    for n in range(6):
        cluster.write(f"raw/f{n}", bytes([n]) * 25_000)
    cluster.write("big/one", b"x" * 70_000)
    cluster.run(
        "init",
        "--cap",
        "90000B",
        "--port",
        0,
        "--coordinators",
        1,
        "--storage",
        3,
        "--time-scale",
        1000,
    )
    for name in "raw", "big":
        cluster.run("library", "ingest", name)
    cluster.run("up")
    for name in ["raw", "big"][: 1 + trigger]:
        cluster.run("inventory", "add", f"cluster/{name}.csv")
    time.sleep(2)
    shares = lambda: print(
        {
            n["name"]: (n["state"], n["share_bytes"])
            for n in cluster.json("status", "--all")["storage"]
        }
    )
    shares()
    cluster.kill("s1")
    cluster.submit("reco")
    done = rig.until(lambda: cluster.books("reco")["committed"] == 6, 85, 1)
    shares()
    print(cluster.run("why", "reco", must=False).stdout)
    return (
        None if done else f"reco has committed {cluster.books('reco')['committed']} of 6 after 85 s"
    )


rig.main(scene)
