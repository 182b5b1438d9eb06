"""Finds what a release has stored that today's shapes would not read.

Only what is in the stored bytes counts: tags, the keys of maps, the order of arrays, the values of
enums and literals, and types. Modules, classes, enums' members and arrays' fields may be renamed.
Both sides are in the notation of `schemas.py`.
"""

import ast
import re
from dataclasses import dataclass, field
from functools import cache

Shapes = dict[str, list[str]]

HEADER = re.compile(r"(array|map) with the tag (.*)")
FIELD = re.compile(r"(\w+): (.*?)( = .*)?")
MEMBER = re.compile(r"(\w+) = (.*)")
SEQUENCES = {"List", "Set", "FrozenSet", "VarTuple"}  # these are stored alike


@dataclass
class Shape:
    layout: str = ""  # "array" or "map", for a struct
    tag: str = "None"
    fields: dict[str, str] = field(default_factory=dict)  # each with its type
    required: set[str] = field(default_factory=set)
    members: dict[str, str] = field(default_factory=dict)  # of an enum, each with its value
    texts: set[str] = field(default_factory=set)  # binary layouts, and SQL tables


def parse(lines: list[str]) -> Shape:
    shape = Shape()
    for line in lines:
        if found := HEADER.fullmatch(line):
            shape.layout, shape.tag = found.groups()
        elif found := FIELD.fullmatch(line):
            shape.fields[found[1]] = found[2]
            if not found[3]:
                shape.required.add(found[1])
        elif found := MEMBER.fullmatch(line):
            shape.members[found[1]] = found[2]
        elif len(lines) == 1 or line.startswith("CREATE TABLE"):
            shape.texts.add(line)
    return shape


@cache
def alternatives(kind: str) -> list[tuple[str, list[str]]]:
    """Return each member of a union as its name and its parameters, and each literal by itself."""
    if kind.endswith(">"):  # Arrow's notation
        return [(kind, [])]
    node = ast.parse(kind, mode="eval").body
    if isinstance(node, ast.BinOp):
        return alternatives(ast.unparse(node.left)) + alternatives(ast.unparse(node.right))
    if not isinstance(node, ast.Subscript):
        return [(kind, [])]
    name = ast.unparse(node.value)
    parts = list(map(ast.unparse, getattr(node.slice, "elts", [node.slice])))
    if name == "Literal":
        return [(value, []) for value in parts]
    if name in SEQUENCES:
        return [("List", parts[:1])]
    return [(name, parts[:2] if name == "Dict" else parts if name == "Tuple" else [])]


class Comparison:
    """Each loss is named in the release's words, such as `Node.voids`."""

    def __init__(self, released: Shapes, today: Shapes) -> None:
        self._released = released
        self._old = {name: parse(lines) for name, lines in released.items()}
        self._new = {name: parse(lines) for name, lines in today.items()}
        self._compared: dict[tuple[str, str], set[str]] = {}

    def losses(self) -> set[str]:
        """Compare each outermost shape. Its parts are compared with what is now in their place."""
        parts = {
            word
            for name, shape in self._old.items()
            for kind in shape.fields.values()
            for word in re.findall(r"[\w.]+", kind)
            if word != name
        }
        return set().union(*map(self._of_outermost, self._old.keys() - parts))

    def _of_outermost(self, name: str) -> set[str]:
        """A shape whose name has gone is compared with the new shape that is most like it."""
        if name in self._new:
            return self._of_shape(name, name)
        old, lines = self._old[name], self._released[name]
        shared = {
            other: len(old.fields.keys() & new.fields.keys()) + len(old.texts & new.texts)
            for other, new in self._new.items()
            if self._released.get(other, lines) == lines  # or it has a job of its own
            if (old.layout, old.tag) == (new.layout, new.tag)
        }
        most = max(shared.values(), default=0)
        found = [self._of_shape(name, other) for other in shared if shared[other] == most]
        return min(found, key=len, default={_short(name)})

    def _of_shape(self, old_name: str, new_name: str) -> set[str]:
        if (key := (old_name, new_name)) in self._compared:
            return self._compared[key]
        lost = self._compared[key] = set()
        old, new, name = self._old[old_name], self._new[new_name], _short(old_name)
        if (old.layout, old.tag) != (new.layout, new.tag):
            lost.add(f"{name}: its tag or layout")
            return lost
        lost |= {f"{name}: {text}" for text in old.texts - new.texts}
        for member, value in old.members.items():
            if value not in new.members.values() or new.members.get(member, value) != value:
                lost.add(f"{name}.{member}")
        readers = {key: key for key in old.fields if key in new.fields}
        if old.layout == "array":  # a field that has kept its name must also keep its place
            places = zip(old.fields, new.fields, strict=False)
            readers = {was: now for was, now in places if readers.get(was, now) == now}
        for key, kind in old.fields.items():
            if key in readers:
                lost |= self._of_type(kind, new.fields[readers[key]], f"{name}.{key}")
            else:
                lost.add(f"{name}.{key}")
        if old.layout:
            lost |= {f"{name}: {key} has no default" for key in new.required - {*readers.values()}}
        return lost

    def _of_type(self, old_kind: str, new_kind: str, where: str) -> set[str]:
        lost: set[str] = set()
        offered = dict(alternatives(new_kind))
        for name, parts in alternatives(old_kind):
            if name in self._old:
                tag = self._old[name].tag
                readers = [it for it in offered if it in self._new and self._new[it].tag == tag]
                found = [self._of_shape(name, it) for it in readers]
                lost |= min(found, key=len, default={f"{where}: {_short(name)}"})
            elif name in offered and len(parts) == len(offered[name]):
                for was, now in zip(parts, offered[name], strict=True):
                    lost |= self._of_type(was, now, where)
            elif ("Str" if name.startswith("'") else {"Int": "Float"}.get(name)) not in offered:
                lost.add(f"{where}: {name}")
        return lost


def _short(name: str) -> str:
    return name.rpartition(".")[2]
