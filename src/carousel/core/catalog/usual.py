"""The process failures that are usual for one revision of a campaign, and the evidence for them."""

from collections.abc import Mapping

import msgspec

from carousel.protocol.worker import SAMPLE_TASKS

SAMPLE_HOSTS, SAMPLE_ATTEMPTS = 2, 2


class Usual(msgspec.Struct, array_like=True, frozen=True):
    """`counts` has what every sampled result had, so a further sample can only lower it."""

    counts: dict[str, int]  # by program and status, spelt as in `may_fail`
    in_force: bool = False  # a result with no more than these may commit
    # These three list what has been sampled, each up to its limit above, until it is in force.
    tasks: tuple[int, ...] = ()
    hosts: tuple[str, ...] = ()
    attempts: tuple[int, ...] = ()

    def with_sample(self, counts: Mapping[str, int], task: int, host: str, attempt: int) -> "Usual":
        """Return the list after one more result. Any result may lower it, however late."""
        common = {name: min(n, counts[name]) for name, n in self.counts.items() if name in counts}
        if self.in_force or not common:
            return Usual(common, in_force=True)
        tasks = tuple(dict.fromkeys((*self.tasks, task)))[:SAMPLE_TASKS]
        hosts = tuple(dict.fromkeys((*self.hosts, host)))[:SAMPLE_HOSTS]
        is_complete = len(tasks) == SAMPLE_TASKS and len(hosts) == SAMPLE_HOSTS
        attempts = tuple(dict.fromkeys((*self.attempts, attempt)))[:SAMPLE_ATTEMPTS]
        return Usual(common, is_complete, tasks, hosts, attempts)

    def excess(self, counts: Mapping[str, int]) -> dict[str, int]:
        """Return the entries of `counts` that are higher than usual."""
        return {name: n for name, n in counts.items() if n > self.counts.get(name, 0)}
