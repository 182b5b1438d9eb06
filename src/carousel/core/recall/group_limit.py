"""Keeps a group's campaigns queued while its members have as many under way as it may have.

Only what members submit counts. Redos, steps and suppliers never wait here, since a campaign that
is under way may need them to end. But a step that reads tape shares its parent's turn only until
that has ended, and then counts like any campaign, unless others may need the room that it frees.
"""

from collections import Counter
from collections.abc import Iterator

from carousel.core.catalog.claims import passes_through
from carousel.core.catalog.records import Phase
from carousel.core.catalog.state import Catalog
from carousel.core.tasks.attempts import TaskQueue
from carousel.core.tasks.queues import TaskQueues

Member = tuple[str, str]  # a group, and an owner in it


class GroupCampaignLimit:
    def __init__(self, catalog: Catalog, queues: TaskQueues) -> None:
        self._catalog, self._queues = catalog, queues
        self._inside: dict[int, Member] = {}  # by campaign
        self._outside: dict[int, Member] = {}
        self._lines: dict[str, dict[str, dict[int, TaskQueue]]] = {}  # by group, then by owner
        self._counts: Counter[str | Member] = Counter()  # of those inside
        self._unsettled: dict[str, None] = {}  # groups of which more may now be let through
        for queue in queues.on_tape.values():
            self.review(queue)

    def holds(self, queue: TaskQueue) -> bool:
        return queue.id in self._outside

    def under_way(self, group: str) -> list[TaskQueue]:
        return [self._queues.all[it] for it, member in self._inside.items() if member[0] == group]

    def is_full_for(self, queue: TaskQueue) -> bool:
        """Say whether a campaign that has ended would have to wait its turn to begin again."""
        member = self._member(queue)
        return bool(member and self.is_full(member[0]))

    def is_full(self, name: str) -> bool:
        """Say whether a further campaign of a group's members would have to wait its turn."""
        group = self._catalog.site.groups.by_name.get(name)
        if not group or group.campaigns is None:
            return False
        return self._counts[group.name] >= group.campaigns or bool(self._lines.get(group.name))

    def review(self, queue: TaskQueue) -> None:
        """Call this when a campaign may have changed its phase or group, ended, or begun again."""
        for step in queue.campaign.readers:
            if step.reads_tape and not step.ended:
                self.review(self._queues.all[step.id])
        phase = queue.campaign.facts.phase
        counts = not queue.campaign.ended and phase in (Phase.QUEUED, Phase.ACTIVE, Phase.ASIDE)
        member = self._member(queue) if counts else None
        before = self._inside.get(queue.id) or self._outside.get(queue.id)
        if member:
            self._unsettled[member[0]] = None
        if member == before and not (phase != Phase.QUEUED and self.holds(queue)):
            return
        if before:
            self._leave(queue, before)
        if member and phase != Phase.QUEUED:
            self._enter(queue, member)
        elif member:
            self._outside[queue.id] = group, owner = member
            self._lines.setdefault(group, {}).setdefault(owner, {})[queue.id] = queue

    def let_through(self) -> Iterator[TaskQueue]:
        """Yield those whose turn has come. The owner with the fewest under way goes first."""
        groups, self._unsettled = self._unsettled, {}
        for name in groups:
            group, lines = self._catalog.site.groups.by_name.get(name), self._lines.get(name, {})
            most = group.campaigns if group else None
            while lines and (most is None or self._counts[name] < most):
                *_, owner = min((self._counts[name, o], next(iter(q)), o) for o, q in lines.items())
                queue = next(iter(lines[owner].values()))
                self._leave(queue, (name, owner))
                self._enter(queue, (name, owner))
                yield queue

    def _member(self, queue: TaskQueue) -> Member | None:
        campaign, owner = queue.campaign, self._catalog.owner_of(queue.campaign)
        if not owner or campaign is not campaign.root or campaign.supplies:
            return None
        parent = campaign.step and campaign.step.parent
        if parent and (not campaign.reads_tape or not parent.ended or passes_through(parent)):
            return None
        group = self._catalog.site.people.groups.get(owner)
        return (group, owner) if group else None

    def _enter(self, queue: TaskQueue, member: Member) -> None:
        self._inside[queue.id] = member
        self._counts.update([member[0], member])

    def _leave(self, queue: TaskQueue, member: Member) -> None:
        group, owner = member
        if self._inside.pop(queue.id, None):
            self._counts.subtract([group, member])
            self._unsettled[group] = None
            return
        del self._outside[queue.id], self._lines[group][owner][queue.id]
        if not self._lines[group][owner]:
            del self._lines[group][owner]
