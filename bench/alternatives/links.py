"""Simpler ways for a node to leave a silent leader. See journal/link.md.

python bench/link.py --link reconnect|lease|cold
"""

import asyncio

from carousel.net import link, wire


class Probe(link.LeaderLink):
    """The way of storage nodes and tape services, also for a worker."""

    _run_as_worker = link.LeaderLink._run_direct


class _Closing(Probe):
    """Closes the connection after so much silence, and then looks for any leader."""

    def patience_ticks(self):
        raise NotImplementedError

    async def _watch(self, outbox, search, url):
        while self.connected and self._silent_ticks <= self.patience_ticks():
            await asyncio.sleep(wire.TICK_S)
            outbox.tick(self.lease_ticks / wire.HEARTBEATS_PER_LEASE)
            self._silent_ticks += 1


class Reconnect(_Closing):
    def patience_ticks(self):
        return link.SUSPECT_TICKS


class Cold(Probe):
    """Probes as the real link does, but keeps no connection to the followers in quiet times."""

    async def _carry(self, socket, search, url):
        search.keep_warm = lambda *_: asyncio.Event().wait()
        return await super()._carry(socket, search, url)


class Lease(_Closing):
    def patience_ticks(self):
        return self.lease_ticks
