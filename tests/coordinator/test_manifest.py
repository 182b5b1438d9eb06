import numpy as np
import pyarrow as pa

from carousel.coordinator.manifest import Books
from carousel.core.catalog.campaign import NO_NODE
from carousel.core.catalog.records import TaskFlag, TaskState
from carousel.core.catalog.texts import Texts

GOOD, WRITTEN_OFF = 0, 1
TASKS = {
    "open": (TaskState.OPEN, 0, (NO_NODE, NO_NODE)),
    "abandoned": (TaskState.ABANDONED, 0, (NO_NODE, NO_NODE)),
    "degraded": (TaskState.COMMITTED, 0, (WRITTEN_OFF, GOOD)),
    "out of reach": (TaskState.COMMITTED, 0, (WRITTEN_OFF, NO_NODE)),
    "sought": (TaskState.COMMITTED, 0, (NO_NODE, NO_NODE)),
    "lost": (TaskState.COMMITTED, 0, (NO_NODE, NO_NODE)),
    "delivered": (TaskState.COMMITTED, TaskFlag.DELIVERED, (NO_NODE, NO_NODE)),
    "dropped": (TaskState.COMMITTED, TaskFlag.DROPPED, (NO_NODE, NO_NODE)),
    "superseded": (TaskState.SUPERSEDED, 0, (NO_NODE, NO_NODE)),
}


def test_a_task_is_left_if_it_has_no_valid_output_or_that_is_lost():
    state, flags, holders = zip(*TASKS.values(), strict=True)
    columns = np.array(state, np.uint8), np.array(flags, np.uint8), np.array(holders, np.int16)
    names = np.array(list(TASKS))
    books = Books(
        0,
        False,
        *columns,
        ["s1", None],
        np.isin(names, ["lost", "delivered"]),
        np.zeros(len(names), np.uint8),
    )
    assert names[books.rows("left")].tolist() == ["open", "abandoned", "lost", "superseded"]
    assert names[books.rows("committed")].tolist() == [
        "degraded",
        "out of reach",
        "sought",
        "lost",
        "delivered",
        "dropped",
    ]
    assert books.rows("all").all()


def test_inputs_are_named_from_whichever_part_of_the_inventory_has_them():
    names = np.array([f"/raw/{number}" for number in range(20)])
    chunks = [pa.array(part.tolist(), pa.large_string()) for part in np.split(names, [3, 3, 15])]
    for count in (0, 1, 100):
        rows = np.random.default_rng(count).integers(0, len(names), count, np.int32)
        assert Texts(chunks).array(rows).to_pylist() == names[rows].tolist()
