"""A node's data and a bundle's secrets are known wherever they are."""

import pytest

from carousel import own_files
from carousel.common import files
from tests.support.sites import make_site


@pytest.mark.parametrize("marked", [".", "consensus"])
def test_a_data_folder_is_known_by_its_lock_and_its_marker(tmp_path, marked):
    with files.locked(data := tmp_path / "ssd/c1"):
        (data / "format.json").write_text('{"a user": "has written this"}')
        assert not own_files.include(data / "new/file")
        (data / "format.json").unlink()
        files.claim_folder(data / marked, "any", "c1")
    assert own_files.include(data) and own_files.include(data / "new/file")
    assert not own_files.include(tmp_path / "ssd/results/file")


def test_of_a_clusters_folder_only_what_it_keeps_there_is_its_own(tmp_path):
    folder = make_site(tmp_path / "cluster").folder
    assert own_files.include(folder / "secrets/new") and own_files.include(folder / "logs")
    assert not any(map(own_files.include, [folder / "results/logs", tmp_path / "secrets/new"]))
