"""Weighs each turn of the core by its calls and by the memory that it takes."""

import sys
import tracemalloc
from contextlib import contextmanager
from typing import NamedTuple

from carousel.core.engine import Engine
from carousel.core.status import site_status

# All by which the leader's loop enters the core, but for `step`, which ends a turn.
ENTRIES = "receive_all", "job_done", "command", "submit", "submit_together", "withdraw", "redo"
MAX_IDLE_STEPS = 2_000  # in a row that change nothing, and ask for another at once


class Weight(NamedTuple):
    calls: int = 0
    bytes: int = 0


class Scale:
    """Keeps the most that any turn has taken. The rig's nodes, and threads' jobs, do not count."""

    def __init__(self):
        self.most, self._calls, self._bytes, self._idle_steps = Weight(), 0, 0, 0

    def watch_the_core(self, monkeypatch):
        for name in ENTRIES:
            monkeypatch.setattr(Engine, name, self._weighed(getattr(Engine, name)))
        step = self._weighed(Engine.step)
        monkeypatch.setattr(Engine, "step", lambda *at: self._stepped(at[1], step(*at)))
        monkeypatch.setattr("tests.support.scheduler.validate", lambda engine: None)

    def status(self, site, ids=(0,)):
        self.as_a_turn(site_status)(site.engine, ids)

    def as_a_turn(self, call):
        def weighed(*arguments):
            self._weighed(call)(*arguments)
            self._end_turn()

        return weighed

    def reset(self):
        self.most = Weight()

    def _weighed(self, call):
        def weighed(*arguments):
            with self._counting():
                return call(*arguments)

        return weighed

    @contextmanager
    def _counting(self):
        def count(frame, event, argument):
            self._calls += event[-4:] == "call"

        before = sys.getprofile()
        tracemalloc.start()
        sys.setprofile(count)
        try:
            yield
        finally:
            sys.setprofile(before)
            self._bytes = max(self._bytes, tracemalloc.get_traced_memory()[1])
            tracemalloc.stop()

    def _stepped(self, now, ready):
        self._end_turn()
        has_news = ready.records or ready.sends or ready.eager or ready.jobs or ready.replies
        self._idle_steps = 0 if has_news or ready.wake_at > now else self._idle_steps + 1
        assert self._idle_steps < MAX_IDLE_STEPS, "the leader spins"
        return ready

    def _end_turn(self):
        self.most = Weight(max(self.most.calls, self._calls), max(self.most.bytes, self._bytes))
        self._calls = self._bytes = 0
