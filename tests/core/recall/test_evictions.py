"""`keep_for = "started"`: a campaign lets the files of requests go, until its tasks need them."""

import pytest

from carousel.protocol.commands import Amend, Limit, SettingsChange
from tests.support.productions import Works
from tests.support.scheduler import Site, each, groups, tidy

FILES, ASKED = 400, range(200, 320)
POOLS = {"grid": (3, 4), "slow": (1, 1)}
LISTS = pytest.mark.parametrize(
    "tasks", [each(range(FILES)), groups(range(FILES), 2)], ids=["1", "2"]
)


def beside_a_stalled_production(tasks, **spec):
    """Twelve requests, one after another, read twice the cap of the production's files."""
    site = Site(tidy(FILES), pools=POOLS)
    site.set_pool("slow", up=False)
    site.submit("production", tasks, pools=["slow"], **spec)
    site.wait(600)
    return site


def ask(site, files=10):
    """Return the first request that is not served within two hours, if any."""
    for first in ASKED[::files]:
        site.submit(name := f"request{first}", each(range(first, first + files)), pools=["grid"])
        site.wait(7_200)
        if site.catalog.campaign(name).unfinished:
            return name
    return None


@LISTS
def test_without_the_choice_nothing_is_read_twice_and_why_offers_the_choice(tasks):
    site = beside_a_stalled_production(tasks)
    waiting = ask(site)
    assert "carousel amend production --keep-for started" in site.status(waiting).why.commands
    site.set_pool("slow", up=True)
    site.finish()
    assert set(site.reads.values()) == {1}


@LISTS
def test_with_the_choice_every_request_is_served_and_only_their_files_are_read_again(tasks):
    site = beside_a_stalled_production(tasks, keep_for="started")
    assert ask(site) is None
    site.set_pool("slow", up=True)
    site.finish()
    again = {file for file, count in site.reads.items() if count > 1}
    assert again
    assert again <= set(ASKED)
    assert max(site.reads.values()) == 2


@pytest.mark.parametrize(
    "choice",
    [
        Amend(campaign="production", settings=SettingsChange(keep_for="started")),
        Limit(keep_for="started"),
    ],
    ids=["owner", "operator"],
)
def test_a_later_choice_frees_a_waiting_request(choice):
    site = beside_a_stalled_production(each(range(FILES)))
    waiting = ask(site)
    site.command(choice)
    site.until(lambda: not site.catalog.campaign(waiting).unfinished, within_s=1_800)


@LISTS
def test_a_new_leader_evicts_what_was_read_for_requests_and_nothing_else(tasks):
    site = beside_a_stalled_production(tasks)
    waiting = ask(site)
    site.fail_over()
    site.command(Amend(campaign="production", settings=SettingsChange(keep_for="started")))
    site.wait(7_200)
    assert not site.catalog.campaign(waiting).unfinished
    first = int(waiting.removeprefix("request"))
    assert not site.engine.scheduler.buffer.servable[ASKED[0] : first].any()
    site.set_pool("slow", up=True)
    site.finish()
    assert all(ASKED[0] <= file < first + 10 for file, count in site.reads.items() if count > 1)


def test_a_choice_after_a_failover_frees_a_request_in_a_small_buffer():
    site = Site(tidy(FILES), shares=(32,), pools=POOLS)
    site.submit("production", groups(range(FILES), 3), pools=["slow"], seconds=10**6)
    site.wait(600)
    waiting = ask(site, 4)
    site.fail_over()
    site.command(Amend(campaign="production", settings=SettingsChange(keep_for="started")))
    site.until(lambda: not site.catalog.campaign(waiting).unfinished, within_s=7_200)


def test_the_operators_choice_outlives_the_leader():
    site = beside_a_stalled_production(each(range(FILES)))
    site.command(Limit(keep_for="started"))
    site.fail_over()
    assert ask(site) is None


def test_a_file_stays_for_a_second_reader_that_has_not_chosen():
    site = beside_a_stalled_production(each(range(FILES)), keep_for="started")
    site.submit("keeper", each([*range(100), *ASKED[::10]]), pools=["slow"])
    site.wait(600)
    ask(site)
    site.set_pool("slow", up=True)
    site.finish()
    assert max(site.reads.values()) == 2
    assert {site.reads[file] for file in ASKED[::10]} == {1}


def test_a_step_with_the_raw_files_lets_them_go_with_its_parent():
    site = Works(table=tidy(1_000, 1_000), shares=(70, 70, 60))
    pairs = groups(range(1_000), 2)
    site.head("production", pairs, seconds=10**6, max_running=1, keep_for="started")
    site.step("check", "production", {"with_raw": True}, keep_for="started")
    site.wait(600)
    for first in range(980, 740, -20):
        site.head(name := f"request{first}", each(range(first, first + 20)))
        site.wait(3_000)
        assert not site.catalog.campaign(name).unfinished
        assert site.engine.scheduler.buffer.servable.sum() < 100  # of the 200 that fit
