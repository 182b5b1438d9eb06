"""Two tasks of a redo trade names, and one ends some seconds before the other. `wait` exits 3, though
no person is needed. Control: they keep their names.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import _common as c
import rig


def script(a, b, tag, s=0):
    return [
        "sh",
        "-c",
        f'case "$CAROUSEL_INPUT" in *0) n={a};; *) n={b}; sleep {s};; esac; echo {tag} $n > "$CAROUSEL_OUTPUT/$n"',
    ]


def scene(cluster, trigger):
    cluster.start(2, init=c.SMALL)
    out = cluster.folder / "out"
    cluster.submit(
        "a",
        script("north", "south", "old"),
        'inputs.datasets = ["raw"]\n' + c.destination(out, "{file}"),
    )
    rig.need(c.wait(cluster, "a") == 0, "first run")
    names = ("south", "north") if trigger else ("north", "south")
    cluster.run(
        "redo",
        "a",
        "--revision",
        1,
        "--name",
        "a2",
        "--replace-superseded",
        "--yes",
        "--",
        *script(*names, "new", 8),
    )
    end = cluster.run("wait", "a", "--timeout", "60s", must=False)
    there = lambda: {p.name: p.read_text().split()[0] for p in out.glob("[ns]*")}
    print(end.stdout, end.stderr, there())
    began = time.monotonic()
    good = rig.until(lambda: there() == {"north": "new", "south": "new"}, 60)
    if end.returncode:
        return f"wait exits {end.returncode}; {time.monotonic() - began:.0f} s later, unattended, all delivered: {good}"


rig.main(scene)
