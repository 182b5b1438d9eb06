"""What a request costs among many unfinished campaigns, and after many have ended.

    python -m bench.lifetime FOLDER --unfinished 10000 --ended 100000

It starts a local cluster in FOLDER, which must be new, and prints a line of JSON for each part.
Each campaign reads 100 files. The drives are lent out, so those that stay unfinished wait for tape,
and those that end are cancelled. Each client is a process that keeps its connection.
"""

import argparse
import json
import shutil
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path

import numpy as np
import polars as pl

from carousel.client import Client
from carousel.config import Site
from carousel.protocol.commands import ChangeCampaign, Limit
from carousel.protocol.status import CampaignQuery
from carousel.site.local import LocalCluster

FILES, ARCHIVE_FILES, CLIENTS = 100, 1_000_000, 8


def spread(seconds: list[float]) -> dict[str, float]:
    p50, p99 = np.percentile(seconds, [50, 99], method="higher")
    return {"p50": round(p50, 4), "p99": round(p99, 4)}


def timed(call: Callable[[], object]) -> float:
    began = time.monotonic()
    call()
    return time.monotonic() - began


def submit_some(folder: Path, numbers: range, cancel: bool) -> list[float]:
    seconds, path = [], folder / f"{numbers.start}.toml"
    with Client(folder / "cluster", patience_s=600) as client:
        for number in numbers:
            first = number * FILES % ARCHIVE_FILES
            listing = path.with_suffix(".txt")
            listing.write_text("".join(f"/raw/{n:09}.data\n" for n in range(first, first + FILES)))
            path.write_text(
                f'name = "r{number}"\ncommand = ["cp", "{{input}}", "{{output}}"]\n'
                f'inputs.list = "{listing.name}"\n'
            )
            seconds.append(timed(lambda: client.submit(path)))
            if cancel:
                client.command(ChangeCampaign(campaign=f"r{number}", verb="cancel"))
    return seconds[1:]  # the first has the imports


class Bench:
    def __init__(self, folder: Path) -> None:
        self.folder, self.count = folder, 0
        self.local = LocalCluster(Site(folder / "cluster"))
        self.client = Client(folder / "cluster", patience_s=600)

    def leader(self) -> str:
        members = self.client.status(CampaignQuery(limit=0)).coordinators
        return next(member.name for member in members if member.role == "leader")

    def usage(self, name: str) -> tuple[float, float]:
        """Return a coordinator's CPU seconds, and its anonymous memory in GB."""
        pid = (self.folder / f"cluster/run/{name}.pid").read_text().split()[0]
        ticks = Path(f"/proc/{pid}/stat").read_text().split()[13:15]
        memory_kb = Path(f"/proc/{pid}/status").read_text().partition("RssAnon:")[2].split()[0]
        return sum(map(int, ticks)) / 100, int(memory_kb) / 1e6

    def submit(self, count: int, cancel: bool) -> None:
        parts = [range(self.count + n, self.count + count, CLIENTS) for n in range(CLIENTS)]
        self.count += count
        cpu_s, _ = self.usage(leader := self.leader())
        with ProcessPoolExecutor(CLIENTS, get_context("spawn")) as pool:
            began = time.monotonic()
            each = list(pool.map(submit_some, [self.folder] * CLIENTS, parts, [cancel] * CLIENTS))
        note(
            campaigns=self.count,
            cancelled=cancel,
            submits_per_s=round(count / (time.monotonic() - began), 1),
            submit_s=spread([seconds for its in each for seconds in its]),
            leader_cpu_ms_each=round((self.usage(leader)[0] - cpu_s) / count * 1_000, 2),
        )

    def look(self) -> None:
        client, last = self.client, f"r{self.count - 1}"
        questions: dict[str, Callable[[], object]] = {
            "status_s": client.status,
            "campaign_s": lambda: client.campaign(last),
            "search_s": lambda: client.status(CampaignQuery(search="77", sort="name")),
        }
        figures = {
            key: spread([time.sleep(0.1) or timed(ask) for _ in range(20)])
            for key, ask in questions.items()
        }
        cpu_s, _ = self.usage(leader := self.leader())
        time.sleep(5)
        note(
            **figures,
            idle_cores=round((self.usage(leader)[0] - cpu_s) / 5, 3),
            every_unfinished_s=round(
                timed(lambda: client.campaigns(CampaignQuery(state="unfinished"))), 2
            ),
            memory_gb={node.name: self.usage(node.name)[1] for node in self.coordinators},
        )

    @property
    def coordinators(self) -> list:
        return self.client.site.cluster.coordinator

    def recover(self) -> None:
        """Time a failover, and then a restart of all, each until a new campaign is accepted."""
        for key, names in (
            ("failover_s", [self.leader()]),
            ("restart_s", [node.name for node in self.coordinators]),
        ):
            for name in names:
                self.local.kill(name)
            began = time.monotonic()
            for name in names if key == "restart_s" else ():
                self.local.start(name)
            self.leader()
            submit_some(self.folder, range(self.count, self.count + 1), False)
            self.count += 1
            note(**{key: round(time.monotonic() - began, 1)})


def note(**figures: object) -> None:
    print(json.dumps(figures), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--unfinished", type=int, default=10_000)
    parser.add_argument("--ended", type=int, default=0)
    args = parser.parse_args()
    (folder := args.folder.resolve()).mkdir(parents=True)

    def carousel(*words: object) -> None:
        subprocess.run(["carousel", *map(str, words)], cwd=folder, check=True, capture_output=True)

    row = pl.int_range(ARCHIVE_FILES, dtype=pl.Int64)
    pl.select(
        file=pl.format("/raw/{}.data", row.cast(pl.String).str.zfill(9)),
        cartridge=pl.format("T{}", row // 5_000),
        position=row % 5_000 * 1_000,
        size=pl.lit(1_000, pl.Int64),
    ).write_parquet(folder / "files.parquet")
    carousel("init", "--cap", "10GB", "--port", 0, "--coordinators", 3)
    try:
        carousel("up")
        carousel("inventory", "add", "files.parquet")
        bench = Bench(folder)
        bench.client.command(Limit(drives=0))
        bench.submit(args.unfinished, cancel=False)
        bench.look()
        if args.ended:
            bench.submit(args.ended, cancel=True)
            bench.submit(min(args.unfinished, 2_000), cancel=False)
            bench.look()
        bench.recover()
        bench.client.close()
    finally:
        carousel("down")
        shutil.rmtree(folder)


if __name__ == "__main__":
    main()
