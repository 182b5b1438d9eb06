"""Prints the tables that both reports share."""

from collections.abc import Iterable, Mapping

import numpy as np


def table(head: Iterable[str], rows: Iterable[Iterable[object]]) -> None:
    head = list(head)
    for row in (head, ["---"] * len(head), *rows):
        print("|", " | ".join(map(str, row)), "|")
    print()


def finishing(unit: str, ends: Mapping[str, Iterable[float]]) -> None:
    """Print when half, 90% and all of each phase's machines had finished."""
    rows = []
    for phase, times in ends.items():
        half, most, last = np.quantile(list(times), [0.5, 0.9, 1], method="inverted_cdf")
        rows.append([phase, *(f"{it:.2f}" for it in (half, most, last, last - most))])
    table([f"finished, {unit}", "half", "90%", "last", "tail"], rows)


def waits(unit: str, lengths: Mapping[str, Iterable[float]]) -> None:
    """Print the typical length, and the length that the slowest 1% pass."""
    cuts = {name: np.quantile(list(each), [0.5, 0.99, 1]) for name, each in lengths.items()}
    rows = [[name, *(f"{it:.2f}" for it in row)] for name, row in cuts.items()]
    table([unit, "typical", "slowest 1%", "slowest"], rows)


def shares(name: str, seconds: Mapping[str, float], whole_s: float, rest: str) -> None:
    """Print how a whole divides. `rest` names what the other parts leave."""
    parts = {**seconds, rest: whole_s - sum(seconds.values())}
    table([name, "share"], [[part, f"{s / whole_s:.1%}"] for part, s in parts.items()])
