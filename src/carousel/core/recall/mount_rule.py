"""How far ahead to order from a site that mounts only for a full queue or an old request."""

from collections.abc import Iterable

from carousel.core.recall.visits import Visit
from carousel.protocol.tape import Timing


def least_order_bytes(timing: Timing) -> float:
    """With less than this on order, a visit would have to wait for its age."""
    return timing.mount_rule.bytes if timing.mount_rule else 0


def waits_for_age(timing: Timing | None, visit: Visit) -> bool:
    """Whether the visit has too little on order to be mounted before it is old enough."""
    rule = timing and timing.mount_rule
    if not rule or visit.mounted:
        return False
    return visit.pending_bytes < rule.bytes and len(visit.pending) < rule.files


def due_at(visit: Visit) -> float:
    """Return when the site's rule allows the visit a drive."""
    timing = visit.library.timing
    rule = timing and timing.mount_rule
    return visit.since + (rule.age_s if rule and waits_for_age(timing, visit) else 0)


def queue_is_short(timing: Timing | None, visits: Iterable[Visit], drives: int) -> bool:
    """Whether the drives would be through the waiting visits before a new one was old enough.

    Locates are left out, which errs towards a longer queue.
    """
    if timing is None or timing.mount_rule is None:
        return False
    mount_s, rate = timing.mount_s + timing.unmount_s, timing.drive_bytes_per_s
    queued_s = sum([mount_s + visit.pending_bytes / rate for visit in visits if not visit.mounted])
    return queued_s < drives * timing.mount_rule.age_s
