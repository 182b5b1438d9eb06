"""Writes and reads the manifests at a destination: files of JSON lines, each created once.

An intent is a copy of a manifest that is written before it, and removed after it. It tells a
restored leader of a manifest that may still be on its way. See journal/bugs/late-manifest.md.

Each name has the number of the manifest before it, so a reading notices one that the site has lost.
An empty *stub* of the same name lies in another folder. It tells what came before a lost one.
In a folder that has replaced another, a manifest with no stub went with the old one, and is no gap.
"""

import hashlib
import re
import time
from collections.abc import Callable, Iterator
from functools import cache
from typing import NamedTuple
from urllib.parse import quote

import msgspec
from msgspec.structs import replace

from carousel.errors import Corrupt, Unavailable
from carousel.protocol import destination
from carousel.protocol.delivery import (
    MANIFESTS,
    REPLACES,
    Entry,
    OpenDestination,
    OrderDone,
    ReadManifests,
    WriteManifest,
)
from carousel.protocol.location import is_xrootd
from carousel.storage.destinations.place import Draft, Place, Write

_NAME = re.compile(r"(\d{19})(?:-([0-9a-f]{16})-after-(\d+)\.(jsonl|intent|stub)|\.lost)")
READ_FILES, READ_MANIFESTS = 10_000, 100  # an answer ends with the manifest that reaches either
READ_S = 3.0  # or this time: a far site must answer well within an order's limit
_encoder, _decoder = msgspec.json.Encoder(), msgspec.json.Decoder(Entry)


class _Name(NamedTuple):
    text: str
    number: int
    checksum: str
    previous: int
    kind: (
        str  # "jsonl", "intent", "stub", or "lost" for an operator's word that the manifest is gone
    )


def write(
    place: Place,
    order: WriteManifest,
    node: str,
    note: Callable[[Draft], None],
    check_wanted: Callable[[], None],
) -> None:
    """Create the order's manifest or intent. Its name has its checksum, and so is its own."""
    for file in (file for entry in order.entries for file in entry.files):
        url = file.route or order.url
        file.url = destination.base_url(url) + (file.path if is_xrootd(url) else quote(file.path))
    data = _encoder.encode_lines(order.entries)
    sha256 = hashlib.sha256(data).digest()
    name = f"{order.number:019}-{sha256.hex()[:16]}-after-{order.previous}"
    stem = f"{MANIFESTS}/{order.folder}/{name}"
    path = f"{stem}.intent" if order.intent else f"{stem}.jsonl"
    if not order.intent:
        stub = f"{MANIFESTS}/{_stubs(order.folder)}/{name}.stub"
        place.add(_small_write(Draft(stub, order.token, node), b"", note, check_wanted))
    new = _small_write(Draft(path, order.token, node), data, note, check_wanted)
    if not (place.add(new) or place.sha256(path) == sha256):
        raise Unavailable(f"{path} is there already, with other content")
    if not order.intent:
        place.remove(f"{stem}.intent", stem)


def claim(
    place: Place,
    order: OpenDestination,
    node: str,
    note: Callable[[Draft], None],
    check_wanted: Callable[[], None],
) -> bool:
    """Note that the campaign delivers here, and tell whether it is the first of its name."""
    path, ours = f"{MANIFESTS}/{order.folder.partition('/')[0]}/.first", order.folder.encode()
    new = _small_write(Draft(path, order.token, node), ours, note, check_wanted)
    return place.add(new) or place.read(path) == ours


def _small_write(
    draft: Draft, data: bytes, note: Callable[[Draft], None], check_wanted: Callable[[], None]
) -> Write:
    def pieces(piece_bytes: int) -> Iterator[bytes]:
        return (data[at : at + piece_bytes] for at in range(0, len(data), piece_bytes))

    sha256 = hashlib.sha256(data).digest()
    return Write(draft, len(data), sha256, pieces, note, [], False, check_wanted)


def read(place: Place, folder: str) -> Iterator[tuple[int, list[Entry]]]:
    """Give the number and the entries of each manifest, in order."""
    for name in _names(place, folder, 0, intents=False):
        if name.kind == "jsonl":
            yield name.number, _entries(place, folder, name)


def read_page(place: Place, order: ReadManifests, answer: OrderDone) -> None:
    """Put the next few manifests in the answer, or else one intent. No page passes a gap."""
    names = _names(place, order.folder, order.after, not order.whole)
    numbers, weight = {name.number for name in names}, 0
    answer.lost = [name.number for name in names if name.kind == "lost"]

    @cache
    def stubs() -> dict[int, int]:
        return {
            it.number: it.previous for it in _names(place, _stubs(order.folder), order.after, False)
        }

    def is_missing(number: int) -> bool:
        if order.past_gaps or number <= order.after or number in numbers:
            return False
        return not (order.past_replacement and REPLACES in order.mark) or number in stubs()

    for lost in answer.lost:
        if is_missing(previous := stubs().get(lost, 0)):
            raise _missing(order.folder, previous)
    answer.latest = max((name.number for name in names if name.kind == "jsonl"), default=0)
    end_at = time.monotonic() + READ_S
    for name in [name for name in names if name.kind != "lost"][:READ_MANIFESTS]:
        gap = is_missing(name.previous)
        if ((intent := name.kind == "intent") or gap) and answer.through:
            break
        if gap:
            raise _missing(order.folder, name.previous)
        entries = _entries(place, order.folder, name)
        if not (order.whole or intent):
            entries = [
                replace(it, files=it.files[:1], empty_folders=[], executables=[]) for it in entries
            ]
        answer.through, answer.intent, answer.previous = name.number, intent, name.previous
        answer.entries += entries
        answer.numbers += [answer.through] * len(entries)
        weight += sum(entry.weight for entry in entries)
        if intent or weight >= READ_FILES or time.monotonic() > end_at:
            break


def _stubs(folder: str) -> str:
    return folder.replace("/", "/.stubs-")


def _missing(folder: str, number: int) -> Corrupt:
    stem = f"{MANIFESTS}/{folder}/{number:019}"
    return Corrupt(
        f"the manifest {stem}-*.jsonl is missing: put it back, or, to do without what it said, "
        f"create the empty file {stem}.lost (unless it has a stub in {MANIFESTS}/{_stubs(folder)}, "
        "that also passes over any that are missing just before it)"
    )


def _names(place: Place, folder: str, after: int, intents: bool) -> list[_Name]:
    """List in order the manifests above this number, and if asked the intents that have none.

    One listing can miss both an intent that goes and the manifest that comes. A second cannot.
    """
    where = f"{MANIFESTS}/{folder}", f"{after:019}~"
    listed = {name for _ in range(1 + intents) for name in place.names(*where)}
    names = [
        _Name(it[0], int(it[1]), it[2] or "", int(it[3] or 0), it[4] or "lost")
        for it in filter(None, map(_NAME.fullmatch, sorted(listed)))
    ]
    written = {name.number for name in names if name.kind == "jsonl"}
    return [it for it in names if it.kind != "intent" or (intents and it.number not in written)]


def _entries(place: Place, folder: str, name: _Name) -> list[Entry]:
    if (data := place.read(path := f"{MANIFESTS}/{folder}/{name.text}")) is None:
        raise Unavailable(f"{path} is listed, but cannot be read")
    if not hashlib.sha256(data).hexdigest().startswith(name.checksum):
        raise Corrupt(f"{path} is damaged: put it back, or move it away")
    return _decoder.decode_lines(data)
