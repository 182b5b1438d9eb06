"""The process failures that are usual for one revision of a campaign, and the evidence for them."""

from collections.abc import Mapping

import msgspec
from msgspec.structs import replace

from carousel.protocol.worker import SAMPLE_TASKS

SAMPLE_HOSTS, SAMPLE_ATTEMPTS = 2, 2


class Usual(msgspec.Struct, array_like=True, frozen=True):
    """`counts` has what every sampled result had, so a further sample can only lower it."""

    counts: dict[str, int]  # by program and status, spelt as in `may_fail`
    in_force: bool = False  # a result with no more than these may commit
    # These three list what has been sampled, each up to its limit above.
    tasks: tuple[int, ...] = ()
    hosts: tuple[str, ...] = ()
    attempts: tuple[int, ...] = ()

    def with_sample(self, counts: Mapping[str, int], task: int, host: str, attempt: int) -> "Usual":
        """Return the list after one more result.

        A list may come into force with too few tasks or hosts, if there are no more. The first
        results of further tasks and hosts then still lower it.
        """
        tasks = tuple(dict.fromkeys((*self.tasks, task)))[:SAMPLE_TASKS]
        hosts = tuple(dict.fromkeys((*self.hosts, host)))[:SAMPLE_HOSTS]
        if self.in_force and (tasks, hosts) == (self.tasks, self.hosts):
            return self
        common = {name: min(n, counts[name]) for name, n in self.counts.items() if name in counts}
        if not common:
            return Usual({}, in_force=True)
        is_complete = len(tasks) == SAMPLE_TASKS and len(hosts) == SAMPLE_HOSTS
        attempts = tuple(dict.fromkeys((*self.attempts, attempt)))[:SAMPLE_ATTEMPTS]
        return Usual(common, self.in_force or is_complete, tasks, hosts, attempts)

    def for_a_redo(self) -> "Usual":
        """Return the list from which a redo of the same revision starts. It takes new samples."""
        return replace(self, tasks=(), hosts=(), attempts=())

    def excess(self, counts: Mapping[str, int]) -> dict[str, int]:
        """Return the entries of `counts` that are higher than usual."""
        return {name: n for name, n in counts.items() if n > self.counts.get(name, 0)}
