"""Gives editions to the staged copies that a release up to 0.5.0 left on a node."""

from pathlib import Path

import msgspec
import numpy as np

from carousel.protocol import editions
from carousel.protocol.storage import Sharing
from carousel.storage.copy_table import Records

OLD_FILE = "sharing"  # in the node's folder. Those releases wrote it, and it is never written again


class _OldSharing(msgspec.Struct, array_like=True):
    total_bytes: int = 0
    nodes: tuple[str, ...] = ()
    edition: int = 0
    files_edition: int | None = None  # the latest edition of the inventory that the node knew
    changes: object = None
    voids: tuple[tuple[int, int, int], ...] = ()  # copies below a floor, from one file to another


def _read(node_folder: Path) -> _OldSharing:
    return msgspec.json.decode((node_folder / OLD_FILE).read_bytes(), type=_OldSharing)


def old_sharing(node_folder: Path) -> Sharing:
    """The file's further fields are not those of a `Sharing`."""
    known = _read(node_folder)
    return Sharing(known.total_bytes, known.nodes, known.edition)


def give_editions(records: Records, node_folder: Path) -> None:
    """Set the edition of each record that has none, from what the node then knew."""
    try:
        known = _read(node_folder)
    except (OSError, msgspec.DecodeError):
        return
    is_old = records["edition"] == editions.UNKNOWN
    if known.files_edition is None or not is_old.any():
        return
    copies, files = records["copy"][is_old], records["file"][is_old]
    given = np.full(len(copies), editions.as_of(known.files_edition))
    for floor, first_file, last_file in known.voids:
        given[(copies < floor) & (first_file <= files) & (files <= last_file)] = editions.VOID
    records["edition"][is_old] = given
