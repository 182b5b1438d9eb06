"""After a restore that forgets a delete, `--fetch --delete` deletes none of the other outputs.

The backup is taken when half the campaign is delivered. The control deletes nothing before the
restore.
"""

import sys
from pathlib import Path

import pyarrow.parquet as pq

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import rig


def scene(cluster, trigger):
    def states():
        cluster.run("outputs", "reco", "--manifest", "manifest.parquet")
        return pq.read_table(cluster.folder / "manifest.parquet")["output"].to_pylist()

    cluster.start(8, init=("--coordinators", 1, "--storage", 3, "--slots", 8))
    wait = f"grep -q 'f000[0-3]' $2 || until [ -e {cluster.folder}/go ]; do sleep .2; done"
    command = ["sh", "-c", f"{wait}; cp $0 $1/copy", "{input}", "{output}", "{inputs_file}"]
    rest = f'inputs.datasets = ["raw"]\ndestination.url = "{cluster.folder}/results"'
    cluster.submit("reco", command, rest)
    rig.need(rig.until(lambda: cluster.books("reco")["delivered"] == 4, 60), "half is delivered")
    cluster.run("backup", "backup")
    if trigger:
        cluster.run("outputs", "reco", "--delete", "--yes")
        emptied = rig.until(lambda: not cluster.json("audit", must=False)["outputs"], 60, 1)
        rig.need(emptied, "the nodes have removed them")
    cluster.run("down")
    cluster.run("restore", "backup", "--yes")
    cluster.write("go", "")
    cluster.run("up")
    cluster.run("accept", "reco", "--yes")
    cluster.run("wait", "reco", "--timeout", "90s")
    settled = rig.until(lambda: states().count("delivered") == 4 * trigger, 60, 1)
    rig.need(settled, "the nodes have been searched")
    cluster.run("outputs", "reco", "--fetch", "got", "--delete", "--yes", must=False)
    return "present" in states() and f"with every node up, the outputs are {states()}"


rig.main(scene)
