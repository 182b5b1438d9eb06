"""Chooses the globals of the caller's sent modules that a mapped task must find unchanged.

Those are all that the function's code names, directly or through the functions that it leads to.
No module is imported again, since that may have side effects.
See journal/bugs/map-misses-changes.md.
"""

import contextlib
import dis
import os
import sys
from collections.abc import Collection, Iterator
from itertools import pairwise
from pathlib import Path
from types import FunctionType, ModuleType
from typing import Any

from carousel.client.mapped_task.fingerprints import ABSENT, Expected, Fingerprints
from carousel.client.mapped_task.reducers import cannot_be_imported, nested_code
from carousel.common.files import absolute
from carousel.errors import BadInput

Global = tuple[str, str]  # the name of a module, and a name in it


def expected(sent: Collection[str | Path], ignored: Collection[str], code: list[Any]) -> Expected:
    """`code` has the functions and classes of the pickle. `ignored` names modules or globals.
    Raises BadInput if the task may read a global that cannot be compared.
    """
    paths = [absolute(it) for it in sent]
    modules, folders = dict(_sent_modules(paths)), [*map(os.path.dirname, paths)]
    found = Expected({}, [*modules], with_subclasses=False)
    digests, names = _reach(Fingerprints(found, folders), modules, ignored, code)
    if "__subclasses__" in names:
        found = found._replace(with_subclasses=True)
        digests, _ = _reach(Fingerprints(found, folders), modules, ignored, code)
    if unknown := [".".join(key) for key, digest in digests.items() if not digest]:
        raise BadInput(
            f"a task imports your modules anew, and `map` cannot tell whether it would have your "
            f"{', '.join(unknown)}, which cannot be pickled. If you have changed nothing there "
            f"since the import, add to `map` ignore_changes={unknown!r}"
        )
    for (module, name), digest in digests.items():
        found.digests.setdefault(module, {})[name] = digest or b""
    return found


def _sent_modules(sent: list[str]) -> Iterator[tuple[str, dict[str, Any]]]:
    """Yield the name and the globals of each imported module whose file is sent."""
    paths = tuple(os.path.realpath(it) + os.sep for it in sent)
    for module in [*sys.modules.values()] if paths else ():
        if issubclass(type(module), ModuleType) and module is not sys.modules["__main__"]:
            values = dict(object.__getattribute__(module, "__dict__"))
            file = str(values.get("__file__"))
            if file.endswith(".py") and (os.path.realpath(file) + os.sep).startswith(paths):
                yield values["__name__"], values


def _reach(
    fingerprints: Fingerprints,
    modules: dict[str, dict[str, Any]],
    ignored: Collection[str],
    code: list[Any],
) -> tuple[dict[Global, bytes | None], set[str]]:
    """Return the checksums of the globals that the code may read, and all names that it has."""
    digests: dict[Global, bytes | None] = {}
    names, wholly_read, followed = set[str](), set[str](), set[FunctionType]()
    for it in code if modules else ():
        fingerprints.functions.update([it] if type(it) is FunctionType else [])
        if getattr(it, "__module__", None) in modules:
            names.add(it.__qualname__.partition(".")[0])
    due = {(module, name) for module, values in modules.items() for name in _globals_of(values)}
    while True:
        for function in fingerprints.functions - followed:
            followed.add(function)
            if function.__globals__.get("__name__") in modules or cannot_be_imported(function):
                names.update(_names_in(function))
                wholly_read.update(_searched_by(function))
        names |= fingerprints.texts
        if not (reached := {it for it in due if it[1] in names or it[0] in wholly_read}):
            return digests, names
        due -= reached
        for module, name in sorted(reached):
            value, whole = modules[module].get(name), f"{module}.{name}"
            is_submodule = type(value) is ModuleType and value.__name__ == whole
            if name.startswith("__") or is_submodule:
                continue
            digest = fingerprints.of(value)  # even an ignored value leads to further code
            if not any(f"{whole}.".startswith(f"{it}.") for it in ignored):
                digests[module, name] = digest if name in modules[module] else ABSENT


def _globals_of(values: dict[str, Any]) -> set[str]:
    """Return a module's globals, with those that its file sets and that have since been deleted."""
    names = set(values)
    with contextlib.suppress(OSError, SyntaxError):  # the file may have been edited since
        code = compile(Path(values["__file__"]).read_bytes(), values["__file__"], "exec")
        names.update(it.argval for it in dis.get_instructions(code) if it.opname == "STORE_NAME")
    return names


def _names_in(function: FunctionType) -> Iterator[str]:
    """A text counts too, since `getattr` may be given it."""
    for code in nested_code(function.__code__):
        yield from code.co_names
        for constant in code.co_consts:
            parts = constant if type(constant) in (tuple, frozenset) else [constant]
            yield from (it for it in parts if type(it) is str)


def _searched_by(function: FunctionType) -> Iterator[str]:
    """Yield the modules in which the function may look up a name that it computes."""
    for code in nested_code(function.__code__):
        for one, other in pairwise(dis.get_instructions(code)):
            first, second = str(one.argval), str(other.argval)
            if one.opname == "LOAD_GLOBAL" and first in ("globals", "eval", "exec"):
                yield function.__globals__.get("__name__", "")
            if second == "__dict__" or first in ("getattr", "hasattr", "vars"):
                value = function.__globals__.get(name := first if second == "__dict__" else second)
                yield value.__name__ if type(value) is ModuleType else name
