"""Tells "everything fails" from "some tasks fail", for a campaign or for a host."""

import math
from dataclasses import dataclass

from carousel.core.catalog.suspicion import Spell

# Of the attempts handed out since the streak began. Failures are often quick, so a streak alone
# proves nothing while most of those attempts are still running.
FAILED_FRACTION = 2 / 3
MAX_STREAK = 100_000
MAX_PARDONS = 8  # of one task, with no success of its campaign in between
MAX_LAPSES = 4  # once so many spared hosts have failed a new attempt, the hosts are not the cause


@dataclass(slots=True)
class Strike:
    attempt: int
    serial: int  # how many attempts had been handed out before it
    host: str
    first: bool  # the task had never been tried: one that fails for good must count only once


class Breaker:
    """Attempt ids rise with time. A success speaks only for the attempts assigned before it."""

    __slots__ = (
        "accused", "doubted", "failed", "failed_on", "failure_s", "invited_from", "invites",
        "lapses", "losses", "pardons", "pause_s", "probe_at", "probes", "proven", "quick_probes",
        "scout_has_room", "seeks_tasks", "spared", "spell", "streak", "tried_on", "tripped",
        "tripped_at", "trust_from", "won", "won_on",
    )  # fmt: skip

    def __init__(self) -> None:
        self.won = 0  # the latest attempt that has succeeded
        self.won_on = ""  # and its host
        self.streak: list[Strike] = []
        self.tripped = False
        self.trust_from = 0  # earlier attempts belong to the last spell, good or bad
        self.probes = 0  # attempts that may start although it has tripped
        self.quick_probes = 0  # so many more may each follow a failed one without a pause
        self.failed: set[int] = set()  # the tasks that tripped it, or have failed since
        self.failure_s: float | None = None  # the longest that a probe has taken to fail
        self.spell = Spell()
        self.seeks_tasks = False  # a new leader has yet to find those that are staged
        self.scout_has_room = False  # in the buffer
        # They failed before a scout succeeded. If they fail after it too, it is their own doing.
        self.accused: set[int] = set()
        self.failed_on: set[str] = set()  # the hosts that tripped it, or have failed since
        self.tried_on: set[str] = set()  # those, and any whose probe has ended with no verdict
        # These ran its tasks as it tripped, or came later, and have not failed. They get work.
        self.spared: set[str] = set()
        self.invites = False  # a host that has not tried it may start one more probe
        self.invited_from = math.inf  # the first attempt since then, until that probe starts
        self.lapses = 0  # spared hosts on which a new attempt has failed
        # These failed while it was tripped, or were barred while others succeeded. Until they
        # succeed, what fails there says nothing about the release.
        self.doubted: set[str] = set()
        # By host: the first tasks that have failed since the campaign's last success there, each
        # with its attempt. A host may lack what one campaign needs, and do well with all others.
        self.losses: dict[str, dict[int, int]] = {}
        self.proven: set[str] = set()  # the hosts on which it has ever succeeded
        self.pardons: dict[int, int] = {}  # by task: how often a host was blamed in its place
        self.pause_s = self.probe_at = self.tripped_at = 0.0

    @property
    def scout(self) -> int | None:
        return self.spell.scout

    @property
    def is_failing(self) -> bool:
        """Whether it has tripped, and no later attempt has succeeded."""
        return self.tripped and self.won < self.trust_from

    def pardon(self, task: int) -> bool:
        """Say whether a host may once more be blamed for a task. Bad tasks can trip every host."""
        self.pardons[task] = self.pardons.get(task, 0) + 1
        return self.pardons[task] <= MAX_PARDONS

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

    def spare(self, hosts: set[str]) -> None:
        if self.lapses < MAX_LAPSES:
            self.spared |= hosts - self.failed_on - self.doubted

    def note_failing_host(self, host: str, attempt: int) -> None:
        """Call this for a failure while the breaker is tripped."""
        self.failed_on.add(host)
        self.lapses += host in self.spared and attempt >= self.trust_from
        self.spared.discard(host)
        if self.lapses >= MAX_LAPSES:
            self.spared.clear()

    def note_probes(self, host: str, count: int) -> None:
        """Call this as a host is given probes."""
        self.probes = max(self.probes - count, 0)
        if self.invited(host):
            self.invites, self.invited_from = False, math.inf

    def note_failed_probe(self, seconds: float) -> None:
        self.failure_s = max(self.failure_s or 0, seconds)
        if self.quick_probes:
            self.probes, self.quick_probes = 1, self.quick_probes - 1

    def note_success(self, host: str) -> None:
        self.proven.add(host)
        if self.doubted or self.losses or self.pardons:
            self.pardons.clear()
            self.doubted.discard(host)
            self.losses.pop(host, None)

    def distrusts(self, host: str) -> bool:
        """Whether a host has failed several tasks since its last success, or one with none."""
        return len(self.losses.get(host, ())) > (host in self.proven and host not in self.doubted)

    def admits(self, host: str) -> bool:
        return not self.tripped or self.probes > 0 or host in self.spared or self.invited(host)

    def invited(self, host: str) -> bool:
        return self.invites and host not in self.tried_on

    @property
    def is_choosy(self) -> bool:
        """Whether it admits some hosts when it does not admit others."""
        return bool(self.spared) or self.invites

    def set(self, *, tripped: bool, next_attempt: int) -> None:
        self.tripped, self.trust_from = tripped, next_attempt
        self.streak, self.probes, self.spell = [], 0, Spell(next_attempt)
        self.pardons, self.failure_s, self.invites = {}, None, False
        self.tried_on, self.invited_from = set(), math.inf
        self.failed_on, self.spared, self.lapses, self.losses = set(), set(), 0, {}
