"""The error of a failed fsync says which file it was about."""

import errno
import os

import pytest

from carousel.common import files
from carousel.consensus import local, witness
from carousel.consensus.folder import Folder
from carousel.consensus.segments import Segments
from tests.support.sites import make_site


def fail(_):
    raise OSError(errno.EIO, os.strerror(errno.EIO))


@pytest.mark.parametrize("write", [files.sync, lambda path: files.write_in_place(path, b"x")])
def test_a_failed_fsync_names_its_file(tmp_path, monkeypatch, write):
    (path := tmp_path / "file").write_bytes(b"x")
    monkeypatch.setattr(os, "fsync", fail)
    monkeypatch.setattr(os, "fdatasync", fail)
    with pytest.raises(OSError, match="Input/output") as raised:
        write(path)
    assert raised.value.filename == str(path)


async def test_so_does_that_of_a_witness(tmp_path, monkeypatch):
    keeper = witness.Witness(tmp_path, "cluster")
    monkeypatch.setattr(os, "fdatasync", fail)
    with pytest.raises(OSError, match="Input/output") as raised:
        await keeper.answer(witness.Ask(seal=7))
    assert raised.value.filename == str(tmp_path / "mark")


def test_and_that_of_a_single_coordinators_log(tmp_path, monkeypatch):
    folder = Folder(make_site(tmp_path / "cluster"), "c1", tmp_path)
    folder.live.mkdir(parents=True, exist_ok=True)
    segments = Segments(folder)
    segments._roll(0)
    monkeypatch.setattr(os, "fdatasync", fail)
    with pytest.raises(OSError, match="Input/output") as raised:
        segments.append(b"", local.EMPTY)
    segments.close()
    assert os.path.dirname(raised.value.filename) == str(folder.live)
