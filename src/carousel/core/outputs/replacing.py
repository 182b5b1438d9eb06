"""Keeps a file that a redo is about to remove from being taken for another output's.

Which old files may go is read from the ledger, and holds only for the outputs that had committed by
then. So from that lookup until its last order is answered, a route has the turn, and no route whose
files may meet those takes in anything new.
"""

from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import TaskFlag
from carousel.core.catalog.state import Catalog
from carousel.core.interface import Commit
from carousel.protocol.commands import Destination
from carousel.protocol.location import overlap, place_of, reach

Wake = Callable[[], None]
REPLACEABLE = np.uint8(TaskFlag.REPLACEABLE)


def replaced(campaign: Campaign, now: Destination, commit: Commit) -> list[Commit]:
    """Those of the outputs that this one supersedes whose files are to go. A step is redone in
    place, so there the word of the redo that superseded each task's latest output counts too.
    """
    if now.replace_superseded:
        return commit.superseded
    if not (campaign.step and commit.superseded):
        return []
    keys, flags = campaign.step.key.values, campaign.flags
    rows = sorted(old.task for old in commit.superseded)
    asked = {keys[row]: bool(flags[row] & REPLACEABLE) for row in rows}
    if not asked.get(keys[commit.task], True):
        return []
    return [old for old in commit.superseded if asked[keys[old.task]]]


def stale_at(campaign: Campaign, now: Destination) -> list[tuple[Campaign, Destination]]:
    """Where the files may be that this campaign's deliveries remove."""
    asked = campaign.step and np.bitwise_or.reduce(campaign.flags) & REPLACEABLE
    if not (now.replace_superseded or asked):
        return []
    redone = [campaign] if campaign.step and campaign.step.count > campaign.step.keys else []
    earlier = [member for member in campaign.root.family if member.id < campaign.id]
    return [
        (member, there)
        for member in earlier + redone
        for there in member.destinations
        if place_of(there.url) == place_of(now.url)
    ]


def names_of(campaign: Campaign, there: Destination) -> list[str]:
    """What nodes have found behind the links and mounts that lead to this folder."""
    return campaign.root.facts.folder_names.get(place_of(there.url), [])


def spellings(campaign: Campaign, *destinations: Destination) -> list[Destination]:
    """Each of these, by its URL and by its folder's other names."""
    others = (replace(it, url=name) for it in destinations for name in names_of(campaign, it))
    return list(dict.fromkeys([*destinations, *others]))


def reaches(campaign: Campaign, there: Destination) -> list[str]:
    return [reach(spelling, campaign.name) for spelling in spellings(campaign, there)]


def sharers(
    catalog: Catalog, campaign: Campaign, now: Destination
) -> list[tuple[int, Destination]]:
    """The campaigns, and their destinations past and present, that may have one of those files."""
    stale = stale_at(campaign, now)
    marks = {_mark(member, there) for member, there in stale} - {""}
    spelt = [(member, it) for member, there in stale for it in spellings(member, there)]
    names = {place_of(there.url) for _, there in spelt}
    return [
        (other.id, theirs)
        for other in (catalog.campaigns if stale else ())
        for theirs in _with_aliases(other, marks, names, now.url)
        if any(_may_meet(member, there, other, theirs) for member, there in spelt)
    ]


def by_mark_alone(catalog: Catalog, found: list[tuple[int, Destination]]) -> dict[str, bool]:
    """By name: whether that sharer's folder may as well be a copy, since a copy has the mark."""
    alone: dict[str, bool] = {}
    for number, theirs in found:
        other = catalog.campaigns[number]
        by_name = theirs in spellings(other, *other.destinations)
        alone[other.name] = alone.get(other.name, False) or not by_name
    return alone


def _with_aliases(
    campaign: Campaign, marks: set[str], names: set[str], url: str
) -> list[Destination]:
    """A folder with one of these marks may be the one at `url`, though it has none of its names."""
    its = campaign.destinations
    aliases = [
        replace(there, url=url)
        for there in its
        if _mark(campaign, there) in marks
        and names.isdisjoint(place_of(it.url) for it in spellings(campaign, there))
    ]
    return list(dict.fromkeys(spellings(campaign, *its) + aliases))


def _mark(campaign: Campaign, there: Destination) -> str:
    facts, place = campaign.facts, place_of(there.url)
    latest = place == place_of(campaign.destinations[-1].url)
    return (latest and facts.folder_mark) or facts.earlier_marks.get(place, "")


def _may_meet(one: Campaign, ours: Destination, other: Campaign, theirs: Destination) -> bool:
    """Whether two different tasks of these may have one path."""
    alike = (place_of(ours.url), ours.path) == (place_of(theirs.url), theirs.path)
    if alike and ("{attempt}" in ours.path or ("{task}" in ours.path and one.root is other.root)):
        return False
    return overlap(reach(ours, one.name), reach(theirs, other.name))


class Turns:
    def __init__(self) -> None:
        self._taken: dict[
            Wake, tuple[str, list[str]]
        ] = {}  # by route: its name, and what it covers
        self._waiting: dict[Wake, None] = {}

    def has(self, route: Wake) -> bool:
        return route in self._taken

    def take(self, route: Wake, campaign: Campaign, now: Destination) -> None:
        covered = [(campaign, now), *stale_at(campaign, now)]
        self._taken[route] = campaign.name, [each for it in covered for each in reaches(*it)]

    def give_back(self, route: Wake) -> None:
        """Those that have waited come first."""
        del self._taken[route]
        self._waiting.pop(route, None)
        waiting, self._waiting = self._waiting, {}
        for wake in (*waiting, route):
            wake()

    def blocker(self, campaign: Campaign, there: Destination) -> str:
        """The name of a campaign whose turn bars new outputs there, if there is one."""
        its = reaches(campaign, there) if self._taken else []
        for name, covered in self._taken.values():
            if any(overlap(one, other) for one in its for other in covered):
                return name
        return ""

    def wait(self, route: Wake) -> None:
        self._waiting[route] = None
