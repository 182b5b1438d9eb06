"""Counts what each group keeps in the output area, and how much more it may put there.

Outputs are never evicted, so room cannot be lent and taken back. Instead no group may take all that
the others leave.
"""

import heapq
import math
from collections import Counter
from collections.abc import Callable
from functools import partial

import numpy as np

from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.claims import consumers, will_pass
from carousel.core.catalog.groups import RoomLeft
from carousel.core.catalog.state import COMMITTED
from carousel.core.context import Context
from carousel.core.outputs.deletion import MAX_NAMED
from carousel.core.outputs.needs import PAGE_TASKS, count_removed, pages
from carousel.core.outputs.room import capacity_bytes
from carousel.protocol.commands import Reading
from carousel.protocol.storage import FREE_AGAIN_FRACTION

GROUP_FRACTION = 3 / 4  # of the room that the other groups leave

_MayDrop = r.OutputsFlagged | r.OutputsUnflagged | r.OutputsDeleted | r.DropsUndone
_MayRemove = _MayDrop | r.OutputsGone | r.OutputsMoved


class GroupRoom:
    """It counts one copy of each output, at its campaign's mean size."""

    def __init__(self, context: Context, leftovers: Callable[[Campaign], int]) -> None:
        """`leftovers` counts a campaign's outputs that stay for a file which no step has read."""
        self._context, self._catalog, self._leftovers = context, context.catalog, leftovers
        self._removed: dict[int, dict[int, int]] = {}  # by campaign, then by a page's first task
        self._stale: dict[int, set[int]] = {}  # likewise: pages to count again
        self._counted: dict[int, tuple[str, bool, int]] = {}  # by root: group, passing, bytes
        self._regrouped = {campaign.id for campaign in self._catalog.unsealed()}
        self._sealed: Counter[str] = Counter()  # the part of `_by_group` that is not `_counted`
        self._seen, self._sealed_edition = self._catalog.changes.count, -1
        self._catalog.sealing.listen(GroupRoom, self._forget)
        self._by_group: Counter[str] = Counter()
        self.passing: Counter[str] = Counter()  # by group, as of the last `kept_by_group`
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
        kept = sum(campaign.facts.counts[COMMITTED:]) - sum(removed.values())
        return int(kept * campaign.mean_output_bytes)

    def kept_by_group(self) -> Counter[str]:
        """Leave out the outputs that go once a step has read them. Those have their own pace, and
        the step could never remove them if they kept it from running.
        """
        catalog, changes = self._catalog, self._catalog.changes
        changed = [catalog.campaigns[n] for n in self._regrouped.union(changes.since(self._seen))]
        for root in {x.root for x in changed} | {x.step.parent for x in changed if x.step}:
            if root.sealed:
                continue
            self._uncount(root)
            group, passes = catalog.group_of(root), will_pass(root)
            size_bytes = sum(map(self.kept_bytes, root.family))
            (self.passing if passes else self._by_group)[group] += size_bytes
            self._counted[root.id] = group, passes, size_bytes
            self._largest.clear()
        if self._sealed_edition != catalog.sealing.sums_edition:
            self._count_sealed()
        self._regrouped, self._seen = set(), changes.count
        return self._by_group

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
        return {name: it.lasting + self._by_group[name] for name in names if (it := left_of(name))}

    def left_bytes(self) -> Callable[[str], RoomLeft | None]:
        """Return a function that gives a group's room, or None if nothing limits it."""
        if not self._catalog.site.groups.by_name:
            return lambda _: None
        kept, nodes = self.kept_by_group(), [n for n in self._context.nodes if n.accepting]
        return partial(self._left_of, FREE_AGAIN_FRACTION * capacity_bytes(nodes) - kept.total())

    def _left_of(self, free_bytes: float, name: str) -> RoomLeft | None:
        """A group's lasting and its passing outputs each count as another's for the other kind."""
        group = self._catalog.site.groups.by_name.get(name)
        if not (group or name in self._by_group or name in self.passing):
            return None
        own, passing = self._by_group[name], self.passing[name]
        most = math.inf if not group or group.output_bytes is None else group.output_bytes
        return RoomLeft(
            lasting=min(_part_of(free_bytes + own - passing), most) - own,
            freeing=min(_part_of(free_bytes + own), most) - own,
            passing=_part_of(free_bytes) - passing,
        )

    def quota_left(self, campaign: Campaign) -> float:
        """Return how many more bytes of its outputs its group's own limit allows. Those that wait
        for a step are free of it, but only once that step is under way. A group that is at its
        limit begins no further production, since the step could be cancelled.
        """
        groups = self._catalog.site.groups.by_name
        group = groups.get(self._catalog.group_of(campaign)) if groups else None
        if not group or group.output_bytes is None:
            return math.inf
        root, left_bytes = campaign.root, group.output_bytes - self.kept_by_group()[group.name]
        if not will_pass(root):
            return left_bytes
        has_begun = root.step or any(root.facts.counts[COMMITTED:])
        if (left_bytes > 0 or has_begun) and _has_a_working_step(root):
            return 0 if self.leftovers_fill(root, left_bytes) else math.inf
        return left_bytes - sum(map(self.kept_bytes, root.family))

    def leftovers_fill(self, root: Campaign, room_bytes: float) -> bool:
        """Say whether its outputs that stay for an unread file take this much. Those that have yet
        to be read are taken to stay as often as the others did, unless a step could not read them
        without more.
        """
        if not (stayed := self._leftovers(root)):
            return False
        made = {member: sum(member.facts.counts[COMMITTED:]) for member in root.family}
        made_bytes = sum([count * member.mean_output_bytes for member, count in made.items()])
        kept_bytes = sum(map(self.kept_bytes, root.family))
        stayed_bytes = stayed * made_bytes / sum(made.values())
        readings = (it.spec.outputs_of for it in root.readers if not it.ended)
        if any(its and (_gathers(its) or its.with_raw) for its in readings):
            return stayed_bytes >= room_bytes
        odds = stayed_bytes / (stayed_bytes + made_bytes - kept_bytes)
        return stayed_bytes + odds * (kept_bytes - stayed_bytes) >= room_bytes


def _has_a_working_step(root: Campaign) -> bool:
    """Say whether a step that lets its outputs go has committed, or may need more to begin."""
    for reader, _ in consumers(root, root.facts.onlookers):
        is_going = not reader.ended and reader.facts.phase != r.Phase.SUSPENDED
        if (its := reader.spec.outputs_of) and is_going:
            needs_more = its.with_raw or (_gathers(its) and not reader.unfinished)
            if needs_more or any(reader.facts.counts[COMMITTED:]):
                return True
    return False


def _gathers(reading: Reading) -> bool:
    return bool(reading.files_per_task or reading.bytes_per_task or reading.group_by)


def _part_of(room_bytes: float) -> float:
    return max(GROUP_FRACTION * room_bytes, 1)
