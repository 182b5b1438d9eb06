"""Classes that are sent by value behave in a task as they do by hand."""

import dataclasses
import enum
import functools
import io
import pickle
import struct
import sys
import textwrap
import threading
from typing import Generic, NamedTuple, TypeVar

import pytest

from carousel.client import mapped_task
from tests.support.expected_failures import known

CUT, lock, table = 100, threading.Lock(), bytes(30_000_000)


@pytest.fixture
def mapped(tmp_path):
    def call(function):
        (tmp_path / mapped_task.FUNCTION).write_bytes(mapped_task.pack(function))
        callers = dict(mapped_task.KNOWN_CLASSES)
        mapped_task._Pickler(result := io.BytesIO()).dump(mapped_task.unpack(tmp_path)())
        mapped_task.KNOWN_CLASSES.update(callers)
        return mapped_task.Reader(io.BytesIO(result.getvalue())).load()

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


@known("cloudpickle cannot send its cache")
def test_a_function_may_dispatch_on_a_type(mapped):
    kind = functools.singledispatch(lambda _: "other")
    kind.register(int, lambda _: "int")
    try:
        assert mapped(lambda: kind(1)) == "int"
    except (TypeError, pickle.PicklingError) as error:
        raise AssertionError from error


def notebook(text):
    """Give the function `f` of these cells."""
    exec(text, names := {"__name__": "__main__"})
    return names["f"]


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


@known("journal/bugs/map-drops-subclasses.md, and map-omits-global-of-listed-query.md")
@pytest.mark.parametrize(
    "cells",
    [
        "f = lambda: [kind.__name__ for kind in Cut.__subclasses__()]",
        "f = lambda: globals().get('HI', 0)",
        "f = lambda: [it for name, it in globals().items() if name.isupper()]",
        "def f():\n class Local: hi = HI\n return Local.hi",
        "f = lambda: [query(text) for text in ['@HI', '@LO', '@HI']]",
        "f = lambda text='@HI': Frame().query(text)",
        "f = lambda: eval('2 * HI')",
    ],
)
def test_a_function_finds_what_its_byte_code_does_not_name(mapped, cells):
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
    function = notebook(textwrap.dedent(start) + cells)
    try:
        assert mapped(function) == function()
    except (KeyError, NameError) as error:
        raise AssertionError from error


@pytest.mark.parametrize(
    "cells",
    [
        pytest.param(
            """
            @dataclasses.dataclass(frozen=True)
            class Channel:
                number: int
                def is_dead(self): return self in DEAD, self in Channel.HOT
            DEAD, Channel.HOT = {Channel(1)}, {Channel(2): 3}
            f = lambda: (Channel(1).is_dead(), Channel(2).is_dead())
            """,
            marks=known("journal/bugs/map-builds-objects-of-half-made-class.md"),
        ),
        pytest.param(
            """
            class Scale:
                factor = 1
                def __getstate__(self): return {"gain": 5}
                def __setstate__(self, state): self.factor = 2 * state["gain"]
                def relative(self): return self.factor / REFERENCE.factor
            (REFERENCE := Scale()).factor = 10
            f = lambda: Scale().relative()
            """,
            marks=known("journal/bugs/map-builds-objects-of-half-made-class.md"),
        ),
        """
        class Single:
            only = None
            def __new__(cls): cls.only = cls.only or object.__new__(cls); return cls.only
            def __hash__(self): return 1
        (ONE := Single()).gain = 2
        f = lambda: (Single() is ONE, ONE.gain)
        """,
        pytest.param(
            """
            class Point(typing.NamedTuple):
                x: int
                y: int = 0
                def dx(self): return self.x - ORIGIN.x
            ORIGIN = Point(1, 2)
            f = lambda: Point(5).dx()
            """,
            marks=known("journal/bugs/map-builds-objects-of-half-made-class.md"),
        ),
        """
        @dataclasses.dataclass
        class Part:
            number: int
            def is_main(self): return self is MAIN
        Kind = enum.Enum("Kind", {"MAIN": (MAIN := Part(1))})
        f = lambda: Kind.MAIN.value.is_main()
        """,
        pytest.param(
            """
            @dataclasses.dataclass(frozen=True)
            class Channel:
                number: int
                def is_dead(self): return self in DEAD
            DEAD = frozenset({Channel(1)})
            f = lambda: Channel(1).is_dead()
            """,
            marks=known("journal/bugs/map-builds-objects-of-half-made-class.md"),
        ),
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
        pytest.param(
            """
            @dataclasses.dataclass(frozen=True, slots=True)
            class Point:
                x: int
                def dx(self): return self.x - ORIGIN.x
            ORIGIN = Point(1)
            f = lambda: Point(5).dx()
            """,
            marks=known("journal/bugs/map-builds-objects-of-half-made-class.md"),
        ),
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
def test_what_refers_to_each_other_is_put_together_as_it_was(mapped, cells):
    function = notebook("import collections, dataclasses, enum, typing" + textwrap.dedent(cells))
    try:
        assert mapped(function) == function()
    except (TypeError, pickle.UnpicklingError) as error:
        raise AssertionError from error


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
        "def f():\n if 'table' not in globals(): globals()['table'] = bytes(10**6)\n"
        " return len(globals()['table'])",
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


@known("journal/bugs/map-drops-override-and-submodule.md")
def test_a_submodule_that_only_inner_code_uses_is_sent():
    function = notebook("import wsgiref.util\nf = lambda: lambda: wsgiref.util")
    assert b"wsgiref.util" in mapped_task.pack(function)


@known("journal/bugs/map-fails-on-inherited-typeddict.md")
def test_a_typed_dict_may_inherit_another(mapped):
    cells = "import typing\nclass A(typing.TypedDict): x: int\nclass B(A): y: int\n"
    try:
        found = mapped(notebook(cells + "f = lambda: B(x=1, y=2)"))
    except TypeError as error:
        found = error
    assert found == {"x": 1, "y": 2}


@known("journal/bugs/map-copies-library-sentinel.md")
def test_a_default_that_is_a_library_s_sentinel_stays_the_same_object(mapped):
    cells = "import dataclasses, functools\n@dataclasses.dataclass\n"
    cells += "class Mine: gain: object = functools._NOT_FOUND\n"
    assert mapped(notebook(cells + "f = lambda: Mine().gain is functools._NOT_FOUND"))
