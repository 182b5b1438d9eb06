"""Reads a log that was kept. It is its output's first file, so the rest is never fetched."""

import contextlib
import hashlib

from carousel.config import Site
from carousel.errors import CarouselError, Corrupt, NotFound, Unavailable
from carousel.net.security import Credential
from carousel.protocol.api import KeptLog
from carousel.protocol.storage import Address, Directory
from carousel.transfer.client import StorageClient


async def read(site: Site, credential: Credential, kept: KeptLog) -> str:
    error: CarouselError = NotFound(
        "the task's output is on no storage node in reach, and so neither is its log"
    )
    async with StorageClient(site, credential) as storage:
        storage.update(
            Directory([Address(name, url, 0, False) for name, url in kept.nodes.items()])
        )
        for node in kept.nodes:
            try:
                return (await _head(storage, node, kept)).decode(errors="replace")
            except (Unavailable, NotFound, Corrupt) as failure:
                error = failure
    raise error


async def _head(storage: StorageClient, node: str, kept: KeptLog) -> bytes:
    data = bytearray()
    async with contextlib.aclosing(storage.read_output(kept.key, node)) as chunks:
        async for chunk in chunks:
            data += chunk[: kept.size - len(data)]
            if len(data) == kept.size:
                break
    if hashlib.sha256(data).hexdigest() != kept.sha256:
        raise Corrupt(f"the log on {node} is not the one that was committed")
    return bytes(data)
