"""The migration of untyped notes, which stored logs and checkpoints may have."""

from carousel.core.catalog import records as r
from carousel.errors import Corrupt

_SWEEP, _CHECKED = "later sweep of campaign ", "checked:"


def typed(note: r.Noted) -> r.Record:
    at, key, data = note.at, note.key, note.data
    if key == "copies on hand":
        return r.CopiesListed(at, int.from_bytes(data[:8], "little"), data[8:])
    if key == "campaigns in the fixed orders":
        return r.OrdersProven(at, r.unpack(data).tolist())
    if key.startswith(_SWEEP):
        return r.LaterSweep(at, int(key.removeprefix(_SWEEP)), data == b"swept")
    if key.startswith(_CHECKED):
        return r.OutputsVouched(at, int(key.removeprefix(_CHECKED)), *map(int, data.split()))
    raise Corrupt(f"the catalog has a note named {key!r}, which no release has written")
