"""The mount of `east` hangs. `inventory scan` of `main` hangs too, without a word (T10).
Control: the mount fails at once. Needs rclone and fuse3.
"""

import signal
import subprocess

import _kit as k
import rig


def scene(cluster, trigger):
    k.two_folders(cluster, k.made_up(3))
    cluster.write("real/x", "x")
    server = k.mount(cluster, "real", "mirror")
    cluster.run("up")
    server.send_signal(signal.SIGSTOP if trigger else signal.SIGKILL)
    try:
        cluster.run("inventory", "scan", cluster.folder / "archive", timeout=40)
    except subprocess.TimeoutExpired:
        return "a scan of main's three files has not ended in 40 s"
    return None


rig.main(scene)
