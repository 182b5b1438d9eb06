"""The rule on statuses, apart from any process."""

import signal

import pytest

from carousel.worker.verdict import End, failures, handled

SEGV, PIPE, KILL = -signal.SIGSEGV, -signal.SIGPIPE, -signal.SIGKILL


@pytest.mark.parametrize(
    ("end", "counts"),
    [
        (End("a", 1), False),
        (End("a", PIPE), True),
        (End("a", SEGV), True),
        (End("a", SEGV, is_caught=True), True),
        (End("java", SEGV, is_caught=True), False),
        (End("java", SEGV), True),
        (End("cat", SEGV, "stage"), True),
        *((End("a", 1, role), True) for role in ("stage", "job", "orphan")),
        (End("a", PIPE, "stage"), True),
        (End("cat", PIPE, "stage"), False),
        *((End(name, PIPE, "stage"), True) for name in ("awk", "tee")),
        (End("bash", 1, "stage", passed_on_from="grep"), True),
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


def test_handled_failures_are_counted_by_name_and_status_unless_they_are_excused():
    ends = {End("rm", 1): 2, End("grep", 1): 3, End("grep", 2): 1, End("sh", 1): 1}
    ends |= {End("sh", 1, passed_on_from=name): 5 for name in ("grep", "rm")}
    assert handled(ends, {("grep", 1)}) == {("rm", 1): 2, ("grep", 2): 1, ("sh", 1): 6}
