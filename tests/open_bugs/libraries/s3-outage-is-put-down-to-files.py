"""The front of an S3 store answers a bare 404 to everything, as an ingress does while its service is away (401, 403 and 400
do the same). The gateway should wait, with its drives down (T5; tape.md, "When the site has trouble", which S3 shares).
It fails every file instead, so the campaign is `held` and `wait` exits 3. `time_scale` shortens the four hours.

Control: the front answers 503.
"""

import os

import _kit as k
import rig


def scene(cluster, trigger):
    k.fill(k.minio(cluster, port := k.free_port())[1], k.made_up(3))
    outage = []
    k.on_s3(
        cluster,
        k.front(port, lambda _, forward: outage[0] if outage else forward()),
        time_scale=1000,
    )
    cluster.run("inventory", "scan", "s3://archive/helix")
    outage.append((int(os.environ.get("STATUS", 404)) if trigger else 503, {}, b""))
    cluster.submit("reco")
    return k.wait(cluster, "reco", 35) == 3 and f"wait exits 3: {k.alarms(cluster)}"


rig.main(scene)
