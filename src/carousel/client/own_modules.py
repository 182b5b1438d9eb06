"""Refuses a `map` if the caller has changed one of its own modules, which a task imports anew.

A new process loads the function as a task would. Each global and class attribute of the own modules
that it then has is compared with the caller's. An own module is any Python file outside the
standard library and `site-packages`. Installed libraries are full of caches, and are not compared.
"""

import contextlib
import copyreg
import dis
import functools
import gc
import hashlib
import importlib
import io
import os
import pickle
import subprocess
import sys
import sysconfig
import tempfile
from collections.abc import Collection
from pathlib import Path
from types import CodeType, FunctionType, MappingProxyType, ModuleType
from typing import Any

from carousel.client import mapped_task
from carousel.client.mapped_task.reducers import objects_in_modules
from carousel.errors import BadInput

MAX_NAMED = 8
_TRIAL = "CAROUSEL_TRIAL_IMPORT"  # a variable that is set in the new process
_QUESTION, _ANSWER = "question.pickle", "answer.pickle"
_SCALARS = (str, bytes, int, float, complex, bool, type(None))


def refuse_changes(packed: bytes, ignored: Collection[str]) -> None:
    """Raise BadInput if a task would find other values. `ignored` has names of modules or parts."""
    if os.environ.get(_TRIAL):
        raise BadInput('a task would call `map` again: put it under `if __name__ == "__main__":`')
    if not (own := {name for name in _own_modules() if not _is_among(name, ignored)}):
        return
    theirs, modules, lists_subclasses = _ask_new_process(packed, own, ignored)
    ours = _State(own, ignored, lists_subclasses)
    ours.add_modules(modules)
    differing = [name for name, it in ours.digests.items() if theirs.get(name, it) != it]
    # A reload leaves old code behind, and an import adds a submodule. Using either is an error.
    differing += sorted((ours.digests.keys() ^ theirs.keys()) - ours.imported_code)
    if differing:
        named = differing[:MAX_NAMED]
        advised = named if named == differing else _packages(differing)
        raise BadInput(
            "a task imports your modules anew, and would not get what you have in "
            f"{', '.join(named)}{'' if named == differing else ' and more'}. Make such a change in "
            "the module's file or inside the function, and reload a module that you have edited. "
            "If the function then sets the value, or the difference is harmless, as in a cache, "
            f"give `map` ignore_changes={[*ignored, *advised]!r}"
        )


def _own_modules() -> list[str]:
    installed = sysconfig.get_path("stdlib") + os.sep
    return [
        name
        for name, module in [*sys.modules.items()]
        if type(module) is ModuleType
        and name.partition(".")[0] not in ("__main__", "__mp_main__", "carousel")
        and (file := str(vars(module).get("__file__"))).endswith(".py")
        and not file.startswith(installed)
        and {"site-packages", "dist-packages"}.isdisjoint(file.split(os.sep))
    ]


def _packages(names: Collection[str]) -> list[str]:
    return sorted({name.partition(".")[0] for name in names})


def _is_among(name: str, ignored: Collection[str]) -> bool:
    return any(f"{name}.".startswith(f"{it}.") for it in ignored)


def _ask_new_process(packed: bytes, own: set[str], ignored: Collection[str]) -> Any:
    """Return what `answer` finds. Like a task, it works in an empty folder."""
    with (
        tempfile.TemporaryDirectory(prefix="carousel-") as folder,
        tempfile.TemporaryFile("w+", errors="replace") as log,
    ):
        Path(folder, _QUESTION).write_bytes(pickle.dumps((packed, own, [*ignored])))
        path = os.pathsep.join(str(Path.cwd() / it) for it in sys.path)
        ran = subprocess.run(
            [sys.executable, "-c", f"import {__name__} as it; it.answer()"],
            cwd=folder,
            env=os.environ | {"PYTHONPATH": path, _TRIAL: "1"},
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=log,
            check=False,
        )
        if Path(folder, _ANSWER).exists():
            return pickle.loads(Path(folder, _ANSWER).read_bytes())
        log.seek(0)
        raise BadInput(
            "a new process here cannot load the function, so `map` cannot tell whether a task "
            "would find your modules as you have them. To go on without knowing, give `map` "
            f"ignore_changes={[*ignored, *_packages(own)]!r}. "
            f"The process exited with {ran.returncode}:\n{log.read()[-2000:]}"
        )


def answer() -> None:
    """In the new process: load the function, import what its code imports, and describe both."""
    folder = Path.cwd()
    packed, own, ignored = pickle.loads((folder / _QUESTION).read_bytes())
    sys.modules["__main__"] = ModuleType("__main__")
    reader = mapped_task.Reader(io.BytesIO(pickle.loads(packed)[1]))
    with contextlib.suppress(pickle.UnpicklingError):  # the task will say why
        reader.load()
    loaded: dict[int, Any] = reader.memo.copy()
    codes = [it for it in loaded.values() if type(it) is CodeType]
    while True:
        state = _State(own, ignored, lists_subclasses=False)
        state.add_modules(modules := own & sys.modules.keys())
        _import_own(codes := [*{*codes, *state.codes}], own)
        if modules == own & sys.modules.keys():
            break
    if lists_subclasses := any("__subclasses__" in it.co_names for it in codes):
        (state := _State(own, ignored, lists_subclasses)).add_modules(modules)
    (folder / _ANSWER).write_bytes(pickle.dumps((state.digests, modules, lists_subclasses)))
    os._exit(0)  # a module may have started a thread


