"""Nothing is healed here: each campaign ends, or waits its turn, or has an alarm."""

from collections import Counter

import pytest

from carousel.client.waiting import behind_held
from tests.trials.sick import SickSite


@pytest.mark.parametrize(
    "seeds",
    [range(4), range(8, 12), range(24, 28), (284, 305, 897, 954), (456, 588, 601, 2088)],
    ids=str,
)
def test_no_campaign_stands_still_unseen_and_no_wait_ends_early(seeds):
    seen = sum((SickSite(seed).run() for seed in seeds), Counter())
    assert seen["behind another"] or seen["failovers at rest"]


def test_half_read_tasks_do_not_keep_each_other_out_until_a_slow_production_has_ended():
    trial = SickSite(635)
    trial.begin()
    trial.site.wait(9_000)
    assert trial.site.status("c1").committed > 1


@pytest.mark.parametrize("seed", [131, 169, 1057, 1059])
def test_no_work_waits_for_a_failover_beside_a_campaign_whose_tasks_all_fail(seed):
    assert SickSite(seed).run()["failovers at rest"]


@pytest.mark.parametrize("seed", [3140, 4167])
def test_a_new_leader_reads_nothing_for_a_campaign_that_is_on_hold(seed):
    assert SickSite(seed).run()["failovers at rest"]


def test_no_work_waits_for_a_failover_because_the_buffer_was_once_full():
    assert SickSite(2220).run()["failovers at rest"]


@pytest.mark.parametrize("seed", [3333, 3540, 20019, 20039, 20061, 20068, 20141])
def test_a_new_leader_reads_no_further_file_of_half_read_tasks_that_cannot_go_on(seed):
    SickSite(seed).run()


@pytest.mark.parametrize("seed", [3493, 3545])
def test_no_wait_ends_while_a_task_with_some_of_its_inputs_may_get_the_rest(seed):
    trial = SickSite(seed)
    trial.begin()
    trial.watch(3_000)
    assert behind_held(trial.site.status().campaigns)
