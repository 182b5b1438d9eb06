"""Makes a tree of plain names, as symbolic links to the files that stand at a destination."""

import heapq
import os
import secrets
from collections.abc import Iterator, Sequence
from operator import itemgetter
from pathlib import Path

from carousel import files
from carousel.client.answers import Linked
from carousel.client.fetching import MAX_PROBLEMS, Layout, rows_of
from carousel.errors import Conflict
from carousel.protocol import destination
from carousel.protocol.delivery import Entry
from carousel.storage.export import manifests
from carousel.storage.export.folder import Folder


def link(layout: Layout, books: Path, places: Sequence[Path], manifest_folder: str) -> Linked:
    """Link the files of the outputs in `books`, which the catalog says stand, and remove earlier
    links to the family's other files. The manifests at `places` say where each one is.
    """
    layout.refuse_clashes(books)
    listed, result = _Listed(places, manifest_folder), Linked()
    wanted: dict[Path, list[str]] = {}  # where each link could lead, the latest delivery first
    for row in rows_of(books):
        deliveries = listed.deliveries.get(row["attempt"], [])[::-1]
        if not (deliveries or row["delivered"]):
            result.undelivered += 1
            continue
        for path, file in zip(layout.paths(row), row["files"], strict=True):
            targets = [its[file["name"]] for its in deliveries if file["name"] in its]
            if targets or not deliveries:
                wanted[path] = targets
            else:
                result.remote += 1
        if row["files"] and not deliveries:
            _fail(result, f"no manifest in reach lists the output of task {row['task']}")
    layout.folder.mkdir(parents=True, exist_ok=True)
    for path in list(_links_in(layout.folder)):
        if path not in wanted and listed.owns(path):
            layout.remove(path)
            result.removed += 1
    for path, targets in filter(itemgetter(1), wanted.items()):
        try:
            _point(path, targets, listed)
            result.files += 1
        except (Conflict, OSError) as error:
            _fail(result, str(error))
    return result


class _Listed:
    """The files that a family's manifests list, in all the folders that it has delivered to."""

    def __init__(self, places: Sequence[Path], folder: str) -> None:
        self.deliveries: dict[int, list[dict[str, str]]] = {}  # by attempt: paths by their names
        self._targets: set[str] = set()
        self._gone = set(places)  # those in which its manifests are no longer to be found
        # One series of numbers runs through the manifests of all places.
        found = heapq.merge(*(_manifests(place, folder) for place in places), key=itemgetter(0))
        for _, place, entries in found:
            self._gone.discard(place)
            for entry in entries:
                its = {}
                for file in entry.files[::-1]:  # its first route wins
                    if root := destination.folder_of(file.route) if file.route else place:
                        its[file.name] = files.in_utf8(str(root / file.path))
                        self._targets.add(its[file.name])
                if entry.event == "delivered":
                    self.deliveries.setdefault(entry.attempt, []).append(its)
                elif entry.event == "collected":
                    self.deliveries.pop(entry.attempt, None)
        if not self._targets:  # then nothing has moved: the share is away
            self._gone.clear()

    def owns(self, link: Path) -> bool:
        """Tell whether it leads to a file of the family, or nowhere, in a folder that has gone."""
        if (target := os.readlink(link)) in self._targets:
            return True
        gone = (files.in_utf8(str(place)) for place in self._gone)
        return any(map(Path(target).is_relative_to, gone)) and not link.exists()


def _fail(result: Linked, problem: str) -> None:
    result.failed += 1
    result.problems += [problem] * (len(result.problems) < MAX_PROBLEMS)


def _manifests(place: Path, folder: str) -> Iterator[tuple[int, Path, list[Entry]]]:
    return ((number, place, entries) for number, entries in manifests.read(Folder(place), folder))


def _links_in(folder: Path) -> Iterator[Path]:
    for parent, _, names in os.walk(folder):
        yield from filter(Path.is_symlink, (Path(parent, name) for name in names))


def _point(path: Path, targets: list[str], listed: _Listed) -> None:
    """Only a link to one of the family's files is ever replaced."""
    if not (target := next(filter(os.path.exists, targets), None)):
        raise Conflict(f"{targets[0]} was delivered, and is no longer there")
    if not os.path.lexists(path):
        path.parent.mkdir(parents=True, exist_ok=True)
        path.symlink_to(target)
    elif not (path.is_symlink() and listed.owns(path)):
        raise Conflict(f"{path} is in the way: move it")
    elif os.readlink(path) != target:
        draft = path.with_name(f".carousel-{secrets.token_hex(8)}.link")
        draft.symlink_to(target)
        draft.replace(path)
