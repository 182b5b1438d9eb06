"""`bench/bytes.py large`, with the storage nodes and the load on different machines."""

import asyncio
import time
from concurrent.futures import ProcessPoolExecutor

import uvloop

from bench.bytes import HOT_COPY, PIECE, SPAWN, after, cluster, drive, in_loop, reader
from bench.fleet.folder import CLUSTER, note
from carousel.config import Site

PIECES = 2 * 10**9 // len(PIECE)
STAY_S = 1
MOST_FILES = 1_000  # of one call


async def _lead() -> None:
    async with cluster(Site(CLUSTER), [], after(STAY_S)):
        await asyncio.Future()


def lead() -> None:
    uvloop.run(_lead())


def transfer(
    node: str, begin: float, seconds: float, streams: int, in_gb: float, out_gb: float
) -> None:
    in_loop(drive, CLUSTER, node, range(HOT_COPY, HOT_COPY + 1), PIECES, 0, 1e12)
    time.sleep(begin - time.time())  # raises if this machine is late
    until, first = begin + seconds, int(begin) * MOST_FILES
    with ProcessPoolExecutor(2 * streams, SPAWN) as pool:

        def start(main, *copies, gb_per_s: float):
            pace = gb_per_s * 1e9 / streams
            return pool.submit(in_loop, main, CLUSTER, node, *copies, PIECES, until, pace)

        shares = [range(first + n, first + MOST_FILES, streams) for n in range(streams)]
        sides = {
            "in_gb_per_s": [start(drive, copies, gb_per_s=in_gb) for copies in shares],
            "out_gb_per_s": [start(reader, gb_per_s=out_gb) for _ in shares],
        }
        rates = {key: sum(job.result() for job in jobs) / 1e9 for key, jobs in sides.items()}
    note("transfer", node=node, begin=begin, seconds=seconds, **rates)
    print(rates)
