"""The page and the report, in a real browser."""

import time

import pytest
from selenium.webdriver import ActionChains
from selenium.webdriver.common.by import By

from carousel.errors import BadInput
from carousel.protocol.alarms import Alarm
from carousel.protocol.status import Why
from carousel.web import report
from tests.support import pages, views
from tests.support.browser import REDRAW_MS
from tests.support.pages import open_page, share, shows, text

served = pages.served

MARKUP = '</script><img src=x onerror="document.title=1"><b>$x'


def test_the_page_asks_for_the_token_and_forgets_it(browser, served):
    browser.get(served.url)
    browser.find_element(By.ID, "token").send_keys("wrong\n")
    shows(browser, "trouble", "not this cluster's token")
    assert text(browser, "main") == ""
    browser.find_element(By.ID, "token").send_keys(f"{served.token}\n")
    shows(browser, "campaigns", "reco")
    browser.find_element(By.ID, "sign-out").click()
    browser.refresh()
    shows(browser, "sign-in", "Sign in")
    assert text(browser, "main") == ""


def test_helix_in_full_is_drawn_from_the_coordinator_alone(browser, served):
    served.status = views.status(campaigns=100)
    served.history = views.history(served.status.campaigns)
    open_page(browser, served)
    assert browser.current_url == served.url
    assert len(browser.find_elements(By.CSS_SELECTOR, "#campaigns tr")) == 100
    assert len(browser.find_elements(By.CSS_SELECTOR, "#drives .unit")) == 24
    assert text(browser, "ring-legend").split("\n") == [
        "to read: 4,176",
        "in a drive: 24",
        "has files on disk: 30",
        "nothing to read: 1,770",
    ]
    waiting, swept = share(browser, "#ring", "waiting"), share(browser, "#ring", "swept")
    assert waiting / (waiting + swept) == pytest.approx(0.7, abs=0.03)
    # 28 PB, less the 20 TB on disk, in 50 days.
    assert "reco needs 6.48 GB/s" in text(browser, "throughput-note")
    assert "3 days to spare" in text(browser, "campaigns")
    fetched = browser.execute_script("return performance.getEntriesByType('resource')")
    assert all(entry["name"].startswith(served.url) for entry in fetched)
    print(f"a redraw took {browser.execute_script(REDRAW_MS):.0f} ms")


def test_shared_files_do_not_lift_the_buffer_above_the_disk_in_use(browser, served):
    for sample in served.history:
        sample.buffer_bytes = views.CAP_BYTES
        sample.buffer_by_campaign = dict.fromkeys(["reco", "skim-1"], views.CAP_BYTES)
    open_page(browser, served)
    canvas = browser.find_element(By.CSS_SELECTOR, "#buffer canvas")
    ActionChains(browser).move_to_element(canvas).perform()
    shows(browser, "tip", "reco: 200 TB\nskim-1: 200 TB")


def test_pointing_at_a_cartridge_names_it(browser, served):
    served.cartridges = views.cartridge_map(4)
    open_page(browser, served)
    ring = browser.find_element(By.ID, "ring")
    reach = round(ring.size["width"] * 0.27)
    ActionChains(browser).move_to_element_with_offset(ring, -reach, reach).perform()
    shows(browser, "tip", "HX0002")


def test_users_text_stays_text(browser, served):
    status = served.status
    why = Why(limit="held", message=MARKUP, commands=[MARKUP])
    status.campaigns.append(views.campaign("constructor", why=why))
    status.alarms = [MARKUP]
    status.tape.drives[0].cartridge = status.pools[0].name = status.storage[0].name = MARKUP
    open_page(browser, served)
    for part in ("campaigns", "alarms", "drives", "pools", "storage"):
        assert MARKUP in text(browser, part)
    assert browser.find_elements(By.TAG_NAME, "img") == []
    assert "NaN" not in text(browser, "main")


def test_old_figures_are_marked_until_a_leader_is_back(browser, served):
    open_page(browser, served)
    status, served.status = served.status, None
    shows(browser, "trouble", "there is no leader")
    assert text(browser, "verdict") == "out of date"
    status.alarms, status.campaigns[0].forecast_at = ["s1 is away"], views.NOW + 60 * views.DAY_S
    served.status = status
    shows(browser, "alarms", "s1 is away")
    assert "10 days late" in text(browser, "campaigns")
    assert text(browser, "trouble") == ""


def test_a_new_cluster_has_a_page_too(browser, served):
    status = served.status
    status.campaigns, status.tape.drives, status.pools, status.tape.mounts = [], [], [], 0
    served.cartridges, served.history = views.cartridge_map(0), []
    open_page(browser, served)
    assert "carousel submit" in text(browser, "campaigns")
    assert not {"NaN", "undefined", "Infinity"} & set(text(browser, "main").split())


def simulated(mounts):
    campaigns = views.status().campaigns
    return report.Run(
        title=MARKUP,
        end_s=20 * views.DAY_S,
        cap_bytes=views.CAP_BYTES,
        drives=2,
        drive_bytes_per_s=3.5e9,
        tasks={campaign.name: campaign.tasks for campaign in campaigns},
        samples=views.history(campaigns, start=0),
        mounts=mounts,
        drive_time={"reading": 75.0, "idle": 25.0},
        facts={"Finished": "20 days"},
        finished_s={"reco": 20 * views.DAY_S, "skim-1": None},
    )


