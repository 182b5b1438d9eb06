"""A mapped task gives the notebook's result, or names the module's value that it has not got."""

import ast
import importlib.util
import os
import re
import shutil
import sys
from types import SimpleNamespace

import pytest

from carousel.client import mapped_task, mapping
from tests.support.notebooks import forked, run_cells

MYLIB = """
import argparse, dataclasses, enum, functools, json, logging, os, pathlib, random, tempfile
import threading, time
import numpy as np
from math import *
import myconfig as configuration
THRESHOLD = 10
LEAST: int = 1
CONFIG = {"gain": 1, "cuts": {"pt": [1.5, 2]}}
REGISTRY = {}
KINDS = []
def register(it): REGISTRY[it.__name__] = it
def set_least(value):
    global LEAST
    LEAST = value
def configure(**more): CONFIG.update(more)
class Side(enum.Flag):
    LEFT = 1
    RIGHT = 2
@dataclasses.dataclass
class Settings:
    scale: float = 1.0
    side: Side = Side.LEFT
    def set_scale(self, scale): self.scale = scale
    @functools.cached_property
    def twice(self): return 2
class Slotted:
    __slots__ = ("tree",)
    def __init__(self): self.tree = "Events"
settings, slotted, options = Settings(), Slotted(), argparse.Namespace(bins=2)
class Cut:
    most = 5
    def passes(self): return self.most
class Kind:
    def __init_subclass__(cls): KINDS.append(cls)
@functools.singledispatch
def show(_): return "other"
def helper(x=1): return x
def scaler(by): return lambda x: x * by
scaled, bound = scaler(2), functools.partial(helper, 4)
HERE = pathlib.Path(__file__).parent
CALIBRATION = json.loads((HERE / "calibration.json").read_text())
EDGES = np.linspace(0, 1, 5)
MODE = os.environ.get("MYLIB_MODE", "slow")
PLUGGED_IN = 1
@register
def plug_in(): return PLUGGED_IN
def analyse():
    return (THRESHOLD, LEAST, CONFIG, settings.scale, settings.side.name, slotted.tree, MODE,
        options.bins, Cut().passes(), show(1), helper(), scaled(1), bound(), CALIBRATION,
        EDGES.tolist(), configuration.CUT, [it and it() for it in REGISTRY.values()],
        sorted(REGISTRY), globals().get("DEBUG"), len(Cut.__subclasses__()), settings.twice)

LOCK, LOG = threading.Lock(), logging.getLogger(__name__)
STARTED = time.time()
UNTIL = STARTED + 60
FOLDER, RNG = os.getcwd(), random.Random()
WORK = tempfile.gettempdir() + str(os.getpid())
BRANCHES = {"pt", "eta", "phi", "mass", "charge"}
STYLE = "dark"
CACHE = {}
MODEL = None
CALLS = 0
TOTALS = {"calls": 0}
NESTED = {"seen": []}
class Reader:
    def __init__(self): self.last = None
    def read(self): self.last = 1
READER = Reader()
@functools.cache
def square(x): return x * x
def remembering(x, known={}): return known.setdefault(x, x)
def count():
    global MODEL, CALLS
    configuration.SET_BY_MYLIB = True
    if MODEL is None: MODEL = object()
    CALLS += 1
    (totals := TOTALS)["calls"] += 1
    NESTED["seen"].append(1)
    CACHE.setdefault(1, RNG.random())
    READER.read()
    with LOCK: LOG.debug("%s", (STARTED, UNTIL, FOLDER, WORK, HERE, Side.LEFT | Side.RIGHT))
    return sorted(BRANCHES), square(2), remembering(3), analyse()
def model():
    global MODEL
    MODEL = MODEL or "default"
    return MODEL
"""
FILES = {
    "mylib.py": MYLIB,
    "myconfig.py": "CUT = 1\nSET_BY_MYLIB = False",
    "calibration.json": '{"gain": 1.5, "run": "a"}',
}


