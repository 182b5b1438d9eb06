"""A group that holds no slot does not get the next one: its task is parked behind another group's long task.

A production fills four one-slot workers. Bob, whose group has half of the site, submits one short task.
The next slot goes to the production, whose task there happens to take 60 s, and Bob's is given to that
worker to wait. It stays there while the other three slots go to the production again and again.
In the control that task is as short as the others.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import _site as site
import rig

# Until `go`, a task ends when it gets a ticket. The fifth to start decides which input is the slow one.
TASK = """cd {here}; echo >> started; it=$(cksum < "$1")
[ "$(wc -l < started)" = 5 ] && echo "$it" > slow
until [ -e go ] || rmdir ticket 2>/dev/null; do sleep 0.05; done
[ "$it" = "$(cat slow)" ] && sleep {slow_s}
sleep 0.5; cat "$@" > "$0/out"; true"""


def scene(cluster, trigger):
    site.start(
        cluster, {"raw": [1000] * 600, "bob": [1000]}, "10MB", "--slots", 0, "--time-scale", 1000
    )
    site.people(cluster, pat="production", bob="calibration")
    cluster.run("group", "set", "calibration", "--share", "50%")
    for n in range(4):
        site.worker(cluster, f"w{n}", 1)
    rig.need(
        rig.until(lambda: sum(p["slots"] for p in cluster.json("status")["pools"]) == 4, 30),
        "four workers",
    )
    here, started = cluster.folder, cluster.write("started", "")
    site.submit(
        cluster,
        "reco",
        "raw",
        site.shell(TASK.format(here=here, slow_s=60 * trigger)),
        env=site.by("pat"),
    )
    rig.need(rig.until(lambda: len(started.read_text()) == 4, 30), "the production fills the pool")
    site.submit(cluster, "flats", "bob", env=site.by("bob"))
    rig.need(
        rig.until(lambda: "1 task ready" in cluster.books("flats")["why"]["message"], 20),
        "Bob's task is ready",
    )
    (here / "ticket").mkdir()
    rig.need(rig.until(lambda: (here / "slow").exists(), 10), "a slot falls free")
    cluster.write("go", "")
    if site.done(cluster, "flats", 30):
        return None
    return f"{len(started.read_text()) - 4} slots went to the production in 30 s, and none to Bob: {site.picture(cluster, 'flats')}"


rig.main(scene)
