"""More slots do not help a last round whose slowest running attempt will outlast it anyway."""

from statistics import mean
from types import SimpleNamespace

import pytest

from carousel.core.blocks.reads import _ends_as_soon


@pytest.mark.parametrize(
    ("samples", "ends_as_soon"), [([100] * 8, False), ([50] * 6 + [250] * 2, True)]
)
def test_run_times_that_vary_widely_make_a_further_slot_useless(samples, ends_as_soon):
    times = SimpleNamespace(samples=samples, mean_s=mean(samples), mean_for=lambda _: mean(samples))
    runs = {task: [SimpleNamespace(started=1_000, input_bytes=1)] for task in range(8)}
    queue = SimpleNamespace(times=times, runs=runs, open_tasks=9)
    assert _ends_as_soon(SimpleNamespace(now=1_050), queue) is ends_as_soon
