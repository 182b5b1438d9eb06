"""Writes and reads the manifests at a destination: files of JSON lines, each created once."""

import hashlib
import re
from collections.abc import Callable, Iterator
from urllib.parse import quote

import msgspec

from carousel.errors import Corrupt, Unavailable
from carousel.protocol import destination
from carousel.protocol.delivery import MANIFESTS, Entry, WriteManifest
from carousel.protocol.location import is_xrootd
from carousel.storage.export.place import Draft, Place, Write

_NAME = re.compile(r"(\d{19})-([0-9a-f]{16})\.jsonl")
_encoder, _decoder = msgspec.json.Encoder(), msgspec.json.Decoder(Entry)


def write(
    place: Place,
    order: WriteManifest,
    node: str,
    note: Callable[[Draft], None],
    check_wanted: Callable[[], None],
) -> None:
    """Create the order's manifest. Its name has its checksum, so no other has that name."""
    base = destination.base_url(order.url)
    for file in (file for entry in order.entries for file in entry.files):
        file.url = base + (file.path if is_xrootd(order.url) else quote(file.path))
    data = _encoder.encode_lines(order.entries)
    sha256 = hashlib.sha256(data).digest()
    path = f"{MANIFESTS}/{order.folder}/{order.number:019}-{sha256.hex()[:16]}.jsonl"

    def pieces(piece_bytes: int) -> Iterator[bytes]:
        return (data[at : at + piece_bytes] for at in range(0, len(data), piece_bytes))

    draft = Draft(path, order.token, node)
    new = Write(draft, len(data), sha256, pieces, note, [], False, check_wanted)
    if not (place.add(new) or place.sha256(path) == sha256):
        raise Unavailable(f"{path} is there already, with other content")


def read(place: Place, folder: str, after: int = 0) -> Iterator[tuple[int, list[Entry]]]:
    """Give the number and the entries of each manifest whose number is above `after`, in order."""
    folder = f"{MANIFESTS}/{folder}"
    for name in place.names(folder, f"{after:019}~"):
        if match := _NAME.fullmatch(name):
            data = place.read(f"{folder}/{name}")
            if data is None:
                raise Unavailable(f"{folder}/{name} is listed, but cannot be read")
            if not hashlib.sha256(data).hexdigest().startswith(match[2]):
                raise Corrupt(f"{folder}/{name} is damaged: put it back, or move it away")
            yield int(match[1]), _decoder.decode_lines(data)
