"""Time the ways in which a person gets bytes out of a local cluster. Every file is compared.

Usage: python bench/get.py [get|leases|fetch]... --files 20000 --size 4000
The simulated tape takes no time, so the cluster and the client are all that is timed.
"""

import argparse
import random
import resource
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

from carousel.client import Client
from carousel.config import Site
from carousel.site.local import CAROUSEL, LocalCluster


def carousel(folder, *words):
    subprocess.run([*CAROUSEL, *words], cwd=folder, check=True, stdout=subprocess.DEVNULL)


@contextmanager
def timed(what, options):
    def cpu_s():
        kinds = resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN
        return sum(sum(resource.getrusage(kind)[:2]) for kind in kinds)

    began, cpu_before = time.monotonic(), cpu_s()
    yield
    seconds, files = time.monotonic() - began, options.files
    print(
        f"{what}: {seconds:.2f} s, {files / seconds:.0f} files/s, "
        f"{files * options.size / seconds / 1e6:.0f} MB/s, client CPU {cpu_s() - cpu_before:.2f} s",
        flush=True,
    )


def get(folder, client, options):
    with timed("cp -r", options):
        subprocess.run(["cp", "-r", "--reflink=never", "raw", "copy"], cwd=folder, check=True)
    shutil.rmtree(folder / "copy")
    for what in ("get", "get again"):
        with timed(what, options):
            carousel(folder, "get", "/", "--to", "got", "-c", "ann")
    got = "got" if options.mounted else "got/raw"
    subprocess.run(["diff", "-r", "-x", ".carousel-*", "raw", got], cwd=folder, check=True)


def leases(folder, client, options):
    client.submit({"name": "lent", "external": True, "inputs": {"files": ["*"]}})
    with timed("leases", options), client.leases("lent", folder / "lent", options.at_most) as lent:
        for batch in lent.batches():
            for lease in batch:
                shutil.copyfile(lease.input, lease.output / "copy")
                getattr(lease, "commit_later", lease.commit)()  # release 0.5.0 lacks the first
    if client.campaign("lent").committed != options.files:
        sys.exit("some leases have not committed")


def fetch(folder, client, options):
    command = ["cp", "{input}", "{output}/copy"]
    client.submit({"name": "copies", "command": command, "inputs": {"files": ["*"]}})
    client.wait(["copies"])
    with timed("fetch", options):
        client.fetch("copies", folder / "fetched", "{input_dir}/{input_name}")
    fetched = "fetched" if options.mounted else "fetched/raw"
    subprocess.run(["diff", "-r", "raw", fetched], cwd=folder, check=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("ways", nargs="+", choices=["get", "leases", "fetch"])
    parser.add_argument("--files", type=int, default=20_000)
    parser.add_argument("--size", type=int, default=4_000)
    parser.add_argument("--buffers", type=float, default=4, help="the files' size over the cap")
    parser.add_argument("--at-most", type=int, default=256, help="leases at a time")
    parser.add_argument("--under", default="/dev/shm")
    parser.add_argument("--mounted", action="store_true", help="a plain folder stands in for tape")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.under) as name:
        folder, draw = Path(name), random.Random(options.seed)
        for number in range(options.files):
            (path := folder / f"raw/{number // 1000}/{number}").parent.mkdir(0o777, True, True)
            piece = draw.randbytes(min(options.size, 2**20 - 1))
            path.write_bytes((piece * -(-options.size // len(piece)))[: options.size])
        cap = f"{int(options.files * options.size / options.buffers)}B"
        tape = ["--archive", "raw"] if options.mounted else ["--time-scale", "1e6"]
        carousel(folder, "init", "--cap", cap, "--port", "0", "--tls", "--slots", "8", *tape)
        if not options.mounted:
            carousel(folder, "library", "ingest", "raw", "--inventory", "raw.csv")
        with LocalCluster(site := Site(folder / "cluster")) as local, Client(site) as client:
            local.start()
            local.wait_ready()
            listing = ["scan", "raw"] if options.mounted else ["add", "raw.csv"]
            carousel(folder, "inventory", *listing)
            client.issue_token("ann", "owner", folder / "ann")
            for way in options.ways:
                globals()[way](folder, client, options)


if __name__ == "__main__":
    main()
