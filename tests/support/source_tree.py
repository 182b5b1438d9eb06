"""The project's own modules, parsed."""

import ast
import os
from functools import cache
from pathlib import Path

ROOT = Path(__file__).parents[2]
SOURCE = ROOT / "src"
# Unchanged copies of the benchmark's generator and judge.
COPIES = {ROOT / "bench" / "referee.py", ROOT / "bench" / "workloads.py"}


def modules(*folders: str) -> dict[Path, ast.Module]:
    paths = [path for folder in folders for path in (ROOT / folder).rglob("*.py")]
    return {path: _parse(path) for path in paths if path not in COPIES}


@cache
def _parse(path: Path) -> ast.Module:
    return ast.parse(path.read_text())


def imported(tree: ast.Module) -> set[str]:
    names = set()
    for node in ast.walk(tree):
        if isinstance(node, ast.Import):
            names.update(alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom) and node.module:
            names.update([node.module, *(f"{node.module}.{alias.name}" for alias in node.names)])
    return names


def source_of(name: str) -> Path | None:
    base = (SOURCE if name.startswith("carousel") else ROOT) / name.replace(".", os.sep)
    return next((p for p in (base.with_suffix(".py"), base / "__init__.py") if p.exists()), None)
