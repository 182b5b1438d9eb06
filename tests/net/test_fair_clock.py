import asyncio
import time

import pytest

from carousel.net import fair_clock


@pytest.fixture
def queued(monkeypatch, tmp_path):
    """Sets for how long the thread has waited for a processor."""
    path = tmp_path / "schedstat"
    monkeypatch.setattr(fair_clock, "STATISTICS", path)
    monkeypatch.setattr(fair_clock, "FRESH_S", 0)
    monkeypatch.setattr(fair_clock, "_last", fair_clock._Reading())
    return lambda seconds: path.write_text(f"1 {round(seconds * 1e9)} 1\n")


async def test_a_wait_for_a_processor_does_not_count_towards_a_timeout(queued):
    queued(0)
    began = time.monotonic()
    with pytest.raises(TimeoutError):
        async with fair_clock.timeout(0.05):
            queued(0.3)
            await asyncio.sleep(30)
    assert time.monotonic() - began > 0.3


async def test_with_no_count_from_the_kernel_it_is_the_monotonic_clock(queued):
    before = time.monotonic()
    assert before <= fair_clock.now() <= time.monotonic()


def test_ticks_are_left_out_for_the_time_that_was_spent_waiting(queued):
    queued(0)
    ticks, counted = fair_clock.Ticks(1), []
    for waited_s in (0, 0.4, 0.8, 1.2, 1.2, 60, 60, 60, 60):
        queued(waited_s)
        counted.append(ticks.counts())
    assert counted[:6] == [True, True, True, False, True, False] and counted[-1]
