"""At a real XRootD, /raw/latest is a symbolic link to /raw/run1. `scan` adds each file under both names, reports nothing and
exits 0. The manual says, of every kind, that it "skips and reports symbolic links" (I11). Control: there is no link.
"""

import _kit as k
import rig


def scene(cluster, trigger):
    folder = cluster.write("x/disk/raw/run1/a", "12345").parents[1]
    if trigger:
        (folder / "latest").symlink_to("run1")
    k.say(cluster, "inventory", "scan", f"{k.xrootd(cluster)}/raw", "--dataset", "raw")
    return len(names := list(k.entries(cluster))) != 1 and f"one file is listed as {names}"


rig.main(scene)
