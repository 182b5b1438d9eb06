"""What passes between the worker and whatever runs its attempts."""

from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from typing import Literal, Protocol

from carousel.protocol.storage import OutputKey
from carousel.protocol.worker import Attempt, Exceeded, Input, Payload, Receipt
from carousel.storage.client import StorageClient, Stored
from carousel.worker.live_log import LiveLog

# Long enough for a storage node to restart. After it the leader finds the task another copy.
INPUT_PATIENCE_S = 5.0

Ending = Literal["failed", "cancelled", "input", "worker", "returned"]


class NoResult(Exception):
    """An attempt has ended without an output. The fields are those of `Ended`."""

    def __init__(
        self,
        outcome: Ending,
        cause: str = "",
        log_tail: str = "",
        exit_code: int | None = None,
        exceeded: Exceeded = "",
    ) -> None:
        super().__init__(outcome, cause)
        self.outcome, self.cause, self.log_tail = outcome, cause, log_tail
        self.exit_code, self.exceeded = exit_code, exceeded


@dataclass(slots=True)
class Job:
    attempt: Attempt
    payload: Payload
    started: float | None = None  # on the monotonic clock
    fetched: bool = False  # it has all its inputs
    log: LiveLog | None = None  # once its command is about to run

    @property
    def root(self) -> int | None:
        """The process under which its command runs, while it does."""
        return self.log.shepherd if self.log else None

    @property
    def key(self) -> OutputKey:
        return OutputKey(self.attempt.campaign, self.attempt.task, self.attempt.attempt)


@dataclass(slots=True)
class Output:
    """Kept until the verdict, because a storage node may lose its copy before then."""

    stored: Stored
    store_again: Callable[[Sequence[Receipt]], Awaitable[Stored]]
    discard: Callable[[], None] | None = None


class Runner(Protocol):
    async def run(self, job: Job, storage: StorageClient) -> Output:
        """Fetch, compute and store. Raises NoResult. If cancelled, leaves nothing running."""

    def has_cached(self, wanted: Input) -> bool: ...
