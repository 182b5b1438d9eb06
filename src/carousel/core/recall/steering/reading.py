"""Which files a drive reads from its cartridge, and in which order."""

import math
from collections import deque
from dataclasses import dataclass, field
from itertools import islice

import numpy as np

from carousel.core.buffer.copies import Buffer
from carousel.core.context import Context
from carousel.core.plan.demand import Flags, Ints, distinct, run_starts
from carousel.core.recall.media import Media
from carousel.core.recall.mount_rule import least_order_bytes
from carousel.core.recall.report import Cause
from carousel.core.recall.steering.books import MAX_OWNERS, Books
from carousel.core.recall.steering.needs import WAITING, Need, Party, Refusal
from carousel.core.recall.steering.room import Room, Welcome
from carousel.core.recall.steering.scale import Scale
from carousel.core.recall.steering.turns import Turns
from carousel.protocol.read_order import read_order

ERRAND = 4  # mounts: a quick campaign's stop that reads for less time is opened at once
RUN = 32  # mounts: a new sweep needs room to read for so long
GAP = 8  # mounts: a sweep skips so long a stretch, if only longer campaigns read it
HOLD = 16  # a mount is worth this many times its part of the drives' time, in time of the buffer
DEAR = 0.8  # of the cap: as pins near this, no mount is worth a wait on disk
HALVING_IDLE = 1 / 50  # of the drives: while so many stand idle, a mount is worth half as much
FAR = 8  # times the drives: a task that is so many cartridges ahead is far off
MAX_CARRIED = 64  # campaigns whose tasks one sweep opens
MAX_EARLY = 2**12  # files that one mount books in passing
SKIP_AFTER = 32  # files that a sweep leaves out one by one, before it looks ahead with arrays
LOOKED_UP = 16, 512  # files whose readers a sweep looks up at a time: at first, and at most
WINDOW = 64  # files that a sweep of linked tasks books ahead on serpentine tape, to order them

Rows = tuple[Ints, Ints, Ints, Ints]  # of a sweep: positions, files, campaigns and tasks


@dataclass(eq=False, slots=True)
class Turn:
    """One campaign's use of a cartridge. A sweep opens tasks, and an errand only reads debts."""

    cartridge: int
    owner: Need
    is_sweep: bool
    start: int = 0  # the position from which the sweep goes on
    wraps: bool = False  # the sweep goes on from the cartridge's start when it reaches the end
    party: Party | None = None  # that is charged for it
    is_quick: bool = False  # it counts among that party's quick drives
    is_adopted: bool = False  # it only stands for the reads that an earlier leader ordered
    blocked: bool = False  # it has stopped for lack of room
    is_paused: bool = False  # or only so that the step is not long, and goes on in the next
    left_at: int | None = None  # where it began to leave files out for another's held tasks
    left_strays: dict[Need, None] = field(default_factory=dict)  # the campaigns whose those are
    is_through: bool = False  # the sweep has reached the cartridge's end
    carries: dict[Need, bool] = field(default_factory=dict)  # whose tasks it opens
    welcome: Welcome = field(default_factory=Welcome)
    skipped: set[int] = field(default_factory=set)  # debts that it may not order
    # The sweep's files from `start` on. The row of a debt has no campaign.
    rows: Rows | None = None
    campaigns: list[Need | None] = field(default_factory=list)
    cursor: int = 0
    looked_up: int = 0
    batch_from: float = 0  # the row before which no batch is tried
    news: int = -1  # the cartridge's, when the rows were made
    window: deque[int] | None = None  # the sweep's next debts, if it opens ahead of its reading
    debts: deque[int] = field(default_factory=deque)  # the owner's, in the order to read them

    def look_afresh(self) -> None:
        """A crowd's files are not tried in batches, which would cost much and fail."""
        self.looked_up, self.batch_from = 0, math.inf if len(self.campaigns) > MAX_OWNERS else 0