@pytest.fixture
def mapped(tmp_path):
    """Run cells, and then `f` by hand and as a task. Return the task's error, if it has one."""
    (home := tmp_path / "home").mkdir()
    for name, text in FILES.items():
        (home / name).write_text(text)
    task = SimpleNamespace(sent=tmp_path / "sent", output=tmp_path, inputs=[], columns={})

    def notebook(cells, ignored):
        os.chdir(home)
        sys.path.insert(0, str(home))
        imports = "import decimal, importlib, os, warnings, numpy as np\n"
        imports += "" if "import myconfig" in cells else "import myconfig, mylib\n"
        function = run_cells(f"{imports}f = lambda: mylib.analyse()\n{cells}")["f"]
        by_hand = repr(function())
        packed = mapping.pack(function, [home / name for name in FILES], ignored)
        shutil.copytree(home, task.sent, dirs_exist_ok=True)
        (task.sent / mapped_task.FUNCTION).write_bytes(packed)
        return by_hand

    def run():
        os.chdir(tmp_path)
        sys.path.insert(0, str(task.sent))
        for _ in range(2):  # a host runs many tasks
            mapped_task.run(task)
        with open(tmp_path / mapped_task.RESULT, "rb") as file:
            return repr(mapped_task.Reader(file).load())

    def call(cells, ignored=()):
        was_sent, by_hand = forked(lambda: notebook(cells, list(ignored)))()
        has_run, said = forked(run)() if was_sent else (False, by_hand)
        assert not has_run or ignored or said == by_hand, "a wrong result has passed"
        return None if has_run else said

    return call


def unseen(name, cells):
    reason = "journal/bugs/map-ignores-changed-module.md"
    return pytest.param(name, cells, marks=pytest.mark.xfail(strict=True, reason=reason))


@pytest.mark.parametrize(
    ("name", "cells"),
    [
        ("myconfig.CUT", "myconfig.CUT = 2"),
        ("myconfig.CUT", "open(myconfig.__file__, 'w').write('CUT = 22')"),
        ("mylib.THRESHOLD", "mylib.THRESHOLD = 3"),
        ("mylib.THRESHOLD", "mylib.THRESHOLD = 3\nfrom mylib import analyse as f"),
        ("mylib.LEAST", "mylib.set_least(3)"),
        ("mylib.CONFIG", "mylib.CONFIG['gain'] = 2"),
        ("mylib.CONFIG", "mylib.CONFIG['cuts']['pt'].append(2)"),
        ("mylib.CONFIG", "mylib.configure(gain=2)"),
        ("mylib.Cut", "mylib.Cut.most = 3"),
        ("mylib.Cut", "class Mine(mylib.Cut): pass"),
        ("mylib.show", "mylib.show.register(int, lambda _: 'int')"),
        ("mylib.helper", "mylib.helper = lambda: 2"),
        ("mylib.scaled", "mylib.scaled = mylib.scaler(3)"),
        ("mylib.bound", "mylib.bound = functools.partial(mylib.helper, 5)"),
        ("mylib.REGISTRY", "@mylib.register\ndef mine(): pass"),
        ("mylib.PLUGGED_IN", "mylib.PLUGGED_IN = 2"),
        ("mylib.settings", "mylib.settings.scale = 2.0"),
        ("mylib.settings", "mylib.settings.set_scale(1.000001)"),
        ("mylib.settings", "mylib.settings.side = mylib.Side.RIGHT"),
        ("mylib.slotted", "mylib.slotted.tree = 'Runs'"),
        ("mylib.options", "mylib.options.bins = 3"),
        ("mylib.CALIBRATION", "mylib.CALIBRATION['run'] = 'b'"),
        ("mylib.EDGES", "mylib.EDGES[1] = 0.3"),
        ("mylib.DEBUG", "mylib.DEBUG = True"),
        ("mylib.MODE", "os.environ['MYLIB_MODE'] = 'fast'\nimport myconfig, mylib"),
        unseen("mylib.MODEL", "mylib.MODEL = 'mine'\nf = mylib.model"),
        unseen("mylib.RNG", "mylib.RNG.seed(1)\nf = lambda: mylib.RNG.getstate()"),
    ],
)
def test_a_change_fails_the_task_by_its_name(mapped, name, cells):
    advice = re.search(r"ignore_changes=(\[.*?\])\n", mapped(cells))[1]
    assert ast.literal_eval(advice) == [name]
    assert mapped(cells, [name]) is None and mapped(cells, ["myconfig", "mylib"]) is None


