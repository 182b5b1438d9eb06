"""With two racks, a worker that cannot reach one of them can never store, and yet gets tasks and keeps them.

It misses half of the nodes, not most, so it counts as healthy. The control cuts it off from all of them: it then gets no task.
The campaigns have an `estimate`.
"""

from _kit import *


def scene(cluster, trigger):
    it = lab(cluster, 24, init=("--storage", 4, "--racks", "a,a,b,b"))
    it.cut(
        "x", [pair for s in it.storage[: 2 if trigger else 4] for pair in (("w1", s), (s, "w1"))]
    )
    with connect(cluster) as client:
        for n in range(6):
            client.submit(
                {
                    "name": f"r{n}",
                    "script": f"sleep 1; {CAT}",
                    "estimate_s": 1,
                    "inputs": {"files": [f"/raw/f{4 * n + k:04}" for k in range(4)]},
                }
            )
        left = lambda: {
            row.name: f"{row.committed} of 4"
            for row in client.status().campaigns
            if row.state != "done"
        }
        rig.until(lambda: not left(), 120, 1)
        print(client.status().alarms)
        return left() and f"after 120 s, beside two idle workers: {left()}"


rig.main(scene)
