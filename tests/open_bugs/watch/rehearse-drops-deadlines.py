"""`rehearse` submits a scenario's campaigns without their `deadline_s`, and says nothing of it. A campaign
that meets its deadline in `simulate`, since it goes first, misses it in the rehearsal.

In the control it is urgent by `priority`, which both commands pass on.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import _scenario
import polars as pl
import rig


def scene(cluster, trigger):
    files = _scenario.shelf(40, 20)
    campaigns = [
        dict(
            name=f"c{c}",
            rows=[
                dict(task=n, file=it["file"], seconds=30.0)
                for n, it in enumerate(files[c * 200 : c * 200 + 200])
            ],
        )
        for c in range(4)
    ]
    campaigns[3] |= {"deadline_s": 2_600} if trigger else {"priority": 2}
    _scenario.write(
        cluster.folder / "site",
        files,
        campaigns,
        400 * 10**9,
        [dict(name="grid", nodes=2, slots_per_node=20)],
        library=dict(drives=1),
    )
    cluster.run("simulate", "site", "--trace", "simulated")
    cluster.run(
        "rehearse", "site", "--time-scale", 100, "--trace", "real", "--coordinators", 1, timeout=400
    )
    ends = {}
    for trace in ("simulated", "real"):
        attempts = pl.read_parquet(cluster.folder / trace / "attempts.parquet")
        ends[trace] = dict(
            sorted(attempts.group_by("campaign").agg(pl.col("end_s").max().round()).rows())
        )
    print(ends)
    simulated, real = ends["simulated"]["c3"], ends["real"]["c3"]
    return (
        simulated < 2_600 < real
        and f"c3, due at 2,600 s, ends at {simulated:.0f} s in `simulate` and at {real:.0f} s in `rehearse`"
    )


rig.main(scene)
