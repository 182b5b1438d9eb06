"""The locks on folders."""

import errno
import fcntl
import os

import pytest

from carousel.common import files
from carousel.errors import BadInput


def test_a_file_system_without_locks_is_named(tmp_path, monkeypatch):
    def refuse(*_):
        raise OSError(errno.ENOSYS, os.strerror(errno.ENOSYS))

    monkeypatch.setattr(fcntl, "flock", refuse)
    with pytest.raises(BadInput, match=f"{tmp_path} cannot be locked"), files.locked(tmp_path):
        pass


def test_an_absolute_path_goes_up_from_where_a_link_leads(tmp_path, monkeypatch):
    (tmp_path / "releases/v2").mkdir(parents=True)
    (tmp_path / "current").symlink_to("releases/v2")
    monkeypatch.chdir(tmp_path := tmp_path.resolve())
    assert files.absolute("current/../cuts.txt") == f"{tmp_path}/releases/cuts.txt"
    assert files.absolute("current/..") == f"{tmp_path}/releases"
    assert files.absolute("current/lib/") == f"{tmp_path}/current/lib"
