"""Takes one file the whole way that the gateway would: stage, poll, download and release."""

import asyncio
import contextlib
import time
import zlib
from collections.abc import Callable

import msgspec

from carousel.common import units
from carousel.common.backoff import Backoff
from carousel.errors import BadInput, CarouselError, Corrupt, Unavailable
from carousel.protocol.base import NO_CHECKSUM
from carousel.tape.gateway.adapter import Adapter, Location, NotDone, Refused, ReplyLost
from carousel.transfer.wire import SourceBroke

FIRST_PAUSE_S = 0.1


class Outcome(msgspec.Struct):
    site: str
    endpoint: str
    path: str
    locality: str | None  # before the check
    error: str | None
    bytes: int | None = None  # as downloaded
    adler32: str | None = None


async def check(
    site: Adapter, name: str, poll_s: float, wait_s: float, say: Callable[[str], None]
) -> Outcome:
    """It has worked if `bytes` is set and `error` is not."""
    path, location = site.path_of(name), Location()
    try:
        await site.connect()
        with contextlib.suppress(Refused):
            location = (await site.locate([path]))[path]
    except Refused as refusal:
        raise BadInput(f"{refusal}; check the url in [tape]") from None
    except NotDone as failure:
        raise failure.cause from None
    except ReplyLost as lost:
        raise Unavailable(str(lost)) from None
    locality, error = location
    outcome = Outcome(site.name, site.endpoint, path, locality, None)
    if locality == "LOST" or (error and not locality):
        outcome.error = error or locality
        return outcome
    try:
        async with contextlib.AsyncExitStack() as undo:
            if locality != "NONE":  # sites refuse to stage an empty file
                say(f"Staging {path}, for up to {units.duration(wait_s)}.")
                try:
                    request = await site.stage([path])
                except Refused as refusal:
                    if not location.needs_no_stage:
                        raise
                    say(f"{refusal}. The file is on disk, so check one that is only on tape too.")
                else:
                    undo.push_async_callback(_let_go, site, request, path)
                    await _await_file(site, request, path, poll_s, wait_s)
            outcome.bytes, outcome.adler32 = await _download(site, path)
    except (CarouselError, NotDone, Refused, ReplyLost, SourceBroke) as failure:
        outcome.error = str(failure)
    return outcome


async def _await_file(site: Adapter, request: str, path: str, poll_s: float, wait_s: float) -> None:
    give_up_at, pause_s = time.monotonic() + wait_s, FIRST_PAUSE_S
    while (news := (await site.poll(request, [path]))[path]).state != "on_disk":
        if news.state in ("failed", "dropped"):
            raise Unavailable(f"the site did not stage it: {news.error or news.state}")
        if (left_s := give_up_at - time.monotonic()) <= 0:
            raise Unavailable(
                f"the site has not staged it in {units.duration(wait_s)}: try a longer --wait, or "
                f"ask the site's administrator about request {request}"
            )
        await asyncio.sleep(min(pause_s, left_s))
        pause_s = Backoff(FIRST_PAUSE_S, poll_s).following(pause_s)


async def _let_go(site: Adapter, request: str, path: str) -> None:
    with contextlib.suppress(Refused):
        await site.cancel(request, [path])
    if (await site.poll(request, [path]))[path].pinned:
        await site.release(request, [path])
    with contextlib.suppress(Refused):
        await site.forget(request)


async def _download(site: Adapter, path: str) -> tuple[int, str]:
    size_bytes, adler32 = 0, zlib.adler32(b"")
    async with site.download(path, checksum=True) as (chunks, expected):
        async for chunk in chunks:
            size_bytes, adler32 = size_bytes + len(chunk), zlib.adler32(chunk, adler32)
    if expected not in (NO_CHECKSUM, adler32):
        raise Corrupt(f"its bytes have the adler32 {adler32:08x}, and the site says {expected:08x}")
    return size_bytes, f"{adler32:08x}"
