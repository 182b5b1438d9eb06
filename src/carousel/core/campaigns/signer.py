"""Records who asked for a change, and why, in the same batch as the change itself.

A caller that gets no answer sends its call again, and the copy that it gave up may still arrive, at
any time. So a repeat is recorded before it is answered, and that voids the copies before it.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial

from carousel.core.catalog import records as r
from carousel.core.context import Context
from carousel.errors import Conflict


@dataclass(slots=True)
class Signature:
    """Of one request, which may change the catalog in several steps."""

    person: str | None  # None for the cluster's own operator token
    what: str
    reason: str = ""
    campaign: str | None = None
    by_owner: bool = False  # and not by an operator
    call: str = ""  # an id that its copies share, if the caller gave one
    copy_number: int = 1
    require_right: Callable[[], None] = lambda: None  # raises unless they may ask for it now
    signed_at: float | None = None  # its latest step


class Signer:
    def __init__(self, context: Context) -> None:
        self._context, self._people = context, context.catalog.site.people
        self.current: Signature | None = None

    def admit(self, signature: Signature | None) -> None:
        """Raise unless the request may change the catalog now. One that has begun may finish."""
        if signature:
            if signature.copy_number < self._people.repeats.get(signature.call, 0):
                raise Conflict("this call has been sent again since, so this copy of it is void")
            if signature.signed_at is None:
                signature.require_right()

    def note_repeat(self, signature: Signature) -> None:
        if signature.copy_number > self._people.repeats.get(signature.call, 1):
            self._context.record(
                r.CallRepeated(self._context.now, signature.call, signature.copy_number)
            )

    def since_carried_out(self, signature: Signature) -> list[r.Signed] | None:
        """If an earlier copy of the call has changed the catalog: the decisions after it."""
        decisions = self._people.decisions
        for place in reversed(range(len(decisions) if signature.copy_number > 1 else 0)):
            if decisions[place].call == signature.call:
                return decisions[place + 1 :]
        return None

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

    def sign_submission(self, signature: Signature | None, campaign: str) -> None:
        """Record one campaign of a request that may submit several."""
        if signature:
            signature.what, signature.campaign = f"submit {campaign}", campaign
            signature.signed_at = None
            self._sign(signature)

    def _sign(self, signature: Signature | None) -> None:
        now = self._context.now
        if signature and signature.signed_at != now:
            earlier = self._people.decisions if signature.copy_number > 1 else ()
            repeated = any((x.call, x.what) == (signature.call, signature.what) for x in earlier)
            continued, signature.signed_at = repeated or signature.signed_at is not None, now
            said = signature.what, signature.reason, signature.campaign
            who = signature.person or "operator"
            self._context.record(r.Signed(now, who, *said, continued, signature.call))
