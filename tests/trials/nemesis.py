"""The faults. A seed turns on a few kinds, since all at once would keep each other from biting."""

from collections.abc import Callable, Collection
from functools import partial
from random import Random
from typing import Literal, get_args

from carousel.protocol.commands import ChangeNode
from carousel.protocol.storage import Copy, OutputKey
from carousel.protocol.tape import ReadFailure
from carousel.sim.library import TapeService
from carousel.sim.nodes import Nodes
from carousel.sim.storage import StorageNode
from carousel.sim.wire import Node
from tests.trials.leaders import Council
from tests.trials.network import Weather
from tests.trials.owners import Owners
from tests.trials.partial import Obstructions
from tests.trials.racks import Racks
from tests.trials.releases import Releases

Fault = Literal[
    "late", "repeats", "lost", "failover", "no_majority", "deposed",
    "node_restart", "node_cut", "node_wipe", "node_rollback", "node_destroyed", "node_drain",
    "node_obstructed", "node_hung", "node_and_leader", "worker_obstructed",
    "node_turns", "node_outage",
    "rot", "outputs_full", "worker_kill", "worker_leaves", "worker_pause", "worker_faulty",
    "library_restart", "drive_dies", "bad_read", "unreadable", "repack", "commands", "cancel",
    "destination_down", "destination_slow", "in_the_way", "redirect", "releases",
    "node_stop", "node_flaps", "worker_hung", "tape_lost", "rack_lost", "bad_files", "tape_outage",
]  # fmt: skip
FAULTS: tuple[Fault, ...] = get_args(Fault)
FIXED_FAULTS = FAULTS.index("node_stop")  # the rest are drawn apart, so a seed keeps its site

QUICK_S = 0.5  # within which the peers of a killed process find its sockets closed


