"""The log's keys in etcd, and the transactions on them. Each is safe to repeat.

    state      "open" once the generation is loaded; "closed" when it must be formed anew
    leader     who leads, in which epoch; written again as a heartbeat
    head       the end of the log
    base       the last checkpoint;  trimmed: its sequence number
    link/N     entry N;  blobs/N: the blobs that it, or the checkpoint at N, names
    seat       the coordinator that is replacing its member

Keys begin with the generation's token, so a call that reaches another generation finds nothing.
"""

from collections.abc import Iterator
from dataclasses import dataclass

import msgspec
from msgspec.structs import replace

from carousel.consensus import frames
from carousel.consensus.frames import Base, Head
from carousel.consensus.gateway import Gateway, Json, Pair, changed_at, delete, get, holds, put
from carousel.consensus.history import History
from carousel.consensus.peers import Generation
from carousel.errors import Corrupt, Unavailable

OPEN, CLOSED = b"open", b"closed"
BATCH_BYTES = 2**21  # that one request should carry
BATCH_LINKS = 500
BULK_TIMEOUT_S = 10
LAST_SEQUENCE = 2**63


class Tenure(msgspec.Struct, frozen=True):
    name: str = ""  # empty once the leader has resigned
    epoch: int = 0
    nonce: str = ""


@dataclass(frozen=True, slots=True)
class View:
    """The small keys at one moment."""

    revision: int
    state: bytes
    tenure: Tenure
    beat: int  # the revision at which `leader` was last written
    head_frame: bytes
    base_sequence: int
    links: list[bytes]

    @property
    def head(self) -> Head:
        return frames.decode_head(self.head_frame)


