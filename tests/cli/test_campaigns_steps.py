"""Campaigns that read the outputs of others, on a live cluster."""

import pytest

from tests.support.exports import standing
from tests.support.live_steps import MERGE, NAMES, RUNS, lines, merged, parent, reco, start, step
from tests.support.sites import eventually


@pytest.fixture(scope="module")
def carousel(tmp_path_factory):
    yield from start(tmp_path_factory.mktemp("steps"), RUNS)


@pytest.fixture
def short_of_room(tmp_path):
    yield from start(tmp_path, {"a": 30, "b": 30}, "--storage", 2, "--output-size", "1MB")


def test_each_output_is_merged_once_and_leads_back_to_its_raw_file(carousel):
    carousel("limit", "--drives", 0)
    parent(carousel, "reco")
    assert "forms its tasks" in step(carousel, "merge", "reco", files="*.txt", files_per_task=3)
    step(carousel, "all", "merge", files_per_task=10)
    assert "every drive is lent out" in carousel("why", "all")
    assert carousel.client.campaign("all").forming
    carousel("limit", "--lift")
    carousel("wait", "all")
    outputs = merged(carousel, "merge")
    assert lines(outputs) == lines(merged(carousel, "all")) == [f"{n} good" for n in NAMES]
    assert sorted(map(len, outputs.values())) == [2, 3, 3]
    assert all(len({line[0] for line in its}) == 1 for its in outputs.values())
    for name in ("merge", "all"):
        texts = merged(carousel, name)
        for row in carousel.client.manifest(name).to_pylist():
            assert row["inputs"] == [f"/{x[0]}/{x.split()[0]}" for x in texts[row["task"]]]
    reads = carousel.client.manifest("merge")["reads"].to_pylist()
    assert sorted(task for its in reads for task in its) == list("01234567")
    assert "of reco: committed" in carousel("story", "merge", 0)
    assert "was submitted before" in step(carousel, "all", "merge", files_per_task=10)
    assert carousel.json("status")["tape"]["read_files"] == len(NAMES)


def test_an_output_with_many_files_is_shared_out_among_tasks(carousel):
    parent(carousel, "both", keep_logs=True)
    step(carousel, "sizes", "both", ["wc", "-c", "<", "{input}", ">", "merged"])
    carousel("wait", "sizes")
    assert lines(merged(carousel, "sizes")) == ["1"] * 8 + ["8"] * 8


def test_bad_steps_are_refused_and_change_nothing(carousel):
    parent(carousel, "known")
    carousel("wait", "known")
    before = len(carousel.client.status().campaigns)
    assert "its own outputs" in step(carousel, "loop", "loop", status=2)
    assert "is it known?" in step(carousel, "lost", "knwon", status=2)
    assert "such as line.txt" in step(carousel, "none", "known", status=2, files="*.root")
    assert "no file named '/a/b'" in step(carousel, "hot", "known", status=2, shared="/a/b")
    assert "cannot depend" in step(carousel, "hot", "known", status=2, shared="{input_dir}/a0")
    assert "is it known?" in step(carousel, "hot", "knwon", status=2, shared="/a/a0")
    assert "such as line.txt" in carousel("plan", "none.toml", status=2)
    assert "submit it first" in carousel("plan", "lost.toml", status=2)
    assert len(carousel.client.status().campaigns) == before


def test_a_redo_supersedes_what_was_made_from_the_bad_outputs(carousel):
    destination = {"url": str(carousel.folder / "out")}
    parent(carousel, "bad", reco("bad"), intermediate=True, discard_unread=True)
    keys = {"destination": destination}
    step(carousel, "stack", "bad", files="line.txt", files_per_task=3, keys=keys)
    carousel("wait", "stack")
    before = merged(carousel, "stack")
    eventually(lambda: carousel.client.books("bad").deleted == len(NAMES))
    redo = ("redo", "bad", "--name", "b-fix", "--task", 7)
    said = carousel(*redo, "--dry-run")
    assert "supersede 3 outputs of bad" in said and "1 output of stack" in said
    carousel(*redo, "--yes", "--", *reco("good"))
    carousel("wait", "stack")
    after = merged(carousel, "stack")
    assert after == {
        t: [x.replace("bad", "good") if x[0] == "b" else x for x in its]
        for t, its in before.items()
    }
    delivered = standing(carousel.folder / "out").items()
    assert {path.split("/")[-2]: data.decode().splitlines() for path, data in delivered} == after
    books = carousel.client.books("stack")
    assert (books.declared, books.committed, books.redone) == (3, 3, 1)
    assert not carousel.json(*redo, "--yes", "--", *reco("good"))["changed"]

    # Its own bad release needs its inputs again, and those have been removed.
    eventually(lambda: carousel.client.books("bad").deleted == len(NAMES))
    again = (
        "redo",
        "stack",
        "--name",
        "sorted",
        "--revision",
        1,
        "--yes",
        "--",
        "sort",
        "-r",
        *MERGE[1:],
    )
    carousel("amend", "bad", "--", *reco("best"))
    carousel(*again)
    carousel("wait", "stack", "bad")
    assert lines(final := merged(carousel, "stack")) == [f"{name} best" for name in NAMES]
    assert all(its == sorted(its, reverse=True) for its in final.values())
    assert not carousel.json(*again)["changed"]


