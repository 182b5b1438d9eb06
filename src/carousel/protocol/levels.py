"""The catalog's level: which additions of later releases a cluster may store yet.

A release that adds a record, a command or a stored field raises LEVEL, and marks each addition with
the new level. Nothing so marked is stored before `carousel upgrade finish`. Until then coordinators
of both releases read the same log, and any node may go back. src/README.md has the rules.

    class Labelled(Record):
        since: ClassVar[int] = 2

    zone: Annotated[str, since(2)] = ""
"""

from functools import cache
from typing import Annotated, get_args, get_origin, get_type_hints

import msgspec

from carousel.errors import Conflict, VersionMismatch

LEVEL = 1


def since(level: int) -> msgspec.Meta:
    """Return the mark of a field that must have its default until the cluster is at this level."""
    return msgspec.Meta(extra={"since": level})


def require_readable(level: int) -> None:
    if level > LEVEL:
        raise VersionMismatch(
            f"the catalog is at level {level} since `carousel upgrade finish`, and this release "
            f"reads up to level {LEVEL}: install the newer release here"
        )


def require_usable(value: object, level: int) -> None:
    """Raise if the value, or a part of it, is an addition from above the cluster's `level`."""
    if level < LEVEL and (name := _addition_in(value, level)):
        raise Conflict(
            f"{name} is new in this release, and the earlier release could not read it. It can be "
            "used once an operator has given `carousel upgrade finish`"
        )


def _addition_in(value: object, level: int) -> str | None:
    if isinstance(value, msgspec.Struct):
        if type(added := getattr(value, "since", 0)) is int and added > level:  # or it is a field
            return type(value).__name__
        for name, (added, default) in marked_fields(type(value)).items():
            if added > level and getattr(value, name) != default:
                return f"`{name}`"
        value = msgspec.structs.astuple(value)
    elif isinstance(value, dict):
        value = list(value.values())
    parts = value if isinstance(value, list | tuple) else ()
    return next(filter(None, (_addition_in(part, level) for part in parts)), None)


@cache
def marked_fields(kind: type[msgspec.Struct]) -> dict[str, tuple[int, object]]:
    """Return the level and the default of each field that has a mark."""
    hints, found = get_type_hints(kind, include_extras=True), {}
    for field in msgspec.structs.fields(kind):
        hint, make = hints[field.name], field.default_factory
        for meta in get_args(hint)[1:] if get_origin(hint) is Annotated else ():
            if isinstance(meta, msgspec.Meta) and meta.extra and "since" in meta.extra:
                default = field.default if make is msgspec.NODEFAULT else make()
                found[field.name] = meta.extra["since"], default
    return found
