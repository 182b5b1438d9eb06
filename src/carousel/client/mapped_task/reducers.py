"""How a function, a class or an object is pickled, where cloudpickle's copy would differ."""

from __future__ import annotations

import contextlib
import copyreg
import functools
import io
import operator
import pickle
import pkgutil
import re
import sys
from abc import ABC, ABCMeta
from collections.abc import Iterator
from enum import Enum
from types import CellType, CodeType, FunctionType, ModuleType
from typing import Any, Generic
from weakref import WeakKeyDictionary

import cloudpickle
from cloudpickle.cloudpickle import _make_function, _make_skeleton_class, _make_skeleton_enum

from .stand_ins import StandIn

MOST_QUERIED_BYTES = 20_000_000  # all that a campaign may send
CACHED = type(functools.lru_cache(int))
# Under its own name it would become an opcode, which the reader cannot replace.
_NEW_OBJECT = functools.partial(vars(copyreg)["__newobj__"])


class Call:
    """Is loaded as the result of a call."""

    def __init__(self, function: Any, *arguments: Any) -> None:
        self._reduced = function, arguments

    def __reduce__(self) -> Any:
        return self._reduced


def cannot_be_imported(value: Any) -> bool:
    """Tell whether this is a function or class of a script, a notebook or another function."""
    return issubclass(type(value), (type, FunctionType, CACHED)) and (
        value.__module__ == "__main__" or "<" in getattr(value, "__qualname__", "<")
    )


def nested_code(code: CodeType) -> list[CodeType]:
    """Return this code, and that of its inner functions, classes and comprehensions."""
    inner = [it for it in code.co_consts if isinstance(it, CodeType)]
    return [code, *(part for it in inner for part in nested_code(it))]


class Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    """Also sends a function that has `functools.cache` and cannot be imported, with no cache.
    A class keeps its slots and its order, and the members of an enumeration their attributes.
    """

    def __init__(self, file: Any, follows_queries: bool = True) -> None:
        super().__init__(file)
        self.is_result = False
        self.cells: dict[int, tuple[CellType, CellType]] = {}  # by id: each, and its new one
        self.sentinels: dict[type, dict[int, str]] = {}  # by class and id: where a module has it
        self._follows_queries = follows_queries

    def reducer_override(self, value: Any) -> Any:
        kind = type(value)
        if kind is FunctionType or issubclass(kind, type):
            return self._reduce_code(value)
        if kind is CACHED and cannot_be_imported(value):
            cache = Call(functools.partial(functools.lru_cache, **value.cache_parameters()))
            own = {name: it for name, it in vars(value).items() if name != "cache_parameters"}
            return operator.call, (cache, value.__wrapped__), own
        if kind is functools.cached_property:  # before Python 3.12 it has a lock
            return functools.cached_property, (value.func,), {"attrname": value.attrname}
        if kind is WeakKeyDictionary:  # `singledispatch` has one
            return WeakKeyDictionary, (), None, None, iter([*value.items()])
        if self.is_result and kind is getattr(sys.modules.get("xarray"), "Variable", None):
            value.load()  # or it would point at an input, which is gone when the task has ended
        if cannot_be_imported(kind):
            return NotImplemented if kind in self.dispatch_table else _reduce_object(value)
        if _has_no_state(value) and (name := self._sentinel_name(value)):
            return (pkgutil.resolve_name, (name,)) if self.is_result else (_sentinel, (name, kind))
        return NotImplemented

    def _reduce_code(self, value: Any) -> Any:
        reduced = super().reducer_override(value)
        maker = reduced[0] if isinstance(reduced, tuple) else None
        if maker is _make_skeleton_enum:
            reduced[1][3].update(_members(value))
            for name in value.__members__:
                reduced[2][0].pop(name, None)
            reduced[2][1].update({it.name: _sendable_attributes(it) for it in value})
        elif maker is _make_skeleton_class:
            _restore_body(value, reduced[2][0])
            reduced[2][0]["__qualname__"] = value.__qualname__
            if _takes_slots(value):
                reduced[1][3]["__slots__"] = value.__slots__
            if type(value).__name__ == "_TypedDictMeta":  # which adds `dict`, and refuses it
                bases = tuple(it for it in reduced[1][2] if it is not dict)
                return maker, (*reduced[1][:2], bases, *reduced[1][3:]), *reduced[2:]
        elif maker is _make_function:
            queried = _queried(value.__code__) if self._follows_queries else set()
            for name in sorted(queried & value.__globals__.keys()):
                if _is_easy_to_send(named := value.__globals__[name]):
                    reduced[2][1]["__globals__"][name] = named
            return maker, (*reduced[1][:-1], self._shared_cells(value)), *reduced[2:]
        return reduced

    def _shared_cells(self, function: FunctionType) -> tuple[CellType, ...]:
        """cloudpickle would give each function its own copy of a `nonlocal`."""
        cells = function.__closure__ or ()
        return tuple(self.cells.setdefault(id(cell), (cell, CellType()))[1] for cell in cells)

    def _sentinel_name(self, value: object) -> str | None:
        """Return `module:name` if a module has this object, which only `is` tells from others."""
        if (kind := type(value)) not in self.sentinels:
            self.sentinels[kind] = dict(reversed([*objects_in_modules(kind)]))
        return self.sentinels[kind].get(id(value))


def _has_no_state(value: object) -> bool:
    kind: Any = type(value)
    is_plain = kind.__new__ is object.__new__ and _is_reduced_by_default(kind)
    return is_plain and object.__getstate__(value) is None


def _is_reduced_by_default(kind: type) -> bool:
    hooks = "__reduce_ex__", "__reduce__", "__getstate__"
    return all(getattr(kind, name) is getattr(object, name) for name in hooks)


