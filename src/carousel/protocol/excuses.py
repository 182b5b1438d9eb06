"""The entries of a campaign's `may_fail`, such as "grep:1" or "ssh:KILL"."""

import re
from collections.abc import Iterable

from carousel.errors import BadInput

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
