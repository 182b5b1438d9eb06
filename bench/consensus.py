"""The replicated log's figures: `python -m bench.consensus FIGURE`."""

import argparse
import asyncio
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from unittest import mock

import uvloop

from carousel.consensus import member
from carousel.consensus.interface import Checkpoint
from tests.support import log_faults as faults
from tests.support.gate_model import Model
from tests.support.log_farm import farm
from tests.support.logs import Pager, lose_entries, started

HOGS = 30
SNAPSHOT_ENTRIES = 7_000  # so many that a joining member is sent the database, not the log
SIZES_BYTES = {1_000: 1_000, 20_000: 500, 200_000: 100, 1_000_000: 30}  # and how many of each


async def append(folder: Path, options: argparse.Namespace) -> None:
    """Commit latency: etcd, then the witnesses. The leader shares its process with all of them."""
    async with started(folder, options.coordinators, storage=options.witnesses) as cluster:
        leader: Pager = await cluster.leader()
        for size_bytes, count in SIZES_BYTES.items():
            times_ms = []
            for _ in range(count):
                data, began = os.urandom(size_bytes), time.perf_counter()
                await leader.append(data)
                times_ms.append(1e3 * (time.perf_counter() - began))
            p50, p99 = (
                statistics.quantiles(times_ms, n=100, method="inclusive")[n] for n in (49, 98)
            )
            print(f"{size_bytes:>9,} bytes: p50 {p50:.1f} ms, p99 {p99:.1f} ms")


async def soak(folder: Path, options: argparse.Namespace) -> None:
    """Append without pause, with a checkpoint every 50 MB. Then restart one, and then all."""
    async with started(folder, options.coordinators) as cluster:
        leader, data = await cluster.leader(), b"x" * 50_000
        blob = await leader.publish(os.urandom(500 * 10**6))
        for _ in range(options.runs):
            await leader.term.checkpoint(Checkpoint(len(leader.catalog), b"", [blob]))
            began = time.monotonic()
            for _ in range(1_000):
                await leader.append(data)
            status = Path(f"/proc/{leader.log.membership.process.pid}/status").read_text()
            live = (cluster.site.data(leader.name) / "consensus" / "live").rglob("*")
            print(
                f"{1_000 / (time.monotonic() - began):.0f} appends/s; etcd has "
                f"{int(status.split('RssAnon:')[1].split()[0]) // 1000} MB of memory and "
                f"{sum(path.stat().st_size for path in live) // 10**6} MB of disk",
                flush=True,
            )
        for names, wipe in ((["c1"], False), (["c1"], True), (cluster.coordinators, False)):
            await cluster.kill(*names)
            if wipe:
                cluster.wipe(*names)
            began = time.monotonic()
            cluster.start(*names)
            await cluster.until(lambda: not any(cluster.waiting().values()))
            print(f"{names}, wiped={wipe}: back in {time.monotonic() - began:.1f} s", flush=True)


async def failover(folder: Path, options: argparse.Namespace) -> None:
    """From a fault of the leader to the first commit of the next."""
    for kinds in (faults.SIGNALS, faults.PARTITIONS):
        switched = kinds is faults.PARTITIONS
        async with farm(folder / str(switched), options.coordinators, switched) as cluster:
            for kind, fault in kinds.items():
                gaps_s = []
                for _ in range(options.runs):
                    leader, epoch = await cluster.healthy()
                    began = time.monotonic()
                    undo = await fault(cluster, leader)
                    gaps_s.append(await cluster.commit_after(began, epoch) - began)
                    await undo()
                median_s = statistics.median(gaps_s)
                print(f"{kind:>24}: median {median_s:.2f} s, worst {max(gaps_s):.2f} s", flush=True)
            print("violations:", cluster.violations())


