"""The evidence by which a failure is put down to its task, its host or the release."""

from enum import IntEnum

import msgspec

MOST_LOSSES = 4  # that are kept for one host. A host with so many is bad


class HostState(IntEnum):
    """How far a host can be believed about one campaign."""

    BAD = 0  # it has lost MOST_LOSSES tasks in a row, or fails every campaign
    SUSPECT = 1  # it has only ever failed the campaign
    UNKNOWN = 2
    WORKS = 3  # for other campaigns, or for this campaign until a few tasks ago
    GOOD = 4  # its latest attempt of the campaign succeeded


class Evidence(msgspec.Struct, array_like=True):
    """What each host has done with one campaign. `Committed` and `Failed` records fill the table.

    Attempt ids rise with time. A success speaks only for the attempts that were assigned before it.
    """

    successes: dict[str, int] = {}  # by host: its latest attempt that committed
    failures: dict[str, dict[int, int]] = {}  # by host, then by task: an attempt that failed
    latest: int = 0  # the largest of `successes`
    latest_host: str = ""

    def losses(self, host: str) -> dict[int, int]:
        """Return the first tasks that have failed since the host's last success, with attempts."""
        success = self.successes.get(host, 0)
        return {task: it for task, it in self.failures.get(host, {}).items() if it > success}

    def note_loss(self, host: str, task: int, attempt: int) -> None:
        if len(losses := self.losses(host)) < MOST_LOSSES:
            self.failures[host] = {task: attempt} | losses

    def end_trip(self) -> None:
        """Keep only each host's first loss, since the release may have caused the others."""
        found = {host: self.losses(host) for host in self.failures}
        self.failures = {
            host: dict([min(losses.items(), key=lambda loss: loss[1])])
            for host, losses in found.items()
            if losses
        }


class Uncharged(msgspec.Struct, array_like=True, frozen=True):
    """A failure that has yet to use up a retry. Release 0.5.0 stored the first three fields."""

    host: str
    may_be_cured: bool  # by another host: retries are allowed, and it broke no limit
    is_excused: bool  # its host was barred, or was failing everything
    host_was: HostState = HostState.UNKNOWN  # just before
    attempt: int = 0
    at: float = 0
    cause: str = "it failed"
    is_final: bool = False  # by its exit code: if the fault is the task's, no retry will help


class Suspicion(msgspec.Struct, array_like=True, frozen=True):
    failures: tuple[Uncharged, ...] = ()
    deaths: int = 0  # of workers, while they ran it
    outlasted: int = 0  # workers that left while they ran it


NONE = Suspicion()


class BreakerTrip(msgspec.Struct, array_like=True, frozen=True):
    """The lasting part of a campaign's tripped breaker."""

    trust_from: int = 0  # a success of this attempt, or of a later one, ends the trip
    probe_read: int | None = None  # a task that is read from elsewhere on tape, as a probe
    probe_reads: int = 0  # how many have been sought
    probe_bytes: int = 0
