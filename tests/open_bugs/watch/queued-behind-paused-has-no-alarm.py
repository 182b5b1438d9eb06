"""A group may run one campaign. That one is paused, so the next stays queued for good, and has no alarm
for as long as anybody else reads tape. `why` does not name the paused campaign either.

The trigger is another group's healthy production. In the control the site is idle, and `campaign_stalled` rises.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import rig
from _kit import SMALL, alarms


def scene(cluster, trigger):
    cluster.start(4, init=SMALL)
    cluster.run("library", "generate", 400, "20kB", "--dataset", "big")
    cluster.run("inventory", "add", "cluster/big.csv")
    cluster.run("group", "set", "students", "--campaigns", 1)
    cluster.run(
        "token", "create", "student", "--role", "owner", "--group", "students", "--to", "theirs"
    )
    slow = ["sh", "-c", 'sleep 0.5; echo x > "$1"', "sh", "{output}/x"]
    small = 'max_running = 1\ninputs.datasets = ["raw"]'
    cluster.submit(
        "first", ["sh", "-c", 'sleep 3; echo x > "$1"', "sh", "{output}/x"], small, "-c", "theirs"
    )
    cluster.run("pause", "first")
    if trigger:
        cluster.submit("production", slow, 'max_running = 1\ninputs.datasets = ["big"]')
    cluster.submit("second", slow, small, "-c", "theirs")
    seen = rig.until(lambda: ("campaign_stalled", "second") in alarms(cluster), 80, 2)
    row = cluster.books("second")
    rig.need(
        row["state"] == "queued" and cluster.books("first")["state"] == "paused", "it is not queued"
    )
    print(f"second: attention {row['attention']}, why {row['why']}\nalarms: {alarms(cluster)}")
    return not seen and "a campaign has been queued behind a paused one for 80 s, with no alarm"


rig.main(scene)
