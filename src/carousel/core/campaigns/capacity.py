"""Commands that change the cap, or add a pool, while campaigns run."""

from carousel.common.units import size
from carousel.core.catalog import records as r
from carousel.core.context import Context, Scheduling
from carousel.errors import Conflict
from carousel.protocol import commands as c

Change = tuple[str, list[r.Record]]  # how things will stand, and the records that it takes


def set_cap(context: Context, scheduler: Scheduling, change: c.SetCap) -> Change:
    site, cap_bytes, now_bytes = context.catalog.site, change.cap_bytes, context.settings.cap_bytes
    what = f"the cap is {size(cap_bytes)}"
    if site.cap and cap_bytes == now_bytes:
        return what, []
    staying = [it for it in site.nodes if it.standing != "destroyed" and not it.draining]
    if cap_bytes > max(now_bytes, most_bytes := sum(it.most_bytes for it in staying)):
        raise Conflict(
            f"the storage nodes can stage {size(most_bytes)} in all, which is less than "
            f"{size(cap_bytes)}. Add a node with `carousel node add`, or raise the nodes' "
            "`buffer_bytes` in cluster.toml and restart them"
        )
    if cap_bytes < now_bytes:
        scheduler.review_buffer_limit(cap_bytes)
        what += ". No staged file is deleted for that: the buffer shrinks as files are released"
    elif (limit_bytes := site.buffer_limit_bytes) is not None:
        what += f", but the buffer stays limited to {size(limit_bytes)} until the limit is lifted"
    held_bytes = sum(it.share_bytes for it in site.nodes if it.share_known)
    return what, [r.CapSet(context.now, cap_bytes, held_bytes)]


def add_pool(context: Context, change: c.AddPool) -> Change:
    """A pool of the leader's cluster.toml is recorded too, since another leader's may lack it."""
    what = f"workers may join the pool {change.name}, and campaigns may ask for it"
    is_known = change.name in context.catalog.site.pools
    return what, [] if is_known else [r.PoolAdded(context.now, change.name)]
