"""`failures` says that several TASKS are HELD FOR AN INPUT that one task reads, and still says so when none is held.

One of six files is away from the archive for a while. In the control it is there throughout.
"""

from _kit import campaign, rig, say


def held(cluster):
    return sum(
        group["count"]
        for group in cluster.json("failures", "reco")["reco"]
        if group["by"] == "input"
    )


def scene(cluster, trigger):
    for n in range(6):
        cluster.write(f"raw/f{n}", bytes(1000))
    cluster.run("init", "--archive", "raw", "--cap", "1MB", "--port", 0)
    cluster.run("up")
    cluster.run("inventory", "scan", "raw")
    if trigger:
        (cluster.folder / "raw/f3").unlink()
    cluster.run(
        "submit",
        campaign(cluster, "reco", 'script = "cp {input} {output}/o"', 'inputs.files = ["*"]'),
        "--wait",
        must=False,
    )
    say(cluster.run("failures", "reco"))
    during, really = held(cluster), cluster.books("reco")["unreadable"]
    cluster.write("raw/f3", bytes(1000))
    cluster.run("retry", "reco")
    say(cluster.run("wait", "reco"))
    say(cluster.run("failures", "reco"))
    after = held(cluster)
    return (
        (during != really or after)
        and f"{really} task was held, and `failures` said {during}; with all 6 committed it says {after}"
    )


rig.main(scene)
