import numpy as np

from carousel.coordinator.manifest import Books
from carousel.core.campaign import NO_NODE
from carousel.core.records import TaskFlag, TaskState

GOOD, WRITTEN_OFF = 0, 1
TASKS = {
    "open": (TaskState.OPEN, 0, (NO_NODE, NO_NODE)),
    "abandoned": (TaskState.ABANDONED, 0, (NO_NODE, NO_NODE)),
    "degraded": (TaskState.COMMITTED, 0, (WRITTEN_OFF, GOOD)),
    "lost": (TaskState.COMMITTED, 0, (WRITTEN_OFF, NO_NODE)),
    "dropped": (TaskState.COMMITTED, TaskFlag.DROPPED, (NO_NODE, NO_NODE)),
    "superseded": (TaskState.SUPERSEDED, 0, (NO_NODE, NO_NODE)),
}


def test_a_task_is_left_unless_its_output_is_on_a_node_or_delivered_or_redone():
    state, flags, holders = zip(*TASKS.values(), strict=True)
    columns = np.array(state, np.uint8), np.array(flags, np.uint8), np.array(holders, np.int16)
    books, names = Books(0, False, *columns, ["s1", None], set()), np.array(list(TASKS))
    assert names[books.rows("left")].tolist() == ["open", "abandoned", "lost"]
    assert names[books.rows("committed")].tolist() == ["degraded", "lost", "dropped"]
    assert books.rows("all").all()
