"""The archive as a read-only fsspec file system: `carousel:///nc/tas_2001.nc`."""

import errno
import hashlib
import os
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from fsspec import AbstractFileSystem
from fsspec.core import OpenFile, has_magic
from fsspec.implementations.local import LocalFileSystem

from carousel.client.file_cache import FileCache, never_as_absence, temporary_folder
from carousel.client.listing import Entry
from carousel.errors import CarouselError, Conflict
from carousel.protocol.patterns import matches

LISTING_S = 60  # for which a folder's listing is reused


class CarouselFileSystem(AbstractFileSystem):  # type: ignore[misc]
    """Opening a file recalls it into a local cache. Files that are named together are one request.

    `cluster` is the folder with your token: by default `$CAROUSEL_CLUSTER`, or else `cluster`.
    `cache` is a folder that keeps the files: by default one in `$TMPDIR`, removed at exit.
    `pattern` comes from a URL with wildcards. Opening one of its files orders them all.
    `optional_files` are patterns of retired files that may pass for absent. Any other raises.
    """

    protocol = "carousel"
    local_file = True  # for `fsspec.open_local`

    def __init__(
        self,
        cluster: str | None = None,
        cache: str | None = None,
        progress: bool = True,
        pattern: str = "",
        optional_files: str | Iterable[str] = (),
        lent_cache: str | None = None,
        **options: Any,
    ) -> None:
        super().__init__(**{"listings_expiry_time": LISTING_S} | options)
        self._cluster, self._cache = cluster, cache and os.path.abspath(cache)
        self._progress, self._pattern = progress, pattern
        self._optional = [optional_files] if isinstance(optional_files, str) else [*optional_files]
        # The default cache of the process that pickled this, if that still runs on this host.
        self._lent = lent_cache if lent_cache and os.path.isdir(lent_cache) else None

    def __reduce__(self) -> Any:
        make, (kind, args, options) = super().__reduce__()
        lent = {} if self._cache else {"lent_cache": self._lent or temporary_folder()}
        return make, (kind, args, options | lent)

    @property
    def _files(self) -> FileCache:
        cluster = os.path.abspath(self._cluster or os.environ.get("CAROUSEL_CLUSTER", "cluster"))
        if self._cache:
            return FileCache.of(cluster, Path(self._cache), is_temporary=False)
        own = hashlib.sha256(os.fsencode(cluster)).hexdigest()[:16]
        return FileCache.of(cluster, Path(self._lent or temporary_folder(), own), is_temporary=True)

    @classmethod
    def _get_kwargs_from_urls(cls, url: str) -> dict[str, str]:
        return {"pattern": path} if has_magic(path := cls._strip_protocol(url)) else {}

    def order(self, paths: str | Iterable[str], recursive: bool = False) -> None:
        """Start one request for these files or globs, and return at once."""
        given = [paths] if isinstance(paths, str | os.PathLike) else list(paths)
        names = [self._strip_protocol(it) for it in given]
        others = [name for name in names if (recursive or has_magic(name)) and not self._file(name)]
        self._order([*names, *(self.expand_path(others, recursive) if others else ())])

    def expects(self, path: str) -> bool:
        """Return whether the file has been ordered, or is in the cache."""
        return self._files.expects(self._entry(self._strip_protocol(path)))

    def is_current(self, path: str, copy: str) -> bool:
        """Say whether a copy that came from the cache has the bytes that the inventory has now."""
        return self._files.is_current(self._entry(self._strip_protocol(path)), copy)

    def version(self, path: str) -> str | None:
        """Return what tells the file from its earlier contents, if it may have had any."""
        return self._entry(self._strip_protocol(path)).version

    def require_writable(self, copy: str) -> None:
        """Refuse a local path that is in the archive, or among the cluster's own files."""
        self._files.require_writable(copy)

    def local_path(self, path: str) -> str:
        """Wait until the file is in the cache, and return its path there."""
        name = self._strip_protocol(path)
        if (entry := self._entry(name)).name.endswith("/"):
            raise IsADirectoryError(errno.EISDIR, os.strerror(errno.EISDIR), name)

        def matching() -> list[Entry]:
            names = self.glob(self._pattern)
            return list(filter(None, map(self._file, names if name in names else ())))

        with never_as_absence(name):
            if self._pattern:
                self._files.order_once(self._pattern, matching, entry)
            return self._files.wait_for(entry, self._progress)

    def _order(self, names: Iterable[str]) -> None:
        self._files.order(list(filter(None, map(self._file, names))))

    def _listing(self, folder: str, retired: bool = False) -> dict[str, Entry]:
        """Return a folder's files and folders by name, or nothing if it does not exist."""
        listing: dict[str, Entry] | None = self.dircache.get(key := folder + "/" * retired)
        if listing is None:
            with never_as_absence(folder):
                entries = self._files.ls(folder and f"{folder}/", retired)
            entries.sort(key=lambda it: it.name[-1] != "/")  # a file wins over a folder of its name
            listing = self.dircache[key] = {it.name.rstrip("/"): it for it in entries}
        return listing

    def _file(self, name: str) -> Entry | None:
        entry = self._listing(self._parent(name)).get(name)
        return entry if entry and not entry.name.endswith("/") else None

    def _entry(self, name: str) -> Entry:
        """Only a name that the inventory never had is absent: a retired one may be a lost chunk."""
        if entry := self._listing(folder := self._parent(name)).get(name):
            return entry
        is_optional = any(matches(name, pattern) for pattern in self._optional)
        lost = None if is_optional else self._listing(folder, retired=True).get(name)
        if lost and lost.name == name:
            raise Conflict(
                f"{lost.bundle or name} is retired, so {name} cannot be read. If your data is "
                "whole without it, give its name in the option `optional_files`"
            )
        raise FileNotFoundError(errno.ENOENT, "The inventory has no such file", name)

    def info(self, path: str, **_: Any) -> dict[str, Any]:
        if not (name := self._strip_protocol(path)):
            return {"name": "", "size": 0, "type": "directory"}
        return _info(self._entry(name))

    def ls(self, path: str, detail: bool = True, refresh: bool = False, **more: Any) -> list[Any]:
        """A bundle is a file. Only with a slash after its name is it the folder of its members."""
        if refresh:
            self.invalidate_cache()
        name, as_folder = self._strip_protocol(path), more.get("as_folder")
        is_file = name and not (as_folder or str(path).endswith("/")) and self._file(name)
        listing = {} if is_file else self._listing(name)
        listing = listing or ({name: self._entry(name)} if name else {})
        return list(map(_info, listing.values())) if detail else list(listing)

    def walk(self, path: str, *args: Any, **more: Any) -> Any:
        return super().walk(path, *args, **{"as_folder": str(path).endswith("/")} | more)

    def find(self, path: str, *args: Any, **more: Any) -> Any:
        return super().find(path, *args, **{"as_folder": str(path).endswith("/")} | more)

    def exists(self, path: str, **_: Any) -> bool:
        """An outage raises. The base class would answer that the file does not exist."""
        return self._type(path) is not None

    def isfile(self, path: str) -> bool:
        return self._type(path) == "file"

    def isdir(self, path: str) -> bool:
        return self._type(path) == "directory"

    def _type(self, path: str) -> str | None:
        try:
            return str(self.info(path)["type"])
        except FileNotFoundError:
            return None

    def invalidate_cache(self, path: str | None = None) -> None:
        self.dircache.clear()

    def _open(self, path: str, mode: str = "rb", **_: Any) -> Any:
        if mode != "rb":
            raise PermissionError(errno.EROFS, "The archive is only read", path)
        local = self.local_path(path)
        with never_as_absence(path):
            return LocalFileSystem().open(local)

    def open_many(self, files: list[OpenFile]) -> list[Any]:
        self._order(file.path for file in files if "r" in file.mode)
        return [file.open() for file in files]

    def cat(self, path: Any, recursive: bool = False, on_error: str = "raise", **more: Any) -> Any:
        """`on_error` covers only absence. Zarr 2 drops any error that is returned to it."""
        self.order(path, recursive)
        found = super().cat(path, recursive, "raise" if on_error == "raise" else "return", **more)
        if not isinstance(found, dict):
            return found
        for fault in (it for it in found.values() if isinstance(it, CarouselError)):
            raise fault
        kept = (it for it in found if on_error == "return" or not isinstance(found[it], Exception))
        return {name: found[name] for name in kept}

    def cat_ranges(self, paths: list[str], *args: Any, **more: Any) -> Any:
        self._order(map(self._strip_protocol, paths))
        return super().cat_ranges(paths, *args, **more)

    def get(self, rpath: Any, lpath: Any, recursive: bool = False, *args: Any, **more: Any) -> None:
        if more.get("maxdepth"):
            self._order(self.expand_path(rpath, recursive, more["maxdepth"]))
        else:
            self.order(rpath, recursive)
        super().get(rpath, lpath, recursive, *args, **more)


def _info(entry: Entry) -> dict[str, Any]:
    if entry.name.endswith("/"):
        return {"name": entry.name.rstrip("/"), "size": 0, "type": "directory"}
    facts = {"adler32": entry.adler32, "cartridge": entry.cartridge, "position": entry.position}
    return {"name": entry.name, "size": entry.size, "type": "file"} | facts
