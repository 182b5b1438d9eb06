"""The rule on statuses, apart from any process."""

import math
import signal

import pytest

from carousel.worker.verdict import End, entries_for, failures

SEGV, PIPE, KILL = -signal.SIGSEGV, -signal.SIGPIPE, -signal.SIGKILL


@pytest.mark.parametrize(
    ("end", "counts"),
    [
        (End("a", 1), True),
        (End("a", PIPE), True),
        (End("a", SEGV), True),
        (End("a", SEGV, is_caught=True), True),
        (End("java", SEGV, is_caught=True), False),
        (End("java", SEGV), True),
        (End("cat", SEGV, "stage"), True),
        *((End("a", 1, role), True) for role in ("stage", "job", "orphan")),
        (End("a", PIPE, "stage"), True),
        (End("cat", PIPE, "stage"), False),
        *((End(name, PIPE, "stage"), True) for name in ("awk", "tee", "sed", "find")),
        (End("bash", 1, "stage", passed_on_from="grep"), True),
        (End("bash", 1, passed_on_from="grep"), False),
        (End("a", 143, "job", "another"), False),
        (End("a", KILL, "child", "itself"), True),
        (End("a", KILL, "stage", "itself"), True),
        (End("grep", 1, "stage"), False),
        (End("grep", 2, "stage"), True),
    ],
)
def test_which_ends_count(end, counts):
    assert failures([end], {end: 1}, {("grep", 1): math.inf}) == [end] * counts


def test_a_crash_comes_before_the_failures_that_it_causes():
    ends = [End("sh", 137, "stage"), End("a", KILL)]
    assert failures(ends, {}, {}) == ends[::-1]


def test_the_printed_entries_count_by_name_and_status_and_excuse_all():
    counts = {End("rm", 1): 2, End("grep", 1): 3, End("grep", 2): 1, End("sh", 1): 1}
    counts |= {End("sh", 1, passed_on_from=name): 5 for name in ("grep", "rm")}
    given = {("grep", 1): 3}
    added = entries_for(failures([], counts, given), counts, given)
    assert added == {("rm", 1): 2, ("grep", 2): 1, ("sh", 1): 1}
    assert not failures([], counts, given | added)
    for entry, most in (given | added).items():
        assert failures([], counts, given | added | {entry: most - 1})
