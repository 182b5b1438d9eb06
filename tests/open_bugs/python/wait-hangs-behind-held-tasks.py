"""One file in twenty is bad, in an archive of twenty times the buffer. The held tasks come to pin a third of
the buffer, and no more is read for the campaign. `why` says that it is blocked until its owner acts.

`wait` should exit with 3. It waits for ever, since the state stays `running`. So do `results(partial=True)`
of a map (`--map`) and a loop over leases (`--leases`). In the control one file in 200 is bad.
"""

import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import rig
from _kit import external

from carousel.client import Client


def scene(cluster, trigger):
    cluster.start(600, cap="30kB", init=("--coordinators", 1, "--time-scale", 1000))
    every, client, ended = 20 if trigger else 200, Client(cluster.folder / "cluster"), []

    def by_command():
        cluster.submit(
            "reco",
            [
                "sh",
                "-ec",
                f'test $((CAROUSEL_TASK % {every})) != 7; cp "$0" "$1"',
                "{input}",
                "{output}/copy",
            ],
            'retries = 0\ninputs.datasets = ["raw"]',
        )
        return f"exit {cluster.run('wait', 'reco', must=False, timeout=300).returncode}"

    def by_map():
        job = client.map(
            lambda path: 1 / (int(path.name[1:]) % every - 7), datasets=["raw"], name="reco"
        )
        return f"{len(job.results(partial=True, progress=False))} results"

    def by_leases():
        external(cluster, more="retries = 0")
        for lease in client.leases("reco"):
            lease.fail("bad file") if int(lease.name) % every == 7 else lease.commit()
        return "the loop has ended"

    waiting = by_map if "--map" in sys.argv else by_leases if "--leases" in sys.argv else by_command
    threading.Thread(target=lambda: ended.append(waiting()), daemon=True).start()
    rig.need(rig.until(client.campaigns, 20), "nothing was submitted")
    seen, since = None, time.monotonic()
    while not ended:
        now = client.campaign("reco")
        if (now.committed, now.failures) != seen:
            seen, since = (now.committed, now.failures), time.monotonic()
        elif time.monotonic() > since + 45:
            rig.need(
                now.why.limit == "held" and now.why.blocked,
                f"it stands still for another cause: {now.why}",
            )
            return f"still waiting after 45 s with nothing running: state {now.state}, {now.committed} committed, {now.held} held, {now.open} open; why: {now.why.message}"
        time.sleep(0.5)
    print(ended[0])


rig.main(scene)
