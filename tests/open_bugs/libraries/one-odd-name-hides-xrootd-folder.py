"""A folder at a real XRootD has one file with a Latin-1 name. `scan` should skip and report that name (I11). It adds nothing
of the folder or of any folder below it, at every scan, and does not name the file. Control: the name is in UTF-8.
"""

import _kit as k
import rig


def scene(cluster, trigger):
    for name in ["caf\udce9.txt" if trigger else "café.txt", "a", "run1/b", "run2/c"]:
        cluster.write(f"x/disk/raw/{name}", "12345")
    done = k.say(cluster, "inventory", "scan", f"{k.xrootd(cluster)}/raw")
    missing = sorted({"/raw/a", "/raw/run1/b", "/raw/run2/c"} - set(k.entries(cluster)))
    return missing and f"scan exits {done.returncode}, without {missing}"


rig.main(scene)
