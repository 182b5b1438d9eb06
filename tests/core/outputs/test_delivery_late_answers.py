"""What the leader orders when it hears of a write that it had not waited for."""

from dataclasses import replace

import pytest

from carousel.protocol import commands as c
from tests.support.productions import Works
from tests.support.step_scenes import URL, Delivering


@pytest.mark.parametrize("replacing", [True, False])
def test_an_answer_to_an_overdue_order_has_the_replaced_files_removed_again(replacing):
    site = Delivering(replacing)
    site.mend()
    site.answer(*site.late[0])
    site.wait(500)
    old = site.ledger[0, 0].attempt
    assert [[it.attempt for it in p.superseded] for p in site.removals] == [[old]] * replacing
    assert all(parcel.version.files for parcel in site.removals)  # which are to stay


def test_an_output_that_stands_is_left_alone():
    site = Delivering()
    site.report()
    site.wait(500)
    assert not site.removals


def test_what_was_under_way_at_the_report_does_not_count_as_the_removal():
    site = Delivering()
    site.holds = lambda order: True
    site.mend()
    for removals in (0, 1):
        site.report()
        assert len(site.removals) == removals
        site.answer(*site.late[-1])
        site.wait(20)
        assert len(site.removals) == removals + 1


def test_an_overdue_order_is_stopped_once_a_redo_overtakes_it():
    site = Delivering()
    site.wait(500)
    assert not site.lapsed
    site.mend()
    assert site.lapsed == [site.late[0][1].token]


def amend(site, **change):
    site.command(c.Amend(campaign="reco", destination=c.DestinationChange(**change)))
    site.wait(20)


@pytest.mark.parametrize("during", [False, True], ids=["before-the-report", "during-the-removal"])
def test_with_another_path_a_late_write_is_removed_but_not_the_new_files_under_the_old_one(during):
    site = Delivering()
    site.mend()
    if during:
        site.holds = lambda order: True
        site.report()
        site.holds, site.removals = lambda order: False, []
    amend(site, path="{task}/{file}")
    if during:
        site.answer(*site.late[-1])  # which no longer counts
    else:
        site.report()
    site.wait(500)
    (parcel,) = site.removals
    paths = ["{campaign}/{task}/{file}", "{task}/{file}"]
    assert [version.template for version in parcel.superseded] == paths
    assert [(it.template, it.files) for it in parcel.kept] == [
        (path, parcel.version.files) for path in paths
    ]
    assert site.status("fix").state == "done"


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bugs/woken-upload-revives-superseded-file.md",
)
def test_a_late_write_is_removed_from_a_place_that_the_campaign_has_left():
    site = Delivering()
    site.mend()
    amend(site, url="s3://other")
    site.report()
    site.wait(500)
    assert URL in site.cleared


class Dissolving(Delivering):
    """A step with one task, which a redo of its parent dissolves."""

    def __init__(self, replacing):
        self.late, self.removals, self.holds = [], [], lambda order: False
        self.cleared, self.lapsed, self.orders = set(), [], []
        Works.__init__(self, 1)
        self._pass_on, self._outbox._send = self._outbox._send, self._send
        self.head("reco")
        self.step("skim", "reco", destination=c.Destination(url=URL, replace_superseded=replacing))
        self.settle()
        self.late = [next(sent for sent in self.orders if sent[1].parcels)]
        self.makes["reco"] = lambda _: ["east", "west"]
        self.redo("reco", [0])
        self.settle()

    def answer(self, peer, order):
        self.orders.append((peer, order))
        super().answer(peer, order)

    def _look_up(self, lookup):
        Works._look_up(self, lookup)
        for commit in (it for it in self._jobs[-1][-1] if it.task in lookup.leaving):
            commit.superseded = [replace(commit, superseded=[])]
            commit.files, commit.leaving = [], True


@pytest.mark.parametrize("replacing", [True, False])
def test_a_late_write_of_a_dissolved_task_is_removed_again(replacing):
    site = Dissolving(replacing)
    old = [site.ledger[1, 0].attempt]
    site.report()
    site.wait(500)
    assert [[it.attempt for it in p.superseded] for p in site.removals] == [old, old] * replacing
    assert site.status("skim").state == "done"
