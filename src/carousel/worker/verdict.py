"""Which ends of a command's processes fail its attempt. The rule is pure, and sees only statuses.

This file imports only the standard library, as the supervisor does.
"""

from collections import Counter
from collections.abc import Container, Iterable, Mapping
from signal import SIGFPE, SIGILL, SIGPIPE, SIGSEGV
from typing import Literal, NamedTuple

# Who learns a process's status. A `child` hands it to its parent, which decides what it means. A
# shell drops that of a `stage` (before a `|`, or a `<(...)`) and that of a `job` (`&` or `>(...)`).
# Nobody has waited for an `orphan`.
Role = Literal["child", "stage", "job", "orphan", "skip"]
# Which of the command's own processes told it to end. `itself` is for a signal to its whole group,
# and for one from a process that it has started.
Stopper = Literal["", "another", "itself"]

# These normally write only to their output, so nothing is cut when its reader leaves.
FILTERS = (
    "cat", "tac", "head", "tail", "sort", "uniq", "cut", "tr", "grep", "sed", "od", "yes", "seq",
    "ls", "find", "gzip", "zcat", "bzip2", "bzcat", "xz", "xzcat", "zstd", "zstdcat",
)  # fmt: skip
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

    @property
    def crashed(self) -> bool:
        """Whether it got a fatal signal that the command did not mean it to get."""
        return self.status < 0 and self.status != -SIGPIPE and not self.stopped_by

    @property
    def is_handled(self) -> bool:
        """Whether it has left a status for its parent to judge, with no crash or broken pipe."""
        return self.role == "child" and (self.status > 0 or bool(self.stopped_by))


SKIPPED_COMMAND = End("skipped", 1, "skip")  # no process, but `may_fail` can name it


def failures(ends: Iterable[End], may_fail: Container[tuple[str, int]]) -> list[End]:
    """Give the ends that forbid a commit however usual they are, crashes first."""
    counted = (end for end in ends if not (end.is_handled or _is_excused(end, may_fail)))
    return sorted(counted, key=lambda end: not end.crashed)


def handled(
    ends: Mapping[End, int], may_fail: Container[tuple[str, int]]
) -> Counter[tuple[str, int]]:
    """Count by name and status the ends that allow a commit only if they are usual."""
    counts: Counter[tuple[str, int]] = Counter()
    for end, count in ends.items():
        if not (_is_excused(end, may_fail) or (end.passed_on_from, end.status) in may_fail):
            counts[end.name, end.status] += count
    return counts


def _is_excused(end: End, may_fail: Container[tuple[str, int]]) -> bool:
    entry = end.name, end.status
    if end.stopped_by == "another" or entry in may_fail:
        return True
    if end.is_caught:
        return entry in JAVAS_FAULTS
    return end.status == -SIGPIPE and end.name in FILTERS
