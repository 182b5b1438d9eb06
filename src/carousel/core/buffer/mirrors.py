"""Keeps a much-read file on several nodes, so that workers do not queue at one or depend on it.

Mirrors are not in the buffer's books, so no plan or proof counts them. They use only room that the
books show as free, and a node drops them by itself before it would refuse a copy. If the copy that
counts is lost, a mirror is promoted, and turns up as any unknown copy does.
journal/shared-inputs.md says why.
"""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field

import numpy as np

from carousel.core.buffer.copies import SHARED_CLAIMS, Buffer
from carousel.core.buffer.store import NO_FILES, Copy, Store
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
    size_bytes: int = 0

    def keep(self, mirrors: list[TakeCopy]) -> None:
        self.mirrors = {it.file: it for it in mirrors}
        self.size_bytes = sum([it.size for it in mirrors])


class Mirroring:
    def __init__(self, context: Context, buffer: Buffer) -> None:
        self._context, self._buffer, self._files = context, buffer, context.catalog.files
        self._holders: dict[Store, _Holder] = {}
        self._mirrored = NO_FILES
        self._promoted_at: dict[int, float] = {}  # by file
        self._resting: dict[tuple[Store, int], float] = {}  # until then, no order for that file
        self._awaited = NO_FILES  # hot, and on order: their mirrors are ordered as they arrive
        self._missed_since: dict[tuple[int, frozenset[str]], float] = {}  # by file and nodes
        self._search_at = -math.inf
        self._seen: object = None

    def told(self, store: Store, peer: Peer, news: MirrorsHeld) -> None:
        holder = self._holders[store] = _Holder(peer, whole={it.copy for it in news.held})
        holder.keep([*news.coming, *news.held])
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
        if len(self._mirrored) or self._resting or self._missed_since or not is_due:
            context.wake(self._search_at)

    @property
    def _workers(self) -> int:
        return len(self._context.presences.of[Kind.WORKER])

    def _look(self) -> object:
        """Return all that calls for a review at once when it changes."""
        files, holders = self._mirrored, self._holders.items()
        nodes = [(s.node.presence.state, s.node.peer, _lacks_room(s, its)) for s, its in holders]
        is_hot = self._files.claims[files] >= SHARED_CLAIMS
        return nodes, is_hot.tobytes(), self._buffer.index.holder[files].tobytes()

    def _review(self, search: bool) -> None:
        holders = {s: its for s, its in self._holders.items() if its.peer == s.node.peer}
        self._holders = holders
        before = {store: dict(holder.mirrors) for store, holder in holders.items()}
        for store, holder in holders.items():
            holder.keep([it for it in holder.mirrors.values() if self._is_of_use(store, it)])
            while holder.mirrors and _lacks_room(store, holder):
                coldest = min(holder.mirrors, key=self._files.claims_at.__getitem__)
                holder.keep([it for it in holder.mirrors.values() if it.file != coldest])
        if search:
            self._order_more()
        for store, holder in holders.items():
            if holder.mirrors != before[store]:
                self._context.send_eager(holder.peer, Mirrors(list(holder.mirrors.values())))
        files = {file for holder in holders.values() for file in holder.mirrors}
        self._mirrored = np.array(sorted(files), np.int32)
        self._offer_or_promote()

    def _staged(self, file: int) -> Copy | None:
        return self._buffer.by_file[file] if self._buffer.index.holder_at[file] else None

    def _is_of_use(self, store: Store, mirror: TakeCopy) -> bool:
        """A mirror has the bytes of the copy that it was made from, and perhaps of no later one."""
        files, file = self._files, mirror.file
        if not 0 <= file < len(files) or files.claims_at[file] < SHARED_CLAIMS:
            return False
        if (mirror.size, mirror.edition) != (files.size.item(file), files.floor.item(file)):
            return False
        if mirror.copy < max(store.node.facts.copy_floor, self._context.catalog.site.loss_floor):
            return False
        original = self._staged(file)
        return not store.node.facts.draining and (not original or original.id == mirror.source_copy)

    def _order_more(self) -> None:
        context, claims, stores = self._context, self._files.claims, self._buffer.stores
        staged = np.concatenate([s.table.files() for s in stores if s.node.up] + [NO_FILES])
        pause_s = max(context.durations.mirror_check_s, SEARCH_S_PER_COPY * len(staged))
        self._search_at = context.now + pause_s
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
        fit = [it for it in others if _spare_bytes(*it) >= old.size]
        fit.sort(key=lambda it: (it[0].node.domain == old.store.node.domain, -_spare_bytes(*it)))
        for store, holder in fit[:count]:
            self._resting[store, old.file] = self._context.now + old.size / REMADE_BYTES_PER_S
            mirror = self._buffer.order_to_take(self._context.new_id(), old)
            holder.keep([*holder.mirrors.values(), mirror])

    def _offer_or_promote(self) -> None:
        """A node has a reader wait for a mirror that is coming. For a crowd of workers, the
        original is offered last until all have come, so that it sends to the mirrors first.
        """
        context, by_file = self._context, defaultdict[int, list[tuple[Store, int]]](list)
        for store, holder in self._holders.items():
            for mirror in holder.mirrors.values() if store.node.up else ():
                by_file[mirror.file].append((store, mirror.copy))
        since = context.now - context.durations.mirror_check_s
        self._promoted_at = {file: at for file, at in self._promoted_at.items() if at > since}
        sources, promoting = {}, set[int]()
        for file, mirrors in by_file.items():
            whole = [(store, copy) for store, copy in mirrors if copy in self._holders[store].whole]
            if original := self._staged(file):
                if not original.store.node.up:
                    mirrors = whole
                elif mirrors == whole or self._workers <= 2 * len(mirrors):
                    mirrors = [*whole, (original.store, original.id)]
                sources[original.id] = [(store.name, copy) for store, copy in mirrors]
            elif whole and not self._awaits_a_listing():
                promoting.add(file)
                if file not in self._promoted_at:
                    (store, copy), self._promoted_at[file] = whole[0], context.now
                    context.send_eager(self._holders[store].peer, PromoteMirror(copy))
        mirror_bytes = {store: it.size_bytes for store, it in self._holders.items()}
        self._buffer.offer_mirrors(sources, mirror_bytes, promoting)

    def _awaits_a_listing(self) -> bool:
        """Whether a new leader may yet hear of an original."""
        return any(not (node.presence.heard or node.given_up) for node in self._context.nodes)


def _mirrors_for(claims: int, workers: int) -> int:
    """With the root of the workers' number, the original and each mirror send equally often."""
    by_workers = math.isqrt(min(workers, claims))
    return min(max(1 + claims // CLAIMS_PER_MIRROR, by_workers), MOST_MIRRORS)


def _lacks_room(store: Store, holder: _Holder) -> bool:
    """A node has no room in a new leader's books until it has confirmed its share."""
    return bool(store.node.usable_bytes) and _spare_bytes(store, holder) < 0


def _spare_bytes(store: Store, holder: _Holder) -> int:
    return store.room_bytes - store.used_bytes - holder.size_bytes
