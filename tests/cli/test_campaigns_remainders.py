"""A remainder runs as its tasks would have, or is refused."""

from tests.support.clusters import Shell
from tests.support.exports import tree


def test_it_keeps_its_columns_and_no_old_shared_file_passes_for_a_new_one(tmp_path):
    (raw := tmp_path / "raw").mkdir()
    for name in ("a", "v1", "v2"):
        (raw / name).write_text(name)
    (tmp_path / "all.csv").write_text("task,file,first\nx,/raw/a,7\n")
    script = "test -e {task}-{first}-is-mended; cat {input0} {input1} > {output}/{first}"
    (carousel := Shell(tmp_path)).init("--time-scale", 5_000, "--coordinators", 1)

    def submit(name, table, shared, script, status=0):
        inputs = {"tasks": table, "shared": [shared]}
        file = carousel.campaign(name, ["{script}", script], inputs, retries=0)
        return carousel("submit", file, "--wait", status=status)

    with carousel.cluster():
        carousel("inventory", "add", carousel.json("library", "ingest", "raw")["inventory"])
        submit("reco", "all.csv", "/raw/v1", script, status=3)
        carousel("outputs", "reco", "--remainder", "left.csv")
        mended = script.partition("; ")[2]
        assert "Delete the rows" in submit("new", "left.csv", "/raw/v2", mended, status=2)
        submit("same", "left.csv", "/raw/v1", mended)
        rows = (tmp_path / "left.csv").read_text().splitlines(keepends=True)
        (tmp_path / "left.csv").write_text("".join(it for it in rows if "v1" not in it))
        submit("new", "left.csv", "/raw/v2", mended)
        for name in ("same", "new"):
            carousel("outputs", name, "--fetch", name, "--path", "{file}")
    assert (tree(tmp_path / "same"), tree(tmp_path / "new")) == ({"7": b"av1"}, {"7": b"av2"})


def test_that_of_a_redo_has_the_columns_and_marks_of_its_root(tmp_path):
    (raw := tmp_path / "raw").mkdir()
    for name in ("a", "b", "c", "v1"):
        (raw / name).write_text(name)
    table = "task,file,first,dataset\nx,/raw/a,7,p\ny,/raw/b,8,q\ny,/raw/c,8,q\n"
    (tmp_path / "all.csv").write_text(table)
    (carousel := Shell(tmp_path)).init("--time-scale", 5_000, "--coordinators", 1)
    command = ["{script}", f"test ! -e {tmp_path}/broken; cat {{inputs}} > {{output}}/{{first}}"]
    inputs = {"tasks": "all.csv", "shared": ["/raw/v1"]}
    with carousel.cluster():
        carousel("inventory", "add", carousel.json("library", "ingest", "raw")["inventory"])
        carousel("submit", carousel.campaign("reco", command, inputs, retries=0), "--wait")
        (tmp_path / "broken").touch()
        carousel("redo", "reco", "--name", "again", "--task", "y", "--yes")
        for name in ("reco", "again"):
            carousel("outputs", name, "--remainder", "left.csv")
            assert (tmp_path / "left.csv").read_text().split() == [
                "task,file,first,dataset,was_shared",
                *("y,/raw/b,8,q,", "y,/raw/c,8,q,", "y,/raw/v1,8,q,yes"),
            ]


def test_its_marks_outlast_a_run_with_no_shared_and_a_shorter_shared_is_noticed(tmp_path):
    (raw := tmp_path / "raw").mkdir()
    for name in ("a", "b", "c", "v1", "v2"):
        (raw / name).write_text(name)
    (carousel := Shell(tmp_path)).init("--time-scale", 5_000, "--coordinators", 1)

    def submit(name, status, **inputs):
        file = carousel.campaign(name, ["false", "{inputs}"], inputs, retries=0)
        return carousel("submit", file, status=status)

    def marked(name):
        carousel("cancel", name, "--yes")  # so that its list goes to the cold store
        carousel("outputs", name, "--remainder", f"{name}.csv")
        rows = (tmp_path / f"{name}.csv").read_text().splitlines()[1:]
        return [row.split("/")[-1].removesuffix(",") for row in rows]

    v1, v2 = both = ["/raw/v1", "/raw/v2"]
    rows = ["a", "b", "v1,yes", "v2,yes", "c", "v1,yes", "v2,yes"]
    with carousel.cluster():
        carousel("inventory", "add", carousel.json("library", "ingest", "raw")["inventory"])
        submit("reco", 0, files=["/raw/?"], files_per_task=2, shared=both)
        assert marked("reco") == rows
        assert "line 4: the column was_shared" in submit("x", 2, tasks="reco.csv", shared=[v2])
        submit("bare", 0, tasks="reco.csv")
        assert marked("bare") == rows
        assert "line 5: the column was_shared" in submit("x", 2, tasks="bare.csv", shared=[v1])
        submit("same", 0, tasks="bare.csv", shared=both)
        assert marked("same") == rows
