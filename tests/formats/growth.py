"""Finds the changes to a release's shapes that its nodes could not run beside.

An addition is harmless if the earlier release never has to understand it: see protocol/levels.py.
Both sides are in the notation of `schemas.py`.
"""

import re

from tests.formats.readable import HEADER, parse

_IN_THE_CATALOG = (
    "core.",
    "protocol.",
)  # only there does a mark keep an addition from being stored


def breaks(pinned: dict, now: dict, name: str) -> bool:
    """Return whether the shape with this name has changed by more than a harmless addition."""
    old, new = ((one["stored"] | one["sent"]).get(name) for one in (pinned, now))
    if old == new:
        return False
    if new is None or "level" not in pinned:
        return True
    is_stored, is_strict = name in now["stored"], name in now["strict"]

    def is_marked(key: str) -> bool:
        return pinned["level"] < now["since"].get(key, 0) <= now["level"]

    for shape in map(re.escape, filter(is_marked, now["since"])):  # a union may gain those
        new = [re.sub(rf"{shape} \| | \| {shape}\b", "", line) for line in new]
    if old == new:
        return False
    if not HEADER.fullmatch(new[0]) or (is_stored and not name.startswith(_IN_THE_CATALOG)):
        return old is not None or is_stored
    if old is None:
        return (is_stored or is_strict) and parse(new).tag != "None" and not is_marked(name)
    if new[: len(old)] != old if parse(old).layout == "array" else not set(old) <= set(new):
        return True
    return any(
        " = " not in line
        or (is_strict and not line.endswith(" = UNSET"))
        or ((is_stored or is_strict) and not is_marked(f"{name}.{line.partition(':')[0]}"))
        for line in set(new) - set(old)
    )
