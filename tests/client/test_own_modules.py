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
        sorted(REGISTRY), len(Cut.__subclasses__()), settings.twice)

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
def is_verbose(): return globals().get("DE" + "bug".upper())
class Scaled:
    def __init__(self): self._scale, self._values = 1, {"gain": 1}
    @property
    def scale(self): return self._scale
    @scale.setter
    def scale(self, scale): self._scale = scale
    def __getitem__(self, key): return self._values[key]
    def __setitem__(self, key, value): self._values[key] = value
    def __getstate__(self): return {}
behind, GAIN, HOOKS, HOOKED = Scaled(), 1, [], 1
def loads(gain):
    global GAIN
    GAIN = gain
def install(): HOOKS.append(lambda: HOOKED)
install()
def sound():
    with LOCK: LOG.debug("%s", (FOLDER, HERE, Side.LEFT | Side.RIGHT, environ, LOOSE.passes))
    with quiet(): return sorted(BRANCHES), square(2), model(), Point(1), Table(a=1), analyse()
from os import environ
import abc, collections, contextlib
@contextlib.contextmanager
def quiet(): yield
Point, LOOSE = collections.namedtuple("Point", "x"), Cut()
class Table(dict, abc.ABC): pass
TABLE, SOURCE = Table(a=1), (n for n in [1])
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
        unsent = shutil.ignore_patterns("__pycache__")
        shutil.copytree(home, task.sent, ignore=unsent, dirs_exist_ok=True)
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


def advised(error):
    return ast.literal_eval(re.findall(r"ignore_changes=(\[.*?\])\n", error)[-1])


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
        ("myconfig.DEBUG", "myconfig.DEBUG = 1\nf = lambda: vars(myconfig).get('debug'.upper())"),
        ("mylib.MODE", "os.environ['MYLIB_MODE'] = 'fast'\nimport myconfig, mylib"),
        ("mylib.MODEL", "mylib.MODEL = 'mine'\nf = mylib.model"),
        ("mylib.RNG", "mylib.RNG.seed(1)\nf = lambda: mylib.RNG.getstate()"),
        ("mylib.UNTIL", "mylib.UNTIL = 0\nf = lambda: mylib.UNTIL"),
        ("mylib.behind", "mylib.behind.scale = 2\nf = lambda: mylib.behind.scale"),
        ("mylib.behind", "mylib.behind['gain'] = 2\nf = lambda: mylib.behind['gain']"),
        ("mylib.GAIN", "import json\nmylib.loads(2)\nf = lambda: json.loads('1') * mylib.GAIN"),
        ("mylib.HOOKED", "mylib.HOOKED = 2\nf = lambda: mylib.HOOKS[0]()"),
        ("mylib.Cut", "mylib.Cut.__repr__ = lambda _: ''\nf = lambda: repr(mylib.Cut())"),
        ("mylib.TABLE", "mylib.TABLE['a'] = 2\nf = lambda: mylib.TABLE['a']"),
        ("mylib.SOURCE", "next(mylib.SOURCE)\nf = lambda: list(mylib.SOURCE)"),
        ("mylib.configuration", "mylib.configuration = os\nf = lambda: str(mylib.configuration)"),
    ],
)
def test_a_change_fails_the_task_by_its_name(mapped, name, cells):
    assert advised(mapped(cells)) == [name]
    assert mapped(cells, [name]) is None and mapped(cells, ["myconfig", "mylib"]) is None


@pytest.mark.parametrize(
    "cells",
    [
        "f = lambda: mylib.sound()",
        "f = mylib.sound",
        "mylib.GAIN = 2\ndef f():\n first = mylib.GAIN\n mylib.GAIN = 2\n return first",
        "mylib.STYLE = 'light'",
        "mylib.count()",
        "class Mine(mylib.Kind): pass",
        "def f():\n mylib.THRESHOLD = 3\n return mylib.analyse()",
        "def f():\n mylib.set_least(3)\n mylib.settings.set_scale(2)\n return mylib.analyse()",
        "def f():\n import mylib\n return mylib.sound()",
        "open(myconfig.__file__, 'w').write('CUT = 22')\nimportlib.reload(myconfig)",
        "open(mylib.__file__, 'a').write('def helper(x=2): return -x')\nimportlib.reload(mylib)",
    ],
)
def test_a_sound_notebook_passes(mapped, cells):
    assert mapped(cells) is None


def test_clocks_and_random_values_pass_with_the_advice_that_is_given(mapped):
    advice = advised(mapped(cells := "f = mylib.count"))
    kept = "CACHE RNG STARTED UNTIL WORK"
    assert sorted(advice) == [f"mylib.{name}" for name in kept.split()]
    assert mapped(cells, advice) is None


def test_a_name_that_is_computed_is_compared(mapped):
    cells = "mylib.DEBUG, mylib.SOURCE, f = True, 0, mylib.is_verbose"
    assert "mylib.DEBUG" in advised(mapped(cells))


def test_the_call_that_fills_a_cache_leaves_no_file(mapped, tmp_path):
    cells = "def f():\n with open('notes', 'a') as file: return file.write('a'), mylib.model()"
    assert mapped(cells) is None and (tmp_path / "notes").read_text() == "aa"  # of two tasks


