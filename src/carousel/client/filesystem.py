"""The archive as a read-only fsspec file system: `carousel:///nc/tas_2001.nc`."""

import errno
import os
from collections.abc import Iterable
from typing import Any

from fsspec import AbstractFileSystem
from fsspec.core import OpenFile, has_magic
from fsspec.implementations.local import LocalFileSystem

from carousel.client.file_cache import FileCache
from carousel.client.listing import Entry

LISTING_S = 60  # for which a folder's listing is reused


class CarouselFileSystem(AbstractFileSystem):  # type: ignore[misc]
    """Opening a file recalls it into a local cache. Files that are named together are one request.

    `cluster` is the folder with your token: by default `$CAROUSEL_CLUSTER`, or else `cluster`.
    `cache` is a folder that keeps the files: by default one in `$TMPDIR`, removed at exit.
    `pattern` comes from a URL with wildcards. Opening one of its files orders them all.
    """

    protocol = "carousel"
    local_file = True  # for `fsspec.open_local`

    def __init__(
        self,
        cluster: str | None = None,
        cache: str | None = None,
        progress: bool = True,
        pattern: str = "",
        **options: Any,
    ) -> None:
        super().__init__(**{"listings_expiry_time": LISTING_S} | options)
        self._cluster, self._cache = cluster, cache and os.path.abspath(cache)
        self._progress, self._pattern = progress, pattern

    @property
    def _files(self) -> FileCache:
        cluster = self._cluster or os.environ.get("CAROUSEL_CLUSTER", "cluster")
        return FileCache.of(os.path.abspath(cluster), self._cache)

    @classmethod
    def _get_kwargs_from_urls(cls, url: str) -> dict[str, str]:
        return {"pattern": path} if has_magic(path := cls._strip_protocol(url)) else {}

    def order(self, paths: str | Iterable[str], recursive: bool = False) -> None:
        """Start one request for these files or globs, and return at once."""
        given = [paths] if isinstance(paths, str | os.PathLike) else list(paths)
        names = [self._strip_protocol(it) for it in given]
        others = [
            name for name in names if (recursive or has_magic(name)) and not self.isfile(name)
        ]
        self._order([*names, *(self.expand_path(others, recursive) if others else ())])

    def expects(self, path: str) -> bool:
        """Return whether the file has been ordered, or is in the cache."""
        return self._files.expects(self._entry(self._strip_protocol(path)))

    def drop_if_outdated(self, path: str) -> None:
        """Remove the file from the cache if the inventory has had it corrected since it came."""
        self._files.drop_if_outdated(self._entry(self._strip_protocol(path)))

    def local_path(self, path: str) -> str:
        """Wait until the file is in the cache, and return its path there."""
        name = self._strip_protocol(path)
        if (entry := self._entry(name)).name.endswith("/"):
            raise IsADirectoryError(errno.EISDIR, os.strerror(errno.EISDIR), name)
        if self._pattern and not self._files.expects(entry):
            matching = self.glob(self._pattern)
            self._order(matching if name in matching else ())
        return self._files.wait_for(entry, self._progress)

    def _order(self, names: Iterable[str]) -> None:
        self._files.order([self._entry(name) for name in names if self.isfile(name)])

    def _listing(self, folder: str) -> dict[str, Entry]:
        """Return a folder's files and folders by name, or nothing if it does not exist."""
        listing: dict[str, Entry] | None = self.dircache.get(folder)
        if listing is None:
            # A file comes last, and so wins over a folder of its name.
            entries = sorted(self._files.ls(f"{folder}/"), key=lambda it: it.name[-1] != "/")
            listing = self.dircache[folder] = {it.name.rstrip("/"): it for it in entries}
        return listing

    def _entry(self, name: str) -> Entry:
        if not (entry := self._listing(self._parent(name)).get(name)):
            raise FileNotFoundError(errno.ENOENT, "The inventory has no such file", name)
        return entry

    def info(self, path: str, **_: Any) -> dict[str, Any]:
        if not (name := self._strip_protocol(path)):
            return {"name": "", "size": 0, "type": "directory"}
        return _info(self._entry(name))

    def ls(self, path: str, detail: bool = True, refresh: bool = False, **_: Any) -> list[Any]:
        if refresh:
            self.invalidate_cache()
        listing = self._listing(name := self._strip_protocol(path))
        listing = listing or ({name: self._entry(name)} if name else {})
        return list(map(_info, listing.values())) if detail else list(listing)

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
        return LocalFileSystem().open(self.local_path(path))

    def open_many(self, files: list[OpenFile]) -> list[Any]:
        self._order(file.path for file in files if "r" in file.mode)
        return [file.open() for file in files]

    def cat(self, path: Any, recursive: bool = False, on_error: str = "raise", **more: Any) -> Any:
        self.order(path, recursive)
        return super().cat(path, recursive, on_error, **more)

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
