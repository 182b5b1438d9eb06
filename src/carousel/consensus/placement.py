"""Chooses witnesses so that the log outlives any one rack. Each `racks` is by node name."""

from collections import Counter
from collections.abc import Mapping, Sequence

MAX_WITNESSES = 5


def spread_witnesses(racks: Mapping[str, str]) -> list[str]:
    """Take the racks' nodes in turn: five, or six if only then no rack has over half."""
    seen: Counter[str] = Counter()
    turns = {}
    for name, rack in racks.items():
        turns[name] = seen[rack]
        seen[rack] += 1
    in_turn = sorted(racks, key=turns.__getitem__)
    usual, even = in_turn[:MAX_WITNESSES], in_turn[: MAX_WITNESSES + 1]
    chosen = even if crowded_rack(usual, racks) and not crowded_rack(even, racks) else usual
    return [name for name in racks if name in chosen]


def crowded_rack(witnesses: Sequence[str], racks: Mapping[str, str]) -> str | None:
    """Return the rack that has over half of the witnesses, if one has."""
    counts = Counter(racks[name] for name in witnesses)
    return next((rack for rack, count in counts.items() if 2 * count > len(witnesses)), None)
