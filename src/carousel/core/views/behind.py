"""A reason that lies with other campaigns. `awaited.py` follows it to its end."""

from collections.abc import Iterable
from typing import NamedTuple

from carousel.core.tasks.attempts import TaskQueue
from carousel.protocol.status import Limiter, Why

MAX_BLOCKERS = 20


class Behind(NamedTuple):
    """The campaign may go on for as long as any of the `others` does."""

    why: Why
    others: list[TaskQueue]
    sure: bool = True  # and not otherwise


Reason = Why | Behind


def names(queues: Iterable[TaskQueue]) -> list[str]:
    return [queue.campaign.name for queue in queues][:MAX_BLOCKERS]


def listed(queues: Iterable[TaskQueue]) -> str:
    return ", ".join(names(queues))


def claims_of(others: list[TaskQueue], limit: Limiter, message: str, *, sure: bool) -> Behind:
    """Blame the claims of these campaigns, with the commands that would withdraw them."""
    commands = [
        f"carousel {'defer' if other.held_bytes > other.backlog_bytes else 'suspend'} "
        f"{other.campaign.name}"
        for other in others[:MAX_BLOCKERS]
    ]
    why = Why(limit=limit, message=message, blockers=names(others), commands=commands)
    return Behind(why, others, sure)
