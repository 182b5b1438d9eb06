"""Writes at a destination that are held up or raced."""

import hashlib

import pytest

from carousel.protocol import delivery as m
from carousel.storage.destinations.place import Draft, Write
from tests.support.exports import delivery_item

URL, APART = "s3://results", "{campaign}/{task}/{file}"


async def apart(rig, attempt: int, files: dict[str, bytes]) -> m.DeliveryItem:
    """With paths that no other task can have."""
    return await delivery_item(rig, attempt, files, APART)


def write_of(data: bytes) -> Write:
    def pieces(size: int):
        return (data[start : start + size] for start in range(0, len(data), size))

    facts = Draft("x", 1, "s1"), len(data), hashlib.sha256(data).digest(), pieces
    return Write(*facts, lambda _: None, [], False, lambda: None)


def known(journal: str):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/{journal}.md")
