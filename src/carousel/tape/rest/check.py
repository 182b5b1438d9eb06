"""Takes one file the whole way that the gateway would: stage, poll, download and release."""

import asyncio
import contextlib
import time
import zlib
from collections.abc import Callable
from pathlib import Path

import msgspec

from carousel import units
from carousel.backoff import Backoff
from carousel.config import RestConfig
from carousel.errors import CarouselError, Corrupt, Unavailable
from carousel.protocol.base import NO_CHECKSUM
from carousel.storage.client import SourceBroke
from carousel.tape.rest import schema
from carousel.tape.rest.client import Refused, ReplyLost, SiteClient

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
    config: RestConfig, folder: Path, name: str, wait_s: float, say: Callable[[str], None]
) -> Outcome:
    """It has worked if `bytes` is set and `error` is not."""
    async with contextlib.aclosing(SiteClient(config, folder, patient=False)) as client:
        await client.discover()
        path = client.path_of(name)
        info = (await client.locate([path]))[path]
        outcome = Outcome(client.site_name, str(client.base), path, info.locality, None)
        if info.is_missing:
            outcome.error = info.error or info.locality
            return outcome
        try:
            async with contextlib.AsyncExitStack() as undo:
                if info.locality != "NONE":  # sites refuse to stage an empty file
                    say(f"Staging {path}, for up to {units.duration(wait_s)}.")
                    await _stage(client, config, path, wait_s, undo)
                outcome.bytes, outcome.adler32 = await _download(client, path)
        except (CarouselError, Refused, ReplyLost, SourceBroke) as error:
            outcome.error = str(error)
        return outcome


async def _stage(
    client: SiteClient,
    config: RestConfig,
    path: str,
    wait_s: float,
    undo: contextlib.AsyncExitStack,
) -> None:
    request = await client.stage([path])
    undo.push_async_callback(_let_go, client, request, path)
    give_up_at, pause_s = time.monotonic() + wait_s, FIRST_PAUSE_S
    while True:
        file = (await client.poll(request) or {}).get(path)
        news = schema.news(file)
        if news == "on_disk":
            return
        if file and news in ("failed", "gone"):
            raise Unavailable(f"the site did not stage it: {file.error or file.state}")
        if (left_s := give_up_at - time.monotonic()) <= 0:
            raise Unavailable(
                f"the site has not staged it in {units.duration(wait_s)}: try a longer --wait, or "
                f"ask the site's administrator about request {request}"
            )
        await asyncio.sleep(min(pause_s, left_s))
        pause_s = Backoff(FIRST_PAUSE_S, config.poll_s / config.time_scale).following(pause_s)


async def _let_go(client: SiteClient, request: str, path: str) -> None:
    await client.cancel(request, [path])
    file = (await client.poll(request) or {}).get(path)
    if file and file.needs_release:
        await client.release(request, [path])
    await client.forget(request)


async def _download(client: SiteClient, path: str) -> tuple[int, str]:
    size_bytes, adler32 = 0, zlib.adler32(b"")
    async with client.download(path) as (chunks, expected):
        async for chunk in chunks:
            size_bytes, adler32 = size_bytes + len(chunk), zlib.adler32(chunk, adler32)
    if expected not in (NO_CHECKSUM, adler32):
        raise Corrupt(f"its bytes have the adler32 {adler32:08x}, and the site says {expected:08x}")
    return size_bytes, f"{adler32:08x}"
