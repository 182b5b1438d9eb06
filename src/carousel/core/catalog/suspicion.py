"""What the next leader must know of a task's failures that have yet to use up a retry."""

import msgspec


class Uncharged(msgspec.Struct, array_like=True, frozen=True):
    """The lasting part of a `Doubt` in tasks/blame.py."""

    host: str
    is_quick: bool
    is_weak: bool


class Suspicion(msgspec.Struct, array_like=True, frozen=True):
    failures: tuple[Uncharged, ...] = ()
    deaths: int = 0  # of workers, while they ran it
    outlasted: int = 0  # workers that left while they ran it


NONE = Suspicion()
