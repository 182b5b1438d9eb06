"""The two schedulers take turns, with each change of leader, on the same records and buffer."""

from dataclasses import replace

import pytest

from carousel.core.engine import Engine
from tests.trials.trial import Trial


@pytest.mark.parametrize("requests", [False, True], ids=["productions", "requests"])
def test_each_scheduler_goes_on_from_the_others_buffer_under_faults(monkeypatch, requests):
    led = set()

    def take_turns(catalog, settings, epoch, *rest):
        led.add(steering := epoch % 2 == 0)
        return Engine(catalog, replace(settings, steering=steering), epoch, *rest)

    monkeypatch.setattr("tests.trials.leaders.Engine", take_turns)
    for seed in range(4):
        Trial(seed, ["joins", "split", "late"], requests=requests).run()
    assert led == {False, True}
