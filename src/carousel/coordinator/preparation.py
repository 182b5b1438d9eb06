"""From what a client sends to what the core takes. All of it is slow, and runs under `Offload`."""

from pathlib import Path
from typing import NamedTuple

import numpy as np
import polars as pl
import pyarrow.parquet as pq
from numpy.typing import NDArray

from carousel.common.units import count as count_of
from carousel.config import S3Config
from carousel.coordinator import tables
from carousel.coordinator.offload import THREAD_LIMIT_ROWS
from carousel.core.catalog.bulk import TaskBatch
from carousel.core.catalog.records import Patterns, unpack
from carousel.errors import NotFound, TooLarge
from carousel.inputs import comparison, lookup, members, resolve, sample, selection
from carousel.inputs.archive import Archive, Ids
from carousel.inputs.unplaced import Shape
from carousel.protocol import arity, template
from carousel.protocol.api import MAX_DIFFERING, InventoryOutcome, InventoryRequest, Submission
from carousel.protocol.arity import Arity
from carousel.protocol.braces import Scope
from carousel.protocol.commands import CampaignSpec
from carousel.protocol.sizes import require_small


def compare_inventory(
    archive: Archive,
    upload: Path,
    request: InventoryRequest,
    shape: Shape,
    paths: list[Path],
    changed: bytes = b"",
) -> tuple[InventoryOutcome, tuple[Ids, Ids] | None]:
    """Write each part of `inventory.Changes` that has any files.

    Return the outcome, which has no message yet, and a scan's `Sifted.ids`. `changed` is the
    catalog's set of files that are known to differ from their entries.
    """
    scanned = None
    offered, found = tables.read_upload(upload), InventoryOutcome(changed=False, message="")
    if any(sites := shape.sites.values()):  # the simulated library takes a name as it stands
        has_keys = any(isinstance(site, S3Config) for site in sites)  # in which `//` is no `/`
        offered = comparison.under_known_names(archive, offered, 1 if has_keys else 2)
    if request.verb == "scan":
        sifted = comparison.sift(archive, offered, shape, request.unchanged, unpack(changed))
        offered, differing, found.unproven, found.namesakes, surplus, scanned = sifted
        if surplus:
            found.notes.append(f"left out {count_of(surplus, 'file')} with two copies elsewhere")
        found.differing_count, found.differing = len(differing), differing[:MAX_DIFFERING].rows()
    if request.verb == "retire":
        changes = comparison.retire(archive, offered)
    else:
        words = request.verb == "correct", request.unchanged, unpack(changed)
        changes = comparison.compare(archive, offered, *words)
    if any(sites) and len(changes.added):
        comparison.refuse_urls(changes.added)
    for table, path in zip(changes, paths, strict=True):
        if len(table):
            tables.write(comparison.placed(table, shape, archive), path, "zstd")
    found.changed = any(map(len, changes))
    found.added, found.moved = len(changes.added), len(changes.moved)
    if request.verb != "scan" and (vague := changes.added["position"].null_count):
        found.notes.append(f"no position is known for {count_of(vague, 'new file')}")
    if request.verb == "correct":
        found.notes += comparison.unexplained(offered, changes)
    return found, scanned


class Resolution(NamedTuple):
    unknown: int = 0  # how many inputs the inventory lacks
    news: str = ""  # about those
    patterns: Patterns | None = None  # of an open campaign
    arity: Arity | None = None
    unmixed: bool = False  # as in `Declared`


def check_payload(spec: CampaignSpec, columns: tuple[str, ...], lenient: bool) -> None:
    """Check a campaign's command and required outputs. The longest command takes seconds."""
    scope = Scope(columns, (*spec.sent, *(Path(path).name for path in spec.send)), lenient)
    template.check(spec.command, spec.required_outputs, scope)


def resolve_tasks(
    archive: Archive,
    upload: Path,
    submission: Submission,
    lenient: bool,
    is_new: bool,
    paths: list[Path],
    index: members.Index | None = None,
) -> Resolution:
    """Check a submission, and write three tables: its tasks if they may run, any unknown inputs,
    and the tasks that are left out for those.
    """
    tasks, unknown, left = paths
    schema = tables.upload_schema(upload)
    check_payload(submission.spec, selection.field_names(schema.names), lenient)
    resolved = _resolved(archive, upload, submission.skip_unknown, index)
    if len(resolved.tasks):
        if is_new:
            arity.check(submission.spec.command, resolved.arity)
        count = submission.sample
        tables.write(
            sample.sample(resolved.tasks, archive, count) if count else resolved.tasks, tasks
        )
    is_open = len(resolved.tasks) and not submission.sample and selection.rules_of(schema).open
    patterns = _patterns(upload) if is_open else None
    found = Resolution(patterns=patterns, arity=resolved.arity, unmixed=resolved.unmixed)
    if not len(resolved.unknown):
        return found
    pq.write_table(resolved.unknown, unknown)
    news = resolve.describe_unknown(resolved.unknown, advise=not submission.skip_unknown)
    if len(resolved.skipped):
        pq.write_table(resolved.skipped, left)
        news += f"; this leaves out {count_of(len(resolved.skipped), 'task')}"
    return found._replace(unknown=len(resolved.unknown), news=news)


def names_members(upload: Path) -> bool:
    return selection.rules_of(tables.upload_schema(upload)).kind == "members"


def _resolved(
    archive: Archive, upload: Path, skip_unknown: bool, index: members.Index | None
) -> resolve.Resolved:
    if index is None:
        return resolve.resolve_parts(tables.upload_parts(upload), archive, skip_unknown)
    chosen = tables.read_upload(upload)
    table, cells = members.as_tasks(archive, index, chosen, skip_unknown)
    found = resolve.resolve_parts(iter([table]), archive, skip_unknown)
    if not len(found.tasks):
        return found
    is_grouped = (selection.rules_of(chosen).files_per_task or 1) > 1
    tasks, counted = members.with_cells(found.tasks, cells, found.arity, is_grouped)
    return found._replace(tasks=tasks, arity=counted)


def skip_the_same(first: Path, again: Path) -> bool:
    """Say whether two submissions leave out the same tasks, wherever their lists have them."""
    if "inputs" not in pq.read_schema(first).names:  # an early form, which has too little to tell
        return True
    old, new = (
        pl.DataFrame(pq.read_table(path, columns=["task", "inputs"]))
        .explode("inputs")
        .sort("task", "inputs")
        for path in (first, again)
    )
    return old.equals(new)


def _patterns(upload: Path) -> Patterns | None:
    """Read the selection of an open campaign, whose patterns go into the log."""
    if tables.upload_weight(upload, THREAD_LIMIT_ROWS) > THREAD_LIMIT_ROWS:
        raise TooLarge("an open campaign's patterns may take 1 MiB at most")
    if found := selection.patterns_of(tables.read_upload(upload)):
        require_small(found, "an open campaign's patterns")
    return found


def files_named(archive: Archive, names: list[str]) -> NDArray[np.int32]:
    ids = archive.ids_of(pl.Series(names, dtype=pl.String))
    return _all_found(ids, names, "the inventory has no file")


def tasks_named(tasks: TaskBatch, names: list[str], campaign: str) -> NDArray[np.int32]:
    return _all_found(tasks.rows_named(names), names, f"{campaign} has no task")


def _all_found(rows: NDArray[np.int32], names: list[str], lack: str) -> NDArray[np.int32]:
    if lookup.ABSENT in rows:
        raise NotFound(f"{lack} named {names[int(rows.argmin())]!r}")
    return rows
