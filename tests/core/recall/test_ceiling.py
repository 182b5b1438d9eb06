"""A chain of linked tasks, beside small campaigns whose scattered files stay on disk for it."""

from random import Random

import pytest

from tests.support.scheduler import Site, each, groups, tidy

FILES = 3_000


def clogged_site(requests=30):
    site, draw = Site(tidy(FILES + 400, 50), (100,), 4, {"grid": (4, 8)}), Random(1)
    nights = ([*range(n, n + 4), FILES + n // 30, FILES + n // 30 + 1] for n in range(0, 2_997, 3))
    site.submit("chain", list(nights), 60)
    for number in range(requests):
        site.offer(f"r{number}", groups(draw.sample(range(FILES), 4), 2))
    site.wait(2_500)
    return site


def test_a_chain_keeps_room_to_work_in_however_many_files_others_leave_for_it():
    site = clogged_site()
    before = len(site.reads)
    site.wait(1_000)
    assert len(site.reads) - before > 70  # one drive reads 100


def test_the_ceiling_spares_a_campaign_that_has_left_no_stakes():
    site = clogged_site()
    site.submit("new", [[n, n + 1] for n in range(FILES + 200, FILES + 240)])
    site.until(lambda: site.fates["new", "committed"] == 40, within_s=1_500)


def test_requests_get_room_past_the_ceiling():
    site = clogged_site(16)
    assert all(site.fates[f"r{number}", "committed"] == 2 for number in range(16))


def test_no_room_is_kept_from_the_chain_for_early_reads_that_requests_have_cancelled():
    site = clogged_site(16)
    before = len(site.reads)
    site.wait(1_000)
    assert len(site.reads) - before > 200


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_requests_whose_files_would_all_fit_in_the_buffer_do_not_wait_for_the_chain():
    site = clogged_site(22)
    assert all(site.fates[f"r{number}", "committed"] == 2 for number in range(22))


def most_pins(requests, replans):
    """Return the most of the 100 files that were pins, and pins out of turn, in ten looks."""
    site, looks = clogged_site(requests), []
    scheduler = site.engine.scheduler
    for _ in range(10):
        if replans:
            scheduler.replanner.replan()
        site.wait(150)
        looks.append((len(scheduler.steering.books.pins), len(scheduler.steering.books.guests)))
    return [max(its) for its in zip(*looks, strict=True)]


@pytest.mark.parametrize("requests", [20, 30], ids=["all are served", "some wait"])
def test_ten_new_plans_add_only_the_next_tasks_shared_inputs_to_the_pins(requests):
    pins, guests = most_pins(requests, replans=True)
    usual_pins, usual_guests = most_pins(requests, replans=False)
    assert pins <= usual_pins + 2 and guests <= usual_guests + 2
    assert guests <= 66 or requests == 20


def test_a_request_starts_no_task_of_the_chain_that_lacks_other_files():
    site = Site(tidy(FILES, 50), (200,), 4, {"grid": (4, 8)})
    site.submit("chain", [list(range(n, n + 4)) for n in range(0, FILES - 3, 3)], 60)
    site.wait(300)
    site.submit("request", each([2_116, 2_117]))
    site.finish("request")
    site.wait(200)
    assert not site.reads.keys() & {2_115, 2_118}
    site.finish()
    assert set(site.reads.values()) == {1}
