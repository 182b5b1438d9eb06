"""How long each command takes, from the shell, against an archive of a given size.

    python bench/commands.py --files 1000
    python bench/commands.py --files 20000000

Three coordinators, and one campaign of a task a file. The drives are lent out, so nothing is read
and no task commits.
"""

import argparse
import os
import subprocess
import tempfile
import time
from pathlib import Path

import polars as pl

from carousel.site import init
from carousel.site.local import CAROUSEL, LocalCluster

FILES_PER_CARTRIDGE = 3_333
FILE_BYTES = 2 * 10**9
CAMPAIGN = 'name = "all"\ncommand = ["true"]\ninputs.datasets = ["raw"]\n'
COMMANDS = [
    "--help",
    "limit --drives 0",
    "inventory add files.parquet",
    "submit all.toml",
    "submit all.toml",
    "status",
    "status all",
    "why all",
    "story /helix/raw/run-500.dat",
    "story all 500",
    "failures",
    "outputs all",
    "outputs all --manifest manifest.parquet",
    "outputs all --manifest manifest.csv",
    "outputs all --remainder remainder.csv",
    "outputs all --fetch out",
    "audit",
    "pause all",
    "resume all",
    "abandon all 500 --yes",
    "suspend all --dry-run",
    "cancel all --yes",
]


def write_inventory(path, files):
    row = pl.int_range(files)
    pl.select(
        file=pl.format("/helix/raw/run-{}.dat", row),
        cartridge=pl.format("HX{}", row // FILES_PER_CARTRIDGE),
        position=row % FILES_PER_CARTRIDGE * FILE_BYTES,
        size=pl.lit(FILE_BYTES),
        dataset=pl.lit("raw"),
    ).write_parquet(path)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=1_000)
    files = parser.parse_args().files
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        write_inventory("files.parquet", files)
        Path("all.toml").write_text(CAMPAIGN)
        site = init.create(Path("cluster"), cap_bytes=20 * FILE_BYTES, free_ports=True)
        with LocalCluster(site) as local:
            local.start()
            local.wait_ready()
            for command in COMMANDS:
                began = time.monotonic()
                done = subprocess.run([*CAROUSEL, *command.split()], capture_output=True, text=True)
                failure = f"  FAILED: {done.stderr.strip()}" if done.returncode else ""
                print(f"{time.monotonic() - began:7.2f} s  {command}{failure}", flush=True)


if __name__ == "__main__":
    main()
