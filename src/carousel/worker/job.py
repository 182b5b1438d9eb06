"""What passes between the worker and whatever runs its attempts."""

from collections.abc import Awaitable, Callable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Protocol

from carousel.protocol.storage import OutputKey
from carousel.protocol.worker import Attempt, Input, Payload, Receipt
from carousel.worker.outcomes import Measures, NoResult

if TYPE_CHECKING:  # runners use this module, and have no need of those
    from carousel.transfer.client import StorageClient, Stored
    from carousel.worker.processes import AttemptRunner

# Long enough for a storage node to restart. After it the leader finds the task another copy.
INPUT_PATIENCE_S = 5.0


@dataclass(slots=True)
class Job:
    attempt: Attempt
    payload: Payload
    began: float = 0  # on the monotonic clock, to fetch its inputs
    started: float | None = None  # when it got its slot
    fetched: bool = False  # it has all its inputs
    is_ahead: bool = False  # it has begun, and must wait for `on_slot` to be called
    on_slot: Callable[[], object] | None = None
    free_slot: Callable[[], object] = lambda: None  # called once only storing is left
    runner: "AttemptRunner | None" = None
    gpus: tuple[str, ...] = ()  # its own devices, from when it has a slot
    queue: "Queue | None" = None  # the worker's, if the attempt may lead a batch
    followers: "dict[int, Job]" = field(default_factory=dict)  # of its batch, until they settle
    stopped: NoResult | None = None  # why it is no longer wanted

    @property
    def root(self) -> int | None:
        """The process under which its command runs, while it may."""
        return self.runner.pid if self.runner and self.runner.has_command else None

    @property
    def key(self) -> OutputKey:
        return OutputKey(self.attempt.campaign, self.attempt.task, self.attempt.attempt)

    def settle(self, follower: "Job", outcome: "Output | Rest | None") -> None:
        if self.queue:
            self.queue.settle(self, follower, outcome)


@dataclass(slots=True)
class Output:
    """Kept until the verdict, because a storage node may lose its copy before then."""

    stored: "Stored"
    store_again: Callable[[Sequence[Receipt]], Awaitable["Stored"]]
    discard: Callable[[], None] | None = None
    measures: Measures = (None, None, "", "")
    image: str = ""  # as in `Result`


Rest = Callable[
    [], Awaitable[Output]
]  # what is left to do of an attempt, as `Executor.run` does it


class Queue(Protocol):
    """What an executor of batches asks of the worker."""

    def recruit(self, lead: Job, choose: Callable[[Job, Iterable[Job], int], list[Job]]) -> None:
        """Give `lead` the followers that `choose` picks from the waiting, up to a given number."""

    def settle(self, lead: Job, follower: Job, outcome: Output | Rest | NoResult | None) -> None:
        """Take a follower out of its batch. With no outcome, it has not started, and waits again.
        If it has a runner, it takes the lead's slot.
        """


class Executor(Protocol):
    async def run(self, job: Job, storage: "StorageClient") -> Output:
        """Fetch, compute and store. Raises NoResult. If cancelled, leaves nothing running."""

    def has_cached(self, wanted: Input) -> bool: ...
