"""Copies a campaign's outputs from the storage nodes into a folder."""

import asyncio
import contextlib
import os
import re
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from itertools import chain, islice, takewhile
from pathlib import Path, PurePosixPath
from typing import Any, NamedTuple

import pyarrow.parquet as pq

from carousel import own_files
from carousel.client import fetch_processes
from carousel.client.answers import Fetched
from carousel.client.fetch_processes import Part
from carousel.common import files, waits
from carousel.common.streams import read_back, sha256_of, stamp
from carousel.config import Site
from carousel.errors import BadInput, CarouselError, Conflict, Forbidden, Unavailable
from carousel.net.security import Credential
from carousel.protocol.paths import PLACEHOLDERS, output_id, render
from carousel.protocol.status import NodeStatus
from carousel.protocol.storage import Address, Directory, OutputKey
from carousel.protocol.worker import Tree
from carousel.transfer.client import StorageClient

Row = dict[str, Any]  # of the manifest

INPUT_PLACEHOLDERS = ("input_dir", "input_name", "input_stem")  # of a task's first input
AT_ONCE = 16
BATCH_ROWS = 10_000
MAX_PROBLEMS = 20


@dataclass(slots=True)
class _File:
    path: str
    sha256: str
    stamp: str = ""  # of the file at the path, when the disk showed it to be this one

    def is_there(self) -> bool:
        sha256, its = read_back(Path(self.path))
        self.stamp = its if sha256 == bytes.fromhex(self.sha256) else ""
        return bool(self.stamp)


class Layout:
    """Gives the files of outputs their paths in a folder of the user's."""

    def __init__(self, campaign: str, folder: Path, template: str) -> None:
        self.campaign = campaign
        self.folder, self.template = folder, template
        used, known = set(re.findall(r"{([^{}]*)}", template)), PLACEHOLDERS + INPUT_PLACEHOLDERS
        if not used or used - set(known):
            choices = ", ".join(f"{{{name}}}" for name in known)
            raise BadInput(f"the path {template!r} must be made with some of {choices}")
        self._needs_ids = "output_id" in used
        self.needs_inputs = not used.isdisjoint(INPUT_PLACEHOLDERS)

    def paths(self, row: Row, campaign: str | None = None) -> list[Path]:
        return self._paths(row, campaign, [file["name"] for file in row["files"]])

    def tree(self, row: Row, campaign: str | None = None) -> tuple[list[Path], list[Path]]:
        """Give an output's empty folders, if the path keeps its folders, and its executables."""
        tree = Tree.decoded(row.get("tree"))
        folders = tree.empty_folders if self.template.endswith("{file}") else []
        return self._paths(row, campaign, folders), self._paths(row, campaign, tree.executables)

    def _paths(self, row: Row, campaign: str | None, names: list[str]) -> list[Path]:
        if not names:
            return []
        source = PurePosixPath(row["inputs"][0] if self.needs_inputs else "")
        values: dict[str, object] = dict(
            zip(INPUT_PLACEHOLDERS, (source.parent, source.name, source.stem), strict=True)
        )
        values |= {name: row[name] for name in ("task", "attempt", "revision")}
        if self._needs_ids:
            values["output_id"] = output_id(row["attempt"], row["committed_at"], row["seconds"])
        campaign = campaign or self.campaign
        values = {key: files.in_utf8(str(value)) for key, value in values.items()}
        return [
            self.folder / render(self.template, campaign=campaign, file=name, **values)
            for name in map(files.in_utf8, names)
        ]

    def check(self, site: Site, manifest: Path) -> tuple[set[str], list[Path]]:
        """Return the paths of the files and of the empty folders, unless one may not be written or
        two clash. One file may not be where another needs a folder, either.
        """
        owners: dict[str, str] = {}
        folders: list[Path] = []

        def claim(path: str, task: str) -> None:
            if path in owners:
                raise BadInput(
                    f"outputs of tasks {owners[path]} and {task} would both be {path}: "
                    "put {task} or {attempt}, and {file}, in the path"
                )
            owners[path] = task

        for row in rows_of(manifest):
            for path in map(str, self.paths(row)):
                claim(path, row["task"])
            folders += self.tree(row)[0]
        own_files.require_writable(site, chain([f"{self.folder}/"], owners, folders))
        for folder, task in {os.path.dirname(path): task for path, task in owners.items()}.items():
            for needed in filter(owners.__contains__, map(str, (folder, *Path(folder).parents))):
                claim(needed, task)
        return set(owners), folders

    def remove(self, path: Path) -> None:
        """Remove a file or an empty folder, and each folder that this leaves empty."""
        (path.rmdir if _is_empty_folder(path) else path.unlink)()
        with contextlib.suppress(OSError):
            for folder in path.relative_to(self.folder).parents[:-1]:
                (self.folder / folder).rmdir()


