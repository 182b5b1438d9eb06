"""Which committed outputs are short of a copy. It is derived from the catalog, a page at a time."""

from collections.abc import Callable, Iterable, Iterator
from enum import IntEnum
from typing import Any

import numpy as np
from numpy.typing import NDArray

from carousel.core.catalog import records as r
from carousel.core.catalog.bulk import extended
from carousel.core.catalog.campaign import NO_NODE, Campaign
from carousel.core.catalog.node import Node
from carousel.core.catalog.state import COMMITTED
from carousel.core.context import Context
from carousel.protocol.storage import OutputKey

PAGE_TASKS = 1 << 17
LEAST_PAGE_TASKS = 1 << 10  # a smaller campaign costs as much to look through
MOST_BARE_PAGES = 64  # that keep no output are passed over at a time
DROPPED = np.uint8(r.TaskFlag.DROPPED)

Tasks = NDArray[Any]
Stretch = list[tuple[Campaign, slice]]
Bundle = list[tuple[Campaign, Tasks]]  # what one message is about


class Worth(IntEnum):
    """What a copy on a node is worth."""

    GONE = 0
    WRITTEN_OFF = 1  # its node may yet come back
    FAILING = 2  # given up, but connected, so it may still be read
    LEAVING = 3
    SAFE = 4


class Need(IntEnum):
    NONE = 0
    MOVE = 1  # two good copies, but one is on a draining node
    SPREAD = 2  # two good copies, but in one failure domain
    COPY = 3  # one good copy, or only such as are failing
    STRANDED = 4  # none, except on nodes that are written off
    MISSING = 5  # none on any holder. Whether a spare is left elsewhere is for `Losses` to say
    REDONE = (
        6  # stranded or missing, and superseded: a spare copy is welcome, and nobody is alarmed
    )


def worth_of(node: Node, grace_s: float = np.inf) -> Worth:
    """A node that keeps its connection is not written off, however long it fails its callers."""
    if node.standing == "good" and node.absent_s < grace_s:
        return Worth.LEAVING if node.draining else Worth.SAFE
    return Worth.GONE if node.standing == "destroyed" else Worth.WRITTEN_OFF


def _need(first: Worth, second: Worth, together: bool) -> Need:
    worse, better = sorted((first, second))
    if better < Worth.FAILING:
        return Need.STRANDED if better == Worth.WRITTEN_OFF else Need.MISSING
    if worse < Worth.LEAVING:
        return Need.COPY
    if together:
        return Need.SPREAD
    return Need.MOVE if worse == Worth.LEAVING else Need.NONE


_NEEDS = np.array(
    [[[_need(a, b, c) for c in (False, True)] for b in Worth] for a in Worth], np.uint8
)


def _tally(needs: NDArray[np.uint8]) -> NDArray[np.int64]:
    """It is quicker than `bincount`, which widens its input first, unless they are few."""
    if len(needs) < LEAST_PAGE_TASKS:
        return np.bincount(needs, minlength=len(Need))
    return np.array([np.count_nonzero(needs == int(need)) for need in Need])


def kept(campaign: Campaign, tasks: Tasks | slice) -> NDArray[np.bool_]:
    """Which of these have an output that belongs on the storage nodes. A dropped output does so
    while a `collect` holds it, from the moment that a node has it.
    """
    wanted: NDArray[np.bool_] = campaign.flags[tasks] & DROPPED == 0
    if len(held := campaign.held()):
        held = held[(campaign.holders[held] != NO_NODE).any(axis=1)]
        if isinstance(tasks, slice):
            start, stop, _ = tasks.indices(campaign.tasks.count)
            wanted[held[(start <= held) & (held < stop)] - start] = True
        else:
            wanted |= np.isin(tasks, held)
    return (campaign.state[tasks] >= COMMITTED) & wanted


def count_removed(campaign: Campaign, tasks: slice) -> int:
    """Count these tasks' outputs that take no room any more, because they were dropped or lost."""
    if campaign.state[tasks].max(initial=0) < COMMITTED:  # as on most pages of a young campaign
        return 0
    holders, dropped = campaign.holders[tasks], campaign.flags[tasks] & DROPPED != 0
    unheld = (holders[:, 0] < 0) & (holders[:, 1] < 0)
    return int(np.count_nonzero((campaign.state[tasks] >= COMMITTED) & (dropped | unheld)))


