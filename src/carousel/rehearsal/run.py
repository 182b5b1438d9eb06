"""A rehearsal from end to end: prepare, start, play, stop, check, write the trace."""

import asyncio
import shutil
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import closing
from pathlib import Path
from typing import Any

import msgspec
import polars as pl

from carousel.client import Client
from carousel.errors import BadInput, CarouselError
from carousel.protocol.commands import Limit, SetGroup
from carousel.rehearsal import books, history, logs
from carousel.rehearsal.books import Book
from carousel.rehearsal.disks import DiskWatch
from carousel.rehearsal.faults import Faults
from carousel.rehearsal.options import Options
from carousel.rehearsal.play import Play, Stuck
from carousel.rehearsal.script import Folders
from carousel.rehearsal.stage import Stage, prepare
from carousel.rehearsal.trace import Tracer
from carousel.sim import scenario as scenarios
from carousel.sim.trace import RUN_FILE
from carousel.site.local import LocalCluster
from carousel.tape.rest import rehearsal as tape_site

DAY_S = 86_400
TAPE_SERVER = "tape-site"
# Every recorded checksum is checked. Past so many in a campaign, a sample is read back.
MOST_READ_BACK = 1_000_000


class Summary(msgspec.Struct, kw_only=True):
    violations: dict[str, str] = {}
    tasks: int = 0
    days: float = 0  # of the scenario, until the last commit
    wall_s: float = 0
    outputs_read_back: int = 0
    retried_by_owner: int = 0
    disk_samples: int = 0
    disk_peak_share: float = 0  # of the cap
    slowest_removal_s: float = 0
    elections: int = 0
    faults: dict[str, int] = {}
    files_resurrected: int = 0  # deleted from a buffer, and back with an old disk
    tape_api: dict[str, Any] = {}
    kept: str | None = None  # the cluster's folder and every log


def rehearse(folder: Path, options: Options, show: Callable[[Play], None]) -> Summary:
    scenario = scenarios.load(folder)
    if options.keep and options.keep.exists() and any(options.keep.iterdir()):
        raise BadInput(f"{options.keep} is not empty: a rehearsal needs a new folder")
    # Now rather than after the run: a trace that cannot be written, or an old one left in place.
    options.trace.mkdir(parents=True, exist_ok=True)
    (options.trace / RUN_FILE).unlink(missing_ok=True)
    root = (options.keep or Path(tempfile.mkdtemp(prefix="carousel-rehearsal-"))).resolve()
    root.mkdir(parents=True, exist_ok=True)
    keep = options.keep is not None
    try:
        summary = _rehearse(scenario, prepare(scenario, options, Folders(root)), options, show)
        keep = keep or bool(summary.violations)
        summary.kept = str(root) if keep else None
        return summary
    except CarouselError as error:
        if not Folders(root).journal.exists() or isinstance(error, BadInput):
            raise
        keep = True
        raise type(error)(f"{error}\nThe cluster and its logs are kept in {root}") from error
    finally:
        if not keep:
            shutil.rmtree(root, ignore_errors=True)


def _rehearse(
    scenario: scenarios.Scenario, stage: Stage, options: Options, show: Callable[[Play], None]
) -> Summary:
    site, journal, summary = stage.site, stage.folders.journal, Summary()
    buffers = [site.data(node.name) / "buffer" for node in site.cluster.storage]
    with (
        _cluster(stage) as cluster,
        closing(Faults(stage, cluster, options)) as faults,
        DiskWatch(buffers) as disks,
    ):
        cluster.start()
        play = Play(scenario, stage, cluster, options)
        first_epoch = play.status.epoch
        with Client(site) as client:
            client.add_inventory(stage.inventory)
            _decide(client, scenario, options)
        try:
            play.run(faults, show)
        except Stuck as error:
            # The history is checked all the same, since it may show why.
            summary.violations["stuck"] = str(error)
            faults.heal()
        summary.elections = play.status.epoch - first_epoch
        cluster.stop(*stage.farms)
        if options.faulty:
            _restart_coordinators(cluster)
        shelf = _read_books(stage, summary)
    recorded = logs.read(journal)
    tracer = Tracer(
        play.origin, pl.Series(stage.inventory["file"]), options.faulty, scenario.drives
    )
    tracer.write(options.trace, journal, recorded, shelf)

    violations, summary.slowest_removal_s = history.check(recorded, shelf)
    summary.violations |= violations | _disk_violations(disks, site.cluster.cap_bytes)
    if options.tape_api:
        summary.tape_api = tape_site.leftovers(journal)
        if not summary.tape_api["ok"]:
            summary.violations["pins left at the site"] = str(summary.tape_api)
    last = pl.concat(book.tasks["committed_at"] for book in shelf).to_frame().max().item()
    summary.wall_s = (last or time.time()) - play.origin.wall
    summary.days = summary.wall_s * options.time_scale / DAY_S
    summary.tasks = sum(len(book.commits) for book in shelf)
    summary.retried_by_owner, summary.faults = play.retried, dict(faults.done)
    summary.files_resurrected = faults.files_resurrected
    summary.disk_samples = disks.samples
    summary.disk_peak_share = disks.peak_bytes / site.cluster.cap_bytes
    return summary


def _cluster(stage: Stage) -> LocalCluster:
    cluster = LocalCluster(stage.site, stage.folders.journal)
    for index, name in enumerate(stage.farms):
        module = ("-P", "-m", "carousel.rehearsal.farm")
        cluster.add(name, [sys.executable, *module, stage.folders.root, str(index)])
    if stage.tape_server:
        cluster.add(TAPE_SERVER, stage.tape_server)
    return cluster


def _restart_coordinators(cluster: LocalCluster) -> None:
    """So that the final catalog is the one on their disks, and not in a leader's memory."""
    names = [node.name for node in cluster.site.cluster.coordinator]
    for name in names:
        cluster.kill(name)
    cluster.start(*names)
    cluster.wait_ready()


def _read_books(stage: Stage, summary: Summary) -> list[Book]:
    with Client(stage.site) as client:
        shelf = [books.fetch(client, part) for part in stage.parts]
    samples = [
        (book, book.commits.sample(min(len(book.commits), MOST_READ_BACK), seed=0))
        for book in shelf
    ]
    found = {
        "wrong output": [case for book in shelf for case in books.wrong_checksums(book)],
        "output that cannot be read": asyncio.run(books.unreadable(stage.site, samples)),
    }
    summary.outputs_read_back += sum(len(rows) for _, rows in samples)
    for what, cases in found.items():
        if cases:
            summary.violations[what] = f"{len(cases)} times, such as {cases[0]}"
    return shelf


def _disk_violations(disks: DiskWatch, cap_bytes: int) -> dict[str, str]:
    violations = {}
    if disks.peak_bytes > cap_bytes:
        violations["disks over the cap"] = f"{disks.peak_bytes} bytes, of {cap_bytes}"
    if left_bytes := disks.now_bytes():
        violations["buffer not empty at the end"] = f"{left_bytes} bytes"
    return violations


def _decide(client: Client, scenario: scenarios.Scenario, options: Options) -> None:
    """Give the operator's commands that the scenario stands for."""
    shares = {group.name: group.share for group in scenario.groups}
    for name in sorted(shares.keys() | {its.group for its in scenario.campaigns if its.group}):
        client.command(SetGroup(name=name, share=shares.get(name)))
    if scenario.yield_after_s is not None:
        client.command(Limit(yield_after_s=scenario.yield_after_s / options.time_scale))
    if scenario.keep_for != "all":
        client.command(Limit(keep_for=scenario.keep_for))
