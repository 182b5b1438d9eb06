"""Chooses the globals of the caller's sent modules that a mapped task must find unchanged.

Those are the globals that the function's code can reach by name, less those that this code sets
itself or that come from the clock or the host. The source is read and never run, since an import
may have side effects. See journal/bugs/map-ignores-changed-module.md.
"""

import ast
import contextlib
import dis
import os
import sys
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from importlib.machinery import SourceFileLoader
from pathlib import Path
from types import CodeType, FunctionType, ModuleType
from typing import Any

from carousel.client.mapped_task.fingerprints import Expected, Fingerprints
from carousel.client.mapped_task.reducers import cannot_be_imported, nested_code
from carousel.errors import BadInput

_MUTATORS = {"add", "append", "clear", "discard", "extend", "insert", "pop", "setdefault", "update"}
_CONSTRUCTORS = {"__init__", "__post_init__", "__new__", "__init_subclass__"}
_CLOCK = {"time", "time_ns", "perf_counter", "monotonic", "now", "utcnow", "today", "uuid4"}
_HOST = {"getpid", "gethostname", "node", "uname", "cpu_count", "sched_getaffinity", "getuser"}
_HOST |= {"mkdtemp", "gettempdir", "executable", "home", "expanduser"}
_FUNCTIONS = ast.FunctionDef, ast.AsyncFunctionDef


def expected(sent: Collection[str | Path], ignored: Collection[str], code: list[Any]) -> Expected:
    """`code` has the functions and classes of the pickle. `ignored` names modules or globals.
    Raises BadInput if a file no longer has the code of a function that the task would run.
    """
    paths = [os.path.abspath(os.path.expanduser(it)) for it in sent]
    trees = dict(_sent_modules(paths))
    graph = _Graph(trees.values())
    named, assigned = _names_in(code)
    reached = graph.reach(named)
    read = graph.reach(reached | graph.decorated)  # a decorator may have registered them
    unchecked = assigned.union(graph.volatile, *(graph.writes[name] for name in reached))
    found = Expected({}, [it.__name__ for it in trees], sorted(unchecked), "__subclasses__" in read)
    fingerprints = Fingerprints(found, map(os.path.dirname, paths))
    for module, tree in trees.items():
        values = {
            name: value
            for name, value in [*vars(module).items()]
            if name in read and name not in unchecked and not name.startswith("__")
            if {module.__name__, f"{module.__name__}.{name}"}.isdisjoint(ignored)
            if not any(module.__name__.startswith(f"{it}.") for it in ignored)
            if type(value) is not ModuleType
        }
        if values:
            _refuse_edits(module, tree, values)
            found.digests[module.__name__] = {n: fingerprints.of(it) for n, it in values.items()}
    return found


def _sent_modules(sent: list[str]) -> Iterator[tuple[ModuleType, ast.Module]]:
    """Yield each imported module whose file is sent, with the syntax tree of that file."""
    paths = tuple(os.path.realpath(it) + os.sep for it in sent)
    for module in [*sys.modules.values()] if paths else ():
        if type(module) is not ModuleType or module is sys.modules["__main__"]:
            continue
        file = str(vars(module).get("__file__"))
        if file.endswith(".py") and (os.path.realpath(file) + os.sep).startswith(paths):
            with contextlib.suppress(OSError, SyntaxError):  # a task that imports it will say why
                yield module, ast.parse(Path(file).read_bytes())


def _names_in(code: list[Any]) -> tuple[set[str], set[str]]:
    """Return all names that the pickle's code has, and the attributes that it assigns."""
    named, assigned = {it.__name__ for it in code}, set[str]()
    for function in code:
        if type(function) is FunctionType and cannot_be_imported(function):
            for it in nested_code(function.__code__):
                named.update(it.co_names, (text for text in it.co_consts if type(text) is str))
                stores = (op for op in dis.get_instructions(it) if op.opname == "STORE_ATTR")
                assigned.update(op.argval for op in stores if it.co_name not in _CONSTRUCTORS)
    return named, assigned


