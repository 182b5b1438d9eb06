"""The one syntax of the patterns that users write, for datasets, files, routes and searches.

`*` matches any text, `/` included, and `?` one character. `[a-c]` matches one character of a set,
and `[!a-c]` one that is not in it. A `[` that no `]` closes is text.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import lru_cache

MAX_JOINED = 100  # patterns in one expression, which tries each in turn
MAYBE_WILD = r"[*?\[]"

_WILDCARD = re.compile(r"(\*+|\?|\[!?+\]?+[^\]]*+\])")
_MEMBER = re.compile(r"(.)(?:-(.))?", re.DOTALL)
_PUNCTUATION = re.compile(r"[^\w\x80-\U0010ffff]")
_NAMED_CLASS = re.compile(r"\[!?\[:\w+:\]")


def has_wildcard(pattern: str) -> bool:
    return bool(re.search(MAYBE_WILD, pattern))


def literal_start(pattern: str) -> str:
    """Return the text with which every matching name begins."""
    return _WILDCARD.split(pattern, maxsplit=1)[0]


def fault(pattern: str) -> str | None:
    """Say why a new pattern is refused: a shell would read it in another way."""
    return fault_in_stars(pattern) or fault_in_sets(pattern)


def fault_in_stars(pattern: str) -> str | None:
    """In a shell `**/` may stand for no folder, but not here."""
    if "**/" not in pattern:
        return None
    none, some = (repr(pattern.replace("**/", folders)) for folders in ("", "*/"))
    cure = none if "**/*" in pattern else f"both {none} and {some}"
    return f"{pattern!r} has `**`, but a single `*` matches a `/` too: write {cure}"


def fault_in_sets(pattern: str) -> str | None:
    """The inventory asks this only of a text that is not one of its whole names."""
    for piece in _WILDCARD.findall(pattern):
        if piece.startswith("[^"):
            cure = f"write [!{piece[2:]} for a character that is not in the set"
        elif _NAMED_CLASS.match(piece):
            cure = "there are no named classes, so write a range such as [0-9]"
        elif piece[0] == "[" and any(first > last for first, last in _members(piece)):
            cure = "write each range from its lower end to its higher"
        else:
            continue
        return f"bad pattern {pattern!r}: {cure}, or write [[] for the character ["
    return None


def with_plain_sets(pattern: str) -> str:
    """Convert a stored pattern of the inventory from release 0.5.0 or earlier. There a `[` was
    text, unless it began a set of letters, digits, `_`, `.` and `-`.
    """
    return re.sub(r"\[(?!!?[\w.-]+\])", "[[]", pattern)


def regex(pattern: str) -> str:
    """Translate a pattern for an engine that does not backtrack, such as that of Polars."""
    return f"(?s)^{'.*'.join(_between_stars(pattern))}$"


def matches(name: str, pattern: str) -> bool:
    return bool(_compiled(pattern).match(name))


def matcher(patterns: Sequence[str]) -> Callable[[str], object]:
    """Return a test that is true for a name that any pattern matches. With none, all names pass."""
    if len(patterns) <= MAX_JOINED:
        return _joined(patterns)
    whole = {pattern for pattern in patterns if not has_wildcard(pattern)}
    wild = sorted(set(patterns) - whole)
    rest = _joined(wild) if 0 < len(wild) <= MAX_JOINED else _indexed(wild)
    return lambda name: name in whole or rest(name)


class Unmatched:
    """The patterns that no name has matched so far."""

    def __init__(self, patterns: Iterable[str]) -> None:
        self.patterns = dict.fromkeys(patterns)
        self._wild = list(filter(has_wildcard, self.patterns))
        self._any_wild = matcher(self._wild)

    def strike_off(self, names: Iterable[str]) -> list[str]:
        """Forget the patterns that match one of these names, and return them."""
        found = list[str]()
        for name in names if self.patterns else ():
            hits = [name] if name in self.patterns and not has_wildcard(name) else []
            if self._wild and self._any_wild(name):
                hits += [pattern for pattern in self._wild if matches(name, pattern)]
                self._wild = [pattern for pattern in self._wild if pattern not in hits]
                self._any_wild = matcher(self._wild)
            for pattern in hits:
                del self.patterns[pattern]
            found += hits
        return found


def _between_stars(pattern: str) -> list[str]:
    """Translate the parts before, between and after the stars. Each has a fixed length."""
    parts = [""]
    for place, piece in enumerate(_WILDCARD.split(pattern)):
        if place % 2 == 0:
            parts[-1] += _escaped(piece)
        elif piece[0] == "*":
            parts.append("")
        else:
            parts[-1] += "." if piece == "?" else _set(piece)
    return parts


def _members(piece: str) -> Iterator[tuple[str, str]]:
    """Yield the first and the last character of each range of a set."""
    return (
        (first, last or first) for first, last in _MEMBER.findall(piece[1:-1].removeprefix("!"))
    )


def _set(piece: str) -> str:
    ranges = "".join(f"{_escaped(a)}-{_escaped(z)}" for a, z in _members(piece) if a <= z)
    if piece.startswith("[!"):
        return f"[^{ranges}]" if ranges else "."
    return f"[{ranges}]" if ranges else r"[^\s\S]"


def _escaped(text: str) -> str:
    """Escape in a way that both engines read, inside a set and outside."""
    return _PUNCTUATION.sub(lambda match: f"\\x{ord(match[0]):02x}", text)


def _for_python(pattern: str) -> str:
    """Take the first place where a part between two stars fits, so that nothing backtracks."""
    first, *others = _between_stars(pattern)
    middle = "".join(f"(?>.*?{part})" for part in others[:-1])
    return rf"(?s:{first}{middle}{f'.*{others[-1]}' if others else ''})\Z"


@lru_cache(maxsize=1 << 15)
def _compiled(pattern: str) -> re.Pattern[str]:
    return re.compile(_for_python(pattern))


def _joined(patterns: Sequence[str]) -> Callable[[str], object]:
    return re.compile("|".join(map(_for_python, patterns))).match


def _indexed(patterns: list[str]) -> Callable[[str], bool]:
    """A stored step may have thousands. Each is tried only on names with its rarest part."""
    parts = [_WILDCARD.split(pattern)[::2] for pattern in patterns]
    uses = Counter(part for its in parts for part in its)
    by_part = defaultdict(list)
    for pattern, its in zip(patterns, parts, strict=True):
        by_part[min(its, key=lambda part: (not part, uses[part]))].append(pattern)
    lengths = set(map(len, by_part))

    def any_matches(name: str) -> bool:
        held = {name[at : at + n] for n in lengths for at in range(len(name) - n + 1)}
        tried = (pattern for part in held & by_part.keys() for pattern in by_part[part])
        return any(matches(name, pattern) for pattern in tried)

    return any_matches
