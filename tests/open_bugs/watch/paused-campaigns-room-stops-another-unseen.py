"""A paused campaign keeps half of the buffer, so another's large tasks can never be staged. That one gets no alarm
for as long as any third campaign works. To show the cause, the third is cancelled in vain, and then the
paused one is suspended, which lets it finish.

The trigger is a healthy production beside them. In the control the site is idle, and `campaign_stalled` rises.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import rig
from _kit import RAW, SMALL, alarms


def lasting(seconds):
    return ["sh", "-c", f'sleep {seconds}; echo x > "$1"', "sh", "{output}/x"]


def scene(cluster, trigger):
    cluster.start(160, size=10_000, cap="600kB", init=SMALL)
    for dataset, count, size in (("small", 600, "5kB"), ("frames", 48, "20kB")):
        cluster.run("library", "generate", count, size, "--dataset", dataset)
        cluster.run("inventory", "add", f"cluster/{dataset}.csv")
    cluster.submit("skim", lasting(5), f"max_running = 1\n{RAW}")
    rig.need(
        rig.until(lambda: cluster.json("status")["buffer"]["staged_bytes"] >= 280_000, 60),
        "too little is staged",
    )
    cluster.run("pause", "skim")
    if trigger:
        cluster.submit("production", lasting(0.5), 'max_running = 1\ninputs.datasets = ["small"]')
    cluster.submit("stack", lasting(0), 'inputs.datasets = ["frames"]\ninputs.files_per_task = 24')
    seen = rig.until(lambda: ("campaign_stalled", "stack") in alarms(cluster), 70, 2)
    row = cluster.books("stack")
    rig.need(not row["committed"], "it ran")
    print(
        f"stack: attention {row['attention']}; why: {row['why']['message']}\nalarms: {alarms(cluster)}"
    )
    if trigger:
        cluster.run("cancel", "production", "--yes")
        rig.need(
            cluster.run("wait", "stack", "--timeout", "15s", must=False).returncode == 6,
            "the production was the cause",
        )
    cluster.run("suspend", "skim", "--yes")
    cluster.run("wait", "stack", "--timeout", "90s")
    return not seen and "a paused campaign has held another up for 70 s, with no alarm"


rig.main(scene)
