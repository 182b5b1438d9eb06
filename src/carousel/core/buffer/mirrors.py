"""Keeps a much-read file on several nodes, so that workers do not queue at one or depend on it.

`Buffer.verdict` says whether a mirror may go, as for any copy. One that may is *spare*: its room
counts as free, so no plan or proof need count it, and it yields to any other copy. One that may not
is *kept*, and its room is booked. That lasts until the copy that counts is within reach again, or a
mirror has been promoted, and has turned up as any unknown copy does.
journal/one-deleter-for-each-copy.md says why.
"""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field

import numpy as np

from carousel.core.buffer.copies import SHARED_CLAIMS, Buffer
from carousel.core.buffer.store import NO_FILES, Copy, Store
from carousel.core.buffer.table import UNKNOWN_S
from carousel.core.buffer.verdicts import Verdict
from carousel.core.context import Context
from carousel.core.interface import Peer
from carousel.core.peers.presence import Kind
from carousel.protocol.room import Mirrors, MirrorsHeld, PromoteMirror, TakeCopy

LEAST_CLAIMS = 64  # for a file's first mirror. Mirrors stay until the file is no longer hot
CLAIMS_PER_MIRROR = 1_000  # for the further ones, before the workers have come
MOST_MIRRORS = 16
MOST_FILES = 256
REMADE_BYTES_PER_S = 10**7  # at most, for a mirror that its node keeps dropping
SEARCH_S_PER_COPY = 2e-6  # between two searches of a large buffer, so that they cost about 1%


@dataclass(slots=True)
class _Holder:
    """A node that has said which mirrors it has, on this connection."""

    peer: Peer
    mirrors: dict[int, TakeCopy] = field(default_factory=dict)  # by file: ordered or whole
    whole: set[int] = field(default_factory=set)  # of their numbers
    kept: set[int] = field(default_factory=set)  # likewise

    @property
    def spare(self) -> list[TakeCopy]:
        return [it for it in self.mirrors.values() if it.copy not in self.kept]

    @property
    def order(self) -> Mirrors:
        return Mirrors(list(self.mirrors.values()), sorted(self.kept))


