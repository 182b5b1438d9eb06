"""One file with braces in its name makes examples/snakemake/drive.py fail every task of its batch, until sound tasks are held.

Snakemake takes `{y}` in the lease's path for a wildcard. `drive.py` then exits with 0. The control names the file plainly.
It needs `snakemake` on PATH, and the product installed from a checkout.
"""

import gzip
import shutil
import subprocess
import sys
from pathlib import Path

from _kit import campaign, rig, say

import carousel

DRIVE = Path(carousel.__file__).parents[2] / "examples/snakemake/drive.py"


def scene(cluster, trigger):
    rig.need(DRIVE.exists() and shutil.which("snakemake"), "no example, or no snakemake")
    for name in [*range(11), "x{y}" if trigger else "xy"]:
        cluster.write(f"raw/run1/{name}.gz", gzip.compress(b"b\na\nb\n"))
    cluster.run("init", "--archive", "raw", "--cap", "1MB", "--port", 0)
    cluster.run("up")
    cluster.run("inventory", "scan", "raw")
    cluster.run(
        "submit",
        campaign(
            cluster, "reco", "external = true", 'time_limit = "12 h"', 'inputs.datasets = ["run*"]'
        ),
    )
    cluster.run("bundle", "worker", "viewer", "--to", "engine")
    try:
        code = subprocess.run(
            [sys.executable, DRIVE, "engine", "reco"], cwd=cluster.folder, timeout=100, check=False
        ).returncode
    except subprocess.TimeoutExpired:
        code = "nothing in 100 s"
    say(cluster.run("status"))
    row = cluster.books("reco")
    return (
        row["committed"] < 11
        and f"{row['committed']} of 11 sound tasks committed, and {row['held']} tasks are held; drive.py exits {code}"
    )


rig.main(scene)
