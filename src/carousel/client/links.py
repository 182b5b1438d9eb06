"""Makes a tree of plain names, as symbolic links to the files that stand at a destination.

A link is the tree's own if it leads to a file that the manifests list, and lies where a template of
the tree puts that file. So the tree keeps a note of each template but the default.
"""

import heapq
import os
import re
import secrets
from collections.abc import Collection, Iterator, Sequence
from operator import itemgetter
from pathlib import Path
from urllib.parse import quote, unquote_to_bytes

from msgspec.structs import replace

from carousel.client.answers import Linked
from carousel.client.fetching import INPUT_PLACEHOLDERS, MAX_PROBLEMS, Layout, rows_of
from carousel.common import files
from carousel.errors import Conflict
from carousel.protocol import destination, paths
from carousel.protocol.delivery import MANIFESTS, MARKS, REPLACES, Entry
from carousel.storage.destinations import manifests
from carousel.storage.destinations.folder import Folder

TEMPLATES = ".carousel-links"  # the tree's note: an empty folder for each, so that it adds no file
_UNLISTED = " (if 0.3.0 delivered it, `carousel collect` writes one)"
_NAME, _FOLDERS = "\ufdd0", "\ufdd1"  # no characters: they stand for what no manifest tells


def link(
    layout: Layout,
    books: Path,
    places: Sequence[Path],
    manifest_folder: str,
    roots: Path | None = None,
) -> Linked:
    """Link the files of the outputs in `books`, which the catalog says stand, and remove earlier
    links to the family's other files. The manifests at `places` say where each one is.
    If the books are a redo's, `roots` are those of its root, whose outputs keep their links.
    """
    listed, result = _Listed(places, manifest_folder, layout), Linked()
    others = {row["attempt"] for row in rows_of(roots)} if roots else set()
    wanted: dict[Path, list[str]] = {}  # where each link could lead, the latest delivery first
    for row in rows_of(books):
        others.discard(row["attempt"])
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
            _fail(result, f"no manifest in reach lists the output of task {row['task']}{_UNLISTED}")
    layout.folder.mkdir(parents=True, exist_ok=True)
    if layout.template not in _noted_templates(layout.folder):
        note = layout.folder / TEMPLATES / quote(os.fsencode(layout.template), "{}")
        note.mkdir(parents=True, exist_ok=True)
    for path in list(_links_in(layout.folder)):
        if path not in wanted and listed.owns(path, others):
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

    def __init__(self, places: Sequence[Path], folder: str, layout: Layout) -> None:
        self._tree, self._templates = (
            layout.folder,
            {layout.template, *_noted_templates(layout.folder)},
        )
        self.deliveries: dict[int, list[dict[str, str]]] = {}  # by attempt: paths by their names
        self._targets: dict[str, tuple[Entry, str]] = {}  # each with its file's name
        self._gone = set(places)  # those that no longer have its manifests, or were replaced
        # One series of numbers runs through the manifests of all places.
        found = heapq.merge(*(_manifests(place, folder) for place in places), key=itemgetter(0))
        for _, place, entries in found:
            self._gone.discard(place)
            for entry in entries:
                its = self._take_in(place, entry)
                if entry.event == "delivered":
                    self.deliveries.setdefault(entry.attempt, []).append(its)
                elif entry.event == "collected":
                    self.deliveries.pop(entry.attempt, None)
        if not self._targets:  # then nothing has moved: the share is away
            self._gone.clear()
        for place in places:
            if any(REPLACES in mark for mark in Folder(place).names(MARKS, "")):
                self._gone.add(place)
            for _, _, entries in _earlier_namesakes(place, folder):
                for entry in entries:
                    self._take_in(place, replace(entry, event="forgotten"))

    def _take_in(self, place: Path, entry: Entry) -> dict[str, str]:
        """Note the entry's files, and give their paths by their names."""
        its, bare = {}, replace(entry, files=[])
        for file in entry.files[::-1]:  # its first route wins
            if root := destination.folder_of(file.route) if file.route else place:
                its[file.name] = files.in_utf8(str(root / file.path))
                self._targets[its[file.name]] = bare, file.name
        return its

    def owns(self, link: Path, but: Collection[int]) -> bool:
        """Tell whether it is the tree's own, and leads to no output of these attempts."""
        target, path = os.readlink(link), str(link.relative_to(self._tree))
        if not (found := self._targets.get(target)):
            names = (target[at:] for at in range(len(target)) if not target[at - 1 : at].isalnum())
            return self.leads_here(link) and any(
                _gives(it, None, name, path) for name in names for it in self._templates
            )
        entry, name = found
        spared = entry.attempt in but and entry.event != "forgotten"
        return not spared and any(_gives(it, entry, name, path) for it in self._templates)

    def leads_here(self, link: Path) -> bool:
        """Tell whether it leads to a file of the family, or nowhere, in a folder that has gone."""
        if (target := os.readlink(link)) in self._targets:
            return True
        gone = (files.in_utf8(str(place)) for place in self._gone)
        return any(map(Path(target).is_relative_to, gone)) and not link.exists()


def _noted_templates(tree: Path) -> list[str]:
    noted = (unquote_to_bytes(note.name) for note in (tree / TEMPLATES).glob("*"))
    return [paths.DEFAULT_PATH, *map(os.fsdecode, noted)]


def _gives(template: str, entry: Entry | None, name: str, path: str) -> bool:
    """Tell whether the template could give this path to that file of the entry, or else of any."""
    told = {key: getattr(entry, key, _NAME) for key in ("task", "attempt", "revision", "output_id")}
    values = {key: files.in_utf8(str(it)) for key, it in (told | {"file": name}).items()}
    values |= dict.fromkeys((*INPUT_PLACEHOLDERS, "campaign"), _NAME) | {"input_dir": _FOLDERS}
    if {_NAME, _FOLDERS}.isdisjoint(given := paths.render(template, **values)):
        return given == path
    pattern = re.sub(f"/?{_FOLDERS}/?", ".*", re.escape(given)).replace(_NAME, "[^/]*")
    return bool(re.fullmatch(pattern, path))


def _earlier_namesakes(place: Path, folder: str) -> Iterator[tuple[int, Path, list[Entry]]]:
    """Give the manifests of the campaigns that had this one's name before it."""
    name, _, submitted = folder.partition("/")
    for other in Folder(place).names(f"{MANIFESTS}/{name}", ""):
        if other.isdecimal() and int(other) < int(submitted):
            yield from _manifests(place, f"{name}/{other}")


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
    elif not (path.is_symlink() and listed.leads_here(path)):
        raise Conflict(f"{path} is in the way: move it")
    elif os.readlink(path) != target:
        draft = path.with_name(f".carousel-{secrets.token_hex(8)}.link")
        draft.symlink_to(target)
        draft.replace(path)
