"""The entrance at which a request with several inputs a task waits until its room is booked."""

from collections.abc import Callable

import numpy as np

from carousel.core.buffer.copies import Buffer
from carousel.core.context import Context
from carousel.core.plan.demand import Ints, Want, distinct
from carousel.core.recall.admission import Admission
from carousel.core.recall.entrance import Entrance
from carousel.core.recall.stops import Line
from carousel.core.recall.unbooked import Unbooked
from carousel.core.tasks.attempts import TaskQueue
from carousel.core.tasks.queues import TaskQueues


class BookingEntrance(Entrance):
    def __init__(
        self,
        context: Context,
        parts: tuple[Buffer, TaskQueues, Admission],
        replan: Callable[[], None],
        is_planning: Callable[[], bool],
    ) -> None:
        self._admission, self._requests = parts[2], parts[2].requests
        self._unbooked = Unbooked(self._requests, self._waiting_files)
        self._unreachable: dict[int, TaskQueue] = {}  # those that wait for a library instead
        self.at_limit: set[Line] = set()  # of those lines: their requests hold all that they may
        self._refused: set[Line] = set()  # of those lines: their first has found no room
        self._seen: object = None  # how things stood when those were last tried
        super().__init__(context, parts[:2], replan, is_planning)

    def _admit_request(self, queue: TaskQueue) -> None:
        self._unbooked.add(queue)
        self._seen = None

    def _started(self, queue: TaskQueue) -> None:
        self._requests.started(queue)

    def _changed(self, queue: TaskQueue) -> None:
        self._requests.relist([queue])

    def _is_in_line(self, queue: TaskQueue) -> bool:
        return bool(self._unbooked.line_of(queue))

    def stopped(self, queue: TaskQueue) -> None:
        if self._unbooked.remove(queue):
            self._seen = None
        super().stopped(queue)

    def advance(self) -> None:
        super().advance()
        if self._unbooked.lines or self.at_limit:
            self._book_some()

    def is_undecided(self, queue: TaskQueue) -> bool:
        line = self._unbooked.line_of(queue)
        if not line or queue.id in self._queues.seats:
            return super().is_undecided(queue)
        if not self.waits(queue) or self.has_turned_away(queue):
            return False
        return not (line in self._refused or self._admission.frozen or self._cannot_book())

    def reach_again(self) -> None:
        """A library may have come back."""
        self._news |= self._unreachable
        self._unreachable = {}

    def lacks_a_library(self, queue: TaskQueue) -> bool:
        return queue.id in self._unreachable and self.waits(queue)

    def review_lines(self) -> None:
        """Requests that wait for room may have fallen sick, recovered or changed their priority."""
        if self._unbooked.refile():
            self._seen = None

    def lacks_room(self, queue: TaskQueue) -> bool:
        """Whether it waits for a booking or for a seat, or for its group, which no plan changes."""
        if self._awaits_its_turn(queue) or self.lacks_a_library(queue):
            return True
        unbooked = bool(self._unbooked.line_of(queue))
        return self.waits(queue) and (unbooked or queue.id in self._unseated)

    def is_crowded_out(self, queue: TaskQueue) -> bool:
        """Whether it waits for other campaigns to end. Any other wait may be over in a moment."""
        at_limit = self._awaits_its_turn(queue) or self._unbooked.line_of(queue) in self.at_limit
        lasting = at_limit or self.lacks_a_seat(queue) or self.lacks_a_library(queue)
        return self.lacks_room(queue) and lasting

    def _cannot_book(self) -> bool:
        """Say whether bookings wait for a peer that is away, and not just for a new leader."""
        context = self._context
        is_new = context.now < context.started_at + context.durations.tape_alarm_s
        return not (self._admission.knows_the_buffer or self._buffer.taking_in or is_new)

    def is_stuck(self) -> bool:
        return bool(self._unbooked.lines)

    def seat_the_stuck(self, stuck: list[TaskQueue], served: set[tuple[str, str]]) -> None:
        """Seat these requests, and the first that wait for a booking, if nothing at all moves.

        A seat is no way round an owner's limit, so not while a drive reads for them: `served`.
        """
        requests = self._requests
        firsts = [
            next(iter(waiting.values()))
            for line, waiting in self._unbooked.lines.items()
            if not (line.stalled or (line in self.at_limit and line.lane[:2] in served))
        ]
        moving = (
            q.runs or (q.ready and not q.stalled)
            for q in self._queues.running.values()
            if not q.stuck
        )
        if self._admission.knows_the_buffer and self._admission.quiet and not any(moving):
            able = (queue for queue in stuck + firsts if not queue.stalled)
            self.seat([queue for queue in able if not requests.is_laden(requests.lane_of(queue))])

    def _book_some(self) -> None:
        """Each line's requests are booked in their order, and the lines take turns."""
        admission, requests = self._admission, self._requests
        if self._unbooked.follow(admission.barred):
            self._seen = None
        seen = requests.counts, self._buffer.room_bytes, admission.proof
        if seen == self._seen or not admission.knows_the_buffer:
            return
        self._seen = seen
        self.at_limit.clear()
        self._refused.clear()
        for line in sorted(self._unbooked.lines, key=lambda line: admission.standing(line.lane)):
            waiting = self._unbooked.lines[line]
            while waiting and self._is_settled(queue := next(iter(waiting.values())), line):
                self._unbooked.remove(queue)
            if waiting:
                requests.refuse()

    def _waiting_files(self, queue: TaskQueue, want: Want | None = None) -> Ints:
        want = want or self.want(queue, joining=True)
        return distinct(want.tasks.inputs_of(np.flatnonzero(want.open)))

    def _is_settled(self, queue: TaskQueue, line: Line) -> bool:
        """Book the request's room and let it in, or seat it. False if it must go on waiting."""
        admission, requests = self._admission, self._requests
        if not self.waits(queue) or queue.id in self._queues.seats:
            return True
        want = self.want(queue, joining=True)
        files = self._waiting_files(queue, want)
        if requests.needs_a_library_that_is_out(files):
            self._unreachable[queue.id] = queue
            return True
        size_bytes, cost_bytes = (
            self._catalog.files.bytes_of(files),
            requests.booking.cost_bytes(files),
        )
        if not requests.allow(line, size_bytes):
            self.at_limit.add(line)
            return False
        if cost_bytes > admission.spare_bytes:
            requests.ask_for_room(line, cost_bytes)
            self._refused.add(line)
            return False
        if any(not other.single for other in self._queues.swept.values()):
            if not admission.proof:
                return False
            if not admission.count_early(files):
                self.seat([queue])
                if queue.id not in self._queues.seats:
                    self._refused.add(line)
                return queue.id in self._queues.seats
        requests.booking.add(files)
        requests.charge(line, size_bytes)
        self.let_in(queue, want)
        return True
