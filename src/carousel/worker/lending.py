"""A worker whose attempts are leases, and start only when somebody takes them."""

from carousel.worker.node import Worker


class LendingWorker(Worker):
    """It fetches ahead for all its slots. Until an attempt starts, a pause takes it back."""

    def start(self, attempt: int) -> bool:
        """Start an attempt that has fetched its inputs. Return False if it has ended meanwhile."""
        if job := self._ahead.pop(attempt, None):
            self._start(job)
        return job is not None

    def _fill(self) -> None:
        self.changed.set()
        while self._waiting and len(self._running) < self.offer.slots:
            attempt, job = self._waiting.popitem(last=False)
            self._ahead[attempt], job.is_ahead = job, True
            self._begin(job)