def count_held(campaign: Campaign) -> int:
    """Count the dropped outputs that take room again, since a `collect` holds them."""
    if not len(held := campaign.held()):
        return 0
    return int(np.count_nonzero(kept(campaign, held) & (campaign.flags[held] & DROPPED != 0)))


def pages(campaign: Campaign) -> Iterator[slice]:
    """None for a campaign without a commit."""
    if (campaign.sealed and campaign.label.kept_bytes) or any(campaign.facts.counts[COMMITTED:]):
        for start in range(0, campaign.tasks.count, PAGE_TASKS):
            yield slice(start, start + PAGE_TASKS)


def _length(campaign: Campaign, page: slice) -> int:
    return len(range(campaign.tasks.count)[page])


def stretches(campaigns: Iterable[Campaign]) -> Iterator[Stretch]:
    """Their pages, about a full one's worth at a time: small campaigns go together."""
    stretch, rows = [], 0
    for campaign in campaigns:
        for page in pages(campaign):
            stretch.append((campaign, page))
            rows += max(_length(campaign, page), LEAST_PAGE_TASKS)
            if rows >= PAGE_TASKS:
                yield stretch
                stretch, rows = [], 0
    if stretch:
        yield stretch


def _end_to_end(stretch: Stretch) -> tuple[NDArray[np.int16], NDArray[np.bool_]]:
    """Return the holders of all its pages' tasks, and which of those are `kept`."""
    holders = np.concatenate([campaign.holders[page] for campaign, page in stretch])
    if any(len(campaign.held()) for campaign, _ in stretch):
        return holders, np.concatenate([kept(campaign, page) for campaign, page in stretch])
    states = np.concatenate([campaign.state[page] for campaign, page in stretch])
    flags = np.concatenate([campaign.flags[page] for campaign, page in stretch])
    return holders, (states >= COMMITTED) & (flags & DROPPED == 0)


def _by_campaign(stretch: Stretch, chosen: NDArray[np.bool_]) -> Bundle:
    """Turn a choice among the rows of `_end_to_end` into the tasks of each page that has any."""
    rows = np.flatnonzero(chosen)
    starts = np.cumsum([0, *(_length(campaign, page) for campaign, page in stretch)])
    cuts = np.searchsorted(rows, starts).tolist()
    return [
        (campaign, rows[first:end] + (page.start - start))
        for (campaign, page), start, first, end in zip(
            stretch, starts.tolist(), cuts, cuts[1:], strict=False
        )
        if first < end
    ]


def bundles(parts: Bundle, most: Callable[[Campaign], int]) -> Iterator[Bundle]:
    """`most` says how many of a campaign's outputs would fill a bundle by themselves."""
    bundle: Bundle = []
    fullness = 0.0
    for campaign, tasks in parts:
        size = most(campaign)
        for start in range(0, len(tasks), size):
            piece = tasks[start : start + size]
            if fullness + len(piece) / size > 1:
                yield bundle
                bundle, fullness = [], 0.0
            bundle.append((campaign, piece))
            fullness += len(piece) / size
    if bundle:
        yield bundle


def held_by(campaigns: Iterable[Campaign], node: int, most: int) -> Iterator[Bundle]:
    """The outputs that a node should have, `most` at a time. A stretch with none yields too."""
    for stretch in stretches(campaigns):
        holders, wanted = _end_to_end(stretch)
        parts = _by_campaign(stretch, ((holders[:, 0] == node) | (holders[:, 1] == node)) & wanted)
        yield from list(bundles(parts, lambda _: most)) or [[]]


def won_by(campaigns: Iterable[Campaign], attempts: list[int]) -> Iterator[Bundle]:
    """The kept outputs of these rising attempts, a stretch at a time."""
    sought = np.array(attempts, np.int64)
    for stretch in stretches(campaigns):
        winners = np.concatenate([campaign.attempt[page] for campaign, page in stretch])
        found = sought.take(np.searchsorted(sought, winners), mode="clip") == winners
        yield _by_campaign(stretch, found & _end_to_end(stretch)[1])


def keys_in(bundle: Bundle) -> list[OutputKey]:
    return [key for part in bundle for key in keys_of(*part)]


