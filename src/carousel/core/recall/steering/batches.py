"""Opens and orders a sweep's next files together, while each is all that its readers lack.

The rules for room are asked once for each kind of file, as if the whole batch had room already.
Whatever a batch leaves is decided file by file. See journal/sweeps-in-batches.md.
"""

from dataclasses import dataclass

import numpy as np

from carousel.core.buffer.copies import Buffer
from carousel.core.catalog.steps import NONE
from carousel.core.context import Context
from carousel.core.plan.demand import Ints, run_starts
from carousel.core.recall.media import Media
from carousel.core.recall.steering.books import Books
from carousel.core.recall.steering.line import first_of
from carousel.core.recall.steering.needs import WAITING, Need
from carousel.core.recall.steering.orders import Orders
from carousel.core.recall.steering.plain_files import Claims, PlainFiles
from carousel.core.recall.steering.reading import Reading, Rows, Turn
from carousel.core.recall.steering.room import Room, Welcome
from carousel.core.recall.visits import Visit
from carousel.core.tasks.queues import TaskQueues
from carousel.protocol.tape import Read

LEAST_FILES = 4  # for fewer, the arrays cost more than they save
PAUSE_ROWS = 64  # that are decided file by file after a try that found no batch


@dataclass(frozen=True, slots=True)
class _Kind:
    """Files that have the same readers, and that open the tasks of the same campaign."""

    opener: Need
    owners: list[Need]
    size_bytes: int
    task: int  # of the opener, for the largest file
    first: int  # the first file's place in the batch


