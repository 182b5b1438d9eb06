"""Classes that are sent by value behave in a task as they do by hand."""

import dataclasses
import enum
import functools
import pickle
import struct
import sys
import textwrap
import threading
from types import SimpleNamespace
from typing import Generic, NamedTuple, TypeVar

import pytest

from carousel.client import mapped_task
from carousel.client.mapped_task.reader import KNOWN_CLASSES
from tests.support.notebooks import forked, judge, made_up, run_cells

CUT, lock, table = 100, threading.Lock(), bytes(30_000_000)


@pytest.fixture
def mapped(tmp_path):
    def call(function):
        (tmp_path / mapped_task.FUNCTION).write_bytes(mapped_task.pack(function))
        callers = dict(KNOWN_CLASSES)
        mapped_task.run(SimpleNamespace(sent=tmp_path, output=tmp_path, inputs=[], columns={}))
        KNOWN_CLASSES.update(callers)
        with open(tmp_path / mapped_task.RESULT, "rb") as file:
            return mapped_task.Reader(file).load()

    return call


def test_a_hook_sees_each_subclass_once(mapped):
    class Correction:
        factor = 1

    Correction.__init_subclass__ = classmethod(lambda cls: cls.ALL.append(cls))
    Correction.ALL = []

    class Energy(Correction):
        factor = 2

    assert mapped(lambda: [kind.factor for kind in Energy.ALL]) == [2]


def test_the_members_of_an_enumeration_keep_their_attributes(mapped):
    class Particle(enum.Enum):
        MUON = 105.7, -1
        ANTIMUON = 105.7, 1

        def __init__(self, mass, charge):
            self.mass, self._charge = mass, charge

    Particle.MUON.twin = Particle.ANTIMUON
    found = mapped(lambda: (Particle.MUON.mass, Particle.MUON.twin._charge, Particle.MUON))
    assert found == (105.7, 1, Particle.MUON)


@pytest.mark.parametrize("frozen", [False, True])
def test_a_result_may_have_slots(mapped, frozen):
    T = TypeVar("T")

    class Pair(NamedTuple):
        left: int

    @dataclasses.dataclass(slots=True, frozen=frozen)
    class Summary(Generic[T]):
        pair: Pair
        size: int = 3

    sent = Summary(Pair(1), 2)
    assert mapped(lambda: (sent, Summary(Pair(0)))) == (sent, Summary(Pair(0)))


def test_members_keep_their_numbers_and_aliases_and_need_not_be_sent_whole(mapped):
    class Particle(float, enum.Enum):
        def __new__(cls, code, mass):
            member = float.__new__(cls, mass)
            member._value_, member.codec, member.__doc__ = code, struct.Struct("<I"), "a lepton"
            return member

        MUON = MU = 13, 105.7

    class Cut(enum.IntFlag):
        A, B, BOTH = 1, 2, 3

    def look():
        muon = Particle["MU"]
        return 1.0 * muon, muon.value, muon.__doc__, Particle(13), Cut["BOTH"], Cut.A | Cut.B

    assert mapped(look) == look()


def test_a_global_that_only_a_query_names_is_sent_unless_a_local_hides_it(mapped):
    class Frame:
        def query(self, text):
            return eval(text[1:], sys._getframe(1).f_globals, sys._getframe(1).f_locals)

    def select(lock=1):
        return [Frame().query("@CUT") for _ in "a"], Frame().query("@lock")

    assert mapped(select) == ([100], 1)


@pytest.mark.parametrize("name", ["lock", "table"])
def test_a_global_that_a_text_only_seems_to_query_does_not_stop_the_map(mapped, name):
    text = f"""lambda: ("@param @{name}", "@CUT", eval("CUT"))[-1]"""
    assert mapped(function := eval(text)) == 100 and len(mapped_task.pack(function)) < 10_000


def test_a_class_may_have_a_cached_property(mapped):
    class Run:
        @functools.cached_property
        def hits(self):
            return []

    assert mapped(lambda: (run := Run()).hits is run.hits)


def test_a_function_may_dispatch_on_a_type(mapped):
    kind = functools.singledispatch(lambda _: "other")
    kind.register(int, lambda _: "int")
    assert kind(1) == "int" and mapped(lambda: (kind(1), kind(""))) == ("int", "other")


def notebook(text):
    """Give the function `f` of these cells."""
    exec(text, names := {"__name__": "__main__"})
    return names["f"]


