"""`collect`: the owner's word that superseded outputs are to leave the destination."""

from itertools import product

import numpy as np

from carousel.common.units import count
from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import TaskFlag, TaskState
from carousel.core.catalog.standing import stands
from carousel.core.catalog.state import Catalog
from carousel.core.catalog.steps import NONE
from carousel.core.catalog.succession import (
    Counts,
    forgotten_redo,
    has_lost_a_folder,
    is_delivered,
    replaced,
)
from carousel.core.outputs.deletion import scope
from carousel.core.outputs.delivery import delivery_items
from carousel.core.outputs.delivery.owed import (
    Mask,
    elsewhere,
    flagged,
    has_returned,
    to_collect,
    untold,
)
from carousel.core.outputs.delivery.redirect import is_at_present_places
from carousel.core.outputs.replicas.needs import Tasks
from carousel.errors import Conflict
from carousel.protocol.commands import Collect
from carousel.protocol.location import place_of


def collect(now: float, catalog: Catalog, command: Collect) -> tuple[str, list[r.Record], int]:
    """Give the words, the records and the number of outputs that the command comes to."""
    campaign = catalog.campaign(command.campaign)
    ends = _end_of_holds(now, campaign) if command.unreplaced else []
    if not ((members := [member for member in scope(campaign) if member.destination]) or ends):
        raise Conflict(f"{campaign.name} has no destination")
    if held := forgotten_redo(campaign):
        raise Conflict(f"a restore has forgotten a redo of {held.name}: see `carousel status`")
    records: list[r.Record] = []
    total = partly = plain = away = waiting = 0
    for member in members:
        rows = _candidates(member)
        delivered = flagged(member, rows, TaskFlag.DELIVERED)
        unlisted, own = elsewhere(member, rows), flagged(member, rows, TaskFlag.AT_OWN_PATH)
        relisted = np.zeros(len(rows), np.bool_)
        going = delivery_items.have_ids(member, rows) & (own | unlisted | ~delivered)
        plain += int(np.count_nonzero(delivered & ~going))
        if (going & unlisted).any() and _has_lost_only_manifests(member):
            relisted, unlisted = unlisted, np.zeros(len(rows), np.bool_)
        away += int(np.count_nonzero(going & unlisted))
        going &= ~unlisted
        if not command.unreplaced and going.any():
            safe = succeeded(catalog, member, rows, is_delivered)
            waiting += int(np.count_nonzero(going & delivered & ~safe))
            going &= safe
        goes_on = command.unreplaced and to_collect(member, slice(None)).any()
        if (going.any() or goes_on) and command.unreplaced != member.facts.collects_unreplaced:
            records.append(r.CollectGiven(now, member.id, command.unreplaced))
        if len(again := rows[going & flagged(member, rows, TaskFlag.COLLECTED)]):
            records.append(r.OutputsUnflagged(now, member.id, r.pack(again), TaskFlag.COLLECTED))
        if len(its := rows[going & relisted]):
            records.append(r.OutputsFlagged(now, member.id, r.pack(its), TaskFlag.LISTED))
        if going.any():
            records.append(r.OutputsFlagged(now, member.id, r.pack(rows[going]), TaskFlag.DOOMED))
            total += int(np.count_nonzero(going))
            partly += int(np.count_nonzero(flagged(member, rows[going], TaskFlag.AT_PLAIN_PATH)))
    words = f"{campaign.name} has no superseded output to collect"
    if total:
        present = {place_of(url): url for it in members for url in it.destinations[-1].urls}
        urls = ", ".join(present.values())
        words = f"{count(total, 'superseded output')} of {campaign.name} will leave {urls} for good"
        ever = {
            route.url
            for it in members
            for routes in delivery_items.routings(it)
            for route in routes
        }
        if left := sorted(url for url in ever if place_of(url) not in present):
            words += f"; their files stay at {', '.join(left)}, to which it has no route now"
    if unlisted_members := [it for it in members if _has_no_manifests(it)]:
        records += [r.OutputsFlagged(now, it.id, b"", TaskFlag.DOOMED) for it in unlisted_members]
        words += "; its destination gets the manifests that it lacks"
    if ends:
        records += ends
        words += "; no removal goes on at a former place, and no superseded output is held any more"
    kept = {
        "of them also have files at an earlier path with no {output_id}, which stay": partly,
        "stay until their successors are delivered, unless you add --unreplaced": waiting,
        "stay, since their paths have no {output_id}": plain,
        "stay where they went before this destination had manifests of them": away,
    }
    return words + "".join(f"; {n:,} {why}" for why, n in kept.items() if n), records, total


def _end_of_holds(now: float, campaign: Campaign) -> list[r.Record]:
    """Return the records that end the two waits which may never end by themselves: for a place
    that was left, and for the successor of a held output.
    """
    records: list[r.Record] = []
    for (number, hold), member in product(campaign.root.facts.holds.items(), scope(campaign)):
        if not (removal := hold.removal):
            held = r.unpack(hold.successors.get(member.id, b""))
            if tasks := r.pack(held[member.state[held] == TaskState.SUPERSEDED]):
                records.append(r.SuccessorsReleased(now, member.id, number, tasks))
        elif removal.campaign == member.id and not is_at_present_places(member, removal):
            records.append(r.PathsRemoved(now, member.id, number, len(removal.paths)))
    return records


def _has_lost_only_manifests(member: Campaign) -> bool:
    """Say whether its unlisted outputs went to its present places, of which one was replaced. Their
    files may still be at the others.
    """
    places = {place_of(there.url) for there in member.destinations}
    return has_lost_a_folder(member) and len(places) == 1


def _has_no_manifests(member: Campaign) -> bool:
    """Say whether 0.3.0 delivered all. Any `collect`, even of nothing, starts retractions."""
    facts = member.facts
    return bool(facts.delivered and not (facts.collects or member.root.facts.manifests))


def _candidates(member: Campaign) -> Tasks:
    """Give the superseded outputs that no `collect` has taken at the present destination. One that
    was collected at another counts only if the manifests here list it.
    """
    rows = np.flatnonzero(member.state == TaskState.SUPERSEDED)
    if has_returned(member) and (elsewhere(member, rows) & untold(member, rows)).any():
        raise Conflict(
            f"{member.name} has yet to read the manifests of the destination that it has come back "
            f"to: try again once `carousel why {member.name}` has nothing left to list"
        )
    gone = flagged(member, rows, TaskFlag.COLLECTED) & ~flagged(member, rows, TaskFlag.LISTED)
    return np.extract(~(gone | flagged(member, rows, TaskFlag.DOOMED)), rows)


def succeeded(catalog: Catalog, member: Campaign, rows: Tasks, counts: Counts) -> Mask:
    """Tell which of these superseded outputs have in their place standing ones that count."""
    versions, found = member.root.versions, np.zeros(len(rows), np.bool_)
    keys = versions.keys(member, rows)
    for successor, at, its in versions.locate(keys):
        found[at] = stands(catalog, successor, its) & counts(successor, its)
    if (step := member.step) and step.dissolved:
        lasts = step.previous.values[step.row.values[keys]]
        gone = step.is_dissolved.values[keys] & (lasts != NONE)
        found[gone] = replaced(catalog, member, lasts[gone], counts)
    return found