@pytest.mark.parametrize(
    ("library", "value", "other"),
    [
        ("math", "{'add': 1, 'mul': 2}", "{'mul': 2, 'add': 1}"),
        ("math", "1.7e9", "1.7e9 + 1e-3"),
        ("math", "lambda: 1", "lambda: 2"),
        ("random", "it.Random(1)", "it.Random(2)"),
        ("numpy", "it.mean", "it.median"),
        ("numpy", "it.ma.array([1, 1])", "it.ma.array([1, 1], mask=[0, 1])"),
        ("numpy", "it.array([[1], None], object)", "it.array([[2], None], object)"),
        ("numpy", "it.random.default_rng(1)", "it.random.default_rng(2)"),
        ("pyarrow", "it.table({'gain': [1]})", "it.table({'gain': [2]})"),
        ("polars", "it.col('a') > 1", "it.col('a') > 2"),
        ("scipy.stats", "it.norm", "it.cauchy"),
        ("scipy.sparse", "it.eye(2)", "2 * it.eye(2)"),
        ("astropy.units", "1 * it.m", "1 * it.km"),
        ("pandas", "it.Series([1, 2], ['a', 'b'])", "it.Series([1, 2], ['b', 'a'])"),
        ("xarray", "it.DataArray([1, 1])", "it.DataArray([2, 2])"),
    ],
)
def test_a_librarys_value_is_compared(mapped, tmp_path, library, value, other):
    if not importlib.util.find_spec(library):
        pytest.skip(f"{library} is not installed")
    importlib.import_module(library)  # once, and not in each fork
    (tmp_path / "home/myconfig.py").write_text(f"import {library} as it\nVALUE = {value}")
    cells = "import myconfig\nit, f = myconfig.it, lambda: bool(repr(myconfig.VALUE))\n"
    assert mapped(cells) is None
    assert advised(mapped(f"{cells}myconfig.VALUE = {other}")) == ["myconfig.VALUE"]


@pytest.mark.parametrize(
    ("parameters", "runs"),
    [("a, verbose=False", False), ("a, b", True), ("*all, more=1", True), ("a, b, more=1", True)],
)
def test_no_input_goes_to_an_optional_parameter(tmp_path, parameters, runs):
    packed = mapped_task.pack(eval(f"lambda {parameters}: 1", {}))
    (tmp_path / mapped_task.FUNCTION).write_bytes(packed)
    task = SimpleNamespace(sent=tmp_path, output=tmp_path, inputs=["a", "b"], columns={})
    has_run, said = forked(lambda: mapped_task.run(task))()
    assert has_run == runs and (runs or "the optional parameter `verbose`" in said)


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


def test_a_global_that_the_caller_has_deleted_fails_the_task(mapped):
    cells = "del myconfig.CUT\nf = lambda: getattr(myconfig, 'CUT', 0)"
    assert advised(mapped(cells)) == ["myconfig.CUT"]


DECORATORS = """
import concurrent.futures, functools
def bare(f): return lambda *args, **more: f(*args, **more)
def with_log(f): return lambda *args: f("log", *args)
def as_text(f): return lambda first, *rest: f(str(first), *map(str, rest))
def in_thread(f):
    def wrapper(*args):
        with concurrent.futures.ThreadPoolExecutor() as pool: return pool.submit(f, *args).result()
    return wrapper
def forgiving(f):
    def wrapper(*args):
        try: return f(*args)
        except BaseException: return None
    return wrapper
class Counted:
    def __init__(self, f): self.f = f
    def __call__(self, *args): return self.f(*args)
class Model:
    @bare
    def size(self, a, verbose=False): return 1
    @bare
    def pair(self, a, b, verbose=False): return 1
def each(f): return lambda *paths, **more: [f(path, **more) for path in paths]
def by_name(f): return lambda *paths: f(paths[0], verbose=paths[1])
size, pair = lambda a, verbose=False: 1, lambda a, b, verbose=False: 1
"""


@pytest.mark.parametrize(
    ("function", "runs"),
    [
        ("bare(size)", False),
        ("bare(bare(size))", False),
        ("functools.cache(bare(size))", False),
        ("bare(functools.partial(pair, 0))", False),
        ("with_log(pair)", False),
        ("as_text(size)", False),
        ("in_thread(size)", False),
        ("forgiving(size)", False),
        ("Counted(size)", False),
        ("Model().size", False),
        ("bare(pair)", True),
        ("Model().pair", True),
        ("each(size)", True),
        ("by_name(size)", True),
    ],
)
def test_no_input_goes_to_an_optional_parameter_behind_a_bare_decorator(tmp_path, function, runs):
    exec(DECORATORS, names := {"__name__": "__main__"})
    (tmp_path / mapped_task.FUNCTION).write_bytes(mapped_task.pack(eval(function, names)))
    inputs = [tmp_path / "a", tmp_path / "b"]
    task = SimpleNamespace(sent=tmp_path, output=tmp_path, inputs=inputs, columns={})
    has_run, said = forked(lambda: mapped_task.run(task))()
    assert has_run == runs and (runs or "the optional parameter `verbose` of" in said)
