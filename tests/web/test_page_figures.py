"""The live page says what `status` does."""

from selenium.webdriver.common.by import By

from carousel.protocol.alarms import Alarm
from tests.support import views
from tests.support.pages import open_page, served, shows, text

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
    assert text(browser, "alarms") == "/a`b fails. Try rm 'a`b' or ls"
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
    assert "not this cluster's viewer token" in text(browser, "trouble")
    assert browser.find_element(By.ID, "token").is_displayed()
