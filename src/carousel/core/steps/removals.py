"""Which intermediate outputs a command would have removed at once, so that it can ask first."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np

from carousel.common.units import count
from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.claims import claimed_by, consumed_by, consumers, live_readers
from carousel.core.catalog.records import Phase, TaskState
from carousel.core.catalog.state import Catalog
from carousel.core.catalog.steps import Ints
from carousel.core.outputs.retention import has_lost_its_destination
from carousel.core.steps.intermediates import DELIVERED, DROPPED, is_intermediate, on_the_nodes
from carousel.protocol.commands import Outcome


@dataclass(slots=True)
class _Supposed:
    """How the command would leave the campaign whose outputs are at stake."""

    root: Campaign
    members: list[Campaign]  # whose outputs are to be looked at
    onlookers: list[int]
    step: Campaign | None = None  # it gives up the claims
    abandoned: Ints | None = None  # of these rows, or else it is cancelled


def foresee(
    catalog: Catalog, records: Sequence[r.Record], outcome: Outcome, portion: int
) -> Iterator[int]:
    """Add to the outcome at most how many outputs these records would make go.

    Yield the size of each part of the work, of about `portion` rows at most, before doing it.
    """
    if not (supposed := _suppose(catalog, records)):
        return
    root, going, for_good = supposed.root, 0, 0
    for member in supposed.members:
        for start in range(0, tasks := member.tasks.count, portion):
            yield (end := min(start + portion, tasks)) - start
            delivered = member.flags[_going(supposed, member, start, end)] & DELIVERED > 0
            going, for_good = going + len(delivered), for_good + int(np.count_nonzero(~delivered))
    words = ""
    if going:
        # Only the ledger knows which files the patterns leave out.
        patterns = any(c.spec.outputs_of and c.spec.outputs_of.files for c in root.readers)
        words = (
            f"; {'up to ' * patterns}{count(going, 'intermediate output')} of {root.name} "
            f"{'is' if going == 1 else 'are'} removed from the storage nodes at once"
        )
        if for_good:
            words += ", for good" if for_good == going else f", {for_good:,} of them for good"
    if supposed.onlookers and not supposed.step:
        names = ", ".join(catalog.campaigns[number].name for number in supposed.onlookers)
        words += f"; no output goes for having been read by another owner's step ({names})"
    outcome.removed_outputs = going
    outcome.message += words


def _suppose(catalog: Catalog, records: Sequence[r.Record]) -> _Supposed | None:
    members = []
    for record in records:
        match record:
            case r.PhaseChanged(phase=Phase.CANCELLED):
                return _giving_up(catalog.campaigns[record.campaign], None)
            case r.TasksChanged(state=TaskState.ABANDONED):
                return _giving_up(catalog.campaigns[record.campaign], r.unpack(record.tasks))
            case r.Reconfigured() if record.spec.intermediate:
                member = catalog.campaigns[record.campaign]
                discards = record.spec.discard_unread > member.spec.discard_unread
                members += [member] * (discards or not member.spec.intermediate)
    if not members:
        return None
    root = members[0].root
    onlookers = root.facts.onlookers if root.spec.intermediate else catalog.onlookers(root)
    return _Supposed(root, members, onlookers)


def _giving_up(campaign: Campaign, rows: Ints | None) -> _Supposed | None:
    if not campaign.step:
        return None
    root = campaign.step.parent
    members = list(filter(is_intermediate, root.family))
    return _Supposed(root, members, root.facts.onlookers, campaign, rows)


def _going(supposed: _Supposed, member: Campaign, start: int, end: int) -> Ints:
    root, rows = supposed.root, start + np.flatnonzero(on_the_nodes(member, start, end))
    flags, keys = member.flags[rows], root.versions.keys(member, rows)
    cancelled = supposed.step if supposed.abandoned is None else None
    going = np.zeros(len(rows), np.bool_)
    for reader, step in consumers(root, supposed.onlookers):
        if reader is not cancelled:
            going |= consumed_by(reader, step, keys)
    going &= (
        flags & DELIVERED > 0 if member.destination else ~has_lost_its_destination(member, rows)
    )
    for reader, step in live_readers(root):
        patterns = bool(reader.spec.outputs_of and reader.spec.outputs_of.files)
        if reader is supposed.step:  # what it does not claim now does not go by its doing
            going &= claimed_by(reader, step, keys, False)
        if reader is not cancelled:
            abandoned = supposed.abandoned if reader is supposed.step else None
            going &= ~claimed_by(reader, step, keys, patterns, abandoned)
    if supposed.step or is_intermediate(member):
        return np.asarray(rows[going])
    superseded = member.state[start:end] == TaskState.SUPERSEDED
    superseded &= member.flags[start:end] & DROPPED == 0
    return np.asarray(np.r_[rows[going], start + np.flatnonzero(superseded)])
