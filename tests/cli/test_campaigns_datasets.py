"""A task has one dataset, which steps and remainders carry, and no result mixes two."""

import pytest

from tests.support.live_steps import RUNS, start, step

JOIN = ["sh", "-c", 'cat "$@"', "sh", "{inputs}", ">", "joined"]
LABELLED = [*JOIN[:-1], "{dataset}"]


@pytest.fixture(scope="module")
def carousel(tmp_path_factory):
    yield from start(tmp_path_factory.mktemp("datasets"), RUNS)


def head(carousel, name, command=JOIN, status=0, keys=None, **inputs):
    return carousel("submit", carousel.campaign(name, command, inputs, **keys or {}), status=status)


def table(carousel, name, text):
    (carousel.folder / f"{name}.csv").write_text(text.replace(" ", "\n") + "\n")
    return f"{name}.csv"


def results(carousel, name):
    """Return the names of the files on tape that each labelled result was made from."""
    carousel("wait", name)
    carousel("outputs", name, "--fetch", name, "--path", "{file}")
    texts = {path.name: path.read_text() for path in (carousel.folder / name).iterdir()}
    return {key: sorted(x[n : n + 2] for n in range(0, len(x), 2)) for key, x in texts.items()}


def test_tasks_that_span_datasets_are_neither_labelled_nor_joined_by_dataset(carousel):
    inputs, cause = {"files": "*", "files_per_task": 3}, "reads files of both 'a' and 'b'"
    assert cause in head(carousel, "span", LABELLED, status=2, **inputs)
    head(carousel, "span", **inputs)
    for rule in ({"group_by": "dataset"}, {"files_per_task": 2}):
        assert cause in step(carousel, "no", "span", status=2, **rule)
    assert cause in step(carousel, "no", "span", LABELLED, status=2)
    assert cause in carousel("amend", "span", "--", *LABELLED, status=2)
    path = "--destination", "to", "--destination-path", "{dataset}/{task}/{file}"
    assert cause in carousel("amend", "span", *path, status=2)
    step(carousel, "span-all", "span", group_by="all")


@pytest.mark.parametrize("is_open", [False, True])
def test_group_by_keeps_the_datasets_of_files_apart(carousel, is_open):
    name, inputs = f"apart{is_open:d}", {"files": "*", "files_per_task": 3, "open": is_open}
    head(carousel, name, LABELLED, status=2, **inputs)
    head(carousel, name, group_by="dataset", **inputs)
    step(carousel, f"{name}-sum", name, LABELLED, group_by="dataset")
    if is_open:
        carousel("close", name)
    wanted = {run: [f"{run}{n}" for n in range(count)] for run, count in RUNS.items()}
    assert results(carousel, f"{name}-sum") == wanted


def test_a_shared_file_of_another_dataset_mixes_nothing(carousel):
    head(carousel, "dark", LABELLED, files="/a/*", files_per_task=9, shared="/b/b0")
    rows = table(carousel, "darks", "task,file 0,/a/a0 0,/b/b0 1,/a/a1 1,/b/b0")
    head(carousel, "darks", LABELLED, tasks=rows)
    rows = table(carousel, "own", "task,file 0,/a/a0 0,/b/b0 1,/a/a1 1,/b/b1")
    assert "task '0' of own" in head(carousel, "own", LABELLED, status=2, tasks=rows)


@pytest.mark.parametrize("shared", [{}, {"shared": "/a/a4"}])
def test_a_table_of_all_pairs_between_two_datasets_has_none(carousel, shared):
    pairs = [f"{a}{b},/a/a{a} {a}{b},/b/b{b}" for a in range(2) for b in range(2)]
    rows = table(carousel, "pairs", " ".join(["task,file", *pairs]))
    assert "both 'a' and 'b'" in head(carousel, "pairs", LABELLED, status=2, tasks=rows, **shared)


