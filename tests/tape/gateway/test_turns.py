"""The real lengths of the gateway's waits, which the other tests' rig sets aside."""

from types import SimpleNamespace
from unittest import mock

import pytest

from carousel.config import RestConfig
from carousel.protocol.tape import MountRule
from carousel.tape import backend
from carousel.tape.gateway import turns

POLL_S, MOUNT_S = 60, 100


@pytest.mark.parametrize(("files", "polls"), [(0, 60), (1, 10)])
def test_a_visit_is_overdue_after_two_mounts_and_so_many_polls(monkeypatch, files, polls):
    clock = SimpleNamespace(monotonic=lambda: 0)
    monkeypatch.setattr(turns, "time", clock)
    config = RestConfig(url="dav://127.0.0.1", staged_bytes=10**9, drives=1, poll_s=POLL_S)
    timing = SimpleNamespace(mount_s=MOUNT_S, drive_bytes_per_s=1)
    queue = turns.Turns(config, timing, lambda _: None, lambda _: None)
    visit = queue.visit(1, "T0")
    queue.assign()
    visit.files, due_s = files, 2 * MOUNT_S + polls * POLL_S
    clock.monotonic = lambda: due_s - 1
    assert not queue.is_overdue(visit)
    clock.monotonic = lambda: due_s + 1
    assert queue.is_overdue(visit)


async def test_a_stop_gives_its_calls_three_seconds(monkeypatch):
    asked, seconds = [], iter(range(100))
    monkeypatch.setattr(backend, "time", SimpleNamespace(monotonic=lambda: next(seconds)))
    await backend.wait_until(lambda: asked.append(None))
    assert len(asked) == 3


@pytest.mark.parametrize(("label", "share_bytes"), [("T0", 0), ("unknown#1", 7 * 10**8)])
def test_only_a_tranche_keeps_its_share_and_its_patience_while_the_site_keeps_it_waiting(
    monkeypatch, label, share_bytes
):
    clock = SimpleNamespace(monotonic=lambda: 0)
    monkeypatch.setattr(turns, "time", clock)
    config = RestConfig(url="dav://127.0.0.1", staged_bytes=8 * 10**8, drives=1, poll_s=POLL_S)
    timing = SimpleNamespace(mount_s=MOUNT_S, drive_bytes_per_s=1, mount_rule=MountRule(1, 1, 0))
    queue = turns.Turns(config, timing, lambda _: None, lambda _: None)
    visit = queue.visit(1, label)
    queue.assign()
    visit.requested[mock.Mock(size=0)], visit.polled_s = None, 20 * POLL_S
    clock.monotonic = lambda: visit.polled_s
    queue.polled(visit)
    visit.files = 1
    assert queue.room(visit, config.staged_bytes)[1] == share_bytes
    assert queue.is_overdue(visit) == (not share_bytes)
