"""Room and places follow from present claims, and what is sick never takes all of either."""

import pytest

from carousel.core.catalog.records import GroupSet, TaskState
from carousel.core.sweep_limits import SweepLimits
from carousel.protocol.commands import HoldCartridge, Limit
from tests.support.expected_failures import known, need
from tests.support.scheduler import FILE_BYTES, FOR_GOOD, Site, each, groups, tidy

FILES, PER_CARTRIDGE, BUFFER = 6_000, 600, 128  # so a campaign of up to two files is a request
FAILS = {"fails": {0: FOR_GOOD}, "retries": 0}


def new_site(production=True, **pools):
    site = Site(tidy(FILES, PER_CARTRIDGE), (BUFFER,), 2, {"grid": (1, 40), **pools})
    for owner in ("ann", "bob", "pat"):
        site.engine.context.record(GroupSet(site.now, f"{owner}s", 0))
        site.join(owner, f"{owner}s")
    if production:
        site.submit_as("pat", "reco", each(range(3_000)))
        site.wait(200)
    return site


def pair(number):
    return [[3_000 + 2 * number, 3_001 + 2 * number]]


def is_served(site, owner, tasks, within_s=1_500, **spec):
    site.submit_as(owner, name := f"new{len(site.catalog.campaigns)}", tasks, **spec)
    site.wait(within_s)
    return not site.catalog.campaign(name).unfinished


@pytest.fixture
def few_sweep_places(monkeypatch):
    defaults = SweepLimits.__init__.__defaults__
    monkeypatch.setattr(SweepLimits.__init__, "__defaults__", (*defaults[:2], 3, 6))


@pytest.mark.parametrize("fail_over", [False, True])
@pytest.mark.parametrize("verb", ["abandon", "defer"])
@pytest.mark.parametrize("width", [1, 2])
def test_a_campaign_with_no_claims_has_no_place_until_it_is_retried(
    few_sweep_places, verb, width, fail_over
):
    site = new_site(production=False)
    for number in range(3):
        policy = "defer" if verb == "defer" else "hold"
        site.submit(name := f"old{number}", groups(range(8), width), out_of_retries=policy, **FAILS)
        site.wait(2_000)
        if verb == "abandon":
            site.tell(name, "abandon")
    if fail_over:
        site.fail_over()
    site.wait(100)
    assert not site.engine.scheduler.queues.sweep_places
    site.submit("next", groups(range(10, 30), 2))
    site.finish("next")
    runs = len(site.runs)
    site.tell("old0", "retry", [0])
    assert site.engine.scheduler.queues.sweep_places == (set() if width == 1 else {0})
    site.until(lambda: len(site.runs) > runs)


@pytest.mark.parametrize("policy", ["hold", "defer"])
def test_requests_with_no_claims_count_for_nothing(policy):
    site = new_site()
    for number in range(20):
        site.submit_as("ann", f"old{number}", pair(number), out_of_retries=policy, **FAILS)
        site.until(lambda: not site.catalog.campaigns[-1].facts.counts[TaskState.OPEN], 2_000)
        if policy == "hold":
            site.tell(f"old{number}", "abandon")
    assert is_served(site, "ann", [[5_000]])


