"""What the next leader must know of failures that have yet to use up a retry."""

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


class Spell(msgspec.Struct, array_like=True, frozen=True):
    """The lasting part of a campaign's tripped breaker."""

    trust_from: int = 0  # a success of this attempt, or of a later one, ends the spell
    scout: int | None = None  # a task that is read from elsewhere on tape, as a probe
    scouts: int = 0  # how many have been sought
    scouted_bytes: int = 0
