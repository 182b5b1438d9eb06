"""Runs Snakemake on an external campaign's files, a batch at a time, as they come from tape.

Usage: python drive.py CLUSTER CAMPAIGN
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

from carousel.client import Client

SNAKEFILE = Path(__file__).resolve().with_name("Snakefile")
SNAKEMAKE = ["snakemake", "--snakefile", SNAKEFILE, "--cores", "4", "--keep-going"]


def snakemake(batch, work):
    """Return the leases whose rules did not all succeed, and the log."""
    keys = [f"t{lease.attempt}" for lease in batch]
    for key, lease in zip(keys, batch, strict=True):  # Snakemake would read wildcards in a path
        (work / f"{key}.input").symlink_to(lease.input.resolve())
        (work / f"{key}.output").symlink_to(lease.output.resolve())
    (work / "tasks.json").write_text(json.dumps({"keys": keys}))
    command = [*SNAKEMAKE, "--configfile", "tasks.json"]
    done = subprocess.run(command, cwd=work, capture_output=True, text=True, errors="replace")
    return [it for it in batch if not (work / f"t{it.attempt}.done").exists()], done.stderr


def run(batch):
    with tempfile.TemporaryDirectory(dir=".") as work:
        failed, log = snakemake(batch, Path(work))
    for lease in batch:
        if lease in failed:
            lease.fail("a rule failed", log)
        else:
            lease.commit({"engine": "snakemake", "file": lease.names[0]})


if __name__ == "__main__":
    with Client(sys.argv[1]) as client:
        for batch in client.leases(sys.argv[2], "leases", at_most=100).batches():
            run(batch)
