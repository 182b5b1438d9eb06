"""The copies on the storage nodes. A copy's room is set aside when its read is ordered, and is
given back only when its node says that the bytes are gone.

A staged copy that counts is a row in its node's table. A copy has an object only while something is
happening to it, and whatever concerns millions is done with arrays, or a portion in each step.
"""

from collections import Counter, defaultdict
from collections.abc import Container

import numpy as np

from carousel.core.buffer.room import Room
from carousel.core.buffer.store import (
    DELETING,
    GONE,
    MOVES,
    MOVING,
    NO_FILES,
    ORDERED,
    STAGED,
    ByFile,
    Copy,
    State,
    Store,
)
from carousel.core.buffer.table import UNKNOWN_S
from carousel.core.buffer.validity import (
    are_known,
    are_valid,
    identify,
    identify_each,
    is_valid,
    look_up,
)
from carousel.core.buffer.verdicts import Verdict, delete_orders
from carousel.core.catalog.bulk import extended
from carousel.core.context import Context
from carousel.core.interface import Peer
from carousel.core.plan.demand import Flags, Ints
from carousel.locality import prefetch
from carousel.protocol import listing, storage
from carousel.protocol.listing import NO_ROWS, Rows, among, bytes_of, without
from carousel.protocol.room import CopiesSynced, SyncCopies, TakeCopy

SHARED_CLAIMS = 8  # a file with so many tasks still to read it is worth a worker's cache
_UNAWAITED = DELETING, MOVING  # no task waits for such a copy to come


_RELEASED = Verdict.RELEASED  # the usual one, which is quicker to reach here


