"""Snakemake's storage plug-in for Tape Carousel. Snakemake finds it by this package's name.

A path that the inventory lists is read from tape. Any other path is an ordinary local file, so that
the plug-in can be the default provider of an unchanged Snakefile.

Invariant: a file's place alone says whose it is. A copy from tape lies only in Snakemake's storage
folder, which Snakemake deletes from and trusts. A user's file lies only outside it, and is never
storage. See `StorageObject.__bool__` and `local_path`.
"""

import inspect
import os
import secrets
import shutil
import time
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path
from typing import Any, NamedTuple, Optional

from snakemake_interface_common.exceptions import WorkflowError
from snakemake_interface_storage_plugins import storage_object, storage_provider
from snakemake_interface_storage_plugins.io import WILDCARD_REGEX, get_constant_prefix
from snakemake_interface_storage_plugins.settings import StorageProviderSettingsBase

from carousel.errors import CarouselError
from carousel.protocol.paths import render
from snakemake_storage_plugin_carousel import hooks

SCHEME = "carousel://"
ARCHIVED_AT = 1.0  # the inventory has no times, so its files count as older than any output
STARTED_AT = time.time()  # a copy from before then has not been checked by this run


@dataclass
class StorageProviderSettings(StorageProviderSettingsBase):  # type: ignore[misc]
    # Snakemake reads these annotations, and knows only this spelling.
    cluster: Optional[str] = field(  # noqa: UP045
        default=None, metadata={"help": "The folder with your token. Default: $CAROUSEL_CLUSTER"}
    )
    folder: Optional[str] = field(  # noqa: UP045
        default="/", metadata={"help": "The archive's folder in which relative paths are sought"}
    )


class StorageProvider(storage_provider.StorageProviderBase):  # type: ignore[misc]
    def __post_init__(self) -> None:
        hooks.install(StorageObject)

    @classmethod
    def example_queries(cls) -> list[Any]:
        kind = storage_provider.QueryType.INPUT
        return [storage_provider.ExampleQuery(f"{SCHEME}/nc/tas.nc", "A file on tape", kind)]

    @classmethod
    def is_valid_query(cls, query: str) -> Any:
        is_valid, reason = "://" not in query.removeprefix(SCHEME), f"give a path, or {SCHEME}PATH"
        return storage_provider.StorageQueryValidationResult(query, is_valid, reason)

    def use_rate_limiter(self) -> bool:
        return False

    def rate_limiter_key(self, query: str, operation: object) -> None:
        return None

    def default_max_requests_per_second(self) -> float:
        return 0


class StorageObject(
    storage_object.StorageObjectRead,  # type: ignore[misc]
    storage_object.StorageObjectWrite,  # type: ignore[misc]
    storage_object.StorageObjectGlob,  # type: ignore[misc]
    storage_object.StorageObjectTouch,  # type: ignore[misc]
):
    @property
    def name(self) -> str:
        """What the inventory would call it."""
        if self.query.startswith(SCHEME):
            return str(self.query.removeprefix(SCHEME))
        return str(os.path.join(self.provider.settings.folder, self.query))

    @property
    def spelling(self) -> str:
        if self.query.startswith(SCHEME):
            return "url"
        return "absolute" if os.path.isabs(self.query) else "relative"

    @property
    def archive(self) -> Any:
        arrivals = self.provider.local_prefix.absolute() / "arrivals"
        return _archive(self.provider.settings.cluster, arrivals)

    @property
    def is_pattern(self) -> bool:
        """A user's file may have braces in its name."""
        return bool(WILDCARD_REGEX.search(self.query)) and not os.path.lexists(self.query)

    @property
    def is_on_tape(self) -> bool:
        """A user's file in the working folder hides the archive's. An absolute path does not."""
        if self.spelling == "url":
            return True
        if self.is_pattern:
            return False
        if self.spelling == "relative" and _was_there(os.path.abspath(self.query)):
            return False
        return _listed(self.archive, self.name).exists

    @property
    def is_relative_on_tape(self) -> bool:
        return self.spelling == "relative" and self.is_on_tape

    @property
    def version(self) -> str | None:
        """What tells a corrected file of tape from its earlier contents."""
        return _listed(self.archive, self.name).version if self.is_on_tape else None

    def __bool__(self) -> bool:
        """Snakemake takes a file whose storage object is false for a plain local one.

        A pattern is true, so that each of its files gets an object, which decides for itself.
        """
        return self.is_pattern or self.is_on_tape

    @property
    def keep_local(self) -> bool:
        """This guards a user's file also if Snakemake should take it for storage."""
        return self._keep_local or not (self.is_pattern or self.is_on_tape)

    @keep_local.setter
    def keep_local(self, keep: bool) -> None:
        self._keep_local = keep

    def local_path(self) -> Path:
        if self._overwrite_local_path or self.is_on_tape:
            return Path(super().local_path())
        return Path(self.query)

    def local_suffix(self) -> str:
        """Earlier releases have left links to users' folders under the spellings' bare names."""
        return render("by-{spelling}/{file}", spelling=self.spelling, file=self.name)

    async def inventory(self, _: object) -> None:
        """The file system keeps each folder's listing already."""

    def get_inventory_parent(self) -> None:
        return None

    def cleanup(self) -> None:
        pass

    def exists(self) -> bool:
        """Snakemake asks this first, and then trusts any local copy that it finds."""
        if not self.is_on_tape:
            return os.path.exists(self.query)
        is_listed, local = _listed(self.archive, self.name).exists, self.local_path()
        self._remove_links()
        if is_listed and local.is_file() and _is_outdated(self.archive, self.name, local):
            local.unlink(missing_ok=True)
        return is_listed

    def _remove_links(self) -> None:
        """One that a killed run has left on the way to the copy would lead to a user's file."""
        top, local = self.provider.local_prefix, self.local_path()
        for path in (*reversed(local.parents), local):
            if top in path.parents and path.is_symlink():
                path.unlink(missing_ok=True)

    @property
    def _is_archived(self) -> bool:
        """It is on tape, and no rule has made it again in this run."""
        is_remade = self.spelling == "relative" and os.path.exists(self.query)
        return self.is_on_tape and not is_remade

    def mtime(self) -> float:
        return ARCHIVED_AT if self._is_archived else os.path.getmtime(self.query)

    def size(self) -> int:
        if self._is_archived:
            return int(self.archive.size(self.name))
        return 0 if os.path.isdir(self.query) else os.path.getsize(self.query)

    async def managed_retrieve(self) -> None:
        """After a failure the base class would delete whatever is at the local path."""
        await self.wait_for_free_space()
        try:
            self.retrieve_object()
        except (CarouselError, OSError) as error:
            raise WorkflowError(f"Failed to retrieve {self.print_query}", error) from error

    def retrieve_object(self) -> None:
        archive = self.archive
        if not self._is_archived:
            _copy(Path(self.query), self.local_path())
            return
        archive.require_writable(str(self.local_path().absolute()))
        if not archive.expects(self.name):
            ours = (it for it in _inputs_to_come() if it.archive is archive)
            lacking = (it for it in ours if not os.path.lexists(it.local_path()))
            archive.order([self.name, *(it.name for it in lacking)])
        self.local_path().parent.mkdir(parents=True, exist_ok=True)
        shutil.move(archive.local_path(self.name), self.local_path())

    def store_object(self) -> None:
        _copy(self.local_path(), self._writable())

    def remove(self) -> None:
        path = self._writable()
        _remove(self.local_path() if self.is_on_tape else path)

    def touch(self) -> None:
        path = self._writable()
        if not self._is_archived:
            os.utime(path)

    def _writable(self) -> Path:
        if self.spelling != "relative" and self.is_on_tape:
            raise PermissionError(f"{self.name} is in the archive, which is only read")
        return Path(self.query)

    def list_candidate_matches(self) -> Iterable[str]:
        start = get_constant_prefix(self.name, strip_incomplete_parts=True)
        spelt = get_constant_prefix(self.query, strip_incomplete_parts=True)
        return [spelt + name.removeprefix(start) for name in self.archive.find(start)]


