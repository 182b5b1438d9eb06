"""Tells whether the globals of the caller's own modules have the same values in a task.

Only a short checksum of each value travels, so a module's secrets and large tables stay with the
caller. See journal/bugs/map-ignores-changed-module.md.
"""

from __future__ import annotations

import contextlib
import functools
import hashlib
import importlib
import os
import sys
from collections.abc import Iterable
from enum import Enum
from types import FunctionType, MappingProxyType, MemberDescriptorType, MethodType, ModuleType
from typing import Any, NamedTuple

DIGEST_BYTES = 4
MAX_DEPTH = 30
MOST_ARRAY_BYTES = 1 << 28  # a larger array may be a mapped file, and counts by its shape
MANTISSA_BITS = 36  # two processors may differ in the last bits of a computed number
_BY_REPR = {"builtins", "decimal", "fractions", "datetime", "re"}
_VALUES = {"NoneType", "bool", "int", "bytes", "bytearray", "range", "slice", "Pattern"}
_VALUES |= {"Decimal", "Fraction", "date", "time", "datetime", "timedelta"}
_RECORDS = {"SimpleNamespace", "Namespace", "Quantity"}


class Expected(NamedTuple):
    digests: dict[str, dict[str, bytes]]  # by module and global
    modules: list[str]  # all of the caller's own
    unchecked: list[str]  # names of globals, attributes and cells
    with_subclasses: bool  # some code asks a class for them


def check(expected: Expected, sent: str) -> None:
    """End the process unless these modules, once imported, have the values that the caller has."""
    modules = {}
    for name in expected.digests:
        with contextlib.suppress(Exception):  # the function fails by itself if it needs the module
            modules[name] = vars(importlib.import_module(name))
    fingerprints = Fingerprints(expected, [sent])
    differing = [
        f"{name}.{key}"
        for name, values in modules.items()
        for key, digest in expected.digests[name].items()
        if key not in values or fingerprints.of(values[key]) != digest
    ]
    if differing:
        sys.exit(
            f"a task imports your modules anew, and so has other values than you in "
            f"{', '.join(differing)}. Make such a change in the module's file or inside the "
            "function, and reload a module that you have edited. If the difference is harmless, "
            f"add to `map` ignore_changes={differing!r}"
        )


