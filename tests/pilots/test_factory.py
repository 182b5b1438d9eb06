"""How many pilots are submitted and withdrawn, against a batch system in memory."""

from itertools import count

import pytest

from carousel.errors import Unavailable
from carousel.pilots.batch import Pilot
from carousel.pilots.factory import CHANGING_S, FIRST_WINDOW, Factory
from carousel.protocol.status import PoolStatus

EVERY_S, IDLE_S, CORES = 30, 600, 8


class Farm:
    def __init__(self, most=1_000):
        self.jobs, self.ids, self.started = {}, count(1), {}
        self.now = self.submitted = self.others = 0
        self.room, self.life_s, self.joins, self.answers = 10_000, float("inf"), True, True
        self.has_files, self.limit, self.refused = True, float("inf"), 0
        self.restart(most)

    def restart(self, most=1_000):
        self.factory = Factory(self, most, IDLE_S)

    def pilots(self):
        return [Pilot(job, state, CORES) for job, state in self.jobs.items()]

    def submit(self, number):
        if len(self.jobs) + number > self.limit:
            self.refused += 1
            raise Unavailable("over the limit on submitted jobs")
        new = {str(next(self.ids)): "queued" for _ in range(number)}
        self.jobs |= new
        self.submitted += number
        if not self.answers:
            raise Unavailable("timed out")
        return list(new)

    def withdraw(self, ids):
        for job in ids:
            assert self.jobs.pop(job) != "running"

    def run(self, seconds, wanted):
        for self.now in range(self.now + EVERY_S, self.now + seconds + 1, EVERY_S):  # noqa: B020
            for job, state in list(self.jobs.items()):
                if state == "queued" and len(self.started) < self.room:
                    self.jobs[job], self.started[job] = "running", self.now
                if job in self.started and self.now - self.started[job] >= self.life_s:
                    del self.jobs[job], self.started[job]
            running = sum(self.jobs[job] == "running" for job in self.started)
            slots = self.others + CORES * running * self.joins
            busy = min(slots, wanted) * self.has_files
            counts = {"slots": slots, "busy": busy, "wanted_slots": wanted}
            pool = PoolStatus(name="grid", workers=0, quarantined=[], drained=[], **counts)
            self.factory.step(self.now, pool)


def test_queued_pilots_and_other_workers_count_and_a_restart_adds_none():
    farm = Farm()
    farm.room, farm.others = 0, 20
    farm.run(EVERY_S, wanted=100)
    assert farm.submitted == 10
    farm.restart()
    farm.room = 4
    farm.run(3_600, wanted=100)
    assert farm.submitted == 10


def test_it_grows_to_its_limit_and_replaces_pilots_that_run_out_of_time():
    farm = Farm(most=2_500)
    farm.life_s = 3_600
    farm.run(270, wanted=10**6)
    assert farm.submitted == FIRST_WINDOW
    farm.run(330, wanted=10**6)
    assert len(farm.started) == 2_500
    farm.run(3_700, wanted=10**6)
    assert (len(farm.jobs), farm.submitted) == (2_500, 5_000)


def test_queued_pilots_keep_their_places_through_a_lull_and_the_newest_go_first():
    farm = Farm()
    farm.room = 2
    farm.run(60, wanted=96)
    farm.run(IDLE_S - EVERY_S, wanted=0)
    farm.run(EVERY_S, wanted=96)
    assert len(farm.jobs) == farm.submitted == 12
    farm.run(2 * IDLE_S, wanted=25)
    assert list(farm.jobs) == ["1", "2", "3", "4"]
    farm.restart(most=0)
    farm.run(EVERY_S, wanted=96)
    assert list(farm.jobs) == ["1", "2"]


@pytest.mark.parametrize(("life_s", "joins"), [(0, False), (90, True), (IDLE_S, False)])
def test_pilots_that_do_no_work_are_tried_ever_more_rarely_until_the_cure(life_s, joins):
    farm = Farm()
    farm.life_s, farm.joins = life_s, joins
    farm.run(86_400, wanted=8_000)
    assert FIRST_WINDOW + 20 < farm.submitted < FIRST_WINDOW + 60
    farm.life_s, farm.joins = float("inf"), True
    farm.run(2 * 3_600, wanted=8_000)
    assert len(farm.started) == 1_000


def test_a_submission_whose_answer_was_lost_is_not_repeated():
    farm = Farm()
    farm.answers = False
    farm.run(3_600, wanted=80)
    assert farm.submitted == 10


def test_a_pilot_that_the_batch_system_holds_for_a_fault_is_replaced_after_a_pause():
    farm = Farm()
    farm.run(EVERY_S, wanted=8)
    farm.jobs["1"] = "broken"
    farm.run(EVERY_S, wanted=8)
    assert not farm.jobs
    farm.run(120, wanted=8)
    assert farm.jobs == {"2": "running"}


def test_a_limit_on_submitted_jobs_is_filled_and_then_seldom_tried():
    farm = Farm()
    farm.limit = 37
    farm.run(600, wanted=8_000)
    assert len(farm.started) == 37
    farm.run(86_400, wanted=8_000)
    assert farm.refused < 70
    farm.limit = float("inf")
    farm.run(3_600, wanted=8_000)
    assert len(farm.started) == 1_000


@pytest.mark.parametrize(("state", "wait_s"), [("stalled", 0), ("changing", CHANGING_S)])
def test_a_pilot_that_gives_no_slots_counts_only_towards_the_most(caplog, state, wait_s):
    farm = Farm(most=2)
    farm.run(2 * EVERY_S, wanted=8)
    farm.jobs["1"] = state
    farm.run(wait_s, wanted=8)
    assert farm.submitted == 1
    farm.run(2 * EVERY_S, wanted=8)
    assert farm.jobs == {"1": state, "2": "running"}
    farm.jobs["2"] = state
    farm.run(3_600, wanted=8)
    assert farm.submitted == 2 and "died young" not in caplog.text


def test_pilots_that_leave_while_tape_is_slow_have_not_died():
    farm = Farm()
    farm.life_s, farm.has_files = IDLE_S, False
    farm.run(3 * 3_600, wanted=400)
    farm.life_s, farm.has_files = float("inf"), True
    farm.run(2 * EVERY_S, wanted=400)
    assert len(farm.started) == 50


def test_pilots_that_idle_out_while_a_later_sweep_waits_have_not_died(caplog):
    """Such a sweep wants a slot only while the pool has none."""
    farm = Farm()
    farm.life_s, farm.has_files = IDLE_S, False
    farm.run(EVERY_S, wanted=1)
    for _ in range(10):
        farm.run(IDLE_S, wanted=0)
        farm.run(EVERY_S, wanted=1)
    assert farm.submitted == 11 and "died young" not in caplog.text


def test_the_log_names_once_each_reason_for_which_pilots_wait(caplog):
    farm, reasons = Farm(most=3), ["PartitionTimeLimit", "PartitionTimeLimit", "Priority"]
    farm.pilots = lambda: [Pilot(str(n), "queued", CORES, why) for n, why in enumerate(reasons)]
    farm.run(600, wanted=100)
    assert caplog.messages == ["the batch system keeps 2 pilots waiting: PartitionTimeLimit"]
