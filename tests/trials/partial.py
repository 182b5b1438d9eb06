"""Faults that only some of a storage node's callers see, and how long the leader takes over them.

Slowness, a one-way cut and a cut in both directions are alike from here: the callers' probes miss.
"""

from collections.abc import Callable
from functools import partial
from random import Random

from carousel.protocol.base import Message
from carousel.protocol.storage import OUTPUT_COPIES, Complaints
from carousel.protocol.worker import Assign, Ended, Report
from carousel.sim.nodes import Nodes
from carousel.sim.storage import StorageNode
from carousel.sim.wire import Node
from tests.trials.checks import require
from tests.trials.leaders import Council, Term
from tests.trials.network import Weather

NOTICED_S = (1, 2.5)  # by a caller, from the fault's start or its end
AVOIDED_S, ALARM_S, ANSWER_S = 5, 15, 10


class Obstructions:
    def __init__(self, rng: Random, nodes: Nodes, council: Council) -> None:
        self._rng, self._nodes, self._council = rng, nodes, council
        self._clock, self._network = council.clock, council.network
        self._cuts: dict[object, tuple[list[Node], list[StorageNode]]] = {}
        self._repaired_at = 0.0
        self._complaints: dict[Node, list[str]] = {}
        self._network.filter, self._network.greeted = self._filter, self._complain
        for node in nodes.storage.values():
            self.watch(node)

    def watch(self, node: StorageNode) -> None:
        node.admit = partial(self._admit, node)

    def cut(self, callers: list[Node], nodes: list[StorageNode]) -> Callable[[], None]:
        """Returns the repair."""
        key = object()
        self._cuts[key] = callers, nodes
        self._notice_later(callers)

        def repair() -> None:
            del self._cuts[key]
            self._repaired_at = self._clock.now
            self._notice_later(callers)

        everyone = self._nodes.tape in callers or len(callers) == len(self._nodes.workers)
        if everyone and len(nodes) == 1 and (term := self._council.leader):
            slack_s = 2 * self._council.batch_s
            if self._is_plain(key, term):
                self._clock.after(AVOIDED_S + slack_s, partial(self._time_avoidance, key, term))
                self._clock.after(ALARM_S + slack_s, partial(self._time_alarm, key, term))
        return repair

    def time_answers(self) -> None:
        """With one node away, nothing waits long for its deletes."""
        term = self._council.leader
        context = term.engine.context if term else None
        if context and self._network.weather == Weather() and len(context.nodes) > OUTPUT_COPIES:
            settled_at = self._clock.now - ANSWER_S - 2 * self._council.batch_s
            troubled = [n for n in context.nodes if not n.up or n.presence.since > settled_at]
            if len(troubled) == 1 and troubled[0].presence.since < settled_at:
                late = [w for w in troubled[0].waits.values() if w.fence and w.since < settled_at]
                require(not late, "slow answer", f"{late} wait for {troubled[0].facts.name}")
                self._council.checker.seen["answers timed"] += 1

    def _is_plain(self, key: object, term: Term) -> bool:
        """Whether this fault lasts, and has been the only one."""
        nodes, network = self._nodes, self._network
        alone = list(self._cuts) == [key] and term is self._council.leader
        calm = network.weather == Weather() and all(map(network.serves, nodes))
        steady = max(network.troubled_at, self._repaired_at) < self._clock.now - 2 * ALARM_S
        return alone and calm and steady and len(nodes.storage) > OUTPUT_COPIES

    def _time_avoidance(self, key: object, term: Term) -> None:
        if self._is_plain(key, term):
            (node,) = self._cuts[key][1]
            rows = term.engine.at(self._clock.now).scheduler.figures.status().storage
            state = next(row.state for row in rows if row.name == node.name)
            gone = sum(row.state not in ("up", "draining") for row in rows)
            require(state != "up" or gone, "slow to avoid", f"{node.name} is {state}")
            self._council.checker.seen["avoidances timed"] += 1

    def _time_alarm(self, key: object, term: Term) -> None:
        if self._is_plain(key, term):
            (node,) = self._cuts[key][1]
            alarms = term.engine.at(self._clock.now).scheduler.figures.status().alarm_details
            require(
                node.name in [a.subject for a in alarms], "slow alarm", f"{node.name}: {alarms}"
            )
            self._council.checker.seen["alarms timed"] += 1

    def _out_of_reach(self, caller: Node) -> list[str]:
        cuts = self._cuts.values()
        return sorted({n.name for callers, nodes in cuts if caller in callers for n in nodes})

    def _notice_later(self, callers: list[Node]) -> None:
        for caller in callers:
            self._clock.after(self._rng.uniform(*NOTICED_S), partial(self._notice, caller))

    def _notice(self, caller: Node) -> None:
        self._complaints[caller] = self._out_of_reach(caller)
        caller.send(Complaints(self._complaints[caller]))

    def _complain(self, caller: Node) -> None:
        if self._complaints.get(caller):
            caller.send(Complaints(self._complaints[caller]))

    def _admit(self, node: StorageNode, *read: object) -> bool:
        reached = node.name not in self._out_of_reach(self._nodes.tape)
        return reached and StorageNode.admit(node, *read)

    def _filter(self, caller: Node, message: Message) -> Message:
        """A worker hands back the attempts whose inputs it cannot fetch."""
        away = self._out_of_reach(caller) if self._cuts and isinstance(message, Assign) else ()
        stuck = (
            [a for a in message.attempts if any(i.node in away for i in a.inputs)] if away else []
        )
        if not stuck:
            return message
        names = [(a.attempt, a.campaign, a.task, a.revision) for a in stuck]
        caller.send(Report(ended=[Ended(*its, 0, "returned", "out of reach") for its in names]))
        return Assign([attempt for attempt in message.attempts if attempt not in stuck])