class Nemesis:
    def __init__(self, rng: Random, nodes: Nodes, council: Council, owners: Owners) -> None:
        self._rng, self._nodes, self._council, self._owners = rng, nodes, council, owners
        self._clock, self._network, self._checker = council.clock, council.network, council.checker
        self.obstructions = Obstructions(rng, nodes, council)
        self.racks: Racks | None = None
        self._backups: dict[str, tuple[list[Copy], list[OutputKey]]] = {}
        self._repairs: dict[object, Callable[[], None]] = {}  # by the thing that is broken

    def plan(self, faults: Collection[Fault], span_s: float) -> None:
        rng, weather = self._rng, Weather()
        if "rack_lost" in faults:
            self.racks = Racks(rng, self._checker, self._council)
        if "late" in faults:
            weather.mean_delay_s, weather.stall_odds = rng.choice([0.2, 1]), rng.choice([0, 0.02])
        if "repeats" in faults:
            weather.repeat_odds = rng.choice([0.05, 0.3])
        self._network.weather = weather
        for fault, strike in self._strikes().items():
            most = {"cancel": 1, "commands": 25, "releases": 20, "lost": 20}.get(fault, 6)
            for _ in range(rng.randint(1, most) if fault in faults else 0):
                self._clock.at(rng.uniform(0, span_s), partial(self._strike, fault, strike))
        for _ in range(3):
            self._clock.at(rng.uniform(0, span_s), self._back_up)
        for _ in range(rng.randint(0, 3) if self._nodes.scenario.others else 0):
            self._clock.at(rng.uniform(0, span_s), self._lose_library)

    def heal(self) -> None:
        self._network.heal()
        for thing in list(self._repairs):
            self._repair(thing)

    def _strikes(self) -> dict[Fault, Callable[[], None]]:
        rng, council, owners = self._rng, self._council, self._owners
        return {
            "lost": lambda: self._network.cut(rng.choice(list(self._nodes)), 0),
            "failover": lambda: council.fail_over(rng.uniform(1, 4), 0, QUICK_S),
            "no_majority": lambda: council.fail_over(rng.uniform(20, 400), 0, None),
            "deposed": lambda: council.fail_over(rng.uniform(1, 4), self._length_s(), None),
            "node_restart": partial(self._kill_node, lambda _: None),
            "node_cut": self._cut_node,
            "node_wipe": partial(self._kill_node, self._wipe),
            "node_rollback": partial(self._kill_node, self._roll_back),
            "node_destroyed": partial(self._kill_node, self._destroy),
            "node_drain": self._drain,
            "node_obstructed": self._obstruct_node,
            "node_hung": self._hang_node,
            "node_and_leader": self._lose_node_and_leaders,
            "worker_obstructed": self._obstruct_worker,
            "node_stop": self._stop_node,
            "node_flaps": self._flap_node,
            "worker_hung": self._hang_worker,
            "tape_lost": self._lose_tape,
            "rack_lost": self._lose_rack,
            "node_turns": self._take_turns,
            "node_outage": self._kill_all_nodes,
            "rot": self._rot,
            "outputs_full": self._fill_outputs,
            "worker_kill": lambda: self._kill(rng.choice(self._nodes.workers)),
            "worker_pause": lambda: self._network.cut(
                rng.choice(self._nodes.workers), self._length_s()
            ),
            "worker_leaves": self._end_pilot,
            "worker_faulty": self._spoil_worker,
            "library_restart": lambda: self._kill(self._tape()),
            "drive_dies": self._kill_drive,
            "bad_read": self._spoil_read,
            "unreadable": self._spoil_cartridge,
            "bad_files": self._spoil_files,
            "tape_outage": self._spoil_every_cartridge,
            "repack": partial(owners.repack, council),
            "destination_down": lambda: self._repair_later(
                object(), council.destinations.cut_off(list(self._nodes.storage))
            ),
            "redirect": partial(owners.redirect, council),
            "destination_slow": self._slow_destinations,
            "in_the_way": lambda: self._repair_later(object(), council.destinations.obstruct()),
            "commands": partial(owners.steer, council),
            "releases": Releases(rng, self._nodes, council, owners).act,
            "cancel": partial(owners.cancel_one, council),
        }

    def _strike(self, fault: Fault, strike: Callable[[], None]) -> None:
        self._checker.seen[fault] += 1
        strike()

    def _length_s(self) -> float:
        """Shorter than any grace, near the workers', or past the storage nodes'."""
        return self._rng.uniform(0, self._rng.choice([5, 30, 200]))

    def _repair_later(self, thing: object, repair: Callable[[], None]) -> None:
        if thing not in self._repairs:
            self._repairs[thing] = repair
            self._clock.after(self._length_s(), partial(self._repair, thing))

    def _repair(self, thing: object) -> None:
        if repair := self._repairs.pop(thing, None):
            repair()

    def _kill(self, node: Node) -> None:
        if node.alive:
            if self._rng.random() < 0.5:  # the machine went too, so its sockets just fall silent
                self._network.cut(node, 0)
            node.kill(self._clock.now)
            self._repair_later(node, partial(self._revive, node))

    def _revive(self, node: Node) -> None:
        if not node.alive:
            node.restart(self._clock.now)
            self._network.dial(node)

    def _storage_node(self) -> StorageNode:
        return self._rng.choice(list(self._nodes.storage.values()))

    def _kill_node(self, damage: Callable[[StorageNode], None]) -> None:
        node = self._storage_node()
        self._kill(node)
        damage(node)

    def _obstruct_node(self) -> None:
        workers, tape = list(self._nodes.workers), list(self._nodes.tapes)
        callers = self._rng.choice([workers, workers, tape, workers + tape, workers[:1]])
        self._repair_later(object(), self.obstructions.cut(callers, [self._storage_node()]))

    def _obstruct_worker(self) -> None:
        worker, nodes = self._rng.choice(self._nodes.workers), list(self._nodes.storage.values())
        self._repair_later(object(), self.obstructions.cut([worker], nodes))

    def _stop_node(self) -> None:
        if (node := self._storage_node()).alive:
            node.stop(self._clock.now)
            self._repair_later(node, partial(self._revive, node))

    def _flap_node(self) -> None:
        self._repair_later(object(), self.obstructions.flap(self._storage_node()))

    def _hang_worker(self) -> None:
        worker = self._rng.choice(self._nodes.workers)
        if (worker, "hung") not in self._repairs:
            self._repair_later((worker, "hung"), self.obstructions.hang_disk(worker))

    def _lose_tape(self) -> None:
        """The one on duty is killed, or cut off from the leader or from the storage nodes."""
        tape, how = self.obstructions.on_duty(self._tape().library), self._rng.randrange(3)
        self.obstructions.time_relief(tape)
        if how == 0:
            self._kill(tape)
        elif how == 1:
            self._network.cut(tape, self._length_s())
        else:
            nodes = list(self._nodes.storage.values())
            self._repair_later(object(), self.obstructions.cut([tape], nodes))

    def _hang_node(self) -> None:
        node, length_s = self._storage_node(), self._length_s()
        self._network.hold_up(node, length_s)
        callers = [*self._nodes.workers, *self._nodes.tapes]
        self._clock.after(length_s, self.obstructions.cut(callers, [node]))

    def _lose_node_and_leaders(self) -> None:
        rng = self._rng
        rng.choice([partial(self._kill_node, lambda _: None), self._cut_node, self._hang_node])()
        for later_s in (0, 20, 50)[: rng.randint(1, 3)]:
            self._clock.after(later_s, partial(self._council.fail_over, 3, 0, QUICK_S))

    def _lose_rack(self) -> None:
        """A rack loses its power, its disks, or its machines. Or one node moves to another."""
        assert self.racks
        if self._rng.random() < 0.3:
            self._kill_node(lambda node: setattr(node, "rack", self.racks.draw_name()))
            return
        damage = self._rng.choice([lambda _: None, self._wipe, self._destroy])
        for node in self.racks.doomed():
            self._kill(node)
            damage(node)

    def _kill_all_nodes(self) -> None:
        for node in self._nodes.storage.values():
            self._kill(node)

    def _take_turns(self) -> None:
        """One node is away until its files are read again. It then returns while another is away,
        and loses its copies before that one is back.
        """
        first, second = self._rng.sample(list(self._nodes.storage.values()), 2)
        clock = self._clock
        lost_s, back_s = self._rng.choice([(15, 25), (7, 9)])  # the other is down by then, or not

        def hold_down(node: StorageNode) -> None:
            node.kill(clock.now)
            self._repairs.setdefault(node, partial(self._revive, node))

        def swap() -> None:
            if first in self._repairs:
                hold_down(second)
                clock.after(2, partial(self._repair, first))
                clock.after(lost_s, lambda: first.lose(list(first.staged), clock.now))
                clock.after(back_s, partial(self._repair, second))

        hold_down(first)
        clock.after(self._rng.uniform(70, 300), swap)

    def _cut_node(self) -> None:
        node, length_s = self._storage_node(), self._length_s()
        self._network.cut(node, length_s)
        if self._rng.random() < 0.7:  # else only the leader is out of its reach
            node.reachable = False
            self._repair_later((node, "cut"), lambda: setattr(node, "reachable", node.alive))

    def _lose_outputs(self, node: StorageNode, keys: list[OutputKey]) -> None:
        for key in keys:
            del node.outputs[key.attempt]
            if not self._checker.holders(key.attempt):
                self._checker.sole_copies_lost.add(key.attempt)

    def _wipe(self, node: StorageNode) -> None:
        node.wipe(self._clock.now)
        self._lose_outputs(node, list(node.outputs.values()))

    def _destroy(self, node: StorageNode) -> None:
        self._wipe(node)
        self._owners.taken_out.add(node.name)
        order = partial(self._declare_destroyed, node, node.incarnation)
        self._clock.after(self._rng.uniform(0, 20), order)

    def _declare_destroyed(self, node: StorageNode, incarnation: int) -> None:
        """Asked once and not again, since the word is true only while the node stays empty."""
        term = self._council.leader
        if term and node.incarnation == incarnation:
            term.engine.command(self._clock.now, 0, ChangeNode(node=node.name, verb="destroyed"))
            term.mark_dirty()

    def _back_up(self) -> None:
        self._council.log.checkpoint()
        for node in self._nodes.storage.values():
            self._backups[node.name] = list(node.staged.values()), list(node.outputs.values())

    def _roll_back(self, node: StorageNode) -> None:
        """The disk returns to how it was at a backup, if the node's share still covers that."""
        copies, keys = self._backups.get(node.name, ([], []))
        share_bytes = self._checker.books.shares[node.name]
        if self._owners.shrunk or sum(copy.size for copy in copies) > share_bytes:
            copies = []
        self._lose_outputs(node, [key for key in node.outputs.values() if key not in keys])
        node.outputs = {key.attempt: key for key in keys}
        gone = [copy for copy in copies if self._checker.ever_gone(copy.copy)]
        node.wipe(self._clock.now)
        for copy in copies:
            node.staged[copy.copy] = copy
            node.used_bytes += copy.size
            self._checker.resurrected(node, copy, copy in gone)

    def _drain(self) -> None:
        name, drain = self._storage_node().name, self._rng.random() < 0.7
        self._owners.taken_out.add(name)
        self._owners.command(
            self._council, ChangeNode(node=name, verb="drain" if drain else "undrain")
        )

    def _rot(self) -> None:
        """A node finds that one staged copy and one output no longer match their checksums."""
        node = self._storage_node()
        if node.alive and node.staged:
            node.lose([self._rng.choice(list(node.staged))], self._clock.now)
        if node.alive and (keys := list(node.outputs.values())):
            rotten = self._rng.choice(keys)
            self._lose_outputs(node, [rotten])
            node.report_rotten(rotten)

    def _fill_outputs(self) -> None:
        node = self._storage_node()
        node.set_full(True)
        self._repair_later((node, "full"), partial(node.set_full, False))

    def _slow_destinations(self) -> None:
        destinations = self._council.destinations
        destinations.slow = True
        self._repair_later(destinations, lambda: setattr(destinations, "slow", False))

    def _end_pilot(self) -> None:
        worker = self._rng.choice(self._nodes.workers)
        if worker.alive:
            worker.leave(self._clock.now)
            self._repair_later(worker, partial(self._revive, worker))

    def _spoil_worker(self) -> None:
        worker = self._rng.choice(self._nodes.workers)
        worker.faulty = True
        self._repair_later((worker, "faulty"), lambda: setattr(worker, "faulty", False))

    def _tape(self) -> TapeService:
        nodes = self._nodes
        return self._rng.choice(nodes.tapes) if nodes.scenario.others else nodes.tape

    def _lose_library(self) -> None:
        """Its services lose the leader for long, perhaps a new one, and read on meanwhile."""
        library, length_s = self._tape().library, self._rng.uniform(20, 1_000)
        self._checker.seen["libraries lost"] += 1
        for tape in self._nodes.tapes:
            if tape.library == library:
                self._network.cut(tape, length_s)
        if self._rng.random() < 0.5:
            self._council.fail_over(self._rng.uniform(1, 4), 0, QUICK_S)

    def _kill_drive(self) -> None:
        now, tape = self._clock.now, self._tape()
        drive = self._rng.randrange(self._nodes.scenario.libraries[tape.library].drives)
        tape.drives.outage(drive, now, now + self._length_s(), abrupt=True)

    def _spoil_read(self) -> None:
        tape = self._tape()
        if tape.reading:
            drive, read = self._rng.choice(list(tape.reading.items()))
            failure = ReadFailure(read.copy, "media", "the checksum is wrong")
            tape.drives.fail(self._clock.now, tape.drives.visit_in(drive), failure)

    def _spoil_files(self) -> None:
        """Some files fail for long enough to have their tasks held, and then heal."""
        if leader := self._council.leader:
            count, tape = len(leader.engine.context.catalog.files), self._tape()
            files = self._rng.sample(range(count), min(self._rng.choice([1, 3, 30]), count))
            tape.bad_files.update(files)
            self._repair_much_later(partial(tape.bad_files.difference_update, files))

    def _spoil_every_cartridge(self) -> None:
        if leader := self._council.leader:
            drives = self._tape().drives
            names = leader.engine.context.catalog.files.cartridge_names
            drives.unreadable.update(name.rpartition(":")[2] for name in names)
            self._repair_much_later(drives.unreadable.clear)

    def _repair_much_later(self, repair: Callable[[], None]) -> None:
        self._repairs[thing := object()] = repair
        self._clock.after(self._rng.uniform(100, 1_500), partial(self._repair, thing))

    def _spoil_cartridge(self) -> None:
        tape = self._tape()
        if visits := tape.drives.visits():
            cartridge = self._rng.choice(visits).cartridge
            tape.drives.unreadable.add(cartridge)
            self._repair_later(cartridge, lambda: tape.drives.unreadable.discard(cartridge))
