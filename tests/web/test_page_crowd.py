"""One campaign is found among thousands, with its group and its failures."""

import pytest
from msgspec.structs import replace
from selenium.webdriver.common.by import By
from selenium.webdriver.support.ui import Select

from carousel.protocol.api import FailureGroup
from carousel.protocol.status import GroupStatus
from tests.support import views
from tests.support.pages import open_page, served, shows, text

__all__ = ["served"]


@pytest.fixture
def crowded(served):
    status = served.status
    status.campaigns = [views.campaign("small", 10), views.campaign("large", 1_000)]
    status.campaigns_matching, status.campaign_counts = 10_000, {"running": 10_000}
    status.groups = [
        GroupStatus(name="reco", share=0.7, campaigns=1, tasks_left=700, drives=6, ready=5),
        GroupStatus(name="ana", share=None, campaigns=9_999, tasks_left=50_000, drives=18, ready=6),
    ]
    return served


def click(browser, label):
    browser.find_element(By.XPATH, f"//button[contains(., '{label}')]").click()


def test_the_tiles_count_the_campaigns_that_are_not_listed_too(browser, crowded):
    open_page(browser, crowded)
    assert "50,700\ntasks of 10,000 open campaigns" in text(browser, "tiles")
    assert "11 tasks ready" in text(browser, "tiles")


def test_a_groups_use_stands_against_its_share(browser, crowded):
    open_page(browser, crowded)
    assert text(browser, "groups").startswith("reco 70% 1\n700 tasks left\n25%, 6 drives")
    gauge, tick = (browser.find_element(By.CSS_SELECTOR, it).rect for it in (".gauge", ".tick"))
    assert (tick["x"] - gauge["x"]) / gauge["width"] == pytest.approx(0.7, abs=0.02)


def test_a_new_choice_begins_at_the_first_page_and_keeps_the_leaders_order(browser, crowded):
    open_page(browser, crowded)
    assert text(browser, "campaigns").startswith("large")
    click(browser, "Next")
    shows(browser, "pager", "201 to 400 of 10,000")
    browser.find_element(By.ID, "search").send_keys("a&b")
    Select(browser.find_element(By.ID, "sort")).select_by_value("oldest")
    Select(browser.find_element(By.ID, "state")).select_by_visible_text("held")
    click(browser, "ana")
    shows(browser, "chosen-group", "ana")
    *_, latest = filter(None, crowded.asked)
    assert latest == {"search": "a&b", "sort": "oldest", "state": "held", "group": "ana"}
    assert text(browser, "campaigns").startswith("small")


def test_a_search_changes_the_list_and_nothing_else(browser, served):
    late, other = views.campaign("late", 1_000, attention="warning"), views.campaign("other", 10)
    served.status.campaigns, served.status.campaign_counts = [late, other], {"running": 2}
    served.found = replace(served.status, campaigns=[other], campaigns_matching=1)
    open_page(browser, served)
    before = [text(browser, it) for it in ("verdict", "tiles", "progress")]
    assert before[0] == "1 campaign to look at"
    browser.find_element(By.ID, "search").send_keys("o")
    shows(browser, "campaigns-note", "1 listed")
    assert text(browser, "campaigns").startswith("other")
    assert [text(browser, it) for it in ("verdict", "tiles", "progress")] == before


def test_a_phone_types_a_search_as_it_is_given(browser, served):
    """Letter case matters in a glob."""
    open_page(browser, served)
    assert browser.find_element(By.ID, "search").get_property("autocapitalize") == "none"


def test_a_campaigns_failures_are_shown_by_cause_with_a_log(browser, served):
    served.status.campaigns = [views.campaign("skim", 1_000, committed=70, failures=30)]
    latest = {"at": views.NOW, "task": "t7", "host": "wn3", "log_tail": "<b>no calibration</b>"}
    served.failures = [FailureGroup(by="cause", key="exit 3", cause="exit 3", count=29, **latest)]
    open_page(browser, served)
    assert not browser.find_element(By.ID, "groups-card").is_displayed()
    click(browser, "30 failed attempts, 30%")
    shows(browser, "failures", "29 times\nLatest: task t7 on wn3")
    assert browser.find_element(By.CSS_SELECTOR, "#failures pre").text == latest["log_tail"]


def failing(served, log_tail):
    served.status.campaigns = [views.campaign("skim", 1_000, failures=1)]
    latest = {"at": views.NOW, "task": "t7", "host": "wn3", "log_tail": log_tail}
    served.failures = [FailureGroup(by="cause", key="exit 3", cause="exit 3", count=1, **latest)]


def test_failures_that_were_asked_for_in_an_outage_come_after_it(browser, served):
    failing(served, "no calibration")
    open_page(browser, served)
    status, served.status = served.status, None
    click(browser, "1 failed attempt")
    shows(browser, "failures", "there is no leader")
    served.status = status
    shows(browser, "failures", "no calibration")


def test_a_long_log_opens_at_its_end_with_no_colour_codes(browser, served):
    failing(served, "a[0m]\n" * 200 + "\x1b[1;31mcorrupt header\x1b(B\x1b[m\x1b[K")
    open_page(browser, served)
    click(browser, "1 failed attempt")
    shows(browser, "failures", "corrupt header")
    log = browser.find_element(By.CSS_SELECTOR, "#failures pre")
    assert log.get_property("textContent") == "a[0m]\n" * 200 + "corrupt header"
    top, seen, whole = map(log.get_property, ("scrollTop", "clientHeight", "scrollHeight"))
    assert top > 0 and top + seen == pytest.approx(whole, abs=1)
