"""Limits that keep the code readable, and the core pure."""

import ast
from graphlib import TopologicalSorter

from tests.support.source_tree import ROOT, SOURCE, imported, modules, source_of

MAX_FUNCTION_LINES = 70
MAX_MODULE_LINES = 800
IMPURE = {
    "aiohttp", "asyncio", "concurrent", "fcntl", "http", "io", "multiprocessing", "os", "pathlib",
    "secrets", "selectors", "shutil", "signal", "socket", "ssl", "subprocess", "tempfile",
    "threading", "time", "urllib", "uuid", "uvloop",
}  # fmt: skip
# Each imports only from those before it. src/README.md lists them in this order.
LAYERS = [
    "errors", "common", "locality", "protocol", "core", "inputs", "config", "own_files", "net",
    "web", "consensus", "coordinator", "transfer", "storage", "tape", "worker", "client", "pilots",
    "site", "sim", "rehearsal", "demo", "cli", "__main__", "xarray_backend",
]  # fmt: skip


def test_no_module_or_function_is_too_long():
    too_long = []
    for path, tree in modules("src", "tests", "bench", "checker", "examples").items():
        if len(path.read_text().splitlines()) > MAX_MODULE_LINES:
            too_long.append(str(path.relative_to(ROOT)))
        too_long += [
            f"{path.relative_to(ROOT)}:{node.lineno} {node.name}"
            for node in ast.walk(tree)
            if isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef)
            and node.end_lineno - node.lineno + 1 > MAX_FUNCTION_LINES
        ]
    assert too_long == []


def test_nothing_that_the_core_imports_does_io_or_reads_a_clock():
    waiting, seen, impure = list(modules("src/carousel/core")), set(), []
    assert waiting
    while waiting:
        path = waiting.pop()
        if path not in seen:
            seen.add(path)
            names = imported(ast.parse(path.read_text()))
            impure += [f"{path.relative_to(ROOT)} imports {name}" for name in names & IMPURE]
            waiting += filter(None, map(source_of, names))
    assert impure == []


def test_no_package_imports_from_a_later_layer():
    upwards = []
    for path, tree in modules("src/carousel").items():
        mine = path.relative_to(SOURCE).with_suffix("").parts[1]
        used = {name.split(".")[1] for name in imported(tree) if name.startswith("carousel.")}
        upwards += [
            f"{path.relative_to(ROOT)} imports {name}"
            for name in used - {"release"}
            if LAYERS.index(name) > LAYERS.index(mine)
        ]
    assert upwards == []


def test_the_coordinator_consensus_worker_simulator_and_checker_have_no_import_cycle():
    """Imports under TYPE_CHECKING, and those inside functions, count too."""
    parts = "coordinator", "consensus", "worker", "sim"
    trees = modules("checker", *(f"src/carousel/{part}" for part in parts))
    graph = {path: {*map(source_of, imported(tree))} - {path} for path, tree in trees.items()}
    TopologicalSorter(graph).prepare()


def test_no_test_file_imports_another():
    found = [
        f"{path.relative_to(ROOT)} imports {name}"
        for path, tree in modules("tests", "bench", "checker").items()
        for name in imported(tree)
        if (source := source_of(name)) and source.name.startswith("test_")
    ]
    assert found == []


def test_no_invariant_rests_on_assert():
    found = [
        f"{path.relative_to(ROOT)}:{node.lineno}"
        for path, tree in modules("src").items()
        for node in ast.walk(tree)
        if isinstance(node, ast.Assert)
    ]
    assert found == []


def test_nothing_calls_what_the_python_of_conda_forge_lacks():
    users = [
        path.name
        for path, tree in modules("src").items()
        for node in ast.walk(tree)
        if getattr(node, "attr", "") == "memfd_create" and ast.unparse(node.value) == "os"
    ]
    assert users == []
