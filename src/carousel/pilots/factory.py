"""Decides how many pilots to submit or withdraw.

The batch system's queue is the only record of the pilots, so a restart loses none and doubles none.
Running pilots are never removed: they leave by themselves when they have no work.
"""

import logging
import math
import re
from collections import Counter
from collections.abc import Callable

from carousel.common.backoff import Backoff
from carousel.common.units import count, duration
from carousel.errors import Unavailable
from carousel.pilots.batch import BatchSystem, Pilot
from carousel.protocol.status import PoolStatus

YOUNG_S = 300  # a pilot that has run for so long, in a pool that has run tasks, is proven
CHANGING_S = 600  # a pilot that takes longer to start or to end is stalled
FIRST_WINDOW = 100  # pilots that may be unproven at a time
MAX_PER_CALL = 500  # Slurm's arrays have 1,000 jobs at most by default
PAUSES = Backoff(60, 1_800)
IN_TURN = {"", "None", "Priority", "Resources"}  # the reasons of a job that only waits its turn

log = logging.getLogger(__name__)


class Factory:
    def __init__(
        self,
        batch: BatchSystem,
        most: int,
        idle_timeout_s: float,
        slots: int | None = None,  # of each pilot, if it has not one a core
        log_end: Callable[[str], str] = lambda _: "",
    ) -> None:
        self._batch, self._most, self._idle_timeout_s = batch, most, idle_timeout_s
        self._slots, self._log_end = slots, log_end
        self._cores: int | None = None  # of the latest pilot
        self._unproven: dict[str, float] = {}  # by id: since when it has run
        self._changing: dict[str, float] = {}  # by id: since when
        self._window = FIRST_WINDOW
        self._per_call = MAX_PER_CALL  # fewer after a refusal
        self._pause_s, self._paused_until = 0.0, -math.inf
        self._busy_at = -math.inf  # when the pool last ran a task
        self._starved_at = -math.inf  # when it last had slots with nothing to do
        self._surplus_since = math.inf
        self._reasons: set[str] = set()  # for which pilots gave no slots at the last look

    def step(self, now: float, pool: PoolStatus) -> None:
        """Look at the batch system's queue, and bring it in step with the pool."""
        pilots = self._pilots(now, pool)
        if self._cores is None and not self._slots and self._lacking(pilots, pool) > 0:
            self._submit(now, pilots, pool, 1)  # only the batch system knows how large they are
            pilots = self._pilots(now, pool)
        lacking = self._lacking(pilots, pool)
        # Those that have only just started may not have joined the pool yet.
        joining = sum(since == now for since in self._unproven.values())
        self._submit(now, pilots, pool, lacking - joining)
        queued = [pilot.id for pilot in pilots if pilot.state == "queued"]
        self._surplus_since = min(self._surplus_since, now) if queued and lacking < 0 else math.inf
        surplus = -lacking if now - self._surplus_since >= self._idle_timeout_s else 0
        if unwanted := queued[::-1][: max(surplus, len(pilots) - self._most)][:MAX_PER_CALL]:
            log.info("withdrawing %s", count(len(unwanted), "queued pilot"))
            self._withdraw(unwanted)

    def _pilots(self, now: float, pool: PoolStatus) -> list[Pilot]:
        """List the sound pilots, the oldest first, and take note of those that have died."""
        listed = self._settled(now, sorted(self._batch.pilots(), key=_age))
        broken = {pilot.id: pilot.reason for pilot in listed if pilot.state == "broken"}
        sound = {pilot.id: pilot for pilot in listed if pilot.id not in broken}
        self._tell_reasons(listed)
        self._cores = listed[-1].cores if listed else self._cores
        self._busy_at = now if pool.busy else self._busy_at
        if pool.busy < pool.slots and not pool.quarantined + pool.drained:
            self._starved_at = now
        dead = dict(broken)
        for job, since in list(self._unproven.items()):
            if job not in sound:
                del self._unproven[job]
                # Its age is known only to within the time between two looks.
                starved = self._starved_at >= since and now - since >= self._idle_timeout_s / 2
                if pool.wanted_slots > pool.slots and not starved:  # or it left for want of work
                    dead.setdefault(job, "")
            elif sound[job].state == "queued":
                self._unproven[job] = math.inf
            elif sound[job].state == "stalled":  # it would keep its replacement out of the window
                del self._unproven[job]
            elif now - since >= YOUNG_S and self._busy_at >= since:
                del self._unproven[job]
                self._window = min(2 * self._window, max(self._most, FIRST_WINDOW))
                self._pause_s = 0
            else:
                self._unproven[job] = min(since, now)
        if dead:
            job, reason = next(iter(dead.items()))
            cause = reason or self._log_end(job)
            self._back_off(now, f"{count(len(dead), 'pilot')} died young. Job {job}: {cause}")
            self._window = max(self._window >> len(dead), 1)
        if broken:
            self._withdraw(list(broken)[:MAX_PER_CALL])
        return list(sound.values())

    def _settled(self, now: float, pilots: list[Pilot]) -> list[Pilot]:
        """Count a changing pilot as running at first, and then as stalled."""
        changing = (pilot.id for pilot in pilots if pilot.state == "changing")
        self._changing = since = {job: self._changing.get(job, now) for job in changing}
        return [
            pilot._replace(state="running" if now - since[pilot.id] < CHANGING_S else "stalled")
            if pilot.id in since
            else pilot
            for pilot in pilots
        ]

    def _tell_reasons(self, pilots: list[Pilot]) -> None:
        """Log each new reason for which pilots wait. Some never pass, such as a limit on time."""
        reasons = Counter(pilot.reason for pilot in pilots if pilot.state in ("queued", "stalled"))
        for reason in sorted(reasons.keys() - self._reasons - IN_TURN):
            log.warning(
                "the batch system keeps %s waiting: %s", count(reasons[reason], "pilot"), reason
            )
        self._reasons = set(reasons)

    def _lacking(self, pilots: list[Pilot], pool: PoolStatus) -> int:
        """Count the pilots that the pool lacks. A negative number is a surplus."""

        def slots(state: str) -> int:
            return sum(self._slots or pilot.cores for pilot in pilots if pilot.state == state)

        supply = max(pool.slots, slots("running")) + slots("queued")
        return math.ceil((pool.wanted_slots - supply) / (self._slots or self._cores or 1))

    def _submit(self, now: float, pilots: list[Pilot], pool: PoolStatus, wanted: int) -> None:
        room = min(self._most - len(pilots), self._window - len(self._unproven), self._per_call)
        if (number := min(wanted, room)) <= 0 or now < self._paused_until:
            return
        try:
            self._unproven |= dict.fromkeys(self._batch.submit(number), math.inf)
        except Unavailable as refusal:
            if number == 1:
                return self._back_off(now, str(refusal))
            # The site may limit our jobs. The next look shows whether these were taken after all.
            self._per_call = number // 2
            return log.warning("asking for fewer than %d pilots at once: %s", number, refusal)
        self._per_call = min(max(self._per_call, 2 * number), MAX_PER_CALL)
        log.info(
            "submitted %s, beside %d: pool %s has %d of the %s that it wants",
            *(count(number, "pilot"), len(pilots), pool.name, pool.slots),
            count(pool.wanted_slots, "slot"),
        )

    def _withdraw(self, ids: list[str]) -> None:
        for job in ids:
            self._unproven.pop(job, None)
        self._batch.withdraw(ids)

    def _back_off(self, now: float, cause: str) -> None:
        if now >= self._paused_until:  # pilots that were submitted together count once
            self._pause_s = PAUSES.following(self._pause_s)
            self._paused_until = now + self._pause_s
        log.warning("submitting none for %s: %s", duration(self._paused_until - now), cause)


def _age(pilot: Pilot) -> list[int]:
    return [int(number) for number in re.findall(r"\d+", pilot.id)]
