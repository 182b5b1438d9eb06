"""docs/inventory.md says that a table from `inventory list --by file` can be edited and given to
`inventory correct`. If the files were added with an `order`, as CTA's are, it has the estimated offsets
as `position`, and `correct` takes them for true ones. So it refuses a size that was made larger, and
even the unedited table if a cartridge was listed in two parts.

Control: the files were added with byte offsets that leave room.
"""

import _kit as k
import rig

SIZES = {"/raw/a": 100, "/raw/b": 9000, "/raw/c": 100, "/raw/d": 100}


def scene(cluster, trigger):
    cluster.write("archive/x", "")
    cluster.run("init", "--archive", "archive", "--cap", "10MB", "--port", 0, *k.SMALL)
    cluster.run("up")
    head, step = ("order", 1) if trigger else ("position", 10_000)
    rows = [f"{name},T1,{n * step},{size}\n" for n, (name, size) in enumerate(SIZES.items(), 1)]
    wrong = []
    for part, edit, what in (
        (rows[:3], ",9001,", "one size is mended"),
        (rows[3:], ",9000,", "nothing is edited"),
    ):
        cluster.run(
            "inventory",
            "add",
            cluster.write("part.csv", f"file,cartridge,{head},size\n" + "".join(part)),
        )
        cluster.run("inventory", "list", "--by", "file", "--to", "all.csv")
        cluster.write("all.csv", (cluster.folder / "all.csv").read_text().replace(",9000,", edit))
        done = cluster.run("inventory", "correct", "all.csv", "--yes", must=False)
        print(done.stdout, done.stderr)
        wrong += [f"`correct` exits {done.returncode} if {what}"] * bool(done.returncode)
    return "; ".join(wrong)


rig.main(scene)
