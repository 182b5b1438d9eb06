"""The scheduler: all of the core's soft state. docs/scheduling.md describes its policy."""

from carousel.core.scheduler.scheduler import Scheduler

__all__ = ["Scheduler"]
