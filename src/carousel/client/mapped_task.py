"""The module that `Client.map` sends to the workers, beside the pickled function and cloudpickle.

It runs under the task's own Python, and so imports nothing of Tape Carousel.
"""

import functools
import io
import pickle
import sys
from pathlib import Path
from typing import Any

import cloudpickle
from cloudpickle.cloudpickle import _DYNAMIC_CLASS_TRACKER_BY_ID as KNOWN_CLASSES

FUNCTION, RESULT = "function.pickle", "result.pickle"
PYTHON = f"{sys.version_info.major}.{sys.version_info.minor}"
_CACHED = type(functools.lru_cache(int))


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    """Also sends a function that has `functools.cache` and cannot be imported, with no cache."""

    def reducer_override(self, value: Any) -> Any:
        if type(value) is _CACHED and (
            value.__module__ == "__main__" or "<" in getattr(value, "__qualname__", "<")
        ):
            parts = value.__wrapped__, value.cache_parameters()
            own = {name: it for name, it in vars(value).items() if name != "cache_parameters"}
            return (lambda function, keys: functools.lru_cache(**keys)(function)), parts, own
        return super().reducer_override(value)


class ResultReader(pickle.Unpickler):
    """Reads a result, and leaves alone the classes that this process already has.

    cloudpickle would give them the task's copies of their methods, with the task's globals.
    """

    def __init__(self, file: io.BufferedReader) -> None:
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

        def fill(kind: type, state: object) -> None:
            if kind in new.values():
                found(kind, state)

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
    return pickle.loads(function)


def run(task: Any) -> None:
    result = unpack(task.sent)(*task.inputs, **task.columns)
    with open(task.output / RESULT, "wb") as file:
        _Pickler(file).dump(result)
