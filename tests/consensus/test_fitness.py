"""A leader hands over for a slow disk, and not for a stall of its own."""

import asyncio
import time
from pathlib import Path

import pytest

from carousel.consensus import fitness
from carousel.consensus.peers import Peers
from tests.support.sites import make_site


@pytest.mark.parametrize("slow", ["disk", "loop"])
async def test_a_stall_during_a_trial_is_not_blamed_on_the_disk(tmp_path: Path, monkeypatch, slow):
    async def never_busy() -> bool:
        return False

    peers = Peers(make_site(tmp_path / "cluster"))
    monkeypatch.setattr(fitness, "is_busy", never_busy)
    monkeypatch.setattr(fitness.fair_clock, "now", time.monotonic)
    write_s = fitness.SLOW_WRITES_S / 2 * (slow == "disk")
    monkeypatch.setattr(fitness.files, "write_atomic", lambda *_: time.sleep(write_s))
    judge = fitness.Fitness("c1", peers, tmp_path)
    monkeypatch.setattr(judge, "_network_is_slow", never_busy)
    if slow == "loop":
        asyncio.get_running_loop().call_later(fitness.WRITE_GAP_S, time.sleep, 2)
    assert await judge._is_slow() == (slow == "disk")
