"""Runs a notebook's function by hand and as `map` does, each in a fork, and makes up notebooks.

`python -m tests.support.notebooks FIRST END` prints the verdicts on the notebooks of those seeds.
"""

import os
import pickle
import random
import sys
import tempfile
import textwrap
import traceback
from collections import Counter
from pathlib import Path
from types import ModuleType, SimpleNamespace

from carousel.client import mapped_task

IMPORTS = "import abc, collections, dataclasses, enum, functools, sys, threading, typing\n"


def forked(work):
    """Start a fork now, and return a function that lets it work and returns what it gave."""
    (wait, go), (hear, say) = os.pipe(), os.pipe()
    if not (pid := os.fork()):
        try:
            os.close(go)
            os.read(wait, 1)
            try:
                said = True, work()
            except BaseException:
                said = False, traceback.format_exc()
            with open(say, "wb") as pipe:
                pickle.dump(said, pipe)
        finally:
            os._exit(0)
    os.close(wait), os.close(say)

    def finish():
        os.write(go, b"!"), os.close(go)
        with open(hear, "rb") as pipe:
            said = pipe.read()
        os.waitpid(pid, 0)
        return pickle.loads(said)

    return finish


def run_cells(cells):
    """Run cells as this process's `__main__`, and return their globals."""
    main = sys.modules["__main__"] = ModuleType("__main__")
    exec(IMPORTS + textwrap.dedent(cells), vars(main))
    return vars(main)


def judge(cells, later=False):
    """Compare `show(f())` by hand and mapped. Return "right", "loud" or "wrong", and the details.

    The task's process has never seen the notebook. Nor has a reader who comes `later`.
    """
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        task = SimpleNamespace(sent=folder, output=folder, inputs=[], columns={})

        def read():
            with open(folder / mapped_task.RESULT, "rb") as file:
                result = mapped_task.Reader(file).load()
            return repr(result.show() if hasattr(type(result), "show") else result)

        def notebook():
            run, read_later = forked(lambda: mapped_task.run(task)), forked(read)
            try:
                (folder / mapped_task.FUNCTION).write_bytes(mapped_task.pack(run_cells(cells)["f"]))
            finally:
                ran, stranger = run(), read_later()
            return ran if not ran[0] else stranger if later else forked(read)()

        def by_hand():
            result = run_cells(cells)["f"]()
            return repr(result.show() if hasattr(type(result), "show") else result)

        is_valid, expected = forked(by_hand)()
        assert is_valid, expected
        was_sent, said = forked(notebook)()
    has_result, got = said if was_sent else (False, said)
    if not has_result:
        return "loud", got
    return ("right", got) if got == expected else ("wrong", f"{got} for {expected}")


_INIT = "\n def __init__(self, x, part=None): self.x, self.part = x, part"
_HASH = """
 def __hash__(self): return hash(self.x * K[0] + scale())
 def __eq__(self, other): return type(other) is type(self) and other.x == self.x"""
