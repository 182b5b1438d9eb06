"""What a drive's moves, reads and visits cost, on linear and on serpentine tape.

The same lines time one move or, given arrays, millions. `read_order` chooses a visit's order.
"""

from collections.abc import Callable
from typing import Any

import numpy as np
import numpy.typing as npt

from carousel.protocol.tape import Serpentine, Timing

# The costs by which CTA orders reads on LTO, taken as seconds.
LOCATE_S = 4.29
OTHER_WRAP_S, OTHER_BAND_S, OTHER_DIRECTION_S, OTHER_HALF_S = 6.69, 3.2, 5.22, -6.04
STEP_BACK_S = 11.32  # within a wrap
END_TO_END_S = 104.3
BANDS = 4
# A move to another wrap, in a well-ordered visit. journal/serpentine-order.md has the fit.
HOP_S = 12.0

Numbers = Any  # a number, or an array of them


def travel_s(
    timing: Timing, head: Numbers, target: Numbers, least: Callable[..., Numbers] = min
) -> Numbers:
    """Return the time of one move: a locate, or reading through a gap ahead if that is quicker.

    A rewind is a move to 0. Arrays need `least=np.minimum`.
    """
    gap = target - head
    if timing.serpentine:
        locate_s = _winding_s(timing.serpentine, head, target, least)
    else:
        locate_s = timing.locate_s + abs(gap) / timing.locate_bytes_per_s
    return least(locate_s, abs(gap) / timing.drive_bytes_per_s + (gap < 0) * locate_s)


def read_s(timing: Timing, size: Numbers, files: Numbers = 1) -> Numbers:
    """Return the time to read so many files, of `size` bytes in all, without any move."""
    return size / timing.drive_bytes_per_s + files * timing.file_s


def leave_s(timing: Timing, head: Numbers, least: Callable[..., Numbers] = min) -> Numbers:
    """Return the time to rewind and unmount."""
    return travel_s(timing, head, 0, least) + timing.unmount_s


def visit_s(
    timing: Timing, positions: npt.ArrayLike, sizes: npt.ArrayLike, head: float | None = None
) -> float:
    """Return the time until the drive is free, if it reads these files in the order given.

    Without `head`, the cartridge is mounted first.
    """
    starts, lengths = np.asarray(positions, np.float64), np.asarray(sizes, np.float64)
    heads, targets = np.append(head or 0, starts + lengths), np.append(starts, 0)
    moves_s = travel_s(timing, heads, targets, np.minimum).sum()
    mounts_s = timing.unmount_s + (timing.mount_s if head is None else 0)
    return float(mounts_s + moves_s + read_s(timing, lengths.sum(), len(lengths)))


def hop_s(timing: Timing, gap: Numbers, least: Callable[..., Numbers] = min) -> Numbers:
    """Estimate the move to a file that lies `gap` bytes past the last wanted one, by position.

    A well-ordered visit costs about its `toll_s`, and each file's `hop_s` and `read_s`.
    """
    if tape := timing.serpentine:
        locate_s = least(LOCATE_S + END_TO_END_S * gap / tape.wrap_bytes, HOP_S) / tape.time_scale
    else:
        locate_s = timing.locate_s + gap / timing.locate_bytes_per_s
    return least(locate_s, gap / timing.drive_bytes_per_s)


def toll_s(timing: Timing, files: Numbers, end: Numbers) -> Numbers:
    """Estimate what a visit costs beside its hops and reads: the mount, winding and the unmount.

    `end` is where the last of its files ends, by position.
    """
    if not (tape := timing.serpentine):
        return timing.mount_s + leave_s(timing, end, np.minimum)
    reach = np.minimum(files / (files + 1), end / tape.wrap_bytes)
    winding_s = (HOP_S + 2 * END_TO_END_S * reach) / tape.time_scale
    return timing.mount_s + winding_s + timing.unmount_s


def ordered_moves_s(timing: Timing, positions: Numbers, sizes: Numbers) -> Numbers:
    """Estimate the move to each file of a well-ordered visit, and the rewind, without ordering.

    The files are given by position. On linear tape the times are exact.
    """
    heads, targets = np.append(0, positions + sizes), np.append(positions, 0)
    moves_s = travel_s(timing, heads, targets, np.minimum)
    if (tape := timing.serpentine) and len(positions) > 1:
        hops_s = np.append(hop_s(timing, abs(targets - heads)[:-1], np.minimum), 0)
        reach = max(place(tape, positions)[1].max(), place(tape, heads)[1].max())
        hops_s[[0, -1]] += (HOP_S / 2 + END_TO_END_S * reach) / tape.time_scale
        return min(moves_s, hops_s, key=np.sum)
    return moves_s


_QUANTILES = -np.log1p(-(np.arange(32) + 0.5) / 32)  # of gaps between random places
_QUANTILES /= _QUANTILES.mean()


def scattered_s(timing: Timing, files: Numbers, size: Numbers, span: Numbers) -> Numbers:
    """Estimate a well-ordered visit for so many files, of `size` bytes in all, which lie at random
    in the first `span` bytes of a cartridge.
    """
    gap = np.maximum(span - size, 0) / (files + 1)
    hops_s = files * hop_s(timing, np.multiply.outer(gap, _QUANTILES), np.minimum).mean(axis=-1)
    return toll_s(timing, files, span - gap) + hops_s + read_s(timing, size, files)


def _winding_s(
    tape: Serpentine, head: Numbers, target: Numbers, least: Callable[..., Numbers]
) -> Numbers:
    (wrap, along), (to_wrap, to_along) = place(tape, head), place(tape, target)
    cost_s = (
        END_TO_END_S * abs(to_along - along)
        + OTHER_WRAP_S * (wrap != to_wrap)
        + OTHER_BAND_S * (wrap * BANDS // tape.wraps != to_wrap * BANDS // tape.wraps)
        + OTHER_DIRECTION_S * (wrap % 2 != to_wrap % 2)
        + OTHER_HALF_S * ((along < 0.5) != (to_along < 0.5))
        + STEP_BACK_S * ((wrap == to_wrap) & (target < head))
    )
    # CTA only ranks by this sum, which is negative for a short step over the middle.
    return (LOCATE_S + cost_s - least(cost_s, 0)) / tape.time_scale


def place(tape: Serpentine, position: Numbers) -> tuple[Numbers, Numbers]:
    """Return the wrap, and how far along the tape from 0 to 1. Odd wraps run backwards."""
    wrap, part = divmod(position / tape.wrap_bytes, 1)
    return wrap, abs(wrap % 2 - part)
