"""The module that `Client.map` sends to the workers, beside the pickled function and cloudpickle.

It runs under the task's own Python, and so imports nothing of Tape Carousel.
"""

import contextlib
import dataclasses
import functools
import io
import pickle
import re
import sys
from abc import ABCMeta
from enum import Enum
from multiprocessing.reduction import ForkingPickler
from pathlib import Path
from types import CellType, CodeType, FunctionType
from typing import Any

import cloudpickle
from cloudpickle.cloudpickle import _DYNAMIC_CLASS_TRACKER_BY_ID as KNOWN_CLASSES
from cloudpickle.cloudpickle import _make_function, _make_skeleton_class, _make_skeleton_enum

FUNCTION, RESULT = "function.pickle", "result.pickle"
PYTHON = f"{sys.version_info.major}.{sys.version_info.minor}"
MOST_QUERIED_BYTES = 20_000_000  # all that a campaign may send
_CACHED = type(functools.lru_cache(int))
_MARKERS = {
    id(it): name for name, it in vars(dataclasses).items() if name in ("MISSING", "KW_ONLY")
}
_PARTS: dict[int, Any] = {}  # the sent functions and classes, by their places in the pickle


def _cannot_be_imported(value: Any) -> bool:
    """Tell whether this is a function or class of a script, a notebook or another function."""
    return issubclass(type(value), (type, FunctionType, _CACHED)) and (
        value.__module__ == "__main__" or "<" in getattr(value, "__qualname__", "<")
    )


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    """Also sends a function that has `functools.cache` and cannot be imported, with no cache.
    A class keeps its slots and its order, and the members of an enumeration their attributes.
    """

    def __init__(self, file: io.BufferedIOBase, follows_queries: bool = True) -> None:
        super().__init__(file)
        self._follows_queries = follows_queries
        self._cells: dict[int, tuple[CellType, CellType]] = {}  # by id: each, and its new one

    def reducer_override(self, value: Any) -> Any:
        if id(value) in _MARKERS:  # which are compared by identity
            return getattr, (dataclasses, _MARKERS[id(value)])
        if type(value) is _CACHED and _cannot_be_imported(value):
            parts = value.__wrapped__, value.cache_parameters()
            own = {name: it for name, it in vars(value).items() if name != "cache_parameters"}
            return (lambda function, keys: functools.lru_cache(**keys)(function)), parts, own
        if type(value) is functools.cached_property:  # before Python 3.12 it has a lock
            return functools.cached_property, (value.func,), {"attrname": value.attrname}
        reduced = super().reducer_override(value)
        maker = reduced[0] if isinstance(reduced, tuple) else None
        if maker is _make_skeleton_enum:
            reduced[1][3].update(_members(value))
            for name in value.__members__:
                reduced[2][0].pop(name, None)
            reduced[2][1].update({it.name: _attributes(it) for it in value})
        elif maker is _make_skeleton_class:
            _restore_body(value, reduced[2][0])
            if _takes_slots(value):
                reduced[1][3]["__slots__"] = value.__slots__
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
        return tuple(self._cells.setdefault(id(cell), (cell, CellType()))[1] for cell in cells)


class _SmallFile(io.BytesIO):
    def write(self, data: Any) -> int:
        if self.tell() + memoryview(data).nbytes > MOST_QUERIED_BYTES:
            raise OverflowError
        return super().write(data)


def _is_easy_to_send(value: Any) -> bool:
    """A text may only seem to name it, so it must not get the map refused."""
    with contextlib.suppress(Exception):
        _Pickler(_SmallFile(), follows_queries=False).dump(value)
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


def _attributes(member: Enum) -> dict[str, Any]:
    """Give those that can be sent, and are not the `enum` module's own."""
    found = {}
    for name, value in vars(member).items():
        if name == "__doc__" or not name[0] == name[-1] == "_":
            with contextlib.suppress(TypeError, pickle.PicklingError):
                cloudpickle.dumps(value)
                found[name] = value
    return found


class Reader(pickle.Unpickler):
    """Makes each class once, and leaves alone those that this process already has.

    cloudpickle would give them the task's copies of their methods, with the task's globals. It also
    makes spare classes, which a hook such as `__init_subclass__` would see.
    """

    def __init__(self, file: io.BufferedIOBase) -> None:
        super().__init__(file)
        self._new: dict[str, type] = {}

    def load(self) -> Any:
        try:
            return super().load()
        except BaseException:
            for key in self._new:  # they may be half made
                del KNOWN_CLASSES[key]
            raise

    def find_class(self, module: str, name: str) -> Any:
        found, new = super().find_class(module, name), self._new

        def make(*parts: Any) -> Any:
            if (kind := KNOWN_CLASSES.get(parts[-2])) is None:
                kind = new[parts[-2]] = found(*parts)
            return kind

        def fill(kind: Any, state: Any) -> None:
            if kind in new.values():
                found(kind, state)
                for member, attributes in state[1].items():
                    vars(kind[member]).update(attributes)

        ours = {"_make_skeleton_class": make, "_make_skeleton_enum": make, "_class_setstate": fill}
        return ours.get(name, found) if module.startswith("cloudpickle.") else found


def pack(function: Any) -> bytes:
    _Pickler(packed := io.BytesIO()).dump(function)
    return pickle.dumps((PYTHON, packed.getvalue()), protocol=4)


def unpack(sent: Path) -> Any:
    """Load the function anew, so that no task sees what an earlier one did to its globals."""
    python, function = pickle.loads((sent / FUNCTION).read_bytes())
    if python != PYTHON:  # its byte code could crash this one, or mean something else
        sys.exit(
            f"the function comes from Python {python}, and {sys.executable} is {PYTHON}: "
            "give `map` a `container`, or an `env` whose PATH leads to the same version"
        )
    KNOWN_CLASSES.clear()  # or it would get the last task's classes again
    loaded = (reader := Reader(io.BytesIO(function))).load()
    _PARTS.clear()
    classes = set(map(id, KNOWN_CLASSES.values()))
    for number, part in reader.memo.copy().items():
        if id(part) in classes or _cannot_be_imported(part):
            _PARTS[number] = part
    return loaded


def _load(sent: Path) -> Any:
    """Unpack the function, and let `multiprocessing` pass its parts to children by their numbers.
    By value, each would get globals of its own, and not those that a pool's initializer has set.
    """
    function = unpack(sent)
    calls = {id(part): (_part, (sent, number)) for number, part in _PARTS.items()}
    pickler: Any = ForkingPickler
    pickler.reducer_override = lambda _, value: calls.get(id(value), NotImplemented)
    return function


def _part(sent: Path, number: int) -> Any:
    """Give a child process one of the sent functions or classes. A fork has them already."""
    if not _PARTS:
        _load(sent)
    return _PARTS[number]


def run(task: Any) -> None:
    result = _load(task.sent)(*task.inputs, **task.columns)
    with open(task.output / RESULT, "wb") as file:
        _Pickler(file).dump(result)
