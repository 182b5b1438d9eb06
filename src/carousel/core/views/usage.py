"""Sums up what each group and each owner has used, and holds now."""

from collections import Counter, defaultdict

from carousel.core.catalog.sealing import peak_bytes, use_of
from carousel.core.catalog.state import Catalog
from carousel.core.parts import Parts
from carousel.protocol.people import GroupUsage, Usage, Use


def usage(catalog: Catalog, of: Parts) -> Usage:
    groups = catalog.site.groups.by_name
    sums: dict[str, defaultdict[str, Counter[str]]] = {g: defaultdict(Counter) for g in groups}
    peaks = Counter[tuple[str, str]]()  # by group and owner
    for (owner, named), use in catalog.sealing.use.items():
        if (use := use.copy()).pop("campaigns"):
            group = catalog.site.people.group_for(owner, named)
            party = group, owner or ""
            peaks[party] = max([peaks[party], *+catalog.sealing.peaks[owner, named]])
            sums.setdefault(group, defaultdict(Counter))[owner or ""].update(
                use, unfinished=0, attempts=0
            )
    for campaign in catalog.unsealed():
        facts, queue = campaign.facts, of.queues.running.get(campaign.id)
        party = catalog.group_of(campaign), catalog.owner_of(campaign) or ""
        peaks[party] = max(peaks[party], peak_bytes(facts))
        sums.setdefault(party[0], defaultdict(Counter))[party[1]].update(
            unfinished=int(not campaign.ended),
            attempts=queue.load if queue else 0,
            **use_of(facts),
            kept_bytes=of.group_room.kept_bytes(campaign),
        )
    limits = of.group_room.limits_bytes()
    rows = [
        GroupUsage(
            name=name or None,
            share=groups[name].share if name in groups else None,
            may_keep_bytes=int(limits[name]) if name in limits else None,
            total=Use(
                **sum(owners.values(), Counter()),
                peak_memory_bytes=max([peaks[name, owner] for owner in owners], default=0),
            ),
            owners={
                owner: Use(**owners[owner], peak_memory_bytes=peaks[name, owner])
                for owner in sorted(owners)
            },
        )
        for name, owners in sorted(sums.items())
    ]
    return Usage(groups=rows)
