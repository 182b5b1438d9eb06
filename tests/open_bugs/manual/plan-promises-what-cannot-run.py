"""`plan` gives a finish time, and promises the deadline, for a campaign that cannot end.

It needs a held cartridge. With `--gpus` it needs a GPU that no worker has, and with `--drained` the only host is
drained. `status` says "unknown" for the same campaign a moment later. The control has none of these.
"""

import time
from datetime import UTC, datetime

from _kit import campaign, option, rig, say


def scene(cluster, trigger):
    cluster.start(16, cap="100kB", init=("--time-scale", 10000))
    if trigger and option("drained"):
        cluster.run("drain", "w1")
    elif trigger and not option("gpus"):
        cluster.run("hold", "TC0003")
    file = campaign(
        cluster,
        "reco",
        'script = "sleep 1; cp {input} {output}/o"',
        'estimate = "1 s"',
        'inputs.datasets = ["raw"]',
        f"deadline = {datetime.fromtimestamp(time.time() + 25, UTC):%Y-%m-%dT%H:%M:%SZ}",
        "gpus = 1" * (trigger and option("gpus")),
    )
    plan, unknown = (
        say(cluster.run("plan", file, must=False)),
        cluster.json("plan", file, must=False)["unknown"],
    )
    cluster.run("submit", file)
    code = say(cluster.run("wait", "reco", "--timeout", "25s", must=False)).returncode
    row = cluster.books("reco")
    if code and not unknown and "before its deadline" in plan.stdout:
        return f"`plan` promised the deadline, with no word of what `status` says: {row['no_forecast']!r}"


rig.main(scene)
