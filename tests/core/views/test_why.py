"""What `why` names is held against what helps, in forks of a simulation."""

import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.expected_failures import known

BENCH = Path(__file__).parents[3] / "bench/why.py"


@pytest.mark.timeout(900)
@pytest.mark.parametrize(
    "sites",
    [
        ("4104",) * 2,
        ("4105",) * 2,
        pytest.param(("5204",) * 2, marks=known("journal/bugs/r19-why-misses.md")),
    ],
    ids="-".join,
)
def test_why_names_each_remedy_that_helps_much_and_no_useless_one(tmp_path, sites):
    command = [sys.executable, BENCH, "--sites", *sites, "--work", tmp_path]
    said = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    assert said.endswith(" 0 miss, and 0 are idle\n")
