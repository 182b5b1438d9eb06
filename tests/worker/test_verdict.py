"""The rule on statuses, apart from any process."""

import signal

import pytest

from carousel.worker.verdict import End, failures

SEGV, PIPE, KILL = -signal.SIGSEGV, -signal.SIGPIPE, -signal.SIGKILL


@pytest.mark.parametrize(
    ("end", "counts"),
    [
        (End("a", 1), False),
        (End("a", PIPE), False),
        (End("a", SEGV), True),
        (End("a", SEGV, "stage", lost_reader=True), True),
        *((End("a", 1, role), True) for role in ("stage", "job", "orphan")),
        (End("a", PIPE, "stage"), True),
        (End("a", PIPE, "stage", lost_reader=True), False),
        (End("a", 143, "job", "another"), False),
        (End("a", KILL, "child", "itself"), False),
        (End("a", KILL, "stage", "itself"), True),
        (End("grep", 1, "stage"), False),
        (End("grep", 2, "stage"), True),
    ],
)
def test_which_ends_count(end, counts):
    assert failures([end], {("grep", 1)}) == [end] * counts


def test_a_crash_comes_before_the_failures_that_it_causes():
    ends = [End("sh", 137, "stage"), End("a", KILL)]
    assert failures(ends, ()) == ends[::-1]
