"""requirements.lock is in step with pyproject.toml. If not, run scripts/lock."""

import tomllib
from itertools import chain
from pathlib import Path

from packaging.requirements import Requirement
from packaging.utils import canonicalize_name

ROOT = Path(__file__).parents[1]


def declared() -> dict[str, Requirement]:
    project = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]
    lines = chain(project["dependencies"], *project["optional-dependencies"].values())
    wanted = (it for it in map(Requirement, lines) if it.name != project["name"])
    return {canonicalize_name(it.name): it for it in wanted}


def test_the_lock_has_just_what_is_declared_and_within_its_range():
    lines = (ROOT / "requirements.lock").read_text().splitlines()
    locked = [Requirement(line.split("#")[0]) for line in lines if "(pyproject.toml)" in line]
    wanted = declared()
    assert {it.name for it in locked} == set(wanted)
    for it in locked:
        (pin,) = it.specifier
        assert pin.operator == "==" and pin.version in wanted[it.name].specifier, it


def test_each_dependency_has_a_lower_bound_and_none_is_pinned():
    for it in declared().values():
        assert {bound.operator for bound in it.specifier} - {"<", "!="} == {">="}, it
