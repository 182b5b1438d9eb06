"""What a browser shows of real coordinators."""

import shutil
import time

import pytest
from msgspec.structs import replace
from selenium.webdriver.common.by import By

from carousel.client import AsyncClient, Client
from carousel.common.waits import in_thread
from carousel.config import Grant, Login
from carousel.net import security
from carousel.protocol import commands as c
from carousel.site import init
from tests.support import issuers
from tests.support.clusters import Shell, write_files
from tests.support.pages import shows, text
from tests.support.requests import campaign, small
from tests.support.sites import eventually

needs_etcd = pytest.mark.skipif(not shutil.which("etcd"), reason="needs etcd")
EVERY_FILE = {"files": ["*"]}


@pytest.fixture
def carousel(tmp_path):
    """Twelve files, and four slots."""
    shell = Shell(tmp_path)
    write_files(tmp_path / "raw", 12, 100)
    shell.init("--archive", "raw", "--cap", "10MB", "--coordinators", 1, "--slots", 4)
    with shell.cluster():
        shell("inventory", "scan", "raw")
        yield shell


def cells(browser, table, column):
    found = browser.find_elements(By.CSS_SELECTOR, f"#{table} td:nth-child({column})")
    return [cell.get_property("innerText") for cell in found]


def test_failures_show_the_held_tasks_and_not_one_that_has_committed(browser, carousel, tmp_path):
    script = f"""
    case $CAROUSEL_TASK in
      0|1) echo corrupt header; exit 1;;
      2|3) [ -e {tmp_path}/go ] || sleep 1000
           if mkdir {tmp_path}/$CAROUSEL_TASK; then echo a hiccup; exit $((CAROUSEL_TASK - 1)); fi;;
    esac
    echo done > $CAROUSEL_OUTPUT/out
    """
    keys = {"retries": 1, "may_fail": ["mkdir:1"]}
    carousel("submit", carousel.campaign("reco", ["sh", "-c", script], EVERY_FILE, **keys))
    carousel("abandon", "reco", 2, 3, "--yes")
    carousel("wait", "reco", status=3)
    (tmp_path / "go").touch()
    carousel("retry", "reco", 2, 3)
    carousel("wait", "reco", status=3)
    browser.get(carousel.json("page")["url"])
    shows(browser, "campaigns", "failed attempts")
    click(browser, "failed attempts")
    shows(browser, "failures", "By cause")
    held, passing, *_ = (it.text for it in browser.find_elements(By.CSS_SELECTOR, "dialog .unit"))
    assert "2 held tasks: 0, 1" in held
    for first, second in ((held, passing), carousel("failures", "reco").split("\n\n")[1:3]):
        assert "2 held tasks" in first and "corrupt header" in first and "committed" not in first
        assert "task 3" in second and "it has committed since" in second


def test_a_group_counts_its_busy_slots_and_a_campaign_that_delivers(browser, carousel, tmp_path):
    carousel("group", "set", "ana")
    (tmp_path / "out").mkdir()
    (tmp_path / "out/0").write_text("in the way")
    place = {"url": str(tmp_path / "out"), "path": "{task}/{file}"}
    first = carousel.campaign(
        "sent",
        ["sh", "-c", "echo > $CAROUSEL_OUTPUT/out"],
        {"files": ["*0.dat"]},
        group="ana",
        destination=place,
    )
    script = f"mkdir {tmp_path}/first || sleep 1000; echo > $CAROUSEL_OUTPUT/out"
    second = carousel.campaign("slow", ["sh", "-c", script], EVERY_FILE, group="ana")
    with Client(carousel.site) as client:
        carousel("submit", first)
        eventually(lambda: client.campaign("sent").committed == 2)
        carousel("submit", second)
        eventually(lambda: client.campaign("slow").committed == 1)
        eventually(lambda: client.status().groups[0].attempts > 4)
    browser.get(carousel.json("page")["url"])
    shows(browser, "tiles", "Busy slots\n4\nof 4")
    assert text(browser, "campaigns-note") == "2 open, 0 ended"
    assert cells(browser, "groups", 3) == ["2\n11 tasks left"]
    assert cells(browser, "groups", 5) == ["100%, 4 slots"]


async def test_late_and_paused_campaigns_come_before_a_page_of_queued_ones(browser, tmp_path):
    async with small(tmp_path) as (rig, client):
        await client.command(c.SetGroup(name="students", campaigns=2))
        making = "token", "create", "ann", "--role", "owner", "--group", "students", "--to", "ann"
        await in_thread(lambda: Shell(tmp_path)(*making))
        async with AsyncClient(tmp_path / "ann") as ann:
            for number in range(205):
                await ann.submit(campaign(tmp_path, f"pick{number}", 3))
        await client.submit(campaign(tmp_path, "Rests", 2))
        await client.command(c.ChangeCampaign(campaign="Rests", verb="pause"))
        spec, tasks = campaign(tmp_path, "late", 1)
        await client.submit((replace(spec, deadline=time.time() + 3_600, estimate_s=10_000), tasks))

        def look():
            url = rig.site.url(rig.site.coordinator("c1"))
            browser.get(f"{url}/#token={security.token(rig.site, 'viewer')}")
            shows(browser, "tiles", "1 deadline at risk")
            shows(browser, "verdict", "2 campaigns to look at")
            assert cells(browser, "campaigns tr:nth-child(-n+2)", 1) == ["late", "Rests"]
            browser.find_element(By.ID, "search").send_keys("rEST")
            shows(browser, "campaigns-note", "; 1 listed")

        await in_thread(look)