def _import_own(codes: list[CodeType], own: set[str]) -> None:
    """Import the own modules that an `import` inside a function names."""
    lacking = {name.rpartition(".")[2] for name in own - sys.modules.keys()}
    words = {
        word
        for code in codes
        if any(name.rpartition(".")[2] in lacking for name in code.co_names)
        for it in dis.get_instructions(code)
        if it.opname in ("IMPORT_NAME", "IMPORT_FROM")
        for word in it.argval.split(".")
    }
    for name in sorted(own):
        package, _, last = name.rpartition(".")
        if last in words and (package in sys.modules or words >= {*name.split(".")}):
            importlib.import_module(name)


class _State:
    """Digests of the values in own modules, which are equal in two processes if the values are.

    Pickles would not be: they depend on the order of sets, and on which equal objects are shared.
    """

    def __init__(self, own: set[str], ignored: Collection[str], lists_subclasses: bool) -> None:
        self.digests: dict[str, bytes] = {}  # by dotted name
        self.imported_code: set[str] = set()  # those names that hold code, but not the caller's
        self.codes: list[CodeType] = []
        self._own, self._ignored, self._lists_subclasses = own, ignored, lists_subclasses
        self._seen: dict[int, tuple[Any, bytes]] = {}
        self._library_objects: Any = functools.cache(_library_objects)

    def add_modules(self, names: Collection[str]) -> None:
        if self._lists_subclasses:
            gc.collect()  # a class that a later cell has replaced is no difference
        for name in sorted(names):
            self._add_namespace(name, sys.modules[name])

    def _add_namespace(self, title: str, holder: Any) -> None:
        values = dict(vars(holder))
        if isinstance(holder, type) and self._lists_subclasses:
            values["__subclasses__()"] = type.__subclasses__(holder)
        for key, value in values.items():
            name, kind = f"{title}.{key}", type(value)
            is_pythons = key[:1] == key[-1:] == "_" and kind is not FunctionType
            if is_pythons or _is_among(name, self._ignored):
                continue
            self._seen.clear()
            self.digests[name] = self._digest(value)
            if issubclass(kind, ModuleType) or _is_importable_code(value):
                self.imported_code.add(name)
            if issubclass(kind, type) and f"{value.__module__}.{value.__qualname__}" == name:
                self._add_namespace(name, value)

    def _digest(self, value: Any) -> bytes:
        if type(value) in _SCALARS:
            return pickle.dumps(value) if type(value) is not bytes else _hash([b"bytes", value])
        if id(value) not in self._seen:
            self._seen[id(value)] = value, b"itself"
            try:
                parts = [self._digest(it) for it in self._parts(value)]
            except Exception:  # only the class of a lock or an open file can be compared
                parts = []
            order = sorted if isinstance(value, set | frozenset) else list
            kind = f"{type(value).__module__}.{type(value).__qualname__}"
            self._seen[id(value)] = value, _hash([kind.encode(), *order(parts)])
        return self._seen[id(value)][1]

    def _parts(self, value: Any) -> Any:
        """Return all that tells this value from others of its class."""
        kind = type(value)
        if kind in (list, tuple) or issubclass(kind, set | frozenset):
            return value
        if kind in (dict, MappingProxyType):
            return [it for pair in value.items() for it in pair]
        if issubclass(kind, type):
            return value.__module__, value.__qualname__
        if issubclass(kind, ModuleType):
            return [value.__name__]
        if kind is FunctionType:
            return self._function_parts(value)
        if kind is CodeType:
            self.codes.append(value)
            return value.co_code, value.co_consts, value.co_names, value.co_varnames
        if kind in (property, functools.cached_property, staticmethod, classmethod):
            return [getattr(value, it, None) for it in ("fget", "fset", "func", "__func__")]
        if callable(value) and "__wrapped__" in getattr(value, "__dict__", ()):
            return [value.__wrapped__]  # the rest of a cache or a compiler changes with use
        is_installed = kind.__module__ not in (*self._own, "builtins", "__main__")
        if is_installed and (name := self._library_objects(kind).get(id(value))):
            return [name]
        reduce = copyreg.dispatch_table.get(kind)
        reduced = reduce(value) if reduce else value.__reduce_ex__(4)
        if isinstance(reduced, str):
            return [reduced]
        return *reduced[:3], *(list(it or ()) for it in reduced[3:5])

    def _function_parts(self, function: FunctionType) -> list[Any]:
        home, attributes = function.__globals__.get("__name__"), vars(function)
        cells = [it.cell_contents for it in function.__closure__ or ()]
        if home in self._own or home == "__main__":
            defaults = function.__defaults__, function.__kwdefaults__
            return [function.__code__, defaults, cells, attributes]
        if "__wrapped__" in attributes:  # a library's decorator, whose cells may be a cache
            data = {x: it for x, it in attributes.items() if not callable(it)}
            return [home, function.__code__.co_name, attributes["__wrapped__"], data]
        return [home, function.__qualname__, cells]


def _is_importable_code(value: Any) -> bool:
    return issubclass(type(value), FunctionType | type) and value.__module__ != "__main__"


def _library_objects(kind: type) -> dict[int, str]:
    """Return by id the name of each object of this class that its own library has."""
    named = [(key, name.partition(":")[2]) for key, name in objects_in_modules(kind)]
    return dict(sorted(named, reverse=True))


def _hash(parts: list[bytes]) -> bytes:
    return hashlib.sha256(b"".join(parts)).digest()
