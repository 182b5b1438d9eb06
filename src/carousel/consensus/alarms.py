"""etcd's alarms. Each refuses every write to the whole cluster, and none ever clears by itself."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress

from carousel.consensus.gateway import Gateway
from carousel.errors import Unavailable

log = logging.getLogger(__name__)

NO_SPACE, CORRUPT = "NOSPACE", "CORRUPT"
POLL_S = 1
SWEEP_S = 30  # then a new generation is the quicker way to an empty database


class Alarms:
    """Watches one member. `serving` gives the members whose coordinators serve, its own too."""

    def __init__(
        self, name: str, quota_bytes: int, serving: Callable[[], Awaitable[dict[str, Gateway]]]
    ) -> None:
        self.obstacle: str | None = None
        self._name, self._quota_bytes, self._serving = name, quota_bytes, serving

    async def watch(self, local: Gateway) -> None:
        """Raises Unavailable for an alarm that only a new generation can end.

        Every member has the same alarms, so all of them then go back to the gate.
        """
        raised_at = None
        while True:
            await asyncio.sleep(POLL_S)
            try:
                said = " ".join((await local.status()).errors)
            except Unavailable:
                continue
            if CORRUPT in said:
                # The alarm need not say which member is wrong, but the log's checksums do.
                log.error("etcd's members disagree, so each is rebuilt", extra={"alarm": said})
                raise Unavailable(f"a new generation: etcd raised its {CORRUPT} alarm")
            if NO_SPACE not in said:
                raised_at = self.obstacle = None
                continue
            if raised_at is None:
                log.warning("etcd's database is at its quota", extra={"alarm": said})
                raised_at = time.monotonic()
                self.obstacle = f"etcd's database to be defragmented, after its {NO_SPACE} alarm"
            if (left_s := raised_at + SWEEP_S - time.monotonic()) <= 0:
                raise Unavailable(f"a new generation: etcd's {NO_SPACE} alarm has not cleared")
            with suppress(Unavailable, TimeoutError):
                async with asyncio.timeout(left_s):
                    if await self._sweep(local):
                        raised_at = self.obstacle = None

    async def _sweep(self, local: Gateway) -> bool:
        """One coordinator does it for all, since a member serves nothing while it is rewritten."""
        members = await self._serving()
        if self._name != min(members):
            return False
        # etcd refuses to compact twice to one revision. The sizes below show if it is needed.
        with suppress(Unavailable):
            await local.compact((await local.status()).header.revision, SWEEP_S, physical=True)
        for member in members.values():
            await member.defragment(SWEEP_S)
            if (await member.status()).database_bytes > self._quota_bytes / 2:
                return False
        await local.disarm(NO_SPACE)
        log.info("etcd's database has been defragmented", extra={"members": sorted(members)})
        return True
