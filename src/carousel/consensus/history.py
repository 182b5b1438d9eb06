"""A whole log, and how to piece one together from files that hold its frames."""

import dataclasses
import logging
import mmap
import os
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO, TypeVar

from msgspec.structs import replace

from carousel.common.streams import drop_cache
from carousel.consensus import frames, room
from carousel.consensus.frames import GENESIS, Base, Head, Kind, Sighting
from carousel.consensus.interface import Restored
from carousel.errors import Corrupt

log = logging.getLogger(__name__)
T = TypeVar("T")

CHUNK_BYTES, SECTOR_BYTES = 2**20, 4_096


@dataclass(frozen=True, slots=True)
class History:
    base: Base | None
    links: list[bytes]  # the frames after `base`, in order
    head: Head

    @property
    def base_sequence(self) -> int:
        return self.base.checkpoint.sequence if self.base else 0

    def frames(self) -> Iterator[bytes]:
        if self.base:
            yield frames.encode_base(self.base)
        yield from self.links
        yield frames.encode_head(self.head)

    def blobs(self) -> list[str]:
        names = set(self.base.checkpoint.blobs if self.base else ())
        return sorted(names.union(*(frames.decode_link(link).blobs for link in self.links)))

    def digest_at(self, sequence: int) -> bytes | None:
        """None before the base, and past the end."""
        if not self.base_sequence <= sequence <= self.head.sequence:
            return None
        if sequence > self.base_sequence:
            return frames.digest_of(self.links[sequence - self.base_sequence - 1])
        return self.base.digest if self.base else GENESIS

    def through(self, sequence: int) -> "History":
        digest = self.digest_at(sequence)
        if digest is None:
            raise ValueError(f"this log does not pass through {sequence}")
        redos = tuple(redo for redo in self.head.redos if redo[0] <= sequence)
        head = replace(self.head, sequence=sequence, digest=digest, redos=redos)
        count = sequence - self.base_sequence
        if any(isinstance(frames.decode_link(link).item, Restored) for link in self.links[count:]):
            head = replace(head, generation=0, origin=0)  # those are of the time after that restore
        return History(self.base, self.links[:count], head)


@dataclass(frozen=True, slots=True)
class Salvage:
    # The greatest log that is whole: from its newest checkpoint, and then from earlier ones, back
    # to one whose blobs are at hand. One that etcd refused is true, but nobody keeps its blobs.
    histories: list[History]
    greatest: Head | None  # whole or not
    epoch: int  # the greatest of any head
    unreadable: tuple[Path, ...] = ()  # in part
    # If the end is lost: the longest run of entries from a base, though no head names it.
    remnant: History | None = None

    @property
    def history(self) -> History | None:
        return self.histories[0] if self.histories else None

    def frames(self) -> Iterator[bytes]:
        """From which the same is found again."""
        if not self.histories:
            return
        *later, longest = self.histories
        yield from (frames.encode_base(one.base) for one in later if one.base)
        yield from longest.frames()
        if self.epoch > longest.head.epoch:
            yield frames.encode_head(Head(0, self.epoch, 0, b"", ""))  # of no log


def salvage(paths: Iterable[Path], at_hand: Callable[[Base], bool]) -> Salvage:
    """Find the greatest head in these files from which links lead back to a base. It blocks.

    etcd keeps each value in one piece, both in its write-ahead log and in its database. So this
    finds all that a member ever acknowledged, whether or not it learned of the commit.
    """
    with ExitStack() as stack:
        views: list[bytes | mmap.mmap] = []
        unreadable = []
        for path in paths:
            if size_bytes := path.stat().st_size:
                with path.open("rb") as file:
                    drop_cache(file.fileno())
                    # To touch a bad sector through a map is to die of SIGBUS.
                    if all(
                        _read(file, at, CHUNK_BYTES) for at in range(0, size_bytes, CHUNK_BYTES)
                    ):
                        view = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
                        views.append(stack.enter_context(view))
                        continue
                    log.error("a file of the log cannot be read in full", extra={"path": path})
                    unreadable.append(path)
                    views.append(b"".join(_sectors(file, size_bytes)))
        return dataclasses.replace(piece_together(views, at_hand), unreadable=tuple(unreadable))


