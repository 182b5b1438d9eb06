"""Real storage nodes under load, each in its own process, with every byte checked.

    python bench/bytes.py large [--nodes 1] [--tls] [--folder /dev/shm]   files of 2 GB, in and out
    python bench/bytes.py disk --folder FOLDER [--tls]                  the same, against a disk
    python bench/bytes.py small [--nodes 2] [--tasks-per-s 3000]          a rehearsal's tiny files

The leader's part is played here: it hands out shares, and deletes copies once they are replaced.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import multiprocessing
import os
import random
import shutil
import statistics
import sys
import tempfile
import time
import zlib
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import uvloop

sys.path.insert(0, str(Path(__file__).parent.parent))
from bench import disk
from carousel.config import Site
from carousel.errors import NotFound, Unavailable
from carousel.net import http, process, wire
from carousel.net.hub import LINK_ROLES, Hub
from carousel.protocol import storage as m
from carousel.protocol.tape import Read
from carousel.protocol.worker import Input
from carousel.site import init
from carousel.storage import node
from carousel.transfer.client import StorageClient
from carousel.transfer.survey import survey_of_bytes
from tests.support.sources import Tape

PIECE = random.Random(0).randbytes(4_000_000)
HOT_COPY = 0  # the one that is served throughout
SPAWN = multiprocessing.get_context("spawn")
LIMIT_BYTES = 10**12
PATIENCE_S = 60


def serve(folder: Path, name: str) -> None:
    site = Site(folder)
    os.dup2(os.open(folder / f"{name}.log", os.O_WRONLY | os.O_CREAT), 2)
    process.run(name, node.run(site, name, site.data(name)))


def in_loop(main, *arguments):
    return uvloop.run(main(*arguments))


def usage(pid: int) -> tuple[float, float]:
    """The CPU seconds and the peak megabytes of a process, with its children's."""
    try:
        ticks = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[11:15]
        peak_kib = Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]
        children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    except (OSError, IndexError):  # it has just ended
        return 0, 0
    own = sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK"), int(peak_kib) / 1e3
    return tuple(map(sum, zip(own, *(usage(int(child)) for child in children), strict=True)))


async def peak_mb(pids: list[int], until: float) -> float:
    """Of one node. Its children come and go, so their number has to be watched."""
    peak = 0
    while time.time() < until:
        peak = max(peak, *(usage(pid)[1] for pid in pids))
        await asyncio.sleep(0.2)
    return peak


@contextlib.asynccontextmanager
async def cluster(site: Site, names: list[str], unwanted):
    """Yields the nodes' process ids. `unwanted`, given news of copies, awaits those to delete."""
    ready, deleting = asyncio.Queue(), set()

    async def delete(peer, copies):
        hub.send(peer, m.Delete(await unwanted(copies)))

    def received(peer, messages):
        for message in messages:
            if isinstance(message, m.StorageHello):
                hub.send(peer, m.SetShare(LIMIT_BYTES))
                hub.send(peer, m.Barrier(1))
            elif isinstance(message, m.BarrierPassed):
                ready.put_nowait(peer)
            elif isinstance(message, m.MayUnlink):
                hub.send(peer, m.Unlink(message.turn))
            elif isinstance(message, m.Staged):
                task = asyncio.create_task(delete(peer, [copy.copy for copy in message.copies]))
                deleting.add(task)
                task.add_done_callback(deleting.discard)

    hub = Hub(site, 1, received, lambda peer: None)
    app = http.application(site, lambda request: LINK_ROLES)
    app.router.add_get(wire.PATH, hub.handle)
    nodes = [SPAWN.Process(target=serve, args=(site.folder, name)) for name in names]
    async with http.serve(app, site, site.coordinator("c1")):
        try:
            for child in nodes:
                child.start()
            for _ in nodes:
                await asyncio.wait_for(ready.get(), 60)
            yield [child.pid for child in nodes]
        finally:
            for child in nodes:
                child.kill()
                child.join()
            await hub.close()


def after(stay_s: float):
    return lambda copies: asyncio.sleep(stay_s, list({*copies} - {HOT_COPY}))


async def drive(folder: Path, name: str, copies: range, pieces: int, until: float, pace: float):
    """Deliver files one after another, as a drive does. Returns bytes a second."""
    adler32, size = 1, pieces * len(PIECE)
    for _ in range(pieces):
        adler32 = zlib.adler32(PIECE, adler32)
    sent_bytes, began = 0, time.time()

    async def stream():
        nonlocal sent_bytes
        for _ in range(pieces):
            await asyncio.sleep(began + sent_bytes / pace - time.time())
            sent_bytes += len(PIECE)
            yield PIECE

    async with Tape(Site(folder), "node") as client:
        for copy in copies:
            await client.deliver(Read(copy, copy, size, adler32, name), stream())
            if time.time() > until:
                break
    return sent_bytes / (time.time() - began)


