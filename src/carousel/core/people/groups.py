"""Makes, changes, removes and lists groups, and holds campaigns to their group's priority."""

import math
from typing import Any

from msgspec.structs import asdict, replace

from carousel.common.units import count, duration, percent, size
from carousel.core.catalog import records as r
from carousel.core.catalog.state import Catalog
from carousel.errors import BadInput, Conflict, TooLarge
from carousel.protocol import commands as c
from carousel.protocol.people import Group

MAX_GROUPS = 200
MAX_NAMED = 5  # in a message

GroupCommand = c.SetGroup | c.RemoveGroup


def change(catalog: Catalog, now: float, command: GroupCommand) -> tuple[str, list[r.Record]]:
    """Return how things will stand after the command, and the records that it takes."""
    if isinstance(command, c.SetGroup):
        return _set(catalog, now, command)
    name = command.name
    if name not in catalog.site.groups.by_name:
        return f"there is no group named {name!r}", []
    if members := _members(catalog, name):
        raise Conflict(f"{name} has members: revoke the tokens of {_some(members)} first")
    if unfinished := [x.name for x in catalog.unfinished.values() if catalog.group_of(x) == name]:
        raise Conflict(f"{name} has unfinished campaigns: {_some(unfinished)}")
    return f"the group {name} is gone", [r.GroupRemoved(now, name)]


def listed(catalog: Catalog) -> list[Group]:
    return [
        Group(**_settings(group), members=_members(catalog, name))
        for name, group in sorted(catalog.site.groups.by_name.items())
    ]


def check_priority(catalog: Catalog, group: str, priority: int, campaign: str) -> None:
    if priority > (highest := catalog.site.groups.allowed(group, priority)):
        raise BadInput(
            f"{campaign} cannot have priority {priority} in the group {group}, whose highest is "
            f"{highest}"
        )


def _set(catalog: Catalog, now: float, command: c.SetGroup) -> tuple[str, list[r.Record]]:
    name, groups = command.name, catalog.site.groups.by_name
    known = groups.get(name)
    for other in groups:
        if other != name and other.lower() == name.lower():
            raise Conflict(f"there is a group named {other}: write it so, or choose another name")
    if not known and len(groups) >= MAX_GROUPS:
        raise TooLarge(f"there are {MAX_GROUPS} groups, which is the limit: remove one")
    given = {key: x for key in c.GROUP_SETTINGS if (x := getattr(command, key)) is not None}
    if both := sorted(given.keys() & command.unset):
        raise BadInput(f"{both[0]} cannot be both set and unset")
    group = replace(known or r.GroupSet(now, name), **given, **dict.fromkeys(command.unset))
    others = math.fsum(its.share or 0 for its in groups.values() if its is not known)
    if group.share and round(others + group.share, 9) > 1:
        raise Conflict(
            f"the other groups have {percent(others)}, so {name} can have {percent(1 - others)} "
            "at most: lower another share first"
        )
    what = _in_words(group) + _left_above(catalog, group)
    return what, [] if group == known else [replace(group, at=now)]


def _in_words(group: r.GroupSet) -> str:
    parts = [f"a share of {percent(group.share)}" if group.share else "no share of its own"]
    if group.max_priority is not None:
        parts.append(f"priorities up to {group.max_priority}")
    if group.campaigns is not None:
        parts.append(f"{count(group.campaigns, 'campaign')} at a time")
    if group.output_bytes is not None:
        parts.append(f"up to {size(group.output_bytes)} of outputs")
    if group.yield_after_s is not None:
        parts.append(f"and gives up claims that hold others up for {duration(group.yield_after_s)}")
    return f"the group {group.name} has {', '.join(parts)}"


def _left_above(catalog: Catalog, group: r.GroupSet) -> str:
    above = [
        campaign.name
        for campaign in catalog.unfinished.values()
        if group.max_priority is not None and campaign.facts.priority > group.max_priority
        if catalog.group_of(campaign) == group.name
    ]
    words = f"; the priority of {count(len(above), 'campaign')} stays higher until it is amended"
    return f"{words}: {_some(above)}" if above else ""


def _settings(group: r.GroupSet) -> dict[str, Any]:
    return {key: x for key, x in asdict(group).items() if key != "at"}


def _members(catalog: Catalog, name: str) -> list[str]:
    people = catalog.site.people
    return sorted(x.name for x in people.valid().values() if people.groups.get(x.name) == name)


def _some(names: list[str]) -> str:
    more = len(names) - MAX_NAMED
    return ", ".join(names[:MAX_NAMED]) + f" and {more:,} more" * (more > 0)
