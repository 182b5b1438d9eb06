"""Fixtures for every folder of tests."""

import os
import sys
from pathlib import Path

import pytest

from carousel.config import Site
from tests.support.sites import make_site

# `make` puts etcd beside the environment's Python, which need not be on PATH.
os.environ["PATH"] += os.pathsep + str(Path(sys.executable).parent)
# Or each of the many processes that import NumPy starts a spinning thread for each core.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")


@pytest.fixture
def site(tmp_path: Path) -> Site:
    return make_site(tmp_path / "cluster")
