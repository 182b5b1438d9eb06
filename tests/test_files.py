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