class Stale(NamedTuple):
    """What it takes to find the files of superseded outputs. The manifests are the root's."""

    root: str
    valid: Path
    superseded: Path
    unreplaced: Path  # the last versions of tasks that have no valid one


class Fetch:
    def __init__(self, layout: Layout, overwrite: bool) -> None:
        self._layout, self._folder, self._overwrite = layout, layout.folder, overwrite
        self._result = Fetched()
        self._verified: list[tuple[str, list[_File]]] = []  # with their task
        self._empty_folders: list[tuple[str, Path]] = []  # likewise

    async def run(
        self,
        site: Site,
        role: Credential,
        nodes: Sequence[NodeStatus],
        manifest: Path,
        stale: Stale | None,
        watch: Callable[[Fetched], object],
    ) -> Fetched:
        if role == "viewer":
            raise Forbidden("fetching outputs needs a named token, or the operator's")
        new = self._layout.check(site, manifest)
        files.make_folder(self._folder)
        old = await waits.in_thread(partial(self._superseded, stale, manifest)) if stale else []
        waiting = old
        if self._overwrite:
            own_files.require_writable(site, old)
            waiting = await waits.in_thread(partial(self._make_way, old, *new))
        del new
        count = fetch_processes.count_for(pq.read_metadata(manifest).num_rows)
        copy = partial(Fetch(self._layout, self._overwrite)._copy, site, role, nodes, manifest)
        parts: list[Part] = [partial(copy, slice(n, None, count)) for n in range(count)]
        result = fetch_processes.added([self._result, await fetch_processes.run(parts, watch)])
        del result.problems[MAX_PROBLEMS:]
        if self._overwrite and not result.failed:  # an old version goes only after its successor
            await waits.in_thread(lambda: list(map(self._layout.remove, waiting)))
            waiting = []
        result.removed, result.superseded = (
            len(old) - len(waiting),
            result.superseded + len(waiting),
        )
        result.superseded_paths += map(str, waiting[:MAX_PROBLEMS])
        return result

    async def _copy(
        self,
        site: Site,
        role: Credential,
        nodes: Sequence[NodeStatus],
        manifest: Path,
        part: slice,
        watch: Callable[[Fetched], object],
        all_copied: Callable[[], Awaitable[object]],
    ) -> Fetched:
        """Copy that part of the manifest's outputs, and read them back."""
        away = {node.name for node in nodes if node.state not in ("up", "draining")}
        storage = StorageClient(site, role)
        storage.update(Directory([Address(node.name, node.url, 0, False) for node in nodes]))
        rows = islice(rows_of(manifest), part.start, None, part.step)

        async def work() -> None:
            for row in rows:
                try:
                    await self._fetch(storage, row, sorted(row["nodes"], key=away.__contains__))
                except (CarouselError, OSError) as error:
                    self._fail(row["task"], error)
                watch(self._result)

        try:
            await asyncio.gather(*(work() for _ in range(AT_ONCE)))
        finally:
            await storage.close()
        await all_copied()
        await waits.in_thread(self._settle)
        return self._result

    def _fail(self, task: str, error: Exception) -> None:
        self._result.failed += 1
        if len(self._result.problems) < MAX_PROBLEMS:
            self._result.problems.append(f"task {task}: {error}")

    def _settle(self) -> None:
        """Flush each file and folder, and read the files back, since a delete may follow.

        Flushing the whole file system first only saves time: that does not reach a FUSE server,
        and does not tell of a lost write that another program has heard of.
        """
        for task, folder in self._empty_folders:  # last, so that none is in a file's way
            try:
                files.make_folder(folder)
            except OSError as error:
                self._fail(task, error)
        files.sync_all(self._folder)
        with ThreadPoolExecutor(AT_ONCE) as threads:
            for first in range(0, len(self._verified), BATCH_ROWS):
                batch = self._verified[first : first + BATCH_ROWS]
                folders = {self._folder}
                size = -(-len(batch) // (4 * AT_ONCE))  # a job for each output would cost as much
                parts = (batch[at : at + size] for at in range(0, len(batch), size))
                flaws = chain.from_iterable(threads.map(_flaws, parts))
                for (task, its), flaw in zip(batch, flaws, strict=True):
                    if flaw:
                        self._fail(task, flaw)
                        self._result.files -= len(its)
                    for file in () if flaw else its:
                        folders.update(takewhile(self._folder.__ne__, Path(file.path).parents))
                listed = list(folders)
                list(threads.map(_sync_each, (listed[at::AT_ONCE] for at in range(AT_ONCE))))

    def _make_way(self, old: list[Path], new: set[str], empty: list[Path]) -> list[Path]:
        """Remove what is in a new file's way, and return what no new file will replace."""
        paths = set(map(Path, new)) if old else set()
        folders, others = {it for path in (*paths, *empty) for it in path.parents} | {*empty}, []
        for path in old:
            if path in paths and path.is_file():
                continue
            if path in folders or path in paths or not paths.isdisjoint(path.parents):
                self._layout.remove(path)
            else:
                others.append(path)
        return others

    def _superseded(self, stale: Stale, fetched: Path) -> list[Path]:
        """Return the files and empty folders of superseded outputs whose successors are `fetched`.
        Only a file that still has such an output's content is ever taken for one.
        """
        last = {row["attempt"] for row in rows_of(stale.unreplaced)}
        if stale.root != self._layout.campaign:  # a redo, which has only some of the successors
            own = {row["task"] for row in rows_of(fetched)}
            last |= {row["attempt"] for row in rows_of(stale.superseded) if row["task"] not in own}
        last_versions: defaultdict[Path, set[str]] = defaultdict(set)
        suspects: defaultdict[Path, set[str]] = defaultdict(set)  # with their checksums
        folders, executables = set[Path](), set[Path]()
        for row in rows_of(stale.superseded):
            for campaign in {self._layout.campaign, row["made_by"]}:
                for path, file in zip(self._layout.paths(row, campaign), row["files"], strict=True):
                    if path.is_file():
                        suspects[path].add(file["sha256"])
                        last_versions[path].update([file["sha256"]] * (row["attempt"] in last))
                empty, runs = self._layout.tree(row, campaign)
                folders.update(filter(_is_empty_folder, empty))
                executables.update(path for path in runs if os.access(path, os.X_OK))
        for row in rows_of(stale.valid) if suspects or folders else ():
            for campaign in {self._layout.campaign, stale.root, row["made_by"]}:
                for path, file in zip(self._layout.paths(row, campaign), row["files"], strict=True):
                    suspects.get(path, set()).discard(file["sha256"])
                empty, runs = self._layout.tree(row, campaign)
                executables.difference_update(runs)
                for path in (*empty, *self._layout.paths(row, campaign)) if folders else ():
                    folders.difference_update(path.parents)
                folders.difference_update(empty)
        found = {path: sha256_of(path).hex() for path, sums in suspects.items() if sums}
        old = [path for path, sha256 in found.items() if sha256 in suspects[path]]
        kept = [path for path in old if found[path] in last_versions[path]]
        self._result.superseded = self._result.unreplaced = len(kept)
        self._result.superseded_paths = [str(path) for path in kept[:MAX_PROBLEMS]]
        for path in executables.intersection(suspects) if self._overwrite else ():
            if not (suspects[path] or path.is_symlink()):  # its successor has the same bytes
                with contextlib.suppress(OSError):
                    path.chmod(path.stat().st_mode & ~0o111)
        return [*sorted(set(old).difference(kept)), *sorted(folders)]

    async def _fetch(self, storage: StorageClient, row: Row, nodes: list[str]) -> None:
        paths = self._layout.paths(row)
        its = {
            path: _File(str(path), file["sha256"] or row["sha256"])
            for path, file in zip(paths, row["files"], strict=True)
        }
        there = 0
        for path, file in its.items():
            if not os.path.lexists(path):
                continue
            if await asyncio.to_thread(file.is_there):
                there += 1
            elif not self._overwrite:
                raise _in_the_way(path)
        if there < len(paths):
            if row["output"] in ("dropped", "deleted"):
                self._result.failed += 1
                self._result.dropped += row["delivered"]
                self._result.deleted += not row["delivered"]
                return
            if row["output"] == "delivered":
                raise Unavailable("no node in reach has its output, which has been delivered")
            if row["output"] == "out_of_reach":
                raise Unavailable("no node in reach has its output, which is not known to be lost")
            await storage.save_output(
                OutputKey(row["made_by_id"], row["made_by_task_id"], row["attempt"]),
                nodes,
                bytes.fromhex(row["sha256"]),
                [(path, file["size"]) for path, file in zip(paths, row["files"], strict=True)],
                lambda draft, path: self._place(draft, its[path]),
            )
        folders, executables = self._layout.tree(row)
        self._empty_folders += [(row["task"], folder) for folder in folders]
        for path in its.keys() & executables:
            files.let_run(path)
        self._verified.append((row["task"], list(its.values())))
        self._result.files += len(paths)
        self._result.already_there += there
        self._result.bytes += row["size"]

    def _place(self, draft: Path, file: _File) -> None:
        if file.stamp:
            return
        try:
            (os.replace if self._overwrite else move_to_free_name)(draft, Path(file.path))
        except FileExistsError:
            if not file.is_there():
                raise _in_the_way(Path(file.path)) from None


def _is_empty_folder(path: Path) -> bool:
    return path.is_dir() and not (path.is_symlink() or any(path.iterdir()))


def _sync_each(folders: list[Path]) -> None:
    for folder in folders:
        files.sync(folder)


def _flaws(outputs: list[tuple[str, list[_File]]]) -> list[Exception | None]:
    return [_flaw(its) for _, its in outputs]


def _flaw(its: list[_File]) -> Exception | None:
    """Say why the disk lacks one of these files, if it does. Two paths may be one file."""
    try:
        for file in its:
            if stamp(Path(file.path)) != file.stamp and not file.is_there():
                return Conflict(f"{file.path} does not read back as it was fetched")
    except OSError as error:
        return error
    return None


def move_to_free_name(draft: Path | str, path: Path | str) -> None:
    """A link never replaces. Where the disk has none, an empty file takes the name first."""
    try:
        os.link(draft, path)
    except FileExistsError:
        raise
    except OSError:
        Path(path).touch(exist_ok=False)
        os.replace(draft, path)
    else:
        os.unlink(draft)


def _in_the_way(path: Path) -> Conflict:
    what = "is a link, and no copy" if path.is_symlink() else "exists with other content"
    return Conflict(f"{path} {what}: move it, or pass --overwrite")


def rows_of(manifest: Path) -> Iterator[Row]:
    with pq.ParquetFile(manifest) as parquet:
        for batch in parquet.iter_batches(BATCH_ROWS):
            yield from batch.to_pylist()
