"""Tells "everything fails" from "some tasks fail", and paces a failing campaign's probes."""

from dataclasses import dataclass, field
from typing import NamedTuple

from carousel.core.catalog.suspicion import BreakerTrip
from carousel.core.tasks.verdicts import CampaignState

# Of the attempts handed out since the streak began. Failures are often quick, so a streak alone
# proves nothing while most of those attempts are still running.
FAILED_FRACTION = 2 / 3
MAX_STREAK = 100_000


class Strike(NamedTuple):
    """A task's first failure. A task that fails for good must count only once."""

    attempt: int
    serial: int  # how many first attempts had been handed out before it
    host: str


@dataclass(slots=True)
class Breaker:
    """One campaign's breaker. Tripping or closing it makes a new `Breaker`."""

    # Attempts before its `trust_from` say nothing.
    trip: BreakerTrip = field(default_factory=BreakerTrip)
    tripped: bool = False
    streak: list[Strike] = field(default_factory=list)
    # They failed before a probe read succeeded. If they fail after it too, it is their own doing.
    accused: set[int] = field(default_factory=set)
    # The rest is for a breaker that has tripped. `Blame` derives the first two from the evidence.
    state: CampaignState = CampaignState.SOUND
    at_work: set[str] = field(default_factory=set)  # hosts that get tasks as usual while clean
    mute: set[str] = field(default_factory=set)  # hosts whose probes gave no verdict
    failed: set[int] = field(default_factory=set)  # the tasks that tripped it, or have failed since
    failure_s: float | None = None  # the longest that a probe has taken to fail
    probes: int = 0  # attempts that may start on any host
    quick_probes: int = 0  # so many more may each follow a failed one without a pause
    pause_s: float = 0
    probe_at: float = 0
    tripped_at: float = 0
    seeks_tasks: bool = False  # a new leader has yet to find those that are staged
    probe_read_has_room: bool = False  # in the buffer

    @property
    def probe_read(self) -> int | None:
        return self.trip.probe_read

    def strike(self, strike: Strike, success: int, assigned: int, tasks: int, hosts: int) -> bool:
        """Return whether nearly all since that success has failed, for enough tasks and hosts."""
        if self.streak and self.streak[0].attempt < success:
            self.streak = [old for old in self.streak if old.attempt > success]
        if strike.attempt > success and len(self.streak) < MAX_STREAK:
            self.streak.append(strike)
        streak = self.streak
        if len(streak) < tasks or len(streak) < FAILED_FRACTION * (assigned - streak[0].serial):
            return False
        names = [it.host for it in streak if it.attempt > success]
        return len(names) >= tasks and len(set(names)) >= hosts

    def note_failed_probe(self, seconds: float) -> None:
        self.failure_s = max(self.failure_s or 0, seconds)
        if self.quick_probes:
            self.probes, self.quick_probes = 1, self.quick_probes - 1
