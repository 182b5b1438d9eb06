"""Scenarios are read as the format says, and bad ones are refused with the cause."""

import polars as pl
import pytest

from carousel.errors import BadInput, NotFound
from carousel.inputs import inventory
from carousel.sim import scenario
from tests.support.rehearsals import write_scenario


def work_of(folder, **columns):
    pl.DataFrame(columns, strict=False).write_parquet(folder / "reco.parquet")
    loaded = scenario.load(folder)
    return next(loaded.works(inventory.read(loaded.inventory_path)))


def test_tasks_keep_the_users_order_and_hide_the_payload(tmp_path):
    work = work_of(
        write_scenario(tmp_path / "s"),
        task=[7, 3, 7, 7],
        file=["/raw/5", "/raw/1", "/raw/2", "/raw/5"],
        seconds=[10, 20, 10, 10],
        fails=[None, 2, None, None],
    )
    assert work.tasks.to_pydict() == {"task": ["7", "3"], "files": [[5, 2], [1]]}
    assert (list(work.seconds), list(work.fails), list(work.straggle)) == ([10, 20], [0, 2], [1, 1])


@pytest.mark.parametrize(
    ("columns", "cause"),
    [
        ({"file": ["/raw/1", "/nowhere"]}, "row 2 .'/nowhere'.: the file is not in the inventory"),
        ({"seconds": [1.0, float("nan")]}, "row 2 .*`seconds`"),
        ({"seconds": [-1.0, 1.0]}, "row 1 .*`seconds`"),
        ({"seconds": ["1", "soon"]}, "reco.parquet"),
        ({"task": ["a", None]}, "row 2 .*no name"),
        ({"straggle": [1.0, float("inf")]}, "row 2 .*`straggle`"),
    ],
)
def test_a_bad_task_table_is_refused(tmp_path, columns, cause):
    good = {"task": ["a", "b"], "file": ["/raw/1", "/raw/2"], "seconds": [1.0, 1.0]}
    with pytest.raises(BadInput, match=cause):
        work_of(write_scenario(tmp_path / "s"), **good | columns)


def event(kind: str, from_s: int = 1, to_s: int = 9, **keys: object) -> str:
    lines = {"kind": kind, "from_s": from_s, "to_s": to_s} | keys
    return "[[event]]\n" + "".join(f"{key} = {value!r}\n" for key, value in lines.items())


@pytest.mark.parametrize(
    ("more", "cause"),
    [
        ("prioirty = 1\n", "line 29.*prioirty"),
        ('pools = ["moon"]\n', "line 25.*unknown pool 'moon'"),
        ('[[pool]]\nname = "grid"\nnodes = 1\nslots_per_node = 1\n', "two pools are named 'grid'"),
        (event("pool_slow", pool="grid"), "line 29.*takes exactly factor and pool"),
        (event("pool_down", pool="moon"), "unknown 'moon'"),
        (event("pool_down", 9, 1, pool="grid"), "ends before it begins"),
        (event("drives_down", count=5), "more drives than"),
        (event("drives_down", count=1) + event("drives_down", 5, 20, count=2), "overlap"),
        ("= broken", "line 29"),
    ],
)
def test_a_bad_description_is_refused(tmp_path, more, cause):
    with pytest.raises(BadInput, match=f"scenario.toml.*{cause}"):
        scenario.load(write_scenario(tmp_path / "s", more))


def test_missing_files_are_named(tmp_path):
    with pytest.raises(NotFound, match=r"scenario\.toml"):
        scenario.load(tmp_path)
    loaded = scenario.load(write_scenario(tmp_path / "s"))
    (loaded.folder / "reco.parquet").unlink()
    with pytest.raises(NotFound, match=r"reco\.parquet does not exist"):
        next(loaded.works(inventory.read(loaded.inventory_path)))


def test_a_kind_of_drive_stands_for_the_figures_that_a_library_leaves_out(tmp_path):
    path = write_scenario(tmp_path / "s") / scenario.FILE_NAME
    east = '[libraries.east]\ndrives = 2\ndrive = "LTO-9"\nunmount_s = 20\n'
    path.write_text(f"{path.read_text()}\n{east}")
    timing = scenario.load(path.parent).others["east"].timing
    assert (timing.drive_bytes_per_s, timing.serpentine.wraps, timing.unmount_s) == (400e6, 280, 20)
    path.write_text(path.read_text().replace("LTO-9", "LTO9"))
    with pytest.raises(BadInput, match=r"line \d+: unknown drive 'LTO9'; known: LTO-6"):
        scenario.load(path.parent)
