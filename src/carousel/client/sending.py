"""The client's part in `send`: it packs the files, and uploads each before the request."""

import asyncio
import hashlib
import os
from collections.abc import Awaitable, Callable, Collection
from pathlib import Path
from typing import TypeVar

from msgspec.structs import replace

from carousel.common.files import absolute
from carousel.errors import BadInput
from carousel.protocol import attachments
from carousel.protocol.commands import CampaignSpec, Sent, SettingsChange
from carousel.protocol.sizes import require_sendable

S = TypeVar("S", CampaignSpec, SettingsChange)


async def uploaded(settings: S, upload: Callable[[bytes], Awaitable[object]]) -> S:
    """Give the settings with their `send` turned into `sent`. Nothing goes up if any is refused."""
    if not settings.send:
        return settings
    packed, sent = await asyncio.to_thread(_pack, settings.send)
    for attachment in packed:
        await upload(attachment)
    return replace(settings, send=[], sent={**settings.sent, **sent})


def refuse_second_copies(change: SettingsChange, known: Collection[str]) -> None:
    """Refuse a new name for what may be sent already, since tasks would go on with the old copy."""
    paths = _absolute(change.send)
    stale = set(known) - {it.name for it in paths} - set(change.sent)
    for path in (it for it in paths if stale and it.name not in known):
        for folder in (it for it in path.parents if it.name in stale):
            raise BadInput(
                f"{path} would become {{sent}}/{path.name}, and the copy in {{sent}}/{folder.name} "
                f"would stay as it is: send {folder}, instead or as well"
            )
        for inner in (it for it in path.rglob("*") if it.name in stale):
            raise BadInput(
                f"{path} would become {{sent}}/{path.name}, and {{sent}}/{inner.name} would stay "
                f"as it is: send {inner}, instead or as well, or give --unsend {inner.name}"
            )


def _absolute(paths: list[str]) -> list[Path]:
    return list(dict.fromkeys(Path(absolute(x)) for x in paths))


def _pack(paths: list[str]) -> tuple[list[bytes], dict[str, Sent]]:
    packed, sent = [], dict[str, Sent]()
    for path in _absolute(paths):
        name = os.fsencode(path.name).decode(errors="replace")
        if name in sent:
            raise BadInput(f"two sent files would be {{sent}}/{name}: send their folders")
        packed.append(attachment := attachments.pack(path))
        sent[name] = Sent(sha256=hashlib.sha256(attachment).hexdigest(), size=len(attachment))
        require_sendable(sent)
    return packed, sent
