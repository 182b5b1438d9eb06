"""The one way to carry out a Ready: in a coordinator, in the simulator and in the tests.

The core runs ahead of the log, so whatever depends on a record waits here until it is durable.
One append is in flight at a time, and the next gathers behind it.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from carousel.core.catalog import records as r
from carousel.core.interface import Job, Lookup, Peer, Ready
from carousel.errors import CarouselError
from carousel.protocol.base import Message
from carousel.protocol.commands import Outcome
from carousel.protocol.storage import Delete, Unlink
from carousel.protocol.tape import FileNeeds

Sends = list[tuple[Peer, Message]]
Answer = Outcome | CarouselError
_DELETES = (Delete, Unlink, FileNeeds)


@dataclass(slots=True)
class _Append:
    """What waits for one append to the log."""

    sends: Sends = field(default_factory=list)
    then: list[Callable[[], None]] = field(default_factory=list)
    # Until it is durable, a file id could yet mean other bytes, or a campaign not have started.
    holds_eager: bool = False


class Outbox:
    """`store` adds records to the next append. Whenever `append_due`, the caller takes what it
    has stored, calls `appending`, writes to the log, and calls `appended`.
    """

    def __init__(
        self,
        *,
        store: Callable[[list[r.Record]], None],
        send: Callable[[Sends], None],
        answer: Callable[[int, Answer], None],
        drop: Callable[[Peer], None],
        run: Callable[[Job], None],
        look_up: Callable[[Lookup], None] = lambda _: None,  # only deliveries need a ledger
    ) -> None:
        self._store, self._send, self._answer = store, send, answer
        self._drop, self._run, self._look_up = drop, run, look_up
        self._next: _Append | None = None
        self._in_flight: _Append | None = None

    @property
    def append_due(self) -> bool:
        return self._next is not None

    def carry_out(self, ready: Ready) -> None:
        if ready.records:
            self._store(ready.records)
            self._gathering().holds_eager |= any(
                isinstance(record, r.FilesAdded | r.FilesCorrected | r.Settled)
                for record in ready.records
            )
        # Even an answer that changed nothing takes an append: a deposed leader's may be stale.
        for request, answer in ready.replies:
            self.when_durable(partial(self._answer, request, answer))
        # So does a delete: a successor may have accepted claims on the file.
        if not self._next and any(type(message) in _DELETES for _, message in ready.sends):
            self._gathering()
        for lookup in ready.lookups:
            self.when_durable(partial(self._look_up, lookup))
        pending = [append for append in (self._next, self._in_flight) if append]
        self._send_after([append for append in pending if append.holds_eager], ready.eager)
        self._send_after(pending, ready.sends)
        for peer in ready.drops:
            self._drop(peer)
        for job in ready.jobs:
            self._run(job)

    def carry_out_at_once(self, ready: Ready) -> None:
        """For a log that takes no time and never fails."""
        self.carry_out(ready)
        if self.append_due:
            self.appending()
            self.appended()

    def when_durable(self, then: Callable[[], None]) -> None:
        """Call `then` after an append that has yet to begin, which proves that we still lead."""
        self._gathering().then.append(then)

    def appending(self) -> None:
        self._in_flight, self._next = self._next, None

    def appended(self) -> None:
        done, self._in_flight = self._in_flight, None
        if done:
            self._send(done.sends)
            for then in done.then:
                then()

    def _gathering(self) -> _Append:
        if self._next is None:
            self._next = _Append()
        return self._next

    def _send_after(self, latest_first: list[_Append], sends: Sends) -> None:
        if latest_first:
            latest_first[0].sends.extend(sends)
        elif sends:
            self._send(sends)
