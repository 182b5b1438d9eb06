"""Whoever gets an output has the folders and the executables that its task left."""

import json
import os

import pytest

from tests.support.live_steps import parent, start, step

MAKE = 'cd "$0"; mkdir -p repo/refs; echo a > repo/HEAD; echo b > run; chmod +x run'


@pytest.fixture
def carousel(tmp_path):
    yield from start(tmp_path, {"a": 1})


def test_an_output_keeps_its_empty_folders_and_executables(carousel):
    parent(carousel, "build", ["sh", "-c", MAKE, "{output}"])
    carousel("wait", "build")
    for _ in range(2):
        carousel("outputs", "build", "--fetch", "got")
    (got,) = (carousel.folder / "got").iterdir()
    assert (got / "repo/refs").is_dir()
    assert os.access(got / "run", os.X_OK) and not os.access(got / "repo/HEAD", os.X_OK)
    carousel("outputs", "build", "--manifest", "outputs.csv")


def test_a_step_sees_the_tree_that_its_parent_wrote(carousel):
    parent(carousel, "build", ["sh", "-c", MAKE, "{output}"])
    look = 'cd "$(dirname "$2")"; find . -type f -perm -u+x; find . | sort'
    step(
        carousel, "use", "build", ["sh", "-c", look, "sh", "{inputs}", ">", "seen"], group_by="all"
    )
    carousel("wait", "use")
    carousel("outputs", "use", "--fetch", "got")
    seen = (carousel.folder / "got/0/seen").read_text().split()
    assert seen == ["./run", ".", "./repo", "./repo/HEAD", "./repo/refs", "./run"]


def test_a_folder_gets_the_tree_and_collect_removes_all_of_it(carousel):
    out = carousel.folder / "out"
    parent(carousel, "build", ["sh", "-c", MAKE, "{output}"])
    carousel("wait", "build")  # so that this one's tree comes from the ledger
    carousel("amend", "build", "--destination", out, "--destination-path", "{output_id}/{file}")
    carousel("wait", "build")
    carousel(
        "redo",
        "build",
        "--name",
        "fix",
        "--revision",
        1,
        "--yes",
        "--",
        "sh",
        "-c",
        f"{MAKE}; :",
        "{output}",
    )
    carousel("wait", "build")
    old, new = sorted(out.glob("[0-9]*"))
    for got in (old, new):
        assert (got / "repo/refs").is_dir()
        assert os.access(got / "run", os.X_OK) and not os.access(got / "repo/HEAD", os.X_OK)
    entry = json.loads(min(out.rglob("*.jsonl")).read_text())
    assert entry["executables"] == ["run"]
    assert [it["path"] for it in entry["empty_folders"]] == [f"{old.name}/repo/refs"]
    carousel("collect", "build", "--yes")
    assert list(out.glob("[0-9]*")) == [new]


def test_a_fetch_takes_back_the_tree_of_a_superseded_output(carousel):
    parent(carousel, "build", ["sh", "-c", f"{MAKE}; mkdir PASSED kept full", "{output}"])
    carousel("wait", "build")
    carousel("outputs", "build", "--fetch", "got")
    anew = "cd {output}; mkdir repo kept full; echo b | tee run repo/refs full/x"
    carousel("redo", "build", "--name", "fix", "--revision", 1, "--script", anew, "--yes")
    carousel("wait", "build")
    carousel("outputs", "build", "--fetch", "got", "--overwrite")
    got = carousel.folder / "got/0"
    names = sorted(str(it.relative_to(got)) for it in got.rglob("*"))
    assert names == ["full", "full/x", "kept", "repo", "repo/refs", "run"]
    assert (got / "repo/refs").is_file() and not os.access(got / "run", os.X_OK)
