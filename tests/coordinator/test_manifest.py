import numpy as np
import pyarrow as pa

from carousel.coordinator.manifest import Books, _take
from carousel.core.catalog.campaign import NO_NODE
from carousel.core.catalog.records import TaskFlag, TaskState

GOOD, WRITTEN_OFF = 0, 1
TASKS = {
    "open": (TaskState.OPEN, 0, (NO_NODE, NO_NODE)),
    "abandoned": (TaskState.ABANDONED, 0, (NO_NODE, NO_NODE)),
    "degraded": (TaskState.COMMITTED, 0, (WRITTEN_OFF, GOOD)),
    "lost": (TaskState.COMMITTED, 0, (WRITTEN_OFF, NO_NODE)),
    "dropped": (TaskState.COMMITTED, TaskFlag.DROPPED, (NO_NODE, NO_NODE)),
    "superseded": (TaskState.SUPERSEDED, 0, (NO_NODE, NO_NODE)),
}


def test_a_task_is_left_unless_its_output_is_on_a_node_or_delivered():
    state, flags, holders = zip(*TASKS.values(), strict=True)
    columns = np.array(state, np.uint8), np.array(flags, np.uint8), np.array(holders, np.int16)
    books, names = Books(0, False, *columns, ["s1", None]), np.array(list(TASKS))
    assert names[books.rows("left")].tolist() == ["open", "abandoned", "lost", "superseded"]
    assert names[books.rows("committed")].tolist() == ["degraded", "lost", "dropped"]
    assert books.rows("all").all()


def test_inputs_are_named_from_whichever_part_of_the_inventory_has_them():
    names = np.array([f"/raw/{number}" for number in range(20)])
    chunks = [pa.array(part.tolist(), pa.large_string()) for part in np.split(names, [3, 3, 15])]
    for count in (0, 1, 100):
        rows = np.random.default_rng(count).integers(0, len(names), count, np.int32)
        assert _take(chunks, rows).to_pylist() == names[rows].tolist()