def test_a_sum_over_all_datasets_has_none(carousel):
    head(carousel, "each", datasets="*")
    assert "joins all" in step(carousel, "all", "each", LABELLED, status=2, group_by="all")
    step(carousel, "all", "each", group_by="all", files_per_task=2)
    assert "joins all" in step(carousel, "no", "all", status=2, group_by="dataset")


@pytest.mark.parametrize("between", [None, {}, {"group_by": "input"}, {"with_raw": True}])
def test_steps_carry_the_datasets_of_a_task_table(carousel, between):
    name = f"kinds-{'-'.join(between or ['none' if between is None else 'each'])}"
    rows = "task,file,dataset 0,/a/a0,signal 1,/a/a1,noise 2,/b/b0,signal 3,/a/a2,noise"
    head(carousel, name, tasks=table(carousel, name, rows))
    if between is not None:
        first = ["cat", "{input0}", ">", "copy"]
        step(carousel, f"{name}-next", name, first, **between)
    parent = name if between is None else f"{name}-next"
    step(carousel, f"{name}-sum", parent, LABELLED, group_by="dataset")
    assert results(carousel, f"{name}-sum") == {"signal": ["a0", "b0"], "noise": ["a1", "a2"]}


def test_a_step_with_raw_files_groups_by_the_datasets_of_a_task_table(carousel):
    rows = table(carousel, "raw", "task,file,dataset 0,/a/a0,x 1,/a/a1,y 2,/b/b0,x")
    head(carousel, "raw", tasks=rows)
    step(carousel, "raw-sum", "raw", LABELLED, group_by="dataset", with_raw=True)
    assert results(carousel, "raw-sum") == {"x": ["a0", "a0", "b0", "b0"], "y": ["a1", "a1"]}


def test_a_file_in_two_datasets_is_still_one_input(carousel):
    head(carousel, "two", tasks=table(carousel, "two", "task,file,dataset 0,/a/a0,x 1,/a/a0,y"))
    assert "share a file" in step(carousel, "one", "two", LABELLED, status=2, group_by="input")
    step(carousel, "one", "two", JOIN, group_by="input")
    assert results(carousel, "one") == {"joined": ["a0", "a0"]}


def test_a_column_with_gaps_is_refused_only_where_it_is_needed(carousel):
    rows = "task,file,dataset 0,/a/a0,x 0,/b/b0,cal 1,/a/a1,y 1,/b/b0,cal"
    head(carousel, "cal", tasks=table(carousel, "cal", rows))
    step(carousel, "cal-sum", "cal", LABELLED, group_by="dataset")
    assert results(carousel, "cal-sum") == {"x": ["a0", "b0"], "y": ["a1", "b0"]}
    for name, more in (("gap", " 2,/a/a2,"), ("both", " 2,/a/a2,x 2,/a/a3,y")):
        head(carousel, name, tasks=table(carousel, name, rows + more))
        assert "task '2' no dataset" in step(carousel, "no", name, status=2, group_by="dataset")


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
def test_a_remainder_carries_the_datasets_of_its_table(carousel, suffix):
    name, rows = f"left-{suffix}", "task,file,dataset 0,/a/a0,x 1,/a/gone,y"
    file = carousel.campaign(name, ["false"], {"tasks": table(carousel, name, rows)}, retries=0)
    carousel("submit", file, "--skip-unknown")
    carousel("cancel", name, "--yes")
    carousel("outputs", name, "--remainder", f"rest.{suffix}")
    if suffix == "csv":
        assert (carousel.folder / "rest.csv").read_text().split() == rows.split()
    file = carousel.campaign(f"{name}-2", LABELLED, {"tasks": f"rest.{suffix}"})
    carousel("submit", file, "--skip-unknown")
    carousel("wait", f"{name}-2")
    carousel("outputs", f"{name}-2", "--fetch", name, "--path", "{file}")
    assert [path.name for path in (carousel.folder / name).iterdir()] == ["x"]
