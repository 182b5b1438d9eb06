"""Drives at their real speed and files of about 2 GB, on separate machines, with TLS.

    python bench/full_rate.py found FOLDER --drives 24 --head HOST --servers A,B --storage C,D

makes a cluster's folder. Copy it to each machine, and start there

    on the head           carousel coordinator c1, and carousel tape
    on the nth server     carousel tape tN
    on the nth storage    carousel storage sN
    on any others         carousel worker

each with `--cluster FOLDER`. Then, on the head:

    python bench/full_rate.py run FOLDER

runs one campaign over every file, prints the rate as it goes, and checks each output's bytes. An
output is its input's last thousandth.
"""

import argparse
import csv
import json
import sys
import time
from pathlib import Path

from msgspec.structs import replace

from carousel.client import Client
from carousel.config import LibraryConfig, Listener, Site
from carousel.site import init
from carousel.tape import ingest, recipe

FILE_BYTES = 2 * 10**9
COMMAND = ["sh", "-c", 'tail -c $(($(stat -Lc %s "$1") / 1000)) "$1"', "sh", "{input}", ">", "end"]
MOUNT_S = 5  # it only delays the start
SERVER_PORT = 7_399
SAMPLE_S = 10


def found(options):
    servers = [
        Listener(name=f"t{n}", host=host, port=SERVER_PORT, listen="0.0.0.0")
        for n, host in enumerate(options.servers, 1)
    ]
    library = LibraryConfig(drives=options.drives, mount_s=MOUNT_S, server=servers)
    share_bytes = int(options.share_gb * 1e9)
    site = init.create(
        options.folder,
        cap_bytes=share_bytes * len(options.storage),
        buffer_bytes=share_bytes,
        coordinators=[options.head],
        storage=options.storage,
        tape=library,
        tls=True,
    )
    reachable = {
        kind: [replace(node, listen="0.0.0.0") for node in getattr(site.cluster, kind)]
        for kind in ("coordinator", "storage")
    }
    init.save(site.folder, replace(site.cluster, **reachable))
    # A cartridge for each drive.
    count = round(options.seconds * library.drive_bytes_per_s / FILE_BYTES)
    for drive in range(options.drives):
        listing = site.folder / f"made{drive}.csv"
        ingest.generate(count, FILE_BYTES, site.folder, library, listing, f"d{drive}", 10**13)


def _wrong_outputs(client, folder):
    client.fetch("all", folder / "got", "{input_dir}/{input_name}")
    wrong = []
    for listing in folder.glob("made*.csv"):
        for row in csv.DictReader(listing.read_text().splitlines()):
            name, size = row["file"], int(row["size"])
            wanted = recipe.content(name, size // 1_000, size - size // 1_000)
            got = folder / "got" / name.lstrip("/")
            if not got.exists() or got.read_bytes() != wanted:
                wrong.append(name)
    return wrong


def run(options):
    folder = options.folder
    spec = f'name = "all"\ncommand = {json.dumps(COMMAND)}\ninputs.datasets = ["d*"]\n'
    (folder / "all.toml").write_text(spec)
    with Client(Site(folder), patience_s=120) as client:
        for listing in folder.glob("made*.csv"):
            client.add_inventory(listing)
        client.submit(folder / "all.toml")
        began, staged_gb, drives = time.monotonic(), [0.0], client.site.cluster.tape.drives
        while True:
            time.sleep(max(began + SAMPLE_S * len(staged_gb) - time.monotonic(), 0))
            status = client.status()
            [campaign] = status.campaigns
            staged_gb.append(status.tape.read_bytes / 1e9)
            rate = (staged_gb[-1] - staged_gb[-2]) / SAMPLE_S
            reading = sum(drive.state == "reading" for drive in status.tape.drives)
            print(
                f"{time.monotonic() - began:.0f} s: {rate:.2f}"
                f" GB/s, {reading}/{drives} reading, {campaign.committed}/{campaign.tasks} done",
                flush=True,
            )
            if campaign.committed == campaign.tasks:
                break
        if wrong := _wrong_outputs(client, folder):
            sys.exit(f"{len(wrong)} outputs are wrong, first that of {wrong[0]}")
        print(f"all {campaign.tasks} outputs are right; {staged_gb[-1]:.0f} GB were staged")


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("verb", choices=["found", "run"])
    parser.add_argument("folder", type=Path)
    parser.add_argument("--drives", type=int, default=24)
    parser.add_argument("--seconds", type=float, default=330, help="of streaming, for each drive")
    parser.add_argument("--share-gb", type=float, default=20, help="of each storage node")
    parser.add_argument("--head")
    for hosts in ("--servers", "--storage"):
        parser.add_argument(hosts, type=lambda text: text.split(","))
    options = parser.parse_args()
    {"found": found, "run": run}[options.verb](options)


if __name__ == "__main__":
    main()
