"""The tracer's books stay right in orders of events that real processes show only by chance."""

import os
import signal
import subprocess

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


@pytest.mark.parametrize("late", ["in the group", "in another", "in a new one with its id"])
def test_a_kill_of_a_group_covers_a_child_that_was_born_meanwhile(watch, late):
    first = subprocess.Popen(["sleep", "600"], process_group=0)
    watch.born(first.pid)
    watch.sends(COMMAND, tracer.CALLS.kill, -first.pid, signal.SIGKILL)
    child = subprocess.Popen(["sleep", "600"], process_group=first.pid * (late != "in another"))
    if late == "in a new one with its id":
        watch.born(first.pid)
    with first, child:
        first.kill()
        child.kill()
        os.waitid(os.P_PID, child.pid, os.WEXITED | os.WNOWAIT)
        watch.ended(child.pid, -signal.SIGKILL)
    assert watch.killed == (None if late == "in the group" else (signal.SIGKILL, "sleep"))
