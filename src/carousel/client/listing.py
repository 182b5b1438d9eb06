"""Looks up paths and patterns in the inventory, for `ls`, `get` and the file system."""

import re
from collections.abc import Iterable, Iterator
from typing import TYPE_CHECKING, NamedTuple
from urllib.parse import quote

import msgspec

from carousel.errors import NotFound
from carousel.protocol.api import InventoryQuery
from carousel.protocol.patterns import MAYBE_WILD

if TYPE_CHECKING:
    from carousel.client.calls import AsyncClient

MAX_QUERY_CHARACTERS = 6_000  # a coordinator refuses a longer address
MAX_PATTERNS = 100


class Entry(msgspec.Struct, gc=False):
    """A file of the inventory, or a folder with its totals. A folder's name ends with a slash."""

    name: str
    size: int
    files: int
    on_disk: int  # of those files, how many are in the buffer now
    coming: int  # and how many are being read from tape
    adler32: int | None
    cartridge: str | None  # None for a folder, or if it is not known
    position: int | None
    bundle: str | None = None  # for a member
    version: str | None = None  # a member's checksum in the index, or a file's last correction


class Found(NamedTuple):
    entries: list[Entry]
    retired: list[str]  # the names that would match too, if they were not retired


async def ls(client: "AsyncClient", path: str, where: bool) -> list[Entry]:
    """List what is directly in a folder, or else the files that a name or a pattern matches."""
    if not _is_folder(path):
        try:
            return await _ask(client, InventoryQuery(by="entry", files=[path], where=where))
        except NotFound:
            pass
    folder = _as_folder(path)
    if not (entries := await in_folder(client, folder, where)) and folder:
        raise await _not_found(client, path)
    return _of_folder(folder, entries)


async def in_folder(
    client: "AsyncClient", folder: str, where: bool = False, retired: bool = False
) -> list[Entry]:
    """List what is directly in a folder, and in any whose name looks the same."""
    files, depth = [_all_in(folder)] * bool(folder), len(folder) + 1
    query = InventoryQuery(by="entry", files=files, where=where, retired=retired, depth=depth)
    try:
        return await _ask(client, query)
    except NotFound:
        return []


async def find(client: "AsyncClient", patterns: Iterable[str]) -> Found:
    """Return each file that a name or a pattern matches, or that lies under a folder, once."""

    async def matching(some: list[str], or_members: bool = True) -> list[Entry]:
        query = InventoryQuery(by="entry", files=some, complete=True)
        entries = await _ask(client, query, or_members)
        lost = await _ask(client, msgspec.structs.replace(query, retired=True), or_members)
        retired.update(entry.name for entry in lost)
        return entries

    async def ask(some: list[str]) -> list[Entry]:
        try:
            return await matching(some, len(some) == 1)
        except NotFound:
            if len(some) > 1:
                return [entry for one in some for entry in await ask([one])]
        return await under(some[0])

    async def under(path: str) -> list[Entry]:
        try:
            return _of_folder(folder := _as_folder(path), await matching([_all_in(folder)]))
        except NotFound:
            raise await _not_found(client, path) from None

    patterns, retired = list(patterns), set[str]()
    lists = [await ask(some) for some in _in_queries(it for it in patterns if not _is_folder(it))]
    lists += [await under(it) for it in patterns if _is_folder(it)]
    return Found(list({it.name: it for its in lists for it in its}.values()), sorted(retired))


def _of_folder(folder: str, entries: list[Entry]) -> list[Entry]:
    """Patterns ignore what a reader cannot see, but a folder that is spelt exactly is itself."""
    return [entry for entry in entries if entry.name.startswith(folder)] or entries


def _in_queries(patterns: Iterable[str]) -> Iterator[list[str]]:
    some, characters = list[str](), 0
    for pattern in patterns:
        characters += (length := len(f"&files={quote(pattern, safe='')}"))
        if some and (characters > MAX_QUERY_CHARACTERS or len(some) == MAX_PATTERNS):
            yield some
            some, characters = [], length
        some.append(pattern)
    if some:
        yield some


async def _ask(
    client: "AsyncClient", query: InventoryQuery, or_members: bool = True
) -> list[Entry]:
    """Patterns that match no file are tried on the members of bundles."""
    try:
        table = await client.inventory(query)
    except NotFound:
        if not or_members:
            raise
        table = await client.inventory(msgspec.structs.replace(query, members=True))
    return list(map(Entry, *(table[name].to_pylist() for name in Entry.__struct_fields__)))


async def _not_found(client: "AsyncClient", path: str) -> NotFound:
    some = await _ask(client, InventoryQuery(by="entry", limit=1))
    hint = f"Its names look like {some[0].name!r}" if some else "It is empty"
    return NotFound(f"no file or folder in the inventory matches {path!r}. {hint}")


def _is_folder(path: str) -> bool:
    return not path or (path.endswith("/") and not re.search(r"[*?]", path))


def _as_folder(path: str) -> str:
    """The top folder is "", since some inventories have names with no leading slash."""
    return "" if not path.strip("/") else path.removesuffix("/") + "/"


def _all_in(folder: str) -> str:
    return re.sub(MAYBE_WILD, r"[\g<0>]", folder) + "*"
