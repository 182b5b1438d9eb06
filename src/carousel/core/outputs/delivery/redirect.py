"""What an owner's decisions about a destination come to, and the words for them."""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import asdict, replace
from numpy.typing import NDArray

from carousel.common.units import count
from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.state import COMMITTED
from carousel.core.catalog.succession import forgotten_redo
from carousel.core.catalog.trials import NO_ROW
from carousel.core.outputs.delivery.listings import OF_THE_PLACE
from carousel.core.outputs.delivery.owed import SETTLED, Mask, elsewhere, flagged, owed, to_collect
from carousel.core.outputs.replicas.needs import Tasks
from carousel.errors import BadInput, Conflict
from carousel.protocol.commands import Destination, DestinationChange
from carousel.protocol.location import check_fit, place_of

DELIVERED, ONCE_DELIVERED = np.uint8(r.TaskFlag.DELIVERED), r.TaskFlag.ONCE_DELIVERED


def destinations_after(
    campaign: Campaign, change: DestinationChange
) -> list[tuple[Campaign, Destination | None]]:
    """Give the campaign's, and then those of its own redos, whose outputs belong beside its own."""
    settings = {key: value for key, value in asdict(change).items() if value is not None}
    if settings.pop("remove") == bool(settings):
        raise BadInput("either give the destination's new settings, or remove it")
    base = campaign.destination
    if base is None and change.url:  # one that was removed lends its other settings
        base = [Destination(url=change.url), *campaign.destinations][-1]
    if settings and base is None:
        raise BadInput(f"{campaign.name} has no destination: give its URL")
    if base and change.until == "on_tape" and change.routes is None:
        _refuse_written_routes(base)
    after: list[tuple[Campaign, Destination | None]] = []
    for member in campaign.with_its_redos:
        new = replace(member.destination or base, **settings) if base and settings else None
        is_of_a_trial = member is not member.root and member.facts.replacing_from == NO_ROW
        if new and is_of_a_trial and (change.path or not member.destination):
            new = among_its_roots(new, member.root)
        after.append((member, new))
    return after


def among_its_roots(there: Destination, root: Campaign) -> Destination:
    """The outputs of a redo in a trial are the first to be delivered, and lie among the others."""
    return replace(there, path=there.path.replace("{campaign}", root.name))


def _refuse_written_routes(destination: Destination) -> None:
    """Only the owner knows which routes lead to tape."""
    if written := [route.url for route in destination.routes if route.until != "on_tape"]:
        raise BadInput(
            f"each route has its own `until`, so files for {', '.join(written)} would not wait "
            "for tape: give --routes too, with the `until` that each is to have"
        )


def change_destination(
    now: float, campaign: Campaign, change: DestinationChange
) -> tuple[str, list[r.Record]]:
    """Give the words and the records that the change comes to."""
    records: list[r.Record] = []
    anew = left_behind = waiting = removed = spared = leaving = 0
    for member, new in (after := destinations_after(campaign, change)):
        if new == member.destination:
            continue
        if new:
            check_fit(new)
        waiting += len(due := np.flatnonzero(owed(member, slice(None))))
        if new is None and len(due):
            records.append(r.OutputsFlagged(now, member.id, r.pack(due), r.TaskFlag.KEPT))
        if member.destinations and not (new and _places(new) <= _places(member.destinations[-1])):
            going, decided = to_collect(member, slice(None)), np.unique(member.being_removed())
            spared += len(np.setdiff1d(np.flatnonzero(going), decided))
            leaving += len(decided)
            records += _end_collection(now, member, bool(new) | going)
        if new and member.destinations and _asks_more(member.destination, new):
            flags = _settled(member)
            records += _owe_anew(now, member, kept := np.flatnonzero(flags == DELIVERED), new)
            anew += len(kept)
            left_behind += int(np.count_nonzero(flags == SETTLED))
        if new and _asks_more(member.destination, new):
            removed += int(np.count_nonzero(_settled(member) == r.TaskFlag.DROPPED))
        records.append(r.DestinationChanged(now, member.id, new))
    stops = f"; `collect` stops, with {count(spared, 'output')} left to remove" * bool(spared)
    if leaving:
        stops += (
            f"; the removal of {count(leaving, 'superseded output')} has begun and goes on, and "
            "the nodes keep their successors until it ends"
        )
    if change.remove:
        stay = f"; what it has not delivered stays on the nodes ({count(waiting, 'output')})"
        unkept = "; intermediate outputs that commit from now on go undelivered, once read"
        stops = unkept * may_make_intermediates(campaign) + stops
        return f"{campaign.name} has no destination" + stay * bool(waiting) + stops, records
    parts = [f"{campaign.name} delivers to {after[0][1]}"]
    if anew:
        parts.append(f"{count(anew, 'output')} delivered before will be delivered anew")
    if left_behind:
        parts.append(
            f"it does not apply to the {count(left_behind, 'output')} delivered and dropped before"
        )
    if removed:
        parts.append(
            f"it will never get the {count(removed, 'output')} already removed from the nodes: "
            "only a `redo` makes those again"
        )
    return "; ".join(parts) + stops, records