def test_a_step_keeps_outputs_from_being_dropped_or_deleted(carousel):
    client, destination = carousel.client, {"url": str(carousel.folder / "kept"), "drop": True}
    carousel("limit", "--drives", 0)
    parent(carousel, "drops", destination=destination)
    step(carousel, "late", "drops", files="line.txt", files_per_task=8)
    carousel("pause", "late")
    carousel("limit", "--lift")
    carousel("wait", "drops")
    assert "8 that a step has yet to read" in carousel("outputs", "drops", "--delete", "--yes")
    assert set(client.manifest("drops")["output"].to_pylist()) == {"present"}
    carousel("resume", "late")
    carousel("wait", "late")
    eventually(lambda: set(client.manifest("drops")["output"].to_pylist()) == {"dropped"})

    assert "8 of those are no longer" in step(carousel, "too-late", "drops", files="line.txt")
    assert "--missing-inputs" in carousel("wait", "too-late", status=3)
    carousel("amend", "drops", "--no-destination")
    carousel("redo", "too-late", "--name", "anew", "--missing-inputs", "--yes")
    carousel("wait", "too-late", "late")
    assert lines(merged(carousel, "too-late")) == [f"{name} good" for name in NAMES]


def test_every_task_of_a_step_gets_its_shared_files_after_its_own(carousel):
    parent(carousel, "plain")
    carousel("wait", "plain")
    carousel("limit", "--drives", 0)
    shared = ["/b/b1", "/a/a4"]
    step(carousel, "with", "plain", files="*.txt", files_per_task=5, shared=shared)
    eventually(lambda: "waits for with.shared" in carousel("why", "with"))
    carousel("pause", "with")
    carousel("limit", "--lift")
    carousel("wait", "with.shared")
    assert "yet to read are kept" in carousel("outputs", "with.shared", "--delete", "--yes")
    carousel("resume", "with")
    carousel("wait", "with")
    outputs = merged(carousel, "with")
    assert lines(outputs) == sorted([*(f"{name} good" for name in NAMES), "b1a4", "b1a4"])
    for row in carousel.client.manifest("with").to_pylist():
        assert set(shared) < set(row["inputs"])

    carousel("outputs", "with.shared", "--delete", "--yes")
    carousel("redo", "with", "--task", 0, "--name", "once-more", "--yes")
    carousel("wait", "with")
    assert merged(carousel, "with") == outputs
    assert carousel.client.campaign("with").redone == 1
    redo = ("redo", "with.shared", "--name", "fresh", "--task", 0, "--task", 1)
    assert "With them go 2 outputs of with" in carousel(*redo, "--dry-run")
    carousel(*redo, "--yes")
    carousel("wait", "with")
    assert merged(carousel, "with") == outputs
    assert carousel.client.campaign("with").redone == 3


def test_a_step_is_planned_from_its_parents_outputs_or_beside_its_parents_file(carousel):
    def plan(name, of, *options, **inputs):
        file = carousel.campaign(name, MERGE, {"outputs_of": of, **inputs}, estimate="1000 s")
        return carousel.json("plan", file, *options)

    parent(carousel, "first", estimate="100 s")
    carousel("wait", "first")
    answer = plan("second", "first", files="*.txt", bytes_per_task=16)
    assert (answer["reads"], answer["tasks"], answer["input_bytes"]) == ("first", 4, 64)
    assert answer["finish_s"] == pytest.approx(1_000, rel=0.3) and not answer["unknown"]
    assert "about 64 B in 8 files of first" in carousel("plan", "second.toml")

    listing = next((carousel.folder / "cluster").glob("a.csv"))
    offline = ("--inventory", listing, "--slots", 1, "--beside", "first.toml")
    answer = plan("second", "first", *offline)
    assert answer["tasks"] == 5 and answer["finish_s"] == pytest.approx(5_600, rel=0.1)
    third = plan("third", "second", *offline, "--beside", "second.toml", files_per_task=5)
    assert third["tasks"] == 1 and 1_000 <= third["finish_s"] - answer["finish_s"] < 3_000
    assert "--beside" in carousel("plan", "third.toml", *offline, status=2)


