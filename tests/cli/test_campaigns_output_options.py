"""Options of `outputs` that would undo one another are refused before anything is asked."""

import pytest

from tests.support.clusters import Shell


@pytest.mark.parametrize(
    ("words", "cause"),
    [
        ("--fetch saved --delete --superseded --yes", "--fetch copies the valid outputs"),
        ("--manifest a.csv --remainder ./a.csv", "name the same file"),
    ],
)
def test_options_that_undo_one_another(tmp_path, words, cause):
    assert cause in Shell(tmp_path)("outputs", "reco", *words.split(), status=2)
    assert not list(tmp_path.iterdir())
