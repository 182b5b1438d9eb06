"""Slow storage nodes, and those that reconnect, do not hold the drives up."""

import itertools
import math
from collections import Counter, defaultdict

import pytest

from carousel.core.recall.steering.routes import Routes
from carousel.protocol.room import Intake
from carousel.protocol.tape import TapeReport
from carousel.sim.library import TapeService
from tests.support.scheduler import FILE_BYTES, Site, each, tidy


def copies_by_node(speeds: list[float], shares: tuple[int, ...] = (200,) * 4) -> list[int]:
    """Run 400 tasks on nodes that report these speeds."""
    site, counts = Site(tidy(400), shares=shares), Counter()
    nodes, visits = list(site.nodes.storage.values()), site.engine.scheduler.visits
    site.wait(1)
    for node, speed in zip(nodes, speeds, strict=True):
        node.send(Intake(speed))
    visits.on_arrival, on_arrival = (
        lambda copies: counts.update(it.store.name for it in copies) or on_arrival(copies),
        visits.on_arrival,
    )
    site.submit("reco", each(range(400)))
    site.finish()
    return [counts[node.name] for node in nodes]


def test_a_slow_node_gets_copies_in_proportion_to_its_speed():
    slow, *others = copies_by_node([25e6, 100e6, 100e6, 100e6])
    assert slow == pytest.approx(25, abs=4) and min(others) > 100


def test_nodes_of_about_the_same_speed_get_equal_shares():
    assert copies_by_node([80e6, 100e6, 100e6, 400e6]) == pytest.approx([100] * 4, abs=10)


def test_a_slow_node_still_takes_what_the_others_have_no_room_for():
    assert copies_by_node([1e6, 100e6, 100e6], (200, 1, 1))[0] > 200


class SlowLinks(Site):
    """A file reaches its node `journey_s(file)` after its read, and tape says that it has left."""

    def __init__(self, table, journey_s, **site):
        self.journey_s, self.on_the_way, self.spans = journey_s, [], defaultdict(list)
        self.most_pending = self.most_to_one_node = 0
        self.left = {}  # the visit, by copy
        super().__init__(table, **site)
        [self.tape] = (it for it in self.nodes if isinstance(it, TapeService))
        self.tape.read_ended, visits = self._set_out, self.tape.drives.visits
        self.tape.drives.visits = lambda: [self._with_those_on_the_way(it) for it in visits()]

    def _with_those_on_the_way(self, visit):
        visit.reads[:0] = (
            read for _, read in self.on_the_way if self.left[read.copy] == visit.visit
        )
        return visit

    def _set_out(self, drive, read, start_s, end_s, aborted):
        del self.tape.reading[drive]
        self.left[read.copy] = self.tape.drives.visit_in(drive)
        self.spans[drive].append((start_s, end_s))
        self.on_the_way.append((end_s + self.journey_s(read.file), read))
        self.tape.send(TapeReport(travelling=[read.file]))

    def fail_over(self):
        super().fail_over()
        self.tape.send(TapeReport(travelling=[read.file for _, read in self.on_the_way]))

    def run(self, seconds):
        for _ in range(seconds):
            self.wait(1)
            for _, read in (it for it in self.on_the_way if it[0] <= self.now):
                assert self.nodes.storage[read.node].complete(read.copy)
            self.on_the_way = [it for it in self.on_the_way if it[0] > self.now]
            pending = [len(it.pending) for it in self.engine.scheduler.visits.open.values()]
            to_nodes = Counter(read.node for _, read in self.on_the_way)
            self.most_pending = max([self.most_pending, *pending])
            self.most_to_one_node = max([self.most_to_one_node, *to_nodes.values()])

    @property
    def stood_s(self):
        gaps = (b[0] - a[1] for its in self.spans.values() for a, b in itertools.pairwise(its))
        return sum(gaps)


def test_a_drive_goes_on_while_a_run_of_its_files_is_slow_to_arrive():
    site = SlowLinks(tidy(200, 100), lambda file: 90 if file % 40 > 25 else 5, shares=(10,) * 4)
    site.submit("reco", each(range(200)), seconds=1)
    site.run(900)
    assert len(site.spans) == 2 and site.stood_s == 0


def test_a_new_leader_that_has_no_room_at_first_keeps_the_cartridges_mounted(monkeypatch):
    site = SlowLinks(tidy(200, 100), lambda file: 15, shares=(5,) * 4)
    site.submit("reco", each(range(200)), seconds=1)
    site.run(300)
    site.fail_over()
    times, pass_on = [], Routes.pass_on

    def after_the_first_step(*question):
        times.append(site.now)
        return pass_on(*question) if site.now > times[0] else None

    monkeypatch.setattr(Routes, "pass_on", after_the_first_step)
    site.run(300)
    assert times and not site.mounts and site.stood_s == 0


def test_files_that_never_arrive_leave_room_for_other_orders():
    site = SlowLinks(tidy(200, 100), lambda file: math.inf, shares=(15,) * 4)
    site.submit("reco", each(range(200)), seconds=1)
    site.run(600)
    assert 10 < site.most_pending <= 60 * 2 / 3 / 2 + 1


def test_files_that_take_time_to_arrive_are_not_packed_while_gaps_are_many():
    site = SlowLinks(tidy(201, 100), lambda file: 35, shares=(4,) * 20)
    site.submit("reco", [[file, 200] for file in range(200)], seconds=1)
    site.run(200)
    buffer, site.most_to_one_node = site.engine.scheduler.buffer, 0
    pack = buffer.pack
    buffer.pack = lambda _: pack(True)
    site.run(400)
    assert buffer.packing and site.most_to_one_node <= 2


def test_they_are_packed_once_large_gaps_are_scarce():
    site = Site(tidy(40), shares=(4,) * 8)
    buffer = site.engine.scheduler.buffer
    buffer.measure()
    buffer.pack(True)
    buffer.note_travel()
    buffer.expect(4 * FILE_BYTES)
    for file in range(28):
        buffer.reserve(file, FILE_BYTES)
    assert buffer.largest_gap_bytes == 4 * FILE_BYTES


def test_a_node_that_changes_its_route_keeps_its_reads():
    site = Site(tidy(100, 100), shares=(20,) * 4, drives=1)
    site.submit("reco", each(range(100)), seconds=1)
    site.until(lambda: site.runs)
    next(iter(site.nodes.storage.values())).disconnect()
    site.wait(1)
    site.dial()
    site.finish()
    assert site.read_order == list(range(100))
