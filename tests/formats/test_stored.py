"""What a release has stored opens, whole, in this one."""

import shutil
from pathlib import Path

import pytest

from tests.formats.record import carry_on
from tests.support.clusters import Shell, move_to_free_ports


@pytest.mark.parametrize("archive", ["format-1", "format-2", "format-3", "format-4"])
def test_a_stored_cluster_carries_on(tmp_path, archive):
    shutil.unpack_archive(Path(__file__).with_name(f"{archive}.zip"), tmp_path)
    move_to_free_ports(carousel := Shell(tmp_path))
    carry_on(carousel)