class _Graph:
    """What the definition of each identifier names and writes, whichever module or class has it."""

    def __init__(self, trees: Iterable[ast.Module]) -> None:
        self._names = defaultdict[str, set[str]](set)
        self.writes = defaultdict[str, set[str]](set)
        self.decorated: set[str] = set()
        self.volatile: set[str] = set()  # each import gives it another value
        for tree in trees:
            self._add(tree, "")

    def _add(self, scope: ast.AST, owner: str) -> None:
        """A class's special methods count as part of the class."""
        for it in ast.iter_child_nodes(scope):
            if isinstance(it, _FUNCTIONS):
                name = owner if owner and it.name.startswith("__") else it.name
                self._names[name] |= _names(it)
                self.writes[name] |= _written(it, with_attributes=it.name not in _CONSTRUCTORS)
                self.decorated.update([name] if it.decorator_list and not owner else [])
            elif isinstance(it, ast.ClassDef):
                self._names[it.name].update(*map(_names, it.bases))
                self._add(it, it.name)
            elif isinstance(it, ast.alias):
                self._names[it.asname or it.name].add(it.name)
            elif isinstance(it, ast.Assign | ast.AnnAssign) and it.value:
                targets = it.targets if isinstance(it, ast.Assign) else [it.target]
                bound = {name for target in targets for name in _names(target)}
                for name in (*bound, owner):
                    self._names[name] |= _names(it.value)
                if _is_volatile(it.value, self.volatile):
                    self.volatile.update(_last_name(target) for target in targets)
            else:
                self._add(it, owner)

    def reach(self, names: set[str]) -> set[str]:
        found, due = set(names), list(names)
        while due:
            due += (new := self._names[name] - found if (name := due.pop()) else set())
            found |= new
        return found


def _names(node: ast.AST) -> set[str]:
    """A text counts too, since `getattr` may be given it."""
    fields = {ast.Name: "id", ast.Attribute: "attr", ast.alias: "name", ast.Constant: "value"}
    found = (getattr(it, fields[type(it)]) for it in ast.walk(node) if type(it) in fields)
    return {it for it in found if type(it) is str}


def _is_volatile(value: ast.expr, volatile: set[str]) -> bool:
    return any(
        (isinstance(it, ast.Call) and _last_name(it.func) in _CLOCK | _HOST)
        or (isinstance(it, ast.Name) and it.id in volatile)
        for it in ast.walk(value)
    )


def _written(function: ast.AST, with_attributes: bool) -> set[str]:
    """Return the globals, cells and attributes that a function assigns or mutates."""
    found: set[str] = set()
    for it in ast.walk(function):
        match it:
            case ast.Global(names=names) | ast.Nonlocal(names=names):
                found.update(names)
            case ast.Attribute(value=ast.Name(id="self")) if not with_attributes:
                pass
            case ast.Attribute(ctx=ast.Store()) | ast.Subscript(ctx=ast.Store() | ast.Del()):
                found.add(_last_name(it))
            case ast.Call(func=ast.Attribute(value=target, attr=method)) if method in _MUTATORS:
                found.add(_last_name(target))
    return found


def _last_name(node: ast.expr) -> str:
    while isinstance(node, ast.Subscript | ast.NamedExpr):
        node = node.value
    return str(getattr(node, "attr", None) or getattr(node, "id", ""))


def _refuse_edits(module: ModuleType, tree: ast.Module, values: dict[str, Any]) -> None:
    if type(module.__loader__) is not SourceFileLoader:  # such as pytest's, which rewrites code
        return
    file = str(module.__file__)
    present = set(nested_code(compile(tree, file, "exec", dont_inherit=True)))
    for name, value in values.items():
        parts = vars(value).values() if issubclass(type(value), type) else [value]
        if any(it and it.co_filename == file and it not in present for it in map(_code_of, parts)):
            raise BadInput(
                f"{file} was edited after its import, so a task would run other code than you have "
                f"in {module.__name__}.{name}. Call importlib.reload({module.__name__})"
            )


def _code_of(value: Any) -> CodeType | None:
    return value.__code__ if type(value) is FunctionType else None
