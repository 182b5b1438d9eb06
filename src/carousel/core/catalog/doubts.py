"""Outputs that format 4 put in doubt. No new output is: only an owner excuses a failed process.

They committed while a failure passed for usual, which a later task lacked, and so may be cut off.
Their campaign is held until its owner redoes them, or excuses that failure with `may_fail`.
"""

import numpy as np
from numpy.typing import NDArray

from carousel.common.units import count
from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import Campaign
from carousel.protocol import excuses
from carousel.protocol.alarms import Alarm


def _unexcused(campaign: Campaign) -> tuple[NDArray[np.int32], dict[str, int]]:
    """Return the tasks, whatever has become of their outputs, and what they may have had."""
    tasks, failures = np.zeros(0, np.int32), dict[str, int]()
    for packed, counts in campaign.facts.doubts:
        if left := excuses.without(counts, campaign.spec.may_fail):
            tasks, failures = np.union1d(tasks, r.unpack(packed)), failures | left
    return tasks, failures


def alarm(campaign: Campaign) -> Alarm | None:
    """Return the campaign's alarm, if such an output still stands."""
    if not campaign.facts.doubts:
        return None
    tasks, failures = _unexcused(campaign)
    if not (outputs := np.count_nonzero(campaign.state[tasks] == r.TaskState.COMMITTED)):
        return None
    name = campaign.name
    message = (
        f"{count(int(outputs), 'output')} of {name} may be cut off: they committed while "
        f"{excuses.listed(failures)} counted as usual, and a later task did not have that. "
        "Redo them, or excuse the failure if it is harmless"
    )
    redo = f"carousel redo {campaign.root.name} --name NEW --doubtful"
    excuse = excuses.command(name, excuses.widened(campaign.spec.may_fail, failures))
    return Alarm("outputs_doubtful", name, message, (redo, excuse))


def task_names(root: Campaign) -> list[str]:
    """Return what `redo --doubtful` takes. A redo leaves it as it is, so that may be repeated."""
    keys = [root.versions.keys(member, _unexcused(member)[0]) for member in root.family]
    distinct = np.unique(np.concatenate(keys))
    if root.step:
        return list(map(str, distinct.tolist()))
    return list(root.tasks.names.take(distinct))
