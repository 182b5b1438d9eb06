"""`status` and `wait` give a small campaign (a request) a finish as if each slot could run one of its tasks, whatever `cores` says.

One worker has 8 slots and 8 cores, and each task needs 8. In the control, `max_running = 1` sets the same pace.
"""

from _kit import campaign, rig, say


def scene(cluster, trigger):
    cluster.start(24, cap="1GB", init=("--slots", 0, "--time-scale", 10000))
    cluster.spawn("carousel", "worker", "--slots", 8, "--cores", 8)
    lines = (
        'script = "sleep 2; cp {input} {output}/o"',
        'inputs.datasets = ["raw"]',
        "cores = 8" if trigger else "max_running = 1",
    )
    cluster.run("submit", campaign(cluster, "skim", *lines))
    rig.need(rig.until(lambda: cluster.books("skim")["committed"] >= 4, 40), "it does not run")
    status = cluster.json("status")
    say(cluster.run("wait", "skim"))
    said_s, took_s = (
        status["campaigns"][0]["forecast_at"] - status["at"],
        cluster.books("skim")["finished_at"] - status["at"],
    )
    return (
        took_s > 2 * said_s
        and f"after four tasks, `status` gave it {said_s:.0f} s more, and it took {took_s:.0f} s"
    )


rig.main(scene)
