"""The files of a dissolved task that has no heir leave the destination in a parcel of their own."""

from tests.support.live_steps import parent, start, step, writing
from tests.support.sites import eventually


def test_a_removal_outlasts_an_outage_and_its_leader(tmp_path):
    out, away = tmp_path / "out", tmp_path / "away"
    for carousel in start(tmp_path, {"a": 2}):
        place = {"url": str(out), "drop": True, "replace_superseded": True}
        parent(carousel, "reco", writing("old", "a.root"))
        step(carousel, "picks", "reco", files="*.root", keys={"destination": place})
        carousel("wait", "picks")
        out.rename(away)
        carousel(
            "redo", "reco", "--task", 0, "--name", "gz", "--yes", "--", *writing("new", "a.gz")
        )
        eventually(lambda it=carousel: it.client.campaign("picks").why.limit == "delivery")
        assert carousel.client.campaign("picks").state == "delivering"
        carousel.local.stop("c1")
        away.rename(out)
        carousel.local.start("c1")
        carousel.local.wait_ready()
        carousel("wait", "picks")
        assert [path.read_text() for path in out.glob("picks/*/merged")] == ["a1 old\n"]


def test_it_spares_a_file_that_a_standing_output_shares(tmp_path):
    for carousel in start(tmp_path, {"a": 2}):
        place = {"url": str(tmp_path / "out"), "path": "{file}", "replace_superseded": True}
        script = 'echo same > "$2/common"; cp "$1" "$2/$(cut -c1-2 "$1")"'
        parent(carousel, "reco", writing("old", "a.root"))
        command = ["sh", "-c", script, "sh", "{input}", "{output}"]
        step(carousel, "picks", "reco", command, files="*.root", keys={"destination": place})
        carousel("wait", "picks")
        carousel(
            "redo", "reco", "--task", 0, "--name", "gz", "--yes", "--", *writing("new", "a.gz")
        )
        carousel("wait", "picks")
        assert sorted(path.name for path in tmp_path.glob("out/[a-z]*")) == ["a1", "common"]


def test_it_frees_the_path_of_a_later_piece(tmp_path):
    gate, out = tmp_path / "gate", tmp_path / "out"
    script = f'case "$1" in *g.img) until [ -e {gate} ]; do sleep 0.1; done;; esac; cp "$1" "$2"'
    gate.touch()
    for carousel in start(tmp_path, {"a": 1}):
        place = {"url": str(out), "path": "{file}", "replace_superseded": True}
        parent(carousel, "reco", writing("bad", "g.img", "h.img"))
        command = ["sh", "-c", script, "sh", "{input}", "{output}"]
        step(carousel, "each", "reco", command, keys={"destination": place})
        carousel("wait", "each")
        gate.unlink()
        mended = writing("good", "b.img", "g.img", "r.img")
        carousel("redo", "reco", "--revision", 1, "--name", "fix", "--yes", "--", *mended)
        eventually(lambda: len(list(out.glob("*[br].img"))) == 2)
        gate.touch()
        carousel("wait", "each")
        assert [path.read_text() for path in out.glob("*.img")] == ["a0 good\n"] * 3


def test_bad_files_go_while_the_parent_still_has_a_task_to_run(tmp_path):
    script = (
        'case "$1" in *a0) echo no > "$2/rejected";; *a1) echo good > "$2/a.img";; *) false;; esac'
    )
    for carousel in start(tmp_path, {"a": 2, "b": 1}):
        place = {"url": str(tmp_path / "out"), "replace_superseded": True}
        parent(carousel, "reco", writing("bad", "a.img"), retries=0)
        step(
            carousel, "merge", "reco", files="*.img", files_per_task=2, keys={"destination": place}
        )
        carousel("wait", "merge")
        mended = "sh", "-c", script, "sh", "{input}", "{output}"
        carousel("redo", "reco", "--revision", 1, "--name", "fix", "--yes", "--", *mended)
        eventually(
            lambda: (
                sorted(path.read_text() for path in tmp_path.glob("out/merge/*/merged"))
                == ["b0 bad\n", "good\n"]
            )
        )
