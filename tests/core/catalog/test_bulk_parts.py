"""A task list gives the same answers by parts as a plain search does."""

import numpy as np
import pyarrow as pa
import pytest

from carousel.core.catalog import bulk


@pytest.mark.parametrize("most_inputs", [1, 2, 9])
@pytest.mark.parametrize("is_even", [False, True])
def test_parts_may_end_within_a_task(monkeypatch, most_inputs, is_even):
    monkeypatch.setattr(bulk, "SEARCHED_INPUTS", 5)
    rng = np.random.default_rng(0)
    counts = rng.integers(most_inputs if is_even else 1, most_inputs + 1, 40)
    lists = [rng.choice(12, count, replace=False).tolist() for count in counts]
    tasks = bulk.TaskBatch(pa.table({"files": lists}))
    found = zip(*tasks.reading(np.array([3, 7], np.int32)), strict=True)
    assert list(found) == [(n, it) for n, its in enumerate(lists) for it in its if it in (3, 7)]
    chosen = rng.random(40) < 0.8
    assert np.array_equal(tasks.inputs_where(chosen), tasks.inputs_of(np.flatnonzero(chosen)))
