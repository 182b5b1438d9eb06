"""Steps and deliveries in virtual time."""

from carousel.client.answers import ending
from carousel.core.interface import Commit
from carousel.protocol import commands as c
from carousel.protocol.storage import (
    DeliverOutputs,
    LapseOrder,
    OutputsDelivered,
    WroteLate,
)
from tests.support.productions import Works


def ends_whole(site):
    site.settle()
    assert list(map(len, site.given("merge"))) == [12]
    assert ending(site.status("merge")) == "complete"


URL = "s3://results"


class Delivering(Works):
    """One task. Its first order is `late`, and so is any other that `holds` says."""

    def __init__(self, replacing=True):
        self.late, self.removals, self.holds = [], [], lambda order: not self.late
        self.cleared, self.lapsed = set(), []  # the URLs of the removals; tokens
        super().__init__(1)
        self._pass_on, self._outbox._send = self._outbox._send, self._send
        self.head("reco", destination=c.Destination(url=URL, replace_superseded=replacing))
        self.until(lambda: self.catalog.campaign("reco").facts.delivered)

    def _send(self, sends):
        self.lapsed += [sent.token for _, sent in sends if isinstance(sent, LapseOrder)]
        self._pass_on([send for send in sends if not isinstance(send[1], DeliverOutputs)])
        for peer, order in (send for send in sends if isinstance(send[1], DeliverOutputs)):
            self.removals += [parcel for parcel in order.parcels if parcel.leaving]
            self.cleared |= {order.url for parcel in order.parcels if parcel.leaving}
            if order.parcels and self.holds(order):
                self.late.append((peer, order))
            else:
                self.answer(peer, order)

    def _look_up(self, lookup):
        made = [self.ledger[number, 0] for number in range(lookup.campaign + 1)]
        *earlier, own = (Commit(it.campaign, 0, it.attempt, 1, it.files) for it in made)
        own.superseded = earlier
        self._jobs.append((self.now, lookup, [own]))

    def answer(self, peer, order):
        done = OutputsDelivered(order.token, [parcel.key.attempt for parcel in order.parcels])
        self.nodes.wire.nodes[peer].send(done)

    def report(self):
        peer, order = self.late[0]
        self.nodes.wire.nodes[peer].send(WroteLate([order.parcels[0].key]))
        self.wait(1)

    def mend(self):
        self.redo("reco", [0])
        self.until(lambda: self.catalog.campaign("fix").ended)
        self.wait(5)


EACH_BYTES = 65  # an output of one byte, on a node