class Store:
    def __init__(self, gateway: Gateway, generation: Generation) -> None:
        self.gateway, self.generation = gateway, generation
        self._prefix = prefix = generation.token.encode() + b"/"
        # The small keys share a folder, so that one range reads them.
        self._state, self._leader = prefix + b"log/state", prefix + b"log/leader"
        self._head, self._trimmed = prefix + b"log/head", prefix + b"log/trimmed"
        self._base, self._seat = prefix + b"base", prefix + b"seat"

    async def view(self, after: int = 0, count: int = 0, timeout_s: float = BULK_TIMEOUT_S) -> View:
        """With up to `count` links that follow entry `after`, unless they have been trimmed."""
        reads = [get(self._prefix + b"log/", self._prefix + b"log0")]
        if count:
            reads.append(get(self._link(after + 1), self._link(after + 1 + count)))
        reply = await self.gateway.txn((), reads, timeout_s=timeout_s)
        found = {pair.key: pair for pair in reply.pairs}
        state, leader, head, trimmed = (
            found.pop(key, Pair(key))
            for key in (self._state, self._leader, self._head, self._trimmed)
        )
        tenure = msgspec.json.decode(leader.value or b"{}", type=Tenure)
        base_sequence = int(trimmed.value or b"0")
        links = [pair.value for pair in found.values()] if base_sequence <= after else []
        revision = reply.header.revision
        return View(
            revision, state.value, tenure, leader.mod_revision, head.value, base_sequence, links
        )

    async def open_view(self, after: int = 0, count: int = 0) -> View:
        try:
            view = await self.view(after, count)
        except Unavailable:
            if count <= 1:
                raise
            # Large entries may follow small ones, and make a reply too slow or, before etcd
            # 3.4.17, too large: its gateway then passes on 4 MiB at most.
            return await self.open_view(after, count // 4 or 1)
        if view.state != OPEN:
            raise Unavailable(f"generation {self.generation.number} is not open")
        return view

    async def confirms(self, tenure: Tenure) -> bool:
        """Say whether the tenure is still the leader's, by the word of a majority.

        Many releases of etcd can give a stale read after a pause. A transaction with a delete goes
        through etcd's own log instead, and this delete finds no key.
        """
        nothing = delete(self._prefix + b"absent")
        reads = get(self._state), get(self._leader)
        reply = await self.gateway.txn((), [nothing, *reads], timeout_s=BULK_TIMEOUT_S)
        found = {pair.key: pair.value for pair in reply.pairs}
        if found.get(self._state) != OPEN:
            raise Unavailable(f"generation {self.generation.number} is not open")
        return found.get(self._leader) == msgspec.json.encode(tenure)

    async def base(self) -> Base:
        reply = await self.gateway.txn((), [get(self._base)], timeout_s=BULK_TIMEOUT_S)
        if not reply.pairs:
            raise Unavailable(f"generation {self.generation.number} has ended")
        return frames.decode_base(reply.pairs[0].value)

    async def named_blobs(self) -> set[str]:
        reads = [get(self._blobs(0), self._blobs(LAST_SEQUENCE))]
        reply = await self.gateway.txn((), reads, timeout_s=BULK_TIMEOUT_S)
        return {name for pair in reply.pairs for name in pair.value.decode().split()}

    async def history(self) -> History:
        """The log as far as it reached when this was called."""
        head = (await self.open_view()).head
        base: Base | None = None
        links: list[bytes] = []
        position, count = 0, 1
        while position < head.sequence:
            view = await self.open_view(position, min(count, head.sequence - position))
            if view.base_sequence > position:
                base, links = await self.base(), []
                position, head = base.checkpoint.sequence, (await self.open_view()).head
                continue
            if not view.links:
                raise Corrupt(f"etcd lacks entry {position + 1} of the log")
            links += view.links
            position, count = position + len(view.links), next_count(view.links)
        return History(base, links, head)

    async def applied(self) -> tuple[str, int]:
        """This member's id, and how far it has got in this generation."""
        found = await self.gateway.peek(self._state)
        return found.header.member_id, found.header.revision if found.kvs else 0

    def loading(self, history: History) -> Iterator[list[Json]]:
        """The batches for `load`. The head comes last, so a disk that has it has the whole log."""
        batch, size_bytes = [], 0
        if history.base:
            yield self._puts_for_base(history.base)
        for frame in history.links:
            link = frames.decode_link(frame)
            batch += self._puts_for_link(link.item.sequence, frame, link.blobs)
            size_bytes += len(frame)
            if size_bytes >= BATCH_BYTES or len(batch) >= BATCH_LINKS:
                yield batch
                batch, size_bytes = [], 0
        yield [*batch, put(self._head, frames.encode_head(history.head)), put(self._state, OPEN)]

    async def load(self, batch: list[Json]) -> None:
        await self.gateway.txn([changed_at(self._state, 0)], batch, timeout_s=BULK_TIMEOUT_S)

    async def close(self) -> None:
        await self.gateway.txn([holds(self._state, OPEN)], [put(self._state, CLOSED)])

    async def take_office(self, seen: View, tenure: Tenure, timeout_s: float) -> int | None:
        """Take over if nothing has happened since `seen`, and give the head the new epoch.

        Returns the revision of the heartbeat.
        """
        still = [changed_at(self._leader, seen.beat), holds(self._head, seen.head_frame)]
        head = put(self._head, frames.encode_head(replace(seen.head, epoch=tenure.epoch)))
        return await self._put_tenure(still, tenure, timeout_s, head)

    async def beat(self, tenure: Tenure, last: int, timeout_s: float) -> int | None:
        """None if the tenure is no longer the leader's.

        It counts only if the last heartbeat was seen to land. So a leader that can send but not
        hear falls silent.
        """
        still = [*self._fence(tenure), changed_at(self._leader, last)]
        return await self._put_tenure(still, tenure, timeout_s)

    async def resign(self, tenure: Tenure, timeout_s: float) -> None:
        vacant = put(self._leader, msgspec.json.encode(Tenure(epoch=tenure.epoch)))
        await self.gateway.txn(self._fence(tenure), [vacant], timeout_s=timeout_s)

    async def advance(
        self, tenure: Tenure, old: Head, new: Head, link: bytes, blobs: list[str], timeout_s: float
    ) -> bool:
        """Move the head, over one link. False if the tenure is no longer the leader's."""
        frame = frames.encode_head(new)
        puts = self._puts_for_link(new.sequence, link, blobs)
        still = [*self._fence(tenure), holds(self._head, frames.encode_head(old))]
        reply = await self.gateway.txn(
            still, [*puts, put(self._head, frame)], [get(self._head)], timeout_s
        )
        return reply.succeeded or [pair.value for pair in reply.pairs] == [frame]

    async def trim(
        self, tenure: Tenure, base: Base, old_sequence: int, timeout_s: float
    ) -> int | None:
        """Record a checkpoint. Returns a revision to compact to, or None as `beat` does."""
        sequence = base.checkpoint.sequence
        drops = [
            delete(self._link(0), self._link(sequence + 1)),
            delete(self._blobs(0), self._blobs(sequence)),
        ]
        # Or else a late copy of this request could undo a later checkpoint.
        older = {"key": self._trimmed, "target": "VALUE", "result": "LESS", "value": _pad(sequence)}
        first = changed_at(self._trimmed, 0)
        reply = await self.gateway.txn(
            [*self._fence(tenure), older if old_sequence else first],
            [*drops, *self._puts_for_base(base)],
            [get(self._trimmed)],
            timeout_s,
        )
        landed = reply.succeeded or [pair.value for pair in reply.pairs] == [_pad(sequence)]
        return reply.header.revision if landed else None

    async def take_seat(self, name: str) -> tuple[str, int]:
        """Who has it now, and since which revision. It never lapses: a holder may be paused."""
        is_open, read = holds(self._state, OPEN), get(self._seat)
        for vacancy in (changed_at(self._seat, 0), holds(self._seat, name.encode())):
            take = put(self._seat, name.encode())
            reply = await self.gateway.txn([is_open, vacancy], [take], [read])
            if reply.succeeded:
                return name, reply.header.revision
        if not reply.pairs or reply.pairs[0].value == name.encode():
            raise Unavailable("another try at joining")
        return reply.pairs[0].value.decode(), reply.pairs[0].mod_revision

    async def free_seat(self, taken_at: int) -> None:
        await self.gateway.txn([changed_at(self._seat, taken_at)], [delete(self._seat)])

    async def _put_tenure(
        self, still: list[Json], tenure: Tenure, timeout_s: float, *also: Json
    ) -> int | None:
        value = msgspec.json.encode(tenure)
        read = get(self._leader)
        reply = await self.gateway.txn(
            still, [put(self._leader, value), *also, read], [read], timeout_s
        )
        return next((pair.mod_revision for pair in reply.pairs if pair.value == value), None)

    def _fence(self, tenure: Tenure) -> list[Json]:
        return [holds(self._leader, msgspec.json.encode(tenure))]

    def _puts_for_link(self, sequence: int, frame: bytes, blobs: list[str]) -> list[Json]:
        named = [put(self._blobs(sequence), " ".join(blobs).encode())] if blobs else []
        return [put(self._link(sequence), frame), *named]

    def _puts_for_base(self, base: Base) -> list[Json]:
        sequence = base.checkpoint.sequence
        return [
            put(self._base, frames.encode_base(base)),
            put(self._trimmed, _pad(sequence)),
            put(self._blobs(sequence), " ".join(base.checkpoint.blobs).encode()),
        ]

    def _link(self, sequence: int) -> bytes:
        return self._prefix + b"link/" + _pad(sequence)

    def _blobs(self, sequence: int) -> bytes:
        return self._prefix + b"blobs/" + _pad(sequence)


def next_count(links: list[bytes]) -> int:
    """How many links to read next, to judge by these."""
    return max(2, min(BATCH_LINKS, 4 * len(links), BATCH_BYTES // max(map(len, links))))


def _pad(sequence: int) -> bytes:
    return b"%020d" % sequence
