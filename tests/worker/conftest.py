"""Fixtures for tests of the worker."""

import pytest

from carousel.worker import endings, processes
from tests.support.bench import Bench
from tests.support.pilot import flags, pilot, wrapper  # noqa: F401
from tests.support.sites import PATIENCE_S, until


@pytest.fixture
async def bench(tmp_path):
    made = Bench(tmp_path)
    yield made
    await until(lambda: not list(made.scratch.glob("*/[0-9]*")))
    with pytest.MonkeyPatch.context() as patch:  # a slow supervisor would be left to finish alone
        patch.setattr(processes, "CLOSE_S", PATIENCE_S)
        await made.runner.close()
    assert not list(made.scratch.iterdir())


@pytest.fixture
def no_notice(monkeypatch):
    monkeypatch.setattr(endings, "PREEMPTION_NOTICE_S", 0)
