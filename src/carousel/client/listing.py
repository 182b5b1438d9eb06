"""Looks up paths and patterns in the inventory, for `ls`, `get` and the file system."""

import re
from collections.abc import Iterable, Iterator
from typing import TYPE_CHECKING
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
    version: str | None = None  # likewise: its checksum in the index


async def ls(client: "AsyncClient", path: str, where: bool) -> list[Entry]:
    """List what is directly in a folder, or else the files that a name or a pattern matches."""
    if not _is_folder(path):
        try:
            return await _ask(client, InventoryQuery(by="entry", files=[path], where=where))
        except NotFound:
            pass
    folder = _as_folder(path)
    query = InventoryQuery(by="entry", files=[_all_in(folder)] * bool(folder), where=where)
    try:
        return await _ask(client, msgspec.structs.replace(query, depth=len(folder) + 1))
    except NotFound:
        raise await _not_found(client, path) from None


async def find(client: "AsyncClient", patterns: Iterable[str]) -> list[Entry]:
    """Return each file that a name or a pattern matches, or that lies under a folder, once."""

    async def ask(some: list[str]) -> list[Entry]:
        wanted = [_all_in(_as_folder(it)) if _is_folder(it) else it for it in some]
        query = InventoryQuery(by="entry", files=wanted, complete=True)
        try:
            return await _ask(client, query, len(some) == 1)
        except NotFound:
            if len(some) > 1:
                return [entry for one in some for entry in await ask([one])]
        try:
            return await _ask(client, InventoryQuery(by="entry", files=[_all_in(f"{some[0]}/")]))
        except NotFound:
            raise await _not_found(client, some[0]) from None

    found = {entry.name: entry for some in _in_queries(patterns) for entry in await ask(some)}
    return list(found.values())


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
