"""Fixtures for every folder of tests."""

import os
import signal
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest
from aiohttp import web_app

from carousel.config import Site
from carousel.net import ports
from tests.support.disks import Disks
from tests.support.sites import make_site

# `make` puts etcd beside the environment's Python, which need not be on PATH.
os.environ["PATH"] += os.pathsep + str(Path(sys.executable).parent)
# Or each of the many processes that import NumPy starts a spinning thread for each core.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
# Under `&` or nohup these are ignored, and a shell that inherits that cannot trap them.
for _number in signal.SIGHUP, signal.SIGINT, signal.SIGQUIT:
    if signal.getsignal(_number) == signal.SIG_IGN:
        signal.signal(_number, signal.SIG_DFL)

SLOW = frozenset((Path(__file__).parent / "slow.txt").read_text().split())


def pytest_itemcollected(item: pytest.Item) -> None:
    if item.nodeid.partition("[")[0] in SLOW:
        item.add_marker(pytest.mark.slow)


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """Have every other process begin with trials, so that the run does not end on a long one.

    xdist gives each process an equal stretch of the list.
    """
    takers = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", "0")) // 2
    trials = [item for item in items if item.path.parent.name == "trials"] if takers else []
    stretch = len(items) / max(takers, 1)
    for item in trials:
        items.remove(item)
    for taker in range(takers):
        start = round(taker * stretch)
        items[start:start] = trials[taker::takers]


@pytest.fixture(autouse=True)
def no_hidden_failure(request, caplog) -> Iterator[None]:
    """A leader outlives a bug in its side work, which must still fail the test that met it."""
    yield
    if not request.node.get_closest_marker("unforeseen"):
        logged = caplog.get_records("call")
        assert not [
            x.exc_text for x in logged if x.name == "carousel.coordinator.troubles" and x.exc_info
        ]


@pytest.fixture(autouse=True, scope="module")
def no_server_kept() -> Iterator[None]:
    """aiohttp caches its last 1,024 handlers, which keep stopped servers and their pipes."""
    yield
    web_app._cached_build_middleware.cache_clear()


@pytest.fixture(autouse=True, scope="module")
def no_ports_kept() -> Iterator[None]:
    """Each cluster claims a block of ports for its process's life, and there are only 440."""
    yield
    ports._spare.clear()
    while ports._claims:
        ports._claims.pop().close()


@pytest.fixture
def site(tmp_path: Path) -> Site:
    return make_site(tmp_path / "cluster")


@pytest.fixture
def disks(monkeypatch) -> Iterator[Disks]:
    disks = Disks()
    monkeypatch.setattr("carousel.net.transfer_pool.NATIVE", False)  # whose fsyncs are not `os`'s
    for call in ("fsync", "fdatasync"):
        monkeypatch.setattr(os, call, disks.sync)
    yield disks
    for descriptor in disks.pinned.values():
        os.close(descriptor)
