"""An open campaign commits nothing, since its only worker has died, and no alarm rises while files keep coming.

The trigger is an `inventory add` every few seconds, as during data taking: each counts as progress.
With `--minute` they come once a minute, and the hook is told "Cleared" after each, though nothing runs.
In the control the added files are of another dataset, and `campaign_stalled` rises and stays.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import rig
from _kit import SMALL, Webhook, alarms


def scene(cluster, trigger):
    cluster.start(4, init=SMALL)
    dataset, pause_s = "raw" if trigger else "other", 45 if "--minute" in sys.argv else 5
    cluster.run("library", "generate", 40, "1kB", "--dataset", "later", "--inventory", "later.csv")
    head, *rows = (
        (cluster.folder / "later.csv").read_text().replace(",later,", f",{dataset},").splitlines()
    )
    cluster.submit("prompt", rest='inputs.datasets = ["raw"]\ninputs.open = true')
    rig.need(rig.until(lambda: cluster.books("prompt")["committed"] == 4, 60), "it does not run")
    hook = Webhook(cluster).add("shift")
    cluster.run("down", next(p.stem for p in cluster.folder.glob("cluster/run/w*.pid")))
    first, rows = rows[0].replace(",other,", ",raw,"), rows[1:]
    began, seen = time.time(), set()
    for row in [first, *rows]:
        cluster.run("inventory", "add", cluster.write("new.csv", f"{head}\n{row}\n"))
        time.sleep(pause_s)
        seen.update(alarms(cluster))
        if time.time() > began + 75:
            break
    row = cluster.books("prompt")
    rig.need(row["committed"] == 4 and row["open"], "it went on")
    told = [n["text"][:70] for n in hook.got("shift")]
    print(
        f"{row['committed']} of {row['tasks']} committed; why: {row['why']['message']}\nalarms seen: {seen}\nnotices: {told}"
    )
    if hook.got("shift", "alarm_cleared"):
        return "the hook was told that the stall is over, though nothing has run"
    return not seen and f"no worker and no commit for {time.time() - began:.0f} s, and no alarm"


rig.main(scene)
