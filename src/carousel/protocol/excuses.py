"""The entries of a campaign's `may_fail`, such as "grep:1" or "ssh:KILL"."""

import json
import re
import shlex
from collections.abc import Iterable, Mapping, Sequence

from carousel.errors import BadInput

NAMED_AT_MOST = 10  # failures, in one message
NAME_BYTES = 15  # Linux keeps no more of a process's name
_ENTRY = re.compile(r"([^\0]{1,255}):(?:([1-9]\d{0,2})|(?:SIG)?([A-Z\d]+))", re.ASCII)
# Workers run Linux, whichever system reads the campaign.
_NAMES = (
    "HUP INT QUIT ILL TRAP ABRT BUS FPE KILL USR1 SEGV USR2 PIPE ALRM TERM STKFLT CHLD CONT STOP"
    " TSTP TTIN TTOU URG XCPU XFSZ VTALRM PROF WINCH IO PWR SYS"
)
_SIGNALS = {name: number for number, name in enumerate(_NAMES.split(), start=1)}
_SIGNALS |= {f"RT{number}": number for number in range(32, 65)}


def parse(entries: Iterable[str]) -> set[tuple[str, int]]:
    """Give each entry's name as Linux would show it, and its status, negative for a signal."""
    found = set()
    for entry in entries:
        match = _ENTRY.fullmatch(entry)
        status = match and (int(match[2]) if match[2] else -_SIGNALS.get(match[3], 0))
        if not match or not status or status > 255:
            raise BadInput(
                f"may_fail has {entry[:60]!r}: write a program's name and its exit status or"
                ' signal, as in "gzip:2" or "ssh:KILL"'
            )
        name = match[1].rpartition("/")[2] if match[1].startswith(("/", ".")) else match[1]
        found.add((name.encode()[:NAME_BYTES].decode(errors="ignore"), status))
    return found


def spell(name: str, status: int) -> str:
    """Write the entry that `parse` reads as this name and status."""
    signals = {-number: signal for signal, number in _SIGNALS.items()}
    return f"{name}:{signals.get(status, status)}"


def without(counts: Mapping[str, int], may_fail: Iterable[str]) -> dict[str, int]:
    """Return the counts of failures, which are spelt as entries, less those that are excused."""
    excused = {spell(*entry) for entry in parse(may_fail)} if counts else ()
    return {name: count for name, count in counts.items() if name not in excused}


def listed(counts: Mapping[str, int]) -> str:
    """Write counts of failures as in "rm:1, which:1 (3 times)"."""
    words = (name + f" ({count} times)" * (count > 1) for name, count in sorted(counts.items()))
    return ", ".join(words) or "none"


def command(campaign: str, may_fail: Sequence[str], failures: Iterable[str]) -> str:
    """Return the command that adds these entries to a campaign's `may_fail`."""
    entries = ",".join([*may_fail, *failures])
    return shlex.join(["carousel", "amend", campaign, "--may-fail", entries])


def advice(campaign: str, may_fail: Sequence[str], failures: Iterable[str]) -> str:
    """Return the end of a failure's message, with the setting that would excuse these entries."""
    added = list(dict.fromkeys(failures))[:NAMED_AT_MOST]
    entries, amend = [*may_fail, *added], command(campaign, may_fail, added)
    return (
        "The output may be cut off. If it is harmless, excuse every such end with this line:"
        f"\n  may_fail = {json.dumps(entries, ensure_ascii=False)}"
        f"\nor, for this campaign as it runs, with this command and then `retry`:\n  {amend}"
    )
