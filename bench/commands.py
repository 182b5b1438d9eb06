"""How long each command and the page take, against an archive of a given size.

    python -m bench.commands --files 1000
    python -m bench.commands --files 20000000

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
from selenium.webdriver.common.by import By
from selenium.webdriver.support.wait import WebDriverWait

from carousel.cli.common import Exit
from carousel.site import init
from carousel.site.local import CAROUSEL, LocalCluster
from tests.support import browser

FILES_PER_CARTRIDGE = 3_333
FILE_BYTES = 2 * 10**9
CAMPAIGN = 'name = "all"\ncommand = ["true"]\ninputs.datasets = ["raw"]\n'
COMMANDS = [
    "--help",
    "limit --drives 0",
    "inventory add files.parquet",
    "inventory add files.parquet",
    "plan all.toml --inventory files.parquet --drives 24",
    "plan all.toml",
    "submit all.toml",
    "submit all.toml",
    "page",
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
    "amend all --priority 1",
    "hold HX0",
    "drain w1",
    "node drain s1 --dry-run",
    "defer all 500 --yes",
    "retry all",
    "abandon all 500 --yes",
    "backup catalog.tar",
    "suspend all --dry-run",
    "cancel all --yes",
    "wait all",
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


def time_command(command):
    began = time.monotonic()
    done = subprocess.run([*CAROUSEL, *command.split()], capture_output=True, text=True)
    answered = done.returncode in (Exit.OK, Exit.INCOMPLETE)
    failure = "" if answered else f"  FAILED: {done.stdout.strip()} {done.stderr.strip()}"
    print(f"{time.monotonic() - began:7.2f} s  {command}{failure}", flush=True)
    return done.stdout.strip()


def time_page(url):
    if (chromium := browser.launch()) is None:
        print("The page is not timed: that needs chromium and chromium-driver.")
        return
    with chromium:
        began = time.monotonic()
        chromium.get(url)
        WebDriverWait(chromium, 60, 0.01).until(
            lambda _: "Committed" in chromium.find_element(By.ID, "tiles").text
        )
        print(f"{time.monotonic() - began:7.2f} s  the page, until it is first drawn")
        print(f"{chromium.execute_script(browser.REDRAW_MS) / 1_000:7.2f} s  the page, redrawn")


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
                said = time_command(command)
                if command == "page":
                    time_page(said)


if __name__ == "__main__":
    main()
