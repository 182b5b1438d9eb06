"""A campaign's deliveries, against storage nodes that answer as the test says."""

import asyncio
from types import SimpleNamespace

from carousel.coordinator.delivery import Route, Row
from carousel.protocol.commands import Destination
from carousel.protocol.storage import DeliverOutputs, OutputsDelivered
from tests.core.harness import Harness
from tests.support.sites import running, until


class Nodes:
    """Stands in for the leader: it steps the core, and answers its orders to deliver."""

    def __init__(self, core):
        self.core, self.failing = core, set()

    def feed(self, call, *arguments):
        core = self.core
        core.sent.clear()
        call(core.now, *arguments)
        core.settle()
        names = {peer: name for name, peer in core.peer.items()}
        for peer, order in core.sent.copy():
            if isinstance(order, DeliverOutputs):
                answer = OutputsDelivered(order.token, [p.key.attempt for p in order.parcels])
                if names[peer] in self.failing:
                    answer = OutputsDelivered(order.token, [], outage="no route to the bucket")
                core.say(names[peer], answer)


async def test_an_outage_s_alarm_ends_although_its_node_never_delivers_again():
    core, destination = Harness(), Destination(url="/results")
    core.submit("reco", [[0], [1], [2]], destination=destination)
    nodes, campaign = Nodes(core), core.catalog.campaigns[0]
    desk = SimpleNamespace(engine=core.engine, leader=nodes)
    route = Route(desk, campaign, destination)

    def commit(*tasks):
        for result in [core.result(0, task) for task in tasks]:
            core.offer(result)
            route.committed(Row(result.task, result.attempt, 1, 3, result.sha256, [("out", 3)]))

    async with running(route.run()):
        await asyncio.sleep(0)  # for its first sweep, which finds nothing
        commit(0)
        await until(lambda: campaign.facts.delivered == 1)
        nodes.failing = {"s2"}
        commit(1, 2)
        await until(lambda: core.engine.context.alarms)
        await until(lambda: campaign.facts.delivered == 3)
        await until(lambda: not core.engine.context.alarms)
