"""Starting the tasks with several inputs. Room is booked for all of a task's inputs, or for none.

A *stake* is a file on order or on disk that waits for a task which has not started. Stakes are what
can clog the buffer, and starting their tasks is what frees them. A task is *due* once a visit has
come upon a file that leads it, or once half of those have come as debts. If one debt were enough,
each errand along a chain of tasks would call for the next. A request's files do not count: they lie
far from the sweep, and each task that is started there leaves stakes of its own.
"""

import heapq
from collections.abc import Iterable

import numpy as np

from carousel.core.plan.certificate import overlap
from carousel.core.plan.demand import Flags, Floats, Ints, distinct, spans
from carousel.core.plan.planner import Starts
from carousel.core.plan.progress import DONE, UNREAD, Progress
from carousel.core.recall.ceiling import Ceiling
from carousel.core.recall.filters import Filters
from carousel.core.recall.relief import rank_relief
from carousel.core.tasks.queues import TaskQueues

MAX_AT_ONCE = 4_096  # tasks of a list, or of one file, that are looked at in one go
NO_ROOM, BARRED, CLOGS = -1, -2, -3


class Starter:
    """Tasks are numbered as in `starts`."""

    def __init__(self, progress: Progress, starts: Starts, queues: TaskQueues) -> None:
        self._progress, self._starts, self._queues = progress, starts, queues
        fallback = progress.plan.fallback
        self._turns = fallback.turn if fallback else np.arange(len(starts.task))
        self._by_turn: Ints | None = None
        self._awaited, self._readers = starts.awaited.copy().data, starts.readers.copy().data
        self._first, self._triggered = starts.triggers.first.data, starts.triggers.tasks.data
        self._campaign, self._task = starts.campaign.data, starts.task.data
        self._offsets, self._inputs = starts.offsets.data, starts.inputs.data
        self._stride = starts.stride.data
        self._leads, self._size = starts.leads.data, progress.plan.demand.size.data
        self._started: Flags = ~starts.able
        self._shut: Flags = np.zeros(len(starts.able), np.bool_)  # by these filters, at its turn
        self._started_at = self._started.data
        # By the guard's turn. When room is short, one front then gets it all and sweeps up the
        # others' stakes, where taking them as they come would widen every front at once.
        self.due: list[tuple[int, int]] = []
        self._cut_short = False
        self.relief: list[int] = []  # to go before those while stakes clog; the best is last
        self.ceiling = Ceiling(progress)
        self.put_off: list[int] = []  # due, and would add too much to the stakes
        self._barred: list[int] = []  # due, with an input that may not be read
        self.barred_bytes: dict[int, float] = {}  # by campaign: what those keep on disk
        self._stakes: Flags = np.zeros(len(starts.readers), np.bool_)  # by file
        self._stakes_at = self._stakes.data
        self.stakes_by_kind: Floats = np.zeros(len(progress.plan.kinds.role))
        self._staked = self.stakes_by_kind.data
        self._lists = dict(starts.listed)
        self._next = dict.fromkeys(self._lists, 0)
        self._passed: dict[int, int] = {}  # where a list has its first task that was left out

    def ordered(self, file: int, *, visited: bool, for_request: bool = False) -> None:
        """Note a read. A request's counts only if it leaves no lead for a visit to come upon."""
        awaited = self._awaited
        if self._readers[file] and not self._stakes_at[file]:
            self._stakes_at[file] = True
            self._staked[self._progress.kind_of(file)] += self._size[file]
        for task in self._triggered[self._first[file] : self._first[file + 1]]:
            if awaited[task] > 0 and not (for_request and self._lacks_a_lead(task)):
                awaited[task] -= self._stride[task] if visited or for_request else 1
                if awaited[task] <= 0:
                    self._make_due(task)

    def _lacks_a_lead(self, task: int) -> bool:
        state, edges = self._progress.state_at, range(self._offsets[task], self._offsets[task + 1])
        return any(self._leads[edge] and state[self._inputs[edge]] == UNREAD for edge in edges)

    def ordered_all(self, files: Ints, visited: Flags) -> None:
        """Do likewise for distinct files. A task that then lacks nothing needs no turn."""
        starts, awaited = self._starts, np.asarray(self._awaited)
        self._stake_all(files[(np.asarray(self._readers)[files] > 0) & ~self._stakes[files]], 1)
        first = starts.triggers.first[files]
        counts = starts.triggers.first[files + 1] - first
        tasks, visited = starts.triggers.tasks[spans(first, counts)], np.repeat(visited, counts)
        waiting = awaited[tasks] > 0
        tasks, visited = tasks[waiting], visited[waiting]
        np.subtract.at(
            awaited, tasks, np.where(visited, starts.stride[tasks], 1).astype(awaited.dtype)
        )
        due = distinct(tasks[awaited[tasks] <= 0])
        for task in self._start_complete(due[~self._started[due]]).tolist():
            self._make_due(task)

    def _start_complete(self, tasks: Ints) -> Ints:
        """Start those whose inputs have all been ordered, and return the others."""
        offsets, readers = self._starts.offsets, np.asarray(self._readers)
        counts = offsets[tasks + 1] - offsets[tasks]
        inputs = self._starts.inputs[spans(offsets[tasks], counts)]
        lacking = np.zeros(len(tasks), np.bool_)
        lacking[np.repeat(np.arange(len(tasks)), counts)[self._progress.state[inputs] != DONE]] = (
            True
        )
        self._started[tasks[~lacking]] = True
        inputs = inputs[np.repeat(~lacking, counts)]
        np.subtract.at(readers, inputs, readers.dtype.type(1))
        self.gone_all(distinct(inputs[readers[inputs] == 0]))
        return tasks[lacking]

    def gone(self, files: Iterable[int]) -> None:
        stakes = self._stakes_at
        for file in files:
            if file < len(stakes) and stakes[file]:
                stakes[file] = False
                self._staked[self._progress.kind_of(file)] -= self._size[file]

    def gone_all(self, files: Ints) -> None:
        files = files[files < len(self._stakes)]
        self._stake_all(files[self._stakes[files]], -1)

    def _stake_all(self, files: Ints, sign: int) -> None:
        plan = self._progress.plan
        self._stakes[files] = sign > 0
        sizes = plan.demand.size[files].astype(np.float64)
        np.add.at(self.stakes_by_kind, plan.lot_kind[plan.lot[files]], sign * sizes)

    def filters_changed(self) -> None:
        for task in self._barred:
            self._make_due(task)
        self._next |= self._passed
        self._shut = np.zeros(len(self._shut), np.bool_)
        self._barred, self.barred_bytes, self._passed = [], {}, {}

    def obey(self, ceiling: Ceiling) -> None:
        self.ceiling = ceiling
        while self.put_off:
            self._make_due(self.put_off.pop())

    def start_due(self, filters: Filters, room_bytes: float) -> float:
        """Start some thousands at most, and return the room that is left."""
        least = len(self.due) - MAX_AT_ONCE
        while self.due:
            if len(self.due) == least:
                self._cut_short = True
                break
            task = self.due[0][1]
            cost_bytes = self._start(task, filters, filters.due_task, room_bytes)
            if cost_bytes == NO_ROOM:
                break
            heapq.heappop(self.due)
            if cost_bytes == BARRED:
                self._bar(task)
            elif cost_bytes == CLOGS:
                self.put_off.append(task)
            else:
                room_bytes -= cost_bytes
        return room_bytes

    def has_due(self, campaign: int) -> bool:
        """Say whether one of a campaign's tasks will be started as soon as there is room."""
        tasks = [task for _, task in self.due] + self.put_off
        return bool((self._starts.campaign[tasks] == campaign).any())

    def was_cut_short(self) -> bool:
        """Say whether due tasks have been left for another step since the last call."""
        was, self._cut_short = self._cut_short, False
        return was

    def start_turns(self, turns: Ints, filters: Filters, room_bytes: Floats) -> None:
        """Start the tasks that have these turns in the guard's order. `room_bytes` has, for each,
        what it and those before it may book.
        """
        if self._by_turn is None:
            self._by_turn = np.argsort(self._turns)
        tasks, booked_bytes = self._by_turn[turns], 0
        left = ~(self._started[tasks] | self._shut[tasks])
        for task, most_bytes in zip(tasks[left].tolist(), room_bytes[left].tolist(), strict=True):
            cost_bytes = self._start(
                task, filters, filters.due_task, most_bytes - booked_bytes, exempt=True
            )
            if cost_bytes == NO_ROOM:
                return
            self._shut[task] = cost_bytes == BARRED
            booked_bytes += max(cost_bytes, 0)

    def list_the_rest(self, campaign: int) -> None:
        """For when no drive will come upon the campaign's remaining tasks by itself."""
        if campaign not in self._lists:
            self._lists[campaign], self._next[campaign] = self._unstarted(campaign), 0

    def next_in_turn(self, campaign: int) -> tuple[Ints, int]:
        """A batch of its tasks, and the most that they add to the stakes if started one by one."""
        tasks, offsets = self._unstarted(campaign)[:MAX_AT_ONCE], self._starts.offsets
        counts = offsets[tasks + 1] - offsets[tasks]
        inputs = self._starts.inputs[spans(offsets[tasks], counts)]
        turn = np.repeat(np.arange(len(tasks)), counts)
        files, first, readers = np.unique(inputs, return_index=True, return_counts=True)
        last = len(inputs) - 1 - np.unique(inputs[::-1], return_index=True)[1]
        until = np.where(readers < np.asarray(self._readers)[files], len(tasks), turn[last])
        size = self._progress.plan.demand.size[files] * (self._progress.state[files] != DONE)
        return tasks, int(overlap(turn[first] + 1, until, size, len(tasks) + 1).max())

    def unread_bytes(self, task: int) -> int:
        files = self._inputs[self._offsets[task] : self._offsets[task + 1]]
        return sum([self._size[f] for f in files if self._progress.state_at[f] == UNREAD])

    def start_now(self, task: int, filters: Filters) -> bool:
        """For a task that has the room. Say whether the filters let it."""
        return self._start(task, filters, filters.open_visit, np.inf, exempt=True) != BARRED

    def has_list(self, campaign: int) -> bool:
        return campaign in self._lists and self._next[campaign] < len(self._lists[campaign])

    def start_listed(self, campaign: int, filters: Filters, room_bytes: float) -> bool:
        """Say whether there is room for more."""
        first = self._next[campaign]
        for task in self._lists[campaign][first : first + MAX_AT_ONCE].tolist():
            cost_bytes = self._start(task, filters, filters.open_visit, room_bytes)
            if cost_bytes in (NO_ROOM, CLOGS):
                return False
            if cost_bytes == BARRED:
                self._passed.setdefault(campaign, self._next[campaign])
            else:
                room_bytes -= cost_bytes
            self._next[campaign] += 1
        return True

    def seek_relief(
        self, filters: Filters, toll_bytes: float, room_bytes: float, batch_bytes: float
    ) -> None:
        """List the tasks that would free stakes, and for which there will be room. If there are
        none, and none is due, make a batch of the next best due.
        """
        tasks, self.relief = self._with_stakes(), []
        tasks = tasks[~np.isin(self._starts.campaign[tasks], list(filters.closed))]
        if not len(tasks):
            return
        readers = np.asarray(self._readers)
        ranked = rank_relief(self._progress, self._starts, tasks, readers, toll_bytes)
        fits = ranked.gains & (ranked.lacking_bytes <= room_bytes)
        self.relief = ranked.tasks[fits][::-1].tolist()
        if not (self.relief or self.due):
            before_bytes = np.cumsum(ranked.read_bytes) - ranked.read_bytes
            for task in ranked.tasks[before_bytes < batch_bytes].tolist():
                self._awaited[task] = 0
                self._make_due(task)

    def relieve(self, filters: Filters, room_bytes: float) -> None:
        while self.relief:
            cost_bytes = self._start(self.relief[-1], filters, filters.due_task, room_bytes)
            if cost_bytes == NO_ROOM:
                return
            self.relief.pop()
            room_bytes -= max(cost_bytes, 0)

    def _unstarted(self, campaign: int) -> Ints:
        """In the guard's order."""
        tasks = np.flatnonzero(~self._started & (self._starts.campaign == campaign))
        return tasks[np.argsort(self._turns[tasks])]

    def _with_stakes(self) -> Ints:
        """The tasks that stakes wait for. A file with very many is left out."""
        files, found = np.flatnonzero(self._stakes), []
        for readership in self._starts.triggers, self._starts.waiters:
            counts = readership.first[files + 1] - readership.first[files]
            counts[counts > MAX_AT_ONCE] = 0
            found.append(readership.tasks[spans(readership.first[files], counts)])
        tasks: Ints = np.unique(np.concatenate(found))
        return tasks[~self._started[tasks]]

    def _make_due(self, task: int) -> None:
        heapq.heappush(self.due, (self._turns.item(task), task))

    def _start(
        self, task: int, filters: Filters, passes: Flags, room_bytes: float, *, exempt: bool = False
    ) -> int:
        """Return the bytes booked, or why not. A task that is `exempt` may pass the ceiling."""
        if self._started_at[task]:
            return 0
        progress, size, state = self._progress, self._size, self._progress.state_at
        queue = self._queues.all[self._campaign[task]]
        edges = range(self._offsets[task], self._offsets[task + 1])
        inputs = [(self._inputs[edge], self._leads[edge]) for edge in edges]
        is_open = queue.live and not queue.campaign.state_at[self._task[task]]
        lacking = [(file, leads) for file, leads in inputs if state[file] and is_open]
        unread = [file for file, _ in lacking if state[file] == UNREAD]
        cost_bytes = sum([size[file] for file in unread])
        if unread:
            if queue.id in filters.closed or not all(passes[progress.kind_of(f)] for f in unread):
                return BARRED
            added_bytes = self._added_stakes_bytes(task) if self.ceiling.campaigns else 0
            if not (exempt or self.ceiling.allows(added_bytes)):
                return CLOGS
            if cost_bytes > room_bytes:
                return NO_ROOM
            self.ceiling.count(added_bytes)
        # The leads will come with the sweep, and are then held up by the other inputs.
        minors = sum([not leads for _, leads in lacking])
        lead_bytes = sum([size[file] for file, leads in inputs if leads]) if minors else 0
        for file, leads in lacking:
            progress.owe(file, size[file] + (0 if leads else lead_bytes // minors))
        self._started_at[task] = True
        for file, _ in inputs:
            self._readers[file] -= 1
            if not self._readers[file] and self._stakes_at[file]:
                self.gone((file,))
        return cost_bytes

    def _added_stakes_bytes(self, task: int) -> int:
        """Return the stakes that starting the task adds under the ceiling, less those it frees."""
        files, readers = self._inputs[self._offsets[task] : self._offsets[task + 1]], self._readers
        added = [self._size[f] for f in files if readers[f] > 1 and self.ceiling.covers(f)]
        freed = [self._size[f] for f in files if readers[f] == 1 and self._stakes_at[f]]
        return sum(added) - sum(freed)

    def _bar(self, task: int) -> None:
        files = self._inputs[self._offsets[task] : self._offsets[task + 1]]
        kept_bytes = sum([self._size[f] / self._readers[f] for f in files if self._stakes_at[f]])
        campaign = self._campaign[task]
        self.barred_bytes[campaign] = self.barred_bytes.get(campaign, 0) + kept_bytes
        self._barred.append(task)
