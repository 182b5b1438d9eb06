"""The revisions of a family: their numbers, who ran which, and which is the newest word."""

from collections.abc import Hashable

import numpy as np

from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import TaskState
from carousel.core.catalog.steps import Ints
from carousel.errors import Conflict
from carousel.protocol.commands import CampaignSpec

Running = list[tuple[Campaign, int]]  # members, each with its own number for one revision


def recipe(command: list[str], spec: CampaignSpec) -> Hashable:
    """Give all that a revision stands for."""
    given = frozenset(spec.env.items()), frozenset(spec.sent.items()), spec.container
    return tuple(command), *given, frozenset(spec.require)


def revision_for(campaign: Campaign, command: list[str], above: int) -> int:
    """The number under which a member of this family runs `command` from now on."""
    for member in numbered_alike(campaign):
        same = recipe(member.facts.commands[-1], member.spec) == recipe(command, campaign.spec)
        if same and member.revision > above:
            return member.revision
    return max(member.revision for member in campaign.family) + 1


def numbered_alike(campaign: Campaign) -> list[Campaign]:
    """A redo that was stored with no `first_revision` counts its own revisions from 1."""

    def alike(member: Campaign) -> bool:
        return member is member.root or member.facts.declared.first_revision is not None

    return list(filter(alike, campaign.family)) if alike(campaign) else [campaign]


def shares_revision(member: Campaign, other: Campaign) -> bool:
    """Say whether the member's present command is that of a revision which the other has had."""
    since = recency(member)[0]
    shared = any(number in other.revisions for number in member.revisions if number >= since)
    return shared and other in numbered_alike(member)


def running(parent: Campaign, revision: int) -> Running:
    """The members that run or ran a revision."""
    alike = numbered_alike(parent)
    members = [member for member in alike if revision in member.revisions]
    if not members or (parent is not parent.root and parent not in members):
        known = ", ".join(map(str, parent.revisions))
        raise Conflict(f"{parent.name} has no revision {revision}: it has run {known}")
    if parent is not parent.root and len(members) > 1:
        others = ", ".join(member.name for member in members if member is not parent)
        raise Conflict(
            f"revision {revision} is also that of {others}: to supersede all that it made, redo "
            f"{parent.root.name}; or else name tasks"
        )
    found = [(member, revision) for member in members]
    if parent is parent.root:
        apart = [member for member in parent.family if member not in alike]
        found += [(m, n) for m in apart for n in _same_revision(m, members[0], revision)]
    return found


def _same_revision(member: Campaign, other: Campaign, revision: int) -> list[int]:
    """The number, if any, that a member which counts on its own has for a revision of `other`.

    Words may be run under several numbers, so they are matched by number, or else by first use.
    """
    words = other.facts.commands[other.revisions.index(revision)]
    its, theirs = (_numbers_of(each, words) for each in (member, other))
    return [revision] if revision in its else its[:1] * (revision == theirs[0])


def _numbers_of(member: Campaign, words: list[str]) -> list[int]:
    commands = zip(member.revisions, member.facts.commands, strict=True)
    return [number for number, command in commands if command == words]


def superseded_of(member: Campaign, revision: int) -> Ints:
    """The keys of the tasks whose superseded outputs were made by one of its revisions."""
    rows = np.flatnonzero(member.state == TaskState.SUPERSEDED)
    places = np.searchsorted(member.facts.revision_floors, member.attempt[rows], "right")
    return member.root.versions.keys(member, rows[places == member.revisions.index(revision)])


def recency(member: Campaign) -> tuple[int, int]:
    """Greater for the member whose present command was given later."""
    commands, place = member.facts.commands, len(member.revisions) - 1
    while place and commands[place - 1] == commands[place]:
        place -= 1
    return member.revisions[place], member.id
