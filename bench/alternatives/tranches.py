"""Other sizes and orders of tranches, in virtual time. See journal/unknown-positions.md.

python -m bench.alternatives.tranches SCENARIO --tb 3 --by names

The scheduler and the drives are the real ones. The gateway is a model, which needs no polls.
"""

import argparse
import dataclasses
from collections import defaultdict, deque
from pathlib import Path
from unittest import mock

import polars as pl
from msgspec.structs import replace

from carousel.core.catalog.bulk import FileBatch
from carousel.core.scheduler import Scheduler
from carousel.inputs import comparison, inventory, unplaced
from carousel.protocol.tape import MAIN, ReadFailure, Recall, TakeBack, TapeReport
from carousel.sim import library, nodes, scenario, world
from carousel.tape.gateway.gateway import TOP_UP_FRACTION
from carousel.tape.gateway.turns import TRANCHE_FRACTION
from carousel.tape.rest.dialects import DIALECTS
from carousel.tape.rest.rehearsal import STAGED_PER_DRIVE_S


@dataclasses.dataclass
class Window:
    waiting: deque = dataclasses.field(default_factory=deque)
    requested_bytes: int = 0
    linger_s: float = 0
    busy_at: float = 0
    seated: bool = False


class Gateway(library.TapeService):
    """Keeps a window of each visit requested at a site that knows the true places."""

    args: argparse.Namespace

    def __init__(self, wire, observer, site, files, *rest) -> None:
        super().__init__(wire, observer, site, files, *rest)
        self.drives.timing.reorders = True
        self._true, self._seats = files.first, site.library.drives
        drive_bytes = STAGED_PER_DRIVE_S * site.library.drive_bytes_per_s
        self._share_bytes, self._free_bytes = (
            self.args.share * drive_bytes,
            self._seats * drive_bytes,
        )
        self._windows, self._requested, self._report = defaultdict(Window), {}, TapeReport()

    def receive(self, message, now) -> None:
        if isinstance(message, Recall) and (message.reads or message.visit in self._windows):
            window = self._windows[message.visit]
            window.waiting += message.reads
            window.linger_s = 0 if message.last else message.linger_s
        elif isinstance(message, TakeBack):
            copies = set(message.copies)
            for window in self._windows.values():
                dropped = (read.copy for read in window.waiting if read.copy in copies)
                self._report.failed += [ReadFailure(copy, "taken_back") for copy in dropped]
                window.waiting = deque(read for read in window.waiting if read.copy not in copies)
            self.drives.take_back(now, copies)

    def read_ended(self, drive, read, *rest) -> None:
        super().read_ended(drive, read, *rest)
        self._settle(read.copy)

    def _settle(self, copy) -> None:
        window, size = self._requested.pop(copy)
        window.requested_bytes -= size
        self._free_bytes += size

    def flush(self, now) -> None:
        report, self._report = self._report, TapeReport()
        for failure in (self.drives.take_report(now) or TapeReport()).failed:
            self._settle(failure.copy)
            report.failed.append(failure)
        for number, window in list(self._windows.items()):
            if window.waiting or window.requested_bytes:
                window.busy_at = now
            elif now >= window.busy_at + window.linger_s:
                self._seats += self._windows.pop(number).seated
                report.ended.append(number)
                continue
            if self._seats and not window.seated:
                self._seats, window.seated = self._seats - 1, True
                report.mounted.append(number)
            low = window.requested_bytes * (1 + TOP_UP_FRACTION) < self._share_bytes
            if low and (window.seated or not self.args.seated_only):
                self._top_up(window, now)
        if report.failed or report.ended or report.mounted:
            self.send(report)

    def _top_up(self, window, now) -> None:
        reads = defaultdict(list)
        while (
            window.waiting and window.requested_bytes < self._share_bytes and self._free_bytes > 0
        ):
            read = window.waiting.popleft()
            self._requested[read.copy] = window, read.size
            window.requested_bytes += read.size
            self._free_bytes -= read.size
            reads[self._true.cartridge.item(read.file)].append(read)
        for cartridge, its in reads.items():
            order = Recall(cartridge + 1, self._true.names[cartridge], its, True, 0)
            self.drives.recall(now, order, self._places(order))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path, help="made by bench/workloads.py")
    parser.add_argument("--by", choices=["known", "times", "names"], default="times")
    parser.add_argument("--tb", type=float, default=10, help="in a tranche")
    parser.add_argument("--share", type=float, default=TRANCHE_FRACTION, help="of staged_bytes")
    parser.add_argument("--seated-only", action="store_true", help="no more windows than drives")
    Gateway.args = args = parser.parse_args()
    site, eos = scenario.load(args.scenario), DIALECTS["eos"]
    rules = {"mount_age_s": eos.mount_age_s, "others_mount_s": eos.others_mount_s}
    machine = replace(site.library, **rules, cartridge_bytes=int(args.tb * 1e12))
    moment = (pl.int_range(pl.len()) / pl.len()).over(pl.col("dataset").str.head(4))
    files = pl.DataFrame(inventory.read(site.inventory_path))
    listing = inventory.of_scan(files.with_columns(modified=moment * (args.by == "times")), MAIN)
    told = "told", FileBatch(comparison.placed(listing, unplaced.Shape({MAIN: machine.config()})))
    if args.by != "known":
        add = world.Engine.add_files
        mock.patch.object(world.Engine, "add_files", lambda it, *_: add(it, 0, 0, told)).start()
        mock.patch.object(nodes, "TapeService", Gateway).start()
    run = world.simulate(dataclasses.replace(site, library=machine), Scheduler).summary
    each = run.totals.read_bytes / run.totals.mounts / 1e9
    print(f"{run.outcome} after {run.end_s / 86_400:.2f} days, with {each:.0f} GB a mount")


if __name__ == "__main__":
    main()
