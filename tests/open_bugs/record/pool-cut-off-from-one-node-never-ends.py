"""One pool cannot reach ONE storage node. Its campaign's tasks with an input there never run, and new files keep going there.

The pool has one worker of three, so its complaint is not believed. The control cuts the other two off from that node too:
that is a worse fault, and the campaign ends.
"""

from _kit import *


def scene(cluster, trigger):
    popen = rig.subprocess.Popen

    class Pooled(popen):
        def __init__(self, words, *more, **keys):
            pool = ["--pool", "grid" if "w1" in words else "default"] * (words[1] == "worker")
            super().__init__([*words, *pool], *more, **keys)

    rig.subprocess.Popen = Pooled
    it = lab(cluster, 30, init=("--pool", "default", "--pool", "grid"))
    it.cut(
        "x", [pair for w in it.workers[: 1 if trigger else 3] for pair in ((w, "s1"), ("s1", w))]
    )
    with connect(cluster) as client:
        client.submit(
            {"name": "reco", "script": CAT, "pools": ["grid"], "inputs": {"datasets": ["raw"]}}
        )
        done = rig.until(lambda: client.campaign("reco").state == "done", 120, 1)
        row, status = client.campaign("reco"), client.status()
        print(row.why.message, status.alarms, status.tape.read_files, "reads")
        return (
            not done
            and f"after 120 s reco is {row.state} at {row.committed} of 30, with {status.tape.read_files} reads; s1 is {status.storage[0].state}"
        )


rig.main(scene)
