"""Which versions of etcd run, and which run together. A version is the 5 of 3.5.16, or 0."""

import re
from collections.abc import Mapping

OLDEST, NEWEST = 4, 7
SUPPORTED = f"etcd 3.{OLDEST} to 3.{NEWEST}"
# By version, the first release with none of the faults in which etcd's makers say that members
# lose or corrupt commits. See journal/etcd-releases.md.
FIRST_SOUND = {4: 8, 5: 6}


def minor(version: str) -> int:
    found = re.match(r"3\.(\d+)\.", version)
    return int(found[1]) if found else 0


def flaw(version: str) -> str | None:
    """Say why this release must not be run, if it is known to lose commits."""
    found = re.match(r"3\.(\d+)\.(\d+)", version)
    if found and int(found[2]) < (first := FIRST_SOUND.get(int(found[1]), 0)):
        return f"etcd {found[0]}, which can lose commits: install 3.{found[1]}.{first} or later"
    return None


def clash(minors: Mapping[str, int]) -> str | None:
    """Why these may not form one cluster: a member dies of entries from two versions ahead."""
    known = sorted((version, name) for name, version in minors.items() if version)
    if not known or known[-1][0] - known[0][0] <= 1:
        return None
    (low, older), (high, newer) = known[0], known[-1]
    return (
        f"{older} has etcd 3.{low} and {newer} has 3.{high} "
        "(change etcd by one minor version at a time, or on all coordinators at once)"
    )
