"""The package that `Client.map` sends to the workers, beside the pickled function and cloudpickle.

It runs under the task's own Python, and so imports nothing else of Tape Carousel. Python 3.9 must
be able to import it, to say that the versions differ.
"""

import contextlib
import functools
import io
import os
import pickle
import sys
import tempfile
from collections.abc import Callable
from importlib.machinery import ModuleSpec
from multiprocessing.reduction import ForkingPickler
from pathlib import Path
from types import ModuleType
from typing import Any

from . import fingerprints, library_settings, optional_inputs
from .reader import KNOWN_CLASSES, Reader
from .reducers import cannot_be_imported
from .stand_ins import USES
from .writer import write

__all__ = ["FUNCTION", "RESULT", "Reader", "combine", "pack", "run"]

FUNCTION, RESULT = "function.pickle", "result.pickle"
PYTHON = f"{sys.version_info.major}.{sys.version_info.minor}"
_PARTS: dict[int, Any] = {}  # the sent functions and classes, by their places in the pickle
_CHECKED: set[Path] = set()  # the folders whose modules this process has compared
_SETTINGS = contextlib.ExitStack()  # those of the caller's libraries, for one call


def pack(function: Any, expect: Callable[[list[Any]], Any] = lambda _: ({}, [], False)) -> bytes:
    """`expect` gets the pickle's functions and classes, and returns a `fingerprints.Expected`."""
    code = write(function, packed := io.BytesIO(), is_result=False)
    settings = library_settings.changed()
    return pickle.dumps((PYTHON, packed.getvalue(), tuple(expect(code)), settings), protocol=4)


def run(task: Any) -> None:
    """Call the function on the task's inputs, and write its result."""
    _write_result(task, _call)


def combine(task: Any) -> None:
    """Fold the results that are the task's inputs with the function, and write the result."""
    _write_result(task, _fold)


def _fold(task: Any) -> Any:
    def result_in(path: Path) -> Any:
        with open(path, "rb") as file:
            return Reader(file).load()

    function = _load(task.sent, task.output / "stand-ins.txt")
    return functools.reduce(function, map(result_in, task.inputs))


def _write_result(task: Any, make: Callable[[Any], Any]) -> None:
    """Using a stand-in fails the task, even if the error is caught."""
    host = sys.modules["__main__"]
    try:
        if task.sent not in _CHECKED:  # only once, since a call may change the modules
            _check_modules(task, make)
            _CHECKED.add(task.sent)
        result = make(task)
        with open(task.output / RESULT, "wb") as file:
            write(result, file, is_result=True)
        USES.raise_first()
    finally:
        sys.modules["__main__"], USES.path = host, None
        _SETTINGS.close()


def _call(task: Any) -> Any:
    function = _load(task.sent, task.output / "stand-ins.txt")
    with optional_inputs.refused(function, task.inputs):
        return function(*task.inputs, **task.columns)


def _check_modules(task: Any, make: Callable[[Any], Any]) -> None:
    """End the process unless the sent modules have the values that the caller has.

    The caller may have tried the function, and so filled a cache. If a value differs, the task
    therefore tries it too, and compares again. That call's result is never used.
    """
    expected = fingerprints.Expected(*_unpack(task.sent)[1])
    if differing := fingerprints.differing(expected, str(task.sent)):
        print(f"carousel: calling the function twice, to set {', '.join(differing)}", flush=True)
        try:
            _call_aside(task, make)
        finally:
            if differing := fingerprints.differing(expected, str(task.sent)):
                sys.exit(
                    "a task imports your modules anew, and so has other values than you in "
                    f"{', '.join(differing)}. Make such a change in the module's file or inside "
                    "the function. After an edit of the file, call "
                    f"importlib.reload({differing[0].rpartition('.')[0]}). If the difference is "
                    f"harmless, as a cache's is, add to `map` ignore_changes={differing!r}"
                )


def _call_aside(task: Any, make: Callable[[Any], Any]) -> None:
    """Call the function with a working folder, an output and counters that are thrown away."""
    kept = {name: os.environ.get(name, "") for name in ("CAROUSEL_OUTPUT", "CAROUSEL_COUNTERS")}
    with tempfile.TemporaryDirectory() as aside, contextlib.chdir(aside), _SETTINGS:
        os.environ.update(CAROUSEL_OUTPUT=aside, CAROUSEL_COUNTERS=os.devnull)
        try:
            make(task)
        finally:
            os.environ.update(kept)


def _note_exit(output: Path, reason: str) -> None:
    """Write after the result's pickle why the process cannot be kept for another task."""
    with open(output / RESULT, "ab") as file:
        file.write(reason.encode(errors="replace"))


vars(run)["note_exit"] = vars(combine)["note_exit"] = _note_exit  # for worker/function_host.py


def _unpack(sent: Path) -> list[Any]:
    """Return the function's pickle, what is expected of the modules, and the settings."""
    python, *parts = pickle.loads((sent / FUNCTION).read_bytes())
    if python != PYTHON:  # its byte code could crash this one, or mean something else
        sys.exit(
            f"the function comes from Python {python}, and {sys.executable} is {PYTHON}: "
            "give `map` a `container`, or an `env` whose PATH leads to the same version"
        )
    return [*parts]


def _load(sent: Path, uses: Path) -> Any:
    """Load the function anew, so that no task sees what an earlier one did to its globals.

    The caller's `__main__` becomes this process's, where `pickle` and `inspect` look for it.
    """
    packed, _, settings = _unpack(sent)
    USES.path = uses
    KNOWN_CLASSES.clear()  # or it would get the last task's classes again
    main = sys.modules["__main__"] = ModuleType("__main__")
    main.__spec__ = ModuleSpec("__main__", None)  # or a spawned child would run the caller's script
    function = (reader := Reader(io.BytesIO(packed))).load()
    _share_with_children(reader.memo.copy(), sent, uses)
    library_settings.apply(settings, _SETTINGS)
    return function


def _share_with_children(loaded: dict[int, Any], sent: Path, uses: Path) -> None:
    """Let `multiprocessing` pass the sent functions and classes to children by their numbers.

    By value, each would get globals of its own, and not those that a pool's initializer has set.
    """
    classes = set(map(id, KNOWN_CLASSES.values()))
    _PARTS.clear()
    _PARTS.update(
        {n: it for n, it in loaded.items() if id(it) in classes or cannot_be_imported(it)}
    )
    calls = {id(part): (_part, (sent, uses, number)) for number, part in _PARTS.items()}
    pickler: Any = ForkingPickler
    pickler.reducer_override = lambda _, value: calls.get(id(value), NotImplemented)


def _part(sent: Path, uses: Path, number: int) -> Any:
    """Give a child process one of the sent functions or classes. A fork has them already."""
    if not _PARTS:
        _load(sent, uses)
    return _PARTS[number]
