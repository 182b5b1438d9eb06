"""Applies the records that say where a campaign's outputs have been delivered."""

from collections.abc import Callable
from typing import Any

import numpy as np

from carousel.common.units import count
from carousel.core.catalog import history, holds
from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import NO_NODE, Campaign, Decision
from carousel.core.catalog.records import TaskFlag
from carousel.protocol.commands import Destination
from carousel.protocol.location import place_of


def change_destination(campaign: Campaign, new: Destination | None) -> None:
    facts, left = campaign.facts, [place_of(old.url) for old in campaign.destinations[-1:]]
    if new and [place := place_of(new.url)] != left:
        _remember_place(campaign)
        facts.destination_untried, facts.folder_mark = True, facts.earlier_marks.get(place, "")
    facts.later_destinations.append(new)


def doubt(campaign: Campaign, restore: r.RestoredFromBackup) -> None:
    """Note that the restore may have lost deliveries and decisions."""
    if not restore.at:  # it is from a release that had no manifests, and spared nothing
        return
    campaign.facts.manifests_read = []
    if restore.holds:
        campaign.root.facts.restored |= _goes_on_unasked(campaign)
    elif campaign.root.spec.intermediate and not campaign.destination:
        only_here = campaign.flags & np.uint16(TaskFlag.DELIVERED | TaskFlag.DROPPED) == 0
        if (only_here & (campaign.state >= r.TaskState.COMMITTED)).any():
            campaign.root.facts.spared_floor = restore.floor


def _goes_on_unasked(campaign: Campaign) -> bool:
    """Say whether a task of it may yet run, or an output be delivered or removed."""
    facts = campaign.facts
    if campaign.is_download:  # it has no command and no output, and its caller is waiting
        return False
    if not campaign.ended or facts.half_redone:
        return True
    there = campaign.destination
    if there and facts.delivered < facts.counts[r.TaskState.COMMITTED]:
        return True
    removes = campaign.root.spec.intermediate or (there and there.drop)
    if not (removes or facts.collects or campaign.redone_total):
        return False

    def has(flag: TaskFlag) -> Any:
        return campaign.flags & np.uint16(flag) > 0

    pending = has(TaskFlag.DOOMED) & ~has(TaskFlag.COLLECTED)
    if there:
        pending |= (campaign.state == r.TaskState.COMMITTED) & ~has(TaskFlag.DELIVERED)
    if removes:
        pending |= (campaign.state >= r.TaskState.COMMITTED) & ~has(TaskFlag.DROPPED)
    return bool(pending.any())


def _outputs_accepted(root: Campaign, record: r.OutputsAccepted) -> None:
    forgot = " that forgot a redo" * root.facts.redo_forgotten
    root.facts.restored, root.facts.redo_forgotten, root.facts.spared_floor = False, False, 0
    history.decided(root, record, f"accepted after a restore{forgot}")


def _flagged(campaign: Campaign, record: r.OutputsFlagged) -> None:
    facts, tasks = campaign.facts, r.unpack(record.tasks)
    if record.flags & TaskFlag.DELIVERED:
        facts.delivered += len(tasks) - _delivered_among(campaign, tasks)
        facts.destination_untried = False
        facts.finished_at = facts.finished_at and record.at
    facts.collects |= bool(record.flags & TaskFlag.DOOMED)
    campaign.flags[tasks] |= np.uint16(record.flags)
    campaign.touch(tasks)


def _unflagged(campaign: Campaign, record: r.OutputsUnflagged) -> None:
    tasks = r.unpack(record.tasks)

    def has(flag: TaskFlag) -> Any:
        return campaign.flags[tasks] & np.uint16(flag) > 0

    if record.flags & TaskFlag.DOOMED:
        here = has(TaskFlag.LISTED) | has(TaskFlag.ONCE_DELIVERED) & ~has(TaskFlag.DELIVERED)
        stopped = here & has(TaskFlag.DOOMED) & ~has(TaskFlag.COLLECTED)
        stopped &= ~np.isin(tasks, campaign.being_removed())
        campaign.facts.collects_stopped += int(np.count_nonzero(stopped))
    if record.flags & TaskFlag.DELETED:
        valid = campaign.state[tasks] == r.TaskState.COMMITTED
        campaign.facts.deleted -= int(np.count_nonzero(valid & has(TaskFlag.DELETED)))
    _unflag(campaign, tasks, record.flags)


def _unflag(campaign: Campaign, tasks: Any, flags: TaskFlag) -> None:
    campaign.flags[tasks] &= ~np.uint16(flags)
    campaign.touch(tasks)


