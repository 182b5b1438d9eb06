"""Members of tar and zip bundles: how a task lists those that it reads.

The core sees only the bundle, which it recalls, claims and releases as any file. A task's members
are a cell of its task list. They take the bundle's place on the way to the worker.
"""

from msgspec.structs import replace

from carousel.protocol.worker import Attempt, Input, Member

MEMBERS_PATH = "/v1/members"
FIELD = "members read"  # among a task list's columns. No user's column has such a name
CHANGED_FIELD = "bundle changed"  # in `Attempt.fields`, with the name of such a bundle
# A cell's first line is this column of the index: the bundle's `Files.corrected` at that time.
# A cell of format 4 lacks that line, so it holds only for a bundle that was never corrected.
HEAD = "bundle_corrected"
# A line for each member follows: these columns of the index, joined by spaces.
COLUMNS = ("offset", "stored", "form", "checksum", "size", "file")


def inputs(bundle: Input, cell: str) -> list[Input]:
    """Return an input for each member that the cell lists."""
    found = []
    for line in _split(cell)[1].split("\n"):
        offset, stored, form, checksum, size, name = line.split(" ", len(COLUMNS) - 1)
        member = Member(int(offset), int(stored), form, checksum)
        found.append(replace(bundle, size=int(size), path=name, shared=False, member=member))
    return found


def has_changed(cell: str, corrected: int) -> bool:
    """Say whether the bundle has been corrected since the cell's members were indexed."""
    return _split(cell)[0] != corrected


def _split(cell: str) -> tuple[int, str]:
    head, _, lines = cell.partition("\n")
    return (int(head), lines) if head.isdigit() else (0, cell)


def why_outdated(attempt: Attempt) -> str:
    """Say why the attempt's members may not be its bundle's latest, or else return nothing."""
    if not (bundle := (attempt.fields or {}).get(CHANGED_FIELD)):
        return ""
    return (
        f"{bundle!r} has been corrected since it was indexed, and may have newer or further "
        "members. Give `carousel inventory index` for the bundle, and submit a new campaign"
    )
