"""R25, F4: a node that is stopped in good order with a hot file stops a campaign that has no input on it.

Trigger (plain use: `down` of one storage node): every task of `calibrated` needs one shared file, which lies on
that node. `plain` reads the same raw files, and not the shared one.
Expected: only tasks with an input on that node wait. Got: `plain` stands still until the grace of 60 s ends.
The control stops another node.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import _known as k
import rig

COUNT = 400


def scene(cluster, trigger):
    cluster.write("raw/calibration", bytes(1500))
    cluster.start(COUNT, 1000, "60kB", k.ONE)
    shared = 'inputs.files = ["/raw/f*"]\ninputs.shared = ["/raw/calibration"]'
    cluster.submit("calibrated", k.gated(cluster, "go"), shared)
    hot = lambda: [p for p in cluster.staged() if p.name.split("-")[2] == "1500"]
    holder = k.node_of(rig.need(rig.until(hot, 30), "the shared file is not staged")[0])
    cluster.submit("plain", k.gated(cluster, "go"), 'inputs.files = ["/raw/f*"]')
    cluster.run("down", "w1")  # pilots come and go, so no cache has the file
    cluster.run("down", holder if trigger else min({"s1", "s2", "s3"} - {holder}))
    cluster.write("go", "")
    cluster.spawn("carousel", "worker", "--slots", 4)
    began = since = time.monotonic()
    done, longest, why = 0, 0, ""
    while done < COUNT * 0.75 and time.monotonic() < began + 100:
        time.sleep(1)
        books = cluster.books("plain")
        if books["committed"] > done:
            done, since = books["committed"], time.monotonic()
        elif time.monotonic() - since > longest:
            longest, why = (
                time.monotonic() - since,
                f"at {done} of {COUNT}: {books['why']['message']}",
            )
    print(f"the longest stop was {longest:.0f} s, {why}")
    return longest > 30 and f"`plain` had no commit for {longest:.0f} s, {why}"


rig.main(scene)