def assert_right(cells, later=False):
    verdict, details = judge(cells, later)
    assert verdict == "right", details


def test_a_class_has_its_attributes_in_their_order_and_those_that_it_repeats(mapped):
    class Base:
        adc = "B"

    class Header(Base):
        run, event, adc = "H", "I", "B"

    assert mapped(lambda: [x for x in vars(Header) if x[0] != "_"]) == ["run", "event", "adc"]


def test_a_class_may_be_made_from_the_body_of_another(mapped):
    kind = type("Cut", (), {"least": 1})
    mixed = type("Mixed", (type("Mixin", (), {}), kind), dict(vars(kind)))
    assert mapped(lambda: mixed.least) == 1


def test_a_dataclass_has_only_its_own_defaults(mapped):
    @dataclasses.dataclass
    class Config:
        run: int
        cut: int = 100
        masked: list = dataclasses.field(default_factory=list)

    def look():
        tight = dataclasses.make_dataclass("Tight", [("extra", int, 1)], bases=(Config,))
        return dataclasses.fields(Config)[0].default is dataclasses.MISSING, vars(tight(1))

    assert mapped(look) == look()


@pytest.mark.parametrize(
    "cells",
    [
        "f = lambda: ([kind.__name__ for kind in Cut.__subclasses__()], Odd, High)[0]",
        "f = lambda: globals().get('HI', 0)",
        "f = lambda: [it for name, it in globals().items() if name.isupper()]",
        "def f():\n class Local: hi = HI\n return Local.hi",
        "f = lambda: [query(text) for text in ['@HI', '@LO', '@HI']]",
        "f = lambda text='@HI': Frame().query(text)",
        "f = lambda: eval('2 * HI')",
    ],
)
def test_a_function_finds_what_its_byte_code_does_not_name(cells):
    start = """
        import sys
        HI, LO = 100, 20
        class Cut: pass
        class High(Cut): pass
        class Odd(Cut): pass
        class Frame:
            def query(self, text): return sys._getframe(1).f_globals[text[1:]]
        query = Frame().query
        """
    assert_right(textwrap.dedent(start) + cells)


@pytest.mark.parametrize(
    "cells",
    [
        """
        @dataclasses.dataclass(frozen=True)
        class Channel:
            number: int
            def is_dead(self): return self in DEAD, self in Channel.HOT
        DEAD, Channel.HOT = {Channel(1)}, {Channel(2): 3}
        f = lambda: (Channel(1).is_dead(), Channel(2).is_dead())
        """,
        """
        class Scale:
            factor = 1
            def __getstate__(self): return {"gain": 5}
            def __setstate__(self, state): self.factor = 2 * state["gain"]
            def relative(self): return self.factor / REFERENCE.factor
        (REFERENCE := Scale()).factor = 10
        f = lambda: Scale().relative()
        """,
        """
        class Single:
            only = None
            def __new__(cls): cls.only = cls.only or object.__new__(cls); return cls.only
            def __hash__(self): return 1
        (ONE := Single()).gain = 2
        f = lambda: (Single() is ONE, ONE.gain)
        """,
        """
        class Point(typing.NamedTuple):
            x: int
            y: int = 0
            def dx(self): return self.x - ORIGIN.x
        ORIGIN = Point(1, 2)
        f = lambda: Point(5).dx()
        """,
        """
        @dataclasses.dataclass
        class Part:
            number: int
            def is_main(self): return self is MAIN
        Kind = enum.Enum("Kind", {"MAIN": (MAIN := Part(1))})
        f = lambda: Kind.MAIN.value.is_main()
        """,
        """
        @dataclasses.dataclass(frozen=True)
        class Channel:
            number: int
            def is_dead(self): return self in DEAD
        DEAD = frozenset({Channel(1)})
        f = lambda: Channel(1).is_dead()
        """,
        """
        class Fixed(dict): clear = None
        class Base:
            def check(self): return 1
        class Key(Base):
            def __hash__(self): return 1
            def __setstate__(self, state): self.check(), vars(self).update(state)
            def sizes(self): return len(ALL), len(GAINS), ONE.gain
        (ONE := Key()).gain = 2
        ALL, GAINS = frozenset({ONE}), Fixed({ONE: 1})
        f = lambda: Key().sizes()
        """,
        """
        def make(total=0):
            def add(x): nonlocal total; total += x
            return add, lambda: total
        add, take = make()
        f = lambda: (add(2), take())
        """,
        """
        class Detector: _gain = 2
        class Barrel(Detector): pass
        class Simulated: _gain = 1
        class Both(Barrel, Simulated): _gain = 1
        f = lambda: Both._gain
        """,
        """
        @dataclasses.dataclass(frozen=True, slots=True)
        class Point:
            x: int
            def dx(self): return self.x - ORIGIN.x
        ORIGIN = Point(1)
        f = lambda: Point(5).dx()
        """,
    ],
    ids=[
        "keys",
        "state",
        "singleton",
        "tuple",
        "enum",
        "frozen",
        "sound",
        "nonlocal",
        "override",
        "slots",
    ],
)
def test_what_refers_to_each_other_is_put_together_as_it_was(cells):
    assert_right(cells)


