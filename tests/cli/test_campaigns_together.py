"""Several campaigns in one `submit`, on a live cluster."""

import pytest

from carousel.client import submission
from carousel.errors import BadInput
from tests.support.live_steps import MERGE, NAMES, RUNS, lines, merged, reco, start

ALL = {"datasets": "*"}


@pytest.fixture(scope="module")
def carousel(tmp_path_factory):
    yield from start(tmp_path_factory.mktemp("together"), RUNS)


def test_a_production_in_any_order_reads_each_file_once(carousel):
    raw = {"with_raw": True}
    files = [
        carousel.campaign("again", MERGE, {"outputs_of": "check", "shared": ["/a/a0"]} | raw),
        carousel.campaign("check", MERGE, {"outputs_of": "reco"} | raw),
        carousel.campaign("merge", MERGE, {"outputs_of": "reco", "files": "*.txt"}),
        carousel.campaign("pairs", MERGE, ALL | {"files_per_task": 2}),
        carousel.campaign("reco", reco("good"), ALL, intermediate=True),
    ]
    names = [file.removesuffix(".toml") for file in files]
    before = carousel.client.status().tape.read_files
    answers = carousel.json("submit", *files, "--reason", "pass 2")
    assert [(x["name"], x["changed"]) for x in answers] == [(name, True) for name in names]
    assert "no claims until again.shared has ended" in answers[0]["message"]
    assert [x["message"].count("claims") for x in answers] == [1, 0, 0, 0, 0]
    assert not any("read again" in x["message"] for x in answers)
    assert carousel("submit", *files, "--wait").count("was submitted before") == len(files)
    assert lines(merged(carousel, "merge")) == [f"{name} good" for name in NAMES]
    assert carousel.client.status().tape.read_files - before == len(NAMES)
    for name in names:
        said = [(x.what, x.reason) for x in carousel.client.decisions(name)]
        assert said == [(f"submit {name}", "pass 2")]


@pytest.mark.parametrize(
    ("first", "name", "second", "said"),
    [
        (ALL, "two", {"files": "/absent"}, "/absent"),
        (ALL, "two", {"outputs_of": "absent"}, "there is no campaign 'absent'"),
        (ALL, "one", ALL, "two of these campaigns need the name 'one'"),
        (ALL | {"open": True}, "two", {"outputs_of": "one", "with_raw": True}, "two: .* is open"),
        ({"outputs_of": "two"}, "two", {"outputs_of": "one", "with_raw": True}, "no campaign"),
    ],
)
def test_a_mistake_in_one_refuses_all(carousel, first, name, second, said):
    both = [("one", first), (name, second)]
    with pytest.raises(BadInput, match=said):
        carousel.client.submit_together({"name": n, "command": MERGE, "inputs": x} for n, x in both)
    assert {"one", "two"}.isdisjoint(row.name for row in carousel.client.campaigns())


def test_each_long_list_of_inputs_goes_to_its_own_campaign(carousel, monkeypatch):
    monkeypatch.setattr(submission, "MAX_ENCLOSED_BYTES", 0)
    both = [{"name": run, "command": MERGE, "inputs": {"datasets": run}} for run in RUNS]
    accepted = carousel.client.submit_together(both)
    assert {each.name: each.submitted.outcome.tasks for each in accepted} == RUNS
    carousel.client.wait(RUNS)
