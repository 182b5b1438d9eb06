"""Pickles a function or a result in an order that loads all code before any of its objects.

cloudpickle nests a function's globals in the function, and methods in their class. An object among
those globals is then built while its class is empty. Here a first pass finds all code that goes by
value, and the second writes:

1. each function and class, empty;
2. each *binding* (a global, a cell, a class's attribute) that holds no object of those classes;
3. the *late* bindings, which do. Each has a stand-in until it is whole, so an object that reads
   one too soon raises an error;
4. the function or the result itself.

A result names nothing of this package, so plain `pickle.load` reads it too.
"""

from __future__ import annotations

import contextlib
import dataclasses
import gc
import importlib
import operator
import sys
import types
import typing
from dataclasses import dataclass, field
from enum import Enum
from types import FunctionType, SimpleNamespace
from typing import IO, Any

from cloudpickle.cloudpickle import (
    _class_setstate,
    _find_imported_submodules,
    _function_setstate,
    _make_function,
    _make_skeleton_class,
    _make_skeleton_enum,
)

from .reducers import CACHED, Call, Pickler, cannot_be_imported, nested_code, own_attributes
from .stand_ins import StandIn, Subclasses, fill_namespace

_NUMBERS = (int, float, complex, bool, type(None))
# `dataclasses` looks up an annotation that is a text among the globals, and compares it with `is`.
_READ_BY_DATACLASSES = {
    id(getattr(module, name, module))
    for module in (typing, dataclasses)
    for name in ("", "ClassVar", "InitVar", "KW_ONLY")
}
_CODE_TYPES = {getattr(types, f"{x}Type"): x for x in ("Module", "Function", "BuiltinFunction")}
_LOAD_HOOKS = ("__hash__", "__eq__", "__new__", "__setstate__", "__setattr__", "__reduce__")


def write(value: Any, file: IO[bytes], is_result: bool) -> list[Any]:
    """Pickle a value into an empty file, and return the functions and classes that the pickle has.
    A result gets no stand-ins for what is left out.
    """
    survey = _Survey(file, is_result)
    survey.contents(value)
    if survey.code:  # otherwise the file is right as it is
        survey.file = None
        file.seek(0)
        file.truncate()
        plan = _Plan(survey)
        steps = plan.steps()
        _Writer(file, survey, plan.shells).dump(Call(operator.getitem, (steps, value), 1))
    return [*survey.imported.values(), *(it for it, _ in survey.code.values())]


@dataclass
class _Contents:
    """What a value's pickle holds, short of the insides of functions and classes."""

    code: set[int] = field(default_factory=set)  # the ids of those that go by value
    kinds: dict[int, type] = field(default_factory=dict)  # the classes of its objects, by id


class _Survey(Pickler):
    """The first pass. It notes each function and class that goes by value, and stops there."""

    def __init__(self, file: IO[bytes], is_result: bool) -> None:
        self.file: IO[bytes] | None = file
        super().__init__(SimpleNamespace(write=lambda data: self.file and self.file.write(data)))
        self.is_result = is_result
        self.code: dict[int, tuple[Any, Any]] = {}  # by id: each, and how it is reduced
        self.imported: dict[int, Any] = {}  # by id: those that go by their names
        self._seen: dict[int, tuple[Any, _Contents]] = {}
        self._contents = _Contents()
        if not is_result:  # the task has a new `__main__`, which is to hold these globals
            main = sys.modules["__main__"]
            self.globals_ref[id(vars(main))] = Call(vars, main)

    def contents(self, value: Any) -> _Contents:
        if id(value) not in self._seen:
            self._contents = _Contents()
            self._seen[id(value)] = value, self._contents
            self.clear_memo()
            self.dump(value)
        return self._seen[id(value)][1]

    def reducer_override(self, value: Any) -> Any:
        if id(value) not in self.code:
            reduced = super().reducer_override(value)
            maker = reduced[0] if isinstance(reduced, tuple) else None
            if maker not in (_make_function, _make_skeleton_class, _make_skeleton_enum):
                if not issubclass(type(value), type):
                    self._contents.kinds[id(type(value))] = type(value)
                if issubclass(type(value), (type, FunctionType, CACHED)):
                    self.imported[id(value)] = value
                return reduced
            self.code[id(value)] = value, reduced
        self._contents.code.add(id(value))
        return bool, ()


class _Writer(Pickler):
    """The second pass. Code that a `__reduce__` makes anew each time goes in cloudpickle's way."""

    def __init__(self, file: IO[bytes], survey: _Survey, shells: dict[int, Any]) -> None:
        super().__init__(file)
        self.is_result, self.sentinels = survey.is_result, survey.sentinels
        self.globals_ref, self.cells, self._shells = survey.globals_ref, survey.cells, shells

    def reducer_override(self, value: Any) -> Any:
        return self._shells.get(id(value)) or super().reducer_override(value)


@dataclass
class _Binding:
    name: str  # or for a class's special attributes, the class's id
    value: Any
    call: Call  # which gives the name its value