def with_failed_requests(width, production=True):
    site = new_site(production)
    for number in range(BUFFER // width + 5):
        site.submit_as("ann", f"old{number}", [pair(number)[0][:width]], **FAILS)
    site.wait(4_000)
    return site


@pytest.mark.parametrize("production", [True, False])
@pytest.mark.parametrize("width", [1, 2])
def test_one_owners_failed_requests_leave_room_for_everybody_else(width, production):
    site = with_failed_requests(width, production)
    held = sum(it.facts.counts[TaskState.HELD] for it in site.catalog.campaigns)
    assert width * held < (0.5 if production else 0.85) * BUFFER
    why = site.status(site.catalog.campaigns[-1].name).why
    assert why.blocked and why.commands[0].startswith("carousel suspend old")
    assert is_served(site, "bob", [[5_000]])


@known("journal/sick-requests-and-healthy-ones.md")
def test_they_leave_room_for_their_owners_next_too():
    site = with_failed_requests(1, production=False)
    need(is_served(site, "bob", [[5_000]]))
    assert is_served(site, "ann", [[5_001]])


@known("journal/sick-requests-and-healthy-ones.md")
def test_workerless_requests_stop_none_that_shares_their_files():
    site = new_site(production=False, pilots=(1, 1))
    site.set_pool("pilots", False)
    for owner, pool in ("ann", "pilots"), ("bob", "grid"):
        for number in range(BUFFER - 1):
            site.submit_as(owner, f"{owner}{number}", [[number]], pools=[pool])
    site.wait(20_000)
    assert len(site.ends) == BUFFER - 1


def test_failed_requests_yield_to_their_owners_next():
    site = with_failed_requests(2)
    site.command(Limit(yield_after_s=60))
    assert is_served(site, "ann", pair(500), 5_000)


def with_requests_for_a_held_cartridge(count, production):
    site = new_site(production)
    site.command(HoldCartridge(cartridge="T5"))
    for number in range(count):
        site.submit_as("ann", f"old{number}", pair(number))
    return site


@pytest.mark.parametrize("files", [[5_000], [5_000, 5_001]])
def test_requests_for_a_held_cartridge_stop_no_other(files):
    site = with_requests_for_a_held_cartridge(30, production=True)
    assert is_served(site, "ann", [files])
    site.command(HoldCartridge(cartridge="T5", held=False))
    site.until(lambda: "old29" in site.ends, 3_000)


def test_requests_for_a_held_cartridge_take_no_place(few_sweep_places):
    site = with_requests_for_a_held_cartridge(50, production=False)
    assert is_served(site, "pat", groups(range(20), 2))


@pytest.mark.parametrize("fail_over", [False, True])
def test_a_queued_request_is_healthy_once_its_workers_have_come(fail_over):
    site = new_site(pilots=(1, 1))
    site.set_pool("pilots", False)
    for number in range(12):
        site.submit_as("ann", f"old{number}", pair(number), pools=["grid"], **FAILS)
    site.wait(1_500)
    assert not is_served(site, "ann", pair(100), 100, pools=["pilots"])
    if fail_over:
        site.fail_over()
        site.wait(100)
    assert site.status().pools[1].wanted_slots
    site.set_pool("pilots", True)
    site.until(lambda: not site.catalog.campaigns[-1].unfinished, 1_500)


def test_a_campaign_that_is_queued_behind_one_that_may_yield_asks_for_a_pilot():
    site = Site(tidy(400), (100,), 2, {"grid": (1, 1)})
    site.submit("rows", groups(range(400), 20))
    site.until(lambda: "rows" in site.ends)
    site.tell("rows", "pause")
    site.set_pool("grid", False)
    site.submit("columns", [list(range(first, 400, 20)) for first in range(20)])
    site.wait(1_000)
    assert not site.status().pools[0].wanted_slots
    site.command(Limit(yield_after_s=60))
    assert site.status().pools[0].wanted_slots == 1


def test_productions_that_stall_in_turn_leave_room_for_the_next():
    names = [f"p{number}" for number in range(19)]
    site = Site(tidy(19_000, 100), (500,), 4, dict.fromkeys(names, (1, 4)))
    for number, name in enumerate(names):
        files = range(1_000 * number, 1_000 * (number + 1))
        site.submit(name, each(files), seconds=300, pools=[name])
        site.until(lambda name=name: site.fates[name, "committed"] > 12, 20_000)
        site.set_pool(name, False)
        site.wait(3_000)
    assert site.used_bytes < 0.95 * 500 * FILE_BYTES


def test_owners_share_the_slots_though_there_is_no_group():
    site = Site(tidy(400), (2_000,), 2, {"grid": (1, 16)})
    seconds = [150 + 7 * task % 100 for task in range(200)]
    for owner, campaigns, files in (("ann", 7, range(200)), ("bob", 1, range(200, 400))):
        site.join(owner, None)
        for number in range(campaigns):
            site.submit_as(owner, f"{owner}{number}", each(files), seconds=seconds)
    site.wait(2_500)
    site.fates.clear()
    site.wait(1_500)
    assert site.fates["bob0", "committed"] > 0.4 * site.fates.total()


@pytest.mark.parametrize("width", [1, 2])
def test_workerless_requests_leave_the_last_room_beside_a_stalled_production(width):
    site = new_site(production=False, pilots=(1, 100))
    site.submit_as("pat", "reco", each(range(3_000)), 2_000, pools=["pilots"])
    site.until(lambda: site.used_bytes > 0.88 * BUFFER * FILE_BYTES)
    site.set_pool("pilots", False)
    site.wait(500)
    for number in range(20):
        site.submit_as("ann", f"old{number}", [pair(number)[0][:width]], pools=["pilots"])
    site.wait(2_000)
    assert is_served(site, "bob", groups(range(5_000, 5_012), 6), pools=["grid"])
    site.set_pool("pilots", True)
    site.until(lambda: "old19" in site.ends, 20_000)


@pytest.mark.parametrize("width", [1, 2])
def test_a_request_is_served_though_a_slow_flood_that_is_past_its_limit_claims_its_files(width):
    site = new_site(production=False, few=(1, 1))
    site.command(Limit(drives=0))
    for number in range(150):
        files = range(number % 5 * PER_CARTRIDGE + number // 5, 3_000, 30)[:2]
        site.submit_as("ann", f"old{number}", each(files), 500, pools=["few"])
    site.submit_as("ann", "last", each([5_000, 5_001]), 500, pools=["few"])
    site.submit_as("pat", "reco", each(range(3_000)), pools=["grid"])
    site.command(Limit(lift=True))
    scheduler = site.engine.scheduler
    last = scheduler.queues.all[site.catalog.campaign("last").id]
    site.until(lambda: scheduler.recall.is_backed_up(last))
    assert is_served(site, "bob", groups([5_000, 5_001], width), 500, pools=["grid"])


def test_workerless_requests_stop_their_sharers_only_at_the_last_eighth_of_the_buffer():
    site = new_site(production=False, pilots=(1, 1))
    site.set_pool("pilots", False)
    for number in range(80):
        site.submit_as("ann", f"old{number}", each(pair(number)[0]), pools=["pilots"])
    site.wait(1_000)
    served = [
        is_served(site, "bob", each(pair(number)[0]), 200, pools=["grid"])
        for number in reversed(range(80))
    ]
    assert all(served[:30]) and not all(served)
    assert site.used_bytes < 0.92 * BUFFER * FILE_BYTES
