"""The tape service in virtual time: the library's own drives, feeding modelled storage nodes."""

from collections.abc import Mapping

from carousel.core.catalog.bulk import FileBatch
from carousel.protocol.base import Message
from carousel.protocol.tape import (
    Read,
    ReadFailure,
    Recall,
    TakeBack,
    TapeHello,
    TapeReport,
    qualified,
)
from carousel.sim.scenario import Scenario
from carousel.sim.storage import StorageNode
from carousel.sim.wire import Node, Wire
from carousel.tape.drives import Drives


class TapeObserver:
    """Is told what the drives really do. This one keeps nothing."""

    def mounted(self, drive: int, cartridge: str, start_s: float, end_s: float) -> None:
        """A mount is over."""

    def read(self, drive: int, read: Read, start_s: float, end_s: float, aborted: bool) -> None:
        """A read is over."""


class TapeService(Node):
    def __init__(
        self,
        wire: Wire,
        observer: TapeObserver,
        scenario: Scenario,
        files: FileBatch,
        storage: Mapping[str, StorageNode],
        name: str,
        library: str,
    ) -> None:
        super().__init__(wire)
        self._observer = observer
        self.name, self._scenario, self._storage = name, scenario, storage
        self.library, self._first_drive = library, scenario.drives.index(library)
        self._positions, self._seconds = files.first.position.data, files.second
        self.bad_files: set[int] = set()  # whose reads come out corrupt
        self._failures: list[ReadFailure] = []
        self.drives = self._power_on(0)

    def _power_on(self, now: float) -> Drives:
        self.reading: dict[int, Read] = {}  # by drive
        self.loaded = 0  # drives that hold a cartridge
        machine = self._scenario.libraries[self.library]
        drives = Drives(machine.timing, count := machine.drives, self, now)
        for event in self._scenario.events:
            if event.count and event.to_s > now and event.library == self.library:
                for drive in range(count - event.count, count):
                    drives.outage(drive, max(event.from_s, now), event.to_s)
        return drives

    def greet(self, now: float) -> None:
        drives = self.drives
        drives.take_report(now)
        self._failures = []
        self.send(
            TapeHello(
                drives.timing, drives.drives(now), drives.visits(), [], self.name, self.library
            )
        )

    def receive(self, message: Message, now: float) -> None:
        if isinstance(message, Recall):
            self.drives.recall(now, message, self._places(message))
        elif isinstance(message, TakeBack):
            self.drives.take_back(now, message.copies)

    def _places(self, order: Recall) -> list[int]:
        places, seconds = [self._positions[read.file] for read in order.reads], self._seconds
        if seconds and self._scenario.others:
            name = qualified(self.library, order.cartridge)
            for number, read in enumerate(order.reads):
                if (its := seconds.cartridge.item(read.file)) >= 0 and seconds.names[its] == name:
                    places[number] = seconds.position.item(read.file)
        return places

    def flush(self, now: float) -> None:
        if self._failures:
            self.send(TapeReport(self._failures))
            self._failures = []
        if report := self.drives.take_report(now):
            self.send(report)

    def mount_began(self, drive: int, cartridge: str, start_s: float, /) -> None:
        self.loaded += 1

    def mount_ended(self, drive: int, cartridge: str, start_s: float, end_s: float, /) -> None:
        self.loaded -= 1
        name = qualified(self.library, cartridge)
        self._observer.mounted(self._first_drive + drive, name, start_s, end_s)

    def read_began(self, drive: int, read: Read, start_s: float, end_s: float, /) -> bool:
        admitted = self._storage[read.node].admit(read, start_s)
        if admitted:
            self.reading[drive] = read
        return admitted

    def read_ended(
        self, drive: int, read: Read, start_s: float, end_s: float, aborted: bool, /
    ) -> None:
        del self.reading[drive]
        self._observer.read(self._first_drive + drive, read, start_s, end_s, aborted)
        node = self._storage[read.node]
        if not aborted and read.file in self.bad_files:
            self._break_off(read, end_s)
            self._failures.append(ReadFailure(read.copy, "media", "the checksum is wrong"))
        elif aborted or not (node.reachable and node.complete(read.copy)):
            self._break_off(read, end_s)
            if not aborted:
                self._failures.append(ReadFailure(read.copy, "node", "the transfer broke"))

    def _break_off(self, read: Read, now: float) -> None:
        node = self._storage[read.node]
        if node.alive:
            node.lose([read.copy], now)

    def kill(self, now: float) -> None:
        """The library forgets its queue, and its drives are unloaded."""
        self.disconnect()
        self.alive = False
        for read in self.reading.values():
            self._break_off(read, now)
        self.drives = self._power_on(now)

    def restart(self, now: float) -> None:
        self.alive = True
