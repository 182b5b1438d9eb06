"""Says how the campaigns of a production are tied to each other."""

from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.state import Catalog
from carousel.protocol.commands import is_download
from carousel.protocol.worker import LEASE_POOL


def head_of(campaign: Campaign) -> Campaign:
    """The root of the campaign whose files on tape this one's outputs stem from."""
    return head_of(campaign.step.parent) if campaign.step else campaign.root


def raw_steps_from(campaign: Campaign) -> list[Campaign]:
    """Return the steps with `with_raw` that follow this campaign, and itself if it is one."""
    if not campaign.reads_tape:
        return []
    later = [step for reader in campaign.root.readers for step in raw_steps_from(reader)]
    return [campaign, *later] if campaign.step else later


def read_together(catalog: Catalog, one: Campaign, other: Campaign) -> bool:
    """Say whether one owner has tied these two campaigns, which read tape, to one pass over it."""
    tied = one.root is not other.root and head_of(one) is head_of(other)
    return tied and catalog.owner_of(one) == catalog.owner_of(other)


def gains_if_it_yields(catalog: Catalog, waiter: Campaign, holder: Campaign) -> bool:
    """Say whether the waiter is other than the holder, its steps, and those read with it."""
    followed = waiter
    while followed is not holder and followed.step and followed.step.raw:
        followed = followed.step.parent
    return followed is not holder and not read_together(catalog, waiter, holder)


def download_of(catalog: Catalog, pool: str) -> Campaign | None:
    """Return the request of `carousel get` whose client is this pool's worker, if it is one's."""
    name = pool.removeprefix(LEASE_POOL)
    campaign = catalog.campaign(name) if name != pool and name in catalog.campaign_ids else None
    return campaign if campaign and is_download(campaign.spec.command) else None
