"""A live cluster whose nodes come and go."""

import pytest

from carousel.consensus.binary import find_etcd
from tests.support.clusters import GZIP, Shell, write_files

needs_etcd = pytest.mark.skipif(not find_etcd(), reason="needs etcd")


def archive(folder, *options):
    carousel = Shell(folder)
    write_files(folder / "raw", 20, 10_000)
    carousel.init("--time-scale", 2_000, *options)
    carousel("library", "ingest", "raw")
    return carousel


def run_campaign(carousel, *options):
    carousel("inventory", "add", "cluster/raw.csv", *options)
    carousel("submit", carousel.campaign("all", GZIP, {"datasets": ["raw"]}), "--wait", *options)
