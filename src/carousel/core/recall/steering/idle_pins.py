"""What a campaign's failed tasks keep on disk."""

from carousel.core.catalog.records import TaskState
from carousel.core.tasks.attempts import TaskQueue
from carousel.core.tasks.blame import BREAKER_TASKS


def resting_and_held_bytes(queue: TaskQueue) -> float:
    """Return about what its held and resting tasks pin."""
    return queue.held_bytes + queue.resting_bytes * queue.distinct


def unweighed_bytes(queue: TaskQueue) -> float:
    """Return about what tasks pin that have just failed, and are in no backlog yet."""
    is_new = queue.held and not queue.held_bytes
    held = queue.campaign.facts.counts[TaskState.HELD] if is_new else 0
    return (held + min(len(queue.parked), BREAKER_TASKS) * (not queue.failing)) * queue.task_bytes