class Reading:
    def __init__(
        self,
        context: Context,
        parts: tuple[Buffer, Media],
        rules: tuple[Books, Room, Turns],
        scale: Scale,
    ) -> None:
        self._context, self._files, self._scale = context, context.catalog.files, scale
        (self._buffer, self._media), (self._books, self._room, self._turns) = parts, rules
        self._queue: tuple[object, dict[int, int]] = None, {}  # see `_places`

    def free_for(self, need: Need) -> float:
        """Return the room for the campaign's sweeps, which open the tasks of its sharers too."""
        sharers = (it for it in need.sharers if it.is_live and it.unready_bytes > it.backlog_bytes)
        return min(map(self._room.room_for, (need, *sharers)))

    def may_sweep(self, need: Need) -> bool:
        scale = self._scale
        window_bytes = min(scale.cap_bytes, 2 * self._room.window_bytes(need))
        run_bytes = min(RUN * scale.toll_bytes, window_bytes / 4 / scale.drives)
        run_bytes = max(run_bytes, min(least_order_bytes(scale.timing), window_bytes / 4))
        needs_run = need.backlog_bytes or (need.has_opened and not need.is_request)
        free_bytes = self.free_for(need) - (min(run_bytes, need.unread_bytes) if needs_run else 0)
        return not need.parked and free_bytes > 0 and not self._room.is_full(need, 1 / 2)

    def next_file(self, turn: Turn, head: int) -> int | None:
        """Return a hub, or the sweep's next file, or else the owner's next debt."""
        if (hubs := self._books.hubs.get(turn.cartridge)) and (hubs := hubs - turn.skipped):
            return self.in_order(np.array(sorted(hubs)), turn.cartridge, head).item(0)
        if turn.is_sweep and (file := self._swept(turn, head)) is not None:
            return file
        owed = turn.owner.owed.get(turn.cartridge, {})
        while turn.debts and (turn.debts[0] not in owed or turn.debts[0] in turn.skipped):
            turn.debts.popleft()
        if not turn.debts and (files := [file for file in owed if file not in turn.skipped]):
            turn.debts += self.in_order(np.array(files, np.int32), turn.cartridge, head).tolist()
        if turn.debts:
            return turn.debts[0]
        if turn.wraps and not turn.blocked and self.may_sweep(turn.owner):
            if not self._books.waiting_at(turn.owner, turn.cartridge):
                return None  # whether others go back to the start is for their own turns
            turn.start, turn.wraps, turn.rows = 0, False, None
            return self._swept(turn, head)
        return None

    def _swept(self, turn: Turn, head: int) -> int | None:
        """Return the sweep's next file. Linked tasks are opened by position even on serpentine
        tape, or their other inputs would fall behind the head. So only a window is reordered.
        """
        debts = self._books.debts[turn.cartridge]
        while turn.window:
            if turn.window[0] in debts and turn.window[0] not in turn.skipped:
                return turn.window[0]
            turn.window.popleft()
        file, files = self._sweep(turn), dict[int, None]()
        if file is None or turn.window is None:
            return file
        room_bytes = self._scale.cap_bytes / self._scale.drives
        while file is not None and file not in files:
            files[file], room_bytes = None, room_bytes - self._files.size.item(file)
            file = self._sweep(turn) if len(files) < WINDOW and room_bytes > 0 else None
        turn.window += self.in_order(np.array(list(files)), turn.cartridge, head).tolist()
        return turn.window[0]

    def in_order(self, files: Ints, cartridge: int, head: int) -> Ints:
        if len(files) < 2:
            return files
        timing = self._media.libraries.of(cartridge).timing or self._scale.timing
        positions = self._media.positions(files, cartridge)
        return files[read_order(timing, positions, self._files.size[files], head)]

    def carries(self, turn: Turn, need: Need) -> bool:
        if (known := turn.carries.get(need)) is None:
            known = need is turn.owner or not self._turns.passes_over(turn.owner, need)
            turn.carries[need] = known
        return known

    def _lay_out(self, turn: Turn) -> Rows:
        books, cartridge = self._books, turn.cartridge
        callers = (it for it in books.callers[cartridge] if it is not turn.owner)
        carried = (it for it in islice(callers, MAX_CARRIED**2) if self.carries(turn, it))
        debts = np.fromiter(books.debts[cartridge], np.int32)
        turn.campaigns, parts = [None], [(debts, debts)]
        for need in (turn.owner, *islice(carried, MAX_CARRIED)):
            if found := books.waiting_at(need, cartridge):
                turn.campaigns.append(need)
                parts.append(found)
        files, tasks = map(np.concatenate, zip(*parts, strict=True))
        numbers = np.arange(len(parts)).repeat([len(its) for its, _ in parts])
        positions = self._media.positions(files, cartridge)
        rows = np.flatnonzero(positions >= turn.start)
        rows = rows[np.lexsort((files[rows], positions[rows]))]
        later = np.array([bool(it and self._turns.defers(turn.owner, it)) for it in turn.campaigns])
        if later.any() and len(rows):
            rows = rows[~self._in_long_gaps(files[rows], later[numbers[rows]])]
        timing = self._media.libraries.of(cartridge).timing
        if timing and timing.serpentine and any(it and it.linked for it in turn.campaigns):
            turn.window = turn.window or deque()
        elif timing and timing.serpentine:
            firsts = np.flatnonzero(np.diff(files[rows], prepend=-1))
            its = rows[firsts]
            turns = np.argsort(read_order(timing, positions[its], self._files.size[files[its]]))
            rows = rows[np.argsort(turns.repeat(np.diff(firsts, append=len(rows))), kind="stable")]
        # The least position that is still to come, from which an interrupted sweep goes on.
        starts = np.minimum.accumulate(positions[rows][::-1])[::-1].copy()
        turn.cursor, turn.news = 0, books.news[cartridge]
        turn.look_afresh()
        return starts, files[rows], numbers[rows], tasks[rows]

    def _in_long_gaps(self, files: Ints, may_wait: Flags) -> Flags:
        """Return which rows, sorted by position, lie in a long stretch of files that may wait."""
        firsts = run_starts(files)
        waits = np.logical_and.reduceat(may_wait, firsts)
        gap = np.cumsum(~waits)
        gap_bytes = np.bincount(gap, self._files.size[files[firsts]] * waits)
        waits &= gap_bytes[gap] > GAP * self._scale.toll_bytes
        return waits.repeat(np.diff(firsts, append=len(files)))

    def begin_tranche(self, turn: Turn) -> None:
        turn.look_afresh()
        turn.skipped.clear()
        if turn.news != self._books.news[turn.cartridge]:
            turn.rows = None

    def _sweep(self, turn: Turn) -> int | None:
        """Open tasks from the cursor on, up to a file that is owed or to an obstacle."""
        turn.rows = turn.rows or self._lay_out(turn)
        starts, file_at, numbers, tasks = (column.data for column in turn.rows)
        debts, count, turn.blocked = self._books.debts[turn.cartridge], len(starts), False
        allowance, passed, turn.is_paused = self._context.allowance, 0, False
        while (row := turn.cursor) < count:
            if passed and allowance.is_spent:
                turn.blocked, turn.is_paused, turn.is_through = True, True, False
                return None
            if row >= turn.looked_up:
                turn.looked_up = row + LOOKED_UP[bool(turn.looked_up) and count > LOOKED_UP[1] * 4]
                self._books.look_up(list(dict.fromkeys(file_at[row : turn.looked_up])))
            file, end, turn.start = file_at[row], row + 1, starts[row]
            last = min(row + MAX_CARRIED + allowance.whole // 2, count)  # a file may lead millions
            while end < last and file_at[end] == file:
                end += 1
            allowance.spend(1)
            stopped = self._open_at(turn, file, numbers[row:end], tasks[row:end])
            is_due = file in debts and file not in turn.skipped
            if is_due and any(self.carries(turn, need) for need in debts[file]):
                hubs = self._books.hubs.get(turn.cartridge, set()) - turn.skipped
                turn.cursor, turn.is_through = row if stopped or hubs else end, False
                return min(hubs, default=file)
            if stopped:
                turn.blocked, turn.is_through = stopped.cause is Cause.ROOM, False
                turn.owner.refusal = stopped
                return None
            turn.cursor, passed = end, passed + 1
            if passed % SKIP_AFTER == 0 and end < count:
                self.skip_ahead(turn, turn.rows, SKIP_AFTER)
        turn.is_through = True
        return None

    def skip_ahead(self, turn: Turn, table: Rows, least: int) -> Ints:
        """Move the sweep on to the next row that is a debt, or whose task it would try to open.

        Return the rows of that kind, from a stretch of at least so many rows.
        """
        first, end, count = turn.cursor, turn.cursor + max(least, 1), len(table[0])
        while not len(rows := self._opening(turn, table, first, end)) and end < count:
            first, end = end, end + 4 * (end - first)
        turn.cursor = rows.item(0) if len(rows) else count
        turn.start = table[0].item(min(turn.cursor, count - 1))
        return rows

    def _opening(self, turn: Turn, table: Rows, first: int, end: int) -> Ints:
        files, numbers, tasks = (column[first:end] for column in table[1:])
        opens, counted = np.zeros(len(files), np.bool_), self._buffer.counted[files]
        for number in np.flatnonzero(np.bincount(numbers)).tolist():
            need, its = turn.campaigns[number], numbers == number
            if not (need and need.is_live and (need is turn.owner or turn.welcome.get(need, True))):
                continue
            if need.linked:
                opens[its] = need.marks[tasks[its]] == WAITING
            else:
                opens[its] = (need.queue.campaign.state[tasks[its]] | counted[its]) == 0
        if debts := self._books.debts.get(turn.cartridge):
            opens |= np.isin(files, np.fromiter(debts, np.int32, len(debts)))
        return first + np.flatnonzero(opens)

    def _open_at(
        self, turn: Turn, file: int, numbers: memoryview, tasks: memoryview
    ) -> Refusal | None:
        """Open the tasks of these rows, which one file leads. Return what ends the sweep."""
        room, owner, stopped = self._room, turn.owner, None
        for number, task in zip(numbers, tasks, strict=True):
            need = turn.campaigns[number]
            if not (need and self.waits(need, task, file)):
                continue
            if self._is_stray(turn, need, file):
                turn.left_strays[need] = None
                continue
            if need is not owner:
                if need not in turn.welcome:
                    turn.welcome[need] = not room.is_backed_up(need, 1 / 2)
                    if need.linked and not (need.is_request or self._turns.is_quick(owner)):
                        owner.sharers[need] = None
                if not turn.welcome[need]:
                    continue
            found = room.try_open(need, task, owner, turn.welcome)
            lags = found and found.cause is Cause.ROOM and room.lags(need, owner)
            if found and need is not owner and (lags or room.is_backed_up(need, 1)):
                turn.welcome[need] = False
            elif found and found.cause is Cause.ROOM:
                stopped = found
            elif found and need is owner:
                owner.refusal, sharer = found, found.whose.queue
                if turn.left_at is None and found.cause is Cause.SHARER and sharer.held:
                    turn.left_at = turn.start
                stopped = stopped if room.is_passable(found) else found
        return stopped

    def _is_stray(self, turn: Turn, need: Need, file: int) -> bool:
        """Return whether a production's task with one input would leave it on disk for a linked
        task that is far off. It is cheaper to read the file for both then, or early.
        """
        if need.linked or need.is_request or turn.cartridge in need.put_last:
            return False
        if not self._room.line.rank or self._turns.is_quick(need):
            return False
        places, far = self._places(), FAR * self._scale.drives
        return any(
            other.index and places.get(other.index.home_of(task), 0) >= far
            for other, task in self._books.claimants(file).tasks
            if self.carries(turn, other)
        )

    def waits(self, need: Need, task: int, file: int) -> bool:
        """Return whether the task, which this file leads, is unopened."""
        if not need.is_live:
            return False
        if need.linked:
            return need.mark_at[task] == WAITING
        return not (need.queue.campaign.state_at[task] or self._books.is_booked(file))

    # Inputs that do not lead.

    def read_early(self, turn: Turn) -> None:
        """Book minor inputs, soonest needed first, until holding them costs as much as a mount."""
        owner, scale, rank = turn.owner, self._scale, self._room.line.rank
        if self._turns.is_quick(owner) or not rank:
            return
        gaps: dict[int, float] = {}
        places = self._places()
        for need in self._room.productions:
            index = need.index
            if index and index.minors and index.home is not None and self.carries(turn, need):
                files, rows = index.minors.at(turn.cartridge)
                tasks = index.first_with(need.marks, WAITING, rows)
                wanted = (need.marks[tasks] == WAITING) & ~self._buffer.counted[files]
                pairs = distinct(files[wanted].astype(np.int64) << 32 | index.home[rows[wanted]])
                for pair in pairs[: 4 * MAX_EARLY].tolist():
                    gap = places.get(pair & 0xFFFFFFFF, 0)
                    gaps[pair >> 32] = min(gap, gaps.get(pair >> 32, gap))
        price = self._mount_price()
        mean_bytes = self._files.total_bytes / len(self._files.cartridge_names)
        rank_s = mean_bytes / scale.bytes_per_s / scale.drives  # to move on by one rank
        for file in sorted(self._books.unbooked(gaps), key=gaps.__getitem__)[:MAX_EARLY]:
            price -= self._files.size.item(file) * gaps[file] * rank_s
            if price < 0:
                return
            self._room.pin(file, owner, 0)

    def _mount_price(self) -> float:
        """Return the bytes times seconds of the buffer that a mount is worth.

        Room gets dearer as pins take it, and mounts get cheaper while drives stand idle.
        """
        scale = self._scale
        left = max(1 - self._books.pinned_bytes / (DEAR * scale.cap_bytes), 0)
        price = HOLD * scale.cap_bytes * scale.toll_s / scale.drives
        return price * left / (1 + self._turns.idle_part / HALVING_IDLE)

    def _places(self) -> dict[int, int]:
        """Return the place in the line's order of each cartridge that is still to be swept."""
        rank, callers = self._room.line.rank, self._books.callers
        if (key := (id(rank), self._context.now // self._scale.tick_s)) != self._queue[0]:
            left = (it for it in rank if any(need.linked for need in callers.get(it, ())))
            self._queue = key, {it: n for n, it in enumerate(left)}
        return self._queue[1]

    def look_ahead(self, need: Need, cartridge: int) -> None:
        """Book the long minor inputs that the tasks on a cartridge further on will need."""
        index, scale = need.index, self._scale
        if not (index and index.minors) or self._turns.is_quick(need):
            return
        if found := self._books.waiting_at(need, cartridge):
            campaign, task = need.queue.campaign, found[1].item(len(found[1]) // 2)
            inputs = campaign.inputs(task)
            leads = index.leads_among(task, inputs)
            for file in inputs:
                if self._files.size.item(file) > ERRAND * scale.toll_bytes and file not in leads:
                    self._room.pin(file, need, scale.cap_bytes)
