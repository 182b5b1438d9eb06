"""The tracer's books stay right in orders of events that real processes show only by chance."""

import os
import signal

import pytest

from carousel.worker import tracer

COMMAND = os.getpid()


def stop(event):
    return event << 8 | signal.SIGTRAP


@pytest.fixture
def watch(monkeypatch):
    """Each request fails, as it does for a process that has just been killed."""
    monkeypatch.setattr(tracer._libc, "ptrace", lambda *_: -1)
    return tracer.Tracer(COMMAND)


def test_a_parent_that_is_killed_as_it_forks_reports_no_child(watch):
    watch.stopped(COMMAND, stop(tracer.EVENT_FORK))
    assert watch._live == {COMMAND}


def test_a_thread_that_execs_gives_up_its_id_and_is_stepped_no_more(watch, monkeypatch):
    thread = os.getppid()

    def ptrace(request, _thread, _address, data):
        if request == tracer.PTRACE_GETEVENTMSG:
            data._obj.value = thread

    monkeypatch.setattr(tracer._libc, "ptrace", ptrace)
    watch.stopped(thread, stop(tracer.EVENT_STOP))
    watch._stepped = {COMMAND, thread}
    watch.stopped(COMMAND, stop(tracer.EVENT_EXEC))
    assert (watch._live, watch._stepped, watch._early) == ({COMMAND}, set(), set())
