"""The bulk files and the tasks that a record names."""

from collections import defaultdict

import numpy as np
from numpy.typing import NDArray

from carousel.core.catalog import records as r


def blobs_of(record: r.Record) -> list[str]:
    """Return the bulk files that a record names."""
    if isinstance(
        record, r.FilesAdded | r.FilesMoved | r.FilesCorrected | r.TasksListed | r.TasksAdded
    ):
        return [record.blob]
    if isinstance(record, r.Declared):
        named = None if record.enclosed else record.blob, record.skipped_blob
        return list(filter(None, named))
    return []


def blob_to_attach(record: r.Record) -> str | None:
    """Return the bulk file whose content the catalog must be given before it applies the record."""
    enclosed = isinstance(record, r.Declared) and record.enclosed
    return None if enclosed else next(iter(blobs_of(record)), None)


def attachments_of(record: r.Record) -> list[str]:
    """The further bulk files that a record names, which the catalog never reads."""
    if isinstance(record, r.MembersIndexed):
        return [record.blob]
    sent = record.spec.sent if isinstance(record, r.Declared | r.Reconfigured) else {}
    return [its.sha256 for its in sent.values()]


def tasks_of(record: r.Record) -> list[tuple[int, NDArray[np.int32]]]:
    """The tasks whose columns a record changes, by campaign."""
    if isinstance(
        record,
        r.TasksChanged
        | r.Blamed
        | r.OutputsMoved
        | r.OutputsGone
        | r.OutputsFlagged
        | r.OutputsUnflagged
        | r.OutputsDeleted
        | r.DeliveriesUndone
        | r.DropsUndone
        | r.SuccessorsHeld
        | r.AttemptsVoided,
    ):
        return [(record.campaign, r.unpack(record.tasks))]
    tasks = defaultdict(list)
    for result in record.results if isinstance(record, r.Committed) else ():
        tasks[result.campaign].append(result.task)
    return [(campaign, np.array(its, np.int32)) for campaign, its in tasks.items()]
