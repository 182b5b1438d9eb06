"""A live cluster with outputs to deliver or fetch."""

from pathlib import Path

import pytest

from carousel.client import Client
from tests.support import exports
from tests.support.clusters import Shell, write_files

FILES = 6
RAW = {"datasets": ["raw"]}


@pytest.fixture(scope="module")
def carousel(tmp_path_factory):
    shell = Shell(folder := tmp_path_factory.mktemp("destinations"))
    write_files(folder / "raw", FILES, 1_000)
    shell.init("--time-scale", 5_000, "--coordinators", 1)
    with shell.cluster() as shell.local, Client(shell.site) as shell.client:
        shell.client.add_inventory(folder / shell.json("library", "ingest", "raw")["inventory"])
        yield shell


def tree(root: Path) -> dict[str, str]:
    return {path: data.decode() for path, data in exports.tree(root).items()}
