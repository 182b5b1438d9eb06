"""Fails a task that gives a further input to an optional parameter, as in `f(path, verbose=False)`.

The function would not read that input, and the task would pass for done.
"""

import contextlib
import dis
import gc
import inspect
import os
import sys
import threading
from collections.abc import Iterator, Sequence
from types import CellType, CodeType, FrameType, FunctionType
from typing import Any, NoReturn

_STAR_CALL = dis.opmap["CALL_FUNCTION_EX"]


@contextlib.contextmanager
def refused(function: Any, inputs: Sequence[Any]) -> Iterator[None]:
    """End the process if the call in this context passes an input to such a parameter.

    A decorator's `*args` hides the parameters, and the decorator may add arguments of its own. So
    the first call of each function that the decorator holds is watched.
    """
    if len(inputs) < 2:
        yield
        return
    try:
        parameters = [*inspect.signature(function).parameters.values()]
    except ValueError:  # a function in C need not tell
        parameters = []
    for it in parameters[1 : len(inputs)]:
        if it.default is not it.empty and it.kind is not it.KEYWORD_ONLY:
            _refuse(f"`{it.name}`", len(inputs))
    watched, found = _optional_parameters_behind(function), []
    further = set(map(os.fspath, inputs[1:]))

    def on_call(frame: FrameType, *_: Any) -> None:
        caller = frame.f_back
        for name in watched.pop(frame.f_code, ()):
            is_path = isinstance(value := frame.f_locals[name], (str, os.PathLike))
            is_unpacked = caller and caller.f_code.co_code[caller.f_lasti] == _STAR_CALL
            if is_path and is_unpacked and os.fspath(value) in further:
                found.append(f"`{name}` of `{frame.f_code.co_name}`")
        if not watched:  # since tracing slows Python down
            sys.settrace(None)

    if not watched:
        yield
        return
    before = sys.gettrace()
    threading.settrace(on_call)
    sys.settrace(on_call)
    try:
        yield
    finally:
        sys.settrace(before)
        threading.settrace(before)
        if found:
            _refuse(found[0], len(inputs))


def _optional_parameters_behind(function: Any) -> dict[CodeType, tuple[str, ...]]:
    """Find the functions that a wrapper holds, and their optional parameters but for a first."""
    found, seen, pending = {}, set(), [function]
    while pending:
        if id(it := pending.pop()) in seen or isinstance(it, type) or not callable(it):
            continue
        seen.add(id(it))
        if not isinstance(it, FunctionType):  # such as a method, a partial or an instance
            pending += _contents(gc.get_referents(it))
        elif (code := it.__code__).co_flags & inspect.CO_VARARGS:
            pending += _contents([*(it.__closure__ or ()), it.__kwdefaults__])
        elif it is not function:
            first = max(code.co_argcount - len(it.__defaults__ or ()), 1)
            found[code] = code.co_varnames[first : code.co_argcount]
    return {code: names for code, names in found.items() if names}


def _contents(parts: list[Any]) -> list[Any]:
    """Add what the cells and dictionaries among these parts hold."""
    return parts + gc.get_referents(*(it for it in parts if isinstance(it, (CellType, dict))))


def _refuse(parameter: str, inputs: int) -> NoReturn:
    sys.exit(
        f"this task has {inputs} inputs, and the optional parameter {parameter} would get one, "
        "which might pass for done unread. Write `*paths` for all the inputs, or give each a "
        "parameter with no default"
    )