def _delivered_among(campaign: Campaign, tasks: Any) -> int:
    return int(np.count_nonzero(campaign.flags[tasks] & np.uint16(TaskFlag.DELIVERED)))


def _deliveries_undone(campaign: Campaign, record: r.DeliveriesUndone) -> None:
    _remember_place(campaign)
    campaign.facts.delivered -= _delivered_among(campaign, tasks := r.unpack(record.tasks))
    _unflag(campaign, tasks, TaskFlag.DELIVERED | TaskFlag.LISTED | TaskFlag.ONCE_DELIVERED)


def _drops_undone(campaign: Campaign, record: r.DropsUndone) -> None:
    tasks, bits = r.unpack(record.tasks), np.zeros(campaign.tasks.count, np.uint8)
    earlier = np.unpackbits(np.frombuffer(campaign.facts.undropped, np.uint8))[: len(bits)]
    bits[: len(earlier)], bits[tasks] = earlier, 1
    campaign.facts.undropped = np.packbits(bits).tobytes()
    campaign.holders[tasks] = NO_NODE
    _unflag(campaign, tasks, TaskFlag.DROPPED)


def _collect_given(campaign: Campaign, record: r.CollectGiven) -> None:
    campaign.facts.collects_unreplaced = record.unreplaced


def _folder_marked(campaign: Campaign, record: r.FolderMarked) -> None:
    campaign.facts.folder_mark = record.mark


def _route_marked(root: Campaign, record: r.RouteMarked) -> None:
    root.facts.earlier_marks[record.place] = record.mark


def _routes_matched(root: Campaign, record: r.RoutesMatched) -> None:
    root.facts.matched_routes += record.patterns


def unmatched_routes(campaign: Campaign) -> list[str]:
    """Return the patterns of its routes that no delivered file has matched. Release 0.5.0 kept no
    record of that, so its campaigns have none.
    """
    facts, routes = campaign.root.facts, campaign.destination.routes if campaign.destination else ()
    if not (routes and facts.declared.strict_inputs) or campaign.root.is_sample:
        return []
    return [it for route in routes for it in route.files if it not in facts.matched_routes]


def _folder_replaced(campaign: Campaign, record: r.FolderReplaced) -> None:
    campaign.facts.earlier_marks[record.place] = record.mark
    if any(place_of(there.url) == record.place for there in campaign.destinations[-1:]):
        campaign.facts.folder_mark = record.mark
    what = f"{record.place} was replaced, and gets the outputs that the nodes still have"
    if record.dropped:
        what += f", but not the {count(record.dropped, 'output')} delivered and dropped before"
    history.decided(campaign, record, what)


def _manifested(root: Campaign, record: r.Manifested) -> None:
    root.facts.manifests[record.place] = record.number


def _manifests_read(root: Campaign, record: r.ManifestsRead) -> None:
    root.facts.manifests_read = [*(root.facts.manifests_read or ()), record.place]
    root.facts.manifests |= {record.place: record.number} if record.number else {}
    if record.forgotten:
        what = (
            f"a restore forgot outputs whose files stay at {record.place}, beside those made "
            "again: go by the manifests there, and not by a glob"
        )
        root.facts.decisions.append(Decision(record.at, what))


def _redo_forgotten(root: Campaign, _: r.RedoForgotten) -> None:
    root.facts.redo_forgotten = True


def _remember_place(campaign: Campaign) -> None:
    """Call this before its facts cease to show that outputs have gone to its latest destination."""
    facts = campaign.facts
    if facts.folder_mark or (facts.delivered and not facts.destination_untried):
        for there in campaign.destinations[-1:]:
            facts.earlier_marks[place_of(there.url)] = facts.folder_mark


APPLIERS: dict[type, Callable[[Campaign, Any], None]] = {
    r.OutputsFlagged: _flagged,
    r.OutputsUnflagged: _unflagged,
    r.DeliveriesUndone: _deliveries_undone,
    r.DropsUndone: _drops_undone,
    r.CollectGiven: _collect_given,
    r.SuccessorsHeld: holds.hold,
    r.SuccessorsReleased: holds.release,
    r.RemovalDecided: holds.decide,
    r.PathsRemoved: holds.note_removed,
    r.FolderMarked: _folder_marked,
    r.RouteMarked: _route_marked,
    r.RoutesMatched: _routes_matched,
    r.FolderReplaced: _folder_replaced,
    r.OutputsAccepted: _outputs_accepted,
    r.FolderNamed: lambda *_: None,
    r.Manifested: _manifested,
    r.ManifestsRead: _manifests_read,
    r.RedoForgotten: _redo_forgotten,
}
