"""Nothing goes to a folder that only one storage node has."""

import pytest

from carousel.protocol import commands as c
from carousel.protocol import delivery as m
from tests.support.deliveries import OWN, Moving


class Unshared(Moving):
    """Each node has a folder `/own` of its own, with its own mark, until they are `shared`."""

    shared = False

    def _send(self, sends):
        for send in sends:
            self._mark = "shared" if self.shared else str(send[0])
            super()._send([send])

    def carry_out(self, order):
        answer = super().carry_out(order)
        if isinstance(order, m.OpenDestination) and order.url == "/own":
            answer.mark = self._mark
            answer.outage = "another folder" * (order.mark not in ("", self._mark))
        return answer


@pytest.mark.parametrize(
    "change",
    [{"url": "/own"}, {"routes": (c.Route(files=("*",), url="/own"),)}],
    ids=["destination", "route"],
)
def test_no_output_is_dropped_until_a_second_node_has_seen_the_folder(change):
    site = Unshared(path=OWN)
    site.amend(drop=True, **change)
    site.wait(200)
    assert len(site.kept("reco")) == 4
    assert [it.kind for it in site.engine.outputs.deliveries.alarms()] == ["delivery_failing"]
    site.shared = True
    site.wait(200)
    assert not len(site.kept("reco")) and site.status("reco").ending == "complete"
