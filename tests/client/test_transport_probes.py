"""The probes that watch the leader beside a slow request."""

import asyncio

from carousel.client import transport
from carousel.client.transport import Transport
from carousel.errors import Unavailable
from tests.support.sites import PATIENCE_S


async def test_a_call_ends_though_a_probe_fails_just_as_it_is_cancelled(site, monkeypatch):
    monkeypatch.setattr(transport, "WATCH_S", 0)
    ours, probing = Transport(site, "operator", PATIENCE_S), asyncio.Event()

    async def request(*_, **__):
        probing.set()
        try:
            await asyncio.Future()
        except asyncio.CancelledError:
            raise Unavailable("it has timed out") from None

    monkeypatch.setattr(ours, "request", request)
    call = asyncio.create_task(ours._watched(lambda _: probing.wait(), "leader"))
    done, _ = await asyncio.wait([call], timeout=PATIENCE_S)
    await ours.close()
    assert done
