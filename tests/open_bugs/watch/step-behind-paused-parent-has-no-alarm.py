"""A step stands still because its parent is paused, and there is no alarm at all.

docs/monitoring.md: a paused campaign "has not stalled, but one that it holds up has". In the control
the step's worker is stopped instead, and `campaign_stalled` rises.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import rig
from _kit import RAW, SMALL, Webhook, alarms, write_campaign


def scene(cluster, trigger):
    cluster.start(60, init=(*SMALL, "--slots", 2))
    slow = ["sh", "-c", 'sleep 0.5; cp "$1" "$2"', "sh", "{input}", "{output}/copy"]
    cluster.run(
        "submit",
        write_campaign(cluster, "reco", slow, RAW),
        write_campaign(
            cluster,
            "skim",
            ["cp", "{inputs}", "{output}/"],
            'inputs.outputs_of = "reco"\ninputs.group_by = "input"',
        ),
    )
    hook = Webhook(cluster).add("shift")
    rig.need(rig.until(lambda: cluster.books("skim")["committed"], 60), "the step does not run")
    if trigger:
        cluster.run("pause", "reco")
    else:
        cluster.run("down", next(p.stem for p in cluster.folder.glob("cluster/run/w*.pid")))
    seen = rig.until(lambda: alarms(cluster), 75, 2)
    row = cluster.books("skim")
    rig.need(row["state"] != "done", "the step ended")
    print(
        f"skim is {row['state']}, attention {row['attention']}, stalled_s {row['stalled_s']}: {row['why']['message']}\nalarms: {seen}; notices: {len(hook.notices)}"
    )
    return not seen and "a step has been held up by a paused campaign for 75 s, with no alarm"


rig.main(scene)
