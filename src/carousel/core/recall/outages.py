"""Decides when the work goes on without one of several libraries.

A library is *out* once it has been down for a few mounts. Its reads are then taken back, and plans
treat its cartridges as closed: no task that needs one is started, and files that have another copy
are read from that. A library that answers and gives no file is out for a spell, and is then tried
again. It keeps the reads that no other library can make, which will show when it has mended.
"""

import math
from dataclasses import dataclass

from carousel.common.backoff import Backoff
from carousel.core.catalog import records as r
from carousel.core.context import Context
from carousel.core.recall.failing import mount_cost_s
from carousel.core.recall.libraries import Library
from carousel.core.recall.media import Media
from carousel.core.recall.visits import Visits

PATIENT_MOUNTS = 4  # giving up a library's reads costs each of its drives about two
SPELL_MOUNTS = Backoff(32, 800)  # at a real library, from an hour to a day


@dataclass(slots=True)
class _Watch:
    since: float = math.inf  # it has been down, or has had trouble and given no file
    earlier_s: float = 0  # of shorter outages, since its last file
    back_at: float = -math.inf  # from the latest of those
    spells: int = 0
    spell_ends_at: float = 0
    void_at: float | None = None  # when to write off the reads that it has not handed back
    turned_at: float = -math.inf  # when reads were last turned from it to another library
    turns: int = 0  # spells since its last file in which some were
    rests_until: float = 0  # the end of the latest of those
    look_at: float = 0  # for more reads to turn


class Outages:
    def __init__(self, context: Context, visits: Visits, media: Media) -> None:
        self._media = media
        self._context, self._visits, self._libraries = context, visits, visits.libraries
        self._watches = {library: _Watch() for library in self._libraries if not library.alone}

    def advance(self) -> bool:
        """Say whether a library has gone out or come back."""
        changed = False
        for library, watch in self._watches.items():
            if (out := self._is_out(library, watch)) != library.out:
                self._libraries.set_out(library, out)
                changed = True
            if out and not library.usable_drives:
                self._take_back(library, watch)
            else:
                watch.void_at = None
                if out:
                    self._turn_reads(library, watch)
        return changed

    def _is_out(self, library: Library, watch: _Watch) -> bool:
        context, now, down = self._context, self._context.now, not library.usable_drives
        if not library.known and library.service_is_down:
            watch.since = -math.inf
            return True
        if not down and library.last_file_at >= watch.since:
            watch.since, watch.spells, watch.spell_ends_at = math.inf, 0, 0
        if watch.turns and library.last_file_at > watch.turned_at:
            watch.turns, watch.spells, watch.rests_until = 0, 0, 0
        if library.out and now < watch.rests_until and self._stand_ins(library):
            context.wake(watch.rests_until)  # its trouble may have ended only with its reads
            return True
        if not (down or library.obstacles.troubled):
            if watch.since < math.inf:
                watch.earlier_s, watch.back_at = 0 if library.out else now - watch.since, now
            watch.since = math.inf
            return False
        if library.out and not down and now >= watch.spell_ends_at:
            watch.since = math.inf
        mount_s, patience_s = _mount_s(library), self._patience_s(library)
        relapse = down and watch.back_at > max(library.last_file_at, now - patience_s)
        watch.since = min(watch.since, now - relapse * watch.earlier_s)
        due_at = watch.since + patience_s
        if not down and library.timing and library.timing.mount_rule:
            due_at += library.timing.mount_rule.age_s
        if now < due_at:
            context.wake(due_at)
            return False
        if not (down or library.out):
            if library.obstacles.failed_at < watch.since and not self._visits.awaits(library):
                watch.since = math.inf  # it has not been tried
                return False
            watch.spell_ends_at = now + mount_s * SPELL_MOUNTS.after(watch.spells)
            watch.spells += 1
        if not down:
            context.wake(watch.spell_ends_at)
        return True

    def _patience_s(self, library: Library) -> float:
        return max(PATIENT_MOUNTS * _mount_s(library), self._context.durations.down_s)

    def _stand_ins(self, library: Library) -> list[Library]:
        """Return the libraries to which its reads may be turned. One that has lost reads itself
        waits ever longer for that, or two with long queues would pass a read to and fro for ever.
        """
        return [
            other
            for other, its in self._watches.items()
            if other is not library and other.usable_drives and not other.out
            if self._context.now - its.turned_at
            >= _mount_s(other) * SPELL_MOUNTS.last_s * (2**its.turns - 1)
        ]

    def _turn_reads(self, library: Library, watch: _Watch) -> None:
        """Take back the reads that another library can make."""
        visits, now = self._visits, self._context.now
        if now >= watch.look_at:
            watch.look_at, others = now + self._patience_s(library), self._stand_ins(library)
            for copy in list(visits.on_order(library)) if others else ():
                if self._media.sound_source(copy.file) in others:
                    visits.take_back(copy)
                    visits.close(visits.visit_of[copy])
                    watch.turns += now >= watch.rests_until
                    watch.turned_at, watch.rests_until = now, watch.spell_ends_at
        self._context.wake(watch.look_at)

    def _take_back(self, library: Library, watch: _Watch) -> None:
        visits, context = self._visits, self._context
        for visit in list(visits.open_in[library].values()):
            if not visit.withdrawn:
                visits.withdraw(visit)
        if watch.void_at is None:
            watch.void_at = context.now + self._winding_down_s(library)
        if library.known and not visits.awaits(library):
            return
        if context.now < watch.void_at:
            context.wake(watch.void_at)
        else:
            watch.void_at = math.inf
            # Timers fire before the nodes are told their shares, with which the floor goes.
            context.timers.set(context.now, self._void, library)

    def _winding_down_s(self, library: Library) -> float:
        """Return how long its drives may need for the reads that they have begun."""
        context = self._context
        if (
            library.name not in context.presences.on_duty
        ):  # until the others have listed their reads
            return context.started_at + context.durations.down_s - context.now
        if library.service_is_down or not (timing := library.timing):
            return 0
        largest_bytes = max((copy.size for copy in self._visits.on_order(library)), default=0)
        read_s = PATIENT_MOUNTS * mount_cost_s(timing) + largest_bytes / timing.drive_bytes_per_s
        return max(read_s, context.durations.down_s)

    def _void(self, library: Library) -> None:
        """A service that does not answer may still deliver, unless the nodes refuse its copies."""
        context = self._context
        presence = context.presences.on_duty.get(library.name)
        service = presence.name if presence else ""
        context.record(r.TapeRelieved(context.now, service, context.next_id, library.name))
        self._visits.write_off(library)


def _mount_s(library: Library) -> float:
    return mount_cost_s(library.timing) if library.timing else 0
