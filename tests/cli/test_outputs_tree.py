"""A fetched output has the empty folders and the executables that its task left."""

import os

import pytest

from tests.support.live_steps import parent, start

MAKE = 'cd "$0"; mkdir -p repo/refs; echo a > repo/HEAD; echo b > run; chmod +x run'


@pytest.fixture
def carousel(tmp_path):
    yield from start(tmp_path, {"a": 1})


def test_an_output_keeps_its_empty_folders_and_executables(carousel):
    parent(carousel, "build", ["sh", "-c", MAKE, "{output}"])
    carousel("wait", "build")
    for _ in range(2):
        carousel("outputs", "build", "--fetch", "got")
    (got,) = (carousel.folder / "got").iterdir()
    assert (got / "repo/refs").is_dir()
    assert os.access(got / "run", os.X_OK) and not os.access(got / "repo/HEAD", os.X_OK)
    carousel("outputs", "build", "--manifest", "outputs.csv")
