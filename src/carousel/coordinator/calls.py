"""A change acts at most once, never after its answer, and only by a right that still holds."""

import asyncio
import dataclasses
import re
import time
from collections.abc import Callable, Coroutine
from itertools import takewhile
from typing import Any, TypeVar, cast

import msgspec
from aiohttp import web

from carousel.common import waits
from carousel.coordinator.callers import Caller
from carousel.coordinator.context import LeaderContext
from carousel.coordinator.leader import SIGNATURE
from carousel.core.campaigns.signer import Signature
from carousel.core.catalog.records import Phase, Signed
from carousel.core.catalog.ties import head_of
from carousel.errors import BadInput, Forbidden, Unavailable
from carousel.net import http, security
from carousel.protocol import commands as c
from carousel.protocol.people import CALL_HEADER

T = TypeVar("T")
Answer = TypeVar("Answer", bound=c.Outcome)

_CALL = re.compile(r"([\w-]{16,64})\.([1-9]\d{0,8})", re.ASCII)
_ON_SOME_TASKS = ("retry", "abandon", "defer")
LATE_S = 1  # from the opening of a connection to the end of its request
HANG_UP_S = 0.005  # a submission waits for so long to see whether its connection has ended


async def begin(
    leading: LeaderContext,
    request: web.Request,
    signature: Signature,
    check: Callable[[], None] = lambda: None,
) -> None:
    """Do all that must come before a request may change the catalog."""
    sign(leading, request, signature, check)
    await prove_wanted(leading, Caller(request))


def sign(
    leading: LeaderContext, request: web.Request, signature: Signature, check: Callable[[], None]
) -> None:
    """Note whose request this is. `check` raises unless its caller may make it, and is called again
    just before the change.
    """

    def require_right() -> None:
        if person := request[http.IDENTITY].person:  # the catalog forgets sign-ins that have ended
            tokens = leading.catalog.site.people.tokens
            token = tokens.get(security.digest(http.token_of(request)))
            if token is None or token.revoked_at is not None:
                raise Forbidden(f"the token of {person} has been revoked")
        if _is_plain(request):  # it has no other way to take a request back
            Caller(request).require_present()
        check()

    if (header := request.headers.get(CALL_HEADER)) is not None:
        if not (named := _CALL.fullmatch(header)):
            raise BadInput(
                f"{CALL_HEADER} is an id of 16 to 64 letters, digits and dashes, a dot, and the "
                "number of this try, from 1"
            )
        signature.call, signature.copy_number = named[1], int(named[2])
    elif _is_plain(request):
        require_right()
        _refuse_if_overtaken(leading, request, signature)
    signature.require_right = require_right
    SIGNATURE.set(signature)
    if signature.copy_number > 1:
        leading.leader.feed(lambda _: leading.engine.signer.note_repeat(signature))
    leading.engine.signer.admit(signature)


def end() -> None:
    """Void the request's signature. A connection that it opened keeps that, and so would keep this
    term's catalog in memory.
    """
    if signature := SIGNATURE.get():
        signature.require_right = _refuse_ended


def _refuse_ended() -> None:
    raise Unavailable("the request has ended")


async def prove_wanted(leading: LeaderContext, caller: Caller) -> None:
    """Wait for an append, since a request that was held up on its way has the end of its
    connection right behind it.
    """
    await leading.leader.confirm()
    caller.require_present()
    leading.engine.signer.admit(SIGNATURE.get())


async def proving_wanted(leading: LeaderContext, caller: Caller, work: Coroutine[Any, Any, T]) -> T:
    """Do the same for a submission, beside some work that changes nothing, and return its result.

    An append would double its wait in a crowd. It can undo no later change, so a short pause will
    do, unless the connection is all that its caller can take it back by.
    """
    signature = SIGNATURE.get()
    wait = asyncio.sleep(HANG_UP_S) if signature and signature.call else leading.leader.confirm()
    both: list[Coroutine[Any, Any, Any]] = [wait, work]
    result = (await caller.awaits(waits.together(both)))[1]
    caller.require_present()
    leading.engine.signer.admit(signature)
    return cast(T, result)


def _is_plain(request: web.Request) -> bool:
    return http.PROTOCOL_HEADER not in request.headers and CALL_HEADER not in request.headers


async def end_plain_connection(request: web.Request, response: web.StreamResponse) -> None:
    """With one request to a connection, its opening says when the request was sent."""
    identity = request.get(http.IDENTITY)
    may_change = identity and identity.role in ("operator", "owner")
    if may_change and _is_plain(request) and not isinstance(response, web.WebSocketResponse):
        response.force_close()
        response.headers["Connection"] = "close"


