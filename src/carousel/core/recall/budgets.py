"""How much of the buffer a campaign may fill with work that is not running.

The budgets share a pool of half the room that the plan leaves, and each is in proportion to
what is left of the pool. However many campaigns stall, the other half keeps the drives streaming.
"""

from carousel.core.tasks.queues import MAX_READY, TaskQueues

POOL_SHARE = 1 / 2
# Times what is left of the pool. Past the first, no new visit reads for the campaign. Visits that
# are under way go on until the second, so that a busy campaign does not cost mounts.
SOFT_FACTOR = 1 / 2
HARD_FACTOR = 4
# When the pool is spent, the campaigns that are running split this much of the rest of the room.
FLOOR_SHARE = 1 / 8
CONGESTED_SHARE = 1 / 16  # of the pool: with more work than this waiting, slots set the pace
CHURN_SHARE = 1 / 128  # of the pool: the budgets are worked out again after so much change


class Budgets:
    def __init__(self, queues: TaskQueues) -> None:
        self._queues = queues
        self._pool_bytes = 0.0
        self._draining: frozenset[int] = frozenset()  # to look at again when their queues run dry
        self.soft: frozenset[int] = frozenset()  # campaigns over each limit
        self.hard: frozenset[int] = frozenset()
        self.stalled: frozenset[int] = frozenset()  # over the hard limit, and not draining
        self.standing: frozenset[int] = frozenset()  # over either, until an owner or a pool acts
        self.congested = False
        self.idle_bytes = 0.0  # pinned by held tasks and stalled campaigns

    def update(self, room_bytes: int) -> bool:
        """Say whether the set of campaigns over either limit has changed."""
        queues, pool_bytes = self._queues, POOL_SHARE * max(room_bytes, 0)
        if (
            queues.churn_bytes <= CHURN_SHARE * pool_bytes
            and pool_bytes == self._pool_bytes
            and self._draining <= queues.waiting.keys()
        ):
            return False
        queues.reset_churn()
        self._pool_bytes = pool_bytes
        live = queues.live.values()
        pinned_bytes = sum([queue.pinned_bytes for queue in live])
        left_bytes = pool_bytes - pinned_bytes
        running = max(sum([not queue.stalled for queue in live]), 1)
        floor_bytes = FLOOR_SHARE * max(room_bytes - pinned_bytes, 0) / running
        soft, hard, flowing_bytes, self.idle_bytes = [], [], 0.0, 0.0
        for queue in live:
            backlog_bytes = queue.backlog_bytes
            least_bytes = -1 if queue.stalled else floor_bytes
            if (
                queue.pinned_bytes > max(HARD_FACTOR * left_bytes, least_bytes)
                or len(queue.ready) >= MAX_READY
            ):
                hard.append(queue.id)
            elif backlog_bytes > max(SOFT_FACTOR * left_bytes, least_bytes):
                soft.append(queue.id)
            self.idle_bytes += queue.held_bytes
            if queue.stalled:
                self.idle_bytes += backlog_bytes
            else:
                flowing_bytes += backlog_bytes
        self.congested = flowing_bytes > CONGESTED_SHARE * pool_bytes
        before = (self.soft, self.hard, self.stalled)
        self.stalled = frozenset(other for other in hard if queues.live[other].stalled)
        self.soft, self.hard = frozenset(soft + hard), frozenset(hard)
        self.standing = frozenset(other for other in self.soft if queues.live[other].standing)
        self._draining = self.soft & queues.waiting.keys()
        return (self.soft, self.hard, self.stalled) != before
