"""A folder is full. The first of 20 superseded outputs has 1,500 files, so its tombstone is larger than the reserve.
`collect` removes nothing, not even the 19 small ones. In the control it has 3 files."""

import subprocess
import time

import _kit as k
import rig


def scene(c, trigger):
    k.start(c, {"a": 20})
    (out := c.folder / "out").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "x", out], check=True)
    script = f"n={1500 if trigger else 3}; [ {{input_name}} = a0 ] || n=3\nfor i in $(seq $n); do seq 5000 > {{output}}/$i.dat; done"
    c.run("submit", k.spec(c, "x", script, 'inputs.datasets = ["a"]' + k.to(out)), "--wait")
    c.run("redo", "x", "--name", "fix", "--revision", 1, "--script", script + "; :", "--yes")
    rig.need(k.wait(c, "x") == 0, "the redo does not end")
    time.sleep(6)
    subprocess.run(f"cat /dev/zero > {out}/z 2> /dev/null", shell=True)
    before, collect = len(list(out.rglob("*.dat"))), c.spawn("carousel", "collect", "x", "--yes")
    if not rig.until(lambda: collect.poll() == 0, 45):
        return f"{before - len(list(out.rglob('*.dat')))} files have left in 45 s; alarms {k.alarms(c)}"


rig.main(scene)