def test_the_report_is_one_small_file_however_many_mounts(browser, tmp_path):
    thrash = [(1, "T", 8.64 * n, 8.64 * n + 8) for n in range(100_000)]
    path = tmp_path / "new" / "report.html"
    report.write(path, simulated([(0, MARKUP, 0, 20 * views.DAY_S), *thrash]))
    assert path.stat().st_size < 400_000
    browser.get(path.as_uri())
    assert text(browser, "title") == MARKUP
    assert "reading 75.0%" in text(browser, "drive-time")
    assert "reco 20,000,000 6,000,000 80 TB 20 days" in text(browser, "campaigns")
    whole, half = (share(browser, "#timeline canvas", colour) for colour in ("tape", "window"))
    assert half / whole == pytest.approx(0.5, abs=0.1)
    assert share(browser, "#buffer canvas", "c0") > 0.03
    assert browser.execute_script("return performance.getEntriesByType('resource')") == []


def test_a_report_that_cannot_be_written_is_refused(tmp_path):
    (tmp_path / "file").touch()
    with pytest.raises(BadInput, match="cannot write the report"):
        report.write(tmp_path / "file" / "report.html", simulated([]))


def troubled(status):
    """Of 100 campaigns, the smallest holds up the next smallest."""
    victim, culprit = status.campaigns[-2:]
    victim.why = Why(limit="campaign", message="it waits", blockers=[culprit.name])
    culprit.why = Why(limit="slots", message="no worker", commands=["carousel worker"])
    victim.stalled_s = culprit.stalled_s = 600
    status.add_alarms([Alarm("campaign_stalled", f"skim-{n}", "stalled") for n in (98, 99)])


def test_the_campaign_in_trouble_comes_first_and_fits_on_a_phone(browser, served):
    served.status = views.status(campaigns=100)
    troubled(served.status)
    phone = {"width": 390, "height": 844, "deviceScaleFactor": 1, "mobile": True}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", phone)
    try:
        open_page(browser, served)
        rows = browser.find_elements(By.CSS_SELECTOR, "#campaigns tr")
        assert [row.text.split()[0] for row in rows[:3]] == ["skim-99", "skim-98", "reco"]
        # Selenium's `rect` restyles a hidden cell, which the page's next redraw then replaces.
        boxes = "return [...arguments[0].cells].map((cell) => cell.getBoundingClientRect())"
        for box in browser.execute_script(boxes, rows[0]):
            assert box["right"] <= 390 and box["top"] < 844
        assert browser.execute_script("return document.documentElement.scrollWidth") <= 390
    finally:
        browser.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})


def test_the_verdict_is_good_only_when_work_can_be_done_and_the_figures_are_fresh(browser, served):
    served.status.pools[0].workers = 0
    open_page(browser, served)
    assert text(browser, "verdict") == "no workers"
    served.status = None
    shows(browser, "trouble", "there is no leader")
    after_resize = "dispatchEvent(new Event('resize')); return byId('verdict').innerText"
    assert browser.execute_script(after_resize) == "out of date"


def test_the_committed_tile_leaves_out_what_was_cancelled_and_counts_a_redo_once(browser, served):
    served.status.campaigns = [
        views.campaign("reco", 100, state="done", committed=96, finished_at=views.NOW),
        views.campaign("fix", 50, state="done", committed=50, redoes="reco"),
        views.campaign("wrong", 100, state="cancelled", committed=1),
    ]
    open_page(browser, served)
    assert "96%\nof 100 tasks in 1 finished campaign" in text(browser, "tiles")


def test_a_cancelled_campaign_has_an_end_and_no_held_task(browser, served):
    facts = {"held": 15, "finished_at": views.NOW - 60, "deadline": views.NOW + views.DAY_S}
    served.status.campaigns = [views.campaign("wrong", 100, state="cancelled", **facts)]
    open_page(browser, served)
    cells = [cell.text for cell in browser.find_elements(By.CSS_SELECTOR, "#campaigns td")]
    assert "held" not in cells[2]
    assert cells[5] == time.strftime("%H:%M:%S", time.gmtime(views.NOW - 60))


def test_a_pool_that_wants_more_slots_can_be_read_within_its_card(browser, served):
    served.status.pools[0].wanted_slots = 1_000_000
    laptop = {"width": 1280, "height": 800, "deviceScaleFactor": 1, "mobile": False}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", laptop)
    try:
        open_page(browser, served)
        assert "wants 1,000,000 slots" in text(browser, "pools")
        for part in browser.find_elements(By.CSS_SELECTOR, "#pools, #pools .pair > *"):
            assert part.get_property("scrollWidth") <= part.get_property("clientWidth")
    finally:
        browser.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})


def test_the_form_asks_for_a_persons_own_token_too(browser, served):
    browser.get(served.url)
    browser.execute_script("signOut()")
    assert "your own token" in text(browser, "sign-in")


def test_old_figures_are_dimmed_while_an_answer_is_awaited(browser, served):
    open_page(browser, served)
    browser.execute_script("fetch = () => new Promise(() => {})")
    shows(browser, "verdict", "out of date")
    assert browser.find_element(By.ID, "main").value_of_css_property("opacity") == "0.5"


def test_the_most_severe_alarm_comes_first_with_its_risk_and_cure(browser, served):
    mild = [Alarm("outputs_spared", f"c{n}", "give `carousel resume`") for n in range(3)]
    served.status.add_alarms([*mild, Alarm("outputs_stranded", "reco", "two are away", host="d2")])
    open_page(browser, served)
    browser.find_element(By.CSS_SELECTOR, "#alarms summary").click()
    browser.execute_script("draw()")
    first = browser.find_element(By.CSS_SELECTOR, "#alarms .banner").text
    assert first.startswith("two are away\ncritical: act now; on d2\nAt risk\nThose outputs")
    assert "`" not in text(browser, "alarms")
    served.status = None
    shows(browser, "trouble", "See that most coordinators and storage nodes run")
    assert browser.find_elements(By.CSS_SELECTOR, "#trouble a") == []