@pytest.mark.parametrize(
    "cells",
    [
        "class Cut: pass\nclass Store: pass\nclass Base(Store): held = lock\n"
        "f = lambda: Cut.__subclasses__()",
        "f = lambda: ('model' in globals(), {'table': 1})",
        "def f():\n class Run: table = 1; rows = table\n return Run.rows",
        "class L(Logger): manager = Logger.manager\nf = lambda: L.manager is Logger.manager",
        "class Step:\n made = []\n def __init_subclass__(cls): Step.made.append(1)\n"
        "class Last(Step): pass\nf = lambda: (Step.made, bool(int.__subclasses__()))",
        "def f():\n if 'new' not in globals(): globals()['new'] = bytes(10**6)\n"
        " return len(globals().pop('new'))",
    ],
    ids=["subclass", "key", "body", "repeat", "hook", "cache"],
)
def test_bystanders_are_not_sent(mapped, cells):
    start = "import threading\nfrom logging import Logger\n"
    function = notebook(f"{start}lock, table = threading.Lock(), bytes(10**6)\n{cells}")
    assert mapped(function) == function() and len(mapped_task.pack(function)) < 10_000


def test_nor_is_a_subclass_of_a_sent_class_whose_subclasses_nothing_seeks():
    cells = "import threading\nclass Store: pass\nclass Base(Store): lock = threading.Lock()\n"
    mapped_task.pack(notebook(cells + "f = lambda: (Store, int.__subclasses__())"))


def test_a_query_gets_a_global_of_any_size_that_can_be_sent():
    function = notebook("GOOD = bytes(15 * 10**6)\nf = lambda rows: rows.query('a in @GOOD')")
    assert len(mapped_task.pack(function)) > 15 * 10**6


def test_a_submodule_that_only_inner_code_uses_is_sent():
    assert_right("import wsgiref.validate\nf = lambda: (lambda: wsgiref.validate.__name__)()")


def test_a_submodule_that_inner_code_only_seems_to_use_need_not_be_there():
    assert_right("""
        import json
        sys.modules["json.plot"] = type(sys)("json.plot")
        f = lambda: (json.dumps(1), lambda figure: figure.plot())[0]
        """)


@pytest.mark.parametrize("first", range(0, 200, 25))
def test_random_notebooks_give_what_they_do_by_hand(first):
    for seed in range(first, first + 25):
        verdict, details = judge(made_up(seed), later=bool(seed % 2))
        assert verdict == "right", f"seed {seed}: {details}"


