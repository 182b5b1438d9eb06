"""A task list means the same in each of its forms, and grows in pieces."""

import pickle

import numpy as np
import pyarrow as pa
import pytest

from carousel.core.catalog import bulk
from carousel.core.catalog.bulk import Ranges, TaskBatch
from carousel.core.catalog.datasets import Datasets
from carousel.core.catalog.texts import ABSENT
from tests.support.scheduler import task_table


def whole(tasks: TaskBatch) -> dict:
    return tasks.table(np.arange(tasks.count)).to_pydict()


def named(inputs: list[list[int]]) -> TaskBatch:
    """As 0.3.0 stored every list."""
    return TaskBatch(task_table(inputs).set_column(0, "task", [list(map(str, range(len(inputs))))]))


def test_numbered_tasks_need_no_names():
    tasks = TaskBatch(pa.table({"files": [7, 5, 9]}))
    assert whole(tasks) == {"task": ["0", "1", "2"], "files": [[7], [5], [9]]}
    assert tasks.rows_named(["2", "02", "3", "-1", "٢", "9" * 30]).tolist() == [2, *[ABSENT] * 5]
    assert tasks.same_as(named([[7], [5], [9]])) and not tasks.same_as(named([[7], [5], [8]]))
    assert not tasks.same_as(TaskBatch(pa.table({"task": list("012x")[1:], "files": [7, 5, 9]})))
    assert not named([[7, 5], [9]]).same_as(named([[7], [5, 9]]))


def test_a_redo_names_its_tasks_by_their_origins():
    redo = TaskBatch(pa.table({"files": [[5], [9]], "origin": pa.array([17, 4], pa.int32())}))
    assert redo.names.take([1, 0]) == ["4", "17"]
    assert redo.rows_named(["4", "1"]).tolist() == [1, ABSENT]


@pytest.mark.parametrize("first", [named([[1], [2]]), TaskBatch(pa.table({"files": [1, 2]}))])
def test_a_list_grows_in_pieces_and_its_earlier_forms_stand(first):
    second = first.plus(TaskBatch(pa.table({"files": [3]})))
    third = second.plus(TaskBatch(pa.table({"files": [[4, 5], [6]]})))
    fourth = third.plus(TaskBatch(pa.table({"files": [7]})))
    inputs = [[1], [2], [3], [4, 5], [6], [7]]
    for tasks in first, second, third, fourth:
        expected = whole(named(inputs[: tasks.count]))
        assert whole(tasks) == whole(pickle.loads(pickle.dumps(tasks))) == expected
        assert whole(fourth.head(tasks.count)) == expected
    assert fourth.head(3).rows_named(["0", "2", "3"]).tolist() == [0, 2, ABSENT]


def test_the_readers_of_a_file_are_found_in_any_part_of_a_growing_list(monkeypatch):
    monkeypatch.setattr(bulk, "SEARCHED_INPUTS", 3)
    inputs = [[1], [2], [9], [3], [4], [2], [20, 3], [5, 30]]
    first = named(inputs[:6])
    assert first.reading(np.array([2]))[0].tolist() == [1, 5]
    longer = first.plus(TaskBatch(pa.table({"files": inputs[6:]})))
    for file in range(32):
        assert longer.reading(np.array([file]))[0].tolist() == [
            n for n, its in enumerate(inputs) if file in its
        ]


def test_datasets_are_ranges_that_a_move_splits_and_joins():
    def ranges(names):
        return Ranges(pa.chunked_array([list(names)], pa.string()))

    datasets = Datasets()
    datasets.extend(ranges("aaab"))
    datasets.extend(ranges(["", "b", "c"]))
    assert datasets.renamed(np.array([0, 3]), ranges(["", "b"])) is datasets
    other = datasets.renamed(np.array([6, 1, 4]), ranges("dcb"))
    assert other.take(range(7)) == list("acabbbd")
    assert datasets.take(range(7)) == [*"aaab", "", *"bc"]