class Batches:
    def __init__(
        self,
        context: Context,
        parts: tuple[Buffer, TaskQueues, Media],
        rules: tuple[Books, Room, Reading, Orders],
    ) -> None:
        self._files, (self._buffer, queues, self._media) = context.catalog.files, parts
        self._books, self._room, self._reading, self._orders = rules
        self._plain = PlainFiles(self._buffer, queues, self._books)

    def order(self, turn: Turn, visit: Visit, reads: list[Read]) -> bool:
        """Add the sweep's next reads to `reads`, and return whether there were any."""
        if not turn.rows or turn.cursor < turn.batch_from:
            return False
        if turn.window is not None or turn.skipped or self._books.hubs.get(turn.cartridge):
            return False
        if any(it and it.linked for it in turn.campaigns) and not self._may_begin(turn, turn.rows):
            return False
        count = len(reads)
        if len(rows := self._next_rows(turn, turn.rows, visit)) >= LEAST_FILES:
            self._order(turn, turn.rows, rows, visit, reads)
        if len(reads) < count + LEAST_FILES:
            turn.batch_from = turn.cursor + PAUSE_ROWS
        else:
            turn.looked_up = 0  # it may need only a few, before the next batch
        return len(reads) > count

    def _may_begin(self, turn: Turn, table: Rows) -> bool:
        if turn.cursor >= len(table[1]):
            return False
        file, number, task = (column.item(turn.cursor) for column in table[1:])
        return self._plain.may_be_plain(turn.campaigns[number], task, file)

    def _next_rows(self, turn: Turn, table: Rows, visit: Visit) -> Ints:
        """Return the rows that would open the next files, up to any that needs a closer look."""
        size, first = self._files.size, turn.cursor
        most_files, most_bytes = self._orders.wanted(visit)
        most_bytes = min(most_bytes, self._room.room_for(turn.owner) / 2)
        if first + LEAST_FILES > len(table[1]):
            return np.zeros(0, np.int64)
        most_files = min(most_files, int(2 * most_bytes / (size.item(table[1][first]) + 1)))
        if most_files < 2 * LEAST_FILES:
            return np.zeros(0, np.int64)
        rows = self._reading.skip_ahead(turn, table, most_files * (len(turn.campaigns) - 1))
        starts = run_starts(table[1][rows])
        files = table[1][firsts := rows[starts[:most_files]]]
        is_known = [bool(it and (it is turn.owner or it in turn.welcome)) for it in turn.campaigns]
        is_plain = np.array(is_known)[table[2][firsts]]
        is_plain &= self._media.cartridges(files) == turn.cartridge
        is_plain &= size[files].cumsum() - size[files] < most_bytes
        is_plain &= (self._files.claims[files] > 0) & ~self._buffer.counted[files]
        if owed := self._books.owed_on:
            is_plain &= np.array([file not in owed for file in files.tolist()], np.bool_)
        count = len(files) if is_plain.all() else int(is_plain.argmin())
        return rows[: starts[count] if count < len(starts) else len(rows)]

    def _order(self, turn: Turn, table: Rows, rows: Ints, visit: Visit, reads: list[Read]) -> None:
        firsts = rows[run_starts(table[1][rows])]
        starts, files, numbers, tasks = (column[firsts] for column in table)
        claims = self._plain.claims(files)
        count = min(len(claims.sets), _leading_readers(turn, table, rows, claims))
        if count < LEAST_FILES:
            return
        sets, sizes = claims.sets[:count], self._files.size[files]
        kinds = _kinds(turn, sets * len(turn.campaigns) + numbers[:count], sizes, tasks, claims)
        readers = {need: its[:count] for need, its in claims.tasks.items()}
        if not self._may_open(turn, kinds, readers):
            return
        books, room, sponsor, done = self._books, self._room, turn.owner, 0
        file_list, owner_lists = files.tolist(), [claims.owners[it] for it in sets.tolist()]
        for kind, end in zip(kinds, [*(it.first for it in kinds[1:]), count], strict=True):
            if readers and not room.may_force(file_list[done : done + 1]):
                break
            # The first of a kind is opened like any task, which tells all the other rules.
            room.open(kind.opener, tasks.item(done), sponsor, as_guest=sponsor.is_request)
            more = self._orders.order_all(visit, file_list[done:end], owner_lists[done:end], reads)
            room.charge(kind.opener, int(sizes[done + 1 : done + more].sum()))
            if (done := done + more) < end:
                break
        for need, its in readers.items():
            its = its[:done][its[:done] != NONE]
            if len(its := its[need.marks[its] == WAITING]):
                books.open_ordered(need, its, sponsor)
        for file, owners in zip(file_list[:done], owner_lists, strict=False):
            is_own = sponsor in owners
            sponsor.density += (is_own - sponsor.density) / 100
            if is_own and sponsor.is_request:
                books.lend(file, sponsor.party)
        if done:
            turn.start, turn.blocked, turn.is_through = starts.item(done - 1), False, False
            turn.cursor = firsts.item(done - 1) + 1
            while turn.cursor < len(table[1]) and table[1][turn.cursor] == files[done - 1]:
                turn.cursor += 1

    def _may_open(self, turn: Turn, kinds: list[_Kind], readers: dict[Need, Ints]) -> bool:
        """Return whether a file of each kind could be opened even after all of these."""
        room, welcome = self._room, Welcome(turn.welcome)
        if any((first := first_of(it.opener)) and first[1] == it.task for it in kinds):
            return False  # the rules are milder for that task than for the rest
        welcome.spills = turn.welcome.spills
        before = {it: it.unready_bytes for kind in kinds for it in kind.owners}
        for kind in kinds:
            room.charge(kind.opener, kind.size_bytes)
            for need in kind.owners:
                need.unready_bytes += kind.size_bytes * (not need.linked)
        for need, tasks in readers.items():
            if need in before:
                need.unready_bytes += float(self._books.weights(need, tasks[tasks != NONE]).sum())
        may_open = room.free_bytes >= room.lanes.kept_from(None)
        may_open = may_open and not any(room.refusal(it.opener, it.task, welcome) for it in kinds)
        for kind in kinds:
            room.charge(kind.opener, -kind.size_bytes)
        for need, unready_bytes in before.items():
            need.unready_bytes = unready_bytes
        if may_open:
            turn.welcome.update(welcome)
        return may_open


def _leading_readers(turn: Turn, table: Rows, rows: Ints, claims: Claims) -> int:
    """Return for how many files these rows are all of their readers. A lead may be borrowed."""
    files, numbers, tasks = (column[rows] for column in table[1:])
    places = np.cumsum(np.diff(files, prepend=files[:1]) != 0)
    count = len(rows)
    for number, need in enumerate(turn.campaigns):
        if need and need.linked and len(its := np.flatnonzero(numbers == number)):
            if need in claims.tasks:
                its = its[claims.tasks[need][places[its]] != tasks[its]]
            count = int(places[its].min(initial=count))
    return count


def _kinds(turn: Turn, keys: Ints, sizes: Ints, tasks: Ints, claims: Claims) -> list[_Kind]:
    kinds = list[_Kind]()
    for key in dict.fromkeys(keys.tolist()):
        its = np.flatnonzero(keys == key)
        opener = turn.campaigns[key % len(turn.campaigns)] or turn.owner
        task, owners = tasks[its[sizes[its].argmax()]], claims.owners[key // len(turn.campaigns)]
        kinds.append(_Kind(opener, owners, int(sizes[its].sum()), int(task), its.item(0)))
    return kinds
