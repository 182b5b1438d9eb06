"""One campaign, a task for each file, with every output checked and both its copies read back."""

import contextlib
import multiprocessing
import os
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import polars as pl
import uvloop

from bench.fleet import standin
from bench.fleet.folder import CLUSTER, INVENTORY, note
from bench.fleet.setup import FILE_BYTES
from carousel.client import Client
from carousel.config import Site
from carousel.errors import Unavailable
from carousel.inputs import selection
from carousel.protocol.api import CampaignDetail
from carousel.protocol.commands import CampaignSpec
from carousel.rehearsal import books
from carousel.rehearsal.history import Account
from carousel.tape.simulator import recipe

POLL_S = 0.5
PATIENCE_S = 90  # for the workers to join, and between commits
STEADY = (0.2, 0.8)  # the shares of the commits between which the rate is taken


class Book(Account):
    def expected(self, rows: pl.DataFrame):
        for row in rows.iter_rows(named=True):
            yield row, standin.output_of(recipe.content(row["task"], FILE_BYTES))


def _faults(detail: CampaignDetail, rows: pl.DataFrame) -> list[str]:
    book = Book(detail, rows, None)
    return books.wrong_checksums(book) + uvloop.run(books.unreadable(Site(CLUSTER), [(book, rows)]))


def _check(detail: CampaignDetail, manifest: pl.DataFrame) -> list[str]:
    count = min(os.cpu_count(), 1 + len(manifest) // 10_000)
    parts = [manifest.gather_every(count, offset) for offset in range(count)]
    with ProcessPoolExecutor(count, multiprocessing.get_context("spawn")) as pool:
        faults = [fault for some in pool.map(_faults, [detail] * count, parts) for fault in some]
    lone = manifest.filter(pl.col("nodes").list.n_unique() < 2)["task"]
    return faults + [f"task {task} has fewer than two copies" for task in lone]


def _await_workers(client: Client, pool: str, workers: int) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while (joined := sum(p.workers for p in client.status().pools if p.name == pool)) != workers:
        if time.monotonic() > deadline:
            sys.exit(f"{joined} workers have joined, not {workers}")
        time.sleep(POLL_S)


def _follow(name: str, tasks: int) -> list[dict]:
    """Until every task has committed and the buffer is empty."""
    seen, moved_at = [], time.monotonic()
    with Client(CLUSTER, patience_s=0) as client:
        while not seen or seen[-1]["committed"] < tasks or seen[-1]["files"]:
            time.sleep(POLL_S)
            if time.monotonic() - moved_at > PATIENCE_S:
                sys.exit(f"stuck at {seen[-1:]}")
            with contextlib.suppress(Unavailable):
                status = client.status()
                campaign = next(each for each in status.campaigns if each.name == name)
                if not seen or campaign.committed > seen[-1]["committed"]:
                    moved_at = time.monotonic()
                leaders = [each.name for each in status.coordinators if each.role == "leader"]
                seen.append(
                    {key: getattr(campaign, key) for key in ("committed", "ready", "running")}
                    | {"at": time.time(), "epoch": status.epoch, "leaders": leaders}
                    | {"files": status.buffer.files, "limit": campaign.why.limit}
                    | {"storage": sum(node.state == "up" for node in status.storage)}
                )
    return seen


def run(name: str, pool: str, workers: int, tasks: int, hold_s: float) -> None:
    command = standin.COMMAND if pool == "command" else ["stand-in", str(hold_s)]
    with tempfile.TemporaryDirectory() as scratch, Client(CLUSTER) as client:
        path = Path(scratch) / "tasks.parquet"
        pl.read_parquet(INVENTORY, n_rows=tasks).select("file", task="file").write_parquet(path)
        _await_workers(client, pool, workers)
        spec = CampaignSpec(name=name, command=command, pools=[pool])
        client.submit((spec, selection.from_task_table(path)))
        seen = _follow(name, tasks)
        detail = client.detail(name)
        manifest = pl.DataFrame(client.manifest(name, inputs=False).select(books.COLUMNS))
    faults = _check(detail, manifest)
    times = manifest["committed_at"].sort()
    begin, end = (times.quantile(share) for share in STEADY)
    figures = {
        "name": name,
        "campaign": detail.id,
        "workers": workers,
        "storage": seen[-1]["storage"],
        "tasks": len(manifest),
        "tasks_per_s": round(tasks * (STEADY[1] - STEADY[0]) / (end - begin)),
        "whole_s": round(times[-1] - times[0], 1),
        "faults": len(faults),
    }
    note(
        "run",
        **figures,
        steady=(begin, end),
        whole=(times[0], times[-1]),
        winners_sum=sum(manifest["attempt"]),
        silences=pl.DataFrame([times.shift().alias("from"), times.diff().alias("seconds")])
        .top_k(3, by="seconds")
        .rows(),
        each_second=times.cast(pl.Int64).value_counts().sort("committed_at").rows(),
        seen=seen,
    )
    print(figures, *faults[:5], sep="\n")
    sys.exit(bool(faults))
