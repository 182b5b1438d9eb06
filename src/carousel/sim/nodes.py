"""All the nodes of a simulated site, and what a scenario's events do to them."""

from collections.abc import Iterator

from carousel.core.catalog.bulk import FileBatch
from carousel.core.interface import Peer, Settings
from carousel.protocol.base import Message
from carousel.protocol.tape import MAIN, TAPE
from carousel.sim.library import TapeService
from carousel.sim.observer import Observer
from carousel.sim.scenario import Pool, Scenario
from carousel.sim.storage import StorageNode
from carousel.sim.wire import Node, Wire
from carousel.sim.workers import OUTPUT_COPIES, Farm, Worker

MAX_WORKERS_PER_POOL = 50
WORKERS_PER_LARGE_POOL = 8


def _slots_of_workers(pool: Pool) -> list[int]:
    """In a large pool one worker stands for several nodes, so that its messages come in batches."""
    count = pool.nodes if pool.nodes <= MAX_WORKERS_PER_POOL else WORKERS_PER_LARGE_POOL
    return [len(range(first, pool.nodes, count)) * pool.slots_per_node for first in range(count)]


class Nodes:
    def __init__(
        self,
        scenario: Scenario,
        files: FileBatch,
        observer: Observer,
        shares: list[int],
        keeps_outputs: bool,
        tape_services: tuple[str, ...] = (TAPE,),
    ) -> None:
        """`shares` has the most that each storage node will stage."""
        self.scenario, self.wire = scenario, Wire()
        self.storage: dict[str, StorageNode] = {}
        for number, share in enumerate(shares + [0] * (OUTPUT_COPIES - len(shares)), 1):
            name = f"s{number}"
            self.storage[name] = StorageNode(
                self.wire, observer, name, share, self.storage, keeps_outputs
            )
        self.tapes = [
            TapeService(
                self.wire,
                observer,
                scenario,
                files,
                self.storage,
                name if library == MAIN else f"{library}-{name}",
                library,
            )
            for library in scenario.libraries
            for name in tape_services
        ]
        self.tape = self.tapes[0]
        self.farm = Farm(self.storage, scenario.events)
        self.workers = [
            Worker(self.wire, observer, self.farm, pool.name, f"{pool.name}-{number}", slots)
            for pool in scenario.pools
            for number, slots in enumerate(_slots_of_workers(pool))
        ]

    def __iter__(self) -> Iterator[Node]:
        return iter([*self.storage.values(), *self.tapes, *self.workers])

    def settings(self, seed: int) -> Settings:
        return Settings(
            self.scenario.cap_bytes,
            tuple(pool.name for pool in self.scenario.pools),
            {name: node.most_bytes for name, node in self.storage.items()},
            seed=seed,
            tape_services={tape.name: tape.library for tape in self.tapes},
        )

    @property
    def next_s(self) -> float:
        return min(self.farm.next_s, *[tape.drives.next_s for tape in self.tapes])

    @property
    def empty(self) -> bool:
        """Nothing is on disk, and no drive holds a cartridge."""
        on_disk = any(node.staged or node.arriving for node in self.storage.values())
        return not on_disk and not any(tape.loaded for tape in self.tapes)

    def advance(self, now: float) -> None:
        """Play everything that is due by `now`, and put the news on the wire."""
        for tape in self.tapes:
            tape.drives.advance(now)
        for node in self.storage.values():
            node.flush()
        for tape in self.tapes:
            tape.flush(now)
        self.farm.advance(now)

    def deliver(self, messages: list[tuple[Peer, Message]], now: float) -> None:
        """This empties the list: each message is freed while it is still in the cache."""
        nodes = self.wire.nodes
        messages.reverse()
        while messages:
            peer, message = messages.pop()
            if node := nodes.get(peer):
                node.receive(message, now)

    def set_pool(self, pool: str, up: bool, now: float) -> None:
        """A pool that goes down loses its workers, and new ones come when it is back."""
        for worker in self.workers:
            if worker.pool == pool and worker.alive != up:
                (worker.restart if up else worker.kill)(now)
