"""Outputs that format 4 put in doubt. No new output is: only an owner excuses a failed process.

They committed while a failure passed for usual, which a later task lacked, and so may be cut off.
Their campaign is held until its owner redoes them, or excuses that failure with `may_fail`.
"""

import numpy as np
from numpy.typing import NDArray

from carousel.common.units import count
from carousel.core.catalog import bulk
from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import Campaign
from carousel.protocol import excuses
from carousel.protocol.alarms import Alarm


def among(campaign: Campaign, rows: NDArray[np.int32]) -> NDArray[np.bool_]:
    """Tell which of these tasks may have had a failure that their owner has not excused."""
    found = np.zeros(len(rows), np.bool_)
    for packed, counts in campaign.facts.doubts:
        if excuses.without(counts, campaign.spec.may_fail):
            found |= bulk.among(rows, r.unpack(packed))
    return found


def unexcused(campaign: Campaign) -> dict[str, int]:
    each = (excuses.without(counts, campaign.spec.may_fail) for _, counts in campaign.facts.doubts)
    return {name: times for left in each for name, times in left.items()}


def alarm(campaign: Campaign) -> Alarm | None:
    """Return the campaign's alarm, if such an output still stands."""
    flawed, failures = campaign.facts.flaws.get(r.Flaw.DOUBTFUL), unexcused(campaign)
    if not (flawed and failures):
        return None
    name = campaign.name
    message = (
        f"{count(flawed.outputs, 'output')} of {name} may be cut off: they committed while "
        f"{excuses.listed(failures)} counted as usual, and a later task did not have that. "
        "Redo them, or excuse the failure if it is harmless"
    )
    redo = f"carousel redo {campaign.root.name} --name NEW --doubtful"
    excuse = excuses.command(name, excuses.widened(campaign.spec.may_fail, failures))
    return Alarm("outputs_doubtful", name, message, (redo, excuse))


def task_names(root: Campaign) -> list[str]:
    """Return what `redo --doubtful` takes. A redo leaves it as it is, so that may be repeated."""
    rows = (
        np.flatnonzero(among(it, np.arange(it.tasks.count, dtype=np.int32))) for it in root.family
    )
    keys = [root.versions.keys(*pair) for pair in zip(root.family, rows, strict=True)]
    distinct = np.unique(np.concatenate(keys))
    if root.step:
        return list(map(str, distinct.tolist()))
    return list(root.tasks.names.take(distinct))
