"""Each state in the core has one owner, and the core's imports all point one way."""

import ast
import re
from collections import defaultdict
from graphlib import TopologicalSorter
from pathlib import Path

from tests.support.source_tree import ROOT, SOURCE, imported, modules, source_of

CORE = SOURCE / "carousel" / "core"
# Each imports only from those before it. src/README.md lists them in this order.
ORDER = [
    "__init__", "catalog", "durations", "portions", "sweep_limits",
    "interface", "timers", "peers/presence",
    "peers/node", "context", "plan", "peers", "buffer", "tasks", "recall", "outputs", "steps",
    "campaigns", "people", "parts", "blocks", "forecast", "views", "scheduler", "engine",
    "status", "outbox", "validate",
]  # fmt: skip
# Classes whose fields only one module of their folder writes, since a transition table guards them.
PRIVATE = {"Copy": "buffer/copies", "Store": "buffer/copies", "Backlog": "tasks/backlog"}
# Any part may add to the step's instructions, and draw ids.
SHARED = {"records", "eager", "sends", "replies", "drops", "jobs", "lookups", "wake_at", "next_id"}
# The context holds these for all to read, on behalf of their owners.
HELD_FOR = {
    "engine": ["now", "observers", "hang_ups"],
    "peers": ["nodes", "node_at", "new_barriers"],
    "outputs": [
        "backed_up",
        "forgotten",
        "is_delivering",
        "is_refused",
        "look_for_files",
        "quota_left",
    ],
}
# Variables for a record or a message that is still being made, which is nobody's state yet.
UNDER_WAY = {"record", "outcome", "hello", "report", "status", "row"}
CHANGING = {
    "add", "append", "appendleft", "clear", "difference_update", "discard", "extend", "fill",
    "insert", "pop", "popitem", "popleft", "remove", "rotate", "setdefault", "sort", "update",
}  # fmt: skip


def name_of(path: Path) -> str:
    return path.relative_to(CORE).with_suffix("").as_posix()


def folder_of(path: Path) -> str:
    return name_of(path).split("/")[0]


def rank_of(path: Path) -> int:
    return ORDER.index(name_of(path) if name_of(path) in ORDER else folder_of(path))


def core_imports() -> dict[Path, set[Path]]:
    """Those under TYPE_CHECKING, and those inside functions, count too."""
    return {
        path: {it for it in map(source_of, imported(tree)) if it and CORE in it.parents} - {path}
        for path, tree in modules("src/carousel/core").items()
    }


def fields_of(kind: ast.ClassDef) -> set[str]:
    declared = {it.target.id for it in kind.body if isinstance(it, ast.AnnAssign)}
    stored = (it for it in ast.walk(kind) if isinstance(getattr(it, "ctx", None), ast.Store))
    return declared | {it.attr for it in stored if is_of_self(it)}


def is_of_self(node: ast.AST) -> bool:
    return isinstance(node, ast.Attribute) and getattr(node.value, "id", "") == "self"


def aliases_in(function: ast.FunctionDef) -> dict[str, ast.expr]:
    """Local names for fields, as in `ready, runs = queue.ready, queue.runs`."""
    found = {}
    for node in ast.walk(function):
        for target in node.targets if isinstance(node, ast.Assign) else ():
            pairs = [(target, node.value)]
            if isinstance(target, ast.Tuple) and isinstance(node.value, ast.Tuple):
                pairs = zip(target.elts, node.value.elts, strict=True)
            found |= {name.id: it for name, it in pairs if isinstance(name, ast.Name)}
    return found


def written_in(function: ast.FunctionDef) -> list[ast.Attribute]:
    """The fields of other objects that it assigns, deletes, or changes as a container."""
    aliases, found = aliases_in(function), []
    for node in ast.walk(function):
        if isinstance(getattr(node, "ctx", None), ast.Store | ast.Del):
            target = None if isinstance(node, ast.Name) else node
        elif isinstance(node, ast.Call) and getattr(node.func, "attr", "") in CHANGING:
            target = node.func.value
        else:
            continue
        while isinstance(target, ast.Subscript):
            target = target.value
        if isinstance(target, ast.Name):
            target = aliases.get(target.id)
        if isinstance(target, ast.Attribute) and not is_of_self(target):
            found.append(target)
    return [it for it in found if ast.unparse(it).partition(".")[0] not in UNDER_WAY]


def foreign_writes(trees: dict[Path, ast.Module]) -> list[str]:
    """Fields are told by their names, so one whose name the writer's folder also has can pass."""
    owners = defaultdict(set, {it: {owner} for owner, its in HELD_FOR.items() for it in its})
    for path, tree in trees.items():
        for kind in (it for it in ast.walk(tree) if isinstance(it, ast.ClassDef)):
            private = PRIVATE.get(kind.name, "").startswith(f"{folder_of(path)}/")
            for field in fields_of(kind):
                owners[field].add(PRIVATE[kind.name] if private else folder_of(path))
    return sorted(
        {
            f"{name_of(path)}.py:{it.lineno} writes {ast.unparse(it)}"
            for path, tree in trees.items()
            for function in ast.walk(tree)
            if isinstance(function, ast.FunctionDef)
            for it in written_in(function)
            if it.attr in owners.keys() - SHARED
            and owners[it.attr].isdisjoint({name_of(path), folder_of(path)})
        }
    )


def test_only_its_owner_writes_a_field():
    assert foreign_writes(modules("src/carousel/core")) == []


def test_a_foreign_write_is_found_however_it_is_spelled():
    writes = ["q.held_bytes += 1", "del q.runs[0]", "q.held.add(0)", "r = q.runs; r[0] = ()"]
    source = "\n".join(f"def write(q): {write}" for write in writes)
    planted = {CORE / "recall" / "planted.py": ast.parse(source)}
    assert len(foreign_writes(modules("src/carousel/core") | planted)) == len(writes)


def test_no_folder_of_the_core_imports_from_a_later_one():
    upwards = [
        f"{name_of(path)} imports {name_of(other)}"
        for path, others in core_imports().items()
        for other in others
        if other.stem != "__init__" and rank_of(other) > rank_of(path)
    ]
    assert upwards == []


def test_the_core_has_no_import_cycle():
    TopologicalSorter(core_imports()).prepare()


def test_the_manual_s_map_of_the_core_is_whole_and_true():
    page = (ROOT / "src" / "README.md").read_text()
    chapter = page[page.index("## The core\n") : page.index("## Releasing")]
    named = set(re.findall(r"`([\w/]+(?:\.py|/))`", chapter))
    places = (CORE, CORE.parent, ROOT, *(path for path in CORE.iterdir() if path.is_dir()))
    assert [name for name in named if not any((place / name).exists() for place in places)] == []
    parts = {folder_of(path) for path in modules("src/carousel/core")} - {"__init__"}
    assert parts <= {name.removesuffix(".py").removesuffix("/") for name in named}
