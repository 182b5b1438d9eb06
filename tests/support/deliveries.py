"""The small site in virtual time, with a destination that answers at once."""

from collections import defaultdict
from itertools import compress

import numpy as np

from carousel.core.catalog import records as r
from carousel.core.catalog import snapshot
from carousel.core.catalog.records import TaskState
from carousel.core.outputs.delivery.listings import OF_THE_PLACE
from carousel.protocol import commands as c
from carousel.protocol import delivery as m
from carousel.protocol.base import first_id
from carousel.protocol.worker import OutputFile
from tests.support.places import Place
from tests.support.productions import Works

URL, OWN = "s3://results", "{task}/{output_id}/{file}"


class Delivering(Works):
    """Its campaign `reco` has four tasks."""

    def __init__(self, settle=True, tasks=4, head=None, **destination):
        self.place, self.down, self.orders = Place(), False, []
        self.holds = lambda order: False  # such an order is neither carried out nor answered
        super().__init__(tasks)
        self.head("reco", destination=c.Destination(url=URL, **destination), **(head or {}))
        if settle:
            self.settle()

    def fail_over(self, *more, **named):
        super().fail_over(*more, **named)
        self._intercept()

    def head(self, *more, **named):
        self._intercept()
        return super().head(*more, **named)

    def _intercept(self):
        if self._outbox._send != self._send:
            self._pass_on, self._outbox._send = self._outbox._send, self._send
        self._outbox._store, self._outbox._look_up = self._store, self._look_up

    def _send(self, sends):
        self._pass_on([send for send in sends if not isinstance(send[1], m.Order)])
        for peer, order in (send for send in sends if isinstance(send[1], m.Order)):
            self.orders.append(order)
            if not self.holds(order):
                (node := self.nodes.wire.nodes[peer]).send(answer := self.carry_out(order))
                if isinstance(order, m.ReadBackOutputs):
                    keys = (it.key for it in compress(order.delivery_items, answer.found))
                    node.outputs |= {
                        it.attempt: it for it in keys if it.attempt not in order.only_checked
                    }

    def carry_out(self, order):
        if not isinstance(order, m.DeliverOutputs):
            return (
                m.OrderDone(order.token, "no route") if self.down else self.place.run_order(order)
            )
        answer = m.OutputsDelivered(order.token, [], outage="no route" * self.down)
        for delivery_item in () if self.down else order.delivery_items:
            self.place.deliver(order, delivery_item, answer)
        return answer

    def orders_of(self, kind: str) -> list:
        return [order for order in self.orders if type(order).__name__ == kind]

    def collect(self, name="reco", **how):
        outcome = self.command(c.Collect(campaign=name, **how))
        self.wait(100)
        return outcome

    def page(self, since: str, name: str = "reco"):
        """Read the manifests as a client does. Give the page, or else the error."""

        def call(now, request):
            root = self.catalog.campaign(name)
            self.engine.at(now).outputs.deliveries.read(request, root, since, pages.append)

        pages = []
        answer = self._answer(self._ask(call))
        return pages[0] if pages else answer

    def winners(self) -> set[int]:
        """The attempts whose outputs stand in the campaigns that deliver."""
        campaigns = [it for it in self.catalog.campaigns if it.destination]
        return {a for it in campaigns for a in it.attempt[it.state == TaskState.COMMITTED].tolist()}


class Follower:
    """Reads on from its cursor, and keeps what it has read as one long manifest."""

    def __init__(self, site: Delivering, name: str = "reco") -> None:
        self._site, self._name, self.cursor, self._read = site, name, "0", Place()

    @property
    def number(self) -> int:
        return int(self.cursor.partition("-")[0])

    def standing(self) -> set[int]:
        while isinstance(page := self._site.page(self.cursor, self._name), m.ManifestPage):
            if not page.entries:
                return self._read.standing()
            self.cursor = page.cursor
            self._read.manifests[""][self.number] = page.entries
        raise page


class Restorable(Delivering):
    def _shape(self, name):
        """An attempt may outlast the catalog that knew its task."""
        self.nodes.farm.scripts[name].files = lambda _: [OutputFile("out", 1, bytes(32))]

    def back_up(self):
        return snapshot.take(self.catalog, whole=True), self.ledger.copy()

    def restore(self, saved, accept=True):
        """No witness tells of any redo. One that the manifests tell of holds its campaign anew."""
        self.ledger = saved[1].copy()
        self.restart(saved[0])
        floor = first_id(self.engine.context.epoch + 1)
        self.catalog.apply(r.RestoredFromBackup(self.now, floor, True, holds=True))
        for it in self.catalog.campaigns if accept else ():
            if it.facts.restored and not it.facts.redo_forgotten:
                self.catalog.apply(r.OutputsAccepted(self.now, it.id))
        self.restart()
        self.wait(100)


class Moving(Restorable):
    """Each URL is a place of its own."""

    def __init__(self, **settings):
        self.places, self.dead = defaultdict(Place), set()
        super().__init__(**settings)

    def carry_out(self, order):
        self.place, self.down = self.places[order.url], order.url in self.dead
        for route in order.routes if isinstance(order, m.FindOutputs | m.ReadBackOutputs) else ():
            at_route = m.FindOutputs(order.token, route.url, route.mark, [])
            if route.url in self.places and (refusal := self.places[route.url].refusal(at_route)):
                return refusal
        return self.place.refusal(order) or super().carry_out(order)

    def amend(self, name="reco", **change):
        return self.command(c.Amend(campaign=name, destination=c.DestinationChange(**change)))


def destroy_holders(site) -> int:
    """Lose both copies of the first output, and give its attempt."""
    campaign = site.catalog.campaign("reco")
    names = [site.catalog.site.nodes[node].name for node in campaign.holders[0]]
    for name in names:
        site.nodes.storage[name].kill(site.now)
    site.wait(20)
    for name in names:
        site.command(c.ChangeNode(node=name, verb="destroyed"))
    site.wait(200)
    return campaign.attempt_at[0]


def as_before_manifests(site) -> None:
    site.place.manifests.clear()
    for campaign in site.catalog.campaigns:
        campaign.flags[:] &= ~np.uint16(OF_THE_PLACE)
        campaign.facts.manifests.clear()
    site.restart(site.back_up()[0])
