"""A single coordinator that is started on an old copy of its folder."""

import shutil

import pytest

from carousel.client import Client
from carousel.errors import Unavailable
from tests.support.clusters import GZIP, Shell, write_files
from tests.support.sites import eventually


def refusal(carousel: Shell) -> str:
    with Client(carousel.site, patience_s=0) as client:
        try:
            client.status()
        except Unavailable as error:
            return str(error)
    return ""


@pytest.mark.parametrize("witnesses_come_late", [False, True])
def test_it_serves_nothing_until_its_owner_restores_it(tmp_path, witnesses_come_late):
    carousel = Shell(tmp_path)
    write_files(tmp_path / "raw", 4, 100)
    carousel.init("--coordinators", 1, "--storage", 2)
    carousel("library", "ingest", "raw")
    data = carousel.site.data("c1")
    with carousel.cluster() as local:
        carousel("inventory", "add", "cluster/raw.csv")
        local.stop("c1")
        shutil.copytree(data, tmp_path / "old")
        local.start("c1")
        local.wait_ready()
        carousel("submit", carousel.campaign("all", GZIP, {"datasets": ["raw"]}), "--wait")
        local.stop("c1", *["s1", "s2"] * witnesses_come_late)
        shutil.rmtree(data)
        shutil.copytree(tmp_path / "old", data)
        local.start("c1")
        if witnesses_come_late:
            eventually(lambda: "2 of the witnesses" in refusal(carousel))
            local.start()
        eventually(lambda: "its current data folder" in refusal(carousel))
        local.stop("c1")
        carousel("backup", "old.tar", "--from-disk", "c1")
        carousel("restore", "old.tar", "--name", "c1", "--yes")
        local.start("c1")
        local.wait_ready()
        carousel("accept", "--all", "--yes")
        carousel("submit", "all.toml", "--wait")
