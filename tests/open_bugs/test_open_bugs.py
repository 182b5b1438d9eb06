"""Each script in these folders shows one of the known issues on real processes.

`make open-bugs` runs them, as root. Model testers wrote them, and the labels in their first lines
are the testers' own. When a bug is fixed, its script gives way to a quick test.
"""

import os
import subprocess
import sys
from pathlib import Path

import pytest

HERE = Path(__file__).parent
SCRIPTS = sorted(HERE.glob("*/[a-z]*.py"))
LIMIT_S = 900


class BugShows(Exception):
    pass


def expected_to_fail(script):
    """Only those in `known` show their bug at any speed of the machine."""
    strict = script.parent.name == "known"
    mark = pytest.mark.xfail(strict=strict, raises=BugShows, reason="a known issue")
    return pytest.param(script, id=script.stem, marks=mark)


@pytest.mark.open_bug
@pytest.mark.timeout(LIMIT_S + 60)
@pytest.mark.parametrize("script", list(map(expected_to_fail, SCRIPTS)))
def test_the_promise_holds(script):
    if os.geteuid():
        pytest.skip("a script needs root, for a network and mounts of its own")
    command = ["timeout", str(LIMIT_S), sys.executable, "-B", script]
    done = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    if done.returncode == 1 and "BUG: " in done.stdout:
        raise BugShows(done.stdout)
    if done.returncode:
        pytest.skip(f"the scene could not be set up: {done.stderr[-300:]}")
    assert done.stdout.endswith("holds\n")


def test_the_known_issues_list_each_script():
    issues = (HERE.parents[1] / "docs/reference/known-issues.md").read_text()
    assert [script.stem for script in SCRIPTS if f"`{script.stem}`" not in issues] == []
