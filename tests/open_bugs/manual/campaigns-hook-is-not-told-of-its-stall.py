"""A hook with `--campaign`, the only kind that an owner may add, hears nothing while its campaign stands still.

The campaign is a step whose parent has a held task, so `status` calls it `held` and `wait` exits with 3. With `--tape`,
it reads tape, and the tape service is down. In the control, a task of its own is held, and the hook hears of that.
"""

import time

from _kit import campaign, option, rig, say


def scene(cluster, trigger):
    cluster.start(8, cap="100kB", init=("--time-scale", 10000))
    script = 'script = "[ {task} != 3 ]; cp {input} {output}/o"\nretries = 0'
    sound = 'script = "cp {input} {output}/o"'
    if trigger and option("tape"):
        cluster.run("down", "tape")
        cluster.run("submit", campaign(cluster, "final", sound, 'inputs.datasets = ["raw"]'))
    else:
        first = campaign(
            cluster, "first", script if trigger else sound, 'inputs.datasets = ["raw"]'
        )
        cluster.run(
            "submit",
            first,
            campaign(cluster, "final", sound if trigger else script, 'inputs.outputs_of = "first"'),
        )
    cluster.run("notify", "add", "mine", "--campaign", "final", "--", "sh", "-c", "cat >> heard")
    heard, began = cluster.folder / "cluster/heard", time.time()
    told = rig.until(heard.exists, 75, 1)
    say(cluster.run("status"))
    code = say(cluster.run("wait", "final", "--timeout", "3s", must=False)).returncode
    row = cluster.books("final")
    if not told:
        return f"the hook has heard nothing in {time.time() - began:.0f} s. final is `{row['state']}`, `wait` exits {code}: {row['why']['message']}"


rig.main(scene)
