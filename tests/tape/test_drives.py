import itertools
import math
import random

import polars as pl
import pytest
from msgspec.structs import replace

from carousel.config import LibraryConfig
from carousel.protocol.tape import Read, ReadFailure, Recall, TapeReport
from carousel.tape.drives import Drives
from carousel.tape.simulator.machine import timing_of
from tests.support.tape import violations

CONFIG = LibraryConfig(drives=2, drive_bytes_per_s=10, locate_bytes_per_s=100)


class Bench:
    """Files are 100 bytes, or 10 s, each; file n lies at 100 n."""

    def __init__(self, reorder=False):
        self.drives = Drives(replace(timing_of(CONFIG), reorders=reorder), CONFIG.drives, self)
        self.mounts, self.reads, self.skip, self.hold = [], [], set(), set()

    def mount_began(self, drive, cartridge, start_s):
        pass

    def mount_ended(self, *row):
        self.mounts.append(row)

    def read_began(self, drive, read, start_s, end_s):
        if read.copy in self.hold:
            self.drives.hold(drive)
        return read.copy not in self.skip

    def read_ended(self, drive, read, start_s, end_s, aborted):
        self.reads.append((read.copy, start_s, end_s, aborted))

    def recall(self, now, visit, cartridge, files, last=True, linger_s=0):
        reads = [Read(file, file, 100, -1, "s1") for file in files]
        order = Recall(visit, cartridge, reads, last, linger_s)
        self.drives.recall(now, order, [100 * file for file in files])

    def finish(self) -> TapeReport:
        self.drives.advance(1e9)
        return self.drives.take_report(1e9)


def causes(report):
    return [(failure.copy, failure.cause) for failure in report.failed]


def test_times_are_those_of_the_format_however_late_the_caller():
    bench = Bench()
    bench.recall(5, 1, "A", [0, 1, 11, 2])
    report = bench.finish()
    # 900 bytes ahead: a locate of 3 + 9 s. Then 1,000 back: 3 + 10 s. Then a rewind of 300.
    assert [row[:3] for row in bench.reads] == [
        (0, 95, 105),
        (1, 105, 115),
        (11, 127, 137),
        (2, 150, 160),
    ]
    assert bench.mounts == [(0, "A", 5, 160 + 6 + 20)]
    assert (report.mounted, report.ended, report.failed) == ([1], [1], [])


def test_a_visit_waits_for_its_cartridge_without_blocking_others():
    bench = Bench()
    for visit, cartridge in enumerate("AABC", 1):
        bench.recall(0, visit, cartridge, [visit])
    assert bench.finish().mounted == [1, 3, 2, 4]


def test_lingering_saves_a_mount_but_no_read_starts_before_its_order():
    bench = Bench()
    bench.recall(0, 1, "A", [0], last=False, linger_s=50)
    bench.recall(149, 1, "A", [1], last=False, linger_s=50)
    bench.recall(210, 1, "A", [2])
    assert bench.finish().ended == [1, 1]
    assert bench.reads[1][:3] == (1, 149, 159)
    assert len(bench.mounts) == 2


def test_only_reads_that_have_not_begun_are_taken_back():
    bench = Bench()
    bench.recall(0, 1, "A", [0, 1, 2])
    bench.recall(0, 2, "A", [3])
    bench.drives.take_back(95, [0, 1, 3, 99])
    report = bench.finish()
    assert causes(report) == [(1, "taken_back"), (3, "taken_back")]
    assert [row[0] for row in bench.reads] == [0, 2]
    assert report.mounted == [1]


@pytest.mark.parametrize(
    ("abrupt", "read", "failed"),
    [
        (False, (0, 90, 100, False), [(1, "drive"), (2, "taken_back")]),
        (True, (0, 90, 95, True), [(0, "drive"), (1, "taken_back"), (2, "taken_back")]),
    ],
)
def test_a_drive_that_goes_down_hands_its_visit_back(abrupt, read, failed):
    bench = Bench()
    bench.drives.outage(0, 95, 1_000, abrupt)
    bench.recall(0, 1, "A", [0, 1, 2])
    bench.recall(500, 2, "B", [])
    assert [drive.state for drive in bench.drives.drives(500)] == ["down", "idle"]
    assert causes(bench.finish()) == failed
    assert bench.reads == [read]


