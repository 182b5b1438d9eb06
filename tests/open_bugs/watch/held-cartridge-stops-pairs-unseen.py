"""A cartridge is on hold, and the tasks that are left each need a file from it and one from another. The campaign
stands still for good. Beside a healthy production there is no alarm, and `why` says that it goes at the pace of the drives.

With `--shared` the held file is every task's shared input. With `--idle` there is no production: the alarm then rises,
with that same wrong cause. In the control each task has one input, and the alarm names the held cartridge.
"""

import csv
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import rig
from _kit import SMALL

SLOW = ["sh", "-c", 'sleep 0.5; echo x > "$1"', "sh", "{output}/x"]


def scene(cluster, trigger):
    cluster.start(160, size=10_000, cap="600kB", init=SMALL)
    with open(cluster.folder / "cluster/raw.csv") as file:
        rows = list(csv.DictReader(file))
    a, b, c, d = (
        [row["file"] for row in rows if row["cartridge"] == f"TC000{n}"] for n in (1, 2, 3, 4)
    )
    if "--idle" not in sys.argv:
        cluster.run("library", "generate", 600, "5kB", "--dataset", "big")
        cluster.run("inventory", "add", "cluster/big.csv")
        cluster.submit("production", SLOW, 'max_running = 1\ninputs.datasets = ["big"]')
    cluster.run("hold", "TC0001")
    tasks = [*zip(a, b), *zip(c, d)] if trigger else [(name,) for name in a + b + c + d]
    shared = f'\ninputs.shared = ["{a[0]}"]' * (trigger and "--shared" in sys.argv)
    tasks = [(name,) for name in b] if shared else tasks
    cluster.write(
        "tasks.csv",
        "task,file\n" + "".join(f"t{n},{name}\n" for n, its in enumerate(tasks) for name in its),
    )
    cluster.submit("calib", SLOW, 'inputs.tasks = "tasks.csv"' + shared)
    rig.need(
        rig.until(lambda: cluster.books("calib")["open"] == len(a), 60),
        "the other tasks did not run",
    )
    time.sleep(60)
    row, alarms = cluster.books("calib"), cluster.json("status")["alarms"]
    print(
        f"{row['committed']} of {row['tasks']} committed, attention {row['attention']}; why: {row['why']['message']}\nalarms: {alarms}"
    )
    if not alarms:
        return "a held cartridge has stopped the campaign for 60 s, with no alarm"
    return (
        not any("held" in text for text in alarms) and "the alarm does not name the held cartridge"
    )


rig.main(scene)
