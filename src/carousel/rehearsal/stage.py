"""Everything that is made before a rehearsal starts: cartridges, a cluster's folder, the script."""

import math
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from carousel.config import LibraryConfig, Site, Timers, shelf_of
from carousel.errors import BadInput
from carousel.inputs import inventory as inventories
from carousel.net import ports
from carousel.protocol.commands import CampaignSpec
from carousel.protocol.tape import MAIN, qualified
from carousel.rehearsal import standin
from carousel.rehearsal.options import Options
from carousel.rehearsal.script import BEHAVIOUR, Folders, Script
from carousel.sim.scenario import Campaign, Scenario, Work, spec_of
from carousel.site import init
from carousel.tape.rest import rehearsal as tape_site
from carousel.tape.simulator import recipe, synthetic

# Files shrink until the archive is about this large, but stay between these two sizes.
ARCHIVE_BYTES = 500_000_000
LEAST_FILE_BYTES, MOST_FILE_BYTES = 256, 4_096
TASKS_PER_S_PER_PROCESS = 1_500
MOST_PROCESSES = 16
PROCESSES_WITH_FAULTS = 3  # so that a fault hits only some of the workers
CACHE_BYTES = 16_000_000  # for each worker
CHUNK_FILES = 100_000
# A grace of 15 wall seconds would be two days at a time scale of 10,000.
LEAST_WORKER_GRACE_S = 2.0
# Short enough that faults of a few seconds fall on both sides of each.
FAULT_TIMERS = {"link_lease_s": 3.0, "worker_grace_s": 2.0, "storage_grace_s": 4.0, "speedup": 7.5}


@dataclass(frozen=True, slots=True)
class Part:
    """One campaign of the scenario, and what its tasks must give."""

    campaign: Campaign
    spec: CampaignSpec
    files: pa.LargeListArray  # of each task, as rows of the inventory
    digests_sum: NDArray[np.uint64]
    longest_s: float


@dataclass(frozen=True, slots=True)
class Stage:
    folders: Folders
    site: Site
    script: Script
    inventory: pa.Table  # as the cluster sees it
    parts: list[Part]
    tape_server: list[str] | None  # the command of the site's tape system, behind a REST API

    @property
    def farms(self) -> list[str]:
        return [f"farm{index}" for index in range(self.script.processes)]

    def cartridges(self, library: str) -> Path:
        return self.site.folder / shelf_of(library)


def prepare(scenario: Scenario, options: Options, folders: Folders) -> Stage:
    if options.hide_positions and scenario.others:
        raise BadInput("--hide-positions takes a scenario with one library")
    true_files = inventories.read_with_places(scenario.inventory_path)
    works = list(scenario.works(true_files))
    size_scale = _size_scale(true_files, options.file_bytes)
    library = scenario.library.config(options.time_scale, size_scale)
    site = _found(scenario, options, folders, library)
    others = {
        name: msgspec.structs.replace(
            it.config(options.time_scale, size_scale), path=shelf_of(name)
        )
        for name, it in scenario.others.items()
    }
    site = init.save(site.folder, msgspec.structs.replace(site.cluster, library=others or None))
    inventory = _write_cartridges(site, true_files, size_scale)
    tape_server = None
    if options.tape_api:
        rest, tape_server = tape_site.prepare(
            site.folder, library, options.tape_api, ports.free_port(), folders.journal
        )
        site = init.save(site.folder, msgspec.structs.replace(site.cluster, tape=rest))
    if options.hide_positions:
        inventory = _scaled_like(
            inventories.read_without_places(scenario.inventory_path), inventory
        )
    digests = _digests(inventory)
    parts = [
        _part(campaign, work, digests, folders)
        for campaign, work in zip(scenario.campaigns, works, strict=True)
    ]
    script = Script(
        time_scale=options.time_scale,
        processes=_processes(scenario, works, options),
        pools=scenario.pools,
        events=scenario.events,
        # A trace must show each input on disk when its attempt starts, and a cache outlives a wipe.
        cache_bytes=0 if options.faulty else CACHE_BYTES,
    )
    folders.script.write_bytes(msgspec.json.encode(script))
    return Stage(folders, site, script, inventory, parts, tape_server)


