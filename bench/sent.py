"""Many pilots fetch a campaign's sent file at once, each on a connection of its own.

    python -m bench.sent --pilots 20000 --bytes 100000

It prints how long they took, and how slowly the three coordinators answered meanwhile.
"""

import argparse
import asyncio
import multiprocessing
import os
import resource
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

from carousel.client import Client
from carousel.config import Site
from carousel.net import http
from carousel.protocol.commands import Sent
from carousel.worker.sent import SentFiles
from tests.support.clusters import Shell, write_files

PROCESSES = 4
ASK_EVERY_S = 0.02


def fetch_all(folder: Path, sent: Sent, pilots: int) -> None:
    async def pilot(site: Site) -> None:
        async with http.session(site, "worker") as session:
            await SentFiles(site, folder).download(session, sent)

    async def run() -> None:
        site = Site(folder)
        async with asyncio.TaskGroup() as group:
            for _ in range(pilots):
                group.create_task(pilot(site))
                await asyncio.sleep(0)

    asyncio.run(run())


async def measure(site: Site, sent: Sent, pilots: int) -> list[float]:
    """Give the seconds that each question to a coordinator took while the pilots fetched."""
    loop, waits_s = asyncio.get_running_loop(), []
    with ProcessPoolExecutor(PROCESSES, multiprocessing.get_context("spawn")) as pool:
        work = pool, fetch_all, site.folder, sent, pilots // PROCESSES
        fetching = asyncio.gather(*(loop.run_in_executor(*work) for _ in range(PROCESSES)))
        async with http.session(site, "operator") as session:
            while not fetching.done():
                for node in site.cluster.coordinator:
                    began = time.monotonic()
                    async with session.get(f"{site.url(node)}/v1/member") as response:
                        await response.read()
                    waits_s.append(time.monotonic() - began)
                await asyncio.sleep(ASK_EVERY_S)
        await fetching
    return waits_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pilots", type=int, default=20_000)
    parser.add_argument("--bytes", type=int, default=100_000)
    args = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with tempfile.TemporaryDirectory() as folder:
        shell = Shell(Path(folder))
        write_files(shell.folder / "raw", 1, 100)
        (shell.folder / "code").write_bytes(os.urandom(args.bytes))
        shell.init("--coordinators", 3, "--slots", 0, "--tls")
        with shell.cluster(), Client(shell.site) as client:
            client.add_inventory(shell.folder / shell.json("library", "ingest", "raw")["inventory"])
            shell("submit", shell.campaign("c", ["true"], {"datasets": ["raw"]}, send=["code"]))
            epoch, began = client.status().epoch, time.monotonic()
            sent = client.detail("c").spec.sent["code"]
            waits_s = asyncio.run(measure(shell.site, sent, args.pilots))
            median, most, worst = np.percentile(waits_s, [50, 99, 100]) * 1_000
            print(
                f"{args.pilots} pilots, {args.bytes} bytes each: {time.monotonic() - began:.1f} s; "
                f"answers in {median:.0f} ms, 99% in {most:.0f}, worst {worst:.0f}; "
                f"{client.status().epoch - epoch} failovers"
            )


if __name__ == "__main__":
    main()
