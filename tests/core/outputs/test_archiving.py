"""Outputs that wait for tape, in virtual time."""

import pytest

from carousel.core.catalog.records import TaskFlag
from carousel.core.outputs.owed import flagged
from carousel.errors import BadInput
from carousel.protocol import commands as c
from carousel.protocol import delivery as m
from tests.support import deliveries
from tests.support.deliveries import OWN, Delivering


class Archiving(Delivering):
    archives = False

    def carry_out(self, order):
        answer = super().carry_out(order)
        if isinstance(order, m.DeliverOutputs) and order.on_tape and not self.archives:
            answer.archiving, answer.arrived = [it.attempt for it in answer.arrived], []
        return answer

    def asked(self) -> int:
        return sum(len(order.parcels) for order in self.orders_of("DeliverOutputs"))

    def dropped(self) -> int:
        return int(flagged(self.catalog.campaigns[0], slice(None), TaskFlag.DROPPED).sum())

    def amend(self, **change):
        answer = self.command(c.Amend(campaign="reco", destination=c.DestinationChange(**change)))
        self.wait(700)
        return answer


@pytest.fixture(autouse=True)
def _at_a_site(monkeypatch):
    monkeypatch.setattr(deliveries, "URL", "davs://site/out")


def test_a_slow_site_is_asked_seldom_and_nothing_is_listed_meanwhile():
    site = Archiving(settle=False, path=OWN, drop=True, until="on_tape")
    site.wait(6_000)
    assert len(site.place.files) == 4 and not site.place.standing() and not site.dropped()
    assert 4 * 10 < site.asked() < 4 * 25
    site.archives = True
    site.wait(700)
    assert site.place.standing() == site.winners() and site.dropped() == 4


def test_an_amendment_holds_for_what_was_delivered_before():
    site = Archiving(path=OWN)
    site.amend(until="on_tape", drop=True)
    assert site.dropped() == 0
    assert isinstance(site.amend(url="s3://results"), BadInput)
    site.amend(until="written")
    assert site.dropped() == 4