def objects_in_modules(kind: type) -> Iterator[tuple[int, str]]:
    """Yield the id and name of each object of this class that a module or its classes have.

    Only a bare `object()` is sought outside its class's package. The module that made an object
    comes before those that import it.
    """
    package = "" if kind is object else kind.__module__.partition(".")[0]
    for title, module in [*sys.modules.items()]:
        is_callers = title in ("__main__", "__mp_main__", "builtins")
        if is_callers or not title.startswith(package) or not issubclass(type(module), ModuleType):
            continue
        for name, it in [*object.__getattribute__(module, "__dict__").items()]:
            if type(it) is kind:
                yield id(it), f"{title}:{name}"
            elif issubclass(type(it), type) and vars(it).get("__module__") == title:
                inner = vars(it).items()
                yield from ((id(x), f"{title}:{name}.{key}") for key, x in inner if type(x) is kind)


def _sentinel(name: str, kind: type) -> object:
    with contextlib.suppress(AttributeError):
        if type(found := pkgutil.resolve_name(name)) is kind:
            return found
    raise pickle.UnpicklingError(
        f"the function uses the object `{name}`, which that module lacks here. "
        "What the caller has set in a module is not sent: set it inside the function"
    )


def _reduce_object(value: Any) -> Any:
    """Copy an object that is only its attributes without its class's `__new__` or `__getattr__`.

    The first may give another object, or read a table that is to hold this one. The second is asked
    for `__setstate__` while the object is empty.
    """
    kind: Any = type(value)
    has_hooks = kind.__new__ is not object.__new__ or hasattr(kind, "__getattr__")
    if not (has_hooks and _is_reduced_by_default(kind)):
        return NotImplemented
    make, arguments, state, *items = kind.__reduce_ex__(value, pickle.HIGHEST_PROTOCOL)
    is_plain = all(cannot_be_imported(it) or it in (object, ABC, Generic) for it in kind.__mro__)
    if is_plain and make is _NEW_OBJECT.func and (state is None or hasattr(kind, "__getnewargs__")):
        make = _NEW_OBJECT  # back in the caller, it is the object that `__new__` gives there
    elif is_plain:
        make, arguments = object.__new__, (kind,)
    is_own = type(state) is dict and not any("__setstate__" in vars(it) for it in kind.__mro__)
    if is_own and hasattr(kind, "__getattr__"):
        attributes = Call(object.__getattribute__, value, "__dict__")
        # Loading the state sets it, so the setter is one that does nothing.
        return make, arguments, Call(dict.update, attributes, state), *items, operator.is_
    return make, arguments, state, *items


class _SmallFile(io.BytesIO):
    def write(self, data: Any) -> int:
        if self.tell() + memoryview(data).nbytes > MOST_QUERIED_BYTES:
            raise OverflowError
        return super().write(data)


def _is_easy_to_send(value: Any) -> bool:
    """A text may only seem to name it, so it must not get the map refused."""
    if type(value) is StandIn:
        return False
    with contextlib.suppress(Exception):
        Pickler(_SmallFile(), follows_queries=False).dump(value)
        return True
    return False


def _queried(code: CodeType) -> set[str]:
    """Give the globals that only a text names, as in pandas's `query("a > @CUT")`."""
    texts = code.co_consts if {"query", "eval"}.intersection(code.co_names) else ()
    names = {name for it in texts if isinstance(it, str) for name in re.findall(r"\B@(\w+)", it)}
    names -= {*code.co_varnames, *code.co_cellvars, *code.co_freevars}
    return names.union(*[_queried(it) for it in code.co_consts if isinstance(it, CodeType)])


def _restore_body(kind: type, body: dict[str, Any]) -> None:
    """cloudpickle sorts a class's attributes, and drops each that any of its bases has too.

    An object that it would inherit anyway stays out, since it would come as a copy.
    """
    for name, it in vars(kind).items():
        others = [vars(base)[name] for base in kind.__mro__[1:] if name in vars(base)]
        is_repeated = name not in ("__dict__", "__weakref__") and any(x is it for x in others)
        is_plain = type(kind) is type and type(it) in (str, int, float)
        if name in body or (is_repeated and (others[0] is not it or is_plain)):
            body[name] = body.pop(name, it)


def _takes_slots(kind: type) -> bool:
    """A NamedTuple refuses to be given them, as may any other metaclass."""
    is_plain = type(kind) in (type, ABCMeta) and not issubclass(kind, tuple)
    return is_plain and "__slots__" in vars(kind)


def _members(kind: Any) -> dict[str, Any]:
    """Give the body that makes these members, aliases too. One that is a number or a text may have
    been given another value by its class's `__new__`.
    """
    members, data = kind.__members__.items(), kind._member_type_
    if not (
        hasattr(data, "__getnewargs__")
        and any(data.__ne__(it, it._value_) is not False for _, it in members)
    ):
        return {name: it._value_ for name, it in members}

    def make(cls: type, value: Any, *arguments: Any) -> Any:
        (member := data.__new__(cls, *arguments))._value_ = value
        return member

    body = {name: (it._value_, *data.__getnewargs__(it)) for name, it in members}
    return body | {"__new__": make, "__init__": lambda *_: None}


def own_attributes(member: Enum) -> dict[str, Any]:
    """Return a member's attributes that are not the `enum` module's own."""
    return {x: it for x, it in vars(member).items() if x == "__doc__" or not x[0] == x[-1] == "_"}


def _sendable_attributes(member: Enum) -> dict[str, Any]:
    found = {}
    for name, value in own_attributes(member).items():
        if type(value) is not StandIn:
            with contextlib.suppress(TypeError, pickle.PicklingError):
                cloudpickle.dumps(value)
                found[name] = value
    return found