@dataclass
class _Namespace:
    live: dict[str, Any]  # the caller's
    copy: Any  # what is pickled for it
    sent: dict[str, Any] = field(default_factory=dict)


class _Plan:
    """Takes the surveyed code apart into shells and bindings, and puts those in order."""

    def __init__(self, survey: _Survey) -> None:
        self.shells: dict[int, Any] = {}  # by id: how each function and class is reduced
        self._survey = survey
        self._bindings: list[_Binding] = []
        self._spaces: dict[int, _Namespace] = {}
        self._cells: set[int] = set()
        self._submodules: set[str] = set()
        self._late_classes: dict[int, bool] = {}
        self._reads: dict[int, list[str]] = {}  # by a class's id
        while found := [it for key, it in survey.code.items() if key not in self.shells]:
            for value, reduced in found:
                self.shells[id(value)] = reduced[:2]
                if reduced[0] is _make_function:
                    self._add_function(value, reduced)
                else:
                    self._add_class(value, reduced)
        self._classes = [it for it, _ in survey.code.values() if type(it) is not FunctionType]

    def steps(self) -> list[Any]:
        """Return what is to be loaded before the value itself, in order."""
        early = [it for it, _ in self._survey.code.values() if not self._is_late_class(id(it))]
        is_for_task = not self._survey.is_result
        namespaces = self._complete_namespaces() if is_for_task else []
        # A metaclass comes last, since its `__setattr__` has had its say in the caller.
        classes = sorted(self._classes, key=lambda kind: issubclass(kind, type))
        bodies = [call for kind in classes for call in self._split_body(kind)]
        for space in self._spaces.values():
            for name in [*space.live]:
                if name in space.sent:
                    call = Call(operator.setitem, space.copy, name, space.sent[name])
                    self._bindings.append(_Binding(name, space.sent[name], call))
        return [
            *early,
            *namespaces,
            *(Call(_try_import, name) for name in sorted(self._submodules) if is_for_task),
            *(it.call for it in self._bindings if not self._is_late(it.value)),
            *bodies,
            *(it.call for it in self._late_bindings()),
            *(self._subclass_lists() if is_for_task else []),
        ]

    def _bind(self, name: str, value: Any, *call: Any) -> None:
        self._survey.contents(value)
        self._bindings.append(_Binding(name, value, Call(*call)))

    def _add_function(self, function: FunctionType, reduced: Any) -> None:
        live, (attributes, slots) = function.__globals__, reduced[2]
        space = self._spaces.setdefault(id(live), _Namespace(live, reduced[1][1]))
        space.sent.update(used := slots["__globals__"])
        for value in (values := [*used.values()]):
            self._survey.contents(value)
        cells = zip(function.__code__.co_freevars, function.__closure__ or (), reduced[1][-1])  # noqa: B905
        for name, cell, copy in cells:
            try:
                values.append(value := cell.cell_contents)
            except ValueError:  # it is empty
                continue
            if id(cell) not in self._cells:
                self._cells.add(id(cell))
                self._bind(name, value, setattr, copy, "cell_contents", value)
        state = attributes, slots | {"__globals__": {}, "__closure__": None}
        self._bind(function.__name__, state, _function_setstate, function, state)
        if len(codes := nested_code(function.__code__)) > 1:  # cloudpickle reads only the first
            names = SimpleNamespace(co_names={name for it in codes for name in it.co_names})
            self._submodules |= {x.__name__ for x in _find_imported_submodules(names, values)}

    def _add_class(self, kind: Any, reduced: Any) -> None:
        body, members = reduced[2]
        for value in (reduced[1], *body.values()):
            self._survey.contents(value)
        for member, attributes in members.items():
            state: Any = {}, {member: attributes}
            if not self._survey.is_result:
                for name in own_attributes(kind[member]).keys() - attributes.keys():
                    problem = (
                        f"`{kind.__name__}.{member}.{name}` cannot be pickled, so was not sent"
                    )
                    attributes[name] = Call(StandIn, problem)
            self._bind(str(id(kind)), (kind, state), _class_setstate, kind, state)

    def _is_late(self, value: Any) -> bool:
        """Tell whether loading a surveyed value may run a method that goes by value."""
        contents, code = self._survey.contents(value), self._survey.code
        kinds = contents.kinds.items()
        has_objects = any(key in code or cannot_be_imported(kind) for key, kind in kinds)
        return has_objects or any(map(self._is_late_class, contents.code))

    def _is_late_class(self, key: int) -> bool:
        """Tell whether a class cannot be made while others are empty: an enumeration makes its
        members at once, from its values and by its bases' methods.
        """
        value, reduced = self._survey.code[key]
        if key not in self._late_classes and type(value) is not FunctionType:
            self._late_classes[key] = True  # if its own making leads back to it
            uses_code = issubclass(value, Enum) and bool(self._survey.contents(reduced[1]).code)
            self._late_classes[key] = uses_code or self._is_late(reduced[1])
        return self._late_classes.get(key, False)

    def _split_body(self, kind: type) -> list[Call]:
        """Make a binding of each late attribute, and return the call that sets the others."""
        reduced = self._survey.code[id(kind)][1]
        body = reduced[2][0]
        late = {name: value for name, value in body.items() if self._is_late(value)}
        for name, value in late.items():
            key = str(id(kind)) if _is_dunder(name) else name
            self._bind(key, value, _class_setstate, kind, ({name: value}, {}))
        state = body | dict.fromkeys(late), {None: [x for x in late if x != "_abc_impl"]}
        if not self._is_late_class(id(kind)):
            return [Call(_class_setstate, kind, state)]
        self.shells[id(kind)] = *reduced[:2], state, None, None, _class_setstate
        return []

    def _late_bindings(self) -> list[_Binding]:
        """Return them in order: each after those that its objects' classes seem to read."""
        waiting: dict[str, list[_Binding]] = {}
        for it in self._bindings:
            if self._is_late(it.value):
                waiting.setdefault(it.name, []).append(it)
        ordered: list[_Binding] = []

        def add(name: str) -> None:
            while waiting.get(name):
                binding = waiting[name].pop()
                for kind in self._kinds_built(binding.value):
                    for read in self._names_read(kind):
                        if read != name:
                            add(read)
                ordered.append(binding)

        for name in waiting:
            add(name)
        return ordered

    def _kinds_built(self, value: Any) -> list[type]:
        """Return the classes of a value's objects, and of its enumerations' values."""
        survey = self._survey
        late = [survey.code[x][1][1] for x in survey.contents(value).code if self._is_late_class(x)]
        return [kind for it in (value, *late) for kind in survey.contents(it).kinds.values()]

    def _names_read(self, kind: type) -> list[str]:
        """Return the names in the code that may run as an object of this class is loaded."""
        if id(kind) not in self._reads:
            scopes: dict[int, Any] = {id(x): vars(x) for x in kind.__mro__ if id(x) in self.shells}
            names = self._reads[id(kind)] = [*map(str, scopes), *_LOAD_HOOKS]
            for name in names:  # which grows
                for scope in [*scopes.values()]:
                    it: Any = scope.get(name)
                    if type(it) in (staticmethod, classmethod, property):
                        it = it.fget if type(it) is property else it.__func__
                    if type(it) is FunctionType and id(it) in self._survey.code:
                        scopes[id(it.__globals__)] = it.__globals__
                        for code in nested_code(it.__code__):
                            names += [x for x in code.co_names + code.co_freevars if x not in names]
        return self._reads[id(kind)]

    def _complete_namespaces(self) -> list[Call]:
        """Add the globals that are sent anyway, and return the calls that fill in all others."""
        main = vars(sys.modules["__main__"])
        if any(kind.__module__ == "__main__" for kind in self._classes):
            self._spaces.setdefault(id(main), _Namespace(main, self._survey.globals_ref[id(main)]))
        calls = []
        for space in self._spaces.values():
            own = {x: it for x, it in space.live.items() if type(x) is str and not _is_dunder(x)}
            space.sent |= {name: it for name, it in own.items() if id(it) in self._survey.code}
            if space.live is main:
                space.sent |= {x: main[x] for x in ("__file__", "__package__") if x in main}
            space.sent |= {name: it for name, it in own.items() if id(it) in _READ_BY_DATACLASSES}
            numbers = {name: it for name, it in own.items() if type(it) in _NUMBERS}
            kinds = {name: _importable_name(type(it)) for name, it in own.items()}
            calls.append(Call(fill_namespace, space.copy, kinds, numbers, {*own} & {*space.sent}))
        return calls

    def _subclass_lists(self) -> list[Call]:
        """Return the calls that make `__subclasses__()` list what it does in the caller."""
        code, calls = self._survey.code, []
        if any(id(it) not in code for kind in self._classes for it in type.__subclasses__(kind)):
            gc.collect()  # a class that a later cell has replaced could not be named
        for kind in self._classes:
            had = [it if id(it) in code else it.__name__ for it in type.__subclasses__(kind)]
            # `isinstance` would ask an object for each attribute of such a protocol.
            is_checked = vars(kind).get("_is_runtime_protocol")
            if had and not is_checked and "__subclasses__" not in vars(kind):
                listed = Call(Subclasses, kind, had)
                calls.append(Call(type.__setattr__, kind, "__subclasses__", listed))
        return calls


def _importable_name(kind: type) -> str:
    """Return a class's `module:name`. It is empty for a notebook's class, and for a metaclass,
    whose objects `issubclass` would refuse with an error that a function may catch.
    """
    if kind in _CODE_TYPES:
        return f"types:{_CODE_TYPES[kind]}Type"
    is_hidden = cannot_be_imported(kind) or issubclass(kind, type)
    return "" if is_hidden else f"{kind.__module__}:{kind.__qualname__}"


def _is_dunder(name: str) -> bool:
    return name[:2] == name[-2:] == "__"


def _try_import(name: str) -> None:
    """Import a submodule that inner code seems to use. If it is used and absent, that raises."""
    with contextlib.suppress(Exception):
        importlib.import_module(name)
