"""Refuses a `map` if the caller has changed a module that it sends, which a task imports anew.

The module's source is read, and never run, since an import may have side effects. A value is
reported only if an import cannot have given it, so other changes go unseen.
"""

import ast
import contextlib
import os
import sys
from collections import Counter
from collections.abc import Collection, Iterable, Iterator
from pathlib import Path
from types import FunctionType, MappingProxyType, ModuleType
from typing import Any

from carousel.errors import BadInput

_SET_ANY_GLOBAL = {"globals", "locals", "exec"}
_READING_METHODS = {"get", "items", "keys", "values", "copy", "index", "count"}
_READING_NODES = ast.Compare, ast.For, ast.comprehension, ast.FormattedValue


def refuse_changes(sent: Collection[str | Path], ignored: Collection[str]) -> None:
    """Raise BadInput if a task would find other values. `ignored` has names of modules or parts."""
    trees = dict(_sent_modules(sent))
    uses = _Uses(trees.values())
    changed = {
        f"{module.__name__}.{name}"
        for module, tree in trees.items()
        for name in (*_changed_constants(module, tree, uses), *_holders_of_callers_code(module))
    }
    if named := sorted(x for x in changed if not any(f"{x}.".startswith(f"{y}.") for y in ignored)):
        raise BadInput(
            "a task imports your modules anew, and would not get what you have in "
            f"{', '.join(named)}. Make such a change in the module's file or inside the function, "
            "and reload a module that you have edited. If the function then sets the value, or the "
            f"difference is harmless, give `map` ignore_changes={[*ignored, *named]!r}"
        )


def _sent_modules(sent: Collection[str | Path]) -> Iterator[tuple[ModuleType, ast.Module]]:
    """Yield each imported module whose file is sent, with the syntax tree of that file."""
    paths = tuple(os.path.realpath(os.path.expanduser(str(it))) + os.sep for it in sent)
    for module in [*sys.modules.values()] if paths else ():
        if type(module) is not ModuleType or module is sys.modules["__main__"]:
            continue
        file = str(vars(module).get("__file__"))
        if file.endswith(".py") and (os.path.realpath(file) + os.sep).startswith(paths):
            with contextlib.suppress(OSError, SyntaxError):  # a task that imports it will say why
                yield module, ast.parse(Path(file).read_bytes())


class _Uses:
    """What the sent modules do with each identifier, whichever object it stands for."""

    def __init__(self, trees: Iterable[ast.Module]) -> None:
        self.named: set[str] = set()
        self.assigned: set[str] = set()  # as an attribute
        self.mutated: set[str] = set()  # or handed to code that may mutate it
        for parent in (node for tree in trees for node in ast.walk(tree)):
            for node in ast.iter_child_nodes(parent):
                if isinstance(node, ast.alias) and node.asname:
                    self.named.add(node.name)
                    self.mutated.add(node.name)
                elif isinstance(node, ast.Name | ast.Attribute):
                    name = node.id if isinstance(node, ast.Name) else node.attr
                    if isinstance(node.ctx, ast.Load):
                        self.named.add(name)
                        self.mutated.update([] if _only_reads(parent) else [name])
                    elif isinstance(node, ast.Attribute) or isinstance(parent, ast.AugAssign):
                        self.assigned.add(name)


def _only_reads(node: ast.AST) -> bool:
    if isinstance(node, ast.Subscript):
        return isinstance(node.ctx, ast.Load)
    if isinstance(node, ast.Attribute):
        return node.attr in _READING_METHODS
    return isinstance(node, _READING_NODES)


def _changed_constants(module: ModuleType, tree: ast.Module, uses: _Uses) -> Iterator[str]:
    """Yield each name that only one literal of the file sets, and that now has another value."""
    if not _SET_ANY_GLOBAL.isdisjoint(_loaded_names(tree)):
        return
    bindings = Counter(name for it in tree.body for name in _bound_names(it, uses))
    stars = [it.lineno for it in ast.walk(tree) if isinstance(it, ast.alias) and it.name == "*"]
    body = [it for it in tree.body if it.lineno > max(stars, default=0)]
    scopes: list[tuple[str, Any, list[ast.stmt]]] = [("", module, body)]
    for it in body:  # a base or a decorator may replace a class's attributes
        match it:
            case ast.ClassDef(bases=[], keywords=[], decorator_list=[]) if bindings[it.name] == 1:
                scopes.append((f"{it.name}.", vars(module).get(it.name), it.body))
    for prefix, holder, statements in scopes:
        values = getattr(holder, "__dict__", {})
        for name, literal in _literals(statements):
            may_change = name in uses.assigned or (name in uses.mutated and _is_mutable(literal))
            is_constant = bindings[name] == 1 and not may_change
            if is_constant and not _equals(values.get(name, literal), literal):
                yield prefix + name


def _loaded_names(tree: ast.AST) -> set[str]:
    names = (it for it in ast.walk(tree) if isinstance(it, ast.Name))
    return {it.id for it in names if isinstance(it.ctx, ast.Load)}


def _bound_names(statement: ast.stmt, uses: _Uses) -> list[str]:
    """Return the names that a statement binds, in any scope, but not those that a setter binds.

    A setter is a function that no sent module names, and that does not read what it assigns.
    """
    bound: list[Any] = []
    for it in ast.walk(statement):
        if isinstance(it, ast.Name) and not isinstance(it.ctx, ast.Load):
            bound.append(it.id)
        else:
            bound.append(getattr(it, "asname", None) or getattr(it, "name", None))
    is_plain = isinstance(statement, ast.FunctionDef) and not statement.decorator_list
    if is_plain and bound[0] not in uses.named:
        kept = {bound[0], *_loaded_names(statement)}
        return [it for it in bound if it in kept]
    return bound


def _literals(statements: list[ast.stmt]) -> Iterator[tuple[str, Any]]:
    """Yield the name and value of each assignment of a literal that has no mutable part."""
    for it in statements:
        match it:
            case (
                ast.Assign(targets=[ast.Name(id=name)], value=node)
                | ast.AnnAssign(target=ast.Name(id=name), value=ast.expr() as node)
            ):
                with contextlib.suppress(ValueError, TypeError):
                    value = ast.literal_eval(node)
                    if not any(map(_is_mutable, _members(value))):
                        yield name, value


def _is_mutable(literal: Any) -> bool:
    return type(literal) in (dict, list, set) or any(map(_is_mutable, _members(literal)))


def _members(value: Any) -> list[Any]:
    if type(value) in (dict, MappingProxyType):
        return [*value.keys(), *value.values()]
    return [*value] if type(value) in (list, set, tuple) else []


def _equals(value: Any, literal: Any) -> bool:
    with contextlib.suppress(Exception):  # as when a list has been given an array
        return type(value) is type(literal) and value == literal
    return False


def _holders_of_callers_code(module: ModuleType) -> Iterator[str]:
    """Yield each global that is or directly holds a function or class of the script or notebook."""
    for name, value in [*vars(module).items()]:
        # `singledispatch` keeps its functions in `registry`.
        held = vars(value).get("registry") if type(value) is FunctionType else value
        if name != "__builtins__" and any(map(_is_callers_code, [value, *_members(held)])):
            yield name


def _is_callers_code(value: Any) -> bool:
    if type(value) is FunctionType:
        return value.__globals__.get("__name__") == "__main__"
    if type(value) is not type or value.__module__ != "__main__":
        return False
    # The hook of an imported base runs again in a task, and may register the class there too.
    bases = [it for it in value.__mro__[:-1] if it.__module__ != "__main__"]
    return not any("__init_subclass__" in vars(it) for it in bases)
