"""The tape services: in each library one is on duty and gets every read, and the others stand by.

Reads are soft state, so relief is no more than a restart of the service with an empty queue. One
that goes on reading after it was relieved can only waste a drive: the nodes refuse its copies.
"""

import math

from msgspec.structs import replace

from carousel.core.catalog import records as r
from carousel.core.context import Context
from carousel.core.interface import Peer
from carousel.core.peers.presence import DOWN, UP, Kind, Presence
from carousel.protocol.tape import MAIN, TakeBack, Tally, TapeHello, TapeReport

TURN_FACTOR = 30  # after a turn of duty so many times `_least_fault_s`, any fault will do
CALM_MOUNTS, LEAST_CALM_S = (
    1.5,
    30,
)  # with two services up for so long, earlier changes are forgotten


class TapeServices:
    def __init__(self, context: Context) -> None:
        libraries = dict.fromkeys(context.settings.tape_services.values())
        self._presences = context.presences
        self.by_library = {library: LibraryServices(context, library) for library in libraries}
        self.tallies: dict[str, Tally] = {}  # the latest of each service

    def hello(self, peer: Peer, hello: TapeHello) -> bool:
        """Whether it is on duty. One whose library the leader does not know never is."""
        if services := self.by_library.get(hello.library):
            return services.hello(peer, hello)
        self._presences.put_on_duty(MAIN, self.by_library[MAIN].on_duty.name)
        return False

    def report(self, peer: Peer, report: TapeReport) -> bool:
        """Whether it is no standby."""
        return all(services.report(peer, report) for services in self.by_library.values())

    def tally(self, _: Peer, tally: Tally) -> None:
        self.tallies[tally.service] = tally

    def gone(self, peer: Peer) -> None:
        for services in self.by_library.values():
            services.gone(peer)


class LibraryServices:
    """The services of one library."""

    def __init__(self, context: Context, library: str) -> None:
        self._context, self._library = context, library
        self._standbys: dict[Peer, TapeHello] = {}  # what each would say in a hello now
        self._relieved_at = -math.inf
        self._least_fault_s = 0.0  # for which one that is still connected is relieved
        self._calm_s: float = LEAST_CALM_S
        self._calm_since: float | None = None  # the one on duty and a standby have been up
        names = [name for name, its in context.settings.tape_services.items() if its == library]
        relief = context.catalog.site.reliefs.get(library)
        recorded = relief.service if relief else context.catalog.site.tape_service
        expected = [context.presences.expect(Kind.TAPE, name, context.now) for name in names]
        self.on_duty: Presence = expected[names.index(recorded) if recorded in names else 0]
        context.presences.put_on_duty(library, self.on_duty.name)

    def hello(self, peer: Peer, hello: TapeHello) -> bool:
        """Whether it is on duty. If not, it gives up what it had queued."""
        context = self._context
        mount_s = hello.timing.mount_s + hello.timing.unmount_s
        context.presences.price_a_mount(mount_s, self._library)
        self._calm_s = max(CALM_MOUNTS * mount_s, LEAST_CALM_S)
        context.presences.put_on_duty(self._library, self.on_duty.name)
        relief = context.catalog.site.reliefs.get(self._library)
        if self._library != MAIN and not (relief and relief.service):
            context.record(r.TapeRelieved(context.now, self.on_duty.name, 0, self._library))
        if hello.name == self.on_duty.name:
            return True
        self._standbys[peer] = replace(hello, visits=[])
        if copies := [read.copy for visit in hello.visits for read in visit.reads]:
            context.send(peer, TakeBack(copies))  # once the log shows that this is the leader
        return False

    def report(self, peer: Peer, report: TapeReport) -> bool:
        """Whether it is on duty."""
        if hello := self._standbys.get(peer):
            hello.drives = list({d.drive: d for d in (*hello.drives, *report.drives)}.values())
            if report.obstacles is not None:
                hello.obstacles = report.obstacles
        return hello is None

    def gone(self, peer: Peer) -> None:
        self._standbys.pop(peer, None)

    def relieve(self) -> tuple[Peer, TapeHello] | None:
        """If the one on duty is down, turn to a standby that is up, and return its hello."""
        context = self._context
        if self._least_fault_s:
            self._watch_for_calm()
        for peer in self._standbys if self.on_duty.state is DOWN else ():
            if (relief := context.presences.at[peer]).state is UP and relief.answers:
                if context.now < (due_at := self._relief_due_at()):
                    context.wake(due_at)
                    return None
                self._end_turn()
                self.on_duty = relief
                context.presences.put_on_duty(self._library, relief.name)
                context.record(
                    r.TapeRelieved(context.now, relief.name, context.next_id, self._library)
                )
                return peer, self._standbys.pop(peer)
        return None

    def _watch_for_calm(self) -> None:
        """Reads have had time to finish in such a spell, so the two no longer falter in turn."""
        now, standbys = self._context.now, map(self._context.presences.at.get, self._standbys)
        if self._calm_since is not None and now - self._calm_since >= self._calm_s:
            self._least_fault_s, self._calm_since = 0, None
        elif self.on_duty.state is not UP or not any(it and it.state is UP for it in standbys):
            self._calm_since = None
        elif self._calm_since is None:
            self._calm_since = now

    def _relief_due_at(self) -> float:
        """Each relief takes back every read, so two that falter in turn would never finish one."""
        if self.on_duty.peer is None:
            return -math.inf
        least_s = self._least_fault_s
        return min(self.on_duty.since + least_s, self._relieved_at + TURN_FACTOR * least_s)

    def _end_turn(self) -> None:
        now, backoff = self._context.now, self._context.durations.relief
        longer_s = backoff.following(self._least_fault_s)
        if now - self._relieved_at > 2 * TURN_FACTOR * longer_s:
            self._least_fault_s = 0
        elif self.on_duty.peer is not None:
            self._least_fault_s = longer_s
        self._relieved_at = now
