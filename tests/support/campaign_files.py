"""Campaign files, and the inventory that they select from."""

import pyarrow as pa
import pytest

from carousel.inputs import inventory

TOP = 'name = "reco"\ncommand = ["gzip"]\n'
ALL = '[inputs]\nfiles = ["*"]\n'


def archive(files):
    """From (file, cartridge, size, dataset, adler32)."""
    names = ("file", "cartridge", "size", "dataset", "adler32")
    rest = {"position": 0, "second_position": -1}
    rows = [dict(zip(names, file, strict=True)) | rest for file in files]
    return pa.Table.from_pylist(rows, inventory.SCHEMA)


@pytest.fixture
def saved(tmp_path):
    def saved(name, text):
        (tmp_path / name).write_bytes(text.encode())
        return tmp_path / name

    return saved
