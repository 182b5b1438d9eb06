"""Chooses the waiting attempts that one runner fetches, runs and stores together.

A batch holds one slot, and runs its attempts in turn. It is a lead attempt and its followers. They
have the same payload, and one small input each, on one storage node. journal/short-tasks.md has
what batches gain.
"""

from collections.abc import Callable, Iterable
from itertools import islice

from carousel.protocol.worker import Attempt, Input, Payload
from carousel.transfer.wire import MAX_BATCH_BYTES, MAX_BATCH_FILES
from carousel.worker.job import Job
from carousel.worker.orders import BATCH_S

MEMORY = 8  # an average follows about so many of the latest attempts
MOST_LOOKED_AT = 512  # of the waiting attempts, for one batch
MOST_CAMPAIGNS, MOST_SUSPECTS = 256, 10_000


class Batching:
    def __init__(self, is_simple: Callable[[list[Input]], bool]) -> None:
        self._is_simple = is_simple
        self._parts: dict[int, float] = {}  # by campaign: the part of a batch that an attempt fills
        self._suspects: set[tuple[int, int]] = set()  # campaigns and tasks

    def note(self, payload: Payload, seconds: float, output_bytes: int) -> None:
        """Learn from an attempt that has run."""
        if len(self._parts) > MOST_CAMPAIGNS:
            self._parts.clear()
        part = min(max(seconds / BATCH_S, 2 * output_bytes / MAX_BATCH_BYTES), 1)
        before = self._parts.get(payload.campaign, part)
        self._parts[payload.campaign] = before + (part - before) / MEMORY

    def suspect(self, jobs: Iterable[Job]) -> None:
        """Keep these tasks out of later batches, since one of them has spoilt a batch."""
        if len(self._suspects) > MOST_SUSPECTS:
            self._suspects.clear()
        self._suspects.update((job.attempt.campaign, job.attempt.task) for job in jobs)

    def followers(self, lead: Job, waiting: Iterable[Job], most: int) -> list[Job]:
        """Return up to `most` followers. None overtakes an attempt that may take long."""
        parts, payload, found = self._parts, lead.payload, list[Job]()
        fitting = int(1 / max(parts.get(payload.campaign, 1), 1 / MAX_BATCH_FILES))
        if (most := min(most, fitting - 1)) < 1 or self._runs_alone(lead.attempt):
            return found
        if payload.in_place or payload.resources.gpus:
            return found
        node = lead.attempt.inputs[0].node
        for job in islice(waiting, MOST_LOOKED_AT):
            if job.payload is not payload:
                if parts.get(job.payload.campaign, 1) > 1 / 2:
                    break
            elif job.attempt.inputs[0].node == node and not self._runs_alone(job.attempt):
                found.append(job)
                if len(found) == most:
                    break
        return found

    def _runs_alone(self, attempt: Attempt) -> bool:
        is_suspect = attempt.number > 0 or (attempt.campaign, attempt.task) in self._suspects
        return is_suspect or not self._is_simple(attempt.inputs)
