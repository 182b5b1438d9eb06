"""The same rules of room, at less cost for a campaign that is refused for task after task.

While a sharer is backed up, a sweep or a route asks about hundreds of tasks in a row. A refusal
changes nothing, so the answers that depend only on the campaigns stand until something is booked.
"""

from dataclasses import dataclass, field

from carousel.core.recall.steering.needs import Need
from carousel.core.recall.steering.room import Room, Welcome


@dataclass(slots=True)
class _Answers:
    state: object = None  # for which they hold
    affordable_bytes: int = -1  # the largest task that was within the budget
    # By the sharer, its welcome and `spills`: whether it holds the campaign up, and its new welcome
    sharers: dict[tuple[Need, bool | None, bool], tuple[bool, bool | None]] = field(
        default_factory=dict
    )


class RememberingRoom(Room):
    _answers = _Answers()

    def begin_step(self, *, knows_backlogs: bool, is_tick: bool = False) -> None:
        self._answers = _Answers()
        super().begin_step(knows_backlogs=knows_backlogs, is_tick=is_tick)

    def _answers_for(self, need: Need) -> _Answers:
        books = self._books
        booked = self.free_bytes, books.owed_bytes, books.pinned_bytes, books.unready_bytes
        state = need, booked, len(books.on_order), books.lanes.unused_bytes
        if state != self._answers.state:
            self._answers = _Answers(state)
        return self._answers

    def _is_over_budget(self, need: Need, task: int, size_bytes: int) -> bool:
        if not need.has_opened:  # its lane may change with each task that it asks about
            return super()._is_over_budget(need, task, size_bytes)
        if size_bytes <= (known := self._answers_for(need)).affordable_bytes:
            return False
        is_over = super()._is_over_budget(need, task, size_bytes)
        if not (is_over or (need.linked and self.head() == (need, task))):  # which may take more
            known.affordable_bytes = size_bytes
        return is_over

    def _holds_up(self, other: Need, need: Need, welcome: Welcome) -> bool:
        known, key = self._answers_for(need).sharers, (other, welcome.get(other), welcome.spills)
        if key not in known:
            known[key] = super()._holds_up(other, need, welcome), welcome.get(other)
        holds_up, is_welcome = known[key]
        if is_welcome is not None:
            welcome[other] = is_welcome
        return holds_up
