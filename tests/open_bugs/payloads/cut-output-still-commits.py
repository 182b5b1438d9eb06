"""A cut-off input commits: through <(...), which pipefail does not cover, and through a pipeline behind `bash -Eeuc`."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import _payloads
import rig


def scene(cluster, trigger):
    import gzip
    import random

    packed = gzip.compress(
        "".join(f"{random.Random(n).random()}\n" for n in range(50_000)).encode()
    )
    data = cluster.write("data.gz", packed[: len(packed) // 2] if trigger else packed)
    ends = _payloads.run(
        cluster,
        {
            "substitution": [
                "bash",
                "-eo",
                "pipefail",
                "-c",
                f'sort <(zcat {data}) > "$CAROUSEL_OUTPUT/o"; echo done',
            ],
            "capital-option": ["bash", "-Eeuc", f'zcat {data} | sort > "$CAROUSEL_OUTPUT/o"'],
        },
    )
    for name in [name for name, code in ends.items() if code == 0]:
        cluster.run("outputs", name, "--fetch", name)
        ends[name] = sum(p.read_text().count("\n") for p in (cluster.folder / name).rglob("o"))
    if cut := {name: n for name, n in ends.items() if isinstance(n, int) and 10 < n < 50_000}:
        return f"committed with so many of 50,000 lines: {cut}"


rig.main(scene)
