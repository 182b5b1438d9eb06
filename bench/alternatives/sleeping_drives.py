#!/usr/bin/env python3
"""The library's rejected clock against its chosen one: how long 24 drives take over a model's time.

`sleeping` gives each drive a coroutine that sleeps through each step. `timeline` is the library's:
steps are played at their modelled times, whenever the process wakes. Neither moves any bytes.
"""

import asyncio
import json
import tempfile
import time
from pathlib import Path

import uvloop

from carousel.common.eventlog import EventLog
from carousel.config import LibraryConfig
from carousel.protocol.tape import Read, Recall, TapeReport
from carousel.tape.simulator.machine import Machine

DRIVES, FILE_BYTES, WALL_S = 24, 2 * 10**9, 4
READ_S = FILE_BYTES / LibraryConfig().drive_bytes_per_s


async def sleeping(time_scale: float, files: int) -> None:
    async def drive() -> None:
        for _ in range(files):
            await asyncio.sleep(READ_S / time_scale)

    await asyncio.gather(*(drive() for _ in range(DRIVES)))


class Silent(Machine):
    def read_began(self, *_: object) -> bool:
        return True

    def read_ended(self, *_: object) -> None:
        pass

    def reported(self, report: TapeReport) -> None:
        if not self.drives.visits():
            self.done.set()


async def timeline(time_scale: float, files: int) -> None:
    config = LibraryConfig(drives=DRIVES, mount_s=0, time_scale=time_scale)
    with tempfile.TemporaryDirectory() as folder:
        machine = Silent(config, Path(folder), EventLog(None, ""))
    machine.done, reads = asyncio.Event(), [Read(0, 0, FILE_BYTES, -1, "")] * files
    for visit in range(1, DRIVES + 1):
        order = Recall(visit, str(visit), reads, True, 0)
        machine.drives.recall(0, order, range(0, files * FILE_BYTES, FILE_BYTES))
    machine.settle()
    await machine.done.wait()


if __name__ == "__main__":
    for time_scale in (100, 1_000, 3_000, 10_000):
        files, row = round(WALL_S * time_scale / READ_S), {"time_scale": time_scale}
        for clock in (sleeping, timeline):
            began = time.monotonic()
            uvloop.run(clock(time_scale, files))
            row[clock.__name__] = round((time.monotonic() - began) * time_scale / files / READ_S, 4)
        print(json.dumps(row))
