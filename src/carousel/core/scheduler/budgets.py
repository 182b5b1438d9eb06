"""How much of the buffer a campaign may fill with work that is not running.

The budgets share a pool of half the room that the plan leaves, and each is in proportion to
what is left of the pool. However many campaigns stall, the other half keeps the drives streaming.
"""

from carousel.core.scheduler.lanes import MAX_READY, Lanes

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
    def __init__(self, lanes: Lanes) -> None:
        self._lanes = lanes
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
        lanes, pool_bytes = self._lanes, POOL_SHARE * max(room_bytes, 0)
        if (
            lanes.churn_bytes <= CHURN_SHARE * pool_bytes
            and pool_bytes == self._pool_bytes
            and self._draining <= lanes.waiting.keys()
        ):
            return False
        lanes.churn_bytes, self._pool_bytes = 0, pool_bytes
        live = lanes.live.values()
        pinned_bytes = sum([lane.pinned_bytes for lane in live])
        left_bytes = pool_bytes - pinned_bytes
        running = max(sum([not lane.stalled for lane in live]), 1)
        floor_bytes = FLOOR_SHARE * max(room_bytes - pinned_bytes, 0) / running
        soft, hard, flowing_bytes, self.idle_bytes = [], [], 0.0, 0.0
        for lane in live:
            backlog_bytes = lane.backlog_bytes
            least_bytes = -1 if lane.stalled else floor_bytes
            if (
                lane.pinned_bytes > max(HARD_FACTOR * left_bytes, least_bytes)
                or len(lane.ready) >= MAX_READY
            ):
                hard.append(lane.id)
            elif backlog_bytes > max(SOFT_FACTOR * left_bytes, least_bytes):
                soft.append(lane.id)
            self.idle_bytes += lane.held_bytes
            if lane.stalled:
                self.idle_bytes += backlog_bytes
            else:
                flowing_bytes += backlog_bytes
        self.congested = flowing_bytes > CONGESTED_SHARE * pool_bytes
        before = (self.soft, self.hard, self.stalled)
        self.stalled = frozenset(other for other in hard if lanes.live[other].stalled)
        self.soft, self.hard = frozenset(soft + hard), frozenset(hard)
        self.standing = frozenset(other for other in self.soft if lanes.live[other].standing)
        self._draining = self.soft & lanes.waiting.keys()
        return (self.soft, self.hard, self.stalled) != before