_FIELDS = "\n x: int = 0\n part: object = dataclasses.field(default=None, compare=False)"
CLASSES = {  # `@` stands for the class's name. Each is made by `@(x, part)`.
    "frozen": "!dataclasses.dataclass(frozen=True)\nclass @:" + _FIELDS,
    "slots": "!dataclasses.dataclass(frozen=True, slots=True)\nclass @:" + _FIELDS,
    "tuple": "class @(typing.NamedTuple):\n x: int\n part: object = None",
    "plain": "class @:" + _INIT,
    "hash": "class @:\n x = 0" + _INIT + _HASH,
    "list": "class @(list):\n def __init__(self, x, part=None):"
    " self.x, self.part = x, part; self.append(x)" + _HASH,
    "state": "class @:\n x = 0\n def __getstate__(self): return self.x + 1, self.part"
    "\n def __setstate__(self, it): self.x, self.part = it[0] - len(K), it[1]" + _INIT + _HASH,
    "new": "class @:\n made = {}\n def __new__(cls, x=0, part=None):"
    " return cls.made.setdefault((x, part is None), object.__new__(cls))"
    "\n def __init__(self, x, part=None): self.x = x",
    "arguments": "class @:\n def __new__(cls, x, part=None):"
    " it = object.__new__(cls); it.x, it.part = x, part; return it"
    "\n def __getnewargs__(self): return self.x, self.part" + _HASH,
    "getattr": "class @:\n def __init__(self, x, part=None): self.all = {'x': x, 'part': part}"
    "\n def __getattr__(self, name):\n  if name in self.all: return self.all[name]"
    "\n  raise AttributeError(name)" + _HASH,
    "reduce": "def make@(x, part): return @(x - K[0], part)\nclass @:"
    "\n def __reduce__(self): return make@, (self.x + K[0], self.part)" + _INIT + _HASH,
    "abstract": "class Base@(abc.ABC):\n ALL = [1]" + _HASH + "\nclass @(Base@):" + _INIT,
    "hook": "class Base@:\n ALL = []\n def __init_subclass__(cls): cls.ALL.append(cls)"
    "\nclass @(Base@):" + _INIT + _HASH,
    "metaclass": "class Meta@(type):\n ALL = []\n def __init__(cls, *_): cls.ALL.append(cls)"
    "\nclass @(metaclass=Meta@):" + _INIT + _HASH,
}
_CONTAINERS = ["{%s}", "frozenset({%s})", "[%s]", "(%s,)", "dict.fromkeys([%s])"]


def made_up(seed):
    """Return a notebook of up to three classes, whose methods read each other's objects.

    The objects lie in globals, class attributes, a closure, an enumeration and each other.
    """
    rng = random.Random(seed)
    names = "ABC"[: rng.randint(1, 3)]
    cells = ["K = [3]", "def scale(by=2): return by * len(K) if K else A_1"]
    for name in names:
        reads = [
            f"self in {rng.choice(names)}_{rng.choice('12')}" for _ in range(rng.randint(0, 2))
        ]
        reads += rng.sample(["self in hidden()", "self in Kind.ONE.value", "self == ONE"], 1)
        reads += ["self.x", f"self in {name}.HOT", "len(getattr(type(self), 'ALL', ()))"]
        kind = CLASSES[rng.choice(sorted(CLASSES))].replace("@", name).replace("!", "@")
        cells.append(f"{kind}\n def look(self): return {', '.join(reads)}")

    def new():
        part = f"{rng.choice(names)}(3)" if rng.random() < 0.3 else None
        return f"{rng.choice(names)}({rng.randint(1, 2)}, {part})"

    def held():
        return rng.choice(_CONTAINERS) % f"{rng.choice([new(), 'ONE'])}, {new()}"

    cells.append(f"ONE = {new()}")
    later = [f"{name}_{number} = {held()}" for name in names for number in "12"]
    later += [f"{name}.HOT = {held() if rng.random() < 0.3 else ()}" for name in names]
    later.append(f"hidden = (lambda kept: lambda: kept)({held()})")
    later.append(f"Kind = enum.Enum('Kind', {{'ONE': [{new()}]}})")
    rng.shuffle(later)
    last = [
        f"f = lambda: ({new()}.look(), ONE.look())",
        f"f = lambda: sorted(it.look() for it in {rng.choice(names)}_1)",
        f"f = lambda it={new()}: it.look()",
        "class Result:\n def __init__(self, all): self.all = all"
        "\n def show(self): return sorted((it.x, it in self.all) for it in self.all)"
        f"\nf = lambda: Result({held()})",
    ]
    return "\n".join([*cells, *later, rng.choice(last)])


if __name__ == "__main__":
    verdicts = Counter()
    for seed in range(*map(int, sys.argv[1:])):
        verdict, details = judge(made_up(seed), later=bool(seed % 2))
        verdicts[verdict] += 1
        if verdict != "right":
            print(seed, verdict, details.splitlines()[-1])
    print(dict(verdicts))
