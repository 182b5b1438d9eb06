"""Members of tar and zip bundles: how a task lists those that it reads.

The core sees only the bundle, which it recalls, claims and releases as any file. A task's members
are a cell of its task list. They take the bundle's place on the way to the worker.
"""

from msgspec.structs import replace

from carousel.protocol.worker import Input, Member

MEMBERS_PATH = "/v1/members"
FIELD = "members read"  # among a task list's columns. No user's column has such a name
# A cell has a line for each member: these columns of the index, joined by spaces.
COLUMNS = ("offset", "stored", "form", "checksum", "size", "file")


def inputs(bundle: Input, cell: str) -> list[Input]:
    """Return an input for each member that the cell lists."""
    found = []
    for line in cell.split("\n"):
        offset, stored, form, checksum, size, name = line.split(" ", len(COLUMNS) - 1)
        member = Member(int(offset), int(stored), form, checksum)
        found.append(replace(bundle, size=int(size), path=name, shared=False, member=member))
    return found
