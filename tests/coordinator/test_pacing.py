"""News gathers between a leader's steps only while its loop is busy."""

import pytest

from carousel.coordinator.pacing import (
    LONGEST_GIVE_WAY_S,
    LONGEST_PERIOD_S,
    Pacer,
)


def test_the_wait_follows_the_load():
    cpu_s, now = 0.0, 0.0
    pacer = Pacer(now, lambda: cpu_s)

    def wait_after(share: float, seconds: int) -> float:
        nonlocal cpu_s, now
        for _ in range(100 * seconds):
            cpu_s, now = cpu_s + share / 100, now + 1 / 100
            pacer.stepping(now)
        return pacer.wait_s(now)

    assert wait_after(0.3, 5) == 0
    assert wait_after(1, 5) == pytest.approx(LONGEST_PERIOD_S, rel=0.01)
    assert pacer.wait_s(now + LONGEST_PERIOD_S) == pytest.approx(0)
    assert wait_after(0.1, 1) == 0


def test_a_step_gives_way_to_an_append_but_not_for_long():
    now = 0.0
    pacer = Pacer(now, lambda: now)
    pacer.appending(now)
    assert not pacer.gives_way(now)  # a leader with time to spare
    for _ in range(10):
        now += 1
        pacer.stepping(now)

    pacer.appending(now)
    assert pacer.gives_way(now + LONGEST_PERIOD_S / 2)
    assert not pacer.gives_way(now + LONGEST_PERIOD_S)
    pacer.appended()
    assert not pacer.gives_way(now)


def test_after_a_long_step_the_next_gives_way_for_longer():
    pacer = Pacer(0.0, lambda: 0.0)
    for step_s, way_s in (0.05, 0.1), (1, LONGEST_GIVE_WAY_S), (0.001, 0.002):
        pacer.stepping(0)
        pacer.stepped(step_s)
        pacer.appending(1)
        assert pacer.gives_way(1 + 0.9 * way_s) and not pacer.gives_way(1 + 1.1 * way_s)


def test_long_steps_in_a_row_each_give_way_to_the_same_append():
    pacer = Pacer(0.0, lambda: 0.0)
    pacer.appending(0)
    for began, step_s, gives_way in (1, 0.5, True), (2, 0.5, True), (3, 0.01, False):
        pacer.stepping(began)
        pacer.stepped(began + step_s)
        assert pacer.gives_way(began + step_s + 0.001) == gives_way
