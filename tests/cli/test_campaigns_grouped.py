"""A command that would read only the first of a task's grouped files is refused."""

import pytest

from tests.support.live_steps import RUNS, parent, start, step

FIRST, ALL, MEANT = (["cat", f"{{{key}}}", ">", "x"] for key in ("input", "inputs", "input0"))
ADVICE = "Write {inputs} for them all"


@pytest.fixture(scope="module")
def carousel(tmp_path_factory):
    yield from start(tmp_path_factory.mktemp("grouped"), RUNS)


@pytest.mark.parametrize("rule", ["files_per_task", "bytes_per_task"])
def test_a_campaign_on_tape_must_name_all_its_inputs_or_mean_the_first(carousel, rule):
    inputs = {"files": ["*"], rule: 100}
    assert ADVICE in carousel("submit", carousel.campaign(rule, FIRST, inputs), status=2)
    by_variable = carousel.campaign(rule, ["sh", "-c", 'cat "$CAROUSEL_INPUT"', ">", "x"], inputs)
    assert ADVICE in carousel("submit", by_variable, status=2)
    carousel("submit", carousel.campaign(rule, ALL, inputs | {"open": True}))
    assert ADVICE in carousel("amend", rule, "--", *FIRST, status=2)
    carousel("amend", rule, "--", *MEANT)


def test_so_must_a_step(carousel):
    parent(carousel, "reco")
    for rule in ({"group_by": "all"}, {"files_per_task": 2}):
        assert ADVICE in step(carousel, "sum", "reco", FIRST, status=2, **rule)
    step(carousel, "sum", "reco", MEANT, group_by="all")
    step(carousel, "each", "reco", FIRST, files_per_task=1)
    carousel("wait", "sum")
    assert ADVICE in carousel(
        "redo", "sum", "--name", "again", "--revision", 1, "--yes", "--", *FIRST, status=2
    )
