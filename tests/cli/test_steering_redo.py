"""A bad release, its redo, and deleting outputs: on a live cluster, as an owner does it."""

import polars as pl
import pytest

from carousel.errors import BadInput
from carousel.protocol.commands import DeleteOutputs
from tests.support.live_redos import EVERYTHING, FILES, release, start
from tests.support.sites import eventually


@pytest.fixture(scope="module")
def carousel(tmp_path_factory):
    yield from start(tmp_path_factory.mktemp("redo"))


@pytest.fixture
def short_of_room(tmp_path):
    yield from start(tmp_path, "--storage", 2, "--output-size", "1MB")


def words(carousel, name):
    carousel("outputs", name, "--fetch", name, "--overwrite")
    return sorted(path.read_text().strip() for path in carousel.folder.glob(f"{name}/*/word"))


def submit_with_three_running(carousel, name, gate):
    carousel("submit", carousel.campaign(name, release("bad", gate, "*f00[012]*"), EVERYTHING))
    eventually(lambda: (now := carousel.client.campaign(name)).committed == 6 and now.running == 3)


@pytest.mark.parametrize("amended", [True, False])
def test_no_output_of_a_redone_revision_stands_however_late(carousel, tmp_path, amended):
    name, gate = f"late-{amended}", tmp_path / "gate"
    submit_with_three_running(carousel, name, gate)
    redo = ("redo", name, "--revision", 1, "--name", f"{name}-fix", "--yes", "--", *release("good"))
    if amended:
        carousel("amend", name, "--", *release("good"))
        carousel("retry", name)
    carousel(*redo)
    gate.touch()
    carousel("wait", name, f"{name}-fix")
    assert words(carousel, name) == ["good"] * FILES
    assert not carousel.json(*redo)["changed"]
    assert set(carousel.client.manifest(name)["revision"].to_pylist()) == {2}
    assert set(carousel.client.manifest(f"{name}-fix")["revision"].to_pylist()) == {2}


def test_a_revision_with_no_output_yet_is_withdrawn_all_the_same(carousel, tmp_path):
    carousel("submit", carousel.campaign("early", release("bad", tmp_path / "gate"), EVERYTHING))
    eventually(lambda: carousel.client.campaign("early").running)
    carousel("amend", "early", "--", *release("good"))
    assert "no output" in carousel("redo", "early", "--revision", 1, "--name", "unused", "--yes")
    (tmp_path / "gate").touch()
    carousel("wait", "early")
    assert words(carousel, "early") == ["good"] * FILES
    assert "no revision 7" in carousel("redo", "early", "--revision", 7, "--name", "x", status=2)


def test_a_campaign_and_its_redos_have_one_account(carousel, tmp_path):
    client = carousel.client
    carousel("submit", carousel.campaign("one", release("bad"), EVERYTHING), "--wait")
    redo = ("redo", "one", "--revision", 1, "--yes", "--name")
    carousel(*redo, "fix", "--", *release("better", tmp_path / "never", "*f00[01]*"))
    eventually(lambda: client.campaign("fix").committed == 7)
    now = client.campaign("one")
    assert (now.state, now.committed, now.open, now.superseded) == ("running", 7, 2, 0)
    assert now.output_bytes == 7 * len("better\n") and "redo fix" in now.why.message
    carousel("wait", "one", "--timeout", "0.3s", status=6)

    carousel("cancel", "fix", "--yes")
    assert "carousel redo one --name NEW --revision 1" in carousel("wait", "one", status=7)
    said = carousel("outputs", "one", "--remainder", "left.csv")
    assert "9 declared = 7 committed + 2 superseded" in said
    assert pl.read_csv(carousel.folder / "left.csv")["task"].to_list() == [0, 1]
    assert "was cancelled" in carousel(*redo, "fix", status=2)

    assert carousel.json(*redo, "again", "--", *release("good"))["tasks"] == 2
    carousel("redo", "one", "--task", 8, "--name", "last", "--yes", "--", *release("best"))
    carousel("wait", "one")
    assert words(carousel, "one") == ["best", *["better"] * 6, "good", "good"]
    rows = client.manifest("one")
    assert rows["made_by"].to_pylist() == ["again"] * 2 + ["fix"] * 6 + ["last"]
    assert rows["revision"].to_pylist() == [3] * 2 + [2] * 6 + [4]
    assert "redone by last: committed" in carousel("story", "one", 8)
    books, now = client.books("one"), client.campaign("one")
    assert (books.declared, books.committed, books.superseded, books.redone) == (9, 9, 0, 9)
    assert now.committed_input_bytes == now.input_bytes
    assert "other content" in carousel(*redo[:3], 2, "--yes", "--name", "again", status=2)


def test_superseded_outputs_can_be_deleted_alone(carousel):
    carousel("submit", carousel.campaign("old", release("bad"), EVERYTHING), "--wait")
    carousel("redo", "old", "--task", 0, "--task", 1, "--name", "new", "-y", "--", *release("good"))
    carousel("wait", "old")
    deleted = carousel.client.delete_outputs("old", superseded=True)
    assert (deleted.tasks, deleted.freed_bytes) == (2, 2 * len("bad\n"))
    assert words(carousel, "old") == ["bad"] * 7 + ["good"] * 2
    assert carousel.client.delete_outputs("old").tasks == FILES
    assert set(carousel.client.manifest("new")["output"].to_pylist()) == {"deleted"}


def test_a_delete_spares_what_commits_after_its_owner_was_asked(carousel, tmp_path):
    client = carousel.client
    submit_with_three_running(carousel, "asked", tmp_path / "gate")
    through = client.delete_outputs("asked", dry_run=True).through
    (tmp_path / "gate").touch()
    client.wait("asked")
    assert [client.delete_outputs("asked", through=through).tasks for _ in range(2)] == [6, 0]
    assert client.manifest("asked")["output"].to_pylist() == ["present"] * 3 + ["deleted"] * 6
    with pytest.raises(BadInput, match="through"):
        client.command(DeleteOutputs(campaign="asked"))


def test_a_fetch_that_fails_deletes_nothing(carousel):
    carousel("submit", carousel.campaign("kept", release("good"), EVERYTHING), "--wait")
    (carousel.folder / "kept/0").mkdir(parents=True)
    (carousel.folder / "kept/0/word").write_text("my notes")
    said = carousel("outputs", "kept", "--fetch", "kept", "--delete", "--yes", status=1)
    assert "Nothing was deleted" in said
    assert words(carousel, "kept") == ["good"] * FILES


def test_deleting_outputs_ends_the_stall_of_a_full_output_area(short_of_room):
    carousel, client = short_of_room, short_of_room.client
    bulky = ["head", "-c", "109000", "/dev/zero", ">", "zeros"]
    carousel("submit", carousel.campaign("bulky", bulky, EVERYTHING), "--wait")
    carousel("submit", carousel.campaign("next", bulky, {"files": ["/raw/f00[012]*"]}))
    eventually(lambda: client.campaign("next").why.limit == "outputs")
    assert "carousel outputs bulky --fetch DIR --delete" in carousel("why", "next")
    assert "--yes" in carousel("outputs", "bulky", "--delete", status=2)
    assert client.campaign("next").committed == 0
    done = carousel.json("outputs", "bulky", "--fetch", "bulky", "--delete", "--yes")
    assert done["fetched"]["files"] == done["deleted"]["tasks"] == FILES
    carousel("wait", "next", "bulky")
    assert "9 outputs deleted by the owner" in carousel("status", "bulky")
    assert client.books("bulky").deleted == FILES
    assert client.audit().problems == []