class Fingerprints:
    """Plain data counts by value, as do the objects and classes of own modules. A function counts
    by its name, its defaults and its closure. Any other object counts only by its class.
    """

    def __init__(self, expected: Expected, folders: Iterable[str]) -> None:
        self._own, self._unchecked = set(expected.modules), set(expected.unchecked)
        self._with_subclasses = expected.with_subclasses
        here = {form(it) for it in (*folders, ".") for form in (os.path.abspath, os.path.realpath)}
        self._folders = sorted(here - {os.sep}, key=len, reverse=True)
        self._known: dict[int, tuple[Any, bytes]] = {}

    def of(self, value: Any) -> bytes:
        self._known.clear()
        return self._digest(value, 0)[:DIGEST_BYTES]

    def _digest(self, value: Any, depth: int) -> bytes:
        if type(value) in (int, bool, type(None)):
            return b"%a" % value if depth else hashlib.sha256(b"%a" % value).digest()
        if id(value) not in self._known and depth < MAX_DEPTH:
            self._known[id(value)] = value, b""  # for a value that leads back to itself
            text, ordered, unordered = self._parts(value)
            digests = [self._digest(it, depth + 1) for it in ordered]
            digests += sorted(self._digest(it, depth + 1) for it in unordered)
            whole = b"\0".join([ascii((type(value).__name__, text)).encode(), *digests])
            self._known[id(value)] = value, hashlib.sha256(whole).digest()
        return self._known.get(id(value), (None, b""))[1]

    def _parts(self, value: Any) -> tuple[object, Iterable[Any], Iterable[Any]]:
        """Return a value's own text, its parts whose order counts, and its other parts."""
        kind, numpy = type(value), sys.modules.get("numpy")
        is_own = any(it.__module__ in self._own for it in kind.__mro__)
        more = self._attributes(value) if is_own or kind.__name__ in _RECORDS else []
        if issubclass(kind, Enum):
            return value.name, (), ()
        if issubclass(kind, (str, os.PathLike)):
            return self._portable(str(value)), (), more
        if numpy and issubclass(kind, (numpy.ndarray, numpy.generic)):
            return _array_text(numpy, numpy.asarray(value)), (), more
        if issubclass(kind, (float, complex)):
            return f"{value:.11g}", (), more
        if kind.__module__ in _BY_REPR and kind.__name__ in _VALUES:
            return repr(value), (), ()
        if issubclass(kind, (list, tuple)) or kind.__name__ == "deque":
            return "", value, more
        if issubclass(kind, (set, frozenset)):
            return "", (), [*value, *more]
        if issubclass(kind, (dict, MappingProxyType)):  # another mapping may read a whole file
            return "", (), [*value.items(), *more]
        if kind.__module__.startswith(("pandas", "polars")) and hasattr(kind, "to_numpy"):
            return "", [[*getattr(value, "columns", ())], value.to_numpy()], ()
        return self._code_parts(value, more)

    def _code_parts(self, value: Any, more: list[Any]) -> tuple[object, Any, Any]:
        kind = type(value)
        if kind is ModuleType:
            return value.__name__, (), ()
        if issubclass(kind, type) and value.__module__ in self._own:
            heirs = type.__subclasses__(value) if self._with_subclasses else []
            body = [] if issubclass(value, Enum) else self._attributes(value)
            return value.__qualname__, value.__bases__, [*body, *(it.__name__ for it in heirs)]
        if kind is FunctionType and value.__module__ in self._own:
            return value.__qualname__, self._bound_values(value), self._attributes(value)
        if kind is functools.partial:
            return "", (value.func, value.args, value.keywords), ()
        if kind in (MethodType, staticmethod, classmethod):
            return "", [value.__func__], ()
        if issubclass(kind, type) or kind.__name__ in (
            "function",
            "builtin_function_or_method",
            "ufunc",
        ):
            return (value.__name__, getattr(value, "__module__", "") == "__main__"), (), ()
        return "", [kind] if more else (), more

    def _attributes(self, value: Any) -> list[Any]:
        kind = type(value)
        found = dict(object.__getattribute__(value, "__dict__")) if kind.__dictoffset__ else {}
        for base in kind.__mro__:
            for name, it in vars(base).items() if base.__module__ in self._own else ():
                if type(it) is functools.cached_property:
                    found.pop(name, None)
                elif type(it) is MemberDescriptorType:
                    with contextlib.suppress(AttributeError):
                        found[name] = it.__get__(value)
        return [it for it in found.items() if it[0][:2] != "__" and it[0] not in self._unchecked]

    def _bound_values(self, function: FunctionType) -> list[Any]:
        """A default that is a list, a set or a dict may be a cache, and does not count."""
        defaults = *(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values()
        found = [it for it in defaults if type(it) not in (list, set, dict)]
        for name, cell in zip(function.__code__.co_freevars, function.__closure__ or ()):  # noqa: B905
            with contextlib.suppress(ValueError):  # it is empty
                found += [] if name in self._unchecked else [cell.cell_contents]
        return found

    def _portable(self, text: str) -> str:
        """A path beside a module, or in the working folder, rightly differs in a task."""
        for folder in self._folders if text.startswith(os.sep) else ():
            if (text + os.sep).startswith(folder + os.sep):
                return "." + text[len(folder) :]
        return text


def _array_text(numpy: Any, array: Any) -> object:
    if array.nbytes > MOST_ARRAY_BYTES:
        return array.shape
    if array.dtype.kind == "O":
        return array.shape, [it if type(it) in (str, int, float) else None for it in array.flat]
    if array.dtype.kind == "f":
        mantissas, exponents = numpy.frexp(array.astype(float))
        rounded = numpy.round(numpy.ldexp(mantissas, MANTISSA_BITS))
        array = numpy.stack([numpy.where(numpy.isnan(rounded), 0.5, rounded), exponents])
    return array.shape, hashlib.sha256(array.tobytes()).hexdigest()
