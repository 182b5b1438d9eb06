"""Cuts a campaign down to a trial that costs only a few mounts."""

import numpy as np
import polars as pl
import pyarrow as pa

from carousel.core.catalog.bulk import DATASET, FIELD, TaskBatch
from carousel.errors import BadInput
from carousel.inputs.archive import PART_FILES, Archive

# More than one, so that a trial does not see a single run's files only.
SAMPLE_CARTRIDGES = 3


def sample(tasks: pa.Table, archive: Archive, count: int) -> pa.Table:
    """`count` of the resolved tasks, in their order, from as few cartridges as will do.

    A task's home is the cartridge of its first input. Tasks that read fewer cartridges go first.
    """
    if count < 1:
        raise BadInput("a sample needs at least one task")
    if count >= tasks.num_rows:
        return tasks
    batch, numbers = TaskBatch(tasks), dict[str, int]()
    starts, cartridges = batch.offsets[:-1], np.empty(len(batch.inputs), np.int32)
    for start in range(0, len(cartridges), PART_FILES):
        part = slice(start, start + PART_FILES)
        labels = archive.column("cartridge", batch.inputs[part])
        for label in labels.unique(maintain_order=True):
            numbers.setdefault(label, len(numbers))
        cartridges[part] = labels.replace_strict(numbers).to_numpy()
    home = cartridges[starts]
    away = cartridges != np.repeat(home, np.diff(batch.offsets))
    strays = np.add.reduceat(away, starts, dtype=np.int32)

    held = np.bincount(home)
    tidy = np.bincount(home[strays == strays.min()], minlength=len(held))
    best = np.lexsort((-held, -tidy))
    enough = int(np.searchsorted(np.cumsum(held[best]), count)) + 1
    rows = np.flatnonzero(np.isin(home, best[: max(enough, SAMPLE_CARTRIDGES)]))
    near = pl.DataFrame({"row": rows, "home": home[rows], "strays": strays[rows]})
    # Take turns among the cartridges.
    turn = pl.int_range(pl.len()).over("home", "strays")
    chosen = near.sort("strays", turn, "row").head(count)["row"].sort().to_numpy()
    table = batch.table(chosen)
    for name, cells in batch.columns.items():
        table = table.append_column(FIELD + name, cells.array(chosen))
    return table.append_column(DATASET, batch.datasets.array(chosen)) if batch.datasets else table
