"""The judge takes notices in the order in which their commands were started."""

import subprocess
import sys

import pytest

from checker import lineage
from checker.history import History
from checker.record import read


@pytest.mark.parametrize(
    ("is_marked", "age_s", "silent_repeats"), [(True, 7, 0), (True, 1, 1), (False, 7, 1)]
)
def test_only_the_first_try_may_lack_the_mark(is_marked, age_s, silent_repeats):
    rows = [
        {"kind": "notice", "at": at, "age_s": its_s, "notice": {"id": "1", "maybe_repeat": mark}}
        for at, its_s, mark in ((5, 1, is_marked), (8, age_s, False))
    ]
    assert len(list(lineage.notifies(History(rows)))) == silent_repeats


def test_a_command_that_is_held_back_knows_when_it_was_started(tmp_path):
    script = 'sleep 0.3; exec "$0" -m checker.hook "$1"'
    subprocess.run(["sh", "-c", script, sys.executable, tmp_path], input=b"{}", check=True)
    assert 0.3 < read(tmp_path)[0]["age_s"] < 60
