"""Makes a tree of plain names, as symbolic links to the files that stand at a destination."""

import os
import secrets
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

from carousel import files
from carousel.client.answers import Linked
from carousel.client.fetching import MAX_PROBLEMS, Layout, rows_of
from carousel.errors import Conflict
from carousel.protocol.delivery import Entry
from carousel.storage.export import manifests
from carousel.storage.export.folder import Folder


def link(layout: Layout, books: Path, places: Sequence[Path], manifest_folder: str) -> Linked:
    """Link the files of the outputs in `books`, which the catalog says stand, and remove earlier
    links to the family's other files. The manifests at `places` say where each one is.
    """
    layout.refuse_clashes(books)
    targets: dict[int, dict[str, str]] = {}  # by attempt, then by the file's name
    ours: set[str] = set()
    for place in places:
        for entry in _entries(place, manifest_folder):
            its = {f.name: files.in_utf8(str(place / f.path)) for f in entry.files}
            ours.update(its.values())
            if entry.event == "delivered":
                targets[entry.attempt] = its
    result, wanted = Linked(), dict[Path, str]()
    for row in rows_of(books):
        if not row["delivered"]:
            result.undelivered += 1
        elif found := targets.get(row["attempt"]):
            wanted.update(
                zip(layout.paths(row), (found[f["name"]] for f in row["files"]), strict=True)
            )
        elif row["files"]:
            _fail(result, f"no manifest in reach lists the output of task {row['task']}")
    layout.folder.mkdir(parents=True, exist_ok=True)
    for path in list(_links_in(layout.folder)):
        if path not in wanted and os.readlink(path) in ours:
            layout.remove(path)
            result.removed += 1
    for path, target in wanted.items():
        try:
            _point(path, target, ours)
            result.files += 1
        except (Conflict, OSError) as error:
            _fail(result, str(error))
    return result


def _fail(result: Linked, problem: str) -> None:
    result.failed += 1
    result.problems += [problem] * (len(result.problems) < MAX_PROBLEMS)


def _entries(place: Path, folder: str) -> Iterable[Entry]:
    return (entry for _, entries in manifests.read(Folder(place), folder) for entry in entries)


def _links_in(folder: Path) -> Iterator[Path]:
    for parent, _, names in os.walk(folder):
        yield from filter(Path.is_symlink, (Path(parent, name) for name in names))


def _point(path: Path, target: str, ours: set[str]) -> None:
    """Only a link to one of the family's files is ever replaced."""
    if not os.path.exists(target):
        raise Conflict(f"{target} was delivered, and is no longer there")
    if not os.path.lexists(path):
        path.parent.mkdir(parents=True, exist_ok=True)
        path.symlink_to(target)
    elif not (path.is_symlink() and os.readlink(path) in ours):
        raise Conflict(f"{path} is in the way: move it")
    elif os.readlink(path) != target:
        draft = path.with_name(f".carousel-{secrets.token_hex(8)}.link")
        draft.symlink_to(target)
        draft.replace(path)
