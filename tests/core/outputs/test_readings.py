"""A client's reading of the manifests, in virtual time."""

import pytest

from carousel.core.catalog.records import TaskState
from carousel.core.outputs.delivery.retractions import RetractionWorker
from carousel.errors import Conflict, Unavailable
from carousel.protocol import delivery as m
from carousel.protocol.commands import Destination
from tests.support.deliveries import OWN, URL, Follower, Moving

OTHER = "s3://other"


def redo(site, task=0, name="fix"):
    site.redo("reco", [task], name)
    site.wait(300)


def test_pages_cover_all_and_only_news_needs_the_destination():
    follower = Follower(site := Moving(path=OWN))
    site.dead = {URL}
    with pytest.raises(Unavailable, match="no route"):
        follower.standing()
    site.dead = set()
    assert follower.standing() == site.winners()
    site.dead = {URL}
    assert follower.standing() == site.winners()


def test_the_cursor_runs_through_every_destination_that_the_campaign_has_had():
    site = Moving(path=OWN, drop=True)
    for task, url in enumerate([OTHER, URL, OTHER]):
        site.amend(url=url)
        redo(site, task, f"fix-{task}")
    assert Follower(site).standing() == site.winners()


def test_a_destination_that_is_gone_is_skipped_only_on_purpose():
    site = Moving(path=OWN)
    site.amend(url=OTHER)
    site.wait(300)
    (numbers,) = site.places.pop(URL).manifests.values()
    with pytest.raises(Unavailable, match=f"the cursor {max(numbers)}-.* skips") as refusal:
        (follower := Follower(site)).standing()
    follower.cursor = str(refusal.value).partition("the cursor ")[2].split()[0]
    assert follower.standing() == site.winners()


def test_the_cursor_does_not_pass_a_manifest_that_is_on_its_way_to_another_place():
    follower = Follower(site := Moving(path=OWN))
    redo(site)
    site.holds = lambda it: isinstance(it, m.WriteManifest) and it.url == OTHER and not it.intent
    site.amend("fix", url=OTHER)
    site.wait(3)
    held = site.orders_of("WriteManifest")[-1]
    site.redo("reco", [1], "again")
    site.wait(3)
    follower.standing()
    assert follower.number < held.number < site.orders_of("WriteManifest")[-1].number


@pytest.mark.parametrize("urls", [[OTHER], [OTHER, URL]], ids=len)
def test_a_cursor_that_has_passed_a_forgotten_destination_is_refused(urls):
    follower, saved = Follower(site := Moving(path=OWN, drop=True)), site.back_up()
    for task, url in enumerate(urls):
        site.amend(url=url)
        redo(site, task, f"fix-{task}")
    follower.standing()
    site.restore(saved)
    with pytest.raises(Conflict, match="begin again with 0"):
        follower.standing()


def test_a_redo_that_has_moved_alone_is_still_called_superseded_where_its_campaign_delivers():
    redo(site := Moving(path=OWN))
    site.amend("fix", url=OTHER)
    site.wait(500)
    redo(site, name="fix2")
    assert Follower(site).standing() == site.winners()
    assert site.places[URL].standing() == site.winners()


@pytest.mark.parametrize("change", [{"remove": True}, {"url": OTHER}], ids=str)
def test_that_needs_neither_a_destination_of_that_redo_nor_an_answer_from_one(change):
    site = Moving(path=OWN)
    site.redo("reco", [3, 0, 2])
    site.settle()
    site.dead.add(OTHER)
    site.amend("fix", **change)
    site.restart()
    site.redo("reco", [1, 2, 3], "fix2")
    site.settle()
    fix = site.catalog.campaign("fix")
    stands = set(fix.attempt[fix.state == TaskState.COMMITTED].tolist())
    assert len(stands) == 1 and site.places[URL].standing() == site.winners() | stands
    assert site.status("fix2").ending == "complete"


@pytest.mark.parametrize("name", ["reco", "skim"])
def test_two_outputs_of_a_task_never_stand_at_one_place_though_its_retractor_is_behind(
    monkeypatch, name
):
    site = Moving(path=OWN)
    site.step("skim", "reco", destination=Destination(url=URL, path=OWN))
    site.settle()
    monkeypatch.setattr(RetractionWorker, "advance", lambda _: None)
    for called in ("fix", "fix2"):
        site.redo(name, [0, 2], called)
        site.settle()
        assert site.places[URL].standing() == site.winners()
