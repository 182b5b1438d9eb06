"""A folder as one input.

The core sees only the folder's files, which it recalls, claims and releases as any others. The task
has the folder's name. The worker lays the files out as a tree, and gives the program its top.
"""

from msgspec.structs import replace

from carousel.errors import BadInput
from carousel.protocol.template import Template
from carousel.protocol.worker import Attempt

# These two keep an attempt, which travels as one message, within a frame.
MAX_FILES, MAX_NAMES_BYTES = 200_000, 24_000_000
# In `Attempt.fields`, if the task reads a folder. No column has such a name. The text is empty, or
# names a file of the folder that has been corrected since the campaign was submitted.
FIELD = "folder read"

_UNFIT_PARTS = frozenset(("", ".", ".."))


def is_read_by(attempt: Attempt) -> bool:
    return bool(attempt.fields and FIELD in attempt.fields)


def why_outdated(attempt: Attempt) -> str:
    """Say why the attempt's files may no longer be its whole folder, or else return nothing."""
    file = attempt.fields.get(FIELD) if attempt.fields else None
    if not file:
        return ""
    return (
        f"{file!r} has been corrected since the submission, and may go with files that were added"
        f" too, which this task lacks. Submit {attempt.name!r} in a new campaign"
    )


def input_paths(template: Template, home: str, attempt: Attempt) -> tuple[list[str], list[str]]:
    """Return the path of each of the attempt's files, and the paths that its program is given."""
    inputs = attempt.inputs
    if not is_read_by(attempt):
        return (paths := template.input_paths(home, inputs)), paths
    start = f"{attempt.name}/"
    inner = [it.path[len(start) :] for it in inputs if it.path.startswith(start)]
    if not _UNFIT_PARTS.isdisjoint("/".join(inner).split("/")):
        raise BadInput(f"a file's name would lead out of the folder {attempt.name!r}")
    top = replace(inputs[0], path=attempt.name)
    given = template.input_paths(home, [top, *inputs[len(inner) :]])
    return [*(f"{given[0]}/{name}" for name in inner), *given[1:]], given
