"""Tells "everything fails" from "some tasks fail", for a campaign or for a host."""

from dataclasses import dataclass

# Of the attempts handed out since the streak began. Failures are often quick, so a streak alone
# proves nothing while most of those attempts are still running.
FAILED_FRACTION = 2 / 3
MAX_STREAK = 100_000


@dataclass(slots=True)
class Strike:
    attempt: int
    serial: int  # how many attempts had been handed out before it
    host: str
    first: bool  # the task had never been tried: one that fails for good must count only once


class Breaker:
    """Attempt ids rise with time. A success speaks only for the attempts assigned before it."""

    __slots__ = (
        "accused", "failed", "pause_s", "probe_at", "probes", "quick_probes", "scout", "streak",
        "tripped", "tripped_at", "trust_from", "won",
    )  # fmt: skip

    def __init__(self) -> None:
        self.won = 0  # the latest attempt that has succeeded
        self.streak: list[Strike] = []
        self.tripped = False
        self.trust_from = 0  # earlier attempts belong to the last spell, good or bad
        self.probes = 0  # attempts that may start although it has tripped
        self.quick_probes = 0  # so many more may each follow a failed one without a pause
        self.failed: set[int] = set()  # the tasks that tripped it, or have failed since
        self.scout: int | None = None  # a task that is read from elsewhere on tape, as a probe
        # They failed before a scout succeeded. If they fail after it too, it is their own doing.
        self.accused: set[int] = set()
        self.pause_s = self.probe_at = self.tripped_at = 0.0

    def strike(self, strike: Strike) -> None:
        if self.streak and self.streak[0].attempt < self.won:
            self.streak = [old for old in self.streak if old.attempt > self.won]
        if strike.attempt > self.won and len(self.streak) < MAX_STREAK:
            self.streak.append(strike)

    def convicts(self, assigned: int, tasks: int, hosts: int) -> bool:
        """Whether nearly all of late has failed, for so many tasks and on so many hosts."""
        streak = self.streak
        if len(streak) < max(
            tasks, FAILED_FRACTION * (assigned - streak[0].serial) if streak else 1
        ):
            return False
        streak = [strike for strike in streak if strike.attempt > self.won]
        firsts = sum(strike.first for strike in streak)
        return firsts >= tasks and len({strike.host for strike in streak}) >= hosts

    def set(self, *, tripped: bool, next_attempt: int) -> None:
        self.tripped, self.trust_from = tripped, next_attempt
        self.streak, self.probes, self.scout = [], 0, None
