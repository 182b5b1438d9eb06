"""Tasks that wait for a storage node which is away.

What they pin on the other nodes counts against their campaign's budget. Otherwise the readers of
one hot file would fill those nodes, and stop every other campaign. Since that still stops those
which share its inputs, such a file is soon read again.
"""

import math

import numpy as np

from carousel.core.context import Context
from carousel.core.records import TaskState
from carousel.core.scheduler.buffer import STAGED, Buffer
from carousel.core.scheduler.demand import Ints
from carousel.core.scheduler.dispatch import SHARED_CLAIMS
from carousel.core.scheduler.lanes import WIDE_READERS, Lanes

RESTART_SHARE = 1 / 6  # of the storage grace: a node that only restarts is back by then
HARMFUL_SHARE = 1 / 8  # of the live buffer


def review(context: Context, buffer: Buffer, lanes: Lanes) -> None:
    _weigh(buffer, lanes)
    live, claims = lanes.live.values(), context.catalog.files.claims.data
    if sum([lane.stranded_bytes for lane in live]) <= HARMFUL_SHARE * buffer.room_bytes:
        return
    for store in buffer.stores:
        if store.node.away and context.now >= store.node.away_since + restart_s(context):
            staged = [copy for copy in store.copies.values() if copy.state is STAGED]
            # Forgotten, not deleted: the node's hello will offer them again.
            buffer.removed(store, [c.id for c in staged if claims[c.file] >= SHARED_CLAIMS])


def restart_s(context: Context) -> float:
    return RESTART_SHARE * context.settings.storage_grace_s


def _weigh(buffer: Buffer, lanes: Lanes) -> None:
    """Bring each lane's `awaited` and `stranded_bytes` up to date."""
    away = {
        store.node.facts.id: [c.file for c in store.copies.values() if c.state is STAGED]
        for store in buffer.stores
        if store.node.away
    }
    awaited: dict[int, list[int]] = {}
    for node, files in away.items():
        for campaign, _, tasks in _readers(lanes, files):
            if (lanes.all[campaign].campaign.state[tasks] == TaskState.OPEN).any():
                awaited.setdefault(campaign, []).append(node)
    pinned: dict[int, int] = {}
    if not all(lanes.all[campaign].single for campaign in awaited):
        pinned = _pinned_bytes(buffer, lanes, [file for files in away.values() for file in files])
    for lane in lanes.live.values():
        lane.awaited = awaited.get(lane.id, [])
        if lane.stranded_bytes != pinned.get(lane.id, 0):
            lane.stranded_bytes, lanes.churn_bytes = pinned.get(lane.id, 0), math.inf


def _pinned_bytes(buffer: Buffer, lanes: Lanes, away: list[int]) -> dict[int, int]:
    here, pinned = [file for file in buffer.by_file if buffer.servable_at[file]], {}
    for number, files, tasks in _readers(lanes, here):
        campaign = lanes.all[number].campaign
        counts = campaign.tasks.offsets[tasks + 1] - campaign.tasks.offsets[tasks]
        lacking = np.isin(campaign.tasks.inputs_of(tasks), away)
        waits = np.logical_or.reduceat(lacking, np.cumsum(counts) - counts)
        waits &= campaign.state[tasks] == TaskState.OPEN
        pinned[number] = sum([buffer.by_file[file].size for file in set(files[waits].tolist())])
    return pinned


def _readers(lanes: Lanes, files: list[int]) -> list[tuple[int, Ints, Ints]]:
    return list(lanes.readers.of(np.array(files, np.int32), WIDE_READERS)) if lanes.readers else []
