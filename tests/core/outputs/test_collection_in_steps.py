"""`collect`, in steps whose tasks a redo dissolves."""

import pytest

from tests.support.live_step_redos import removed
from tests.support.live_steps import MERGE, parent, reco, start, step
from tests.support.sites import eventually

PATH = "merge/{task}-{output_id}/{file}"


@pytest.fixture
def delivered(tmp_path):
    """`merge` has delivered and dropped one output, made of two intermediates that are gone."""
    for carousel in start(tmp_path, {"a": 2}):
        place = {"url": str(tmp_path / "to"), "drop": True, "path": PATH}
        carousel("limit", "--drives", 0)
        parent(carousel, "reco", intermediate=True, discard_unread=True, retries=0)
        step(
            carousel, "merge", "reco", keys={"destination": place}, files="*.txt", files_per_task=2
        )
        carousel("limit", "--lift")
        carousel("wait", "merge")
        removed(carousel, "reco", 2)
        yield carousel


def writes(word, *names):
    return ["sh", "-c", "; ".join(f'echo {word} > "$0"/{name}' for name in names), "{output}"]


def there(carousel):
    """What `collect` leaves."""
    carousel("collect", "merge", "--yes")
    carousel.client.wait(["merge"])
    return sorted(path.read_text() for path in carousel.folder.glob("to/merge/*/merged"))


WHOLE, PARTS = "a0 good\na1 good\n", ["a0 good\n", "a1 good\n"]


def redo_without_an_input(carousel):
    carousel("limit", "--drives", 0)
    carousel("redo", "merge", "--name", "again", "--task", 0, "--yes")
    carousel("abandon", "again", 1, "--yes")
    carousel("limit", "--lift")
    return carousel("wait", "merge", status=7)


def test_a_part_replaces_a_whole_only_once_the_rest_has_come(delivered):
    redo_without_an_input(delivered)
    assert "1 stay until their successors" in delivered("collect", "merge", "--dry-run")
    assert there(delivered) == [PARTS[0], WHOLE]
    delivered("retry", "again", 1)
    delivered("wait", "merge")
    assert there(delivered) == PARTS


def test_a_whole_stays_if_an_input_of_it_is_retired(delivered):
    delivered("limit", "--drives", 0)
    delivered("redo", "merge", "--name", "again", "--task", 0, "--yes")
    delivered("inventory", "retire", "/a/a1", "--yes")
    delivered("limit", "--lift")
    delivered("wait", "merge", status=7)
    assert there(delivered) == [PARTS[0], WHOLE]


def test_a_whole_stays_if_the_step_before_is_cancelled_half_way(tmp_path):
    for carousel in start(tmp_path, {"a": 2}):
        place = {"url": str(tmp_path / "to"), "drop": True, "path": PATH}
        parent(carousel, "reco")
        script = 'if grep -q "a1 new" "$1"; then exit 1; fi; cp "$1" "$2/line"'
        copy = ["sh", "-c", script, "sh", "{input}", "{output}"]
        step(carousel, "skim", "reco", copy, keys={"retries": 0}, files="*.txt")
        step(carousel, "merge", "skim", keys={"destination": place}, files_per_task=2)
        carousel("wait", "merge")
        (whole,) = there(carousel)
        carousel("redo", "reco", "--name", "fix", "--revision", 1, "--yes", "--", *reco("new"))
        carousel("wait", "skim", status=3)
        carousel("cancel", "skim", "--yes")
        carousel("wait", "merge", status=7)
        assert sorted(there(carousel)) == sorted(["a0 new\n", whole])


def test_a_sound_output_stays_if_its_inputs_are_made_again_with_no_file_for_it(delivered):
    delivered("amend", "reco", "--", *writes("other", "line.gz"))
    delivered("redo", "merge", "--name", "again", "--task", 0, "--yes")
    delivered("wait", "merge", status=7)
    assert there(delivered) == [WHOLE]


def test_a_whole_stays_until_all_its_heirs_have_committed(delivered):
    script = 'echo 1 > "$2/one.txt"; echo 2 > "$2/two.txt"; cp "$1" "$2/z.txt"'
    delivered("amend", "reco", "--", "sh", "-c", script, "sh", "{input}", "{output}")
    picky = ["sh", "-c", '! grep -q a1 "$@" && cat "$@"', "sh", *MERGE[1:]]
    delivered("amend", "merge", "--retries", 0, "--", *picky)
    delivered("redo", "merge", "--name", "again", "--task", 0, "--yes")
    delivered("wait", "merge", status=3)
    eventually(lambda: not delivered.client.campaign("merge").undelivered)
    assert WHOLE in there(delivered)
    delivered("amend", "merge", "--", *MERGE)
    delivered("retry", "merge")
    delivered("wait", "merge")
    assert there(delivered) == ["1\n2\n", "1\n2\n", "a0", "a1"]


def test_a_whole_stays_while_the_file_of_one_of_its_heirs_is_gone(delivered):
    redo_without_an_input(delivered)
    delivered("retry", "again", 1)
    delivered("wait", "merge")
    (part,) = (
        it for it in delivered.folder.glob("to/merge/*/merged") if it.read_text() == PARTS[1]
    )
    part.unlink()
    assert "1 do NOT leave" in delivered("collect", "merge", "--yes", status=1)
    assert len(list(delivered.folder.glob("to/merge/*/merged"))) == 2
    part.write_text(PARTS[1])
    assert there(delivered) == PARTS
