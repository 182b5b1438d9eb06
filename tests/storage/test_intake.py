"""A node's measure of how fast it takes files in."""

from carousel.protocol.room import Intake
from carousel.storage.intake import IntakeMeter

GB = 10**9


def reports(*events: tuple[float, str, str, int]) -> list[Intake]:
    told, now = [], [0.0]
    meter = IntakeMeter(told.append, lambda: now[0])
    for now[0], verb, transfer, size in events:
        getattr(meter, verb)(transfer, size)
    return told


def test_idle_time_does_not_count_and_shared_time_counts_once():
    events = (1, "begin", "a", GB), (2, "begin", "b", GB), (4, "end", "a", GB), (5, "end", "b", GB)
    assert reports(*events) == [Intake(GB / 2)]


def test_small_files_are_not_measured():
    assert not reports((0, "begin", "a", 1000), (9, "end", "a", 1000))


def test_a_failed_transfer_costs_its_time():
    events = (0, "begin", "a", GB), (6, "end", "a", 0), (6, "begin", "b", GB), (10, "end", "b", GB)
    assert reports(*events) == [Intake(GB / 10)]
