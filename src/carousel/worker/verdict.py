"""Which ends of a command's processes fail its attempt. The rule is pure, and sees only statuses.

This file imports only the standard library, as the warden does.
"""

from collections.abc import Container, Iterable
from signal import SIGPIPE
from typing import Literal, NamedTuple

# Who learns a process's status. A `child` hands it to its parent, which decides what it means. A
# shell drops that of a `stage` (before a `|`, or a `<(...)`) and that of a `job` (`&` or `>(...)`).
# Nobody has waited for an `orphan`.
Role = Literal["child", "stage", "job", "orphan"]
# Which of the command's own processes told it to end. `itself` is for a signal to its whole group,
# and for one from a process that it has started.
Stopper = Literal["", "another", "itself"]


class End(NamedTuple):
    """A process has ended with a status other than 0."""

    name: str
    status: int  # negative for a signal
    role: Role = "child"
    stopped_by: Stopper = ""
    lost_reader: bool = False
    piped_to: str = ""  # the next stage's program, which only helps its owner to find it
    cut_file: str = ""  # one that it wrote besides, if it lost its reader

    @property
    def crashed(self) -> bool:
        """Whether it died of a signal that the command did not mean it to get."""
        return self.status < 0 and self.status != -SIGPIPE and not self.stopped_by


def failures(ends: Iterable[End], may_fail: Container[tuple[str, int]]) -> list[End]:
    """Give the ends that forbid a commit, crashes first."""
    counted = (
        end
        for end in ends
        if (end.crashed or end.role != "child" or (end.status < 0 and end.cut_file))
        and end.stopped_by != "another"
        and not (end.lost_reader and not end.cut_file and not end.crashed)
        and (end.name, end.status) not in may_fail
    )
    return sorted(counted, key=lambda end: not end.crashed)
