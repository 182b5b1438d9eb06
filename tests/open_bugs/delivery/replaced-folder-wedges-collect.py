"""After a dead folder is replaced as the alarm says, its first manifest follows one that only the dead folder had. The cursor
fails, and under `{dataset}` a `collect` never ends. In the control the folder stays."""

import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import _kit as k
import rig


def scene(cluster, trigger):
    cluster.start(6, init=k.SMALL)
    out = cluster.folder / "results"
    cluster.submit("reco", rig.COPY, k.delivering(out, "{dataset}/{output_id}/{file}"))
    k.finish(cluster, "reco")
    if trigger:
        shutil.rmtree(out)
        out.mkdir()
    cluster.run("amend", "reco", "--no-destination")
    cluster.run("amend", "reco", "--destination", out)
    if trigger:
        k.cure(cluster)
    k.finish(cluster, "reco")
    cursor = k.follow(cluster, "reco")[1]
    cluster.run("redo", "reco", "--name", "fix", "--revision", 1, "--yes", "--", *k.FIXED)
    k.finish(cluster, "reco")
    cluster.spawn("carousel", "collect", "reco", "--yes")
    old = lambda: sum(it.stat().st_size == 1000 for it in list(out.rglob("copy")) if it.exists())
    time.sleep(30)
    if old() or cursor.returncode:
        return f"cursor exits {cursor.returncode}; {old()} superseded files stay; wait exits {k.wait(cluster, 'reco', 3)}; {cluster.json('status', must=False)['alarms']}"


rig.main(scene)
