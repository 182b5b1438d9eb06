"""At XRootD 5, the first name with a `%` also has a `?`, as wget leaves them. The probe for quoting gets 404, which is taken for
"the site quotes". Every name with %XX is then respelt: the inventory gets names that the site lacks, with exit 0 (I11, I15).

The name with the `?` is not skipped either, since no file `/raw/get` exists to answer that probe. Control: no `?`.
"""

import _kit as k
import rig


def scene(cluster, trigger):
    names = ["/raw/get?x=a%20b" if trigger else "/raw/get-x=a%20b", "/raw/sub/r%20s"]
    for name in names:
        cluster.write(f"x/disk{name}", "12345")
    k.say(cluster, "inventory", "scan", f"{k.xrootd(cluster)}/raw")
    return (listed := list(k.entries(cluster))) != names[
        trigger:
    ] and f"the site has {names}, and the inventory {listed}"


rig.main(scene)
