"""`map` refuses to send a module that the notebook has changed, and never runs that module."""

import ast
import re
import sys

import pytest

from carousel.client import own_modules
from carousel.errors import BadInput
from tests.support.notebooks import forked, run_cells

MYLIB = """
import dataclasses, enum, functools, logging, os, pathlib, random, threading, time
from math import *
THRESHOLD = 10
LEAST: int = 1
CONFIG = {"gain": 1}
REGISTRY = {}
KINDS = []
def register(it): REGISTRY[it.__name__] = it
def set_least(value):
    global LEAST
    LEAST = value
class Side(enum.Flag):
    LEFT = 1
@dataclasses.dataclass
class Settings: scale: float = 1.0
settings = Settings()
class Cut: most = 5
class Kind:
    def __init_subclass__(cls): KINDS.append(cls)
@functools.singledispatch
def show(_): return "other"
def helper(x=1): return x

LOCK, LOG = threading.Lock(), logging.getLogger(__name__)
STARTED, RNG, FOLDER = time.time(), random.Random(), os.getcwd()
BRANCHES = list({"pt", "eta", "phi", "mass", "charge"})
CACHE = {}
MODEL = None
CALLS = 0
TOTALS = {"calls": 0}
NESTED = {"seen": []}
READY = False
def prepare():
    global READY
    READY = True
prepare()
def count():
    global MODEL, CALLS
    import myconfig
    myconfig.SET_BY_MYLIB = True
    if MODEL is None: MODEL = object()
    CALLS += 1
    (totals := TOTALS)["calls"] += 1
    NESTED["seen"].append(1)
    return CACHE.setdefault(1, RNG.random()), CONFIG["gain"], THRESHOLD, LEAST, myconfig.CUT
"""
FILES = {
    "sent/mylib": MYLIB,
    "sent/myconfig": "CUT = 1\nSET_BY_MYLIB = False",
    "sent/mylocal": "SITE = 'a'\nglobals().update(SITE='b')",
    "sent/mystar": "CUT = 0\nfrom myconfig import *",
    "myplots": "STYLE = 1",
}


@pytest.fixture
def refusal(tmp_path):
    """Run cells. Return the refusal, and check that its advice is accepted."""
    (sent := tmp_path / "sent").mkdir()
    for name, text in FILES.items():
        (tmp_path / f"{name}.py").write_text(text)

    def notebook(cells):
        sys.path[:0] = str(tmp_path), str(sent)
        run_cells("import importlib, myconfig, mylib, mylocal, myplots, mystar\n" + cells)
        try:
            return own_modules.refuse_changes([sent], [])
        except BadInput as error:
            advice = re.search(r"ignore_changes=(\[.*?\])", message := str(error))[1]
        own_modules.refuse_changes([sent], ast.literal_eval(advice))
        own_modules.refuse_changes([sent], ["myconfig", "mylib"])
        return message

    def call(cells):
        has_run, said = forked(lambda: notebook(cells))()
        assert has_run, said
        return said

    return call


def unseen(name, cells):
    reason = "journal/bugs/map-ignores-changed-module.md"
    return pytest.param(name, cells, marks=pytest.mark.xfail(strict=True, reason=reason))


@pytest.mark.parametrize(
    ("name", "cells"),
    [
        ("myconfig.CUT", "myconfig.CUT = 2"),
        ("mylib.THRESHOLD", "mylib.THRESHOLD = 3"),
        ("mylib.LEAST", "mylib.set_least(3)"),
        ("mylib.CONFIG", "mylib.CONFIG['gain'] = 2"),
        ("mylib.Cut.most", "mylib.Cut.most = 3"),
        ("mylib.show", "mylib.show.register(int, lambda _: 'int')"),
        ("mylib.helper", "mylib.helper = lambda: 2"),
        ("mylib.REGISTRY", "@mylib.register\ndef mine(): pass"),
        (
            "mylib.REGISTRY",
            "class Base:\n def __init_subclass__(cls): mylib.register(cls)\nclass Mine(Base): pass",
        ),
        ("myconfig.CUT", "open(myconfig.__file__, 'w').write('CUT = 22')"),
        unseen("mylib.settings", "mylib.settings.scale = 2.0"),
        unseen("mylib.NESTED", "mylib.NESTED['seen'].append(2)"),
        unseen("mylib.DEBUG", "mylib.DEBUG = True"),
        unseen("mylib.Cut.__subclasses__()", "class Mine(mylib.Cut): pass"),
        unseen("mylib.helper", "open(mylib.__file__, 'a').write('def helper(x=2): return x')"),
        unseen("myplots.STYLE", "myplots.STYLE = 2"),
    ],
)
def test_a_change_is_refused_by_its_name(refusal, name, cells):
    assert str(refusal(cells)).endswith(f"ignore_changes={[name]}")


@pytest.mark.parametrize(
    "cells",
    [
        "mylib.count()",
        "class Mine(mylib.Kind): pass",
        "open(myconfig.__file__, 'w').write('CUT = 22')\nimportlib.reload(myconfig)",
    ],
    ids=["used", "registered by its base", "reloaded"],
)
def test_what_a_module_does_to_itself_passes(refusal, cells):
    assert refusal(cells) is None


def test_a_module_is_not_run_again(refusal, tmp_path):
    (tmp_path / "sent/mylog.py").write_text("LOG = open(__file__ + '.log', 'w')")
    assert refusal("import mylog\nprint('kept', file=mylog.LOG, flush=True)") is None
    assert (tmp_path / "sent/mylog.py.log").read_text() == "kept\n"
