"""Further sliding windows, none of which beats `window-in-step`. See journal/random-sites.md.

bench/schedule.py helix --policy bench.alternatives.windows:open_fullest
"""

from functools import partial

from carousel.protocol.tape import Read, Recall
from carousel.sim.baselines import Baseline

QUEUED_READS = 3
LINGER_S = 120


class OpenVisits(Baseline):
    """Requests that arrive for a mounted cartridge join its visit, if ahead of the head."""

    def __init__(self, *arguments, **keys) -> None:
        super().__init__(*arguments, **keys)
        self._open: dict[int, tuple[int, list[Read]]] = {}  # by visit: its head, and its reads

    def _mount(self) -> None:
        while len(self._visits) < self._drives:
            waiting = [c for c in self._requests if c not in self._visits.values()]
            if not waiting:
                break
            fullest = max(waiting, key=self._requested_bytes.__getitem__)
            visit = self._context.new_id()
            self._visits[visit] = fullest if self._fullest_first else waiting[0]
            self._open[visit] = 0, []
        for visit in list(self._open):
            self._top_up(visit)

    def _top_up(self, visit: int) -> None:
        files, (head, reads) = self._context.catalog.files, self._open.pop(visit)
        if visit not in self._visits:
            return
        cartridge = self._visits[visit]
        reads = [read for read in reads if read.copy in self._ordered]
        queue = self._requests.get(cartridge, []) if len(reads) < QUEUED_READS else []
        ahead = [read for read in queue if files.position[read.file] >= head]
        ahead = sorted(ahead, key=lambda read: files.position[read.file])[:QUEUED_READS]
        for read in ahead:
            queue.remove(read)
            self._requested_bytes[cartridge] -= read.size
            self._ordered[read.copy], head = read, files.position[read.file]
        if ahead and not queue:
            del self._requests[cartridge]
        last = not ahead and len(reads) <= 1
        if not last:
            self._open[visit] = head, reads + ahead
        if ahead or last:
            order = Recall(visit, files.cartridge_names[cartridge], ahead, last, LINGER_S)
            self._context.send_eager(self._tape, order)


in_step_fullest = partial(Baseline, reach="proportion", keeps_claims=False, first="fullest")
open_oldest = partial(OpenVisits, reach="buffer", keeps_claims=False)
open_fullest = partial(open_oldest, first="fullest")
open_in_step = partial(open_oldest, reach="proportion")
open_in_step_fullest = partial(open_in_step, first="fullest")
