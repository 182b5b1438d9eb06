"""A file's checksum, with the native module and without."""

import os
import zlib

import pytest

from carousel.common import streams
from carousel.net import native


@pytest.fixture(autouse=True, params=[True, False], ids=["native", "in Python"])
def way(request, monkeypatch):
    monkeypatch.setattr(native, "IS_LOADED", native.IS_LOADED and request.param)
    monkeypatch.setattr(native, "SUMMED_BYTES", 300_000)


@pytest.mark.parametrize("size_bytes", [0, 1, 600_000, 5_000_001])
def test_a_file_is_summed_to_its_end(tmp_path, size_bytes):
    (path := tmp_path / "file").write_bytes(data := os.urandom(size_bytes))
    checksum = streams.Adler32()
    with path.open("rb") as file:
        while native.sum_more(file.fileno(), checksum):
            pass
    assert checksum.value == zlib.adler32(data)


def test_a_read_error_is_raised(tmp_path):
    with (tmp_path / "file").open("wb") as file, pytest.raises(OSError, match="descriptor"):
        native.sum_more(file.fileno(), streams.Adler32())
