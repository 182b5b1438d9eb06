"""`map` refuses a function whose task would import a module that the notebook has changed."""

import ast
import re
import sys

import pytest

from carousel.client import mapped_task, own_modules
from carousel.errors import BadInput
from tests.support.notebooks import forked, run_cells

MYLIB = """
import dataclasses, enum, functools, logging, pathlib, re, threading
from os import environ
THRESHOLD, CONFIG, REGISTRY = 10, {"gain": [1]}, {}
NAMES, HERE = {"pt", "eta", "phi", "mass", "charge"}, pathlib.Path(__file__).parent
LOCK, LOG, WORD = threading.Lock(), logging.getLogger(__name__), re.compile("a+")
class Side(enum.Flag): LEFT, RIGHT = 1, 2
@dataclasses.dataclass
class Settings: scale: float = 1.0
settings = Settings()
class Cut: least = 5
@functools.cache
def table(size): return [0] * size
@functools.singledispatch
def show(_): return "other"
def helper(x=1): return x
def count():
    import myconfig
    with LOCK: return helper(), table(2), show(1), Side.LEFT | Side.RIGHT, myconfig.CUT
"""
FILES = {"mylib": MYLIB, "myconfig": "CUT = 1", "myplots": "STYLE = 1"}


@pytest.fixture
def refusal(tmp_path):
    """Run cells that define `f`. Return the refusal, and check that its advice is accepted."""
    for name, text in FILES.items():
        (tmp_path / f"{name}.py").write_text(text)

    def notebook(cells):
        sys.path.insert(0, str(tmp_path))
        start = "import importlib, myconfig, mylib, myplots\nf = lambda: mylib.count()\n"
        packed = mapped_task.pack(run_cells(start + cells)["f"])
        try:
            return own_modules.refuse_changes(packed, [])
        except BadInput as error:
            advice = re.search(r"ignore_changes=(\[.*?\])", message := str(error))[1]
        own_modules.refuse_changes(packed, ast.literal_eval(advice))
        return message

    def call(cells):
        has_run, said = forked(lambda: notebook(cells))()
        assert has_run, said
        return said

    return call


def test_each_kind_of_change_is_named(refusal):
    changes = {
        "myconfig.CUT": "myconfig.CUT = 2",
        "mylib.THRESHOLD": "mylib.THRESHOLD = 3",
        "mylib.CONFIG": "mylib.CONFIG['gain'].append(2)",
        "mylib.settings": "mylib.settings.scale = 2.0",
        "mylib.Cut.least": "mylib.Cut.least = 3",
        "mylib.show": "mylib.show.register(int, str)",
        "mylib.helper": "mylib.helper = lambda: 2",
        "mylib.DEBUG": "mylib.DEBUG = True",
    }
    assert refusal("\n".join(changes.values())).endswith(f"ignore_changes={[*changes]}")


@pytest.mark.parametrize(
    ("cells", "name"),
    [
        (
            "class Mine(mylib.Cut): pass\nf = lambda: mylib.Cut.__subclasses__()",
            "Cut.__subclasses__",
        ),
        (
            "class Base:\n def __init_subclass__(cls): mylib.REGISTRY['x'] = cls\n"
            "class Mine(Base): pass\nf = lambda: (Mine, mylib.REGISTRY)",
            "mylib.REGISTRY",
        ),
        ("open(mylib.__file__, 'a').write('def helper(x=2): return x')", "mylib.helper"),
        ("mylib.THRESHOLD = 3\ndef f():\n from mylib import THRESHOLD", "mylib.THRESHOLD"),
        ("open(mylib.__file__, 'a').write('open(\"cuts.json\")')", "FileNotFoundError"),
    ],
    ids=["subclass", "hook", "edit", "inner import", "failed import"],
)
def test_what_a_task_would_lack_is_refused(refusal, cells, name):
    assert name in refusal(cells)


@pytest.mark.parametrize(
    "cells",
    [
        "f()\nmyplots.STYLE = 2\nclass Mine(mylib.Cut): pass",
        "class Mine(mylib.Cut): pass\nf = lambda: (Mine, mylib.Cut.__subclasses__())",
        "open(myconfig.__file__, 'w').write('CUT = 22')\nmyconfig.old = mylib.helper\n"
        "importlib.reload(myconfig)",
    ],
    ids=["used", "sent subclass", "reloaded"],
)
def test_a_module_that_is_as_a_task_would_import_it_passes(refusal, cells):
    assert refusal(cells) is None


def test_a_module_that_maps_as_it_is_imported_starts_no_chain_of_processes(refusal):
    line = "from carousel.client.own_modules import refuse_changes; refuse_changes(b'', [])"
    assert "would call `map` again" in refusal(f"open(mylib.__file__, 'a').write({line!r})")
