"""`simulate` says "Stuck" and exits 1 for a scenario that would finish: its last task, of three days, fails
four times. A week without a commit ends the run if the attempt under way will fail, whatever the next would do.

In the control it fails twice.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import _scenario
import rig
from _kit import say


def scene(cluster, trigger):
    files = _scenario.shelf(1, 10)
    rows = [
        dict(task=n, file=it["file"], seconds=3 * 86_400.0, fails=(n == 0) * (4 if trigger else 2))
        for n, it in enumerate(files)
    ]
    _scenario.write(
        cluster.folder / "site",
        files,
        [dict(name="reco", rows=rows)],
        10**12,
        [dict(name="grid", nodes=2, slots_per_node=8)],
    )
    done = say(cluster.run("simulate", "site", must=False))
    return done.returncode and done.stdout.splitlines()[0]


rig.main(scene)
