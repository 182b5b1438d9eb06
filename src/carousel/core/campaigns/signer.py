"""Records who asked for a change, and why, in the same batch as the change itself.

A caller that gets no answer sends its call again, and the copy that it gave up may still arrive, at
any time. So a repeat is recorded before it is answered, and that voids the copies before it.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import partial
from typing import Any

import msgspec

from carousel.core.catalog import records as r
from carousel.core.catalog import set_aside
from carousel.core.context import Context
from carousel.errors import Conflict
from carousel.protocol.commands import Outcome
from carousel.protocol.status import StopKind

MAX_KEPT_CHARACTERS = 1_000  # of an answer's message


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
    answer: dict[str, Any] = field(default_factory=dict)  # its outcome's fields, once known
    stops: list[tuple[StopKind, str]] = field(default_factory=list)  # these two are as in `Signed`
    lifts: list[tuple[StopKind, str]] = field(default_factory=list)
    verb: str = ""  # and so are these two
    subject: str = ""

    def will_answer(self, outcome: Outcome) -> None:
        """Have this recorded with the change, for a later copy of the call. It overrides the same
        fields of an earlier outcome.
        """
        self.answer |= msgspec.structs.asdict(outcome)
        if len(outcome.message) > MAX_KEPT_CHARACTERS:
            self.answer["message"] = outcome.message[:MAX_KEPT_CHARACTERS] + "..."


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
                self._refuse_if_set_aside(signature)

    def _refuse_if_set_aside(self, signature: Signature) -> None:
        catalog = self._context.catalog
        number = catalog.campaign_ids.get(signature.campaign or "")
        root = None if number is None else catalog.campaigns[number].set_aside_by
        if root and signature.verb not in ("", "cancel", "resume"):  # a submission has no verb
            raise Conflict(f"only `cancel` and `resume` work now: {set_aside.alarm(root).text}")

    def note_repeat(self, signature: Signature) -> None:
        if signature.copy_number > self._people.repeats.get(signature.call, 1):
            self._context.record(
                r.CallRepeated(self._context.now, signature.call, signature.copy_number)
            )

    def carried_out(self, signature: Signature) -> r.Signed | None:
        """Return the record of an earlier copy of the call, if that has changed the catalog."""
        earlier = self._people.decisions if signature.copy_number > 1 else []
        same = (x for x in earlier if x.call == signature.call and x.what == signature.what)
        return next(same, None)

    def will_answer(self, outcome: Outcome) -> None:
        if self.current:
            self.current.will_answer(outcome)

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
            signature.subject, signature.signed_at = campaign, None
            self._sign(signature)

    def _sign(self, signature: Signature | None) -> None:
        now = self._context.now
        if signature and signature.signed_at != now:
            continued = signature.signed_at is not None or bool(self.carried_out(signature))
            signature.signed_at = now
            kept = {key: value for key, value in signature.answer.items() if value}
            answer = msgspec.msgpack.encode(kept) if kept and signature.call else b""
            said = signature.what, signature.reason, signature.campaign
            who = signature.person or "operator"
            signed = r.Signed(now, who, *said, continued, signature.call, answer)
            signed.stops, signed.lifts = signature.stops, signature.lifts
            signed.verb, signed.subject = signature.verb, signature.subject
            self._context.record(signed)
