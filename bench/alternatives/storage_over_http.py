"""The data plane that lost: one HTTP request for each transfer, on the event loop.

    python bench/alternatives/storage_over_http.py large [--tls] [--folder /dev/shm]
    python bench/alternatives/storage_over_http.py small [--tasks-per-s 3000]

It has none of a node's bookkeeping, and does the same checking and writing as bench/bytes.py. Small
outputs get a file and an fsync each.
"""

import argparse
import asyncio
import hashlib
import json
import multiprocessing
import statistics
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from io import FileIO
from pathlib import Path

import uvloop
from aiohttp import web

from carousel.common import files, streams
from carousel.config import ROLES, Site
from carousel.net import http
from carousel.site import init

PIECE = bytes(4_000_000)
PIECES = 500
STREAMS = 3
SECONDS = 8
SPAWN = multiprocessing.get_context("spawn")


async def node(folder: Path, name: str) -> None:
    site = Site(folder)

    def path(request: web.Request) -> Path:
        return folder / f"{name}-{request.match_info['id']}"

    async def put_large(request: web.Request) -> web.Response:
        with FileIO(path(request), "w") as file:
            sink = streams.PacedSink(file, streams.Adler32())
            await streams.consume(request.content.iter_any(), sink)
        if request.match_info["id"] != "hot":
            await asyncio.to_thread(path(request).unlink)
        return web.Response()

    async def get_large(request: web.Request) -> web.StreamResponse:
        response = web.StreamResponse()
        await response.prepare(request)
        async for piece in streams.read_files([path(request)]):
            await response.write(piece)
        return response

    async def put_small(request: web.Request) -> web.Response:
        path(request).write_bytes(await request.read())
        return web.Response()

    async def get_small(request: web.Request) -> web.Response:
        data = path(request).read_bytes()
        path(request).unlink()
        return web.Response(body=data)

    async def put_output(request: web.Request) -> web.Response:
        hashlib.sha256(data := await request.read())
        await asyncio.to_thread(files.write_atomic, path(request), data)
        return web.Response()

    app = http.application(site, lambda request: ROLES)
    app.add_routes([web.put("/large/{id}", put_large), web.get("/large/{id}", get_large)])
    app.add_routes([web.put("/small/{id}", put_small), web.get("/small/{id}", get_small)])
    app.add_routes([web.put("/output/{id}", put_output)])
    async with http.serve(app, site, site.storage(name), read_bufsize=1 << 20):
        await asyncio.Event().wait()


async def stream(folder: Path, method: str, name: str, seconds: float) -> float:
    site, began, moved_bytes = Site(folder), time.time(), 0
    url = f"{site.url(site.storage('s1'))}/large/{name}"

    async def pieces():
        for _ in range(PIECES):
            yield PIECE

    async with http.session(site, "node") as session:
        while not moved_bytes or time.time() < began + seconds:
            body = pieces() if method == "PUT" else None
            async with session.request(method, url, data=body, read_bufsize=1 << 20) as reply:
                await streams.consume(reply.content.iter_any(), streams.Adler32().update)
            moved_bytes += PIECES * len(PIECE)
    return moved_bytes / (time.time() - began) / 1e9


async def tasks(folder: Path, ids: range, per_s: float) -> tuple[list[float], float]:
    site, times, began = Site(folder), [], time.time()
    urls = [site.url(node) for node in site.cluster.storage]
    room = asyncio.Semaphore(100)  # or a node that falls behind drowns in connections

    async def call(method: str, url: str, data: bytes | None = None) -> bytes:
        async with room, session.request(method, url, data=data, raise_for_status=True) as reply:
            return await reply.read()

    async def task(n: int) -> None:
        await call("PUT", f"{urls[n % 2]}/small/{n}", PIECE[:500])
        started = time.perf_counter()
        data = await call("GET", f"{urls[n % 2]}/small/{n}")
        await asyncio.gather(*(call("PUT", f"{url}/output/o{n}", data[:32]) for url in urls))
        times.append(time.perf_counter() - started)

    async with http.session(site, "node") as session, asyncio.TaskGroup() as group:
        for number, n in enumerate(ids):
            if (early_s := began + number / per_s - time.time()) > 0:
                await asyncio.sleep(early_s)
            group.create_task(task(n))
    return times, len(ids) / (time.time() - began)


def in_loop(main, *arguments):
    return uvloop.run(main(*arguments))


def large(folder: Path, pool: ProcessPoolExecutor, options: argparse.Namespace) -> dict:
    in_loop(stream, folder, "PUT", "hot", 0)
    puts = [pool.submit(in_loop, stream, folder, "PUT", str(n), SECONDS) for n in range(STREAMS)]
    gets = [pool.submit(in_loop, stream, folder, "GET", "hot", SECONDS) for _ in range(STREAMS)]
    rates = [sum(future.result() for future in side) for side in (puts, gets)]
    return {"in_gb_per_s": rates[0], "out_gb_per_s": rates[1]}


def small(folder: Path, pool: ProcessPoolExecutor, options: argparse.Namespace) -> dict:
    total, per_s = int(options.tasks_per_s * SECONDS), options.tasks_per_s / STREAMS
    parts = [(folder, range(n, total, STREAMS), per_s) for n in range(STREAMS)]
    done = [future.result() for future in [pool.submit(in_loop, tasks, *p) for p in parts]]
    cuts = statistics.quantiles([s for times, _ in done for s in times], n=100)
    rate = sum(rate for _, rate in done)
    return {"tasks_per_s": rate, "p50_ms": cuts[49] * 1e3, "p99_ms": cuts[98] * 1e3}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("load", choices=["large", "small"])
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--folder", type=Path)
    parser.add_argument("--tasks-per-s", type=float, default=3_000)
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir=options.folder) as scratch,
        ProcessPoolExecutor(2 * STREAMS, SPAWN) as pool,
    ):
        folder = Path(scratch) / "cluster"
        init.create(
            folder, cap_bytes=1, coordinators=1, storage=2, tls=options.tls, free_ports=True
        )
        nodes = [SPAWN.Process(target=in_loop, args=(node, folder, n)) for n in ("s1", "s2")]
        try:
            for child in nodes:
                child.start()
            time.sleep(3)
            figures = {"large": large, "small": small}[options.load](folder, pool, options)
        finally:
            for child in nodes:
                child.kill()
    print(json.dumps({name: round(value, 2) for name, value in figures.items()}))


if __name__ == "__main__":
    main()
