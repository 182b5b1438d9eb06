"""Records what the manifests at a campaign's destination say of where its outputs' files are."""

from collections import defaultdict
from collections.abc import Iterable

from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.deliveries import unmatched_routes
from carousel.core.catalog.records import TaskFlag
from carousel.core.context import Context
from carousel.protocol.delivery import Entry
from carousel.protocol.patterns import Unmatched

# All that a campaign's flags say of one place, and that it forgets when it moves to another.
OF_THE_PLACE = TaskFlag.LISTED | TaskFlag.RETRACTED | TaskFlag.AT_OWN_PATH | TaskFlag.AT_PLAIN_PATH


def record_listed(context: Context, campaign: Campaign, entries: Iterable[Entry]) -> None:
    """Record the `delivered` ones of these entries, which a manifest has."""
    by_kind: defaultdict[TaskFlag, set[int]] = defaultdict(set)
    unmatched, matched = Unmatched(unmatched_routes(campaign)), list[str]()
    for entry in entries:
        if entry.event == "delivered":
            if unmatched.patterns:
                matched += unmatched.strike_off(it.name for it in entry.listed if it.route)
            own = not entry.files or entry.output_id in entry.files[0].path
            by_kind[TaskFlag.AT_OWN_PATH if own else TaskFlag.AT_PLAIN_PATH].add(entry.task_id)
    if matched:
        context.record(r.RoutesMatched(context.now, campaign.root.id, matched))
    for kind, tasks in by_kind.items():
        change = campaign.id, r.pack(sorted(tasks)), TaskFlag.LISTED | kind
        context.record(r.OutputsFlagged(context.now, *change))
