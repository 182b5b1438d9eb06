"""A probe that is cancelled just as its time runs out still ends."""

import asyncio
import socket
import time

import pytest

from carousel.client import transport
from tests.support.sites import make_site


async def test_a_cancellation_that_meets_the_probes_timeout_is_not_lost(tmp_path, monkeypatch):
    monkeypatch.setattr(transport, "MEMBER_TIMEOUT_S", 0.2)
    calls = transport.Transport(make_site(tmp_path), "viewer", 1)
    with socket.create_server(("127.0.0.1", 0)) as silent:
        probe = asyncio.create_task(calls._member(f"http://127.0.0.1:{silent.getsockname()[1]}"))
        await asyncio.sleep(0.1)
        asyncio.get_running_loop().call_later(0.15, probe.cancel)
        time.sleep(0.2)  # as on a starved machine, both timers are then due
        with pytest.raises(asyncio.CancelledError):
            await probe
    await calls.close()