async def reader(folder: Path, name: str, pieces: int, until: float, pace: float, cold: int = 0):
    """Fetch and check one file, or the copy `cold`, again and again. Returns bytes a second."""
    got_bytes, began = 0, time.time()

    def sink(data: bytes) -> None:
        nonlocal got_bytes
        got_bytes += len(data)
        if (ahead_s := began + got_bytes / pace - time.time()) > 0.01:
            time.sleep(ahead_s)

    async with StorageClient(Site(folder), "worker") as client:
        while time.time() < until:
            if cold:
                (path,) = buffer_of(Site(folder), name).glob(f"{cold}-*.ok")
                with path.open() as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            await client.fetch_into(Input(0, cold or HOT_COPY, name, pieces * len(PIECE)), sink)
    return got_bytes / (time.time() - began)


async def large(site: Site, names: list[str], options, pool) -> dict:
    loop, pieces = asyncio.get_running_loop(), round(options.file_gb * 1e9 / len(PIECE))

    def start(main, *arguments):
        return loop.run_in_executor(pool, in_loop, main, site.folder, *arguments)

    async with cluster(site, names, after(options.stay_s)) as pids:
        await asyncio.gather(*(start(drive, name, range(1), pieces, 0, 1e12) for name in names))
        cpu_s, began = [usage(pid)[0] for pid in pids], time.time()
        until, count = began + options.seconds, options.streams
        writers = [
            start(
                drive, name, range(n + 1, 10**6, count), pieces, until, options.in_gb * 1e9 / count
            )
            for name, n in itertools.product(names, range(count))
        ]
        readers = [
            start(reader, name, pieces, until, options.out_gb * 1e9 / count)
            for name, _ in itertools.product(names, range(count))
        ]
        peak = await peak_mb(pids, until)
        rates = [sum(await asyncio.gather(*side)) / 1e9 / len(names) for side in (writers, readers)]
        return {"in_gb_per_s": rates[0], "out_gb_per_s": rates[1]} | cost(pids, cpu_s, began, peak)


def buffer_of(site: Site, name: str) -> Path:
    return site.data(name) / "buffer"


async def settled(site: Site, name: str, pattern: str) -> None:
    while any(buffer_of(site, name).glob(pattern)):
        await asyncio.sleep(0.02)


async def output_times(site: Site, name: str, until: float) -> list[float]:
    """Of small outputs, one after another, each of which waits for an fsync."""
    times = []
    async with StorageClient(site, "worker") as client:
        while (began := time.time()) < until:
            key, data = m.OutputKey(0, 0, len(times)), PIECE[:1_000]
            with contextlib.suppress(Unavailable):  # given up after 5 s, which then is its time
                await client._put(name, survey_of_bytes("out", data).request(key), data, False)
            times.append(time.time() - began)
            await asyncio.sleep(0.02)
    return times


async def on_disk(site: Site, names: list[str], options, pool) -> dict:
    """One node. No copy is deleted, or counted, before its fsync, and no read finds it cached."""
    loop, pieces = asyncio.get_running_loop(), round(options.file_gb * 1e9 / len(PIECE))
    name, count = names[0], options.streams
    colds = range(1, count + 1)

    def start(main, *arguments):
        return loop.run_in_executor(pool, in_loop, main, site.folder, name, *arguments)

    async def unwanted(copies: list[int]) -> list[int]:
        for copy in copies:
            await settled(site, name, f"{copy}-*.new")
        return list({*copies} - {*colds})

    async with cluster(site, [name], unwanted) as pids:
        await asyncio.gather(*(start(drive, [copy], pieces, 0, 1e12) for copy in colds))
        await settled(site, name, "*.new")
        cpu_s, began = [usage(pids[0])[0]], time.time()
        until, paces = began + options.seconds, (options.in_gb * 1e9, options.out_gb * 1e9)
        probe = asyncio.create_task(output_times(site, name, until))
        readers = [start(reader, pieces, until, paces[1] / count, copy) for copy in colds]
        shares = [range(count + copy, 10**6, count) for copy in colds]
        writers = [start(drive, copies, pieces, until, paces[0] / count) for copies in shares]
        peak = await peak_mb(pids, until)
        in_gb, sent_s = sum(await asyncio.gather(*writers)) / 1e9, time.time() - began
        await settled(site, name, "*.new")
        figures = {"in_gb_per_s": in_gb * sent_s / (time.time() - began)}
        figures["out_gb_per_s"] = sum(await asyncio.gather(*readers)) / 1e9
        figures |= cost(pids, cpu_s, began, peak)
        times = await probe
    figures |= {"output_p50_ms": statistics.median(times) * 1e3, "output_most_ms": max(times) * 1e3}
    shutil.rmtree(site.data(name))
    alone = disk.measure("behind", site.folder, options.seconds, count)
    return figures | {
        "disk_in_gb_per_s": alone.in_gb_per_s,
        "disk_out_gb_per_s": alone.out_gb_per_s,
    }


