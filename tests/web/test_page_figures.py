"""The live page says what `status` does."""

import re

import pytest
from selenium.webdriver import ActionChains
from selenium.webdriver.common.by import By

from carousel.protocol.alarms import Alarm
from tests.support import views
from tests.support.pages import open_page, served, share, shows, text
from tests.support.scheduler import Site, each, inventory

__all__ = ["served"]


def test_a_late_campaign_does_not_date_the_end_of_one_that_has_no_forecast(browser, served):
    served.status.campaigns = [
        views.campaign("quick", forecast_at=views.NOW + 9, deadline=views.NOW + 8),
        views.campaign("slow", forecast_at=None),
    ]
    open_page(browser, served)
    assert "unknown\n1 deadline at risk" in text(browser, "tiles")


def test_a_backtick_in_a_name_is_shown_and_makes_no_command(browser, served):
    served.status.add_alarms([Alarm("delivery_failing", "reco", "/a`b fails", ("rm 'a`b'", "ls"))])
    open_page(browser, served)
    assert text(browser, "alarms").split("\n")[0] == "/a`b fails. Try rm 'a`b' or ls"
    commands = browser.find_elements(By.CSS_SELECTOR, "#alarms code")
    assert [command.text for command in commands] == ["rm 'a`b'", "ls"]


def test_a_redo_is_not_counted_as_a_further_open_campaign(browser, served):
    served.status.campaigns = [views.campaign("reco"), views.campaign("fix", redoes="reco")]
    open_page(browser, served)
    assert "in 1 open campaign" in text(browser, "tiles")
    assert text(browser, "campaigns-note") == "1 open, 0 ended"


def test_the_ninth_campaigns_commits_differ_in_colour_from_what_it_gave_up(browser, served):
    served.status = views.status(campaigns=9)
    served.status.campaigns[-1].abandoned = 1_000
    open_page(browser, served)
    parts = browser.find_elements(By.CSS_SELECTOR, "#campaigns tr:last-child .bar > *")
    colours = [part.value_of_css_property("background-color") for part in parts]
    assert len(set(colours)) == len(colours) > 2


def test_a_long_name_in_the_note_on_the_finish_fits_a_phone(browser, served):
    unknown = f"the end of {'x' * 64} is not known"
    served.status.campaigns = [views.campaign("merge", forecast_at=None, no_forecast=unknown)]
    phone = {"width": 390, "height": 844, "deviceScaleFactor": 1, "mobile": True}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", phone)
    try:
        open_page(browser, served)
        cell = browser.find_element(By.CSS_SELECTOR, "#campaigns td:nth-child(6)")
        assert cell.get_property("scrollWidth") <= cell.get_property("clientWidth")
    finally:
        browser.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})


def test_a_token_too_long_for_a_header_is_refused_and_the_form_stays(browser, served):
    browser.get(f"{served.url}#token={'x' * 9_000}")
    shows(browser, "trouble", ".")
    assert "not this cluster's token" in text(browser, "trouble")
    assert browser.find_element(By.ID, "token").is_displayed()


def tip_at(browser, chart, fraction):
    canvas = browser.find_element(By.CSS_SELECTOR, f"#{chart} canvas")
    browser.execute_script("arguments[0].scrollIntoView({block: 'center'})", canvas)
    across = round(canvas.size["width"] * (fraction - 0.5))
    ActionChains(browser).move_to_element_with_offset(canvas, across, 0).perform()
    return text(browser, "tip")


def test_a_step_that_is_still_forming_has_no_percentage(browser, served):
    served.status.campaigns = [views.campaign("merge", 10, committed=10, forming=True)]
    served.history = views.history(served.status.campaigns)
    for sample in served.history:
        sample.tasks = {}
    open_page(browser, served)
    assert not browser.find_elements(By.CSS_SELECTOR, "#campaigns .bar > *")
    assert "%" not in text(browser, "tiles") + tip_at(browser, "progress", 0.9)


