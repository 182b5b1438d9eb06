"""What redos leave at a destination, in a fetched folder and in the output area."""

from tests.support.live_step_redos import refused, removed
from tests.support.live_steps import parent, start, step, writing
from tests.support.sites import eventually


def test_a_fetch_by_a_redos_name_finds_the_files_that_it_superseded(tmp_path):
    for carousel in start(tmp_path, {"a": 1}):
        parent(carousel, "reco", writing("bad", "one", "two"))
        carousel("wait", "reco")
        carousel("outputs", "reco", "--fetch", "here")
        carousel(
            "redo", "reco", "--revision", 1, "--name", "fix", "--yes", "--", *writing("ok", "new")
        )
        carousel("wait", "reco")
        assert "SUPERSEDED" in carousel("outputs", "fix", "--fetch", "here", status=1)
        carousel("outputs", "fix", "--fetch", "here", "--overwrite")
        assert [path.read_text() for path in tmp_path.glob("here/*/*")] == ["a0 ok\n"]


def test_a_redo_whose_destination_is_away_leaves_room_for_others(tmp_path):
    def noise(name):
        return ["sh", "-c", f'head -c 50000 /dev/urandom > "$CAROUSEL_OUTPUT/{name}"']

    def waits_for_its_part(why):
        return why.limit == "outputs" and "their part" in why.message

    for carousel in start(tmp_path, {"a": 70}, "--slots", 2, "--output-size", "2MB"):
        place = {"url": str(tmp_path / "to"), "path": "{file}", "drop": True}
        parent(carousel, "reco", noise("run$CAROUSEL_TASK"), destination=place)
        carousel("wait", "reco")
        (tmp_path / "to").rename(tmp_path / "away")
        redo = ("redo", "reco", "--revision", 1, "--name", "fix", "--yes")
        carousel(*redo, "--", *noise("result"))
        eventually(lambda it=carousel: it.client.campaign("fix").committed >= 20, 120)
        eventually(lambda it=carousel: waits_for_its_part(it.client.campaign("fix").why))
        carousel("submit", carousel.campaign("other", writing("hi", "x"), {"files": "/a/a1*"}))
        carousel("wait", "other", "--timeout", "60s")
        assert carousel.client.campaign("fix").committed < 51, "the nodes are full at 52"


def test_a_suppliers_redo_is_refused_if_its_steps_inputs_could_not_be_made_again(tmp_path):
    for carousel in start(tmp_path, {"a": 3}):
        script = 'cp "$1" "$2/image"; grep -q a1 "$1" || cp "$1" "$2/spectrum"'
        carousel("limit", "--drives", 0)
        command = ["sh", "-c", script, "sh", "{input}", "{output}"]
        parent(carousel, "reco", command, intermediate=True)
        step(carousel, "fit", "reco", files="spectrum", shared=["/a/a2"])
        step(carousel, "stack", "reco", files="image", files_per_task=3)
        carousel("limit", "--lift")
        carousel("wait", "fit", "stack")
        removed(carousel, "reco", 3)
        carousel("inventory", "retire", "/a/a1", "--yes")
        said = refused(carousel, "fit.shared", "--name", "again", "--task", 0)
        assert "1 output of stack" in said and "/a/a1 has been retired" in said
