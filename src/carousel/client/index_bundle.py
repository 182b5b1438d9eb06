"""Lists the members of one tar or zip file, as a task of `carousel inventory index`.

It is sent to the workers, so it imports only the standard library. It writes a line of JSON for
each member, or else one line with the `problem`.
"""

import errno
import hashlib
import json
import struct
import sys
import tarfile
import zipfile
import zlib
from collections.abc import Iterator
from typing import IO, Any

CHUNK_BYTES = 1 << 20
_ZIP_HEADER = struct.Struct("<26xHH")  # it ends with the lengths of the name and of the extra field
_ZIP_UTF8 = 0x800
_ZIP_FORMS = {zipfile.ZIP_STORED: "plain", zipfile.ZIP_DEFLATED: "deflated"}
_COMPRESSED = {b"\x1f\x8b": "gzip", b"BZh": "bzip2", b"\xfd7zXZ": "xz", b"\x28\xb5\x2f\xfd": "zstd"}
_DAMAGE = (
    *(tarfile.TarError, zipfile.BadZipFile, zlib.error, struct.error),
    *(EOFError, NotImplementedError, OverflowError, ValueError, OSError),
)

Row = dict[str, Any]


class Unfit(Exception):
    """The bundle's members cannot be read one by one."""


class _Header(tarfile.TarInfo):
    @classmethod
    def fromtarfile(cls, tar: Any) -> Any:
        """Where ustar has the start of a long name, GNU's incremental tars have a file's times."""
        start = tar.fileobj.tell()
        block = tar.fileobj.read(tarfile.BLOCKSIZE)
        tar.fileobj.seek(start)
        header = super().fromtarfile(tar)
        if block[257:265] == tarfile.GNU_MAGIC and header.offset_data == start + len(block):
            header.name = block[:100].partition(b"\0")[0].decode("utf-8", "surrogateescape")
        return header


def _row(name: str, offset: int, stored: int, form: str, content: IO[bytes]) -> Row:
    digest, size = hashlib.sha256(), 0
    while piece := content.read(CHUNK_BYTES):
        digest.update(piece)
        size += len(piece)
    place = {"offset": offset, "stored": stored, "form": form, "size": size}
    return {"name": name, "checksum": f"sha256:{digest.hexdigest()}", **place}


def _of_tar(file: IO[bytes], tar: tarfile.TarFile) -> Iterator[Row]:
    rows: dict[str, Row] = {}
    names: set[str] = set()
    for it in tar:
        if it.issparse():
            raise Unfit(f"its member {it.name!r} is a sparse file")
        if it.islnk() and it.linkname not in names:
            raise Unfit(f"its member {it.name!r} is a hard link to a file that it lacks")
        names.add(it.name)
        if it.islnk() and it.linkname in rows:
            rows[it.name] = rows[it.linkname] | {"name": it.name}
        elif it.isreg() and (content := tar.extractfile(it)):
            rows[it.name] = _row(it.name, it.offset_data, it.size, "plain", content)
        else:
            rows.pop(it.name, None)
    # tarfile ends in silence at a damaged header, or where a cut file ends.
    file.seek(tar.offset)
    rest = [not any(piece) for piece in iter(lambda: file.read(CHUNK_BYTES), b"")]
    if not (rest and all(rest)):
        raise Unfit(f"it is cut short, damaged or joined to another tar, at byte {tar.offset:,}")
    return iter(rows.values())


def _of_zip(file: IO[bytes]) -> Iterator[Row]:
    with zipfile.ZipFile(file) as bundle:
        # zipfile is silent if a damaged entry swallows the rest. Some zips count in 16 bits.
        found = len(bundle.infolist())
        stated = zipfile._EndRecData(file)[zipfile._ECD_ENTRIES_TOTAL]  # type: ignore[attr-defined]
        if stated not in (found, found % 2**16, min(found, 0xFFFF)):
            raise Unfit(f"it is damaged: it lists {found:,} of its {stated:,} entries")
        for it in bundle.infolist():
            if it.is_dir() or it.external_attr >> 28 == 0o12:  # the latter is a symbolic link
                continue
            if it.compress_type not in _ZIP_FORMS or it.flag_bits & 1:
                raise Unfit(f"its member {it.filename!r} is encrypted, or not stored or deflated")
            file.seek(it.header_offset)
            lengths = _ZIP_HEADER.unpack(file.read(_ZIP_HEADER.size))
            offset, form = file.tell() + sum(lengths), _ZIP_FORMS[it.compress_type]
            with bundle.open(it) as content:
                yield _row(_name_in_zip(it), offset, it.compress_size, form, content)


def _name_in_zip(entry: zipfile.ZipInfo) -> str:
    """Info-ZIP writes UTF-8 with no flag, which zipfile reads as code page 437."""
    if entry.flag_bits & _ZIP_UTF8 or entry.filename != entry.orig_filename:
        return entry.filename
    return entry.filename.encode("cp437").decode("utf-8", "surrogateescape")


def members(path: str) -> list[Row]:
    with open(path, "rb") as file:
        try:
            with tarfile.TarFile(fileobj=file, tarinfo=_Header, encoding="utf-8") as tar:
                return list(_of_tar(file, tar))
        except tarfile.ReadError:
            if file.tell() > tarfile.BLOCKSIZE:  # it began as a tar does
                raise
        file.seek(0)
        start = file.read(tarfile.BLOCKSIZE)
        for name in (name for magic, name in _COMPRESSED.items() if start.startswith(magic)):
            raise Unfit(
                f"it is compressed as a whole, with {name}, so no member can be read by itself. "
                "Give tasks the whole file"
            )
        if not (start.startswith(b"PK") and zipfile.is_zipfile(file)):
            raise Unfit("it is no whole tar or zip file")
        return list(_of_zip(file))


def main(path: str) -> None:
    try:
        rows = members(path) or [{"problem": "it has no files"}]
    except Unfit as unfit:
        rows = [{"problem": str(unfit)}]
    except _DAMAGE as error:
        if isinstance(error, OSError) and error.errno != errno.EINVAL:  # that is a seek to nowhere
            raise
        rows = [{"problem": f"it is damaged: {error}"}]
    for row in rows:
        if "name" in row:  # a name that is not UTF-8 gets a NUL, for which it is left out
            row["name"] = "".join("\0" if "\ud800" <= it <= "\udfff" else it for it in row["name"])
        print(json.dumps(row))


if __name__ == "__main__":
    main(sys.argv[1])
