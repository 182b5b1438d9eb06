import math
from dataclasses import fields

from carousel.common.backoff import Backoff
from carousel.core.durations import Durations
from carousel.core.timers import Timers


def test_a_timer_that_is_set_again_fires_once_and_one_that_is_cancelled_never():
    timers, fired = Timers(), []
    for when, name in [(1, "moved"), (2, "cancelled"), (3, "kept"), (4, "moved")]:
        timers.set(when, fired.append, name)
    timers.cancel(fired.append, "cancelled")
    assert timers.next_at() == 3
    timers.fire(4)
    assert fired == ["kept", "moved"] and timers.next_at() == math.inf


def test_a_grace_changes_nothing_else():
    usual, patient = Durations(), Durations(worker_grace_s=600, storage_grace_s=3_600)
    changed = {f.name for f in fields(usual) if getattr(usual, f.name) != getattr(patient, f.name)}
    assert changed == {"worker_grace_s", "storage_grace_s"}


def test_a_backoff_grows_to_its_limit_and_stays_there():
    assert [Backoff(1, 10).after(earlier) for earlier in (0, 1, 3, 4, 10**6)] == [1, 2, 8, 10, 10]
    assert [Backoff(1, 10).following(pause_s) for pause_s in (0, 1, 8)] == [1, 2, 10]
