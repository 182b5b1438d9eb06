#!/usr/bin/env python3
"""The library service alone: real storage nodes, and a stand-in leader that keeps 24 drives fed.

Prints the rate reached against the model's, the library's CPU and memory, and how late copies are.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np
import polars as pl
import uvloop

from carousel.common import eventlog
from carousel.config import LibraryConfig, Listener, Site
from carousel.net import http, wire
from carousel.net.hub import LINK_ROLES, Hub
from carousel.net.ports import free_port
from carousel.protocol.storage import Delete, MayUnlink, SetShare, Staged, StorageHello, Unlink
from carousel.protocol.tape import Read, Recall, TapeHello, TapeReport
from carousel.site import init
from carousel.site.local import CAROUSEL, LocalCluster
from carousel.tape import journal
from carousel.tape.simulator import synthetic

FILE_BYTES = 2 * 10**9
CAP_BYTES = 10**12


class Feeder:
    """Orders a whole cartridge for each drive and one more, and deletes what is staged."""

    def __init__(self, site: Site, files: pl.DataFrame, cartridges: int) -> None:
        self.hub = Hub(site, 1, self.received, lambda peer: None)
        self.nodes = [node.name for node in site.cluster.storage]
        self.drives = site.cluster.tape.drives
        parts = files.with_row_index().group_by("cartridge", maintain_order=True)
        self.tapes = [part for _, part in itertools.islice(parts, cartridges)]
        self.left = sum(map(len, self.tapes))
        self.ready = self.tape = self.failed = 0
        self.done = asyncio.Event()

    def received(self, peer: int, messages: list) -> None:
        for message in messages:
            match message:
                case StorageHello():
                    self.hub.send(peer, SetShare(CAP_BYTES // len(self.nodes)))
                    self.ready += 1
                case MayUnlink(turn):
                    self.hub.send(peer, Unlink(turn))
                case TapeHello():
                    self.tape = peer
                case Staged(copies):
                    self.hub.send(peer, Delete([copy.copy for copy in copies]))
                    self.left -= len(copies)
                case TapeReport(failed=failed, mounted=mounted):
                    self.left -= len(failed)
                    self.failed += len(failed)
                    self.order(len(mounted))
        if not self.left:
            self.done.set()

    def order(self, count: int) -> None:
        for part in self.tapes[:count]:
            rows = part.select("index", "size", "adler32", "file").iter_rows()
            reads = [
                Read(row + 1, row, size, int(adler32, 16), self.nodes[row % len(self.nodes)], name)
                for row, size, adler32, name in rows
            ]
            self.hub.send(self.tape, Recall(reads[0].copy, part["cartridge"][0], reads, True, 0))
        del self.tapes[:count]


def usage(pid: int) -> tuple[float, int]:
    """CPU seconds, and the peaks of resident bytes, of a process and its children."""
    ticks = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    peak_kb = Path(f"/proc/{pid}/status").read_text().partition("VmHWM:")[2].split()[0]
    own = sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK"), int(peak_kb) * 1_024
    children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    return tuple(map(sum, zip(own, *(usage(int(child)) for child in children), strict=True)))


async def feed(site: Site, feeder: Feeder, logs: Path) -> dict:
    app = http.application(site, lambda request: LINK_ROLES)
    app.router.add_get(wire.PATH, feeder.hub.handle)
    with LocalCluster(site, logs) as cluster:
        async with http.serve(app, site, site.coordinator("c1")):
            await asyncio.to_thread(cluster.start, *feeder.nodes, "tape")
            while feeder.ready < len(feeder.nodes) or not feeder.tape:
                await asyncio.sleep(0.1)
            await asyncio.sleep(0.2)
            began, (idle_s, _) = time.monotonic(), usage(cluster.pid("tape"))
            feeder.order(feeder.drives + 1)
            await feeder.done.wait()
            wall_s, (cpu_s, peak) = time.monotonic() - began, usage(cluster.pid("tape"))
            await feeder.hub.close()
    return {"wall_s": wall_s, "cores": (cpu_s - idle_s) / wall_s, "peak_mb": peak / 1e6}


def measure(folder: Path, args: argparse.Namespace) -> dict:
    servers = [Listener(name=f"t{n}", port=free_port()) for n in range(args.servers)]
    config = LibraryConfig(
        server=servers or None,
        drives=args.drives,
        mount_s=0,
        time_scale=args.time_scale,
        size_scale=args.size_scale,
    )
    site = init.create(
        folder,
        cap_bytes=CAP_BYTES,
        coordinators=1,
        storage=args.nodes,
        tape=config,
        tls=args.tls,
        free_ports=True,
    )
    row = pl.int_range(args.cartridges * args.files)
    inventory = pl.select(
        file=pl.format("/helix/main/run/{}.raw", row),
        cartridge=pl.format("HX{}", row // args.files),
        position=row % args.files * FILE_BYTES,
        size=pl.lit(FILE_BYTES, pl.Int64),
    )
    began = time.monotonic()
    built = synthetic.build(folder / "tape", inventory.to_arrow(), args.size_scale, args.recipe)
    files = pl.DataFrame(built)
    figures = {"archive_files": len(files), "build_s": time.monotonic() - began}
    origin_s, logs = time.time(), folder / "journal"
    with contextlib.ExitStack() as stack:
        for server in servers:
            command = [*CAROUSEL, "tape", server.name, "--cluster", folder]
            stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        figures |= uvloop.run(feed(site, Feeder(site, files, args.read or args.cartridges), logs))
    reads = journal.tables(logs, origin_s)[1]
    staged = {row[2]: row[1] for row in eventlog.read(logs, "storage") if row[0] == "staged"}
    late_s = [
        staged[copy] - origin_s - end_s / args.time_scale
        for copy, end_s in reads.filter("delivered").select("copy", "end_s").iter_rows()
    ]
    streaming_s = len(reads) * FILE_BYTES / config.drive_bytes_per_s
    return figures | {
        "undelivered": len(reads) - len(late_s),
        "files_per_s": len(reads) / figures["wall_s"],
        "gb_per_s": len(reads) * FILE_BYTES / args.size_scale / figures["wall_s"] / 1e9,
        "share_of_drive_speed": streaming_s / (reads["end_s"] - reads["start_s"]).sum(),
        "late_ms_least_p50_p99": np.round(np.percentile(late_s, [0, 50, 99]) * 1e3, 1).tolist(),
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cartridges", type=int, default=48)
    parser.add_argument("--read", type=int, help="how many of them to read; default: all")
    parser.add_argument("--files", type=int, default=3_333, help="of 2 GB, on each")
    parser.add_argument("--drives", type=int, default=24)
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--recipe", action="store_true", help="cartridges that hold no bytes")
    parser.add_argument("--servers", type=int, default=0, help="whose CPU is not counted")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--time-scale", type=float, default=3_000)
    parser.add_argument("--size-scale", type=int, default=10**7)
    with tempfile.TemporaryDirectory() as scratch:
        result = measure(Path(scratch) / "cluster", parser.parse_args())
    print(json.dumps({k: round(v, 3) if isinstance(v, float) else v for k, v in result.items()}))
