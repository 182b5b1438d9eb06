"""A single coordinator on an old copy serves it and accepts changes, if the witness on its machine is as old.

s3 is away while 3 groups are made. After a stop, the machine of c1 and s1 is on an earlier copy, and s2 is late.
Three coordinators doubt a restarted rack here; one does not (C13). In the control s1 keeps its current disk.
"""

import subprocess
import time

import _kit  # noqa: F401  (it finds the rig)
import rig


def scene(c, trigger):
    F, old = c.folder, ("c1", "s1")[: 1 + trigger]
    c.run("init", "--cap", "1MB", "--port", 0, "--coordinators", 1, "--slots", 1)
    c.run("up")
    c.run("down", "s3")
    time.sleep(3)
    for n in old:
        subprocess.run(["cp", "-a", c.data(n), F / f"old-{n}"], check=True)
    for n in range(3):
        c.run("group", "set", f"g{n}")
    c.run("down")
    for n in old:
        c.data(n).rename(F / f"current-{n}")
        (F / f"old-{n}").rename(c.data(n))
    up = c.spawn("carousel", "up", "c1", "s1", "s3")
    rig.until(
        lambda: (
            up.poll() is not None
            or "its current data folder" in (F / "cluster/logs/c1.log").read_text()
        ),
        100,
    )
    if up.poll() == 0 and "g2" not in c.run("group", "list").stdout:
        return f"`group list` lacks 3 acknowledged groups, and a new change exits {c.run('group', 'set', 'x', must=False).returncode}"


rig.main(scene)
