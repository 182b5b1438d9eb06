"""What an owner's decisions about a destination come to, and the words for them."""

import numpy as np
from msgspec.structs import asdict, replace
from numpy.typing import NDArray

from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.state import COMMITTED
from carousel.core.catalog.succession import forgotten_redo
from carousel.core.outputs.route import SETTLED, owed
from carousel.errors import BadInput, Conflict
from carousel.protocol.commands import Destination, DestinationChange, Redo
from carousel.protocol.location import place_of
from carousel.units import count

DELIVERED = np.uint8(r.TaskFlag.DELIVERED)


def change_destination(
    now: float, campaign: Campaign, change: DestinationChange
) -> tuple[str, list[r.Record]]:
    """It holds for the campaign's own redos too, whose outputs belong beside its own."""
    settings = {key: value for key, value in asdict(change).items() if value is not None}
    if settings.pop("remove") == bool(settings):
        raise BadInput("either give the destination's new settings, or remove it")
    base = campaign.destination
    if base is None and change.url:  # one that was removed lends its other settings
        base = [Destination(url=change.url), *campaign.destinations][-1]
    if settings and base is None:
        raise BadInput(f"{campaign.name} has no destination: give its URL")
    records: list[r.Record] = []
    anew = left_behind = waiting = 0
    for member in campaign.with_its_redos:
        new = replace(member.destination or base, **settings) if base and settings else None
        if new == member.destination:
            continue
        waiting += len(due := np.flatnonzero(owed(member, slice(None))))
        if new is None and len(due):
            records.append(r.OutputsFlagged(now, member.id, r.pack(due), r.TaskFlag.KEPT))
        if new and member.destinations and _asks_more(member.destinations[-1], new):
            flags = _settled(member)
            if len(kept := np.flatnonzero(flags == DELIVERED)):
                records.append(r.DeliveriesUndone(now, member.id, r.pack(kept)))
            anew += len(kept)
            left_behind += int(np.count_nonzero(flags == SETTLED))
        records.append(r.DestinationChanged(now, member.id, new))
    if base is None or not settings:
        stay = f"; what it has not delivered stays on the nodes ({count(waiting, 'output')})"
        return f"{campaign.name} has no destination" + stay * bool(waiting), records
    parts = [f"{campaign.name} delivers to {replace(base, **settings)}"]
    if anew:
        parts.append(f"{count(anew, 'output')} delivered before will be delivered anew")
    if left_behind:
        parts.append(
            f"it does not apply to the {count(left_behind, 'output')} delivered and dropped before"
        )
    return "; ".join(parts), records


def accept_outputs(now: float, root: Campaign) -> tuple[str, list[r.Record]]:
    """A forgotten redo may have replaced delivered files, so they are looked for again.

    Dropped ones are spared that if the redo has been given again: their owner may have moved them
    on, and they would then be called lost.
    """
    records: list[r.Record] = []
    sought = dropped = 0
    for member in root.family:
        flags = _settled(member)
        gone = np.flatnonzero(flags == SETTLED)
        if len(gone) and _has_one_place(member) and not root.facts.redone_again:
            sought += len(gone)
            records.append(r.DropsUndone(now, member.id, r.pack(gone)))
            records.append(r.DeliveriesUndone(now, member.id, r.pack(gone)))
        else:
            dropped += len(gone)
        if len(kept := np.flatnonzero(flags == DELIVERED)):
            records.append(r.DeliveriesUndone(now, member.id, r.pack(kept)))
            if not member.destination:
                records.append(r.OutputsFlagged(now, member.id, r.pack(kept), r.TaskFlag.KEPT))
    words = f"the outputs of {root.name} count as good, whatever redos the restore has forgotten"
    if sought and (first := forgotten_redo(root)) and first is not root:
        raise Conflict(
            f"the dropped outputs of {root.name} cannot be looked for while {first.name} is held: "
            f"first `carousel resume {first.name}`"
        )
    if sought:
        words += (
            f"; {count(sought, 'output')} delivered and dropped before will be looked for at the "
            "destination, and any that has yet to be found there counts as lost"
        )
    if dropped:
        words += (
            f"; {count(dropped, 'output')} delivered and dropped before will not be looked for "
            "again, though such a redo may have replaced the files: check the destination"
        )
    return words, [*records, r.OutputsAccepted(now, root.id)]


def _has_one_place(member: Campaign) -> bool:
    """Otherwise nothing says where each of its outputs was delivered."""
    places = {(place_of(there.url), there.path) for there in member.destinations}
    return bool(member.destination) and len(places) == 1


def _settled(member: Campaign) -> NDArray[np.uint8]:
    """Whether each valid output has been delivered, and whether dropped."""
    return np.where(member.state == COMMITTED, member.flags & np.uint8(SETTLED), 0)


def _asks_more(old: Destination, new: Destination) -> bool:
    """An output is read back again before it is dropped, and before it replaces another."""
    moved = (old.url, old.path) != (new.url, new.path)
    return moved or new.drop > old.drop or new.replace_superseded > old.replace_superseded


def destination_of_redo(parent: Campaign, redo: Redo) -> Destination | None:
    if parent.destination and redo.replace_superseded:
        return replace(parent.destination, replace_superseded=True)
    return parent.destination


def neighbours(redone: Campaign, destination: Destination) -> str:
    """How old files that stay get on with the new. A step is redone under its own name."""
    words = ["{attempt}"] if redone.step else ["{attempt}", "{campaign}"]
    apart = any(word in destination.path for word in words)
    return "beside the new ones" if apart else "and keep out new files of the same path"


def redo_warning(parent: Campaign, redo: Redo, delivered: int) -> str:
    """What becomes of the files of those `delivered` outputs that a redo supersedes."""
    destination, name = destination_of_redo(parent, redo), parent.name if parent.step else redo.name
    if not delivered:
        return ""
    were = f". {delivered:,} of the superseded outputs had been delivered"
    if destination is None:
        return f"{were}, and their files stay there"
    if destination.replace_superseded:
        return f"{were} to {destination.url}. Their files go as the new ones arrive"
    fate = neighbours(parent, destination)
    return (
        f"{were} to {destination.url}. Their files stay there, {fate}, unless you add "
        f"--replace-superseded, now or with `carousel amend {name}`"
    )
