"""R24, C7: with what `init` makes by default, a power cut that c3 and s3 do not survive stops the rest for good.

Trigger (ordinary fault, within the assumptions): every process is killed, and all but one coordinator
and one storage node start again. Expected: the cluster resumes unattended. Got: it waits for c3 or s3.
The control has five storage nodes, and so five witnesses.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import _known as k
import rig


def scene(cluster, trigger):
    cluster.start(
        count=6, init=("--coordinators", 3, "--slots", 2, *(() if trigger else ("--storage", 5)))
    )
    storage = [node["name"] for node in k.status(cluster)["storage"]]
    cluster.submit("reco", rig.COPY, k.ALL, "--wait")
    cluster.close()
    time.sleep(1)
    for words in (
        ("coordinator", "c1"),
        ("coordinator", "c2"),
        *(("storage", s) for s in storage if s != "s3"),
    ):
        cluster.spawn("carousel", *words)
    if rig.until(lambda: not cluster.run("status", must=False).returncode, 60, 1):
        return None
    said = cluster.run("status", must=False)
    return f"after 60 s `status` exits {said.returncode}: {' '.join((said.stdout + said.stderr).split())[:230]}"


rig.main(scene)
