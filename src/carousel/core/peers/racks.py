"""Groups storage nodes by what can be lost together, for outputs and for witnesses alike.

The groups are the racks. If all nodes stand in one rack they are the hosts, and on one host each
node is a group.
"""

from collections.abc import Sequence
from typing import Literal, NamedTuple

Level = Literal["rack", "host", "storage node"]


class Place(NamedTuple):
    name: str
    host: str  # empty for a node that is known only by name, as after a restore
    rack: str  # empty if none is named
    counts: bool = True  # towards whether there are two racks, or two hosts


def of(places: Sequence[Place]) -> list[str]:
    """Return each node's rack, or else its host.

    A host stands in one rack, so racks that share a host are one. Only a cluster on a single host
    keeps them apart, since it has nothing better.
    """
    named = {place.host: place.rack for place in reversed(places) if place.rack}
    racks = [place.rack or named.get(place.host, place.host) for place in places]
    if len({place.host for place in places if place.counts}) > 1:
        firsts: dict[str, int] = {}
        for number, place in enumerate(places):
            if place.counts:
                own, first = racks[number], racks[firsts.setdefault(place.host, number)]
                if own != first:
                    racks = [first if rack == own else rack for rack in racks]
    return racks


def domains(places: Sequence[Place]) -> tuple[Level, list[str]]:
    """Return what kind of thing a group is, and each node's group."""
    placed = list(zip(places, of(places), strict=True))
    counted = [(place, rack) for place, rack in placed if place.counts]
    if len({rack for _, rack in counted}) > 1 and any(rack != it.host for it, rack in counted):
        return "rack", [rack or place.name for place, rack in placed]
    if len({place.host for place, _ in counted}) > 1:
        return "host", [place.host or place.name for place in places]
    return "storage node", [place.name for place in places]
