"""A word that no option takes is refused, and never becomes a command."""

import pytest

from tests.support.live_redos import EVERYTHING, release, start


@pytest.fixture(scope="module")
def carousel(tmp_path_factory):
    for shell in start(tmp_path_factory.mktemp("stray")):
        shell("submit", shell.campaign("reco", release("good"), EVERYTHING), "--wait")
        yield shell


@pytest.mark.parametrize(
    ("line", "stray"),
    [
        ("amend reco --intermediate false", "false"),
        ("amend reco --keep-logs true", "true"),
        ("amend reco --env A=1 B=2", "B=2"),
        ("amend reco --keep-logs true -- echo new", "true"),
        ("redo reco --name fix --yes --task 1 2 3", "2 3"),
        ("notify add shift alarms", "alarms"),
    ],
)
def test_a_stray_word_is_refused_and_changes_nothing(carousel, line, stray):
    before = carousel.json("decisions")
    assert f"no option takes `{stray}`" in carousel.json(*line.split(), status=2)["message"]
    assert carousel.json("decisions") == before


def test_an_amendment_tells_its_command_and_that_redos_keep_theirs(carousel):
    carousel("limit", "--drives", 0)
    carousel("redo", "reco", "--name", "slow", "--task", 0, "--yes")
    for setting in (("--memory", "10MB"), ("--env", "A=1")):
        said = carousel("amend", "reco", *setting, "--", "echo", "--", setting[1])
        assert f"its command is `echo -- {setting[1]}`" in said
        assert "steered by their own names: slow" in said
