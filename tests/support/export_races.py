"""Writes at a destination that are held up or raced."""

import asyncio
import hashlib

import pytest

from carousel.protocol import storage as m
from carousel.storage.export.place import Draft, Write
from tests.support.exports import parcel

URL, APART = "s3://results", "{campaign}/{task}/{file}"


async def apart(rig, attempt: int, files: dict[str, bytes], *superseded: m.Version) -> m.Parcel:
    """As a step's output, whose path is its predecessor's though no name is reserved."""
    its = await parcel(rig, attempt, files)
    its.version.template, its.superseded = APART, list(superseded)
    return its


async def replace(rig, url, *parcels: m.Parcel) -> m.OutputsDelivered:
    return await rig.ask(lambda token: m.DeliverOutputs(token, str(url), list(parcels), True, True))


def hold(bucket, method: str, key: str) -> tuple[asyncio.Event, asyncio.Event]:
    """The first such request that finds the object there waits, on its way into the store."""
    arrived, go = asyncio.Event(), asyncio.Event()

    async def before(*request: str) -> None:
        if request == (method, key) and key in bucket.objects and not arrived.is_set():
            arrived.set()
            await go.wait()

    bucket.before = before
    return arrived, go


def write_of(data: bytes) -> Write:
    def pieces(size: int):
        return (data[start : start + size] for start in range(0, len(data), size))

    facts = Draft("x", 1, "s1"), len(data), hashlib.sha256(data).digest(), pieces
    return Write(*facts, lambda _: None, [], {}, False, lambda: None, False)


def known(journal: str):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/{journal}.md")
