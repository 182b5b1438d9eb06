"""R4, B1: a queued campaign is accepted with no claims, and its staged inputs are deleted.

Trigger (plain use): one campaign reads the rows of a square of 8 x 8 files, and another its
columns, in a buffer of 20 files. The control has a buffer that holds the square.
Expected: `submit` exits 0 only if the staged inputs stay until its tasks commit.
Got: it exits 0, and each input that was staged then is deleted before any of its tasks has run.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import _known as k
import rig

SIDE = 8


def scene(cluster, trigger):
    cluster.start(
        SIDE * SIDE, 1000, "20kB" if trigger else "1MB", ("--coordinators", 1, "--slots", 16)
    )
    rows = [range(r * SIDE, (r + 1) * SIDE) for r in range(SIDE)]
    columns = [range(c, SIDE * SIDE, SIDE) for c in range(SIDE)]
    cluster.submit("rows", k.gated(cluster, "go"), k.task_table(cluster, "rows", rows))
    rig.need(rig.until(lambda: cluster.books("rows")["running"], 30), "no row runs")
    table = k.task_table(cluster, "columns", columns)
    said = cluster.submit("columns", k.gated(cluster, "never"), table, must=False)
    if said.returncode:
        return None
    before = set(cluster.staged())
    cluster.write("go", "")
    rig.need(rig.until(lambda: cluster.books("rows")["committed"], 40), "no row has committed")
    gone = rig.until(lambda: before - set(cluster.staged()), 15)
    rig.need(cluster.books("columns")["committed"] == 0, "a column has committed")
    return (
        gone
        and f"after {said.stdout.strip()!r}, {len(gone)} of its {len(before)} staged inputs were deleted"
    )


rig.main(scene)