def among(bundle: Bundle, attempts: list[int]) -> Bundle:
    """The part of it that these attempts won."""
    wanted = np.array(attempts, np.int64)
    return [(c, its[np.isin(c.attempt[its], wanted)]) for c, its in bundle] if attempts else []


def keys_of(campaign: Campaign, tasks: Tasks) -> list[OutputKey]:
    winners = zip(tasks.tolist(), campaign.attempt[tasks].tolist(), strict=True)
    return [OutputKey(campaign.id, task, attempt) for task, attempt in winners]


class Needs:
    """A commit has good copies in two domains by construction, so commits cost nothing here."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._columns: dict[int, NDArray[np.uint8]] = {}  # by campaign, from its first need
        self._counts: dict[int, NDArray[np.int64]] = {}
        self._totals = np.zeros(len(Need), np.int64)
        self._unread: set[int] = set()  # campaigns with an output that is STRANDED, or worse
        self._unscanned: Iterator[Stretch] = iter(())
        self.worth: NDArray[np.uint8] = np.zeros(1, np.uint8)  # by node id; the last is NO_NODE's
        self.domain: NDArray[np.int16] = np.zeros(1, np.int16)  # likewise: a number for each
        self._by_pair: NDArray[np.uint8] = np.full(1, Need.MISSING, np.uint8)  # see `of_pairs`
        self.changes = 0  # rises whenever a need arises or changes
        self.shortfalls = 0  # rises whenever an output is left with one good copy
        self.losses = 0  # rises whenever an output may have been left with no good copy
        self._unreadable: dict[int, set[int]] = {}  # attempts, by node id
        self.review_nodes()

    def review_nodes(self) -> None:
        catalog = self._context.catalog
        grace_s = self._context.durations.storage_grace_s
        worth = [worth_of(node, grace_s) for node in catalog.site.nodes]
        for node in self._context.node_at.values():
            if node.facts.standing == "good":
                worth[node.facts.id] = max(worth[node.facts.id], Worth.FAILING)
        numbers: dict[str, int] = {}
        domain = [numbers.setdefault(node.domain, len(numbers)) for node in self._context.nodes]
        if (self.worth[:NO_NODE].tolist(), self.domain[:NO_NODE].tolist()) != (worth, domain):
            self.losses += worth.count(Worth.GONE) > self.worth[:NO_NODE].tolist().count(Worth.GONE)
            self.worth = np.array([*worth, Worth.GONE], np.uint8)
            self.domain = np.array([*domain, NO_NODE], np.int16)
            together = (self.domain[:, None] == self.domain).astype(np.uint8)
            ids = np.array([*range(len(worth)), NO_NODE])
            self._by_pair = np.zeros(len(ids) ** 2, np.uint8)
            self._by_pair[ids[:, None] * len(ids) + ids] = _NEEDS[
                self.worth[:, None], self.worth, together
            ]
            self._unscanned = stretches(reversed(self._to_scan()))

    def _to_scan(self) -> list[Campaign]:
        """Leave the sealed campaigns out, unless some output of theirs has a need."""
        catalog = self._context.catalog
        if self.of_pairs(catalog.sealing.output_bytes.items()[0]).any():
            return list(catalog.with_outputs())
        return sorted({*catalog.unsealed(), *self.campaigns()}, key=lambda it: it.id)

    def scan(self) -> bool:
        """Bring one more stretch up to date. False if all are."""
        for _ in range(MOST_BARE_PAGES):
            if not (stretch := next(self._unscanned, [])):
                return False
            if len(stretch) > 1 or stretch[0][0].id in self._columns or kept(*stretch[0]).any():
                break
        holders, wanted = _end_to_end(stretch)
        needy = {c for c, _ in _by_campaign(stretch, (self.of_pairs(holders) > 0) & wanted)}
        for campaign, page in stretch:
            if campaign in needy or campaign.id in self._columns:
                self.update(campaign, page)
        return True

    def _column(self, campaign: Campaign) -> NDArray[np.uint8]:
        self._columns[campaign.id] = extended(self._columns[campaign.id], campaign.tasks.count)
        return self._columns[campaign.id]

    def update(self, campaign: Campaign, tasks: Tasks | slice) -> None:
        needs = self.of(campaign, tasks)
        if campaign.id not in self._columns:
            if not needs.any():
                return
            self._columns[campaign.id] = extended(np.zeros(0, np.uint8), campaign.tasks.count)
            self._counts[campaign.id] = np.zeros(len(Need), np.int64)
        column = self._column(campaign)
        old = column[tasks]
        counts, more = self._counts[campaign.id], _tally(needs) - _tally(old)
        counts += more
        self._totals += more
        arisen = needs * (needs != old)
        self.changes += bool(arisen.any())
        self.shortfalls += bool((arisen == Need.COPY).any())
        self.losses += bool(arisen.max(initial=0) >= Need.STRANDED)
        column[tasks] = needs
        (self._unread.add if counts[Need.STRANDED :].any() else self._unread.discard)(campaign.id)
        if not counts[Need.NONE + 1 :].any():
            del self._columns[campaign.id], self._counts[campaign.id]

    def campaigns(self) -> list[Campaign]:
        """Return those with an output that has a need, as far as the scan has got."""
        return [self._context.catalog.campaigns[number] for number in sorted(self._counts)]

    def unread(self) -> list[Campaign]:
        """Of those, return the ones with an output that no holder can give now."""
        return [self._context.catalog.campaigns[number] for number in sorted(self._unread)]

    def total(self, *needs: Need) -> int:
        """Count the outputs of all campaigns that have one of these needs."""
        return sum(int(self._totals[need]) for need in needs)

    def lessen(self, campaign: Campaign, tasks: Tasks) -> None:
        """`update`, after a change that cannot give rise to a need."""
        if campaign.id in self._columns:
            self.update(campaign, tasks[self._column(campaign)[tasks] != Need.NONE])

    def of(self, campaign: Campaign, tasks: Tasks | slice) -> NDArray[np.uint8]:
        needs = self.of_pairs(campaign.holders[tasks])
        if not campaign.sealed and campaign.facts.counts[r.TaskState.SUPERSEDED]:
            needs[(needs >= Need.STRANDED) & (campaign.state[tasks] > COMMITTED)] = Need.REDONE
        return needs * kept(campaign, tasks)

    def of_pairs(self, holders: NDArray[np.int16]) -> NDArray[np.uint8]:
        """Return what outputs would need if they had these holders."""
        pairs = holders[:, 0].astype(np.intp) * len(self.worth) + holders[:, 1]  # NO_NODE wraps
        needs: NDArray[np.uint8] = self._by_pair.take(pairs)
        return needs

    def count(self, campaign: int, *needs: Need) -> int:
        """As far as the scan has got."""
        counts = self._counts.get(campaign)
        return 0 if counts is None else sum(int(counts[need]) for need in needs)

    def needy(self, campaign: Campaign, page: slice, *needs: Need) -> Tasks:
        """The tasks with one of these needs."""
        if not self.count(campaign.id, *needs):
            return np.zeros(0, np.int64)
        column = self._column(campaign)[page]
        tasks: Tasks = np.flatnonzero(np.any([column == int(n) for n in needs], axis=0))
        return tasks + int(page.start)

    def set_holders(self, campaign: Campaign, tasks: Tasks, holders: NDArray[np.int16]) -> None:
        if len(tasks):
            now = self._context.now
            self._context.record(r.OutputsMoved(now, campaign.id, r.pack(tasks), r.pack(holders)))

    def note_unreadable(self, node: int, keys: list[OutputKey], unreadable: list[int]) -> None:
        """A node's latest word on these: some give read errors, which may pass."""
        attempts = self._unreadable.setdefault(node, set())
        attempts.difference_update(key.attempt for key in keys)
        attempts.update(unreadable)

    def forget_unreadable(self, node: int) -> None:
        self._unreadable.pop(node, None)

    def strike(self, campaign: Campaign, tasks: Tasks, node: int) -> None:
        """Record that a node does not have these outputs. A last copy that is only unreadable
        stays, so that its output is degraded, and nobody acts on a loss.
        """
        tasks = tasks[kept(campaign, tasks) & (campaign.holders[tasks] == node).any(axis=1)]
        holders = campaign.holders[tasks]
        holders[holders == node] = NO_NODE
        if unreadable := self._unreadable.get(node):
            sure = np.array([a not in unreadable for a in campaign.attempt[tasks].tolist()], bool)
            struck = sure | (self.worth[holders].max(axis=1) >= Worth.FAILING)
            tasks, holders = tasks[struck], holders[struck]
        self.set_holders(campaign, tasks, holders)
