"""The room that a slow production leaves to a quick one must not be all that pins have left."""

from types import SimpleNamespace

import pytest

from carousel.core.recall.steering.room import Room

CAP, DOOR = 1_600, 100


@pytest.mark.parametrize(("pinned", "window"), [(800, 400), (1_200, 100)])
def test_a_slow_production_has_a_window_however_far_the_pins_have_gone(pinned, window):
    slow, quick = (
        SimpleNamespace(
            run_s=run_s, opened_bytes=0, pinned_bytes=0, stuck_bytes=0, counted_bytes=CAP
        )
        for run_s in (100, 1)
    )
    room = SimpleNamespace(
        _scale=SimpleNamespace(cap_bytes=CAP),
        _books=SimpleNamespace(pinned_bytes=pinned),
        lanes=SimpleNamespace(door_bytes=DOOR),
        _quickest=quick,
        _stuck_bytes=0,
        _run_s=lambda need: need.run_s,
        has_requests=lambda: False,
    )
    assert Room._window_left(room, slow, free=CAP - pinned) == window
