"""A disk that takes no writes, for a while or for want of room."""

import errno
import hashlib
import os
from pathlib import Path

import pytest

from carousel.errors import Unavailable
from carousel.protocol.storage import OutputKey
from carousel.storage import outputs
from carousel.storage.wire import SMALL_BYTES

LARGE = bytes(SMALL_BYTES + 1)
KEY = OutputKey(0, 1, 1)


def refuse(number: int):
    def call(*args, **more):
        raise OSError(number, os.strerror(number))

    return call


async def pour(sink) -> int:
    sink(LARGE)
    return len(LARGE)


async def test_an_output_that_a_read_only_disk_refuses_keeps_no_room(tmp_path, monkeypatch):
    area = outputs.Outputs(tmp_path / "outputs", 2 * len(LARGE), lambda _: None)
    sha256 = hashlib.sha256(LARGE).digest()
    with monkeypatch.context() as spell:
        spell.setattr(outputs, "FileIO", refuse(errno.EROFS))
        spell.setattr(Path, "unlink", refuse(errno.EROFS))
        with pytest.raises(Unavailable):
            await area.receive(KEY, len(LARGE), sha256, pour)
    await area.receive(KEY, len(LARGE), sha256, pour)
    await area.close()
