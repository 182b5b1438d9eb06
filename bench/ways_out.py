#!/usr/bin/env python3
"""Times the ways in which bytes leave a local cluster with TLS: fetch, delivery and leases.

    ways_out.py FOLDER [--files 4000] [--file-mb 0.5] [--ways fetch delivery leases threads]

An output is a copy of its input, and every fetched or delivered file is checked. `leases` commits
one lease at a time, and `threads` commits up to 64 side by side.
"""

import argparse
import csv
import shutil
import subprocess
import sys
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from realjob import carousel

from carousel.client import Client

COPY = 'inputs.files = ["*"]\ncommand = ["cp", "{input}", "{output}/{input_name}"]\n'
WAYS = ("fetch", "delivery", "leases", "threads")


def submit(folder: Path, name: str, keys: str) -> None:
    (folder / f"{name}.toml").write_text(f'name = "{name}"\n{keys}')
    carousel(folder, "submit", f"{name}.toml")


def check(folder: Path, rows: list[dict]) -> None:
    found = {path.name: zlib.adler32(path.read_bytes()) for path in folder.rglob("*.raw")}
    if found != {Path(row["file"]).name: int(row["adler32"], 16) for row in rows}:
        sys.exit(f"wrong files in {folder}")
    shutil.rmtree(folder)


def fetch(folder: Path, rows: list[dict]) -> float:
    submit(folder, "fetched", COPY)
    carousel(folder, "wait", "fetched")
    began = time.monotonic()
    carousel(folder, "outputs", "fetched", "--fetch", "fetched")
    seconds = time.monotonic() - began
    check(folder / "fetched", rows)
    return seconds


def delivery(folder: Path, rows: list[dict]) -> float:
    """The outputs are made first, so that only their delivery is timed."""
    submit(folder, "delivered", COPY)
    carousel(folder, "wait", "delivered")
    (target := folder / "delivered").mkdir()
    with Client(folder / "cluster") as client:
        carousel(folder, "amend", "delivered", "--destination", target.as_uri())
        began = time.monotonic()
        client.wait(["delivered"])
    seconds = time.monotonic() - began
    check(target, rows)
    return seconds


def leases(folder: Path, name: str, threads: int) -> float:
    submit(folder, name, 'inputs.files = ["*"]\nexternal = true\n')
    with Client(folder / "cluster") as client, ThreadPoolExecutor(threads) as pool:
        began, lent = time.monotonic(), client.leases(name, folder, max(2 * threads, 16))
        if threads == 1:
            won = [lease.commit() for lease in lent]
        else:
            won = [it.result() for it in [pool.submit(lease.commit) for lease in lent]]
    if not all(won):
        sys.exit("a commit was refused")
    return time.monotonic() - began


def run(folder: Path, options: argparse.Namespace) -> None:
    total = int(options.files * options.file_mb * 1e6)
    site = "--cap", f"{2 * total + 10**8}B", "--slots", options.slots, "--time-scale", 1000
    carousel(folder, "init", *site, "--tls", "--port", 0)
    size = f"{int(options.file_mb * 1e6)}B"
    carousel(folder, "library", "generate", options.files, size, "--dataset", "raw")
    carousel(folder, "up")
    carousel(folder, "inventory", "add", "cluster/raw.csv")
    rows = list(csv.DictReader((folder / "cluster/raw.csv").read_text().splitlines()))
    for way in options.ways:
        if way in ("leases", "threads"):
            seconds = leases(folder, way, 1 if way == "leases" else 64)
        else:
            seconds = {"fetch": fetch, "delivery": delivery}[way](folder, rows)
        print(f"{way}: {len(rows) / seconds:.0f} files/s, {total / seconds / 1e9:.2f} GB/s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("folder", type=Path, help="made, and removed at the end")
    parser.add_argument("--files", type=int, default=4000)
    parser.add_argument("--file-mb", type=float, default=0.5)
    parser.add_argument("--slots", type=int, default=8)
    parser.add_argument("--ways", nargs="+", choices=WAYS, default=WAYS)
    options = parser.parse_args()
    (folder := options.folder.resolve()).mkdir(parents=True)
    try:
        run(folder, options)
    finally:
        subprocess.run(["carousel", "down"], cwd=folder, capture_output=True, check=False)
        shutil.rmtree(folder)


if __name__ == "__main__":
    main()
