"""Records who asked for a change, and why, in the same batch as the change itself."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial

from carousel.core.catalog import records as r
from carousel.core.context import Context


@dataclass(slots=True)
class Signature:
    """Of one request, which may change the catalog in several steps."""

    person: str | None  # None for the cluster's own operator token
    what: str
    reason: str = ""
    campaign: str | None = None
    signed_at: float | None = None  # its latest step


class Signer:
    def __init__(self, context: Context) -> None:
        self._context = context
        self.current: Signature | None = None

    @contextmanager
    def signing(self, signature: Signature | None) -> Iterator[None]:
        """Whatever the block records was asked for so."""
        records, self.current = self._context.ready.records, signature
        before = len(records)
        try:
            yield
        finally:
            self.current = None
        if len(records) > before:
            self._sign(signature)

    def for_later(self) -> Callable[[], None]:
        """For a request whose records wait for a job: call the answer right after them."""
        return partial(self._sign, self.current)

    def _sign(self, signature: Signature | None) -> None:
        now = self._context.now
        if signature and signature.signed_at != now:
            continued, signature.signed_at = signature.signed_at is not None, now
            who, what = signature.person or "operator", signature.what
            record = r.Signed(now, who, what, signature.reason, signature.campaign, continued)
            self._context.record(record)