SOUND = {
    "typed dict": """
        class A(typing.TypedDict): x: int
        class B(A, total=False): y: int
        f = lambda: (B(x=1, y=2), sorted(B.__required_keys__), [*B.__annotations__])
        """,
    "sentinel": """
        @dataclasses.dataclass
        class Mine: gain: object = functools._NOT_FOUND
        f = lambda: Mine().gain is functools._NOT_FOUND
        """,
    "global with a column's name": """
        import time
        pt = [1]
        def eta(): pass
        names = "pt", "time", "eta"
        f = lambda: [isinstance(globals()[x], kind) for x in names for kind in (type, list)]
        """,
    "annotation that is a text": """
        from dataclasses import InitVar
        from typing import ClassVar
        def f():
            @dataclasses.dataclass
            class Hit:
                made: "ClassVar[int]" = 0
                also: "typing.ClassVar[int]" = 0
                seed: "InitVar[int]" = 0
                size: "int" = 1
            return dataclasses.asdict(Hit())
        """,
    "own sentinel": "UNSET = object()\nf = lambda it=UNSET: it is UNSET",
    "own pickle": """
        import pickle
        class Outer:
            @dataclasses.dataclass
            class Inner: x: int
        sent = Outer.Inner(1), Outer()
        f = lambda: repr(pickle.loads(pickle.dumps(sent))[0])
        """,
    "own cloudpickle": """
        import cloudpickle
        class Base: x = 1
        class Unsent(Base): pass
        f = lambda: cloudpickle.loads(cloudpickle.dumps(Base)).x
        """,
    "main": "CUT = 5\nf = lambda: getattr(sys.modules[__name__], 'CUT', 0)",
    "abstract": """
        class Base(abc.ABC): pass
        class Sent(Base): pass
        class Unsent(Base): pass
        def f():
            class Own(Base): pass
            return isinstance(1, Base), isinstance(Sent(), Base), Base.__subclasses__()[2] is Own
        """,
    "replaced subclass": """
        class Base: pass
        class Cut(Base): pass
        class Cut(Base): x = 1
        f = lambda: Cut in Base.__subclasses__()[-1:] and all(Base.__subclasses__())
        """,
    "protocol": """
        @typing.runtime_checkable
        class Sized(typing.Protocol):
            def __len__(self): ...
        class Unsent(Sized): pass
        f = lambda: isinstance([], Sized)
        """,
    "object whose part reads a set of it": """
        class Kind:
            def dead(self): return DEAD
        @dataclasses.dataclass(frozen=True)
        class Channel:
            number: int = 0
            kind: object = None
        DEAD = {ONE := Channel(1, Kind())}
        f = lambda: ONE in ONE.kind.dead()
        """,
    "hook reads a later object": """
        class Gain: x = 1
        class Scale:
            def __setstate__(self, state): self.x = GAIN.x
        (SCALE := Scale()).x = (GAIN := Gain()).x = 5
        f = lambda: SCALE.x
        """,
    "defaults within defaults": """
        class Side(enum.Enum): LEFT = 1
        @dataclasses.dataclass(frozen=True, slots=True)
        class Inner: side: Side = Side.LEFT
        @dataclasses.dataclass(frozen=True, slots=True)
        class Outer: inner: Inner = Inner()
        f = lambda: (Outer(), Inner()) == (Outer(Inner()), Inner(Side.LEFT))
        """,
    "hook takes a keyword": """
        class Base:
            def __init_subclass__(cls, gain): cls.gain = gain
        class Barrel(Base, gain=2): pass
        def f():
            class Own(Base, gain=3): pass
            return Barrel.gain, Own.gain
        """,
    "base makes members": """
        import struct
        class Packed(enum.Enum):
            def __init__(self, text): self.codec = struct.Struct(text)
        class Word(Packed): LONG = "<I"
        f = lambda: Word.LONG.codec.size
        """,
    "dispatching method": """
        class Shower:
            @functools.singledispatchmethod
            def kind(self, it): return "other"
            @kind.register
            def _(self, it: int): return "int"
        f = lambda: (Shower().kind(1), Shower().kind(""))
        """,
    "pydantic": """
        import pydantic
        class Side(enum.Enum): LEFT = 1
        class Base(pydantic.BaseModel): side: Side = Side.LEFT
        class Hit(Base): size: int
        HIT = Hit(size=1)
        f = lambda: repr((HIT, Hit(size="2")))
        """,
}


@pytest.mark.parametrize("name", SOUND)
def test_a_sound_notebook_gives_what_it_does_by_hand(name):
    assert_right(SOUND[name])


RESULTS = {
    "class data": """
        class Tally:
            ALL = []
            def show(self): return self in Tally.ALL, len(Tally.ALL)
        f = lambda: Tally.ALL.append(it := Tally()) or it
        """,
    "interned": """
        class Particle:
            MADE = {}
            def __new__(cls, name): return cls.MADE.setdefault(name, object.__new__(cls))
            def __init__(self, name): self.name = name
            def __getnewargs__(self): return (self.name,)
            def show(self): return self is Particle("muon")
        Particle("muon")
        f = lambda: Particle("muon")
        """,
    "made in the task": """
        def f():
            @dataclasses.dataclass(frozen=True)
            class Channel:
                number: int = 0
                def show(self): return self in dead
            dead = {Channel(1)}
            return Channel(1)
        """,
}


