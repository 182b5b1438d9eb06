"""A remainder is written so that it can be read back as a task table."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from carousel.client.exports import write_remainder
from carousel.errors import BadInput


def written(folder, cell, skipped=None):
    left = {"task": ["a"], "inputs": [["/a", "/cal"]], "field:x": [cell]}
    pq.write_table(pa.table(left | {"own_inputs": [1]}), folder / "manifest")
    write_remainder(folder / "manifest", skipped, folder / "left.csv")
    return (folder / "left.csv").read_text().splitlines()


def test_a_skipped_task_has_its_shared_files_marked(tmp_path):
    skipped = pa.table({"task": ["b"], "inputs": [["/b", "/c", "/cal"]], "own_inputs": [2]})
    assert written(tmp_path, "7", skipped)[2:] == [
        "a,/cal,7,yes",
        "b,/b,,",
        "b,/c,,",
        "b,/cal,,yes",
    ]


@pytest.mark.parametrize("cell", ["-1", "-0.5", "-2e-3"])
def test_a_negative_number_is_no_formula(tmp_path, cell):
    assert written(tmp_path, cell)[1] == f"a,/a,{cell},"


def test_a_formula_that_begins_like_one_is_refused(tmp_path):
    with pytest.raises(BadInput, match="for a formula"):
        written(tmp_path, "-1+cmd")
