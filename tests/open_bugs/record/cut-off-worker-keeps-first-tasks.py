"""A worker that loses the storage nodes in mid-task keeps a small campaign's only task for as long as the cut lasts.

Two healthy workers stand idle. The control gives the campaign an `estimate`, and so a typical run time.
"""

from _kit import *


def scene(cluster, trigger):
    it, log = lab(cluster), cluster.write("starts", "")
    script = f"echo $PWD >> {log}; until [ -e {cluster.folder}/go ]; do sleep 0.2; done; {CAT}"
    with connect(cluster) as client:
        client.submit(
            {
                "name": "reco",
                "script": script,
                "estimate_s": None if trigger else 2,
                "inputs": {"files": ["/raw/f0000"]},
            }
        )
        rig.need(rig.until(log.read_text, 90), "the task did not start")
        worker = next(w for w in it.workers if f"/{w}/" in log.read_text())
        it.cut("x", [pair for s in it.storage for pair in ((worker, s), (s, worker))])
        cluster.write("go", "")
        done = rig.until(lambda: client.campaign("reco").state == "done", 100, 1)
        row = client.campaign("reco")
        print(row.why.message, client.status().alarms)
        return (
            not done
            and f"100 s after {worker} was cut off, reco is {row.state}, and its task has had {len(log.read_text().split())} start, beside two idle workers"
        )


rig.main(scene)
