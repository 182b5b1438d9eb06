"""`plan` counts every slot for a campaign with `cores`, and promises a deadline that it misses by far.

One worker has 8 slots and 8 cores. 16 tasks of 3 s need 8 cores each, so they run one at a time. With
`--max-running` or `--memory`, that key sets the pace instead. In the control, the campaign has none of them.
"""

import time
from datetime import UTC, datetime

from _kit import campaign, option, rig, say


def scene(cluster, trigger):
    cluster.start(16, cap="100kB", init=("--slots", 0, "--time-scale", 10000))
    cluster.spawn("carousel", "worker", "--slots", 8, "--cores", 8, "--memory", "8GB")
    rig.need(rig.until(lambda: cluster.json("status")["pools"][0]["slots"] == 8, 30), "no worker")
    need = (
        "max_running = 1"
        if option("max-running")
        else 'memory = "6 GB"'
        if option("memory")
        else "cores = 8"
    )
    deadline = time.time() + 30
    file = campaign(
        cluster,
        "reco",
        'script = "sleep 3; cp {input} {output}/o"',
        'estimate = "3 s"',
        'inputs.datasets = ["raw"]',
        f"deadline = {datetime.fromtimestamp(deadline, UTC):%Y-%m-%dT%H:%M:%SZ}",
        need * trigger,
    )
    plan, planned_s = (
        say(cluster.run("plan", file, must=False)),
        cluster.json("plan", file, must=False)["finish_s"],
    )
    say(cluster.run("submit", file, "--wait"))
    row = cluster.books("reco")
    took_s = row["finished_at"] - row["submitted_at"]
    print(f"planned {planned_s:.1f} s, took {took_s:.1f} s")
    if plan.returncode == 0 and row["finished_at"] > deadline and took_s > 3 * planned_s:
        return f"with `{need}`, `plan` says {planned_s:.0f} s and exits 0, in time for the deadline; it took {took_s:.0f} s"


rig.main(scene)
