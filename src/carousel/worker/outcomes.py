"""How an attempt has ended, as its runner tells the worker."""

from typing import Literal

from carousel.protocol.worker import Exceeded

Ending = Literal["failed", "cancelled", "input", "worker", "returned"]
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
