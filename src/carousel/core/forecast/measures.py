"""Measures, at each round, the campaigns' paces and slots, and the real speed of the drives."""

from dataclasses import dataclass, replace

from carousel.core.catalog.records import TaskState
from carousel.core.context import Context
from carousel.core.forecast.tape_times import Tape
from carousel.core.parts import Parts
from carousel.core.tasks.attempts import TaskQueue
from carousel.protocol import travel

MEMORY_FRACTION = 1 / 4  # of a campaign's time so far: its pace is taken over at least so much
LEAST_RUNS, LEAST_MOUNTS = 4, 8  # a pace over less than both their times says nothing
TAPE_MEMORY_VISITS = 200


@dataclass(slots=True)
class _Mark:
    at: float
    done_bytes: int
    slot_s: float = 0  # that it could have used


@dataclass(slots=True)
class _Track:
    began_at: float
    older: _Mark
    newer: _Mark
    latest: _Mark


class Measures:
    def __init__(self, context: Context, parts: Parts) -> None:
        self._context, self._of = context, parts
        self._tracks: dict[int, _Track] = {}
        self._tape_seen = context.now, 0, 0, 0  # when; drives at work; bytes read; mounts
        self._held_s = self._due_s = self._mounts = 0.0

    def observe(self) -> None:
        now, before = self._context.now, self._tracks
        self._tracks = {}
        queues = self._of.queues  # a campaign that only waits for tape is not among the running
        waiting = {number: queues.live[number] for number in before if number in queues.live}
        for number, queue in (waiting | queues.running).items():
            mark = _Mark(now, _done_bytes(queue))
            if queue.campaign.facts.paused or queue.only_probed or not mark.done_bytes:
                continue
            track = self._tracks[number] = before.get(number) or _Track(now, mark, mark, mark)
            mark.slot_s = track.latest.slot_s + queue.slots * (now - track.latest.at)
            track.latest = mark
            if now - track.newer.at > max(
                MEMORY_FRACTION * (now - track.began_at), self._least_s(queue)
            ):
                track.older, track.newer = track.newer, mark
        self._observe_tape()

    def bytes_per_s(self, queue: TaskQueue) -> float | None:
        """Return how fast the campaign has lately committed its inputs, if that is known."""
        if not (track := self._track(queue)):
            return None
        return (_done_bytes(queue) - track.older.done_bytes) / (self._context.now - track.older.at)

    def slots(self, queue: TaskQueue) -> float:
        """Return the slots that it has lately had on average, but at most those of now."""
        track = self._track(queue)
        if not (track and (seconds := track.latest.at - track.older.at)):
            return queue.slots
        usual = (track.latest.slot_s - track.older.slot_s) / seconds
        return min(usual, queue.slots or usual) or queue.slots

    def _track(self, queue: TaskQueue) -> _Track | None:
        track = self._tracks.get(queue.id)
        return (
            track if track and self._context.now - track.older.at > self._least_s(queue) else None
        )

    def _least_s(self, queue: TaskQueue) -> float:
        mount_s = self._of.timing.mount_s if self._of.timing else 0
        return LEAST_RUNS * (queue.times.typical_s or 0) + LEAST_MOUNTS * mount_s

    def tape(self) -> Tape | None:
        """A library that is down counts as coming back now, and a limit as shared evenly."""
        of, files = self._of, self._context.catalog.files
        if not of.timing:
            return None
        allowed = of.drives / sum([it.usable_drives for it in of.libraries]) if of.drives else 1
        tape = Tape(
            timings=[it.timing or of.timing for it in of.libraries],
            drives=[
                max(round(allowed * (it.usable_drives or len(it.drives))), 1) for it in of.libraries
            ],
            library_of=of.libraries.numbers,
            cartridge_bytes=files.total_bytes / max(len(files.cartridge_names), 1),
        )
        is_known = self._mounts >= 4 * max(of.drives, 1) and self._due_s and self._held_s
        return replace(tape, factor=self._held_s / self._due_s) if is_known else tape

    def _observe_tape(self) -> None:
        of, now, files = self._of, self._context.now, self._context.catalog.files
        visits, (then, drives, read_bytes, mounts) = of.visits, self._tape_seen
        working = min(sum([bool(visit.pending) for visit in visits.open.values()]), of.drives)
        self._tape_seen = now, working, visits.read_bytes, visits.mounts
        outage = any(it.obstacles.outage and visits.open_in[it] for it in visits.libraries)
        if of.timing and visits.trusted and not outage:
            mounts, read_bytes = visits.mounts - mounts, visits.read_bytes - read_bytes
            toll_s = travel.toll_s(
                of.timing, 1, files.total_bytes / max(len(files.cartridge_names), 1)
            )
            keep = 1 - min(mounts / TAPE_MEMORY_VISITS, 1 / 2)
            self._held_s = keep * self._held_s + (now - then) * (drives + working) / 2
            self._due_s = (
                keep * self._due_s
                + read_bytes / of.timing.drive_bytes_per_s
                + mounts * float(toll_s)
            )
            self._mounts += mounts


def _done_bytes(queue: TaskQueue) -> int:
    facts = queue.campaign.facts
    return facts.committed_input_bytes + sum(facts.counts[TaskState.COMMITTED :])
