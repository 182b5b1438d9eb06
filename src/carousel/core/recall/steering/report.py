"""Answers the questions of `status`, `why` and the alarms. Nothing here changes a decision."""

import math
import shlex
from collections import Counter
from collections.abc import Callable, Iterable
from itertools import islice

import numpy as np

from carousel.core.buffer.copies import Buffer
from carousel.core.context import Context
from carousel.core.peers import shares
from carousel.core.plan.demand import Ints, sums
from carousel.core.recall.media import Media
from carousel.core.recall.replanning import Replanner
from carousel.core.recall.report import Cause, Obstacle
from carousel.core.recall.steering.entrance import PromisingEntrance
from carousel.core.recall.steering.needs import Need, Refusal
from carousel.core.recall.steering.room import STALLED
from carousel.core.recall.steering.steering import Steering
from carousel.core.tasks.attempts import TaskQueue
from carousel.core.tasks.queues import TaskQueues

MAX_NAMED = 3
IDLE_FRACTION = 1 / 8  # of the buffer: less that stands idle explains no wait for room
LEAST_RIVAL_FRACTION = 1 / 10  # of the drives: a campaign with less is not in the way
CAMPAIGNS_PER_RANKING_S = 1_000  # a ranking of the holders stands a second for so many


class SteeringReport:
    def __init__(
        self,
        context: Context,
        parts: tuple[Buffer, TaskQueues, Media],
        steering: Steering,
        replanner: Replanner[PromisingEntrance],
        idle_bytes: Callable[[TaskQueue], float],
    ) -> None:
        """`idle_bytes` returns what a campaign keeps until somebody acts."""
        self._context, self._steering, self._replanner = context, steering, replanner
        (self._buffer, self._queues, self._media), self._idle_bytes = parts, idle_bytes
        self._books, self._room = steering.books, steering.room
        self._idle: dict[TaskQueue, float] = {}  # this and the next have the most first
        self._holders: list[TaskQueue] = []
        self._is_quiet = False
        self._ranked_until = -math.inf

    def is_queued(self, queue: TaskQueue) -> bool:
        return self._replanner.entrance.waits(queue)

    def is_backed_up(self, queue: TaskQueue) -> bool:
        need = self._books.needs.get(queue.id)
        return bool(need and self._room.is_backed_up(need, STALLED if queue.stalled else 1 / 2))

    def has_room(self, queue: TaskQueue) -> bool:
        need = self._books.needs.get(queue.id)
        has_room = bool(need and self._room.room_for(need) >= queue.task_bytes)
        return has_room and not self.is_backed_up(queue)

    def is_reading_for(self, queue: TaskQueue) -> bool:
        need = self._books.needs.get(queue.id)
        return bool(need and (need.ordered_bytes or need.drives > need.parked))

    def cartridges_left(self, queue: TaskQueue) -> set[int] | None:
        return self._steering.cartridges_left(queue)

    def bytes_left(self) -> Ints:
        files = self._context.catalog.files
        count = len(files.cartridge_names)
        left = np.zeros(count, np.int64)
        if len(files) <= self._context.settings.portions.files:
            unread = np.flatnonzero((files.claims > 0) & ~self._buffer.counted)
            return sums(self._media.cartridges(unread), files.size[unread], count)
        for need in self._books.needs.values():
            known = need.index.leads.bytes if need.index else {}
            for cartridge in need.stops:
                left[cartridge] = max(left[cartridge], known[cartridge])
        return left

    def cartridge_ranks(self) -> Ints:
        needs = sorted(self._room.productions, key=lambda need: need.since)
        routes = (route for need in needs for route in need.routes.values())
        order = list(dict.fromkeys(cartridge for route in routes for cartridge in route))
        ranks = np.full(max(order, default=-1) + 1, -1, np.int64)
        ranks[order] = np.arange(len(order))
        return ranks

    def misfits(self) -> list[Obstacle]:
        context, choice, queues = self._context, self._replanner.choice, self._queues.all
        is_out = shares.outage(context.settings, context.catalog, context.nodes)
        waiting = (choice.stranded if is_out else {}) | choice.too_large_now
        found = [
            Obstacle(cause, [queues[number]], task=misfit.task, detail=misfit.reason)
            for cause, misfits in ((Cause.OUT_OF_USE, waiting), (Cause.TOO_LARGE, choice.too_large))
            for number, misfit in misfits.items()
        ]
        return found + [self._gridlock()] * self._is_gridlocked()

    def _is_gridlocked(self) -> bool:
        plan, needs = self._steering.plan, self._books.needs
        if not plan or plan.fits(self._buffer.shares):
            return False
        return any(needs[it].stops for it in self._queues.swept if it in needs)

    def _gridlock(self) -> Obstacle:
        linked = sorted(self._books.linked, key=lambda need: -need.pinned_bytes)
        return Obstacle(Cause.GRIDLOCK, [need.queue for need in linked[:MAX_NAMED]])

    def obstacles(self, queue: TaskQueue) -> list[Obstacle]:
        steering, entrance = self._steering, self._replanner.entrance
        goes_on = queue.at_work if queue.id in entrance.in_part else queue.open_tasks
        if not queue.live or (self.is_queued(queue) and not goes_on):
            return [self._at_the_entrance(queue)]
        need = self._books.needs.get(queue.id)
        if not (need and need.index and steering.plan):
            return [Obstacle(Cause.UNDECIDED)]
        is_idle = need in steering.turns.sleeping and not self.is_reading_for(queue)
        if is_idle and self._is_gridlocked() and queue.id in self._queues.swept:
            return [self._gridlock()]
        if is_idle and steering.frozen:
            return [Obstacle(Cause.TURN, detail="reads wait while the buffer drains")]
        if need.refusal and not self.is_reading_for(queue):
            return self._refused(need, need.refusal)
        if need.backlog_bytes > queue.held_bytes and len(queue.runs) >= queue.slots:
            return [Obstacle(Cause.SLOTS)]
        return self._rivals(need)

    def _at_the_entrance(self, queue: TaskQueue) -> Obstacle:
        self._rank()
        idle = [it for it in self._idle if it is not queue and self.is_backed_up(it)]
        need_bytes = self._replanner.crowded_out.get(queue.id, 0)
        return Obstacle(Cause.TURN, idle[:MAX_NAMED], need_bytes=need_bytes)

    def _refused(self, need: Need, refusal: Refusal) -> list[Obstacle]:
        queue, other = need.queue, refusal.whose
        if refusal.cause is Cause.LIBRARY or not other.is_live:
            return []
        if other is not need:
            cause = Cause.SHARER if refusal.cause is Cause.ROOM else refusal.cause
            self._rank()  # while others free room, the files that the two share may come to fit
            offers = self._offers(need, [other])
            return [Obstacle(cause, [other.queue], total=self._is_quiet, commands=offers)]
        if self._room.is_laden(need):
            kin = (it.queue for it in self._room.standing_kin(need))
            return [Obstacle(Cause.SHARED_LIMIT, list(islice(kin, MAX_NAMED)), not queue.at_work)]
        if self._room.is_backed_up(need, 1 / 2):
            if 2 * need.backlog_bytes > need.account.backlog_bytes:
                return [Obstacle(Cause.SLOTS)]
            kin = (
                it.queue for it in self._room.busy if it.account is need.account and it is not need
            )
            return [Obstacle(Cause.SHARED_LIMIT, list(islice(kin, MAX_NAMED)))]
        self._rank()
        idle = {it: its for it, its in self._idle.items() if it is not queue}
        idle_bytes, room_bytes = sum(idle.values()), self._buffer.room_bytes
        is_short = room_bytes - idle_bytes < queue.task_bytes
        if idle and (is_short or idle_bytes > IDLE_FRACTION * room_bytes):
            holders = list(islice(idle, MAX_NAMED))
            total = room_bytes - idle[holders[0]] < queue.task_bytes and not queue.at_work
            need_bytes = queue.task_bytes * is_short
            return [
                Obstacle(Cause.ROOM, holders[: 1 if total else None], total, need_bytes, idle_bytes)
            ]
        holders = [it for it in self._holders[: MAX_NAMED + 1] if it is not queue]
        return [Obstacle(Cause.ROOM, holders[:MAX_NAMED])]

    def _offers(self, need: Need, keepers: Iterable[Need]) -> list[str]:
        """Return the commands that would let a request's files go, once it has read them."""
        campaigns = [it.queue.campaign for it in keepers if need.is_request]
        keeping = [it.name for it in campaigns if not self._context.catalog.lends(it)]
        return [f"carousel amend {shlex.quote(name)} --keep-for started" for name in keeping]

    def _rivals(self, need: Need) -> list[Obstacle]:
        turns = [it.turn for it in self._steering.visitors.mounts.values() if it.turn]
        if not (turns and (need.stops or need.owed)):
            return []
        own = sum([turn.owner is need or need in turn.campaigns for turn in turns])
        others = Counter(turn.owner for turn in turns if turn.owner is not need)
        least = LEAST_RIVAL_FRACTION * len(turns) * (not need.is_request)
        rivals = [it.queue for it, drives in others.most_common(MAX_NAMED) if drives >= least]
        return [Obstacle(Cause.DRIVES, rivals * (own < len(turns)), share=own / len(turns))]

    def _rank(self) -> None:
        if (now := self._context.now) <= self._ranked_until:
            return
        needs = sorted(self._room.busy, key=lambda it: -it.opened_bytes - it.pinned_bytes)
        self._ranked_until = now + len(needs) // CAMPAIGNS_PER_RANKING_S
        self._is_quiet = self._steering.quiet
        self._holders = [need.queue for need in needs if need.is_live]
        kept = ((it, self._idle_bytes(it)) for it in self._holders)
        self._idle = dict(sorted([it for it in kept if it[1]], key=lambda it: -it[1]))
