"""The reserve that a delivery of nothing gives a folder."""

import errno
from pathlib import Path

import pytest

from carousel.common import streams
from carousel.protocol.delivery import MANIFESTS
from carousel.storage.destinations.place import RESERVE_BYTES
from tests.support.exports import deliver
from tests.support.exports import rig as rig


@pytest.mark.parametrize(
    ("free_bytes", "taken_bytes"), [(200_000, 0), (270_000, 0), (2_000_000, RESERVE_BYTES)]
)
async def test_it_never_takes_the_last_room(rig, tmp_path, monkeypatch, free_bytes, taken_bytes):
    def write_new(path, data, then=streams.write_new):
        then(path, data[:free_bytes])
        if len(data) > free_bytes:
            raise OSError(errno.EDQUOT, "Disk quota exceeded")

    (manifests := tmp_path / "out" / MANIFESTS).mkdir(parents=True)
    monkeypatch.setattr(streams, "write_new", write_new)
    await deliver(rig, manifests.parent)
    sizes = [it.stat().st_size for it in filter(Path.is_file, manifests.iterdir())]
    assert (sum(sizes), bool(sizes)) == (taken_bytes, bool(taken_bytes))
