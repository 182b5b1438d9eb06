"""A worker that loses the storage nodes stops a whole campaign with `max_running`, for as long as the cut lasts.

Its commands have ended, and only wait to store. Two healthy workers stand idle. The control has no `max_running`.
"""

from _kit import *


def scene(cluster, trigger):
    it, log = lab(cluster, 20), cluster.write("starts", "")
    script = f'if [ "$CAROUSEL_TASK" = 10 ]; then echo $PWD >> {log}; until [ -e {cluster.folder}/go ]; do sleep 0.2; done; fi; {CAT}'
    with connect(cluster) as client:
        client.submit(
            {
                "name": "reco",
                "script": script,
                "estimate_s": 1,
                "max_running": 1 if trigger else None,
                "inputs": {"datasets": ["raw"]},
            }
        )
        rig.need(rig.until(log.read_text, 90), "the task did not start")
        worker = next(w for w in it.workers if f"/{w}/" in log.read_text().split()[0])
        it.cut("x", [pair for s in it.storage for pair in ((worker, s), (s, worker))])
        cluster.write("go", "")
        before = client.campaign("reco").committed
        done = rig.until(lambda: client.campaign("reco").state == "done", 100, 1)
        row = client.campaign("reco")
        print(row.why.message, client.status().alarms)
        return (
            not done
            and f"in 100 s after {worker} was cut off, reco went from {before} to {row.committed} of 20, beside two idle workers"
        )


rig.main(scene)
