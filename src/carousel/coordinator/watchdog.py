"""Interrupts a turn of the leader's loop that has used so much CPU that it would lose the lease.

It goes by the CPU time of the loop's own thread, so a paused or starved machine interrupts nothing.
Work that only reads fails with `LongTurn`. Any other ends the term first, so that nothing of a
change that was cut off can reach the log, whoever catches the error.
"""

import asyncio
import inspect
import signal
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from traceback import walk_stack
from types import CodeType, FrameType, TracebackType

from carousel import core
from carousel.consensus import lease
from carousel.coordinator import subjects
from carousel.coordinator.context import LeaderContext
from carousel.coordinator.leader import Leader
from carousel.coordinator.troubles import LongTurn
from carousel.core.campaigns.controls import Controls
from carousel.core.context import Context
from carousel.core.outputs.replicas.manager import ReplicaManager

LOOK_S = 0.1
LONE_PATIENCE = 3  # a cluster's only coordinator has no lease to lose, and may be a slow machine
# Chores and callers ask again and again. So a reading that was interrupted gets less, for a while.
REPEAT_S, REMEMBERED_S = 0.25, 3_600
_SIGNAL = signal.SIGURG  # which is ignored unless it has a handler
_CORE = str(Path(core.__file__).parent)
# Within these, state changes that decisions depend on. A question may call the last two.
_CHANGES = {
    call.__code__
    for call in (Leader._guarded, Context.record, ReplicaManager.scan, ReplicaManager._catch_up)
}
_DRY_RUN = Controls._answer_after.__code__  # which goes on within the core's steps


class Watchdog:
    """It outlasts terms, and keeps nothing of one."""

    def __init__(self, *, is_lone: bool) -> None:
        self._patience = LONE_PATIENCE if is_lone else 1
        self._turned_cpu_s = 0.0
        # Until when, by the call with which a reading entered the core, and by its subject.
        self._too_long: dict[tuple[CodeType, str | None], float] = {}

    @contextmanager
    def watching(self) -> Iterator[None]:
        """The loop must be the main thread's, since only that takes signals."""
        signal.signal(_SIGNAL, self._look)
        self._note_turn()
        loop, ended = asyncio.get_running_loop(), threading.Event()
        threading.Thread(
            target=self._watch, args=[loop, ended], name="watchdog", daemon=True
        ).start()
        try:
            yield
        finally:
            ended.set()
            self._tick.cancel()

    def _note_turn(self) -> None:
        self._turned_cpu_s, now = time.thread_time(), time.monotonic()
        self._too_long = {work: until for work, until in self._too_long.items() if until > now}
        self._tick = asyncio.get_running_loop().call_later(LOOK_S, self._note_turn)

    def _watch(self, loop: asyncio.AbstractEventLoop, ended: threading.Event) -> None:
        thread = threading.main_thread().ident or 0
        clock, last_task = time.pthread_getcpuclockid(thread), 0
        while not ended.wait(LOOK_S):
            if (task := id(asyncio.current_task(loop))) != last_task:  # a crowd is no endless loop
                self._turned_cpu_s, last_task = time.clock_gettime(clock), task
            used_s = time.clock_gettime(clock) - self._turned_cpu_s
            if used_s > self._longest_s or (self._too_long and used_s > REPEAT_S):
                signal.pthread_kill(thread, _SIGNAL)

    @property
    def _longest_s(self) -> float:
        return self._patience * lease.LONGEST_TURN_S

    def _look(self, _: int, frame: FrameType | None) -> None:
        """Run on the loop's thread, between two instructions of whatever it does."""
        used_s, frames = time.thread_time() - self._turned_cpu_s, [f for f, _ in walk_stack(frame)]
        codes = [it.f_code for it in frames]
        if self._look.__code__ in codes or not (leader := _leader_in(frames)):
            return
        innermost = next((it for it in codes if it in _CHANGES or it is _DRY_RUN), None)
        is_over, is_change = used_s > self._longest_s, innermost in _CHANGES
        if not is_change:
            subject = subjects.of_frames(leader.catalog, frames)
            in_core = (it for it in codes[::-1] if it.co_filename.startswith(_CORE))
            entry = innermost or next(in_core, codes[0])
            work = entry, subject.name if subject else None
            if is_over:
                self._too_long[work] = time.monotonic() + REMEMBERED_S
            is_over |= used_s > REPEAT_S and work in self._too_long
        if is_over:
            self._turned_cpu_s = time.thread_time()
            words = f"one turn of the leader was interrupted after {used_s:.1f} s of CPU"
            if is_change:
                leader.give_up(LongTurn(words).with_traceback(_traceback(frames)))
            raise LongTurn(words)


def _traceback(innermost_first: list[FrameType]) -> TracebackType | None:
    rest = None
    for frame in innermost_first:
        rest = TracebackType(rest, frame, frame.f_lasti, frame.f_lineno or 0)
    return rest


def _leader_in(frames: list[FrameType]) -> Leader | None:
    """Return the leader whose work this is. The coordinator's other work is never interrupted."""
    for call in map(inspect.getargvalues, frames):
        for value in map(call.locals.get, call.args):
            if isinstance(value, Leader | LeaderContext):
                return value if isinstance(value, Leader) else value.leader
    return None