def test_the_past_of_the_progress_chart_outlives_a_change_in_the_count_of_tasks(browser, served):
    served.status.campaigns = [views.campaign("merge", 12)]
    for sample in served.history:
        sample.committed, sample.tasks = {"merge": 44}, {"merge": 120}
    open_page(browser, served)
    assert "merge: 36.6%" in tip_at(browser, "progress", 0.6)


def test_nothing_is_drawn_for_a_time_with_no_leader(browser, served):
    del served.history[100:500]
    for sample in served.history:
        sample.slots_busy = 15_000
    open_page(browser, served)
    whole = share(browser, "#slots canvas", "good")
    served.history[100].leaderless_s = served.history[100].at - served.history[99].at - 5
    browser.refresh()
    shows(browser, "tiles", "Committed")
    assert share(browser, "#slots canvas", "good") < 0.6 * whole
    assert tip_at(browser, "slots", 0.6) == "no leader"


def test_the_tiles_agree_with_status_and_outlive_a_leader(browser, served):
    buffer, last = served.status.buffer, served.history[-1]
    buffer.staged_bytes, buffer.arriving_bytes = 5 * views.TB, 2 * views.TB
    served.status.tape.mounts, last.mounts, last.read_bytes = 0, 4, 8 * views.TB
    open_page(browser, served)
    assert "Buffer\n5 TB\n" in (tiles := text(browser, "tiles")) and "2 TB more on the way" in tiles
    assert "Each mount\n2 TB\n4 mounts" in tiles


def test_the_latest_to_end_are_listed_and_the_rest_are_counted(browser, served):
    served.status.campaigns = [
        views.campaign(f"c{n}", state="done", finished_at=views.NOW - n) for n in range(90)
    ]
    open_page(browser, served)
    names = browser.find_elements(By.CSS_SELECTOR, "#campaigns td:first-child b")
    assert [name.get_property("textContent") for name in names] == [f"c{n}" for n in range(50)]
    assert "the 40 that ended first are not listed" in text(browser, "campaigns-note")


def test_a_slow_tape_fills_its_chart_and_no_state_of_a_drive_is_cut_off(browser, served):
    for sample in served.history:
        sample.read_bytes //= 100
    served.status.tape.drives[0].state = "unmounting"
    open_page(browser, served)
    ceiling = browser.execute_script(
        "const real = roundStep; let least; roundStep = (x) => real((least = x));"
        "throughputChart(byId('throughput'), {from: 0, to: 1, clock: WALL_CLOCK}, view.history,"
        "{fullSpeed: 7e9}); return 5 * least"
    )
    assert 68e6 < ceiling < 2 * 68e6
    state = browser.find_element(By.XPATH, "//*[@id='drives']//span[text()='unmounting']")
    assert state.get_property("scrollWidth") <= state.get_property("clientWidth")


def luminance(rgb):
    linear = [c / 12.92 if c <= 0.04045 else ((c + 0.055) / 1.055) ** 2.4 for c in rgb]
    return 0.05 + sum(w * c for w, c in zip((0.2126, 0.7152, 0.0722), linear, strict=True))


@pytest.mark.parametrize("tone", ["good", "warn", "bad", "quiet"])
def test_a_pill_can_be_read(browser, served, tone):
    open_page(browser, served)
    codes = [browser.execute_script("return ink(arguments[0])", name) for name in (tone, "page")]
    ink, page = ([byte / 255 for byte in bytes.fromhex(code[1:])] for code in codes)
    tint = [0.13 * one + 0.87 * other for one, other in zip(ink, page, strict=True)]
    assert luminance(tint) / luminance(ink) >= 4.5


def test_drives_stand_under_their_libraries_and_one_that_is_down_says_why(browser, served):
    site = Site(inventory([0] * 30 + ["east:T0"] * 30), others={"east": {}, "west": {}})
    site.submit("all", each(range(60)))
    site.nodes.tapes[2].kill(site.now)
    site.wait(100)
    served.status.tape = site.status().tape
    open_page(browser, served)
    main, east, west = re.split("^(?:east|west) ", text(browser, "drives"), flags=re.MULTILINE)
    assert "\nT0" in main and "east:T0" in east and "not connected" in west
