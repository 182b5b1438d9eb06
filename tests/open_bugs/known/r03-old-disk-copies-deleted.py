"""R3, B1 and S3: claimed last copies that an old disk brings back are deleted if no order fits.

Trigger (rare): each task needs 26 files, and the buffer holds 30. A node comes back on an old copy
of its folder, with files of many different tasks. The cartridge is held, so they are the only copies.
Expected, by the brief: no claimed file is deleted. Got: they are deleted.
In the control each task needs 2 files, so an order fits beside them.
"""

import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import _known as k
import rig


def scene(cluster, trigger):
    tasks, width = 24, 26
    cluster.start(
        tasks * width,
        1000,
        "30kB",
        ("--coordinators", 1, "--slots", 24),
        ("--cartridge-size", "1GB"),
    )
    heads = [[t * width] for t in range(tasks)]
    cluster.submit("early", k.gated(cluster, "never"), k.task_table(cluster, "early", heads))
    rig.until(lambda: len(cluster.staged()) >= tasks, 10)
    node = max(("s1", "s2", "s3"), key=lambda n: len(list(cluster.data(n).glob("buffer/*"))))
    cluster.run("down", node)
    shutil.copytree(cluster.data(node), cluster.folder / "old")
    old = {path.name for path in (cluster.folder / "old/buffer").iterdir()}
    rig.need(len(old) >= 6, f"the old disk has only {len(old)} files")
    cluster.run("up", node)
    cluster.run("cancel", "early", "--yes")
    rig.need(rig.until(lambda: not cluster.staged(), 30), "the buffer is not empty")
    cluster.run("hold", k.inventory(cluster)[0]["cartridge"])
    wide = [range(t * width, t * width + (width if trigger else 2)) for t in range(tasks)]
    cluster.submit("wide", rig.COPY, k.task_table(cluster, "wide", wide))
    rig.need(cluster.books("wide")["state"] == "running", "the campaign does not run")
    cluster.run("down", node)
    shutil.rmtree(cluster.data(node))
    shutil.copytree(cluster.folder / "old", cluster.data(node))
    cluster.run("up", node)
    time.sleep(10)
    rig.need(cluster.books("wide")["open"] == tasks, "tasks have ended")
    gone = old - {path.name for path in cluster.staged()}
    return (
        gone and f"{len(gone)} of {len(old)} claimed last copies were deleted as {node} came back"
    )


rig.main(scene)
