"""A restore forgets a redo and holds nothing, if one of the two witnesses that answer is on an old disk.

s3 is away at the redo. The machine of c1 and s1 is then lost, and comes back from copies made before it.
s2, which knows of the redo, starts a little after the rest. The withdrawn outputs pass for good.
The control gives s1 an empty witness folder instead, and the campaign is held.
"""

import shutil
import subprocess
import time

import _kit as kit
import rig


def scene(c, trigger):
    c.start(4, init=("--coordinators", 1, "--slots", 2))
    F = c.folder
    c.submit(
        "reco", ["sh", "-c", 'echo bad > "$0"/o', "{output}"], 'inputs.datasets = ["raw"]', "--wait"
    )
    time.sleep(2)
    c.run("backup", "b.tar")
    c.run("down", "s3")
    subprocess.run(["cp", "-a", c.data("s1"), F / "old"], check=True)
    c.run(
        "redo",
        "reco",
        "--name",
        "fix",
        "--revision",
        1,
        "--yes",
        "--script",
        "echo good > {output}/o",
    )
    rig.need(kit.wait(c, "reco", 100) == 0, "the redo ends")
    c.run("down")
    shutil.rmtree(c.data("c1"))
    shutil.rmtree(c.data("s1"))
    (F / "old").rename(c.data("s1"))
    if not trigger:
        shutil.rmtree(c.data("s1") / "witness")
    c.run("restore", "b.tar", "--yes")
    c.run("up", "c1", "s1", "s3")
    c.run("up")
    time.sleep(5)
    code = kit.wait(c, "reco", 10)
    got = c.run("outputs", "reco", "--fetch", "got", must=False).returncode
    if bodies := [p.read_text() for p in (F / "got").rglob("o")]:
        return f"wait exits {code}, fetch {got} with {bodies}; alarms {kit.status(c)['alarms']}"


rig.main(scene)
