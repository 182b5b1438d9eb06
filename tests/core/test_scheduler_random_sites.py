"""Sites of bench/sites.py that each need one rule of the scheduler, held against their bound."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

COMPARE = Path(__file__).parents[2] / "bench" / "compare.py"


@pytest.mark.timeout(900)
@pytest.mark.parametrize(
    ("seed", "most"),
    [
        pytest.param(1167, 1.06, id="tasks that free stakes go first"),
        pytest.param(2032, 1.08, id="unless they turn out to add stakes"),
        pytest.param(1067, 1.04, id="one debt calls for no chain of errands"),
        pytest.param(1044, 1.10, id="long tasks leave the common room to short ones"),
        pytest.param(1111, 1.45, id="a full pool runs its long tasks first"),
    ],
)
def test_a_site_ends_near_its_bound(tmp_path, seed, most):
    figures = tmp_path / "figures.json"
    options = ["--work", tmp_path, "--cache", tmp_path, "--json", figures, "--limit=900"]
    subprocess.run([sys.executable, COMPARE, str(seed), *options], check=True)
    (result,) = json.loads(figures.read_text())
    assert not result["problem"]
    assert result["days"] < most * result["bound_days"]