class Mirroring:
    def __init__(self, context: Context, buffer: Buffer) -> None:
        self._context, self._buffer, self._files = context, buffer, context.catalog.files
        self._holders: dict[Store, _Holder] = {}
        self._mirrored = NO_FILES
        self._promoted_at: dict[int, float] = {}  # by file
        self._resting: dict[tuple[Store, int], float] = {}  # until then, no order for that file
        self._awaited = NO_FILES  # hot, and on order: their mirrors are ordered as they arrive
        self._missed_since: dict[tuple[int, frozenset[str]], float] = {}  # by file and nodes
        self._search_at = self._searched_at = -math.inf
        self._seen: object = None

    def told(self, store: Store, peer: Peer, news: MirrorsHeld) -> None:
        whole = {it.copy for it in news.held}
        self._holders[store] = _Holder(peer, whole=whole, kept=set(news.kept))
        self._hold(store, [*news.coming, *news.held])
        self._seen = None

    def brings_within_reach(self, file: int, shunned: frozenset[str]) -> bool:
        """Have a hot file mirrored on a node that is not shunned. Return False if the file must be
        moved instead. A move would fail all attempts that name the old copy, and cure no queue.
        """
        if not self._holders or self._files.claims_at[file] < SHARED_CLAIMS:
            return False
        now, key = self._context.now, (file, shunned)
        for store, holder in self._holders.items():
            mirror = holder.mirrors.get(file)
            if mirror and mirror.copy in holder.whole and store.name not in shunned:
                self._missed_since.pop(key, None)
                return True
        return now < self._missed_since.setdefault(key, now) + self._context.durations.move_s

    def advance(self) -> None:
        """Call it before dispatch, so that a file's first attempts know of its mirrors."""
        if not self._holders or self._buffer.taking_in:
            return
        context, is_due = self._context, self._context.now >= self._search_at
        is_due |= bool(len(self._awaited) and self._buffer.servable[self._awaited].any())
        if is_due or self._seen is None or (len(self._mirrored) and self._seen != self._look()):
            self._review(search=is_due)
            self._seen = self._look()
        is_stale = context.now > self._searched_at  # a turn may have several steps
        if len(self._mirrored) or self._resting or self._missed_since or is_stale:
            context.wake(self._search_at)

    @property
    def _workers(self) -> int:
        return len(self._context.presences.of[Kind.WORKER])

    def _look(self) -> object:
        """Return all that calls for a review at once when it changes."""
        files = self._mirrored
        nodes = [(s.node.presence.state, s.node.peer, _lacks_room(s)) for s in self._holders]
        heat = np.searchsorted([1, SHARED_CLAIMS], self._files.claims[files], "right")
        is_over = self._buffer.left_bytes < 0
        return nodes, is_over, heat.tobytes(), self._buffer.index.holder[files].tobytes()

    def _review(self, search: bool) -> None:
        for store in [s for s, its in self._holders.items() if its.peer != s.node.peer]:
            del self._holders[store]
            self._buffer.book_mirrors(store, 0, store.kept_bytes + store.spare_mirror_bytes)
        holders = self._holders.items()
        before = {store: holder.order for store, holder in holders}
        for store, holder in holders:
            current = [it for it in holder.mirrors.values() if self._is_current(store, it)]
            holder.kept = {it.copy for it in current if self._must_stay(store, holder, it)}
            kept = holder.kept
            self._hold(store, [x for x in current if x.copy in kept or self._is_of_use(store, x)])
        self._yield_room()
        if search:
            self._order_more()
        for store, holder in holders:
            if holder.order != before[store]:
                self._context.send_eager(holder.peer, holder.order)
        files = {file for _, holder in holders for file in holder.mirrors}
        self._mirrored = np.array(sorted(files), np.int32)
        self._offer_or_promote()

    def _hold(self, store: Store, mirrors: list[TakeCopy]) -> None:
        (holder := self._holders[store]).mirrors = {it.file: it for it in mirrors}
        kept_bytes = sum([it.size for it in mirrors if it.copy in holder.kept])
        self._buffer.book_mirrors(store, kept_bytes, sum([it.size for it in mirrors]) - kept_bytes)

    def _yield_room(self) -> None:
        """End spare mirrors, the least read first, while a share or the limit is passed."""
        claims = self._files.claims_at
        for store, holder in self._holders.items():
            while holder.spare and (_lacks_room(store) or self._buffer.left_bytes < 0):
                coldest = min(holder.spare, key=lambda it: claims[it.file])
                self._hold(store, [it for it in holder.mirrors.values() if it is not coldest])

    def _staged(self, file: int) -> Copy | None:
        return self._buffer.by_file[file] if self._buffer.index.holder_at[file] else None

    def _is_current(self, store: Store, mirror: TakeCopy) -> bool:
        """Whether it has the bytes that the inventory now means by its file."""
        files, file = self._files, mirror.file
        if not 0 <= file < len(files):
            return False
        floor = max(store.node.facts.copy_floor, self._context.catalog.site.loss_floor)
        entry = files.size.item(file), files.floor.item(file)
        return (mirror.size, mirror.edition) == entry and mirror.copy >= floor

    def _must_stay(self, store: Store, holder: _Holder, mirror: TakeCopy) -> bool:
        """A kept mirror is released only as an ordinary copy, whose delete waits for the log."""
        copy = Copy(mirror.copy, mirror.file, mirror.size, store, self._context.now, UNKNOWN_S)
        copy.whole = mirror.copy in holder.whole
        verdict, was_kept = self._buffer.verdict(copy), mirror.copy in holder.kept
        return verdict is Verdict.KEEP or (verdict is Verdict.RELEASED and was_kept)

    def _is_of_use(self, store: Store, mirror: TakeCopy) -> bool:
        """A mirror has the bytes of the copy that it was made from, and perhaps of no later one.
        Readers wait for one that is coming, so its node must be up.
        """
        if self._files.claims_at[mirror.file] < SHARED_CLAIMS or store.node.facts.draining:
            return False
        if not (store.node.up or mirror.copy in self._holders[store].whole):
            return False
        return not (original := self._staged(mirror.file)) or original.id == mirror.source_copy

    def _order_more(self) -> None:
        context, claims, stores = self._context, self._files.claims, self._buffer.stores
        staged = np.concatenate([s.table.files() for s in stores if s.node.up] + [NO_FILES])
        pause_s = max(context.durations.mirror_check_s, SEARCH_S_PER_COPY * len(staged))
        self._searched_at, self._search_at = context.now, context.now + pause_s
        self._resting = {key: at for key, at in self._resting.items() if at > context.now}
        hot = staged[claims[staged] >= LEAST_CLAIMS]
        hottest = hot[np.argsort(-claims[hot].astype(np.int64), kind="stable")[:MOST_FILES]]
        holders = [it for it in self._holders.items() if it[0].node.up and not it[0].node.departing]
        counts = Counter(file for _, holder in holders for file in holder.mirrors)
        for file in hottest.tolist():
            if file not in counts and len(counts) >= MOST_FILES:
                continue
            if (lacking := _mirrors_for(int(claims[file]), self._workers) - counts[file]) > 0:
                self._order(self._buffer.by_file[file], lacking, holders)
                counts[file] += lacking
        since = context.now - 2 * context.durations.move_s
        self._missed_since = {key: at for key, at in self._missed_since.items() if at > since}
        for file, shunned in self._missed_since:
            others = [it for it in holders if it[0].name not in shunned]
            original = self._staged(file) if claims[file] >= SHARED_CLAIMS else None
            if original and not any(file in its.mirrors for _, its in others):
                self._order(original, 1, others)
        ordered = np.fromiter(self._buffer.ordered, np.int32)
        self._awaited = ordered[claims[ordered] >= LEAST_CLAIMS]

    def _order(self, old: Copy, count: int, holders: list[tuple[Store, _Holder]]) -> None:
        """Prefer nodes outside the original's failure domain, and then those with most room."""
        others = [(s, its) for s, its in holders if s is not old.store]
        others = [(s, its) for s, its in others if (s, old.file) not in self._resting]
        others = [(s, its) for s, its in others if old.file not in its.mirrors]
        fit = [it for it in others if _free_bytes(it[0]) >= old.size]
        fit.sort(key=lambda it: (it[0].node.domain == old.store.node.domain, -_free_bytes(it[0])))
        for store, holder in fit[:count]:
            if old.size > self._buffer.left_bytes:
                return
            self._resting[store, old.file] = self._context.now + old.size / REMADE_BYTES_PER_S
            mirror = self._buffer.order_to_take(self._context.new_id(), old)
            self._hold(store, [*holder.mirrors.values(), mirror])

    def _offer_or_promote(self) -> None:
        """A node has a reader wait for a mirror that is coming. For a crowd of workers, the
        original is offered last until all have come, so that it sends to the mirrors first.
        """
        context, by_file = self._context, defaultdict[int, list[tuple[Store, TakeCopy]]](list)
        for store, holder in self._holders.items():
            for mirror in holder.mirrors.values() if store.node.up else ():
                by_file[mirror.file].append((store, mirror))
        since = context.now - context.durations.mirror_check_s
        self._promoted_at = {file: at for file, at in self._promoted_at.items() if at > since}
        sources, kept_files, promoting = {}, set[int](), set[int]()
        for file, mirrors in by_file.items():
            if original := self._staged(file):
                sources[original.id] = self._sources(original, mirrors)
            if kept := [(s, it) for s, it in mirrors if it.copy in self._holders[s].kept]:
                kept_files.add(file)
            if kept and not self._may_return(file, original):
                promoting.add(file)
                if file not in self._promoted_at:
                    (store, mirror), self._promoted_at[file] = kept[0], context.now
                    context.send_eager(self._holders[store].peer, PromoteMirror(mirror.copy))
        self._buffer.offer_mirrors(sources, kept_files, promoting)

    def _sources(self, old: Copy, mirrors: list[tuple[Store, TakeCopy]]) -> list[tuple[str, int]]:
        alike = [(store, it.copy) for store, it in mirrors if it.source_copy == old.id]
        whole = [(store, copy) for store, copy in alike if copy in self._holders[store].whole]
        if not old.store.node.up:
            alike = whole
        elif alike == whole or self._workers <= 2 * len(alike):
            alike = [*whole, (old.store, old.id)]
        return [(store.name, copy) for store, copy in alike]

    def _may_return(self, file: int, original: Copy | None) -> bool:
        """Whether to wait for the copy that counts, which tasks may be reading in place. Only the
        readers of a hot file are sent to its mirrors meanwhile.
        """
        if original:
            return self._files.claims_at[file] >= SHARED_CLAIMS
        return bool(self._files.claims_at[file]) and self._awaits_a_listing()

    def _awaits_a_listing(self) -> bool:
        """Whether a new leader may yet hear of an original."""
        return any(not (node.presence.heard or node.given_up) for node in self._context.nodes)


def _mirrors_for(claims: int, workers: int) -> int:
    """With the root of the workers' number, the original and each mirror send equally often."""
    by_workers = math.isqrt(min(workers, claims))
    return min(max(1 + claims // CLAIMS_PER_MIRROR, by_workers), MOST_MIRRORS)


def _lacks_room(store: Store) -> bool:
    """A node has no room in a new leader's books until it has confirmed its share."""
    return bool(store.node.usable_bytes) and _free_bytes(store) < 0


def _free_bytes(store: Store) -> int:
    return store.room_bytes - store.used_bytes - store.spare_mirror_bytes
