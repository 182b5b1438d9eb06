"""`python -m tests.support.log_writer CLUSTER NAME`: a coordinator that appends whenever it leads.

It prints what it learns as JSON lines. SIGUSR1 stalls its event loop.
"""

import asyncio
import json
import signal
import sys
import time
from pathlib import Path

from carousel.config import Site
from carousel.consensus.interface import Lost, Term
from carousel.errors import Unavailable
from carousel.net import process
from tests.support.logs import Keeper

STALL_S = 2
PAUSE_S = 0.02
CHECKPOINT_EVERY = 100
REPORT_S = 0.1


def report(*fields: object) -> None:
    print(json.dumps([time.monotonic(), *fields]), flush=True)


class Writer(Keeper):
    async def lead(self, term: Term) -> None:
        report("log", term.epoch, [data.decode() for data in self.catalog])
        while True:
            data = f"{term.epoch}.{len(self.catalog) + 1}"
            await self.append(data.encode())
            report("ack", term.epoch, len(self.catalog), data)
            if len(self.catalog) % CHECKPOINT_EVERY == 0:
                try:
                    await self.checkpoint()
                except Unavailable as error:
                    raise Lost from error
            await asyncio.sleep(PAUSE_S)

    async def main(self) -> None:
        asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, self._stall)
        async with asyncio.TaskGroup() as group:
            group.create_task(self.run())
            while True:
                report("state", self.log.waiting_for(), self.log.membership.process.pid)
                await asyncio.sleep(REPORT_S)

    def _stall(self) -> None:
        time.sleep(STALL_S)
        report("stalled")


if __name__ == "__main__":
    process.run(sys.argv[2], Writer(Site(Path(sys.argv[1])), sys.argv[2]).main())
