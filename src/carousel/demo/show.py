"""Sets the cluster up, runs the campaigns, and kills the leader half-way."""

import os
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from carousel.client import Client
from carousel.client.answers import ending
from carousel.common.units import size
from carousel.config import Site, WorkerConfig
from carousel.consensus.binary import find_etcd
from carousel.demo import archive, verdict
from carousel.errors import Unavailable
from carousel.protocol.commands import Limit
from carousel.protocol.status import Status
from carousel.rehearsal.disks import DiskWatch
from carousel.site import init
from carousel.site.local import LocalCluster
from carousel.tape.simulator import ingest

BUFFER_FRACTION = 0.01
LEAST_BUFFER_FILES = 40
SLOTS = (4, 16)  # one a core, within these
POLL_S = 0.1
STUCK_S = 120  # with no commit, after which the demo gives up


@dataclass(frozen=True, slots=True)
class Audience:
    tell: Callable[[str], None]
    offer: Callable[[str], None]  # for a person's eyes only, and not for a log
    watch: Callable[[Status], None]


def run(folder: Path, files: int, audience: Audience) -> verdict.Summary:
    site, inventory = _prepare(folder, files, audience)
    before = verdict.cartridge_checksums(site)
    buffers = [site.data(node.name) / "buffer" for node in site.cluster.storage]
    with LocalCluster(site, folder / "journal") as local, Client(site) as client:
        local.start()
        local.wait_ready()
        audience.tell(f"Started {', '.join(local.names)}.")
        audience.offer(f"Live page: {client.page_url()}")
        client.add_inventory(inventory)
        # No drive starts until all three are in, so that one sweep serves them all.
        client.command(Limit(drives=0))
        for campaign in archive.CAMPAIGNS:
            client.submit(campaign.write(folder))
        with DiskWatch(buffers) as disks:
            began_at = time.time()
            client.command(Limit(lift=True))
            killed_at = _follow(local, client, audience)
        audience.tell("Fetching every output, and checking the promises against the nodes' logs.")
        results = [verdict.collect(client, folder, campaign) for campaign in archive.CAMPAIGNS]
        _let_buffer_empty(disks)
    observed = verdict.Observed(began_at, killed_at, disks.peak_bytes, before, results)
    return verdict.summarize(site, folder / "journal", inventory, observed)


def _prepare(folder: Path, files: int, audience: Audience) -> tuple[Site, Path]:
    has_etcd = find_etcd() is not None
    if not has_etcd:
        audience.tell("etcd is not installed, so one coordinator runs, on a local log.")
    slots = min(max(os.cpu_count() or 1, SLOTS[0]), SLOTS[1])
    site = init.create(
        folder / "cluster",
        cap_bytes=max(round(files * BUFFER_FRACTION), LEAST_BUFFER_FILES) * archive.FILE_BYTES,
        coordinators=3 if has_etcd else 1,
        workers=[WorkerConfig(name="w1", pool="default", slots=slots)],
        tape=archive.LIBRARY,
        free_ports=True,
    )
    source, inventory = folder / archive.DATASET, folder / "inventory.csv"
    archive.write(source, files)
    cartridge_bytes = -(-files // archive.CARTRIDGES) * archive.FILE_BYTES
    laid = ingest.ingest(source, site.folder, archive.LIBRARY, inventory, None, cartridge_bytes)
    scale, cap_bytes = archive.LIBRARY.size_scale, site.cluster.cap_bytes
    audience.tell(
        f"{laid.files:,} files on {len(laid.cartridges)} cartridges stand for "
        f"{size(laid.bytes * scale)}; the buffer holds {cap_bytes / laid.bytes:.0%} of that. "
        f"The {archive.LIBRARY.drives} drives run {archive.LIBRARY.time_scale:g} times faster "
        "than life."
    )
    return site, inventory


def _follow(local: LocalCluster, client: Client, audience: Audience) -> float | None:
    """Until the campaigns end. Returns when the leader was killed."""
    killed_at, victim, most, moved_at = None, None, 0, time.monotonic()
    while True:
        local.check()
        status = client.status()
        audience.watch(status)
        if all(map(ending, status.campaigns)):
            return killed_at
        leader = next(node.name for node in status.coordinators if node.role == "leader")
        committed = sum(campaign.committed for campaign in status.campaigns)
        if victim:
            audience.tell(f"{leader} leads now.")
            local.start(victim)
            victim = None
        elif not killed_at and 2 * committed >= sum(c.tasks for c in status.campaigns):
            audience.tell(f"Half-way: kill -9 of the leader, {leader}.")
            local.kill(leader)
            killed_at, victim = time.time(), leader
            if len(status.coordinators) == 1:
                local.start(victim)
        if committed > most:
            most, moved_at = committed, time.monotonic()
        elif time.monotonic() - moved_at > STUCK_S:
            reasons = "; ".join(f"{c.name}: {c.why.message}" for c in status.campaigns)
            raise Unavailable(f"nothing was committed for {STUCK_S} s. {reasons}")
        time.sleep(POLL_S)


def _let_buffer_empty(disks: DiskWatch) -> None:
    """If it does not, the verdict says so."""
    deadline = time.monotonic() + STUCK_S
    while disks.now_bytes() and time.monotonic() < deadline:
        time.sleep(POLL_S)
