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


def run(batch, work):
    tasks = {f"t{it.attempt}": {"input": str(it.input), "output": str(it.output)} for it in batch}
    (work / "tasks.json").write_text(json.dumps({"tasks": tasks}))
    command = [*SNAKEMAKE, "--configfile", "tasks.json"]
    done = subprocess.run(command, cwd=work, capture_output=True, text=True)
    for lease in batch:
        if (work / f"t{lease.attempt}.done").exists():
            lease.commit({"engine": "snakemake", "file": lease.names[0]})
        else:
            lease.fail("a rule failed", done.stderr)


if __name__ == "__main__":
    with Client(sys.argv[1]) as client:
        for batch in client.leases(sys.argv[2], "leases", at_most=100).batches():
            with tempfile.TemporaryDirectory(dir=".") as work:
                run(batch, Path(work))