def _size_scale(files: pa.Table, file_bytes: int | None) -> int:
    if file_bytes is None:
        file_bytes = min(max(ARCHIVE_BYTES // len(files), LEAST_FILE_BYTES), MOST_FILE_BYTES)
    return max(1, round(pc.mean(files["size"]).as_py() / file_bytes))


def _found(scenario: Scenario, options: Options, folders: Folders, tape: LibraryConfig) -> Site:
    grace_s = Timers().worker_grace_s
    speedup = max(min(options.time_scale, grace_s / LEAST_WORKER_GRACE_S), 1)
    timers = Timers(worker_grace_s=grace_s / speedup, speedup=speedup)
    return init.create(
        folders.cluster,
        cap_bytes=scenario.cap_bytes // tape.size_scale,
        coordinators=options.coordinators,
        storage=options.storage_nodes,
        pools=[pool.name for pool in scenario.pools],
        tape=tape,
        timers=timers if options.seed is None else msgspec.convert(FAULT_TIMERS, Timers),
        free_ports=True,
    )


def _write_cartridges(site: Site, files: pa.Table, size_scale: int) -> pa.Table:
    """Write every first copy, and each second one that is in another library."""

    def library_of(column: str) -> pl.Expr:
        prefix = pl.col(column).str.extract("^([^:]*):")
        return pl.when(prefix.is_in([*site.cluster.libraries][1:])).then(prefix).fill_null(MAIN)

    rows, parts = pl.DataFrame(files).with_row_index("id"), []
    firsts = rows.select("id", "file", "size", "cartridge", "position", first=True)
    doubled = rows.drop_nulls("second_cartridge")
    seconds = doubled.filter(library_of("second_cartridge") != library_of("cartridge")).select(
        "id", "file", "size", cartridge="second_cartridge", position="second_position", first=False
    )
    for (name,), copies in pl.concat([firsts, seconds]).group_by(library=library_of("cartridge")):
        copies = copies.with_columns(pl.col("cartridge").str.strip_prefix(qualified(name, "")))
        built = synthetic.build(site.folder / shelf_of(name), copies.to_arrow(), size_scale)
        parts.append(pl.DataFrame(built).drop("file", "cartridge"))
    scaled = pl.concat(parts).sort("id").with_columns(pl.col("adler32").str.to_integer(base=16))
    firsts, seconds = scaled.filter("first"), scaled.filter(first=False)
    moved = rows["second_position"].scatter(seconds["id"], seconds["position"])
    for column in (firsts["position"], firsts["size"], firsts["adler32"], moved):
        place = files.schema.get_field_index(column.name)
        files = files.set_column(place, column.name, column.to_arrow())
    return files


def _scaled_like(files: pa.Table, scaled: pa.Table) -> pa.Table:
    for name in ("size", "adler32"):
        files = files.set_column(files.schema.get_field_index(name), name, scaled[name])
    return files


def _digests(inventory: pa.Table) -> NDArray[np.uint64]:
    """From the recipe of each file, so a wrong byte anywhere from the cartridge on will show."""
    digests = (
        standin.digest(recipe.content(name, size))
        for batch in inventory.to_batches(CHUNK_FILES)
        for name, size in zip(batch["file"].to_pylist(), batch["size"].to_pylist(), strict=True)
    )
    return np.fromiter(digests, np.uint64, len(inventory))


def _part(campaign: Campaign, work: Work, digests: NDArray[np.uint64], folders: Folders) -> Part:
    behaviour = np.rec.fromarrays([work.seconds, work.fails, work.straggle], BEHAVIOUR)
    np.save(folders.behaviour(campaign.name), behaviour)
    files = work.tasks["files"].combine_chunks()
    sums = np.add.reduceat(digests[files.values.to_numpy()], files.offsets.to_numpy()[:-1])
    longest_s = float((work.seconds * work.straggle).max())
    return Part(campaign, spec_of(campaign), files, sums, longest_s)


def _processes(scenario: Scenario, works: list[Work], options: Options) -> int:
    """Enough for the rate of tasks with every slot busy."""
    slots = sum(pool.nodes * pool.slots_per_node for pool in scenario.pools)
    tasks = sum(len(work.seconds) for work in works)
    busy_wall_s = sum(float(work.seconds.sum()) for work in works) / slots / options.time_scale
    needed = math.ceil(tasks / max(busy_wall_s, 1) / TASKS_PER_S_PER_PROCESS)
    least = PROCESSES_WITH_FAULTS if options.faulty else 1
    wanted = options.worker_processes or min(max(needed, least), MOST_PROCESSES)
    return min(wanted, sum(pool.nodes for pool in scenario.pools))