@pytest.mark.parametrize(
    ("name", "later"),
    [("class data", True), *((x, y) for x in [*RESULTS][1:] for y in (False, True))],
)
def test_a_result_is_whole_in_the_notebook_and_in_a_later_session(name, later):
    assert_right(RESULTS[name], later)


def test_a_result_leaves_the_callers_class_data_and_singleton_alone(mapped):
    class Tally:
        only = None

        def __new__(cls):
            cls.only = cls.only or object.__new__(cls)
            return cls.only

    def add():
        Tally().files += 1
        return Tally()

    (mine := Tally()).files = 0
    assert mapped(add).files == 1 and Tally.only is mine and mine.files == 0


def test_plain_pickle_reads_a_result_and_it_has_no_stand_in(mapped, tmp_path):
    cells = """
        import enum, struct
        TOKEN = "a secret"
        class Word(enum.Enum):
            LONG = "<I"
            def __init__(self, text): self.codec = struct.Struct(text)
        class Base:
            def word(self): return Word.LONG
        class Unsent(Base): pass
        f = lambda: Base()
        """
    mapped(notebook(textwrap.dedent(cells)))
    data = (tmp_path / mapped_task.RESULT).read_bytes()
    assert b"mapped_task" not in data and b"TOKEN" not in data and b"Unsent" not in data
    read = forked(lambda: KNOWN_CLASSES.clear() or pickle.loads(data).word().value)
    assert read() == (True, "<I")


def test_a_text_global_that_no_code_names_is_not_in_the_pickle():
    cells = "TOKEN, KEYS, USED = 'a secret', [b'a secret'], 'a cut'\nf = lambda: USED"
    _, packed = forked(lambda: mapped_task.pack(run_cells(cells)["f"]))()
    assert b"a cut" in packed and b"a secret" not in packed


UNSENT = """
import inspect, multiprocessing
GOOD = [1]
class Cut: pass
class High(Cut): pass
def careful(_=None):
    try: return len(globals().get("GOOD", []))
    except Exception: return 0
"""


@pytest.mark.parametrize(
    ("cells", "cause"),
    [
        ("f = lambda: [kind.__name__ for kind in Cut.__subclasses__()]", "subclass `High`"),
        ("f = lambda: [x for x in Cut.__subclasses__() if issubclass(x, Cut)]", "subclass `High`"),
        ("f = lambda: inspect.getmembers(sys.modules[__name__], inspect.isclass)", "global `"),
        ("f = lambda: 2 * globals().get('GOOD', [])", "global `GOOD`"),
        ("f = lambda: [globals()['GOOD']]", "global `GOOD`"),
        ("f = lambda: 'GOOD' in globals() and len(globals()['GOOD'])", "global `GOOD`"),
        ("f = careful", "global `GOOD`"),
        ("f = lambda: isinstance(globals()['GOOD'], collections.abc.Hashable)", "global `GOOD`"),
        ("ONE = Cut()\nf = lambda: isinstance(globals()['ONE'], Cut)", "global `ONE`"),
        (
            "def f():\n with multiprocessing.get_context('fork').Pool(1) as pool:"
            " return pool.map(careful, [1])",
            "global `GOOD`",
        ),
        (
            "class Word(enum.Enum): A = 1\nWord.A.lock = threading.Lock()\n"
            "f = lambda: bool(getattr(Word.A, 'lock', None))",
            "`Word.A.lock` cannot be pickled",
        ),
        (
            "class Node:\n x = 0\n def __hash__(self): return self.x\n"
            "(ONE := Node()).x = 1\nONE.near = {ONE}\nf = lambda: ONE in ONE.near",
            "`Node` is hashed before",
        ),
        (
            "class Node:\n def __setstate__(self, _): self.x = len(ALL)\n"
            "ALL = [Node()]\nALL[0].x = 1\nf = lambda: ALL[0].x",
            "`ALL` is read while",
        ),
        (
            "import json\njson.MARK = MARK = object()\nf = lambda: MARK is json.MARK",
            "`json:MARK`",
        ),
    ],
)
def test_what_cannot_be_copied_fails_the_task_and_is_named(cells, cause):
    verdict, details = judge(UNSENT + cells)
    assert verdict == "loud" and cause in details.splitlines()[-1], details


def test_a_setting_of_an_installed_library_is_sent_or_named():
    cells = "import decimal\ndecimal.getcontext().prec = 4\nf = lambda: decimal.Decimal(1) / 3"
    assert judge(cells)[0] != "wrong"
