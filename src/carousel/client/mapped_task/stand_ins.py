"""What a task has in place of the globals and subclasses that were not sent."""

from __future__ import annotations

import contextlib
import functools
import pkgutil
import sys
from pathlib import Path
from typing import Any, NoReturn

_OPERATORS = "add sub mul matmul truediv floordiv mod divmod pow lshift rshift and or xor"
_METHODS = """
    setattr delattr dir get call instancecheck subclasscheck enter exit hash bool
    eq ne lt le gt ge repr str bytes format fspath int float complex index round trunc floor ceil
    neg pos abs invert len iter next reversed contains getitem setitem delitem buffer
"""


class NotSent(RuntimeError):
    """The function has used something of the caller's that the task does not have."""


class _Uses:
    """The running task's record of used stand-ins. It is a file, so that children can add to it."""

    path: Path | None = None

    def add(self, problem: str) -> None:
        if self.path and not self.path.exists():
            self.path.write_text(problem)

    def raise_first(self) -> None:
        if self.path and self.path.exists():
            raise NotSent(f"{self.path.read_text()} (this error was caught, or came in a child)")


USES = _Uses()


class StandIn:
    """Any use of this object raises NotSent. Only `is` and `type` see it without an error.

    Given `kind`, the `module:name` of the absent object's class, it also answers `isinstance`.
    A query in pandas asks that of any global that has a column's name.
    """

    def __init__(self, problem: str, kind: str = "") -> None:
        object.__setattr__(self, "problem", problem)
        object.__setattr__(self, "kind", kind)

    def __getattribute__(self, name: str) -> Any:
        # An abstract class would also go by the stand-in's own methods, and answer wrongly.
        if name == "__class__" and sys._getframe(1).f_code.co_name != "__instancecheck__":
            with contextlib.suppress(ImportError, AttributeError, ValueError):
                return pkgutil.resolve_name(object.__getattribute__(self, "kind"))
        _refuse(self)


def _refuse(stand_in: StandIn, *_: Any, **__: Any) -> NoReturn:
    USES.add(problem := object.__getattribute__(stand_in, "problem"))
    raise NotSent(problem)


for _name in [*_METHODS.split(), *(side + it for it in _OPERATORS.split() for side in ("", "r"))]:
    setattr(StandIn, f"__{_name}__", _refuse)


class _SubclassStandIn(StandIn):
    def __subclasscheck__(self, _: type) -> bool:
        return False  # `isinstance` with an abstract class asks this of all its subclasses


def for_unloaded(name: str) -> StandIn:
    """Return what holds a name's place until its value has been loaded."""
    return StandIn(
        f"`{name}` is read while an object is being unpickled, and is not loaded yet. "
        "Make such objects inside the function, or do not read it in `__hash__` or `__setstate__`"
    )


def fill_namespace(
    space: dict[str, Any], kinds: dict[str, str], numbers: dict[str, Any], sent: set[str]
) -> None:
    """Give a namespace all the caller's names, in their order, before any value is loaded.

    `kinds` has each name, with its stand-in's `kind`.
    """
    for name, kind in kinds.items():
        if name in numbers:
            space[name] = numbers[name]
        elif name in sent:
            space[name] = for_unloaded(name)
        else:
            space[name] = StandIn(
                f"the global `{name}` was not sent, since no code names it. "
                f"Name it in the function, as in `_ = {name}`",
                kind,
            )


class Subclasses:
    """Replaces a class's `__subclasses__`, to list those that the caller had, in their order."""

    def __init__(self, kind: type, had: list[type | str]) -> None:
        """`had` has the names of those that were not sent."""
        problem = "the subclass `{0}` was not sent. Name it in the function, as in `_ = {0}`"
        self._kind = kind
        self._had = [_SubclassStandIn(problem.format(x)) if isinstance(x, str) else x for x in had]

    def __get__(self, instance: Any, owner: type) -> Any:
        return functools.partial(self._list, instance if isinstance(instance, type) else owner)

    def __reduce__(self) -> Any:
        return classmethod, (type.__subclasses__,)  # no stand-in leaves the task

    def _list(self, kind: Any) -> list[Any]:
        had = self._had if kind is self._kind else []
        known = set(map(id, had))
        now: list[type] = type.__subclasses__(kind)
        return had + [it for it in now if id(it) not in known]
