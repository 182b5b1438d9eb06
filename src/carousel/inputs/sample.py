"""Cuts a campaign down to a trial that costs only a few mounts."""

import numpy as np
import polars as pl
import pyarrow as pa

from carousel.errors import BadInput

# More than one, so that a trial does not see a single run's files only.
SAMPLE_CARTRIDGES = 3


def sample(tasks: pa.Table, inventory: pa.Table, count: int) -> pa.Table:
    """`count` of the resolved tasks, in their order, from as few cartridges as will do.

    A task's home is the cartridge of its first input. Tasks that read fewer cartridges go first.
    """
    if count < 1:
        raise BadInput("a sample needs at least one task")
    if count >= tasks.num_rows:
        return tasks
    files = tasks["files"].combine_chunks()
    starts = files.offsets.to_numpy()[:-1] - files.offsets[0].as_py()
    labels = inventory["cartridge"].combine_chunks().dictionary_encode()
    cartridges = labels.indices.to_numpy()[files.flatten().to_numpy()]
    home = cartridges[starts]
    away = cartridges != np.repeat(home, files.value_lengths().to_numpy())
    strays = np.add.reduceat(away, starts, dtype=np.int32)

    held = np.bincount(home)
    tidy = np.bincount(home[strays == strays.min()], minlength=len(held))
    best = np.lexsort((-held, -tidy))
    enough = int(np.searchsorted(np.cumsum(held[best]), count)) + 1
    rows = np.flatnonzero(np.isin(home, best[: max(enough, SAMPLE_CARTRIDGES)]))
    near = pl.DataFrame({"row": rows, "home": home[rows], "strays": strays[rows]})
    # Take turns among the cartridges.
    turn = pl.int_range(pl.len()).over("home", "strays")
    chosen = near.sort("strays", turn, "row").head(count)["row"].sort()
    return tasks.take(chosen.to_arrow())
