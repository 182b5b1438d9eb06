"""A whole log, and how to piece one together from files that hold its frames."""

import mmap
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

from carousel.consensus import frames
from carousel.consensus.frames import GENESIS, Base, Head, Kind, Sighting
from carousel.errors import Corrupt

T = TypeVar("T")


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


@dataclass(frozen=True, slots=True)
class Salvage:
    history: History | None  # the greatest that is whole
    greatest: Head | None  # whole or not


def salvage(paths: Iterable[Path]) -> Salvage:
    """Find the greatest head in these files from which links lead back to a base. It blocks.

    etcd keeps each value in one piece, both in its write-ahead log and in its database. So this
    finds all that a member ever acknowledged, whether or not it learned of the commit.
    """
    with ExitStack() as stack:
        views = []
        for path in paths:
            if path.stat().st_size:
                with path.open("rb") as file:
                    view = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
                views.append(stack.enter_context(view))
        return piece_together(views)


def piece_together(contents: Iterable[bytes | mmap.mmap]) -> Salvage:
    pile = _Pile()
    for content in contents:
        pile.add(content)
    heads = sorted(pile.each(Kind.HEAD, frames.decode_head), reverse=True)
    bases = {base.digest: base for base in pile.each(Kind.BASE, frames.decode_base)}
    broken: set[bytes] = set()
    whole = (found for head in heads if (found := pile.trace(head, bases, broken)))
    return Salvage(next(whole, None), heads[0] if heads else None)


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

    def _read(self, digest: bytes, decode: Callable[[bytes], T]) -> tuple[bytes, T] | None:
        for view, sighting in self._seen.get(digest, ()):
            frame = view[sighting.start : sighting.end]
            with suppress(Corrupt):
                return frame, decode(frame)
        return None
