"""The tape service dies, a campaign stops, and its hook (`--campaign reco`, the only kind that an owner
may have) is told nothing. `tape_down` takes the place of `campaign_stalled`, and is not sent to such a hook.

In the control the worker dies instead, and the hook is told.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import rig
from _kit import SMALL, Webhook, alarms


def scene(cluster, trigger):
    cluster.start(200, size=20_000, cap="400kB", init=SMALL)
    cluster.submit("reco", ["sh", "-c", 'sleep 1; echo x > "$1"', "sh", "{output}/x"])
    hook = Webhook(cluster).add("chat", "--campaign", "reco").add("shift")
    rig.need(rig.until(lambda: cluster.books("reco")["committed"], 60), "it does not run")
    cluster.kill(
        "tape" if trigger else next(p.stem for p in cluster.folder.glob("cluster/run/w*.pid"))
    )
    told = rig.until(lambda: hook.got("chat"), 80)
    row = cluster.books("reco")
    rig.need(row["stalled_s"], "it has not stalled")
    print(
        f"stalled for {row['stalled_s']:.0f} s: {row['why']['message']}\nalarms: {alarms(cluster)}"
    )
    print({name: [n["text"][:60] for n in hook.got(name)] for name in ("chat", "shift")})
    return (
        not told
        and f"reco has stalled for {row['stalled_s']:.0f} s, and its hook has been told nothing"
    )


rig.main(scene)