def _sectors(file: BinaryIO, size_bytes: int) -> Iterator[bytes]:
    for at in range(0, size_bytes, SECTOR_BYTES):
        yield _read(file, at, SECTOR_BYTES) or bytes(SECTOR_BYTES)


def _read(file: BinaryIO, at: int, size_bytes: int) -> bytes | None:
    """None unless all can be read that the file has there."""
    data = b""
    try:
        while piece := os.pread(file.fileno(), size_bytes - len(data), at + len(data)):
            data += piece
    except OSError as error:
        if error.errno not in room.DAMAGE:
            raise
        return None
    return data


def piece_together(
    contents: Iterable[bytes | mmap.mmap], at_hand: Callable[[Base], bool] = lambda _: True
) -> Salvage:
    pile = _Pile()
    for content in contents:
        pile.add(content)
    heads = sorted(pile.each(Kind.HEAD, frames.decode_head), key=lambda h: h.rank, reverse=True)
    bases = {base.digest: base for base in pile.each(Kind.BASE, frames.decode_base)}
    broken: set[bytes] = set()
    history = next((found for head in heads if (found := pile.trace(head, bases, broken))), None)
    histories = []
    while history:
        histories.append(history)
        if history.base is None or at_hand(history.base):
            break
        del bases[history.base.digest]
        history = pile.trace(history.head, bases, broken)
    epoch = max((head.epoch for head in heads), default=0)
    is_whole = histories and histories[0].head == heads[0]
    remnant = None if is_whole else pile.remnant(epoch, heads[0].redos if heads else (), bases)
    return Salvage(histories, heads[0] if heads else None, epoch, remnant=remnant)


class _Pile:
    def __init__(self) -> None:
        self._seen: defaultdict[bytes, list[tuple[bytes | mmap.mmap, Sighting]]]
        self._seen = defaultdict(list)

    def add(self, view: bytes | mmap.mmap) -> None:
        for sighting in frames.scan(view):
            self._seen[sighting.digest].append((view, sighting))

    def each(self, kind: Kind, decode: Callable[[bytes], T]) -> Iterator[T]:
        for digest, places in self._seen.items():
            if any(sighting.kind == kind for _, sighting in places) and (
                found := self._read(digest, decode)
            ):
                yield found[1]

    def trace(self, head: Head, bases: dict[bytes, Base], broken: set[bytes]) -> History | None:
        """`broken` remembers dead ends, so that trying every head takes linear time."""
        links: list[bytes] = []
        digest = head.digest
        while digest != GENESIS and digest not in bases:
            found = None if digest in broken else self._read(digest, frames.decode_link)
            if found is None:
                broken.update(map(frames.digest_of, links))
                return None
            links.append(found[0])
            digest = found[1].previous
        return History(bases.get(digest), links[::-1], head)

    def remnant(
        self, epoch: int, redos: tuple[tuple[int, str], ...], bases: dict[bytes, Base]
    ) -> History | None:
        """Its head claims no generation, so a restore takes nothing about it for granted."""
        ends = [(base.checkpoint.sequence, base.digest) for base in bases.values()]
        for kind in Kind.ENTRY, Kind.RESTORED:
            ends += [(it.item.sequence, it.digest) for it in self.each(kind, frames.decode_link)]
        heads = (Head(0, epoch, *end, "", redos=redos) for end in sorted(ends, reverse=True))
        broken: set[bytes] = set()
        found = next(filter(None, (self.trace(head, bases, broken) for head in heads)), None)
        return found and found.through(found.head.sequence)

    def _read(self, digest: bytes, decode: Callable[[bytes], T]) -> tuple[bytes, T] | None:
        for view, sighting in self._seen.get(digest, ()):
            frame = view[sighting.start : sighting.end]
            with suppress(Corrupt):
                return frame, decode(frame)
        return None
