"""News gathers between a leader's steps only while its loop is busy."""

import pytest

from carousel.coordinator.pacing import (
    LATE_APPEND_S,
    LONGEST_PERIOD_S,
    STALE_S,
    THREAD_FRACTION,
    Pacer,
    Rests,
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


def test_a_leader_that_has_stopped_stepping_is_not_busy():
    now = 0.0
    pacer = Pacer(now, lambda: now)
    now += 1
    pacer.stepping(now)
    assert pacer.busy(now)
    assert not pacer.busy(now + STALE_S)


@pytest.mark.parametrize(("busy", "share"), [(True, THREAD_FRACTION), (False, 1)])
def test_a_thread_rests_only_beside_a_busy_loop(busy, share):
    spent = [0.0]
    rest = Rests(lambda: busy, lambda: spent[0], spent.append)
    for _ in range(1_000):
        spent[0] += 0.001
        rest()
    assert spent[0] / sum(spent) == pytest.approx(share, rel=0.01)


def test_a_leader_whose_append_is_late_is_busy_however_little_cpu_it_gets():
    pacer = Pacer(0, lambda: 0)
    pacer.appending(0)
    assert not pacer.busy(LATE_APPEND_S / 2) and pacer.busy(2 * LATE_APPEND_S)
    pacer.appended()
    assert not pacer.busy(2 * LATE_APPEND_S)


def test_the_loop_counts_as_busy_while_somebody_waits_for_its_answer():
    pacer = Pacer(0)
    with pacer.hurrying():
        assert pacer.busy(5)
    assert not pacer.busy(5)