def cost(pids: list[int], cpu_s: list[float], began: float, peak: float = 0) -> dict:
    now = [usage(pid) for pid in pids]
    cores = (sum(used for used, _ in now) - sum(cpu_s)) / (time.time() - began) / len(pids)
    return {"cores_a_node": cores, "peak_mb": max(peak, *(mb for _, mb in now))}


async def tasks(folder: Path, names: list[str], ids: range, per_s: float, worker_count: int):
    """Stage, fetch and store at a fixed rate. Returns the seconds of each fetch and store."""
    process.allow_many_files()
    site, times = Site(folder), []
    tape = StorageClient(site, "node")
    workers = [StorageClient(site, "worker") for _ in range(worker_count)]
    directory = m.Directory([m.Address(n, site.url(site.storage(n)), 0, True) for n in names])
    for worker in workers:
        worker.update(directory)

    async def task(n: int) -> None:
        data, name = PIECE[n % 1_000 : n % 1_000 + 500], random.choice(names)
        await tape.deliver(Read(n, n, len(data), zlib.adler32(data), name), data)
        began, worker = time.perf_counter(), random.choice(workers)
        try:
            fetched = await worker.fetch(Input(n, n, name, len(data)), PATIENCE_S)
        except NotFound:
            raise SystemExit("a task fell too far behind: the load is too high") from None
        await worker.store(m.OutputKey(0, n, n), "out", fetched[:32])
        times.append(time.perf_counter() - began)

    began = time.time()
    async with asyncio.TaskGroup() as group:
        for number, n in enumerate(ids):
            if (early_s := began + number / per_s - time.time()) > 0:
                await asyncio.sleep(early_s)
            group.create_task(task(n))
    rate = len(ids) / (time.time() - began)
    await asyncio.gather(*(client.close() for client in (tape, *workers)))
    return times, rate


async def small(site: Site, names: list[str], options, pool) -> dict:
    loop, count = asyncio.get_running_loop(), options.streams
    total, per_s = int(options.tasks_per_s * options.seconds), options.tasks_per_s / count
    async with cluster(site, names, after(options.stay_s)) as pids:
        cpu_s, began = [usage(pid)[0] for pid in pids], time.time()
        workers = max(1, options.workers // count)
        parts = [(site.folder, names, range(n, total, count), per_s, workers) for n in range(count)]
        done = await asyncio.gather(
            *(loop.run_in_executor(pool, in_loop, tasks, *p) for p in parts)
        )
        cuts = statistics.quantiles([s for times, _ in done for s in times], n=100)
        figures = {"tasks_per_s": sum(rate for _, rate in done)}
        figures |= {"p50_ms": cuts[49] * 1e3, "p99_ms": cuts[98] * 1e3}
        figures["most_ms"] = max(max(times) for times, _ in done) * 1e3
        figures |= cost(pids, cpu_s, began)
        spent_s = sum(usage(pid)[0] for pid in pids) - sum(cpu_s)
        figures["core_ms_a_task"] = spent_s / total * 1e3
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("load", choices=["large", "disk", "small"])
    parser.add_argument("--nodes", type=int, default=0, help="by default, as few as can be")
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--folder", type=Path, help="on the disk to measure")
    parser.add_argument("--seconds", type=float, default=15)
    parser.add_argument("--streams", type=int, default=3, help="processes that make each load")
    parser.add_argument("--stay-s", type=float, default=3, help="from staging to deletion")
    parser.add_argument("--file-gb", type=float, default=2)
    parser.add_argument("--in-gb", type=float, default=1_000, help="GB/s offered to a node")
    parser.add_argument("--out-gb", type=float, default=1_000, help="GB/s asked of a node")
    parser.add_argument("--tasks-per-s", type=float, default=3_000)
    parser.add_argument("--workers", type=int, default=0, help="each with its own connections")
    options = parser.parse_args()
    load, least = {"large": (large, 1), "disk": (on_disk, 1), "small": (small, 2)}[options.load]
    names = [f"s{n + 1}" for n in range(max(least, options.nodes))]
    with (
        tempfile.TemporaryDirectory(dir=options.folder) as scratch,
        ProcessPoolExecutor(2 * options.streams * len(names), SPAWN) as pool,
    ):
        site = init.create(
            Path(scratch) / "cluster",
            cap_bytes=LIMIT_BYTES,
            coordinators=1,
            storage=max(2, len(names)),
            tls=options.tls,
            free_ports=True,
        )
        figures = uvloop.run(load(site, names, options, pool))
    print(json.dumps({name: round(value, 2) for name, value in figures.items()}))


if __name__ == "__main__":
    main()
