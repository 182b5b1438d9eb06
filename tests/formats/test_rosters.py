"""Clusters that 0.3.0 restored and gave other witnesses open whole, and so do their backups."""

import shutil
from pathlib import Path

import pytest

from tests.formats.rosters import FILES, MOST_BYTES, finish, name_witnesses
from tests.support.clusters import Shell, move_to_free_ports, write_files
from tests.support.logs import needs_etcd


@pytest.mark.parametrize("coordinators", [1, pytest.param(3, marks=needs_etcd)])
def test_it_goes_on_changes_its_witnesses_back_and_is_restored(tmp_path, monkeypatch, coordinators):
    shutil.unpack_archive(Path(__file__).with_name(f"rosters-0.3-{coordinators}.zip"), tmp_path)
    monkeypatch.setenv("MENDED", "yes")
    carousel, raw = Shell(tmp_path), write_files(tmp_path / "raw", FILES, MOST_BYTES)
    move_to_free_ports(carousel)
    finish(carousel, ["first", "second", "waiting"], raw)
    name_witnesses(carousel, "s1", "s2")
    carousel("restore", "late.tar", "--yes")
    finish(carousel, ["first", "second", "waiting"], raw, restored=True)
    name_witnesses(carousel, "s2", "s3", "s4")
    finish(carousel, ["first", "second", "waiting"], raw)
    carousel("restore", "early.tar", "--yes")
    finish(carousel, ["first"], raw, restored=True)
