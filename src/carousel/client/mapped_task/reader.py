"""Loads a function in a task, and a result in the caller."""

from __future__ import annotations

import io
import pickle
from typing import Any

from cloudpickle.cloudpickle import _DYNAMIC_CLASS_TRACKER_BY_ID as KNOWN_CLASSES
from cloudpickle.cloudpickle import _class_setstate

from .stand_ins import StandIn, for_unloaded

__all__ = ["KNOWN_CLASSES", "Reader"]

_CALLERS_PACKAGE = "carousel.client.mapped_task"


class Reader(pickle.Unpickler):
    """Makes each class once, and leaves alone those that this process already has.

    cloudpickle would give them the task's copies of their methods, with the task's globals. It also
    makes spare classes, which a hook such as `__init_subclass__` would see.
    """

    def __init__(self, file: io.BufferedIOBase) -> None:
        super().__init__(file)
        self._new = _NewClasses()

    def load(self) -> Any:
        try:
            loaded = super().load()
            self._new.check_hashes()
        except BaseException:
            self._new.forget()  # they may be half made
            raise
        return loaded

    def find_class(self, module: str, name: str) -> Any:
        if module.startswith(_CALLERS_PACKAGE):
            module = module.replace(_CALLERS_PACKAGE, __package__)
        found, new = super().find_class(module, name), self._new
        if (module, name) == ("copyreg", "__newobj__"):
            return new.make_object
        if module.startswith("cloudpickle.") and name.startswith("_make_skeleton_"):
            return lambda *parts: new.make_class(found, parts)
        return new.fill if found is _class_setstate else found


class _NewClasses:
    """The classes that one load has made."""

    def __init__(self) -> None:
        self._keys: dict[int, str] = {}  # by a class's id, its key in KNOWN_CLASSES
        self._hash_methods: list[tuple[type, Any]] = []
        self._hashes: list[tuple[object, int]] = []  # each hash that was taken during the load

    def make_class(self, make: Any, parts: tuple[Any, ...]) -> Any:
        if (kind := KNOWN_CLASSES.get(parts[-2])) is None:
            kind = make(*parts)
            self._keys[id(kind)] = parts[-2]
        return kind

    def make_object(self, kind: Any, *arguments: Any) -> Any:
        """Skip a new class's `__new__`, which may read a table that is to hold this object."""
        return object.__new__(kind) if id(kind) in self._keys else kind.__new__(kind, *arguments)

    def fill(self, kind: Any, state: tuple[dict[str, Any], dict[Any, Any]]) -> None:
        """Set attributes. cloudpickle ignores the state's second part. It has the attributes of an
        enumeration's members, and under None the names whose values come later.
        """
        if id(kind) not in self._keys:
            return
        body, members = state[0], dict(state[1])
        unloaded = {x: for_unloaded(f"{kind.__name__}.{x}") for x in members.pop(None, ())}
        _class_setstate(kind, (body | unloaded, {}))
        for member, attributes in members.items():
            own = vars(kind._member_map_[member])  # a base's `__init__` may have set some again
            own.update(
                {x: y for x, y in attributes.items() if not (type(y) is StandIn and x in own)}
            )
        if method := body.get("__hash__"):
            self._watch_hashes(kind, method)

    def _watch_hashes(self, kind: type, method: Any) -> None:
        def watched(value: object) -> int:
            try:
                number: int = method.__get__(value, kind)()
            except AttributeError as error:
                raise _hashed_early(value) from error
            self._hashes.append((value, number))
            return number

        if hasattr(method, "__get__"):
            self._hash_methods.append((kind, method))
            type.__setattr__(kind, "__hash__", watched)

    def check_hashes(self) -> None:
        """Raise if a set or a dict has filed an object under a hash that it no longer has."""
        for kind, method in self._hash_methods:
            type.__setattr__(kind, "__hash__", method)
        for value, number in self._hashes:
            if type(value).__hash__(value) != number:
                raise _hashed_early(value)

    def forget(self) -> None:
        for key in self._keys.values():
            KNOWN_CLASSES.pop(key, None)


def _hashed_early(value: object) -> Exception:
    return pickle.UnpicklingError(
        f"an object of `{type(value).__name__}` is hashed before it has its attributes, since they "
        "lead back to a set or a dict that holds it. Use a list there"
    )