async def starved(folder: Path, options: argparse.Namespace) -> None:
    """Count needless elections, with everything on two cores beside busy loops."""
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2:])
    async with farm(folder, options.coordinators) as cluster:
        terms, acks = len(cluster.logs), len(cluster.acks)
        # In sessions of their own, as each etcd is, in case the kernel shares time by session.
        command = [
            sys.executable,
            "-c",
            f"import signal; signal.alarm({options.seconds:.0f})\nwhile True: pass",
        ]
        hogs = [subprocess.Popen(command, start_new_session=True) for _ in range(HOGS)]
        await asyncio.sleep(options.seconds)
        print(f"{len(cluster.logs) - terms} elections, {len(cluster.acks) - acks} entries")
        for hog in hogs:
            hog.wait()


async def together(folder: Path, options: argparse.Namespace) -> None:
    """Start all at once after a roll-back, in a random order. It fails if an entry is lost."""
    async with started(folder, options.coordinators) as cluster:
        for run in range(options.runs):
            await lose_entries(cluster, ("rolled back", "wiped")[run % 2])
            cluster.start(*random.Random(run).sample(cluster.coordinators, options.coordinators))
            await cluster.settled()
        print(f"{options.runs} starts; all {len(cluster.acknowledged)} entries were kept")


async def upgrade(folder: Path, options: argparse.Namespace) -> None:
    """Move from each `--etcd` program to the next, one coordinator at a time, under writes."""
    with mock.patch.object(member, "find_etcd", return_value=options.etcd[0]) as find:
        async with started(folder, options.coordinators) as cluster:
            for find.return_value in options.etcd[1:]:
                await cluster.write(SNAPSHOT_ENTRIES)
                began, longest_s = time.monotonic(), 0.0
                for name in cluster.coordinators:
                    await cluster.stop(name)
                    cluster.start(name)
                    while any(cluster.waiting().values()):
                        asked = time.monotonic()
                        await cluster.write(1)
                        longest_s = max(longest_s, time.monotonic() - asked)
                await cluster.settled()
                store = (await cluster.leader()).log.membership.store
                print(
                    f"{find.return_value}: {time.monotonic() - began:.1f} s, the longest write "
                    f"{longest_s:.2f} s, generation {store.generation.number}, "
                    f"all {len(cluster.acknowledged)} entries kept",
                    flush=True,
                )


async def chaos(folder: Path, options: argparse.Namespace) -> None:
    """Overlapping faults of every kind, with no wait for recovery. `--runs` is the seed count."""
    for seed in range(options.seed, options.seed + options.runs):
        async with farm(folder / str(seed), options.coordinators, switched=True) as cluster:
            await faults.storm(cluster, random.Random(seed), options.seconds)
            began = time.monotonic()
            await cluster.healthy()
            healed_s = time.monotonic() - began
            await cluster.stop(*cluster.names)
            await cluster.start(*cluster.names)
            await cluster.healthy()
            print(
                f"seed {seed}: {len(cluster.acks)} entries, {len(cluster.logs)} terms, "
                f"healed in {healed_s:.1f} s, violations: {cluster.violations()}",
                flush=True,
            )


async def model(_: Path, options: argparse.Namespace) -> None:
    """Explore every state of the gate's model, further than the tests have time to."""
    sizes = options.coordinators, options.witnesses, options.generations, options.entries
    bounds = Model(*sizes, rack=options.rack)
    print(f"{bounds}: {bounds.explore():,} states, no violation")


if __name__ == "__main__":
    figures = {
        figure.__name__: figure
        for figure in (append, soak, failover, starved, together, upgrade, chaos, model)
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("figure", choices=figures)
    parser.add_argument("--coordinators", type=int, default=3)
    parser.add_argument("--etcd", type=Path, nargs="+", help="programs, for `upgrade`")
    parser.add_argument("--runs", type=int, default=5)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--witnesses", type=int, default=3)
    parser.add_argument("--rack", type=int, default=1, help="witnesses in one, for `model`")
    parser.add_argument("--generations", type=int, default=2)
    parser.add_argument("--entries", type=int, default=1)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        uvloop.run(figures[arguments.figure](Path(scratch), arguments))