@pytest.mark.parametrize(
    "cells",
    [
        "f = lambda: mylib.count()",
        "f = mylib.count",
        "mylib.STYLE = 'light'",
        "mylib.count()",
        "class Mine(mylib.Kind): pass",
        "def f():\n mylib.THRESHOLD = 3\n return mylib.analyse()",
        "def f():\n mylib.set_least(3)\n mylib.settings.set_scale(2)\n return mylib.analyse()",
        "def f():\n import mylib\n return mylib.count()",
        "open(myconfig.__file__, 'w').write('CUT = 22')\nimportlib.reload(myconfig)",
        "open(mylib.__file__, 'a').write('def helper(x=2): return -x')\nimportlib.reload(mylib)",
    ],
)
def test_a_sound_notebook_passes(mapped, cells):
    assert mapped(cells) is None


def test_a_function_that_was_edited_and_not_reloaded_is_refused(mapped):
    cells = (
        "t = open('mylib.py').read()\nopen('mylib.py', 'w').write(t.replace('x * by', 'x + by'))"
    )
    assert "importlib.reload(mylib)" in mapped(cells)


def test_neither_is_a_module_run_again_nor_is_its_secret_sent(mapped, tmp_path):
    with open(tmp_path / "home/myconfig.py", "a") as file:
        file.write("\nLOG = open(__file__ + '.log', 'w')\nKEY = 'sec' + 'ret'")
    cells = "print('kept', file=myconfig.LOG, flush=True)\nf = lambda: len(myconfig.KEY)"
    assert mapped(cells) is None
    assert (tmp_path / "home/myconfig.py.log").read_text() == "kept\n"
    assert b"secret" not in (tmp_path / "sent" / mapped_task.FUNCTION).read_bytes()


FAILS = "def f():\n try: {}\n except Exception as error: return type(error).__name__"


@pytest.mark.parametrize(
    ("library", "cells"),
    [
        ("numpy", "np.seterr(divide='raise')\n" + FAILS.format("np.ones(1) / 0")),
        ("decimal", "decimal.getcontext().prec = 50\nf = lambda: decimal.Decimal(1) / 3"),
        (
            "warnings",
            "warnings.simplefilter('error')\nwarnings.filterwarnings('ignore', 'overflow')\n"
            + FAILS.format("np.exp(1e9), print(np.ones(1)[np.arange(0)].mean())"),
        ),
        (
            "astropy",
            "from astropy.cosmology import default_cosmology as it\nit.set('WMAP9')\n"
            "def f():\n from astropy.cosmology import default_cosmology as it\n"
            " return it.get().name",
        ),
        (
            "pandas",
            "import pandas\npandas.set_option('future.infer_string', False)\n"
            "f = lambda: str(pandas.Series(['a']).dtype)",
        ),
        (
            "xarray",
            "import xarray\nxarray.set_options(arithmetic_join='outer')\n"
            "one = lambda x: xarray.DataArray([1], {'x': [x]})\nf = lambda: (one(1) + one(2)).size",
        ),
    ],
)
def test_a_task_has_the_notebooks_settings_of_a_library(mapped, library, cells):
    if not importlib.util.find_spec(library):
        pytest.skip(f"{library} is not installed")
    assert mapped(cells) is None
