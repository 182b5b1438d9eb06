"""Ends the hold that a restore puts on campaigns, and says first what then happens unasked.

A restore forgets decisions, and cannot know which. So only a decision of its own ends the hold.
"""

from collections.abc import Iterator

import numpy as np

from carousel.common.units import count
from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import Campaign, with_all_made_from
from carousel.core.catalog.state import Catalog
from carousel.core.catalog.ties import head_of
from carousel.core.outputs.delivery.redirect import accept_outputs
from carousel.core.steps.intermediates import is_intermediate, on_the_nodes
from carousel.errors import Conflict


def accept(now: float, catalog: Catalog, named: Campaign) -> tuple[str, list[r.Record]]:
    """Accept all of this campaign's production that has its owner."""
    owner, head = catalog.owner_of(named), head_of(named.root.supplies or named)
    held = [it for it in _roots(head) if it.awaits_acceptance]
    own = [it for it in held if catalog.owner_of(it) == owner]
    words: list[str] = []
    records: list[r.Record] = []
    for root in own:
        if root.facts.redo_forgotten:
            called_good, sought = accept_outputs(now, root, own)
            words.append(called_good)
            records += sought
        words += [it for member in root.family for it in _follows(member)]
        records.append(r.OutputsAccepted(now, root.id))
    if others := [it.name for it in held if it not in own]:
        words.append(f"only their own owners or an operator can accept {', '.join(others)}")
    names = ", ".join(it.name for it in own)
    start = f"the restore is accepted for {names}" if own else f"{named.name} needs no acceptance"
    return "; ".join([start, *words]), records


def resumed(campaign: Campaign, *, changes: bool) -> str:
    """Return the answer to `resume`, which must not pass for an acceptance."""
    if not (root := campaign.held_by):
        return f"{campaign.name} may run"
    if not root.awaits_acceptance:
        return f"{campaign.name} may run" + f" once {root.name} does" * (root is not campaign.root)
    held = (
        f"a restore holds {campaign.name}, and `resume` does not end that. Give each command "
        f"since the backup again, and then `carousel accept {root.name}`"
    )
    if not changes:
        raise Conflict(held)
    return f"{campaign.name} is resumed, but {held}"


def _roots(head: Campaign) -> Iterator[Campaign]:
    for member in with_all_made_from(head):
        if member is member.root:
            yield from filter(None, (member.step and member.step.supplier, member))


def _follows(member: Campaign) -> Iterator[str]:
    name, facts = member.name, member.facts
    if not (member.ended or facts.paused or facts.phase == r.Phase.SUSPENDED):
        yield f"{name} runs revision {member.revision} of its command"
    if there := member.destination:
        yield f"{name} delivers to {there.url}" + ", and drops what has arrived" * there.drop
    if is_intermediate(member) and (kept := int(np.count_nonzero(on_the_nodes(member)))):
        yield (
            f"{name} is intermediate, so the {count(kept, 'output')} that it has will be removed "
            "for good once read"
        )
