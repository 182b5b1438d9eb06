"""Records about tasks' states, and the results of their attempts."""

from carousel.core.catalog.records.base import Cause, Record, TaskState
from carousel.core.catalog.suspicion import BreakerTrip, Suspicion
from carousel.protocol.base import Row
from carousel.protocol.worker import Exceeded, Result


class TasksChanged(Record):
    """Reopening a task forgets its failures. Dropping or taking up claims raises its floor."""

    campaign: int
    tasks: bytes  # no repeats
    state: TaskState
    floor: int
    reason: str
    output_bytes: int = 0  # of those that become SUPERSEDED
    cause: Cause = Cause.OTHER


class Committed(Record):
    results: list[Result]
    hosts: list[str]


class Failure(Row):
    campaign: int
    task: int
    attempt: int
    revision: int
    seconds: float
    host: str
    cause: str
    log_tail: str
    exceeded: Exceeded = ""  # only if its campaign gives the next attempt more
    is_loss: bool = False  # the host may be at fault, so it goes into the campaign's `Evidence`


class Failed(Record):
    failures: list[Failure]


class Blamed(Record):
    """Earlier failures have proved to be these tasks' own, and each uses up a retry."""

    campaign: int
    tasks: bytes  # once for each failure


class Suspected(Record):
    """What is now held against these tasks, and has yet to use up a retry."""

    tasks: list[tuple[int, int, Suspicion]]  # each after its campaign
    trips: dict[int, BreakerTrip | None] = {}  # by campaign; None if its trip is over
    mended: list[int] = []  # campaigns against whose hosts nothing is held any more


class AttemptsVoided(Record):
    """Each of these unfinished tasks gets a higher floor, and is otherwise as it was."""

    campaign: int
    tasks: bytes
    floors: list[int]


class HostDrained(Record):
    host: str
    reason: str | None  # None lets it work again


class Usual(Row):
    """The failed processes that format 4 let pass, since its first results had all had them."""

    counts: dict[str, int]  # by program and status, spelt as in `may_fail`
    in_force: bool = False  # results with no more than these committed


class UsualChanged(Record):
    """Only logs of format 4 have it. It excuses nothing now, but may put outputs in doubt."""

    campaign: int
    revision: int
    usual: Usual


class FailuresRefused(Record):
    """Only logs of format 4 have it, and it has no effect."""

    files: list[int]
    failures: list[str]


AnyAttemptsRecord = (
    TasksChanged
    | Committed
    | Failed
    | Blamed
    | UsualChanged
    | FailuresRefused
    | Suspected
    | AttemptsVoided
    | HostDrained
)
