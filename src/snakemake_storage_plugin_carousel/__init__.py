"""Snakemake's storage plug-in for Tape Carousel. Snakemake finds it by this package's name.

A path that the inventory lists is read from tape. Any other path is an ordinary local file, so that
the plug-in can be the default provider of an unchanged Snakefile.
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
from typing import Any, Optional

from snakemake_interface_storage_plugins import storage_object, storage_provider
from snakemake_interface_storage_plugins.io import get_constant_prefix
from snakemake_interface_storage_plugins.settings import StorageProviderSettingsBase

from carousel.protocol.paths import render

SCHEME = "carousel://"
ARCHIVED_AT = 1.0  # the inventory has no times, so its files count as older than any output
STARTED_AT = time.time()  # a newer local file may be an output that has yet to be stored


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
        """Each has its own folder of local copies, since one name may then be different files."""
        if self.query.startswith(SCHEME):
            return "url"
        return "absolute" if os.path.isabs(self.query) else "relative"

    @property
    def archive(self) -> Any:
        return _archive(self.provider.settings.cluster, self.provider.local_prefix / self.spelling)

    @property
    def is_on_tape(self) -> bool:
        """A file in the working folder hides the archive's. An absolute path does not."""
        if self.spelling == "url":
            return True
        if self.spelling == "relative" and os.path.lexists(self.query):
            return False
        return bool(self.archive.isfile(self.name))

    def local_suffix(self) -> str:
        return render("{spelling}/{file}", spelling=self.spelling, file=self.name)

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
        is_listed, local = bool(self.archive.isfile(self.name)), self.local_path()
        if is_listed and local.is_file() and local.stat().st_ctime < STARTED_AT:
            self.archive.drop_if_outdated(self.name)
        return is_listed

    def mtime(self) -> float:
        return ARCHIVED_AT if self.is_on_tape else os.path.getmtime(self.query)

    def size(self) -> int:
        if self.is_on_tape:
            return int(self.archive.size(self.name))
        return 0 if os.path.isdir(self.query) else os.path.getsize(self.query)

    def retrieve_object(self) -> None:
        local, archive = self.local_path(), self.archive
        if local.is_symlink() or not self.is_on_tape:
            _remove(local)
        if not self.is_on_tape:
            local.symlink_to(os.path.abspath(self.query))
            return
        if not archive.expects(self.name):
            ours = (it for it in _inputs_to_come() if it.archive is archive)
            lacking = (it for it in ours if it.is_on_tape and not os.path.lexists(it.local_path()))
            archive.order([self.name, *(it.name for it in lacking)])
        archive.local_path(self.name)

    def store_object(self) -> None:
        """Copy an output to its own path, where it appears only once it is whole."""
        target, local = self._writable(), self.local_path()
        target.parent.mkdir(parents=True, exist_ok=True)
        draft = target.with_name(f".{secrets.token_hex(8)}.tmp")
        try:
            if local.is_dir():
                shutil.copytree(local, draft, symlinks=True)
                _remove(target)
            else:
                shutil.copy2(local, draft)
            draft.replace(target)
        finally:
            _remove(draft)

    def remove(self) -> None:
        _remove(self._writable())

    def touch(self) -> None:
        os.utime(self._writable())

    def _writable(self) -> Path:
        if self.spelling != "relative" and self.is_on_tape:
            raise PermissionError(f"{self.name} is in the archive, which is only read")
        return Path(self.query)

    def list_candidate_matches(self) -> Iterable[str]:
        start = get_constant_prefix(self.name, strip_incomplete_parts=True)
        spelt = get_constant_prefix(self.query, strip_incomplete_parts=True)
        return [spelt + name.removeprefix(start) for name in self.archive.find(start)]


@cache
def _archive(cluster: str | None, copies: Path) -> Any:
    from carousel.client.filesystem import CarouselFileSystem  # not at each start of Snakemake

    return CarouselFileSystem(cluster, str(copies))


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
