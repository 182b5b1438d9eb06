"""Answers "may this campaign start an attempt?" for dispatch, for `why`, and for the pilots.

Each `StartLimit` has one owner. The answer is the least of them, so no owner can lift another's.
"""

import math
import sys
from collections.abc import Callable

from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.claims import passes_through
from carousel.core.catalog.groups import RoomLeft
from carousel.core.context import Context
from carousel.core.peers import domains
from carousel.core.tasks.attempts import StartLimit, TaskQueue
from carousel.core.tasks.verdicts import MOST_HOSTS_TRIED, CampaignState
from carousel.core.tasks.workforce import Workforce

ANY = sys.maxsize


class Gate:
    def __init__(
        self, context: Context, workforce: Workforce, room_to_start: Callable[[Campaign], float]
    ) -> None:
        self._context, self._workforce, self._room_to_start = context, workforce, room_to_start
        self._room_of: Callable[[str], RoomLeft | None] = lambda _: None  # for outputs, by group
        self._rooms: dict[str, RoomLeft | None] = {}  # its answers since the step began
        self._has_nodes = True  # enough storage nodes take outputs

    def begin_step(self, room_of: Callable[[str], RoomLeft | None]) -> None:
        self._room_of = room_of
        self._rooms.clear()
        self._has_nodes = domains.are_enough([it for it in self._context.nodes if it.writable])

    def allowance(self, queue: TaskQueue, host: str | None = None) -> int:
        """Return how many attempts the campaign may start now, on this host or on its best one."""
        return max(min(self._limits(queue, host).values()), 0)

    def closed_by(self, queue: TaskQueue) -> list[StartLimit]:
        """Return the limits that allow the campaign no further attempt."""
        return sorted(limit for limit, left in self._limits(queue, None).items() if left <= 0)

    def startable(self, queue: TaskQueue) -> int:
        """Return how many of the campaign's tasks would be handed out, given slots enough."""
        tasks = queue.ready_tasks() + (0 if queue.outlasted else len(queue.outlasting))
        return tasks and min(tasks, self.allowance(queue))

    def _limits(self, queue: TaskQueue, host: str | None) -> dict[StartLimit, int]:
        limits, breaker = queue.limits.copy(), queue.breaker
        limits[StartLimit.GROUP] = self.group_allowance(queue)
        if not queue.campaign.may_run:
            limits[StartLimit.PHASE] = 0
        if not (self._has_nodes or queue.frees_room or queue.campaign.is_download):
            limits[StartLimit.NODES] = 0
        if queue.max_running < ANY:
            limits[StartLimit.MAX_RUNNING] = queue.max_running - queue.load
        if not self._workforce.knows_attempts_of(queue):
            limits[StartLimit.NEW_LEADER] = 0
        if breaker.tripped:
            limits[StartLimit.BREAKER] = self.breaker_allowance(queue, host)
        return limits

    def breaker_allowance(self, queue: TaskQueue, host: str | None) -> int:
        """Return what a tripped breaker allows: a probe anywhere, and more on a clean host."""
        breaker, evidence = queue.breaker, self._context.catalog.site.evidence_of(queue.id)
        if breaker.state is CampaignState.FAILING or (host and evidence.losses(host)):
            return breaker.probes
        if breaker.state is CampaignState.PARTLY and (host is None or host in breaker.at_work):
            return ANY
        return max(breaker.probes, 0 if host in breaker.mute else MOST_HOSTS_TRIED - queue.load)

    def group_allowance(self, queue: TaskQueue) -> int:
        """Return for how many more of the campaign's outputs its group has room."""
        if queue.campaign.is_download:
            return ANY
        group = queue.parties[0]
        if (name := str(group[0])) not in self._rooms:
            self._rooms[name] = self._room_of(name)
        root, left = queue.campaign.root, self._rooms[name]
        if not left or passes_through(root):
            queue.output_bytes = 0
            # One that has begun has its own pace, and its step may wait for further outputs.
            may_run = not left or left.passing > 0 or queue.frees_room or root.facts.output_bytes
            if may_run and left and (quota := self._room_to_start(queue.campaign)) < math.inf:
                return max(math.ceil(quota / queue.campaign.mean_output_bytes) - queue.load, 0)
            return ANY if may_run else 0
        expected_bytes = sum(
            [pool.holdings[group].expected_bytes for pool in self._workforce.pools.values()]
        )
        queue.output_bytes = math.ceil(queue.campaign.mean_output_bytes)
        left_bytes = left.freeing if queue.frees_room or root.supplies else left.lasting
        left_bytes = min(left_bytes, self._room_to_start(queue.campaign))
        return max(math.ceil((left_bytes - expected_bytes) / queue.output_bytes), 0)