def test_a_steps_remainder_is_what_has_not_got_through_it(carousel):
    parent(carousel, "head")
    step(carousel, "neck", "head", files="*.txt", files_per_task=5)
    fussy = ["sh", "-c", '! grep -q b0 "$1" && cat "$1"', "sh", "{input}", ">", "merged"]
    step(carousel, "tail", "neck", fussy, keys={"retries": 0})
    carousel("wait", "tail", status=3)
    assert "0 tasks left" in carousel("outputs", "neck", "--remainder", "none.csv")
    assert "3 tasks left" in carousel("outputs", "tail", "--remainder", "left.csv")
    carousel("cancel", "tail", "--yes")
    carousel("submit", carousel.campaign("head2", reco("good"), {"tasks": "left.csv"}))
    step(carousel, "neck2", "head2", files="*.txt", files_per_task=5)
    carousel("wait", "neck2")
    assert lines(merged(carousel, "tail") | {"more": lines(merged(carousel, "neck2"))}) == [
        f"{name} good" for name in NAMES
    ]


def test_a_step_ends_as_its_parent_does(carousel):
    picky = ["sh", "-c", 'grep -v a0 "$1"', "sh", "{input}", ">", "line.txt"]
    parent(carousel, "picky", picky, retries=0)
    step(carousel, "rest", "picky", files_per_task=8)
    assert "carousel retry picky" in carousel("wait", "rest", status=3)
    carousel("abandon", "picky", "--yes")
    assert "1 task before it" in carousel("wait", "rest", status=7)
    carousel("amend", "picky", "--", "grep", "", "{input}", ">", "line.txt")
    carousel("retry", "picky", 0)
    carousel("wait", "rest")
    assert lines(merged(carousel, "rest")) == NAMES


def test_a_production_many_times_the_output_area_gets_through_it_and_a_restart(short_of_room):
    carousel, client = short_of_room, short_of_room.client
    parent(carousel, "reco", reco("good", 60_000), intermediate=True, discard_unread=True)
    eventually(lambda: "submit the step" in client.campaign("reco").why.message)
    step(carousel, "merge", "reco", files="line.txt", files_per_task=20)
    eventually(lambda: client.campaign("merge").committed >= 3)
    carousel.local.stop("c1")
    carousel.local.start("c1")
    carousel.local.wait_ready()
    carousel("wait", "reco", "merge")
    assert lines(merged(carousel, "merge")) == sorted(
        f"{r}{n} good" for r in "ab" for n in range(30)
    )
    eventually(lambda: client.books("reco").deleted == 60)
    assert client.audit().problems == []


def test_outputs_that_grow_all_at_once_leave_the_step_its_room(short_of_room):
    """The first have a few bytes. Then several tasks end at once, each a fifth of the area."""
    carousel = short_of_room
    first = '[ -e "$WOKEN" ] || sleep 2; touch "$WOKEN"'
    pad = f'case $(cat "$1") in a?|a1?) n=1;; *) n=199500; {first};; esac'
    script = f'{pad}; echo "$(cat "$1") good" > "$2/line.txt"; head -c $n /dev/zero > "$2/pad"'
    command = ["sh", "-c", script, "sh", "{input}", "{output}"]
    env = {"WOKEN": str(carousel.folder / "woken")}
    parent(carousel, "reco", command, intermediate=True, discard_unread=True, env=env)
    bulky = 'cat "$@" > "$CAROUSEL_OUTPUT/merged"; head -c 3000 /dev/zero > "$CAROUSEL_OUTPUT/x"'
    step(carousel, "merge", "reco", ["sh", "-c", bulky, "sh", "{inputs}"], files="line.txt")
    carousel("wait", "reco", "merge", "--timeout", "150s")
    assert len(lines(merged(carousel, "merge"))) == 60


def test_a_calibration_and_a_reconstruction_take_one_pass_over_tape(carousel):
    def files_read():
        return carousel.json("status")["tape"]["read_files"]

    def applied(word):
        return [f"{name}{name} {word}" for name in NAMES]

    before, raw = files_read(), {"with_raw": True, "files": "*.txt"}
    carousel("limit", "--drives", 0)
    parent(carousel, "calib", reco("old"))
    assert "with 8 tasks" in step(carousel, "apply", "calib", **raw)
    step(carousel, "by-run", "calib", group_by="dataset", shared="/b/b0", **raw)
    step(carousel, "total", "apply", group_by="all")
    assert "reads tape" in step(carousel, "no", "total", status=2, with_raw=True)
    assert "set files_per_task" in step(carousel, "no", "calib", status=2, files_per_task=2, **raw)
    assert "is one of" in step(carousel, "no", "calib", status=2, group_by="run")
    carousel("limit", "--lift")
    carousel("wait", "total", "by-run")
    assert merged(carousel, "total") == {"0": applied("old")}
    assert merged(carousel, "by-run")["1"] == ["b0b1b2b0 old", "b1 old", "b2 old", "b0"]
    assert files_read() == before + len(NAMES)
    carousel("redo", "calib", "--name", "recalib", "--revision", 1, "--yes", "--", *reco("new"))
    carousel("wait", "total")
    assert merged(carousel, "total") == {"0": applied("new")}
