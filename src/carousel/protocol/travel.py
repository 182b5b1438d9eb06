"""How long a drive's head takes to move, on linear and on serpentine tape.

Only arithmetic is used, so the same lines time one move or, given arrays, millions.
"""

from collections.abc import Callable
from typing import Any

from carousel.protocol.tape import Serpentine, Timing

# The costs by which CTA orders reads on LTO, taken as seconds.
LOCATE_S = 4.29
OTHER_WRAP_S, OTHER_BAND_S, OTHER_DIRECTION_S, OTHER_HALF_S = 6.69, 3.2, 5.22, -6.04
STEP_BACK_S = 11.32  # within a wrap
END_TO_END_S = 104.3
BANDS = 4

Numbers = Any  # a number, or an array of them


def travel_s(
    timing: Timing, head: Numbers, target: Numbers, least: Callable[..., Numbers] = min
) -> Numbers:
    """Forwards it reads through the gap if that is quicker. Arrays need `least=np.minimum`."""
    gap = target - head
    if timing.serpentine:
        locate_s = _winding_s(timing.serpentine, head, target, least)
    else:
        locate_s = timing.locate_s + abs(gap) / timing.locate_bytes_per_s
    return least(locate_s, abs(gap) / timing.drive_bytes_per_s + (gap < 0) * locate_s)


def _winding_s(
    tape: Serpentine, head: Numbers, target: Numbers, least: Callable[..., Numbers]
) -> Numbers:
    (wrap, along), (to_wrap, to_along) = _place(tape, head), _place(tape, target)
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


def _place(tape: Serpentine, position: Numbers) -> tuple[Numbers, Numbers]:
    """The wrap, and how far along the tape from 0 to 1. Even wraps run outwards, odd ones back."""
    wrap, part = divmod(position / tape.wrap_bytes, 1)
    return wrap, abs(wrap % 2 - part)
