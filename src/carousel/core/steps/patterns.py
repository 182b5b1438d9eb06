"""Matches the names of an output's files against a step's `files`, in the core's own time."""

import fnmatch
import re
from collections import Counter, defaultdict
from collections.abc import Callable

MAX_JOINED = 100  # patterns in one expression, which tries each in turn

_WILDCARD = re.compile(r"[*?\[]")


def has_wildcard(pattern: str) -> bool:
    return bool(_WILDCARD.search(pattern))


def matcher(patterns: list[str]) -> Callable[[str], object]:
    """Its answer is true for a name that any of them matches. With none, every name matches."""
    if len(patterns) <= MAX_JOINED:
        return _joined(patterns)
    whole = {pattern for pattern in patterns if not has_wildcard(pattern)}
    wild = sorted(set(patterns) - whole)
    rest = _joined(wild) if 0 < len(wild) <= MAX_JOINED else _indexed(wild)
    return lambda name: name in whole or rest(name)


def _joined(patterns: list[str]) -> Callable[[str], object]:
    return re.compile("|".join(map(fnmatch.translate, patterns))).match


def _indexed(patterns: list[str]) -> Callable[[str], bool]:
    """A stored step may have thousands. Each is tried only on names with its rarest part."""
    parts = [re.split(r"[*?]", re.sub(r"(?s)\[.*\]", "*", pattern)) for pattern in patterns]
    uses = Counter(part for its in parts for part in its)
    by_part = defaultdict(list)
    for pattern, its in zip(patterns, parts, strict=True):
        by_part[min(its, key=lambda part: (not part, uses[part]))].append(pattern)
    lengths = set(map(len, by_part))

    def matches(name: str) -> bool:
        held = {name[at : at + n] for n in lengths for at in range(len(name) - n + 1)}
        tried = (pattern for part in held & by_part.keys() for pattern in by_part[part])
        return any(fnmatch.fnmatchcase(name, pattern) for pattern in tried)

    return matches
