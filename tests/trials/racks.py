"""Trials in which the storage nodes stand in racks, are moved between them, and go down by rack."""

from random import Random

from carousel.core.catalog import records as r
from carousel.protocol.storage import OUTPUT_COPIES
from carousel.sim.storage import StorageNode
from tests.trials.checks import Checker, require
from tests.trials.leaders import Council

LEAST_NODES = 5


class Racks:
    """It judges by the disks and by the log, and never by the core's own idea of the domains."""

    def __init__(self, rng: Random, checker: Checker, council: Council) -> None:
        self._rng, self._checker, self._council = rng, checker, council
        self._names = "abc"[: rng.randint(2, 3)]
        self._ids: list[str] = []
        self._recorded: dict[str, str] = {}  # each node's rack, as the log has it
        self._destroyed: set[str] = set()
        self._draining: set[str] = set()
        for number, node in enumerate(checker.storage.values()):
            node.rack = self._names[number % len(self._names)]
        checker.followers.append(self._follow)

    def draw_name(self) -> str:
        return self._rng.choice(self._names)

    def doomed(self) -> list[StorageNode]:
        """Return the nodes of one rack. If the leader calls all outputs safe, each is elsewhere."""
        checker, rack = self._checker, self.draw_name()
        nodes = [node for node in checker.storage.values() if node.rack == rack]
        if self._is_called_safe():
            checker.seen["racks lost while all was safe"] += 1
            for attempt in self._kept():
                outside = [node for node in checker.holders(attempt) if node not in nodes]
                require(outside, "output lost with its rack", f"attempt {attempt}, rack {rack}")
        return nodes

    def all_spread(self) -> bool:
        return len(self._racks_in_service()) < OUTPUT_COPIES or all(
            len({node.rack or node.name for node in self._checker.holders(attempt)})
            >= OUTPUT_COPIES
            for attempt in self._kept()
        )

    def _kept(self) -> set[int]:
        checker = self._checker
        won = {attempt for its in checker.books.accounts for attempt in its.winners.values()}
        return {attempt for attempt in won - checker.dispensable if checker.holders(attempt)}

    def _racks_in_service(self) -> set[str]:
        out = self._destroyed | self._draining
        return {rack for name, rack in self._recorded.items() if name not in out}

    def _is_called_safe(self) -> bool:
        """An operator would look at `status`, and see that every node is up as it is configured."""
        if not (term := self._council.leader) or len(self._racks_in_service()) < OUTPUT_COPIES:
            return False
        outputs, context = term.engine.outputs, term.engine.context
        for node in context.nodes:
            real = self._checker.storage[node.facts.name]
            if not real.alive or real.incarnation != node.facts.incarnation:
                return False
        numbers = range(len(context.catalog.campaigns))
        return not outputs.alarms() and not any(outputs.degraded(n) for n in numbers)

    def _follow(self, record: r.Record) -> None:
        if isinstance(record, r.NodeJoined):
            self._ids += [record.name] * (record.name not in self._ids)
            self._recorded[record.name] = (
                record.rack or record.name
            )  # an added one has its own host
            self._destroyed.discard(record.name)
        elif isinstance(record, r.WrittenOff):
            change = self._destroyed.add if record.destroyed else self._destroyed.discard
            change(self._ids[record.node])
        elif isinstance(record, r.NodeDraining):
            change = self._draining.add if record.draining else self._draining.discard
            change(self._ids[record.node])
        elif isinstance(record, r.Committed) and len(self._racks_in_service()) >= OUTPUT_COPIES:
            for result in record.results:
                racks = {self._recorded[receipt.node] for receipt in result.receipts}
                require(len(racks) == OUTPUT_COPIES, "commit in one rack", f"{result}")