@pytest.fixture
def three(tmp_path):
    """Yields the shell, the cluster, the leader's name, and a follower's page."""
    shell = Shell(tmp_path)
    shell.init("--coordinators", 3, "--slots", 1)
    with shell.cluster() as local:
        roles = {it["name"]: it["role"] for it in shell.json("status")["coordinators"]}
        leader, follower, _ = sorted(roles, key=lambda name: roles[name] != "leader")
        yield shell, local, leader, shell.site.url(shell.site.coordinator(follower))


@needs_etcd
def test_a_followers_page_calls_a_wrong_personal_token_wrong(browser, three):
    browser.get(three[-1])
    browser.find_element(By.ID, "token").send_keys(f"{security.PERSONAL_PREFIX}0123\n")
    shows(browser, "trouble", "not this cluster's token")
    assert browser.find_element(By.ID, "sign-in").is_displayed()


@needs_etcd
def test_no_request_of_the_page_has_to_time_out_when_the_leader_hangs(browser, three):
    shell, local, leader, url = three
    browser.get(f"{url}/#token={security.token(shell.site, 'viewer')}")
    shows(browser, "coordinators", "leader")
    browser.execute_script("AbortSignal.timeout = () => undefined")
    local.pause(leader)
    try:
        browser.execute_script("poll()")
        shows(browser, "alarms", f"coordinator {leader} is")
    finally:
        local.resume(leader)


def click(browser, label):
    browser.find_element(By.XPATH, f"//button[contains(., '{label}')]").click()


def test_a_stop_shows_who_and_why_and_its_undoing_is_not_advised(browser, carousel):
    carousel("token", "create", "olga", "--role", "operator", "--to", "olga")
    carousel("submit", carousel.campaign("reco", ["sleep", "1000"], EVERY_FILE))
    carousel("pause", "reco", "--reason", "disk <b>swap", "-c", "olga")
    carousel("drain", "w1", "--reason", "new kernel")
    browser.get(carousel.json("page")["url"])
    shows(browser, "campaigns", "olga paused reco at")
    row = text(browser, "campaigns")
    assert "disk <b>swap" in row and "carousel resume" not in row and "owner" not in row
    assert "operator drained the workers on w1 on" in text(browser, "stops")
    assert "new kernel" in text(browser, "stops")
    assert "every open campaign is paused" in text(browser, "tiles")
    click(browser, "reco")
    shows(browser, "details", "asked by olga: disk <b>swap")
    assert "sleep 1000" in text(browser, "details")
    carousel("cancel", "reco", "--yes")
    shows(browser, "details", "operator cancelled reco")


def test_a_search_leads_to_a_file(browser, carousel):
    carousel("submit", carousel.campaign("reco", ["cp", "{input}", "{output}/out"], EVERY_FILE))
    carousel("wait", "reco")
    browser.get(carousel.json("page")["url"])
    shows(browser, "campaigns", "reco")
    browser.find_element(By.ID, "search").send_keys("/f003.dat")
    shows(browser, "campaigns", "Look for the file /f003.dat")
    click(browser, "Look for the file")
    shows(browser, "details", "task 3 of reco: committed; its output is on s")
    browser.find_element(By.ID, "details-close").click()
    browser.find_element(By.ID, "search").send_keys("x\n")
    shows(browser, "details", "no file named '/f003.datx'")


@pytest.mark.parametrize("keys", [{"retries": 0}, {"temporary_exit_codes": [75]}])
def test_failures_lead_with_unfinished_tasks_and_follow_a_retry(browser, carousel, tmp_path, keys):
    script = f"""
    if [ $CAROUSEL_TASK -lt 3 ] && [ ! -e {tmp_path}/mended ]; then echo no database; exit 75; fi
    echo done > $CAROUSEL_OUTPUT/out
    """
    carousel("submit", carousel.campaign("reco", ["sh", "-c", script], EVERY_FILE, **keys))
    if "retries" in keys:
        carousel("wait", "reco", status=3)
        carousel("pause", "reco")
        carousel("defer", "reco", "--yes")
    eventually(lambda: "latest of 3 unfinished tasks" in carousel("failures", "reco"))
    browser.get(carousel.json("page")["url"])
    shows(browser, "campaigns", "failed attempts")
    click(browser, "failed attempts")
    shows(browser, "failures", "3 unfinished tasks: 0, 1, 2")
    assert "no database" in text(browser, "failures") and "(/f00" in text(browser, "failures")
    (tmp_path / "mended").touch()
    carousel("resume", "reco")
    shows(browser, "failures", "it has committed since")
    assert "unfinished" not in text(browser, "failures")


@issuers.needs_issuer
def test_the_page_signs_a_person_in_at_the_issuer(browser, carousel):
    with issuers.running() as issuer:
        issuer.add("u1", "ann", "/helix")
        table = Login(issuer=issuer.url, client_id="page", groups={"/helix": Grant(role="reader")})
        site = init.save(carousel.site.folder, replace(carousel.site.cluster, login=table))
        issuers.give_secret(site)
        browser.get(url := site.url(site.coordinator("c1")))
        browser.find_element(By.PARTIAL_LINK_TEXT, "Sign in with your site's account").click()
        browser.find_element(By.NAME, "sub").send_keys("u1\n")
        eventually(lambda: browser.current_url == f"{url}/")
        shows(browser, "tiles", "Busy slots")
    assert [it["name"] for it in carousel.json("token", "list")] == ["ann"]
