"""Outputs that wait for tape, in virtual time."""

from dataclasses import replace

import numpy as np
import pyarrow as pa
import pytest

from carousel.core.catalog.bulk import Ranges
from carousel.core.catalog.records import TaskFlag
from carousel.core.outputs.delivery.owed import flagged
from carousel.errors import BadInput
from carousel.protocol import commands as c
from tests.support import deliveries
from tests.support.deliveries import OWN, Restorable, destroy_holders


class Archiving(Restorable):
    def archive(self, spared: int = 0) -> None:
        self.place.taped.update(list(self.place.files)[spared:])
        self.wait(1_400)

    def asked(self) -> int:
        return sum(len(order.delivery_items) for order in self.orders_of("DeliverOutputs"))

    def dropped(self) -> int:
        return int(flagged(self.catalog.campaigns[0], slice(None), TaskFlag.DROPPED).sum())

    def amend(self, **change):
        answer = self.command(c.Amend(campaign="reco", destination=c.DestinationChange(**change)))
        self.wait(700)
        return answer


@pytest.fixture(autouse=True)
def _at_a_site(monkeypatch):
    monkeypatch.setattr(deliveries, "URL", "davs://site/out")


def test_the_wait_for_tape_is_why_there_is_no_forecast():
    site = Archiving(settle=False, path=OWN, until="on_tape")
    site.wait(2_000)
    row = site.status("reco")
    assert (row.state, row.forecast_at) == ("delivering", None)
    assert "put them on tape" in row.no_forecast


def test_a_slow_site_is_asked_seldom_and_nothing_is_listed_meanwhile():
    site = Archiving(settle=False, path=OWN, drop=True, until="on_tape")
    site.wait(6_000)
    assert len(site.place.files) == 4 and not site.place.standing() and not site.dropped()
    assert 4 * 10 < site.asked() < 4 * 25
    site.archive()
    assert site.place.standing() == site.winners() and site.dropped() == 4


def test_an_amendment_holds_for_what_was_delivered_before():
    site = Archiving(path=OWN)
    site.amend(until="on_tape", drop=True)
    assert site.dropped() == 0
    assert isinstance(site.amend(url="s3://results"), BadInput)
    site.amend(until="written")
    assert site.dropped() == 4


def test_an_output_whose_copies_are_lost_while_it_waits_is_delivered_once_on_tape():
    site = Archiving(settle=False, path=OWN, drop=True, until="on_tape")
    site.wait(2_000)
    destroy_holders(site)
    assert not site.place.standing()
    site.archive()
    assert site.place.standing() == site.winners() and not site.engine.outputs.lost(0)


def test_one_file_that_the_site_never_archives_raises_an_alarm():
    site = Archiving(settle=False, path=OWN, until="on_tape")
    context = site.engine.context
    context.durations = replace(context.durations, unarchived_s=4_000)
    site.wait(2_000)
    site.archive(spared=1)
    assert not site.engine.outputs.deliveries.alarms()
    site.wait(3_500)
    assert [it.kind for it in site.engine.outputs.deliveries.alarms()] == ["delivery_not_archived"]
    site.archive()
    assert not site.engine.outputs.deliveries.alarms()


def test_each_output_has_its_own_clock_for_the_alarm():
    site = Archiving(settle=False, path=OWN, until="on_tape")
    context = site.engine.context
    context.durations = replace(context.durations, unarchived_s=8_000)
    site.wait(6_000)
    site.place.taped.update(sorted(site.place.files)[:-1])
    site.wait(1_400)
    assert not site.engine.outputs.deliveries.alarms()
    site.wait(2_600)
    assert [it.kind for it in site.engine.outputs.deliveries.alarms()] == ["delivery_not_archived"]


def test_waiting_for_tape_is_not_promised_for_routes_that_would_not_wait():
    route = c.Route(files=("*",), url="davs://site/tape")
    site = Archiving(path=OWN, routes=(route,))
    refusal = site.amend(until="on_tape", drop=True)
    assert isinstance(refusal, BadInput) and "--routes" in str(refusal) and not site.dropped()
    waiting = c.Route(files=route.files, url=route.url, until="on_tape")
    site.amend(until="on_tape", drop=True, routes=(waiting,))
    assert not site.dropped()
    site.archive()
    assert site.dropped() == 4


def test_after_a_restore_a_manifest_does_not_show_that_an_output_is_on_tape():
    site = Archiving(settle=False, path=OWN, drop=True, until="on_tape")
    site.wait(2_000)
    saved = site.back_up()
    site.amend(until="written")
    assert site.dropped() == 4
    site.restore(saved)
    site.wait(2_000)
    assert site.status("reco").delivered == 0 and not site.engine.outputs.lost(0)
    site.archive()
    assert site.status("reco").ending == "complete" and site.dropped() == 4


def test_an_output_with_no_copy_is_awaited_where_it_went_before_its_dataset_was_renamed():
    site = Archiving(settle=False, path="{dataset}/" + OWN, drop=True, until="on_tape")
    site.wait(2_000)
    destroy_holders(site)
    files = site.catalog.files
    new = Ranges(pa.chunked_array([["new"] * len(files)]))
    files.datasets = files.datasets.renamed(np.arange(len(files)), new)
    site.wait(1_400)
    site.archive()
    assert site.place.standing() == site.winners() and not site.engine.outputs.lost(0)
    (manifests,) = site.place.manifests.values()
    assert {it.files[0].path for its in manifests.values() for it in its} <= site.place.taped
