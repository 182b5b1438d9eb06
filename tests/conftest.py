"""Fixtures for every folder of tests."""

import os
import sys
from pathlib import Path

import pytest

from carousel.config import Site
from tests.support.sites import make_site

# `make` puts etcd beside the environment's Python, which need not be on PATH.
os.environ["PATH"] += os.pathsep + str(Path(sys.executable).parent)


@pytest.fixture
def site(tmp_path: Path) -> Site:
    return make_site(tmp_path / "cluster")
