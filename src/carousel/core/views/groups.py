"""Counts what each group holds now, for `status`, the page and the metrics."""

from collections import Counter
from itertools import islice

from carousel.core.context import Context
from carousel.core.parts import Parts
from carousel.protocol.status import GroupStatus

# A count is a pass over the unfinished campaigns, so it stands for a second for each this many.
CAMPAIGNS_PER_COUNT_S = 2_000


class GroupFigures:
    def __init__(self, context: Context, of: Parts) -> None:
        self._context, self._of = context, of
        self._rows: list[GroupStatus] = []
        self._until = context.now

    def rows(self, buffer_bytes: dict[int, int]) -> list[GroupStatus]:
        """Return a row for each group. `buffer_bytes` has what each campaign claims there."""
        now, catalog = self._context.now, self._context.catalog
        if now >= self._until:
            self._rows = self._count(buffer_bytes)
            self._until = now + len(catalog.unfinished) // CAMPAIGNS_PER_COUNT_S
        return self._rows

    def _count(self, buffer_bytes: dict[int, int]) -> list[GroupStatus]:
        of, catalog = self._of, self._context.catalog
        groups = catalog.site.groups.by_name
        rows = {name: GroupStatus(name=name, share=it.share) for name, it in groups.items()}
        rows[""] = GroupStatus(name=None, share=None)
        slotless, roots = self._slotless(), set[int]()
        for number, campaign in catalog.unfinished.items():
            row = rows.get(catalog.group_of(campaign), rows[""])
            row.campaigns += campaign.root.id not in roots  # a redo is part of its campaign
            roots.add(campaign.root.id)
            row.tasks_left += campaign.unfinished
            if queue := of.queues.running.get(number):
                row.ready += queue.ready_tasks()
                row.attempts += queue.load
                row.slots += queue.load - slotless[number]
                row.buffer_bytes += buffer_bytes.get(number, 0)
        drives = Counter(visit.group for visit in of.visits.open.values() if visit.mounted)
        limits = of.group_room.limits_bytes()
        kept = of.group_room.kept_by_group() if groups else Counter()
        for name, row in rows.items():
            row.drives, row.kept_bytes = drives[name], kept[name]
            row.may_keep_bytes = int(limits[name]) if name in limits else None
        return [row for name, row in sorted(rows.items()) if name or row.campaigns or kept[name]]

    def _slotless(self) -> Counter[int]:
        """Count by campaign the attempts that wait for a slot, or whose worker is not connected."""
        found: list[int] = []
        for pool in self._of.workforce.pools.values():
            for worker in pool.workers.values():
                if (surplus := worker.load - worker.slots * (worker.peer is not None)) > 0:
                    newest = (run.queue.id for run in reversed(worker.runs.values()) if run.in_slot)
                    found += islice(newest, surplus)
        return Counter(found)
