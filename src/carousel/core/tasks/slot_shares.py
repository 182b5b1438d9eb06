"""Decides whose task gets a pool's next slot: first the group, then its owner, then the campaign.

At the first two levels, whoever holds the fewest slots beyond its share goes first. Only the slots
that are held now count, so what one does not use is lent, and the borrower owes nothing for it.
"""

import math
from collections import deque
from collections.abc import Callable, Iterator, Mapping
from itertools import islice

from carousel.core.catalog.groups import Groups
from carousel.core.tasks.attempts import Party, Pool, TaskQueue

PRIORITY_FACTOR = 16.0
MAX_RANK = 64  # steps of priority that are told apart, so that weights stay finite
Urgency = Callable[[TaskQueue], tuple[float, ...]]  # a key by which the next to be served is least

SHORTLIST = 128  # campaigns that dispatch compares at a time
LINE_UP_S = 3e-4  # for each waiting campaign: the time between two looks at them all


def urgency_in(pool: Pool, queues: list[TaskQueue], known: Groups) -> Urgency:
    """Return the order of these campaigns, which follows the pool's slots as they are given out.

    Those with no slot come first, in turn, since a share may be worth less than one slot.
    """
    parties = {queue.parties for queue in queues}
    if len(parties) <= 1:
        return own_urgency
    holdings = pool.holdings
    groups: set[Party] = {group for group, _ in parties}
    groups.update([(name,) for name in ("", *known.by_name) if holdings[name,].attempts])
    slots = max(pool.slots, sum([holdings[group].attempts for group in groups]))
    due = {group: part * slots for group, part in _fractions(groups, known.shares).items()}
    books = {both: (holdings[both[0]], holdings[both[1]], due[both[0]]) for both in parties}

    def urgency(queue: TaskQueue) -> tuple[float, ...]:
        group, owner, share = books[queue.parties]
        excess = group.attempts - share if group.attempts else -math.inf
        load, served = own_urgency(queue)
        return queue.comes_last, excess, group.served, owner.attempts, owner.served, load, served

    return urgency


def own_urgency(queue: TaskQueue) -> tuple[float, ...]:
    """Those of one rank take turns at a first slot, since they may outnumber the slots."""
    if queue.comes_last:
        return math.inf, queue.last_served
    return len(queue.runs) / queue.slot_weight + 1 / queue.rank_weight, queue.last_served


def rank_requests(queues: list[TaskQueue], requests: Mapping[int, TaskQueue]) -> None:
    """Weigh the requests among these by their priority. The plan weighs the other campaigns."""
    if asking := [queue for queue in queues if queue.id in requests and not queue.is_weighed]:
        levels = sorted({queue.campaign.facts.priority for queue in queues})
        weights = {x: PRIORITY_FACTOR ** min(rank, MAX_RANK) for rank, x in enumerate(levels)}
        for queue in asking:
            queue.slot_weight = queue.rank_weight = weights[queue.campaign.facts.priority]


class Crowd:
    """The campaigns that wait for one pool, when they are too many to compare in every step.

    They are lined up now and then, in a line for each group in which its owners alternate.
    """

    def __init__(self) -> None:
        self.due_at = -math.inf  # of the next line-up
        self.size = 0  # how many campaigns waited for any pool, at the last look
        self._lines: list[deque[TaskQueue]] = []
        self._top_priority = 0  # at the last line-up

    def is_outranked_by(self, queue: TaskQueue) -> bool:
        return queue.campaign.facts.priority > self._top_priority

    @property
    def depth(self) -> int:
        """How many of each line are on the shortlist."""
        return max(SHORTLIST // max(len(self._lines), 1), 2)

    def line_up(self, queues: list[TaskQueue], urgency: Urgency, due_at: float) -> None:
        groups: dict[Party, dict[Party, list[TaskQueue]]] = {}
        for queue in sorted(queues, key=urgency):
            group, owner = queue.parties
            groups.setdefault(group, {}).setdefault(owner, []).append(queue)
        self._lines = [deque(_in_turn(list(owners.values()))) for owners in groups.values()]
        self._top_priority = max([queue.campaign.facts.priority for queue in queues], default=0)
        self.due_at = due_at

    def shortlist(self, may_start: Callable[[TaskQueue], bool]) -> list[TaskQueue]:
        """Return the first of each line. Those that cannot start leave until the next line-up."""
        found, depth = [], self.depth
        for line in self._lines:
            first: list[TaskQueue] = []
            while line and len(first) < depth:
                if may_start(queue := line.popleft()):
                    first.append(queue)
            line.extendleft(reversed(first))
            found += first
        return found

    def the_rest(self) -> Iterator[list[TaskQueue]]:
        """Yield those behind the shortlist, for workers that can take none of its tasks."""
        rest = _in_turn([list(islice(line, self.depth, None)) for line in self._lines])
        while some := list(islice(rest, SHORTLIST)):
            yield some


def _in_turn(lists: list[list[TaskQueue]]) -> Iterator[TaskQueue]:
    """Yield the first of each list, then the second of each, and so on."""
    left = deque(map(iter, lists))
    while left:
        if queue := next(left[0], None):
            yield queue
            left.rotate(-1)
        else:
            left.popleft()


def _fractions(groups: set[Party], shares: Mapping[str, float]) -> dict[Party, float]:
    """Return each group's share. Groups that have none split the rest equally."""
    listed = {group: shares[str(group[0])] for group in groups if group[0] in shares}
    rest = max(1 - math.fsum(shares.values()), 0) / max(len(groups) - len(listed), 1)
    return {group: listed.get(group, rest) for group in groups}