def may_make_intermediates(campaign: Campaign) -> bool:
    """Tell whether outputs may yet commit that only a destination would keep."""
    running = (it for it in campaign.with_its_redos if not it.ended)
    return campaign.root.spec.intermediate and any(it.spec.intermediate for it in running)


def replace_folder(now: float, root: Campaign, place: str, mark: str) -> list[r.Record]:
    """Give the records for a new folder at a family's place. It is a move to an empty one."""
    records: list[r.Record] = []
    for member in root.family:
        dropped = 0
        if member.destinations and place in _places(latest := member.destinations[-1]):
            flags = _settled(member)
            dropped = int(np.count_nonzero(flags == SETTLED))
            records += _taken_back(now, member, np.flatnonzero(flags == DELIVERED))
            if place == place_of(latest.url):
                settled = ~to_collect(member, slice(None))  # the others' files may have been copied
                records += _leave(now, member, r.TaskFlag.LISTED | r.TaskFlag.DELIVERED, settled)
            else:  # the manifests list files of these that the route no longer has
                records += _leave(now, member, r.TaskFlag.DELIVERED, flags == SETTLED)
        records.append(r.FolderReplaced(now, member.id, place, mark, dropped))
    return records


def deliver_again(now: float, member: Campaign) -> list[r.Record]:
    """Give the records by which all that the nodes still have is delivered or read back again."""
    return _taken_back(now, member, np.flatnonzero(_settled(member) == DELIVERED))


def deliver_missing(now: float, member: Campaign, tasks: Tasks) -> list[r.Record]:
    """Give the records by which these outputs, whose files have gone, are delivered again."""
    return _owe_anew(now, member, tasks, member.destinations[-1])


def undrop(now: float, member: Campaign, tasks: Tasks) -> list[r.Record]:
    """Return the records by which the nodes keep these outputs again, as if never dropped."""
    dropped = r.pack(tasks[flagged(member, tasks, r.TaskFlag.DROPPED)])
    flags = r.TaskFlag.DROPPED | r.TaskFlag.DELETED
    return [r.OutputsUnflagged(now, member.id, dropped, flags)] if dropped else []


def is_at_present_places(member: Campaign, removal: r.RemovalDecided) -> bool:
    """Tell whether the campaign still delivers to each place that the removal is for."""
    present, its = member.destination, removal.destination
    return bool(present and member.place == place_of(its.url) and _places(its) <= _places(present))


def _places(destination: Destination) -> set[str]:
    return set(map(place_of, destination.urls))


def _end_collection(now: float, member: Campaign, which: Mask) -> list[r.Record]:
    """A `collect` holds only for the places that it named."""
    doomed = flagged(member, slice(None), r.TaskFlag.DOOMED) & (member.state != COMMITTED)
    tasks = r.pack(np.flatnonzero(doomed & which))
    return [r.OutputsUnflagged(now, member.id, tasks, r.TaskFlag.DOOMED)] if tasks else []


def _leave(
    now: float, member: Campaign, arrived: r.TaskFlag, which: Mask | bool = True
) -> list[r.Record]:
    """Forget what the manifests of its place say. Outputs that have `arrived` went there."""
    records: list[r.Record] = []
    if len(rows := np.flatnonzero(flagged(member, slice(None), arrived))):
        records.append(r.OutputsFlagged(now, member.id, r.pack(rows), ONCE_DELIVERED))
    if len(rows := np.flatnonzero(flagged(member, slice(None), OF_THE_PLACE) & which)):
        records.append(r.OutputsUnflagged(now, member.id, r.pack(rows), OF_THE_PLACE))
    return records


