"""The entries of a campaign's `may_fail`, such as "grep:1", "ssh:KILL" or "which:1x2".

The last excuses that end twice in an attempt, and the others any number of times.
"""

import json
import math
import re
import shlex
from collections.abc import Iterable, Mapping, Sequence

from carousel.errors import BadInput

NAME_BYTES = 15  # Linux keeps no more of a process's name
_ENTRY = re.compile(
    r"([^\0]{1,255}):(?:([1-9]\d{0,2})|(?:SIG)?([A-Z\d]+))(?:x([1-9]\d{0,11}))?", re.ASCII
)
_ADVICE = re.compile(r"with this line:\n  may_fail = (.*)\n.*\n  carousel amend .*\Z")
# Workers run Linux, whichever system reads the campaign.
_NAMES = (
    "HUP INT QUIT ILL TRAP ABRT BUS FPE KILL USR1 SEGV USR2 PIPE ALRM TERM STKFLT CHLD CONT STOP"
    " TSTP TTIN TTOU URG XCPU XFSZ VTALRM PROF WINCH IO PWR SYS"
)
_SIGNALS = {name: number for number, name in enumerate(_NAMES.split(), start=1)}
_SIGNALS |= {f"RT{number}": number for number in range(32, 65)}


def parse(entries: Iterable[str]) -> dict[tuple[str, int], float]:
    """Give how often each entry may fail, by its name as Linux would show it, and its status,
    which is negative for a signal.
    """
    found: dict[tuple[str, int], float] = {}
    for entry in entries:
        match = _ENTRY.fullmatch(entry)
        status = match and (int(match[2]) if match[2] else -_SIGNALS.get(match[3], 0))
        if not match or not status or status > 255:
            raise BadInput(
                f"may_fail has {entry[:60]!r}: write a program's name and its exit status or"
                ' signal, as in "gzip:2" or "ssh:KILL", and perhaps how often, as in "which:1x2"'
            )
        name = match[1].rpartition("/")[2] if match[1].startswith(("/", ".")) else match[1]
        key = name.encode()[:NAME_BYTES].decode(errors="ignore"), status
        found[key] = max(found.get(key, 0), int(match[4]) if match[4] else math.inf)
    return found


def spell(name: str, status: int) -> str:
    """Write the entry that `parse` reads as this name and status."""
    signals = {-number: signal for signal, number in _SIGNALS.items()}
    return f"{name}:{signals.get(status, status)}"


def without(counts: Mapping[str, int], may_fail: Iterable[str]) -> dict[str, int]:
    """Return the counts of failures, which are spelt as entries, less those that are excused."""
    most = {spell(*entry): count for entry, count in parse(may_fail).items()}
    return {name: count for name, count in counts.items() if count > most.get(name, 0)}


def listed(counts: Mapping[str, int]) -> str:
    """Write counts of failures as in "rm:1, which:1 (3 times)"."""
    words = (name + f" ({count} times)" * (count > 1) for name, count in sorted(counts.items()))
    return ", ".join(words) or "none"


def widened(may_fail: Iterable[str], counts: Mapping[str, float]) -> list[str]:
    """Return `may_fail` with entries for so many of these failures, in place of any that it has."""
    kept = (entry for entry in may_fail if spell(*next(iter(parse([entry])))) not in counts)
    return [*kept, *(name if n == math.inf else f"{name}x{n}" for name, n in counts.items())]


def command(campaign: str, may_fail: Sequence[str]) -> str:
    """Return the command that gives a campaign this `may_fail`."""
    return shlex.join(["carousel", "amend", campaign, "--may-fail", ",".join(may_fail)])


def advice(campaign: str, may_fail: Sequence[str]) -> str:
    """Return the end of a failure's message, with the setting that would excuse it."""
    has_counts = min(parse(may_fail).values()) < math.inf
    return (
        "An entry that ends in x2 allows two such ends in a task, and one with no x any number.\n"
        * has_counts
        + "The output may be cut off. If all of that is harmless, excuse it with this line:"
        f"\n  may_fail = {json.dumps(may_fail, ensure_ascii=False)}"
        f"\nor, for this campaign as it runs, with this command:\n  {command(campaign, may_fail)}"
    )


def as_argument(log_tail: str) -> str:
    """Reword the `advice` at the end of a log for one who has called `map`."""
    return _ADVICE.sub(r"with this argument:\n  may_fail=\1", log_tail)