def _refuse_if_overtaken(
    leading: LeaderContext, request: web.Request, signature: Signature
) -> None:
    """Its caller may have given it up, and made the changes that have come since it was sent."""
    age_s = time.monotonic() - cast(http.Connection, request.protocol).opened_at
    now, decisions = leading.leader.now(), reversed(leading.catalog.site.people.decisions)
    recent = takewhile(lambda x: now - age_s < x.at <= now, decisions)
    later = [x for x in recent if not x.continued]
    repeated = any(x.what == signature.what for x in later) and later[0].what != signature.what
    if age_s <= LATE_S and not repeated:  # it may only be one of several that run side by side
        later = [x for x in later if _may_undo(signature, x)]
    if later:
        raise Unavailable(
            f"this request took {age_s:.1f} s to arrive, and `{later[0].what}` has overtaken it. "
            "It has changed nothing: send it again if it is still wanted"
        )


def _may_undo(change: Signature, other: Signed) -> bool:
    """Return whether the order of two changes can matter."""
    if change.what == other.what or (change.verb == other.verb and change.verb in _ON_SOME_TASKS):
        return False
    return change.subject == other.subject


def first_answer(leading: LeaderContext, kind: type[Answer]) -> Answer | None:
    """Return what an earlier copy of the call answered, if that has made its change."""
    signature = SIGNATURE.get()
    if not signature or not (first := leading.engine.signer.carried_out(signature)):
        return None
    message = f"`{first.what}` was carried out, and its first answer was lost"
    fields: dict[str, Any] = {"notes": ["the figures of a call whose answer was lost are missing"]}
    if kept := leading.catalog.site.people.answers.get(first.call):
        fields = msgspec.msgpack.decode(kept)
        message += f": {fields['message']}"
    return msgspec.convert(fields | {"changed": True, "message": message}, kind)


def of_all_copies(leading: LeaderContext, outcome: c.Outcome) -> c.Outcome:
    """Say that the call has changed something, if an earlier copy has left this one nothing."""
    if outcome.changed or not first_answer(leading, c.Outcome):
        return outcome
    message = f"it was carried out, and its first answer was lost. Now: {outcome.message}"
    return msgspec.structs.replace(outcome, changed=True, message=message)


async def answer_repeat(leading: LeaderContext, command: c.Command) -> c.Outcome | None:
    """The answer, if an earlier copy of the call has carried the command out. To do so again would
    undo whatever has come since.
    """
    if not (outcome := first_answer(leading, c.Outcome)):
        return None
    match command:
        case c.Redo() if _is_cancelled(leading, command.name):
            pass
        # These take several steps, of which the first copy may have made only some.
        case c.Redo() | c.DeleteOutputs() | c.ChangeCampaign(verb="close"):
            return None
        case c.ChangeTasks(verb="retry") | c.ChangeCampaign(verb="resume"):
            answer = leading.engine.answer_when_claims_bind
            return await leading.leader.ask(answer, command.campaign, outcome)
        case c.Approve():
            head = head_of(leading.catalog.campaign(command.campaign))
            answer = leading.engine.answer_when_claims_bind
            return await leading.leader.ask(answer, head.name, outcome)
    await leading.leader.confirm()
    return outcome


def _is_cancelled(leading: LeaderContext, name: str) -> bool:
    catalog = leading.catalog
    return name in catalog.campaign_ids and catalog.campaign(name).facts.phase == Phase.CANCELLED


async def answer_repeated_submit(
    leading: LeaderContext, specs: list[c.CampaignSpec]
) -> list[c.Outcome]:
    """The answers, if an earlier copy of the call was accepted. The inventory may have changed
    since, so that its inputs would no longer come to the same tasks.
    """
    signature, catalog, signer = SIGNATURE.get(), leading.catalog, leading.engine.signer
    if not signature or not any(
        signer.carried_out(dataclasses.replace(signature, what=f"submit {it.name}")) for it in specs
    ):
        return []
    known = [catalog.campaign(it.name) for it in specs if it.name in catalog.campaign_ids]
    if [campaign.facts.declared.spec for campaign in known] != specs:
        return []
    answers, settle = [], leading.engine.answer_when_settled
    for campaign in known:
        message = f"{campaign.name} was accepted, and its first answer was lost"
        if skipped := campaign.facts.declared.skipped:
            message += f"; it skips {skipped:,} unknown"
        outcome = c.Outcome(changed=True, message=message, tasks=campaign.tasks.count)
        answers.append(await leading.leader.ask(settle, campaign.name, outcome))
    return answers