def _owe_anew(now: float, member: Campaign, tasks: Tasks, new: Destination) -> list[r.Record]:
    """Take these deliveries back. What the manifests say holds until it moves to another place."""
    records = _taken_back(now, member, tasks)
    if place_of(new.url) != place_of(member.destinations[-1].url):
        records += _leave(now, member, r.TaskFlag.LISTED)
    elif len(listed := tasks[flagged(member, tasks, r.TaskFlag.LISTED)]):
        records.append(r.OutputsFlagged(now, member.id, r.pack(listed), r.TaskFlag.LISTED))
    return records


def _taken_back(now: float, member: Campaign, tasks: Tasks) -> list[r.Record]:
    """Make these delivered outputs owed again."""
    if not len(tasks):
        return []
    which = now, member.id, r.pack(tasks)
    return [r.DeliveriesUndone(*which), r.OutputsFlagged(*which, ONCE_DELIVERED)]


def accept_outputs(
    now: float, root: Campaign, beside: Sequence[Campaign]
) -> tuple[str, list[r.Record]]:
    """Call good the outputs of a family whose redo a restore has forgotten, `beside` others'.

    Tombstones say which files are gone. Only outputs in no manifest are looked for again, since
    a forgotten redo of a release before 0.4.0 may have replaced their files.
    """
    if unread := next((it for it in root.family if it.manifests_unread), None):
        raise Conflict(
            f"the manifests of {unread.name} at its destination have yet to be read since the "
            "restore: try again once `carousel status` no longer says so"
        )
    records: list[r.Record] = []
    sought = dropped = 0
    for member in root.family:
        # With no destination now, the tombstones at its last one have not been read.
        flags = _settled(member) * (elsewhere(member, slice(None)) | (not member.destination))
        gone = np.flatnonzero(flags == SETTLED)
        doubtful = ~flagged(member, gone, ONCE_DELIVERED) & bool(member.destination)
        dropped += int(np.count_nonzero(~doubtful))
        if len(gone := gone[doubtful]):
            sought += len(gone)
            records.append(r.DropsUndone(now, member.id, r.pack(gone)))
            records += _taken_back(now, member, gone)
        if len(kept := np.flatnonzero(flags == DELIVERED)):
            records.append(r.DeliveriesUndone(now, member.id, r.pack(kept)))
            if not member.destination:
                records.append(r.OutputsFlagged(now, member.id, r.pack(kept), r.TaskFlag.KEPT))
    words = f"the outputs that {root.name} has now count as good, though a redo was forgotten"
    if sought and (first := forgotten_redo(root)) and first not in beside:
        raise Conflict(
            f"the dropped outputs of {root.name} cannot be looked for while {first.name} is held: "
            f"its owner must first give `carousel accept {first.name}`"
        )
    if sought:
        words += (
            f"; {count(sought, 'output')} delivered and dropped before will be looked for at each "
            "destination that it has had, and count as undelivered until found"
        )
    if dropped:
        words += (
            f"; {count(dropped, 'output')} went to an earlier destination, where they are not "
            "looked for"
        )
    return words, records


def _settled(member: Campaign) -> NDArray[np.uint16]:
    """Whether each valid output has been delivered, and whether dropped."""
    return np.where(member.state == COMMITTED, member.flags & np.uint8(SETTLED), 0)


def _asks_more(old: Destination | None, new: Destination) -> bool:
    """An output is read back again before it is dropped."""
    if old is None or (old.url, old.path, old.routes) != (new.url, new.path, new.routes):
        return True
    return new.drop > old.drop or (old.until, new.until) == ("written", "on_tape")


def redo_warning(parent: Campaign, delivered: int) -> str:
    """Say what becomes of the files of those `delivered` outputs that a redo supersedes."""
    if not delivered:
        return ""
    were = f". {delivered:,} of the superseded outputs had been delivered"
    if not (destination := parent.destination):
        return f"{were}, and their files stay there"
    urls = ", ".join(destination.urls)
    until = f" until `carousel collect {parent.root.name}`" * ("{output_id}" in destination.path)
    return (
        f"{were} to {urls}. Their files stay there{until}, beside the new ones, and "
        "the manifests there say which stand"
    )
