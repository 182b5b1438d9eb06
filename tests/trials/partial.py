"""Faults that only some of a storage node's callers see, and how long the leader takes over them.

Slowness, a one-way cut and a cut in both directions are alike from here: the callers' probes miss.
"""

from collections.abc import Callable
from functools import partial
from random import Random

from carousel.core.status import site_status
from carousel.protocol.base import Message
from carousel.protocol.storage import OUTPUT_COPIES, Complaints
from carousel.protocol.tape import MAIN, Read
from carousel.protocol.worker import Assign, Ended, Report
from carousel.sim.library import TapeService
from carousel.sim.nodes import Nodes
from carousel.sim.storage import StorageNode
from carousel.sim.wire import Node
from carousel.sim.workers import Worker
from tests.trials.checks import Violation, require
from tests.trials.leaders import Council, Term
from tests.trials.network import Weather

NOTICED_S = (1, 2.5)  # by a caller, from the fault's start or its end
AVOIDED_S, ALARM_S, ANSWER_S = 5, 15, 10
RELIEVED_S = 15  # with real tape, whose queue is worth some waiting
LOADED_S = 3  # for a node that is taken back to have too much work again


class Obstructions:
    def __init__(self, rng: Random, nodes: Nodes, council: Council) -> None:
        self._rng, self._nodes, self._council = rng, nodes, council
        self._clock, self._network = council.clock, council.network
        self._cuts: dict[object, tuple[list[Node], list[StorageNode]]] = {}
        self._repaired_at = 0.0
        self._complaints: dict[Node, Complaints] = {}
        self._hung: set[Node] = set()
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
        on_duty = map(self.on_duty, self._nodes.scenario.libraries)
        everyone = any(tape in callers for tape in on_duty) or len(callers) == len(
            self._nodes.workers
        )
        if everyone and len(nodes) == 1 and (term := self._council.leader):
            slack_s = 2 * self._council.batch_s
            if self._is_plain(key, term):
                self._clock.after(AVOIDED_S + slack_s, partial(self._time_avoidance, key, term))
                alarm = partial(self._time_alarm, key, term, nodes[0].name)
                self._clock.after(ALARM_S + slack_s, alarm)
        return partial(self._repair, key)

    def flap(self, node: StorageNode) -> Callable[[], None]:
        """The node is too slow for the workers whenever the leader uses it. Returns the repair."""
        key, term, workers = object(), self._council.leader, list(self._nodes.workers)
        self._cuts[key] = workers, []

        def follow_the_load(up_s: int) -> None:
            if key in self._cuts:
                leader = self._council.leader
                nodes = leader.engine.context.nodes if leader else []
                up_s = up_s + 1 if any(n.up and n.facts.name == node.name for n in nodes) else 0
                if (slow := [node] * (up_s >= LOADED_S)) != self._cuts[key][1]:
                    self._cuts[key] = workers, slow
                    self._notice_later(workers)
                self._clock.after(1, partial(follow_the_load, up_s))

        follow_the_load(LOADED_S)
        if term and self._is_plain(key, term) and self._council.batch_s < 1:
            self._clock.after(ALARM_S, partial(self._time_alarm, key, term, node.name))
        return partial(self._repair, key)

    def hang_disk(self, worker: Worker) -> Callable[[], None]:
        """Returns the repair."""
        key, term = object(), self._council.leader
        self._cuts[key] = [worker], []
        self._hung.add(worker)
        self._notice_later([worker])
        if term and self._is_plain(key, term):
            due_s = ALARM_S + 2 * self._council.batch_s
            self._clock.after(due_s, partial(self._time_alarm, key, term, worker.host))
        return lambda: (self._hung.remove(worker), self._repair(key))

    def on_duty(self, library: str) -> TapeService:
        relief = self._council.terms[-1].engine.context.catalog.site.reliefs.get(library)
        services = [tape for tape in self._nodes.tapes if tape.library == library]
        return next(
            (tape for tape in services if relief and tape.name == relief.service),
            services[0],
        )

    def time_relief(self, tape: TapeService) -> None:
        """Call it just before the service is struck."""
        term, network, began = self._council.leader, self._network, self._clock.now
        calm = network.weather == Weather() and all(map(network.serves, self._nodes))
        (standby,) = {it for it in self._nodes.tapes if it.library == tape.library} - {tape}

        def check() -> None:
            nodes = self._nodes.storage.values()
            cut_off = all(node.name in self._out_of_reach(tape) for node in nodes)
            lasts = self._repaired_at < began and (cut_off or not network.serves(tape))
            alone = len(self._cuts) == cut_off and all(map(network.serves, [standby, *nodes]))
            steady = network.troubled_at < began and term is self._council.leader
            if self.on_duty(tape.library) is standby:
                self._council.checker.seen["reliefs timed"] += 1
            elif lasts and alone and steady:
                raise Violation("slow relief", f"{tape.name} is still on duty")

        if term and calm and not self._cuts:
            self._clock.after(RELIEVED_S + 2 * self._council.batch_s, check)

    def _repair(self, key: object) -> None:
        callers, _ = self._cuts.pop(key)
        self._repaired_at = self._clock.now
        self._notice_later(callers)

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
            rows = site_status(term.engine.at(self._clock.now)).storage
            state = next(row.state for row in rows if row.name == node.name)
            gone = sum(row.state not in ("up", "draining") for row in rows)
            require(state != "up" or gone, "slow to avoid", f"{node.name} is {state}")
            self._council.checker.seen["avoidances timed"] += 1

    def _time_alarm(self, key: object, term: Term, name: str) -> None:
        if self._is_plain(key, term):
            alarms = site_status(term.engine.at(self._clock.now)).alarm_details
            named = name in [a.subject for a in alarms]
            if name not in self._nodes.storage:  # one alarm lists all such workers
                lists = (a.message for a in alarms if a.kind == "node_out_of_reach")
                named |= any(f"({name})" in message for message in lists)
            require(named, "slow alarm", f"{name}: {alarms}")
            self._council.checker.seen["alarms timed"] += 1

    def _out_of_reach(self, caller: Node) -> list[str]:
        cuts = self._cuts.values()
        return sorted({n.name for callers, nodes in cuts if caller in callers for n in nodes})

    def _notice_later(self, callers: list[Node]) -> None:
        for caller in callers:
            self._clock.after(self._rng.uniform(*NOTICED_S), partial(self._notice, caller))

    def _notice(self, caller: Node) -> None:
        self._complaints[caller] = Complaints(self._out_of_reach(caller), caller in self._hung)
        caller.send(self._complaints[caller])

    def _complain(self, caller: Node) -> None:
        if (complaints := self._complaints.get(caller)) and complaints != Complaints([]):
            caller.send(complaints)

    def _admit(self, node: StorageNode, read: Read, now: float) -> bool:
        tapes = self._nodes.tapes if self._cuts and self._nodes.scenario.others else ()
        senders = (t.library for t in tapes for visit in t.drives.visits() if read in visit.reads)
        reached = node.name not in self._out_of_reach(self.on_duty(next(senders, MAIN)))
        return reached and StorageNode.admit(node, read, now)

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
