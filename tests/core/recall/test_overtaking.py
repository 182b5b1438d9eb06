"""A new campaign beside one whose half-read tasks keep the buffer full."""

from random import Random

import pytest

from tests.support.expected_failures import known
from tests.support.scheduler import Site, groups, tidy

FILES = 1_200
PAIRS = groups(range(FILES, FILES + 40), 2)


def crowded_site(width=3):
    site = Site(tidy(FILES + 80, 40), drives=4)
    Random(1).shuffle(scattered := list(range(FILES)))
    site.submit("old", groups(scattered, width), seconds=100)
    site.wait(1_000)
    return site


def test_an_urgent_newcomer_does_not_wait_for_most_of_an_older_campaign():
    site = Site(tidy(FILES + 40, 40), drives=4)
    Random(1).shuffle(scattered := list(range(FILES)))
    site.submit("old", groups(scattered, 3), seconds=100)
    site.wait(1_000)
    site.submit("new", groups(range(FILES, FILES + 40), 2), priority=100)
    site.until(lambda: site.fates["new", "committed"], within_s=2_000)  # alone, all take 450 s


@pytest.mark.parametrize(
    ("width", "tasks", "priority"),
    [
        pytest.param(3, PAIRS, 100, id="urgent"),
        pytest.param(3, PAIRS, 0, id="only shorter"),
        pytest.param(3, [[*pair, FILES + 41] for pair in PAIRS], 100, id="one file for all"),
        pytest.param(3, groups(range(FILES - 6, FILES + 34), 2), 100, id="a few shared files"),
        pytest.param(2, groups(range(FILES, FILES + 80), 5), 100, id="wider than the older tasks"),
    ],
)
def test_a_newcomer_ends_soon_and_no_file_is_read_twice_for_it(width, tasks, priority):
    site = crowded_site(width)
    site.submit("new", tasks, priority=priority)
    site.until(lambda: site.fates["new", "committed"] == len(tasks), within_s=1_500)
    site.finish()
    assert set(site.reads.values()) == {1}
    assert site.ends["old"] < 10_000  # with no overtaking, up to 9,400


@pytest.mark.parametrize("width", [1, 3])
def test_a_small_campaign_on_the_older_ones_files_does_not_wait_for_their_turn(width):
    site = crowded_site()
    unread = sorted(set(range(FILES)) - site.reads.keys())
    site.submit("new", tasks := groups(unread[::400], width))
    site.until(lambda: site.fates["new", "committed"] == len(tasks), within_s=1_000)
    site.finish()
    assert set(site.reads.values()) == {1}


def test_nor_does_its_last_task_which_has_only_one_input():
    site = crowded_site()
    one, two, three = sorted(set(range(FILES)) - site.reads.keys())[::400]
    site.submit("new", [[one, two], [three]])
    site.until(lambda: site.fates["new", "committed"] == 2, within_s=2_000)
    site.finish()
    assert set(site.reads.values()) == {1}


def test_a_new_leader_lets_it_overtake_again():
    site = crowded_site()
    site.submit("new", PAIRS, priority=100)
    site.until(lambda: site.fates["new", "committed"], within_s=1_000)
    site.fail_over()
    site.until(lambda: site.fates["new", "committed"] == len(PAIRS), within_s=1_500)
    site.finish()


def test_the_older_campaign_goes_on_if_the_newcomer_is_paused_as_it_overtakes():
    site = crowded_site(2)
    site.submit("new", groups(range(FILES, FILES + 80), 5), priority=100)
    site.until(lambda: site.fates["new", "committed"], within_s=1_000)
    site.tell("new", "pause")
    site.until(lambda: site.fates["old", "committed"] == FILES // 2, within_s=10_000)
    site.tell("new", "resume")
    site.finish()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/r21-newcomer-waits.md")
def test_a_newcomer_whose_tasks_take_over_half_the_buffer_does_not_wait_either():
    site = crowded_site()
    site.submit("new", groups(range(FILES, FILES + 70), 35), priority=100)
    site.until(lambda: site.fates["new", "committed"], within_s=2_000)


def test_no_room_is_kept_from_the_older_campaign_for_such_a_task_while_it_cannot_open():
    site = crowded_site()
    site.submit("new", groups(range(FILES, FILES + 70), 35), priority=100)
    site.until(lambda: site.fates["old", "committed"] == FILES // 3, within_s=11_000)  # 8,400 alone


def test_an_urgent_newcomer_overtakes_a_campaign_that_its_slots_hold_back():
    site = Site(tidy(FILES + 300, 40), drives=4, pools={"grid": (1, 12)})
    Random(1).shuffle(scattered := list(range(FILES)))
    site.submit("old", groups(scattered, 3), seconds=400)
    site.until(lambda: site.fates["old", "committed"] >= 40)
    site.submit("new", groups(range(FILES, FILES + 300), 2), priority=100)
    site.until(lambda: site.fates["new", "committed"] == 150)
    assert site.fates["old", "committed"] < 200  # of 400


@known("journal/bugs/r21-newcomer-waits.md")
def test_a_newcomer_that_shares_many_files_with_the_older_tasks_does_not_wait_for_most_of_those():
    site = Site(tidy(FILES, 40), drives=4)
    site.submit("old", [list(range(n, n + 4)) for n in range(0, FILES - 3, 3)], seconds=100)
    site.wait(300)
    site.submit("new", groups(Random(1).sample(range(FILES), 80), 2), priority=100)
    site.until(lambda: site.fates["new", "committed"] == 40)
    assert site.fates["old", "committed"] < 200  # of 399
