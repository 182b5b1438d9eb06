"""An index of members, and tasks over members and folders, go on as format 4 has stored them."""

import shutil
from pathlib import Path

import pytest

from carousel.client import Client
from tests.formats.bundles import MEMBERS
from tests.support.clusters import Shell, move_to_free_ports


@pytest.mark.parametrize("restored", [False, True], ids=["the cluster", "its backup"])
def test_every_member_and_folder_is_read(tmp_path, restored):
    shutil.unpack_archive(Path(__file__).with_name("bundles-4.zip"), tmp_path)
    move_to_free_ports(carousel := Shell(tmp_path))
    if restored:
        carousel("restore", "catalog.tar", "--yes")

    def made(campaign):
        carousel("wait", campaign, "--timeout", "2m")
        carousel("outputs", campaign, "--fetch", campaign)
        return sorted(it.read_text() for it in (tmp_path / campaign).rglob("out"))

    with carousel.cluster(), Client(carousel.site) as client:
        if restored:
            carousel("accept", "--all", "--yes")
        carousel("limit", "--lift")
        assert made("folders") == ["0-00-1", "1-01-1"]
        carousel("redo", "ended", "--name", "again", "--revision", 1, "--yes")
        assert made("members") == made("ended") == ["0001", "02", "1011", "12"]
        listed = client.manifest("members")["inputs"].to_pylist()
        assert [name for names in listed for name in names] == list(MEMBERS)
        carousel("inventory", "index", "/raw/b1.tar")
        carousel("get", "/raw/*.tar/*", "--to", "got")
    assert {name: (tmp_path / f"got{name}").read_text() for name in MEMBERS} == MEMBERS
