"""R3, B1 and S3: a spare copy is deleted after the other copy was lost, so a claimed file has none.

Trigger (rare): a node is paused until its file has been read again to another. It wakes, and its
disk is slow to unlink the spare. The node with the other copy loses its disk meanwhile.
Expected: the last good copy of a claimed file stays. Got: no copy is left. In the control the
other disk is lost before the first node wakes.
"""

import shutil
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import _known as k
import rig


def scene(cluster, trigger):
    cluster.start(count=1, size=100_000, init=k.ONE)
    cluster.submit("reco", k.gated(cluster, "never"), k.ALL)
    settled = lambda: [p for p in cluster.staged() if p.suffix == ".ok"]
    (spare,) = rig.need(rig.until(settled, 30), "nothing is staged")
    first = k.node_of(spare)
    cluster.kill(first, signal.SIGSTOP)
    (other,) = rig.need(rig.until(lambda: set(settled()) - {spare}, 60), "it is not read again")
    second = k.node_of(other)
    cluster.run("hold", k.inventory(cluster)[0]["cartridge"])
    time.sleep(1)

    def lose_disk():
        cluster.kill(second)
        time.sleep(0.5)
        shutil.rmtree(cluster.data(second))
        cluster.spawn("carousel", "storage", second)
        time.sleep(4)

    slow = "inject=unlink,unlinkat:delay_enter=12000000"
    with k.traced(cluster, first, "-P", spare, "-e", "trace=unlink,unlinkat", "-e", slow) as calls:
        if not trigger:
            lose_disk()
        cluster.kill(first, signal.SIGCONT)
        if trigger:
            rig.until(lambda: "unlink" in calls.read_text(), 20)
            lose_disk()
        if not spare.exists():
            return None  # it went while the other copy was there
        gone = rig.until(lambda: not cluster.staged(), 15)
    rig.need(cluster.books("reco")["open"] == 1, "the task is not open")
    return (
        gone and f"{first} deleted the last copy of a claimed file after {second} had lost its disk"
    )


rig.main(scene)
