"""Tells whether the globals of the caller's own modules have the same values in a task.

Two values are the same if their pickles are. A value that cannot be pickled is not known to be the
same as any. Only a short checksum of each travels, so a module's secrets and large tables stay with
the caller. See journal/bugs/map-misses-changes.md.
"""

from __future__ import annotations

import contextlib
import hashlib
import importlib
import os
import pickle
import sys
import threading
from collections.abc import Iterable
from enum import Enum
from types import CodeType, FunctionType, ModuleType, SimpleNamespace
from typing import Any, NamedTuple

import cloudpickle

from .reducers import CACHED, cannot_be_imported, own_attributes

DIGEST_BYTES = 4
ABSENT = b"-"  # the digest of a global that has been deleted
MOST_MAPPED_BYTES = 1 << 28  # to pickle a mapped file is to copy it into memory
_LOCKS = type(threading.Lock()), type(threading.RLock())


class Expected(NamedTuple):
    digests: dict[str, dict[str, bytes]]  # by module and global
    modules: list[str]  # all of the caller's own
    with_subclasses: bool  # some code asks a class for them


def differing(expected: Expected, sent: str) -> list[str]:
    """Import these modules, and return their globals that lack the caller's values."""
    modules = {}
    for name in expected.digests:
        with contextlib.suppress(Exception):  # the function fails by itself if it needs the module
            modules[name] = vars(importlib.import_module(name))
    fingerprints = Fingerprints(expected, [sent])
    return [
        f"{name}.{key}"
        for name, values in modules.items()
        for key, digest in expected.digests[name].items()
        if (fingerprints.of(values[key]) if key in values else ABSENT) != digest
    ]


class Fingerprints:
    """Makes checksums of values, and notes the functions and texts that it meets in them."""

    def __init__(self, expected: Expected, folders: Iterable[str]) -> None:
        self.functions: set[FunctionType] = set()
        self.texts: set[str] = set()
        self._own, self._with_subclasses = set(expected.modules), expected.with_subclasses
        here = {form(it) for it in (*folders, ".") for form in (os.path.abspath, os.path.realpath)}
        self._folders = sorted(here - {os.sep}, key=len, reverse=True)

        class Pickler(pickle.Pickler):
            dispatch_table = cloudpickle.Pickler.dispatch_table
            persistent_id, reducer_override = self._normal_form, self._reduce

        self._pickler = Pickler

    def of(self, value: Any) -> bytes | None:
        """Return the value's checksum, or None if it cannot be pickled."""
        with contextlib.suppress(Exception):
            return self._digest(value)[:DIGEST_BYTES]
        return None

    def _digest(self, value: Any) -> bytes:
        digest = hashlib.sha256()
        self._pickler(SimpleNamespace(write=digest.update), protocol=5).dump(value)
        return digest.digest()

    def _normal_form(self, value: Any) -> Any:
        """Return a new object for a value whose identity, order or folder may rightly differ."""
        kind = type(value)
        if kind is str:
            self.texts.update([value] if value.isidentifier() else [])
            return b"%a" % self._portable(value)
        if kind in (bytes, complex):
            return b"%a" % (hashlib.sha256(value).digest() if kind is bytes else value)
        if kind in (set, frozenset):
            return [kind.__name__, b"".join(sorted(map(self._digest, value)))]
        if kind is tuple:
            return [kind.__name__, *value]
        if kind.__module__.startswith("pathlib") and issubclass(kind, os.PathLike):
            return [kind, str(value)]
        return None

    def _reduce(self, value: Any) -> Any:
        """Replace a value by its parts, where its pickle would have only a name. Nothing is ever
        loaded, so the parts can pass for the state of an empty `object`.
        """
        parts = self._parts(value)
        return NotImplemented if parts is None else (object, (), parts)

    def _parts(self, value: Any) -> list[Any] | None:
        kind: Any = type(value)
        if kind is ModuleType or kind in _LOCKS:
            return [kind.__name__, getattr(value, "__name__", "")]
        if kind is CodeType:
            return [value.co_code, value.co_consts, value.co_names, value.co_varnames]
        if kind is CACHED:
            return [value.__wrapped__]
        if kind is FunctionType or issubclass(kind, type):
            if value.__module__ in self._own or cannot_be_imported(value):
                return self._of_function(value) if kind is FunctionType else self._of_class(value)
            return None if value is object else [value.__module__, value.__qualname__]
        if issubclass(kind, Enum):
            return [kind, value._name_, value._value_, own_attributes(value)]
        if kind.__name__ == "memmap" and value.nbytes > MOST_MAPPED_BYTES:
            raise OverflowError
        if kind.__module__ in self._own:  # its own hooks may leave out some of its state
            is_plain = kind.__new__ is object.__new__
            return [kind, object.__getstate__(value), is_plain or value.__reduce_ex__(5)]
        # A library's own object, such as `os.environ` or `scipy.stats.norm`, goes by its name.
        library = getattr(sys.modules.get(kind.__module__), "__dict__", {})
        names = library.items() if callable(value) or value is os.environ else ()
        return [(kind, name) for name, it in names if it is value][:1] or None

    def _of_function(self, function: FunctionType) -> list[Any]:
        self.functions.add(function)
        cells, attributes = function.__closure__, vars(function)
        if function.__code__.co_qualname.startswith("singledispatch."):  # the rest is its cache
            return [attributes["registry"]]
        return [
            function.__code__,
            function.__defaults__,
            function.__kwdefaults__,
            cells,
            attributes,
        ]

    def _of_class(self, kind: type) -> list[Any]:
        """Leave out Python's own notes on the class, such as `__slotnames__`."""
        body = {
            name: it
            for name, it in vars(kind).items()
            if not (name[0] == name[-1] == "_" or name == "_abc_impl") or type(it) is FunctionType
        }
        subclasses: list[type] = type.__subclasses__(kind) if self._with_subclasses else []
        return [kind.__qualname__, kind.__bases__, body, sorted(it.__name__ for it in subclasses)]

    def _portable(self, text: str) -> str:
        """A path beside a module, or in the working folder, rightly differs in a task."""
        for folder in self._folders if text.startswith(os.sep) else ():
            if (text + os.sep).startswith(folder + os.sep):
                return "." + text[len(folder) :]
        return text
