"""What the leader orders when it hears of a write that it had not waited for."""

import pytest

from carousel.core.interface import Commit
from carousel.protocol import commands as c
from carousel.protocol.storage import DeliverOutputs, OutputsDelivered, WroteLate
from tests.scheduler.productions import Works

URL = "s3://results"


class Delivering(Works):
    """One task. Its first order is `late`, and so is any other that `holds` says."""

    def __init__(self, replacing=True):
        self.late, self.removals, self.holds = [], [], lambda order: not self.late
        self.cleared = set()  # the URLs of the removals
        super().__init__(1)
        self._pass_on, self._outbox._send = self._outbox._send, self._send
        self.head("reco", destination=c.Destination(url=URL, replace_superseded=replacing))
        self.until(lambda: self.catalog.campaign("reco").facts.delivered)

    def _send(self, sends):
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


def test_nothing_is_removed_where_the_new_files_may_be_under_an_earlier_path():
    site = Delivering()
    site.mend()
    site.command(c.Amend(campaign="reco", destination=c.DestinationChange(path="{task}/{file}")))
    site.wait(20)
    site.report()
    site.wait(500)
    assert not site.removals


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-woken-upload-revives-superseded-file.md"
)
@pytest.mark.parametrize("change", [{"path": "{task}/{file}"}, {"url": "s3://other"}], ids=str)
def test_a_late_write_is_removed_though_the_destination_has_been_amended(change):
    site = Delivering()
    site.mend()
    site.command(c.Amend(campaign="reco", destination=c.DestinationChange(**change)))
    site.wait(20)
    site.report()
    site.wait(500)
    assert URL in site.cleared
