"""What passes between the worker and whatever runs its attempts."""

from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, Literal, Protocol

from carousel.protocol.storage import OutputKey
from carousel.protocol.worker import Attempt, Exceeded, Input, Payload, Receipt

if TYPE_CHECKING:  # shepherds use this module, and have no need of those
    from carousel.storage.client import StorageClient, Stored
    from carousel.worker.processes import Shepherd

# Long enough for a storage node to restart. After it the leader finds the task another copy.
INPUT_PATIENCE_S = 5.0

Ending = Literal["failed", "cancelled", "input", "worker", "returned"]
Handled = tuple[dict[str, int] | None, bool, str]  # a Result's fields from `handled` on
Measures = tuple[int | None, int | None, str, str]  # a Result's fields from `cpu_ms` to `tree`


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
    began: float = 0  # on the monotonic clock, to fetch its inputs
    started: float | None = None  # when it got its slot
    fetched: bool = False  # it has all its inputs
    is_ahead: bool = False  # it has begun, and must wait for `on_slot` to be called
    on_slot: Callable[[], object] | None = None
    free_slot: Callable[[], object] = lambda: (
        None
    )  # for its runner to call, if only storing is left
    shepherd: "Shepherd | None" = None
    gpus: tuple[str, ...] = ()  # its own devices, from when it has a slot

    @property
    def root(self) -> int | None:
        """The process under which its command runs, while it may."""
        return self.shepherd.pid if self.shepherd and self.shepherd.has_command else None

    @property
    def key(self) -> OutputKey:
        return OutputKey(self.attempt.campaign, self.attempt.task, self.attempt.attempt)


@dataclass(slots=True)
class Output:
    """Kept until the verdict, because a storage node may lose its copy before then."""

    stored: "Stored"
    store_again: Callable[[Sequence[Receipt]], Awaitable["Stored"]]
    discard: Callable[[], None] | None = None
    measures: Measures = (None, None, "", "")
    handled: Handled = (None, False, "")


class Runner(Protocol):
    async def run(self, job: Job, storage: "StorageClient") -> Output:
        """Fetch, compute and store. Raises NoResult. If cancelled, leaves nothing running."""

    def has_cached(self, wanted: Input) -> bool: ...
