"""A node is never `drained` while a running campaign's shared input is staged on it, and nothing says why.

Promise O5 (`node drain` "moves its outputs and its share of the cap to the others"), M7.

Trigger (plain use): every task of a long campaign reads one calibration, and the node that has it is drained.
Expected: `drained`, or a word on what it waits for. Got: `draining` until the campaign ends, with no alarm.

The control drains another node.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import rig


def scene(cluster, trigger):
    cluster.start(count=400, size=1000, cap="12kB", init=("--coordinators", 1, "--slots", 2))
    slow = ["sh", "-c", 'sleep 0.5; cp "$0" "$1"/copy', "{input}", "{output}"]
    cluster.submit("reco", slow, 'inputs.datasets = ["raw"]\ninputs.shared = ["/raw/f0000"]')
    rig.need(rig.until(lambda: cluster.books("reco")["committed"], 60), "a commit")
    holder = next(path.parts[-3] for path in cluster.staged() if path.name.split("-")[1] == "0")
    name = holder if trigger else min({"s1", "s2", "s3"} - {holder})
    cluster.run("node", "drain", name)

    def node():
        return next(node for node in cluster.json("status")["storage"] if node["name"] == name)

    if rig.until(lambda: node()["state"] == "drained", 45, 1):
        return None
    row, alarms = node(), cluster.json("status")["alarms"]
    return f"after 45 s {name} is {row['state']}, with {row['buffer_bytes']} B staged and {row['output_bytes']} B of outputs; alarms: {alarms}"


rig.main(scene)
