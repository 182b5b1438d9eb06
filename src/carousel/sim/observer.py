"""The watcher of what really happens in a simulation."""

from carousel.sim.library import TapeObserver
from carousel.sim.storage import StorageObserver
from carousel.sim.workers import WorkerObserver


class Observer(TapeObserver, StorageObserver, WorkerObserver):
    """Is told the facts by the nodes and the log, and never by the scheduler."""

    def activity(self, campaign: str, active: bool, now: float) -> None:
        """The log says that a campaign's claims have begun or ended."""
