"""Campaigns that deliver to one folder by different ways."""

from carousel.protocol import commands as c
from carousel.protocol.storage import OutputsDelivered
from tests.scheduler.test_late_answers import Delivering

NAMES = {"/out": ["/real"], "/link": ["/real/deep"]}


class Named(Delivering):
    def answer(self, peer, order):
        delivered = [parcel.key.attempt for parcel in order.parcels]
        done = OutputsDelivered(order.token, delivered, names=NAMES.get(order.url, []))
        self.nodes.wire.nodes[peer].send(done)


def test_a_newcomer_by_another_way_waits_for_a_removal_that_is_under_way():
    site = Named()
    site.answer(*site.late[0])
    change = c.DestinationChange(url="/out", path="deep/{task}/{file}")
    site.command(c.Amend(campaign="reco", destination=change))
    site.wait(20)
    site.holds = lambda order: order.url == "/out"
    site.redo("reco", [0])
    site.until(lambda: len(site.late) == 2)
    site.head("other", destination=c.Destination(url="/link", path="{task}/{file}"))
    other = site.catalog.campaign("other")
    site.until(lambda: other.ended)
    site.wait(5)
    assert other.facts.folder_names and not other.facts.delivered
    site.holds = lambda order: False
    site.answer(*site.late[1])
    site.wait(5)
    assert other.facts.delivered == 1
    site.restart()
    assert site.catalog.campaign("other").facts.folder_names == {"/link/": ["/real/deep/"]}
