"""What the demo achieved, from the fetched outputs, the disks and the nodes' own logs."""

import hashlib
import math
from dataclasses import dataclass
from pathlib import Path

import msgspec
import polars as pl

from carousel.client import Client
from carousel.common.units import duration, size
from carousel.config import Site
from carousel.demo import archive
from carousel.protocol.api import CampaignDetail
from carousel.rehearsal import history, logs
from carousel.tape import journal as tape_journal


class Promise(msgspec.Struct):
    kept: bool
    what: str
    evidence: str


class Summary(msgspec.Struct, kw_only=True):
    """Seconds are the wall clock's. Bytes are at the scale that the files stand for."""

    tasks: int
    seconds: float
    bound_s: float
    failover_s: float | None
    mounts: int
    read_bytes: int
    archive_bytes: int
    declared_bytes: int
    peak_buffer_bytes: int
    cap_bytes: int
    promises: list[Promise]


@dataclass(frozen=True, slots=True)
class Result:
    detail: CampaignDetail
    manifest: pl.DataFrame
    right: int  # outputs


@dataclass(frozen=True, slots=True)
class Observed:
    began_at: float
    killed_at: float | None
    peak_bytes: int
    cartridges_before: dict[str, str]
    results: list[Result]


def cartridge_checksums(site: Site) -> dict[str, str]:
    paths = filter(Path.is_file, (site.folder / archive.LIBRARY.path).iterdir())
    return {path.name: hashlib.sha256(path.read_bytes()).hexdigest() for path in paths}


def collect(client: Client, folder: Path, campaign: archive.Campaign) -> Result:
    target = folder / "outputs" / campaign.name
    client.fetch(campaign.name, target, "{task}")
    manifest, right = pl.DataFrame(client.manifest(campaign.name)), 0
    for task, inputs in manifest.select("task", "inputs").iter_rows():
        joined = b"".join((folder / name.lstrip("/")).read_bytes() for name in inputs)
        right += (target / task).exists() and campaign.is_right(
            joined, (target / task).read_bytes()
        )
    return Result(client.detail(campaign.name), manifest, right)


def summarize(site: Site, journal: Path, inventory: Path, seen: Observed) -> Summary:
    tape, files = archive.LIBRARY, pl.read_csv(inventory)
    tasks = pl.concat(result.manifest for result in seen.results)
    commits_at = tasks["committed_at"].drop_nulls().sort()
    later = commits_at.filter(commits_at > (seen.killed_at or math.inf))
    mounts, reads = tape_journal.tables(journal, seen.began_at)
    file_bytes = archive.FILE_BYTES * tape.size_scale
    # Every file is read once and every cartridge mounted once, with no time to rewind or to work.
    drive_s = len(files) * file_bytes / tape.drive_bytes_per_s
    drive_s += files["cartridge"].n_unique() * tape.mount_s
    return Summary(
        tasks=len(tasks),
        seconds=commits_at[-1] - seen.began_at,
        bound_s=drive_s / tape.drives / tape.time_scale,
        failover_s=later[0] - seen.killed_at if len(later) else None,
        mounts=len(mounts),
        read_bytes=len(reads) * file_bytes,
        archive_bytes=len(files) * file_bytes,
        declared_bytes=int(tasks["inputs"].list.len().sum()) * file_bytes,
        peak_buffer_bytes=seen.peak_bytes * tape.size_scale,
        cap_bytes=site.cluster.cap_bytes * tape.size_scale,
        promises=_promises(site, logs.read(journal), files["file"], seen),
    )


def _promises(site: Site, logged: logs.Logs, names: pl.Series, seen: Observed) -> list[Promise]:
    file_id = pl.element().replace_strict(names, range(len(names)), return_dtype=pl.Int32)
    books = [
        history.Account(r.detail, r.manifest, r.manifest["inputs"].list.eval(file_id).to_arrow())
        for r in seen.results
    ]
    violations, slowest_s = history.check(logged, books)
    early = [violations.pop(key) for key in list(violations) if key.startswith("delete")]
    late = [violations.pop(key) for key in list(violations) if "remov" in key]
    tasks, right = sum(len(r.manifest) for r in seen.results), sum(r.right for r in seen.results)
    deletes = len(logged.stays.filter(reason="released"))
    scale, cap_bytes = archive.LIBRARY.size_scale, site.cluster.cap_bytes
    unchanged = cartridge_checksums(site).items() & seen.cartridges_before.items()
    return [
        Promise(
            not early and deletes >= len(names),
            "No file is deleted before all its readers have committed",
            "; ".join([f"{deletes:,} deletes checked against the log's order", *early]),
        ),
        Promise(
            not violations and right == tasks,
            "Each task has exactly one output",
            "; ".join([f"{right:,} of {tasks:,} fetched and right", *violations]),
        ),
        Promise(
            seen.peak_bytes <= cap_bytes,
            "The buffer stays within its cap",
            f"most seen on the disks: {size(seen.peak_bytes * scale)} of {size(cap_bytes * scale)}",
        ),
        Promise(
            not late,
            "Finished files are removed within 5 minutes",
            "; ".join([f"the slowest took {duration(slowest_s)}", *late]),
        ),
        Promise(
            len(unchanged) == len(seen.cartridges_before),
            "Tape is never modified",
            f"{len(unchanged)} of {len(seen.cartridges_before)} cartridges have their old SHA-256",
        ),
    ]
