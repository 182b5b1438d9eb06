"""Counts what each group keeps in the output area, and how much more it may put there.

Outputs are never evicted, so room cannot be lent and taken back. Instead no group may take all that
the others leave. For that rule, outputs that pass through to a step are a second account.

A group's own limit, `--outputs`, counts every output. A step can free room only by committing, and
so its group keeps some room for it: see `quota_left` and `room_to_start`.
"""

import heapq
import math
from collections import Counter, defaultdict
from collections.abc import Callable
from functools import partial

import numpy as np

from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.claims import consumers, live_readers, passes_through
from carousel.core.catalog.groups import RoomLeft
from carousel.core.catalog.state import COMMITTED
from carousel.core.context import Context
from carousel.core.outputs.deletion import MAX_NAMED
from carousel.core.outputs.replicas.needs import PAGE_TASKS, count_held, count_removed, pages
from carousel.core.outputs.room import capacity_bytes
from carousel.protocol.storage import FREE_AGAIN_FRACTION

GROUP_FRACTION = 3 / 4  # of the room that the other groups leave

_MayDrop = r.OutputsFlagged | r.OutputsUnflagged | r.OutputsDeleted | r.DropsUndone
_MayRemove = _MayDrop | r.OutputsGone | r.OutputsMoved


class GroupRoom:
    """It counts one copy of each output, at its campaign's mean size."""

    def __init__(self, context: Context, is_starved: Callable[[Campaign], bool]) -> None:
        """`is_starved` says whether a step can do nothing until it gets further outputs."""
        self._context, self._catalog, self._is_starved = context, context.catalog, is_starved
        self.group_of, context.quota_left = self._catalog.group_of, self.quota_left
        self._removed: dict[int, dict[int, int]] = {}  # by campaign, then by a page's first task
        self._stale: dict[int, set[int]] = {}  # likewise: pages to count again
        self._counted: dict[int, tuple[str, bool, int]] = {}  # by root: group, passing, bytes
        self._regrouped = {campaign.id for campaign in self._catalog.unsealed()}
        self._sealed: Counter[str] = Counter()  # the part of `_by_group` that is not `_counted`
        self._seen, self._sealed_edition = self._catalog.changes.count, -1
        self._catalog.sealing.listen(GroupRoom, self._forget)
        self._by_group: Counter[str] = Counter()
        self.passing: Counter[str] = Counter()  # by group, as of the last `_count`
        # By group: the bytes of each campaign whose outputs pass through, until it and its steps
        # have ended.
        self._producing: defaultdict[str, dict[Campaign, int]] = defaultdict(dict)
        self._waiting: Counter[str] = Counter()  # their sums
        self._largest: dict[str, list[Campaign]] = {}  # by group, until anything changes

    def applied(self, record: r.Record) -> None:
        if isinstance(record, _MayRemove) and record.campaign in self._removed:
            starts = np.flatnonzero(np.bincount(r.unpack(record.tasks) // PAGE_TASKS)) * PAGE_TASKS
            self._stale.setdefault(record.campaign, set()).update(starts.tolist())
            self._context.wake(self._context.now)
        elif isinstance(record, r.TokenIssued):
            owner_of, campaigns = self._catalog.owner_of, self._catalog.unsealed()
            self._regrouped.update(x.id for x in campaigns if owner_of(x) == record.name)
            self._sealed_edition = -1
        elif isinstance(record, r.OwnerChanged):
            step = self._catalog.campaigns[record.campaign].step
            self._regrouped.update([step.supplier.id] if step and step.supplier else ())

    def _forget(self, root: Campaign) -> None:
        """It has been sealed, and now counts in the catalog's sums."""
        self._uncount(root)
        self._removed.pop(root.id, None)
        self._stale.pop(root.id, None)

    def _uncount(self, root: Campaign) -> None:
        if counted := self._counted.pop(root.id, None):
            group, passes, size_bytes = counted
            (self.passing if passes else self._by_group)[group] -= size_bytes
            self._waiting[group] -= self._producing[group].pop(root, 0)

    def _count_sealed(self) -> None:
        self._by_group.subtract(self._sealed)
        self._sealed, self._sealed_edition = Counter(), self._catalog.sealing.sums_edition
        for party, use in self._catalog.sealing.use.items():
            self._sealed[self._catalog.site.people.group_for(*party)] += use["kept_bytes"]
        self._by_group.update(self._sealed)
        self._largest.clear()

    def kept_bytes(self, campaign: Campaign) -> int:
        if campaign.sealed:
            return int(campaign.label.kept_bytes)
        if campaign.id not in self._removed:
            self._removed[campaign.id] = {}
            self._stale[campaign.id] = {page.start for page in pages(campaign)}
        removed = self._removed[campaign.id]
        for start in self._stale.pop(campaign.id, ()):
            removed[start] = count_removed(campaign, slice(start, start + PAGE_TASKS))
        kept = sum(campaign.facts.counts[COMMITTED:]) - sum(removed.values()) + count_held(campaign)
        return int(kept * campaign.mean_output_bytes)

    def kept_by_group(self) -> Counter[str]:
        self._count()
        return self._by_group + self.passing

    def producing(self, group: str) -> list[Campaign]:
        """Return its campaigns whose outputs pass through, until they and their steps end."""
        self._count()
        return list(self._producing[group])

    def is_delivering(self, root: Campaign) -> bool:
        """Say whether some of its outputs are on their way to a destination."""
        return any(it.destination and self._context.is_delivering(it) for it in root.family)

    def is_refused(self, root: Campaign) -> bool:
        """Say whether a destination has refused outputs of it, which stay until its owner acts."""
        return any(map(self._context.is_refused, root.family))

    def is_collecting(self, group: str) -> bool:
        """Say whether a `collect` takes some of the group's room for the time being."""
        roots = (self._catalog.campaigns[n] for n, its in self._counted.items() if its[0] == group)
        return any(root.facts.holds and any(map(count_held, root.family)) for root in roots)

    def _count(self) -> None:
        catalog, changes = self._catalog, self._catalog.changes
        changed = [catalog.campaigns[n] for n in self._regrouped.union(changes.since(self._seen))]
        for root in {x.root for x in changed} | {x.step.parent for x in changed if x.step}:
            if root.sealed:
                continue
            self._uncount(root)
            group, passes = catalog.group_of(root), passes_through(root)
            size_bytes = sum(map(self.kept_bytes, root.family))
            (self.passing if passes else self._by_group)[group] += size_bytes
            self._counted[root.id] = group, passes, size_bytes
            if passes and not all(it.ended for it in (*root.family, *root.readers)):
                self._producing[group][root] = size_bytes
                self._waiting[group] += size_bytes
            self._largest.clear()
        if self._sealed_edition != catalog.sealing.sums_edition:
            self._count_sealed()
        self._regrouped, self._seen = set(), changes.count

    def largest(self, group: str) -> list[Campaign]:
        """Return the group's few campaigns that keep the most, with their redos."""
        if group not in self._largest:
            group_for = self._catalog.site.people.group_for
            sizes = [(kept, n) for n, (its, _, kept) in self._counted.items() if its == group]
            sealed = self._catalog.sealing.largest(lambda party: group_for(*party) == group)
            sizes += [(it.label.kept_bytes, it.id) for it in sealed]
            roots = [self._catalog.campaigns[n] for _, n in heapq.nlargest(MAX_NAMED, sizes)]
            self._largest[group] = [member for root in roots for member in root.family]
        return self._largest[group]

    def limits_bytes(self) -> dict[str, float]:
        """Return how much each group may keep in all, as things stand. With no groups, nothing."""
        left_of = self.left_bytes()
        names = {*self._by_group, *self.passing, *self._catalog.site.groups.by_name}
        kept = self.kept_by_group()
        return {
            name: min(it.lasting + kept[name], self.quota(name))
            for name in names
            if (it := left_of(name))
        }

    def left_bytes(self) -> Callable[[str], RoomLeft | None]:
        """Return a function that gives a group's room in the area, or None if nothing limits it."""
        if not self._catalog.site.groups.by_name:
            return lambda _: None
        self._count()
        kept, nodes = self._by_group, [n for n in self._context.nodes if n.accepting]
        return partial(self._left_of, FREE_AGAIN_FRACTION * capacity_bytes(nodes) - kept.total())

    def _left_of(self, free_bytes: float, name: str) -> RoomLeft | None:
        """A group's lasting and its passing outputs each count as another's for the other kind."""
        group = self._catalog.site.groups.by_name.get(name)
        if not (group or name in self._by_group or name in self.passing):
            return None
        own, passing = self._by_group[name], self.passing[name]
        return RoomLeft(
            lasting=_part_of(free_bytes + own - passing) - own,
            freeing=_part_of(free_bytes + own) - own,
            passing=_part_of(free_bytes) - passing,
        )

    def quota(self, name: str) -> float:
        """Return a group's `--outputs`."""
        group = self._catalog.site.groups.by_name.get(name)
        return math.inf if not group or group.output_bytes is None else group.output_bytes

    def quota_left(self, campaign: Campaign) -> float:
        """Return its group's room under `--outputs`. A result may commit while that is above 0.

        While outputs wait for steps, only a step that frees room may take the last of it. A step
        whose own outputs wait may do so only if those are of no use without more.
        """
        root, groups = campaign.root, self._catalog.site.groups.by_name
        if not groups or root.is_download:
            return math.inf
        if (quota := self.quota(name := self._catalog.group_of(root))) == math.inf:
            return math.inf
        self._count()
        left_bytes = quota - self._by_group[name] - self.passing[name]
        if root in self._producing[name]:
            takes_last = self._frees_room(root, name) and self._is_wanted(root, name)
        else:
            takes_last = self._frees_room(root, name) or not self._waiting[name]
        return left_bytes if takes_last else left_bytes - campaign.mean_output_bytes

    def room_to_start(self, campaign: Campaign) -> float:
        """Return how many bytes its running attempts may be expected to add, under `--outputs`.

        As much room again as waits for steps is kept for them, so that they run side by side.
        """
        if (left_bytes := self.quota_left(campaign)) == math.inf:
            return left_bytes
        root, name = campaign.root, self._catalog.group_of(campaign.root)
        if root not in (producing := self._producing[name]):
            return left_bytes if self._frees_room(root, name) else left_bytes - self._waiting[name]
        reserve_bytes = 0 if self._is_wanted(root, name) else producing[root]
        return (left_bytes - reserve_bytes) / (1 + len(producing))

    def _frees_room(self, root: Campaign, name: str) -> bool:
        """Say whether some of the group's outputs go only after this campaign has committed."""
        step = (root.supplies or root).step
        return bool(step and step.parent in self._producing[name])

    def _is_wanted(self, root: Campaign, name: str) -> bool:
        """Say whether none of its outputs waits, or its steps can do nothing without more."""
        if not self._producing[name][root]:
            return True
        is_read = bool(consumers(root, root.facts.onlookers))
        return is_read and all(it.ended or self._is_starved(it) for it, _ in live_readers(root))


def _part_of(room_bytes: float) -> float:
    return max(GROUP_FRACTION * room_bytes, 1)