class Buffer(Room):
    def __init__(self, context: Context) -> None:
        super().__init__(context)
        self._files = context.catalog.files
        self.portions = context.settings.portions
        self.ordered: dict[int, Copy] = {}  # by file, the oldest first
        self.by_file = ByFile(self.stores, self.ordered, self.index)
        self.servable = np.zeros(0, np.bool_)  # by file: workers can get at it
        self.servable_at = self.servable.data
        self.counted = np.zeros(0, np.bool_)  # by file: it is in `by_file`
        self.counted_at = self.counted.data
        self.deleting: dict[int, Copy] = {}
        self.lost: list[Copy] = []  # this and the next two wait for the visits to take them
        self.lost_files: list[Ints] = []  # of copies that had no object
        self.unwanted: list[Copy] = []  # ordered, and no longer claimed
        self._unplanned: list[Ints | list[int]] = []  # files that came to count with no `reserve`
        self._found: list[Ints] = []  # files that may have become servable, with no object to tell
        self._deletes_due = False
        self._evicted: dict[int, Verdict] = {}  # by copy, in this step
        self._spares: dict[int, Copy] = {}  # their deletes have been sent, and have no answer
        self._node_went = False  # since those were last looked at
        self._surplus_in_doubt = False  # a copy has failed, so one of those may be needed
        self.fit_inventory()

    def files(self) -> Ints:
        """In rising order, in which a large buffer is many times quicker to list and to look up."""
        return np.flatnonzero(self.counted).astype(np.int32)

    @property
    def taking_in(self) -> bool:
        """Whether a node has copies that are not on the books yet. No read is ordered meanwhile."""
        return any(len(store.listed) for store in self.stores)

    @property
    def busy(self) -> bool:
        """Whether copies within reach wait to be taken in, or for their turn to be deleted."""
        return self.taking_in or any(store.untidy and store.node.up for store in self.stores)

    @property
    def has_losses(self) -> bool:
        return bool(self.lost or self.lost_files)

    def claimed(self, files: Ints) -> Flags:
        return np.asarray(self._files.claims[files] > 0)

    def watch(self, file: int) -> Copy:
        """Return the file's copy as an object whose state follows what becomes of it."""
        copy = self.by_file[file]
        copy.store.copies[copy.id] = copy
        return copy

    def leaving(self) -> Ints:
        """The files of copies that are being deleted, and that a new leader could yet keep."""
        files = [
            copy.file
            for copy in self.deleting.values()
            if copy.id >= copy.store.node.facts.copy_floor and 0 <= copy.file < len(self.servable)
        ]
        parts = [np.array(files, np.int32)]
        for store in self.stores:
            for rows in filter(len, (store.listed, store.surplus)):
                parts.append(rows["file"][are_valid(self._files, store, rows)])
        return np.concatenate(parts)

    def fit_inventory(self) -> None:
        files = len(self._files)
        self.servable, self.counted = extended(self.servable, files), extended(self.counted, files)
        self.servable_at, self.counted_at = self.servable.data, self.counted.data
        self.index.grow(files)

    def forget_losses(self) -> None:
        """`lost`, `lost_files` and `unwanted` have been accounted for."""
        self.lost, self.lost_files, self.unwanted = [], [], []

    def take_unplanned(self) -> Ints:
        """Return the files whose copies have turned up since the last call, perhaps repeatedly."""
        parts, self._unplanned = self._unplanned, []
        return np.concatenate(parts) if parts else NO_FILES

    def take_found(self) -> list[Ints]:
        """Return the files that may have become servable, beside the copies that calls returned."""
        found, self._found = self._found, []
        return found

    def reserve(self, file: int, size: int) -> Copy | None:
        """Set room aside for a read, if some node has it."""
        if (store := self._choose(size)) is None:
            return None
        context = self._context
        number = context.next_id
        context.next_id += 1
        self.ordered[file] = store.copies[number] = copy = Copy(
            number, file, size, store, context.now
        )
        self.counted_at[file] = True
        store.used_bytes += size
        self.used_bytes += size
        return copy

    def reserve_second(
        self, old: Copy, failures: Counter[Store], shunned: Container[str] = ()
    ) -> Copy | None:
        """Room for another copy: of the nodes that stay, on the emptiest that has failed least."""
        stores = [store for store in self._open if store.node.up and not store.node.departing]
        stores = [store for store in stores if store.name not in shunned]
        stores = [store for store in stores if store.used_bytes + old.size <= store.room_bytes]
        if not stores or self.used_bytes + old.size > self._most_bytes:
            return None
        store = min(
            stores, key=lambda store: (failures[store], store.used_bytes - store.room_bytes)
        )
        copy = Copy(self._context.new_id(), old.file, old.size, store, self._context.now)
        copy.state, store.copies[copy.id] = MOVING, copy
        store.used_bytes += old.size
        self.used_bytes += old.size
        return copy

    def order_to_take(self, number: int, old: Copy) -> TakeCopy:
        """Return the order for a node to make a copy with this number from a staged copy."""
        adler32, edition = self._files.adler32.item(old.file), self._files.floor.item(old.file)
        return TakeCopy(number, old.file, old.size, adler32, old.store.name, old.id, edition)

    def give_up_second(self, copy: Copy) -> None:
        if copy.state is MOVING:
            self._move(copy, DELETING)

    def adopt(
        self,
        store: Store,
        number: int,
        file: int,
        size: int,
        *,
        whole: bool = False,
        moved: bool = False,
    ) -> Copy:
        """Count a copy that another leader ordered, and delete it unless it is of use."""
        store.copies[number] = copy = Copy(number, file, size, store, self._context.now)
        store.used_bytes += size
        self.used_bytes += size
        copy.whole, valid = whole, self._is_valid(copy)
        valid &= not store.node.given_up
        if valid and whole and store.node.up and (rival := self.by_file.get(file)):
            moves = (moved or rival.store.node.departing) and not store.node.departing
            if moves or not self._serves(file):
                self._displace(rival)
        if valid and not self.counted_at[file]:
            self.ordered[file], self.counted_at[file] = copy, True
            self._unplanned.append([file])
        else:
            self._move(copy, DELETING)
        return copy

    def told_staged(self, store: Store, rows: list[storage.Copy]) -> list[Copy]:
        """Do as `staged` for a node's news, which may have copies that another leader ordered."""
        known = store.copies
        if not all((copy := known.get(row.copy)) and copy.state is ORDERED for row in rows):
            rows = identify_each(self._context.catalog, rows)
        return self.staged(store, rows)

    def staged(self, store: Store, rows: list[storage.Copy]) -> list[Copy]:
        """Return the copies that have arrived. Those that nobody claims are on their way out."""
        if store.node.given_up:
            self._put_aside(store, listing.pack(rows))
            return []
        copies, claims, up = store.copies, self._files.claims_at, store.node.up
        if len(rows) >= prefetch.LEAST_BATCH:
            files, index = [row.file for row in rows], self.index
            prefetch.rows(files, claims, self.servable_at, index.holder_at, index.place_at)
            prefetch.entries(self.ordered, files)
            prefetch.entries(copies, [row.copy for row in rows])
        arrived, rows = self._staged_as_ordered(store, rows)
        for row in rows:
            copy = copies.get(row.copy) or self.by_file.find(store, row.copy, row.file)
            moved = copy is not None and copy.state is MOVING
            if copy is not None and copy.state in _UNAWAITED and not copy.whole:  # it is now
                self.removed(store, [copy.id])
                copy = None
            if copy is None:
                copy = self.adopt(store, row.copy, row.file, row.size, whole=True, moved=moved)
            elif copy.state is ORDERED:
                copy.whole = True
            if copy.state is ORDERED:
                self._move(copy, STAGED)
            if copy.state is STAGED:
                arrived.append(copy)
                if claims[copy.file]:
                    self.servable_at[copy.file] |= up
                else:
                    self._move(copy, DELETING)
        return arrived

    def _staged_as_ordered(
        self, store: Store, rows: list[storage.Copy]
    ) -> tuple[list[Copy], list[storage.Copy]]:
        """Do what `_move` would for the usual rows, and return their copies and the other rows."""
        arrived, others, copies, ordered = [], [], store.copies, self.ordered
        claims, servable, up = self._files.claims_at, self.servable_at, store.node.up
        for row in rows:
            copy = copies.get(row.copy)
            if copy is not None and copy.state is ORDERED and claims[file := copy.file]:
                copy.state, copy.whole, servable[file] = STAGED, True, up
                del copies[row.copy], ordered[file]
                arrived.append(copy)
            else:
                others.append(row)
        store.table.add(arrived, self._context.now)
        return arrived, others

    def synced(self, store: Store, answer: CopiesSynced) -> None:
        for number in answer.copies:
            if copy := store.copies.get(number):
                copy.synced = self._deletes_due = True
        for number in answer.refused:
            if not (copy := store.copies.get(number)):
                continue
            copy.synced = None  # to be asked again, if a spare comes later
            spares = (spare for s in self.stores if s.node.up for spare in s.marked.values())
            if any(
                spare.file == copy.file and spare.whole and self._is_valid(spare)
                for spare in spares
                if spare is not copy
            ):
                self.evict(copy)

    def removed(self, store: Store, numbers: list[int]) -> None:
        if len(store.aside) or len(store.listed) or len(store.surplus):
            store.aside, store.listed = (
                without(store.aside, numbers),
                without(store.listed, numbers),
            )
            self._set_surplus(store, without(store.surplus, numbers))
        freed_bytes, copies, others = 0, store.copies, []
        deleting, usual = self.deleting, not (self._spares or store.marked)
        prefetch.entries(copies, numbers)
        for number in numbers:
            copy = copies.get(number)
            if copy is None:
                others.append(number)
                continue
            freed_bytes += copy.size
            if usual and copy.state is DELETING:  # as `_move` would
                copy.state = GONE
                del copies[number], deleting[number]
                store.deleting -= 1
                continue
            if copy.in_use:
                self.lost.append(copy)
                self._surplus_in_doubt = True
            self._move(copy, GONE)
        self._charge(store, -freed_bytes)
        if others and (gone := among(store.table.column("copy"), others)).any():
            self._lose(store, store.table.rows()[gone])

    def _lose(self, store: Store, rows: Rows) -> None:
        """Take copies of the table off the books. None of them has an object."""
        if len(rows):
            files = rows["file"].astype(np.intp)
            store.table.remove_all(files)
            self.servable[files] = self.counted[files] = False
            self._charge(store, -bytes_of(rows))
            self.lost_files.append(files)
            self._surplus_in_doubt = True

    def _set_surplus(self, store: Store, rows: Rows) -> None:
        if rows is not store.surplus:
            self._charge(store, bytes_of(rows) - bytes_of(store.surplus))
            store.surplus = rows

    def set_aside(self, store: Store) -> None:
        """Carry on without the copies of a node that is down. None is deleted for that."""
        copies = list(store.copies.values())
        for copy in copies:
            if copy.state is ORDERED:
                self.give_up(copy)
        whole = [storage.Copy(copy.id, copy.file, copy.size) for copy in copies if copy.whole]
        self._put_aside(store, listing.pack(whole))
        staged = store.table.rows()
        self._lose(store, staged)
        store.aside = listing.joined(store.aside, staged, store.listed, store.surplus)
        self._forget_backlog(store)
        self._tidy_later(store, self._context.durations.garbage_check_s)

    def _forget_backlog(self, store: Store) -> None:
        store.listed, store.unclaimed, store.unsearched = NO_ROWS, NO_FILES, False
        self._set_surplus(store, NO_ROWS)

    def _put_aside(self, store: Store, whole: Rows) -> None:
        """Those whose deletes have been sent stay on the books, until they are answered."""
        sent = (c.id for c in store.copies.values() if c.whole and c.state is DELETING)
        whole = without(whole, [number for number in sent if number not in store.marked])
        self.removed(store, whole["copy"].tolist())
        store.aside = listing.joined(store.aside, whole)

    def _tidy_later(self, store: Store, pause_s: float) -> None:
        self._context.timers.set(self._context.now + pause_s, self._tidy, store)

    def _tidy(self, store: Store) -> None:
        """A node that is down for others may still hear the leader, and then promise 4 holds."""
        node, durations = store.node, self._context.durations
        if not node.away:
            return
        self._tidy_later(store, durations.garbage_check_s)
        if node.peer is None or not node.presence.answers:
            return
        files = store.aside["file"]
        due = np.flatnonzero(
            are_known(self._files, files) & (look_up(self._files.claims, files) == 0)
        )
        if len(due) > (room := self._room_to_delete(store)):
            self._tidy_later(store, durations.tidy_again_s)
        rows, store.aside = store.aside[due[:room]], np.delete(store.aside, due[:room])
        self.removed(store, [n for n in rows["copy"].tolist() if n in store.copies])
        for number, file, size in rows.tolist():
            self.adopt(store, number, file, size, whole=True)
            store.tidied_at = self._context.now
        unclaimed = [c for c in store.marked.values() if self.verdict(c) is Verdict.RELEASED]
        if unclaimed:
            numbers = [store.marked.pop(copy.id).id for copy in unclaimed]
            self._send(node.peer, numbers, Verdict.RELEASED)

    def release(self, files: list[int]) -> None:
        """The last claim on these files has ended. A read that has begun is left to finish. A copy
        on a node out of reach is left until it is back: a new claim would wait for the delete.
        """
        servable, stores, holder = self.servable_at, self.stores, self.index.holder_at
        prefetch.rows(files, servable, self.counted_at)
        self.index.prefetch(files)
        counted, deleting, now = self.counted_at, self.deleting, self._context.now
        for file in files:
            if servable[file]:  # as `_move` would
                store = stores[holder[file] - 1]
                number, _, size, _, _ = store.table.pop(file)
                copy = store.copies.get(number) or Copy(number, file, size, store, now, UNKNOWN_S)
                copy.state, copy.since = DELETING, now
                deleting[number] = store.marked[number] = store.copies[number] = copy
                servable[file] = counted[file] = False
                store.deleting += 1
                self._deletes_due = True
            elif ordered := self.ordered.get(file):
                self.unwanted.append(ordered)

    def release_all(self, files: Ints) -> None:
        """Do likewise for any number. If they are many, they stay staged until their turn to be
        deleted has come, and a new claim meanwhile simply keeps them.
        """
        if len(files) <= self.portions.deletes:
            self.release(files.tolist())
            return
        self.release([file for file in self.ordered if not self._files.claims_at[file]])
        for store in self.stores:
            self._note_untidy(store)
            store.unsearched = True

    def _note_untidy(self, store: Store) -> None:
        if not store.untidy:
            store.untidy_since = self._context.now
        self._context.wake(self._context.now)

    def advance(self) -> list[Copy]:
        """Do a step's portion of taking in listings, and of marking copies that wait to be deleted.
        Return the copies with objects that have arrived.
        """
        arrived, context = [], self._context
        if self._surplus_in_doubt:
            self._surplus_in_doubt = False
            for store in self.stores:
                if len(store.surplus):
                    store.listed = listing.joined(store.listed, store.surplus)
                    self._set_surplus(store, NO_ROWS)
        rows_left, deletes_left = self.portions.files, self.portions.deletes
        for store in self.stores:
            if len(store.listed) and rows_left > 0:
                before = len(store.listed)
                arrived += self._take_in(store, rows_left)
                rows_left -= before - len(store.listed)
            if store.unsearched and store.node.up and rows_left > 0 and not len(store.listed):
                files = store.table.files()
                store.unclaimed, store.unsearched = files[self._files.claims[files] == 0], False
                rows_left -= len(files)
            if store.node.up and store.untidy:
                count = min(self._room_to_delete(store), deletes_left)
                arrived += self._mark_next(store, count)
                deletes_left -= count
            if len(store.listed):
                context.wake(context.now)
            elif store.node.up and store.untidy:
                waits = not (store.unsearched or self._room_to_delete(store))
                context.wake(
                    store.tidied_at + context.durations.tidy_stuck_s if waits else context.now
                )
        return arrived

    def _room_to_delete(self, store: Store) -> int:
        """A node has a portion of such deletes at a time. Some that never end hold up no others."""
        most, context = self.portions.deletes, self._context
        if context.now >= store.tidied_at + context.durations.tidy_stuck_s:
            return most
        return most - store.deleting if store.deleting <= most // 2 else 0

    def _mark_next(self, store: Store, count: int) -> list[Copy]:
        files, store.unclaimed = store.unclaimed[:count], store.unclaimed[count:]
        rows, store.surplus = np.split(store.surplus, [count - len(files)])
        if len(files) or len(rows):
            store.tidied_at = self._context.now
        self.release(files[self._files.claims[files] == 0].tolist())
        self._charge(store, -bytes_of(rows))
        return self.staged(store, listing.unpack(rows))

    def _take_in(self, store: Store, most: int) -> list[Copy]:
        """Book the next listed copies. Most are the only ones of their files, and join the table.
        Those that have an object, or take another's place, are judged one by one.
        """
        rows = store.listed[:most]
        files, valid = rows["file"], are_valid(self._files, store, rows)
        taken = look_up(self.counted, files)
        singly = valid & taken & ~look_up(self.servable, files) | among(rows["copy"], store.copies)
        if len(beyond := np.flatnonzero(singly)[self.portions.deletes :]):
            end = beyond[0]
            rows, valid, taken, singly = rows[:end], valid[:end], taken[:end], singly[:end]
        store.listed = store.listed[len(rows) :] if len(rows) < len(store.listed) else NO_ROWS
        plain = valid & ~taken & ~singly
        files, numbers = rows["file"][plain].astype(np.intp), np.arange(np.count_nonzero(plain))
        self.index.place[files] = numbers  # of two copies of one file, only one finds its own there
        plain[plain] = alone = self.index.place[files] == numbers
        files, staged = files[alone], rows if plain.all() else rows.compress(plain)
        store.table.add_all(staged, self._context.now)
        self.counted[files], self.servable[files] = True, store.node.up
        self._charge(store, bytes_of(staged))
        self._found.append(files)
        self._unplanned.append(files)
        if len(surplus := rows.compress(~plain & ~singly)):
            self._note_untidy(store)
            self._charge(store, bytes_of(surplus))
            store.surplus = listing.joined(store.surplus, surplus)
        return self.staged(store, listing.unpack(rows.compress(singly)))

    def give_up(self, copy: Copy) -> None:
        """Stop counting on a copy. Its room comes back when its node has answered."""
        if copy.in_use:
            self._move(copy, DELETING)
            self.lost.append(copy)
            self._surplus_in_doubt = True

    def evict(self, copy: Copy, verdict: Verdict = Verdict.LOST) -> None:
        """Give up a copy that is in the way, or unsound. The finding holds for this step only."""
        self._evicted[copy.id] = verdict
        self.give_up(copy)

    def give_up_outdated(self) -> None:
        """Copies from before their file was corrected, wherever they are, must never be served."""
        floor = self._files.floor
        for store in self.stores:
            for copy in [c for c in store.copies.values() if c.in_use and c.id < floor[c.file]]:
                self.give_up(copy)
            if (outdated := store.table.column("copy") < floor[store.table.files()]).any():
                rows = store.table.rows()[outdated]
                self._lose(store, rows)
                self._note_untidy(store)
                self._set_surplus(store, listing.joined(store.surplus, rows))

    def doomed(self) -> list[Copy]:
        """The whole copies of claimed files whose deletes were sent, and have no answer yet."""
        known, claims = len(self._files), self._files.claims.data
        sent = (copy for copy in self.deleting.values() if copy.id not in copy.store.marked)
        return [
            copy for copy in sent if copy.whole and 0 <= copy.file < known and claims[copy.file]
        ]

    def hello(
        self, store: Store, hello: storage.StorageHello, expected: Container[Copy]
    ) -> list[Copy]:
        """Square the books with a node's listing, and return the copies with objects that it has
        staged. `expected` are those whose reads are not yet accounted for.
        """
        catalog, table = self._context.catalog, store.table
        rows = identify(catalog, listing.staged_in(hello))
        arriving = identify_each(catalog, hello.arriving)
        store.aside = NO_ROWS
        self._forget_backlog(store)
        for row in arriving:
            if copy := self.by_file.find(store, row.copy, row.file):
                store.copies[copy.id] = copy
        whole = set(rows["copy"][among(rows["copy"], store.copies)].tolist())
        listed = whole | {row.copy for row in arriving}
        for copy in list(store.copies.values()):
            copy.whole &= copy.id in whole
            copy.synced = None  # the question, or its answer, may have been lost
            if copy.state is DELETING:  # a delete was valid only on the old connection
                store.marked[copy.id] = copy
            elif copy.id not in listed and (copy.state is STAGED or copy not in expected):
                self.give_up(copy)
        for row in arriving:
            if row.copy not in store.copies:
                self.adopt(store, row.copy, row.file, row.size)
        known = table.has(rows)
        if np.count_nonzero(known) < table.count:
            self._lose_unlisted(store, rows["file"][known])
        return self._resume(store, rows.compress(~known) if known.any() else rows)

    def _lose_unlisted(self, store: Store, listed_files: Ints) -> None:
        rows = store.table.rows()
        self.counted[listed_files] = False  # for a moment, to tell them from the others
        gone = self.counted[rows["file"]] & ~among(rows["copy"], store.copies)
        self.counted[listed_files] = True
        self._lose(store, rows.compress(gone))

    def away(self, store: Store) -> None:
        """The readers of a hot file go on meanwhile, from the workers' caches."""
        self._node_went = self._surplus_in_doubt = True
        self._deletes_due = True  # a spare may be waiting for this node's fsync
        files = store.table.files()
        self.servable[files[self._files.claims[files] < SHARED_CLAIMS]] = False
        for copy in [copy for copy in store.copies.values() if copy.state is MOVING]:
            self._move(copy, DELETING)

    def heated(self) -> None:
        """After new claims: serve the files that have become hot while their nodes were away."""
        for files in (store.table.files() for store in self.stores if store.node.away):
            hot = files[(self._files.claims[files] >= SHARED_CLAIMS) & ~self.servable[files]]
            self.servable[hot] = True
            self._found.append(hot)

    def back(self, store: Store) -> list[Copy]:
        """Undo `away` and `set_aside`, and return the copies with objects that have arrived."""
        aside, store.aside = store.aside, NO_ROWS
        return self._resume(store, aside)

    def write_off(self, store: Store) -> None:
        self.book_mirrors(store, 0, 0)
        store.aside = NO_ROWS
        self._forget_backlog(store)
        self.removed(store, list(store.copies))
        self._lose(store, store.table.rows())

    def count_on_spares(self) -> list[Copy]:
        """Before any read is ordered: a marked copy may by now be the only one of a claimed file.
        If its node is briefly away, the file waits for it. Return those that are within reach.
        """
        kept = []
        if self._spares and (self.has_losses or self._node_went):
            self._call_deletes_back()
        self._node_went = False
        for store in self.stores:
            node = store.node
            if store.marked and not node.given_up and (self.has_losses or not node.up):
                for copy in list(store.marked.values()):
                    if copy.file in self.by_file:
                        continue
                    if self.verdict(copy) is Verdict.KEEP:
                        kept.append(self._reprieve(copy))
                    elif copy.gave_way and not node.up:
                        self._await(copy)
        return [copy for copy in kept if copy.store.node.up]

    def _call_deletes_back(self) -> None:
        """Of spares whose other copy has failed. A delete ends with the connection that bore it."""
        for copy in [c for c in self._spares.values() if self.verdict(c) is Verdict.KEEP]:
            del self._spares[copy.id]
            if copy.id not in copy.store.marked and copy.store.node.peer is not None:
                self._context.hang_up(copy.store.node.peer)

    def write_off_deletes(self, store: Store) -> None:
        """Nothing waits for them any more. The node's next hello says which copies have stayed."""
        for copy in store.copies.values():
            copy.whole &= copy.state is not DELETING or copy.id in store.marked

    def send_deletes(self) -> list[Copy]:
        """Judge the marked copies on the nodes within reach. Return those that are kept."""
        kept: list[Copy] = []
        while self._deletes_due:
            self._deletes_due = False
            for store in self.stores:
                if store.marked and store.node.peer is not None and store.node.up:
                    kept += self._send_deletes(store, store.node.peer)
        self._evicted.clear()
        return kept

    def verdict(self, copy: Copy) -> Verdict:
        """The one authority for deleting a staged copy or a mirror. It goes by what is so now,
        whatever was so when the copy was marked.
        """
        file = copy.file
        if not copy.whole:
            return Verdict.ABANDONED
        if 0 <= file < len(self.servable_at) and not self._files.claims_at[file]:
            return _RELEASED
        if not self._is_valid(copy) or self._serves(file):
            return Verdict.LOST
        return self._evicted.get(copy.id, Verdict.KEEP)

    def _serves(self, file: int) -> bool:
        """Whether the file is staged on a node that is up."""
        return bool(self.servable_at[file]) and self.stores[self.index.holder_at[file] - 1].node.up

    def _is_valid(self, copy: Copy) -> bool:
        return is_valid(self._files, copy)

    def _send_deletes(self, store: Store, peer: Peer) -> list[Copy]:
        marked, store.marked = store.marked, {}
        numbers: defaultdict[Verdict, list[int]] = defaultdict(list)
        kept, unsynced = [], []
        for copy in marked.values():
            verdict = self.verdict(copy)
            if verdict is _RELEASED:
                numbers[verdict].append(copy.id)
            elif verdict is Verdict.KEEP:
                kept.append(self._reprieve(copy))
            elif verdict is Verdict.LOST and (other := self._unsynced_stand_in(copy)):
                store.marked[copy.id] = copy
                unsynced.append(other)
            else:
                numbers[verdict].append(copy.id)
                if verdict is Verdict.LOST and copy.id not in self._evicted:
                    self._spares[copy.id] = copy
        for verdict, its in numbers.items():
            self._send(peer, its, verdict)
        self._ask_to_sync(unsynced)
        return kept

    def _unsynced_stand_in(self, copy: Copy) -> Copy | None:
        """A spare stays until the copy that it goes for would outlive a power cut."""
        if copy.id in self._evicted or not self._is_valid(copy):
            return None
        other = self.watch(copy.file) if copy.file in self.by_file else None
        return other if other and not other.synced else None

    def _ask_to_sync(self, copies: list[Copy]) -> None:
        numbers: defaultdict[Peer, list[int]] = defaultdict(list)
        for copy in copies:
            if copy.synced is None and (peer := copy.store.node.peer) is not None:
                copy.synced = False
                numbers[peer].append(copy.id)
        for peer, its in numbers.items():
            self._context.send(peer, SyncCopies(its))

    def _send(self, peer: Peer, numbers: list[int], verdict: Verdict) -> None:
        for order in delete_orders(numbers, verdict):
            self._context.send(peer, order)

    def _resume(self, store: Store, whole: Rows) -> list[Copy]:
        """A node is back, and has these copies beside those in its table."""
        self._deletes_due = True
        if store.node.given_up:
            self._put_aside(store, whole[singly := among(whole["copy"], store.copies)])
            store.aside = listing.joined(store.aside, whole.compress(~singly))
            return []
        files = store.table.files()
        self.servable[files] |= store.node.up
        self._found.append(files)
        self._note_untidy(store)
        store.unsearched = True
        singly = among(whole["copy"], store.copies)
        staged = self.staged(store, listing.unpack(whole[singly]))
        if len(whole := whole.compress(~singly) if singly.any() else whole):
            store.listed = listing.joined(store.listed, whole) if len(store.listed) else whole
        if not store.node.up:
            return staged
        for copy in [c for c in store.copies.values() if c.gave_way and c.state is ORDERED]:
            self.give_up(copy)  # it has not come, and no visit looks after it
        marked = list(store.marked.values())
        return staged + [self._reprieve(c) for c in marked if self.verdict(c) is Verdict.KEEP]

    def _displace(self, copy: Copy) -> None:
        """It is only ordered, or its node is away or departs, and a whole copy takes its place."""
        ordered = copy.state is ORDERED
        self.give_up(copy)
        copy.gave_way = ordered

    def _await(self, copy: Copy) -> None:
        """Count again on a read that gave way, until its node is back or down."""
        if self._is_valid(copy) and self._files.claims_at[copy.file]:
            self._move(copy, ORDERED)
            self.ordered[copy.file], self.counted_at[copy.file] = copy, True
            self._unplanned.append([copy.file])

    def _reprieve(self, copy: Copy) -> Copy:
        if rival := self.by_file.get(copy.file):
            self._displace(rival)
        self._move(copy, STAGED)
        self.servable_at[copy.file], self.counted_at[copy.file] = copy.store.node.up, True
        self._unplanned.append([copy.file])
        return copy

    def _move(self, copy: Copy, to: State) -> None:
        """Change a copy's state. The three changes of its usual life have quicker twins above."""
        was, copy.state = copy.state, to
        if to not in MOVES[was]:
            raise ValueError(f"copy {copy.id} is {was.name}, and cannot become {to.name}")
        number, file, store = copy.id, copy.file, copy.store
        if copy.gave_way:
            copy.gave_way = to is ORDERED
        if was is DELETING:
            del self.deleting[number]
            store.deleting -= 1
            if self._spares and number in self._spares:
                del self._spares[number]
                self._stop_watching(file)
            if store.marked:
                store.marked.pop(number, None)
        elif was is STAGED:
            store.table.pop(file)
            self.servable_at[file] = self.counted_at[file] = False
        elif self.ordered.get(file) is copy:
            del self.ordered[file]
            self.counted_at[file] = to is STAGED
        if to is DELETING:
            copy.since = self._context.now
            self.deleting[number] = store.marked[number] = store.copies[number] = copy
            store.deleting += 1
            self._deletes_due = True
        elif to is not ORDERED:
            del store.copies[number]
            if to is STAGED:
                store.table.add([copy], UNKNOWN_S)
                if was is DELETING and store.node.departing:  # a move may be watching it
                    store.copies[number] = copy

    def _stop_watching(self, file: int) -> None:
        """A spare has gone, so the copy that stands in for it needs its object no more."""
        other = self.by_file.get(file)
        if other and other.synced and not other.store.node.departing:
            del other.store.copies[other.id]
