"""Makes the paths of outputs' files from a template. A name never leads out of its folder."""

import re
import struct
from collections.abc import Sequence
from hashlib import blake2b

from carousel.errors import Conflict
from carousel.protocol.commands import Route
from carousel.protocol.delivery import MANIFESTS, MARKS, DeliveryItem, ListedFolder, Target
from carousel.protocol.patterns import matches

PLACEHOLDERS = ("campaign", "task", "file", "attempt", "revision", "output_id")
PLACEHOLDER = re.compile(r"\{([^{}]*)\}")
UNSAFE = re.compile(r"[\x00-\x1f\x7f]")
DEFAULT_PATH = "{task}/{file}"  # in a folder of fetched files, or of links
NO_DATASET = "no-dataset"
NOT_NAMES = ("", ".", "..")


def output_id(attempt: int, committed_at: float, seconds: float) -> str:
    """Name an output for good. Another cluster, or a restored one, may use the attempt's number
    again, but not with the same instant of commit and the same run time.
    """
    digest = blake2b(struct.pack("<qdd", attempt, committed_at, seconds), digest_size=6)
    return f"{attempt}-{digest.hexdigest()}"


def may_clash(delivery_item: DeliveryItem, template: str) -> bool:
    """Tell whether another task may be given one of this output's paths. It is true for at least
    one of any two that are: the tasks `a` and `a/b`, say, with the files `b/c` and `c`.
    """
    parts, values = PLACEHOLDER.split(template + "/"), _values(delivery_item)
    if not {"attempt", "output_id"}.isdisjoint(parts[1::2]):
        return False
    unread = {"campaign", "task"}  # both must be told from the path alone, read from its start
    for name, following in zip(parts[1::2], parts[2::2], strict=True):
        value = str(values.get(name, ""))
        if following[:1] in value or value in NOT_NAMES or "/" in value or UNSAFE.search(value):
            break
        if not (unread := unread - {name}):
            return False
    return True


def has_task(template: str) -> bool:
    """Tell whether it gives each task its own paths. If not, one's empty folder could be in the way
    of another's file.
    """
    return not {"task", "attempt", "output_id"}.isdisjoint(PLACEHOLDER.findall(template))


def render(template: str, **values: object) -> str:
    """Fill the template in. A slash in a name makes a folder, and a part that could lead elsewhere
    is percent-encoded.
    """
    path = PLACEHOLDER.sub(lambda match: str(values[match[1]]), template)
    path = UNSAFE.sub(lambda match: f"%{ord(match[0]):02X}", path)
    parts = [part for part in path.split("/") if part]
    return "/".join(part.replace(".", "%2E") if part in NOT_NAMES else part for part in parts)


def paths_of(delivery_item: DeliveryItem, template: str) -> list[str]:
    """Give the path of each of the item's files."""
    values = _values(delivery_item)
    return [render(template, file=file.name, **values) for file in delivery_item.files]


def empty_folders(
    delivery_item: DeliveryItem, template: str, routes: Sequence[Route | Target]
) -> list[ListedFolder]:
    """Give each of the item's empty folders the path and the routes that a file would get."""
    if not (names := delivery_item.tree.empty_folders):
        return []
    values, template = _values(delivery_item), template * template.endswith("{file}")
    return [
        ListedFolder(names[n], render(template, file=names[n], **values), url)
        for url, share in shares(names, routes).items()
        for n in share
    ]


def _values(delivery_item: DeliveryItem) -> dict[str, object]:
    values = {
        "campaign": delivery_item.campaign,
        "task": delivery_item.task,
        "revision": delivery_item.revision,
    }
    values |= {"attempt": delivery_item.key.attempt, "output_id": delivery_item.output_id}
    return values | {"dataset": delivery_item.dataset or NO_DATASET}


def shares(names: Sequence[str], routes: Sequence[Route | Target]) -> dict[str, list[int]]:
    """Give the numbers of an output's files by the URL of each route that they take. Those that
    take none are under "", for the destination itself.
    """
    if not (routes and names):
        return {"": list(range(len(names)))}
    found: dict[str, list[int]] = {}
    for number, name in enumerate(names):
        taken = [it.url for it in routes if any(matches(name, each) for each in it.files)]
        for url in taken or [""]:
            found.setdefault(url, []).append(number)
    return found


def check_path(path: str) -> None:
    """Raise Conflict unless an output's file may have this path."""
    parts = path.split("/")
    if UNSAFE.search(path) or any(part in NOT_NAMES for part in parts):
        raise Conflict(f"{path!r} is not a path under the destination")
    if is_reserved(path):
        raise Conflict(f"{path} is among the manifests or the marks")


def is_reserved(path: str) -> bool:
    """Tell whether a path or a place lies where the cluster believes what it finds. Some stores
    ignore case, or take a backslash for a slash.
    """
    return not {MANIFESTS, MARKS}.isdisjoint(path.casefold().replace("\\", "/").split("/"))
