"""`rehearse --fault 30:kill:tape:140` ends with "VIOLATION: stuck" and exit 1, though the cluster only
waits for the fault that was asked for. In the control the fault lasts 20 s. It takes three minutes.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import _scenario
import rig


def scene(cluster, trigger):
    files = _scenario.shelf(10, 20)
    rows = [dict(task=n, file=it["file"], seconds=100.0) for n, it in enumerate(files)]
    _scenario.write(cluster.folder / "site", files, [dict(name="reco", rows=rows)], 60 * 10**9)
    fault = f"30:kill:tape:{140 if trigger else 20}"
    words = (
        "--time-scale",
        200,
        "--trace",
        "trace",
        "--coordinators",
        1,
        "--keep",
        "kept",
        "--fault",
        fault,
    )
    done = cluster.run("rehearse", "site", *words, must=False, timeout=400)
    print(done.stdout)
    rig.need(done.returncode == 0 or "VIOLATION" in done.stdout, done.stderr[-400:])
    return done.returncode and "a healthy cluster is reported to have broken a promise"


rig.main(scene)
