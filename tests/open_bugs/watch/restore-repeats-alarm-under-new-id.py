"""An alarm that rose after the backup is sent again after a restore, with another `id` and without `maybe_repeat`.

In the control it rose before the backup, and is not sent again.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import rig
from _kit import SMALL, Webhook, say


def scene(cluster, trigger):
    cluster.start(4, init=(*SMALL, "--slots", 0))
    hook = Webhook(cluster).add("shift")
    cluster.submit("reco")  # it has no worker
    if trigger:
        cluster.run("backup", "backup.tar")
    rig.need(rig.until(lambda: hook.notices, 60), "no alarm")
    time.sleep(2)
    if not trigger:
        cluster.run("backup", "backup.tar")
    cluster.run("down", "c1")
    cluster.data("c1").rename(cluster.folder / "lost")
    say(cluster.run("restore", "backup.tar", "--yes"))
    cluster.run("up")
    cluster.run("accept", "--all", "--yes")
    rig.until(lambda: len(hook.notices) > 1, 45)
    print(*[(n["id"], n["maybe_repeat"], n["text"][:50]) for n in hook.notices], sep="\n")
    raised = [
        n for n in hook.got("shift", "alarm_raised") if n["alarm"]["kind"] == "campaign_stalled"
    ]
    return len({n["id"] for n in raised}) > 1 and "one alarm was raised twice, under two ids"


rig.main(scene)