def test_an_unreadable_cartridge_fails_one_read_and_returns_the_rest():
    bench = Bench()
    bench.drives.unreadable.add("A")
    bench.recall(0, 1, "A", [0, 1])
    assert causes(bench.finish()) == [(0, "cartridge"), (1, "taken_back")]
    assert not bench.reads


def test_a_held_read_delays_the_drive_and_a_skipped_one_costs_no_read():
    bench = Bench()
    bench.hold, bench.skip = {0}, {1}
    bench.recall(0, 1, "A", [0, 1, 2])
    bench.drives.resume(300, 0)
    assert causes(bench.finish()) == [(1, "node")]
    assert [row[:3] for row in bench.reads] == [(0, 90, 300), (2, 304, 314)]


def test_a_site_reads_forwards_from_the_head():
    bench = Bench(reorder=True)
    bench.recall(0, 1, "A", [7, 5])
    bench.recall(100, 1, "A", [1, 6])
    bench.finish()
    assert [row[0] for row in bench.reads] == [5, 6, 7, 1]


class Recorder(Bench):
    def read_ended(self, drive, read, start_s, end_s, aborted):
        self.reads.append((drive, read.copy, read.file, start_s, end_s, aborted))

    def read_began(self, drive, read, start_s, end_s):
        self.under_way[drive] = read.copy
        return super().read_began(drive, read, start_s, end_s)


@pytest.mark.parametrize("seed", range(20))
def test_any_mix_of_calls_obeys_the_referee_and_answers_each_read_once(seed):
    rng, bench, copies, now = random.Random(seed), Recorder(), itertools.count(), 0.0
    bench.under_way, drives, sizes = {}, bench.drives, [100] * 20
    for _ in range(300):
        now += rng.expovariate(1 / 30)
        drives.advance(now)
        drive, tape, dice = rng.randrange(2), rng.randrange(3), rng.random()
        busy = {read.copy for visit in drives.visits() for read in visit.reads}
        if dice < 0.4:
            rows = rng.sample(range(20), rng.randrange(4))
            reads = [Read(next(copies), 20 * tape + row, 100, -1, "s1") for row in rows]
            bench.hold.update(read.copy for read in reads if rng.random() < 0.1)
            order = Recall(1 + tape + 3 * rng.randrange(2), f"T{tape}", reads, dice < 0.2, 40)
            drives.recall(now, order, [100 * row for row in rows])
        elif dice < 0.5:
            drives.take_back(now, [copy for copy in busy if rng.random() < 0.3])
        elif dice < 0.55:
            drives.outage(drive, now + 5, now + 100, abrupt=rng.random() < 0.5)
        elif dice < 0.7 and bench.under_way.get(drive) in busy:
            failure = ReadFailure(bench.under_way[drive], rng.choice(["node", "media"]))
            drives.fail(now, drives.visit_in(drive), failure)
        else:
            drives.resume(now, drive)
    bench.hold.clear()
    for drive in range(2):
        drives.resume(now, drive)
    failed = [failure.copy for failure in bench.finish().failed]
    assert drives.next_s == math.inf
    assert sorted(failed + [r[1] for r in bench.reads if not r[5]]) == list(range(next(copies)))
    span = ["start_s", "end_s"]
    mounts = pl.DataFrame(bench.mounts, ["drive", "cartridge", *span], orient="row")
    reads = pl.DataFrame(bench.reads, ["drive", "copy", "file", *span, "aborted"], orient="row")
    assert not violations(CONFIG, sizes, mounts.with_columns(aborted=False), reads)
