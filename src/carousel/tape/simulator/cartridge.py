"""Cartridge files: written once, then read-only.

The layout is a header with the version, the files' bytes, an index, and a trailer that gives the
index's offset and the SHA-256 of all before it. The index keeps each file's modelled position and
size apart from its real bytes, so that a small cartridge can stand for a full one.

A cartridge with the other header holds no bytes. Its files are made by `recipe` as they are read.
"""

import functools
import hashlib
import itertools
import os
import struct
from collections.abc import Iterable, Iterator
from pathlib import Path
from urllib.parse import quote, unquote

import msgspec
from zlib_ng import zlib_ng

from carousel.common import pages, streams
from carousel.errors import Corrupt, NotFound, VersionMismatch
from carousel.tape.simulator import recipe

MAGIC = b"carousel cartridge "
HEADER = MAGIC + b"1\n"
RECIPE_HEADER = MAGIC + b"r\n"
TRAILER = struct.Struct("<Q32s")
SUFFIX = ".cartridge"
CHUNK_BYTES = 1 << 20
OPEN_INDEXES = 64


class Index(msgspec.Struct, array_like=True):
    """A column an attribute, and a row a file, in the order of their bytes."""

    names: list[str] = []
    positions: list[int] = []  # modelled, at full scale
    sizes: list[int] = []  # modelled, at full scale
    lengths: list[int] = []  # real
    adler32s: list[int] = []


class Extent(msgspec.Struct, gc=False):
    """One file on a cartridge."""

    path: str  # of the cartridge file
    position: int
    size: int
    offset: int
    length: int
    adler32: int
    recipe: str | None = None  # its name, if its bytes follow from that

    def read(self, start: int = 0) -> bytes:
        """The chunk that begins `start` bytes into the file. Short if the cartridge is damaged."""
        length = min(CHUNK_BYTES, self.length - start)
        if self.recipe is not None:
            return recipe.content(self.recipe, length, start)
        try:
            descriptor = os.open(self.path, os.O_RDONLY)
            try:
                return os.pread(descriptor, length, self.offset + start)
            finally:
                os.close(descriptor)
        except OSError as error:
            raise Corrupt(f"{self.path} cannot be read: {error.strerror}") from None

    def read_through(self) -> None:
        """Raises Corrupt if the cartridge does not give all its bytes."""
        for start in range(0, self.length if self.recipe is None else 0, CHUNK_BYTES):
            if len(self.read(start)) < min(CHUNK_BYTES, self.length - start):
                raise Corrupt(f"{self.path} ends in the middle of a file")


class Cartridge:
    def __init__(self, path: Path) -> None:
        self._path = str(path)
        self.index, self._covered_bytes, self.sha256, self._is_recipe = _read_index(path)
        self._offsets = list(itertools.accumulate(self.index.lengths, initial=len(HEADER)))
        self._rows = {name: row for row, name in enumerate(self.index.names)}

    def find(self, name: str) -> Extent | None:
        row = self._rows.get(name)
        return None if row is None else self._extent(row)

    def verify(self) -> None:
        """Read every byte from the disk. Raises Corrupt, and names the files that are damaged."""
        digest, damaged = hashlib.sha256(), []
        with open(self._path, "rb") as file:
            streams.drop_cache(file.fileno())
            digest.update(file.read(len(HEADER)))
            for row, length in enumerate([] if self._is_recipe else self.index.lengths):
                adler32 = zlib_ng.adler32(b"")
                for start in range(0, length, CHUNK_BYTES):
                    chunk = file.read(min(CHUNK_BYTES, length - start))
                    digest.update(chunk)
                    adler32 = zlib_ng.adler32(chunk, adler32)
                if adler32 != self.index.adler32s[row]:
                    damaged.append(self.index.names[row])
            digest.update(file.read(max(self._covered_bytes - file.tell(), 0)))
        if digest.digest() != self.sha256:
            which = f": {len(damaged)} damaged, first {damaged[0]!r}" if damaged else ""
            raise Corrupt(f"{self._path} fails its checksum{which}")

    def _extent(self, row: int) -> Extent:
        index = self.index
        return Extent(
            self._path,
            index.positions[row],
            index.sizes[row],
            self._offsets[row],
            index.lengths[row],
            index.adler32s[row],
            index.names[row] if self._is_recipe else None,
        )


class Shelf:
    """A folder of cartridges, with the indexes last used kept in memory."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.open = functools.lru_cache(OPEN_INDEXES)(self._open)

    def labels(self) -> list[str]:
        return sorted(unquote(path.stem) for path in self.folder.glob(f"*{SUFFIX}"))

    def path(self, label: str) -> Path:
        return self.folder / (quote(label, safe="") + SUFFIX)

    def names(self) -> Iterator[tuple[str, list[str]]]:
        """Each cartridge's label, and the names of its files."""
        for label in self.labels():
            yield label, _read_index(self.path(label))[0].names

    def sha256(self, label: str) -> bytes:
        """As the cartridge itself says."""
        return _read_index(self.path(label))[2]

    def _open(self, label: str) -> Cartridge:
        return Cartridge(self.path(label))


def write(
    path: Path, index: Index, data: Iterable[bytes], header: bytes = HEADER, least_bytes: int = 0
) -> None:
    """Make a new cartridge. `index` need only be complete once `data` has run out, which gives
    at least `least_bytes`.
    """
    digest = hashlib.sha256()
    with open(path, "x+b", opener=lambda name, flags: os.open(name, flags, 0o444)) as file:
        runway = pages.Runway(file.fileno(), least_bytes)
        for chunk in itertools.chain([header], data):
            runway.reach(file.tell() + len(chunk))
            digest.update(chunk)
            file.write(chunk)
        index_offset, encoded = file.tell(), msgspec.msgpack.encode(index)
        digest.update(encoded)
        file.write(encoded + TRAILER.pack(index_offset, digest.digest()))


def _read_index(path: Path) -> tuple[Index, int, bytes, bool]:
    """The index, how many bytes the checksum covers, the checksum, and whether it is a recipe."""
    try:
        with path.open("rb") as file:
            header = file.read(len(HEADER))
            known = header in (HEADER, RECIPE_HEADER)
            if not known and header.startswith(MAGIC):
                raise VersionMismatch(f"{path} begins {header!r}; this release reads {HEADER!r}")
            end = file.seek(0, os.SEEK_END) - TRAILER.size
            if not known or end < len(HEADER):
                raise Corrupt(f"{path} is not a cartridge")
            file.seek(end)
            index_offset, sha256 = TRAILER.unpack(file.read())
            file.seek(min(index_offset, end))
            index = msgspec.msgpack.decode(file.read(end - file.tell()), type=Index)
            return index, end, sha256, header == RECIPE_HEADER
    except FileNotFoundError:
        raise NotFound(f"{path} does not exist") from None
    except (OSError, msgspec.DecodeError, UnicodeDecodeError) as error:
        raise Corrupt(f"{path} has no readable index: {error}") from None
