"""A review costs what has happened, and not the number of workers."""

from carousel.core.durations import Durations
from carousel.core.peers.presence import EXPIRED, SUSPECT, UP, Kind, Presences


def test_a_review_looks_only_at_workers_that_something_is_against():
    presences, durations = Presences(), Durations()
    crowd = [presences.hello(Kind.WORKER, f"w{n}", "h", n, 0) for n in range(100)]
    for well in crowd[3:]:
        del well.peer  # to look at it would raise
    presences.gone(0, 1)
    presences.gone(1, 1)
    presences.set_silent(crowd[2], True, 1)
    assert presences.review(1, durations) == [(each, UP) for each in crowd[:3]]
    presences.hello(Kind.WORKER, "w1", "h", 100, 2)
    assert presences.review(1 + durations.worker_grace_s, durations) == [(crowd[0], SUSPECT)]
    assert [each.state for each in crowd[:3]] == [EXPIRED, UP, SUSPECT]
    assert presences._members(Kind.WORKER) == ([crowd[2]], 98)
