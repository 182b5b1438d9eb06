"""The only worker is stopped in good order, seconds into a campaign's first tasks. The alarm blames the tasks
(`tasks_outlast_workers`), and offers `carousel abandon` for them. Neither it nor `why` says that the pool is empty.

In the control the worker is killed, and the alarm says "there is no worker in default".
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import rig
from _kit import SMALL


def scene(cluster, trigger):
    cluster.start(20, init=SMALL)
    cluster.submit(
        "reco",
        ["sh", "-c", 'sleep 600; echo x > "$1"', "sh", "{output}/x"],
        'inputs.datasets = ["raw"]',
    )
    rig.need(rig.until(lambda: cluster.books("reco")["running"] == 8, 60), "it does not run")
    time.sleep(2)
    cluster.run("down", "w1") if trigger else cluster.kill("w1")
    time.sleep(45)
    status = cluster.json("status")
    said = [*status["alarms"], status["campaigns"][0]["why"]["message"]]
    rig.need(not status["pools"][0]["workers"], "a worker is left")
    print(*said, sep="\n")
    return (
        not any("no worker in" in text for text in said)
        and "with no worker at all, the alarm blames the tasks"
    )


rig.main(scene)
