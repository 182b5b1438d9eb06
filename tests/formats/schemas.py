"""Pin what a release stores and says: python -m tests.formats.schemas

Run it as the last step of a release, once pyproject.toml has the new version. After that, shapes
may only grow, as growth.py says. Any other change needs a new `protocol.VERSION`, and a new
`files.FORMAT` too if the shape is stored. An upgrade then takes a stop.

Every declared shape counts unless PRIVATE names it, so a new module cannot be forgotten. A change
of meaning that keeps its shape is not seen.
"""

import enum
import importlib
import json
import pkgutil
import struct
import sys
from pathlib import Path

import msgspec
import pyarrow as pa
from msgspec import inspect

import carousel
from carousel import protocol
from carousel.common import files
from carousel.protocol import levels
from tests.formats import growth
from tests.formats.readable import Shapes

PINS = Path(__file__).with_name("released")
# These never pass from one release to another, are another system's, or have their own version.
PRIVATE = (
    "__main__", "cli.", "client.", "config.", "demo.", "rehearsal.", "sim.", "worker.",
    "xarray_backend.",
    "consensus.gateway.", "consensus.restore.", "coordinator.bounds.", "coordinator.residents.",
    "core.buffer.", "core.tasks.", "inputs.archive.", "inputs.campaign.", "inputs.cta.",
    "transfer.survey.", "storage.access.", "storage.meter.",
    "tape.simulator.conditions.", "tape.simulator.library.",
    "tape.rest.", "tape.sites.xrootd.", "storage.xrootd.",
)  # fmt: skip
# These are only sent, unless something that is stored has them as a part.
SENT = (
    "protocol.", "net.", "consensus.gate.", "consensus.peers.", "consensus.spread.",
    "transfer.pipe.", "transfer.wire.",
)  # fmt: skip
NUMBERS = {"stored": "files.FORMAT", "sent": "protocol.VERSION"}


def spell(kind: object, shapes: Shapes) -> str:
    """Write a type in one line. The records that it names are added to `shapes`."""
    if isinstance(kind, tuple):
        return ", ".join(spell(each, shapes) for each in kind)
    if not isinstance(kind, inspect.Type):
        return repr(kind)
    if isinstance(kind, inspect.Metadata):
        return spell(kind.type, shapes)
    if isinstance(kind, inspect.UnionType):
        return " | ".join(sorted(spell(each, shapes) for each in kind.types))
    if not hasattr(kind, "cls"):
        parts = tuple(it for it in msgspec.structs.astuple(kind) if it is not None)
        name = type(kind).__name__.removesuffix("Type")
        return f"{name}[{spell(parts, shapes)}]" if parts else name
    name = f"{kind.cls.__module__}.{kind.cls.__name__}".removeprefix("carousel.")
    if name not in shapes:
        lines = shapes[name] = []
        if isinstance(kind, inspect.StructType):
            lines.append(f"{'array' if kind.array_like else 'map'} with the tag {kind.tag}")
        if issubclass(kind.cls, enum.Enum):
            lines += [f"{member.name} = {member.value!r}" for member in kind.cls]
        for field in getattr(kind, "fields", ()):
            lines.append(f"{field.encode_name}: {spell(field.type, shapes)}{_default(field)}")
    return name


def _default(field: inspect.Field) -> str:
    made = field.default_factory is not msgspec.NODEFAULT
    if not (field.required or made) and field.default is msgspec.NODEFAULT:
        return " = UNSET"
    return "" if field.required else f" = {field.default_factory() if made else field.default!r}"


def add(name: str, value: object, shapes: Shapes) -> None:
    if isinstance(value, type) and issubclass(value, msgspec.Struct):
        if f"{value.__module__}.{value.__name__}".endswith(name):  # and is not just imported
            spell(inspect.type_info(value), shapes)
    elif isinstance(value, pa.Schema):
        shapes[name] = [f"{field.name}: {field.type}" for field in value]
    elif isinstance(value, struct.Struct):
        shapes[name] = [value.format]
    elif isinstance(value, str) and "CREATE TABLE" in value:
        shapes[name] = [" ".join(it.split()) for it in value.split(";")]


def _named(name: str) -> type:
    module, _, own = f"carousel.{name}".rpartition(".")
    found = getattr(sys.modules.get(module), own, None)
    return found if isinstance(found, type) else object


def current() -> dict:
    stored: Shapes = {}
    sent: Shapes = {}
    for found in pkgutil.walk_packages(carousel.__path__, "carousel."):
        prefix = found.name.removeprefix("carousel.") + "."
        if not prefix.startswith(PRIVATE) and "._" not in found.name:  # those are in C
            for name, value in vars(importlib.import_module(found.name)).items():
                add(prefix + name, value, sent if prefix.startswith(SENT) else stored)
    sent = {name: lines for name, lines in sent.items() if name not in stored}
    structs = {
        name: kind for name in stored | sent if issubclass(kind := _named(name), msgspec.Struct)
    }
    marks = {
        name: it.since for name, it in structs.items() if type(getattr(it, "since", None)) is int
    }
    for name, kind in structs.items():
        marks |= {f"{name}.{key}": level for key, (level, _) in levels.marked_fields(kind).items()}
    return {
        "level": levels.LEVEL,
        "since": marks,
        "strict": [
            name for name, it in structs.items() if it.__struct_config__.forbid_unknown_fields
        ],
        "versions": {"stored": files.FORMAT, "sent": protocol.VERSION},
        "stored": stored,
        "sent": sent,
    }


def release() -> str:
    project = Path(carousel.__file__).parents[2] / "pyproject.toml"
    return msgspec.toml.decode(project.read_text())["project"]["version"]


def unversioned(pinned: dict, now: dict) -> dict[str, list[str]]:
    """Return each number that must rise, with the shapes that have changed under it.

    What is stored is also sent, since the coordinators share their log.
    """
    found = {}
    for kind, number in NUMBERS.items():
        old, new = (one["stored"] | one[kind] for one in (pinned, now))
        changed = sorted(name for name in old | new if growth.breaks(pinned, now, name))
        if changed and now["versions"][kind] <= pinned["versions"][kind]:
            found[number] = changed
    return found


if __name__ == "__main__":
    text = json.dumps(current(), indent=0, sort_keys=True)
    with (PINS / f"{release()}.json").open("x") as file:  # a pin is never made again
        print(text, file=file)
