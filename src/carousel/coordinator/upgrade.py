"""Which release each node runs, and the end of a rolling upgrade."""

from collections import Counter

from carousel.coordinator.context import LeaderContext
from carousel.errors import Conflict
from carousel.protocol import levels
from carousel.protocol.operation import NodeReport, Upgrade
from carousel.protocol.status import CoordinatorStatus


def status(leading: LeaderContext, reports: list[NodeReport]) -> Upgrade:
    pools = leading.engine.scheduler.workforce.pools.values()
    return Upgrade(
        level=leading.catalog.site.level,
        nodes=sorted(reports, key=lambda it: (len(it.name), it.name)),
        workers=Counter(worker.release for pool in pools for worker in pool.workers.values()),
    )


def require_all_upgraded(others: list[CoordinatorStatus]) -> None:
    """Only coordinators read the catalog. One that is down might return with the old release."""
    for other in others:
        if other.role == "unreachable":
            raise Conflict(f"{other.name} does not answer, so its release is not known: start it")
        if other.level != levels.LEVEL:
            raise Conflict(
                f"{other.name} runs another release than the leader: give every coordinator the "
                "new release first. `carousel upgrade status` lists them"
            )
