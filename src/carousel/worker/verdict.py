"""Which ends of a command's processes fail its attempt. The rule is pure, and sees only statuses.

Every failed process does, unless the command itself has ended it or its owner has excused it.
This file imports only the standard library, as the supervisor does.
"""

import math
import re
from collections import Counter
from collections.abc import Container, Iterable, Mapping
from signal import SIGFPE, SIGILL, SIGPIPE, SIGSEGV
from typing import Literal, NamedTuple

# Who learns a process's status. A `child` hands it to its parent, which decides what it means. A
# shell drops that of a `stage` (before a `|`, or a `<(...)`) and that of a `job` (`&` or `>(...)`).
# Nobody has waited for an `orphan`.
Role = Literal["child", "stage", "job", "orphan", "skip", "unread"]
# Which of the command's own processes told it to end. `itself` is for a signal to its whole group,
# and for one from a process that it has started.
Stopper = Literal["", "another", "itself"]
Entry = tuple[str, int]  # of `may_fail`: a name and a status

# These write only to their output, so nothing is cut when its reader leaves. `sed` and `find` may
# write files too.
FILTERS = (
    "cat", "tac", "head", "tail", "sort", "uniq", "cut", "tr", "grep", "od", "yes", "seq",
    "ls", "gzip", "zcat", "bzip2", "bzcat", "xz", "xzcat", "zstd", "zstdcat",
)  # fmt: skip
# With such an option, a program's status 1 is the answer that was asked for, and nothing is lost.
QUESTIONS = {
    "grep": re.compile(rb"-[^-efmdABCD]*[qc].*|--quiet|--silent|--count"),
    "cmp": re.compile(rb"-s|--quiet|--silent"),
    "diff": re.compile(rb"-[a-wy]*q.*|--brief"),
}
# Java catches these in its normal work, and aborts at one that it does not expect.
JAVAS_FAULTS = {("java", -number) for number in (SIGSEGV, SIGFPE, SIGILL)}


class End(NamedTuple):
    """A process has ended with a status other than 0, or has caught a fault."""

    name: str
    status: int  # negative for a signal
    role: Role = "child"
    stopped_by: Stopper = ""
    piped_to: str = ""  # the next stage's program, which only helps its owner to find it
    is_caught: bool = False  # the signal went to a handler
    passed_on_from: str = ""  # for a subshell: its last child, if that had the same status
    is_answer: bool = False  # of one of the `QUESTIONS`, perhaps passed on

    @property
    def entry(self) -> Entry:
        return self.name, self.status

    @property
    def crashed(self) -> bool:
        """Whether it got a fatal signal that the command did not mean it to get."""
        return self.status < 0 and self.status != -SIGPIPE and not self.stopped_by

    @property
    def is_handled(self) -> bool:
        """Whether it has left a status for its parent to judge, with no crash or broken pipe."""
        return self.role == "child" and (self.status > 0 or bool(self.stopped_by))


SKIPPED_COMMAND = End("skipped", 1, "skip")  # no process, but `may_fail` can name it
UNREAD_INPUT = End("unread", 1, "unread")  # likewise


def failures(
    ends: Iterable[End], counts: Mapping[End, int], may_fail: Mapping[Entry, float]
) -> list[End]:
    """Give the ends that forbid a commit: crashes first, and last those left to a parent.

    `counts` has each failure once. `ends` has those that no parent judges, in their final roles.
    """
    totals = _totals(counts, may_fail)
    failed = (
        end
        for end in dict.fromkeys([*ends, *(end for end in counts if end.is_handled)])
        if not _is_harmless(end, may_fail) and totals[end.entry] > may_fail.get(end.entry, -1)
    )
    return sorted(failed, key=lambda end: (not end.crashed, end.is_handled))


def entries_for(
    failed: list[End], counts: Mapping[End, int], may_fail: Container[Entry]
) -> dict[Entry, float]:
    """Give the further entries that would excuse all of these, each with how often it may fail.

    Set-up code fails equally often in each task, so a count lets a real fault still show. A stage
    or a job often fails by a race, and gets a count only if its owner has given it one.
    """
    named = {end.entry for end in failed} | {it for it in map(_source, counts) if it in may_fail}
    own, totals = [end for end in failed if not _is_harmless(end, named)], _totals(counts, named)
    racing = {end.entry for end in own if not (end.is_handled or end.entry in may_fail)}
    return {end.entry: math.inf if end.entry in racing else totals[end.entry] for end in own}


def _totals(counts: Mapping[End, int], named: Container[Entry]) -> Counter[Entry]:
    totals: Counter[Entry] = Counter()
    for end, count in counts.items():
        totals[end.entry] += 0 if _is_harmless(end, named) else count
    return totals


def _source(end: End) -> Entry:
    return end.passed_on_from, end.status


def _is_harmless(end: End, named: Container[Entry]) -> bool:
    """A subshell that passes on the status of a `named` child is judged as that child."""
    if end.stopped_by == "another" or (end.is_handled and _source(end) in named):
        return True
    if end.is_answer:
        return end.is_handled or not end.passed_on_from
    if end.is_caught:
        return end.entry in JAVAS_FAULTS
    return end.status == -SIGPIPE and end.name in FILTERS