@cache
def _archive(cluster: str | None, arrivals: Path) -> Any:
    from carousel.client.filesystem import CarouselFileSystem  # not at each start of Snakemake

    # Snakemake names a missing input itself, and an output may have a retired file's name.
    return CarouselFileSystem(cluster, str(arrivals), optional_files=("*",))


@cache
def _was_there(path: str) -> bool:
    """A run keeps its first answer, as it does in `_listed`."""
    return os.path.lexists(path)


class _Listed(NamedTuple):
    exists: bool
    version: str | None


@cache
def _listed(archive: Any, name: str) -> _Listed:
    """A run keeps its first answer, since a file's local path depends on it. So no output is noted
    with a later version than its job has read.
    """
    exists = bool(archive.isfile(name))
    return _Listed(exists, archive.version(name) if exists else None)


def _is_outdated(archive: Any, name: str, copy: Path) -> bool:
    """Say whether another run has left the copy, and the inventory has other bytes by now."""
    changed_at = copy.stat().st_ctime
    return changed_at < STARTED_AT and not _is_current(archive, name, str(copy), changed_at)


@cache
def _is_current(archive: Any, name: str, copy: str, changed_at: float) -> bool:
    return bool(archive.is_current(name, copy))


def _copy(source: Path, target: Path) -> None:
    """Serve a file of tape that a rule makes again, and Snakemake's own caches and archives."""
    if source == target:
        return
    target.parent.mkdir(parents=True, exist_ok=True)
    draft = target.with_name(f".{secrets.token_hex(8)}.tmp")
    try:
        if source.is_dir():
            shutil.copytree(source, draft, symlinks=True)
            _remove(target)
        else:
            shutil.copy2(source, draft)
        draft.replace(target)
    finally:
        _remove(draft)


def _remove(path: Path) -> None:
    if path.is_dir() and not path.is_symlink():
        shutil.rmtree(path)
    else:
        path.unlink(missing_ok=True)


def _inputs_to_come() -> Iterator[Any]:
    """Yield the storage objects that the workflow's unfinished jobs read, and that no job makes.

    Snakemake asks for a job's inputs only when it starts the job, which would mount a cartridge for
    each. Its interface has no call for the whole list, so this takes the caller's workflow.
    """
    callers = (it.frame.f_locals.get("self") for it in inspect.stack(context=0))
    for rule in filter(None, (getattr(caller, "rule", None) for caller in callers)):
        jobs = list(rule.workflow.dag.needrun_jobs())
        made = {str(file) for job in jobs for file in job.output}
        for file in (file for job in jobs for file in job.input):
            is_ours = file.is_storage and isinstance(file.storage_object, StorageObject)
            if is_ours and not (file in made or file.should_not_be_retrieved_from_storage):
                yield file.storage_object
        return
