"""The mount of `east` hangs. Each read that a node gives up leaves its thread blocked, in one pool of 256 for all mounted
libraries. Once those are gone, nothing comes from `main` either (T10). Left alone, a node gives up 16 reads every 300 s; here
restarts of east's service make it give them up sooner.

Control: the same restarts, with a mount that fails at once. Needs rclone and fuse3.
"""

import signal
import time
from pathlib import Path

import _kit as k
import rig


def blocked(cluster, node):
    def waits(task):
        try:
            return any(
                word in (task / "wchan").read_text() for word in ("request_wait", "fuse", "d_alloc")
            )
        except OSError:
            return False

    return sum(map(waits, Path(f"/proc/{cluster.pid(node)}/task").iterdir()))


def scene(cluster, trigger):
    for name, body in k.made_up(3, 70_000).items():
        cluster.write(f"archive{name}", body)
    for name, body in k.made_up(200, 70_000, "other").items():
        cluster.write(f"real{name}", body)
    server = k.mount(cluster, "real", "mirror")
    cluster.run("init", "--cap", "200MB", "--port", 0, *k.SMALL)
    keys = {
        "kind": "commands",
        "staged_bytes": 10**8,
        "mount_s": 20,
        "unmount_s": 1,
        "poll_s": 0.3,
        "mount_age_s": 0,
    }
    k.set_tape(cluster, root=cluster.folder / "archive", **keys | {"mount_s": 0.4})
    k.add_library(cluster, "east", root=cluster.folder / "mirror", **keys | {"mount_s": 1})
    cluster.run("up")
    for folder in ("archive", "mirror"):
        cluster.run("inventory", "scan", cluster.folder / folder)
    server.send_signal(signal.SIGSTOP if trigger else signal.SIGKILL)
    cluster.submit("other", rig.COPY, 'inputs.datasets = ["other"]')
    for _ in range(17):
        time.sleep(3)
        print(blocked(cluster, "s1"), blocked(cluster, "s2"), end="; ", flush=True)
        cluster.kill("east")
        time.sleep(0.2)
        cluster.run("up")
    cluster.submit("reco")
    code = k.wait(cluster, "reco", 30)
    k.say(cluster, "why", "reco")
    return (
        code
        and f"reco reads only from main, and has {cluster.books('reco')['committed']} of 3 tasks done"
    )


rig.main(scene)
