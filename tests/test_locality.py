"""The C modules may be given anything, and must change nothing."""

import random
import subprocess
import sys
import tomllib
from pathlib import Path

import numpy as np
import pytest

from carousel.locality import prefetch

needs_compiler = pytest.mark.skipif(not prefetch.NATIVE, reason="installed without a C compiler")


def test_the_install_compiles_every_c_file():
    """Each is optional, so a wrong path would pass in silence, and skip the tests below."""
    root = Path(__file__).parent.parent
    modules = tomllib.loads((root / "pyproject.toml").read_text())["tool"]["setuptools"]
    declared = {module["name"]: module["sources"] for module in modules["ext-modules"]}
    found = [path.relative_to(root) for path in root.glob("src/**/*.c")]
    assert declared == {".".join(p.with_suffix("").parts[1:]): [str(p)] for p in found}


class Plain:
    def __init__(self) -> None:
        self.field = 1


class Touchy:
    def __hash__(self) -> int:
        raise AssertionError("a hint ran Python code")


@needs_compiler
def test_hints_leave_tables_of_every_size_and_kind_as_they_were():
    rng = random.Random(1)
    odd = [None, (), (1, 2.5), "text", b"", [], {}, Plain(), Plain, 2**80, -1, np.int64(3)]
    tables = [{}, {"a": 1}, Plain().__dict__]
    for size in (1, 7, 200, 50_000):
        table = {rng.randrange(-(2**41), 2**41): rng.choice(odd) for _ in range(size)}
        table |= {Plain(): 1, 2**80: 2, -1: 3}
        for key in rng.sample(list(table), size // 2):
            del table[key]
        tables.append(table)
    before = [dict(table) for table in tables]
    for table in tables:
        keys = [*table, *range(100), *odd, Touchy()]
        prefetch.entries(table, keys)
        prefetch.entries(rng.choices([*tables, *odd], k=len(keys) - 5), keys)
    prefetch.objects(odd * 20)
    column = np.arange(10)
    prefetch.rows([0, 9, 10, -1, 2**62, 2**80, None], column, column.data, np.zeros((0, 2)), b"")
    holders, places = np.array([0, 1, 2**16 - 1], np.uint16), np.array([-1, 2**31 - 1], np.int32)
    prefetch.scattered([0, 1, 2, 3, -1, 2**80, None], holders, places, column[:2], 32)

    assert tables == before
    assert column.tolist() == list(range(10))
    with pytest.raises(TypeError):
        prefetch.rows([1], "no buffer")


CHURN = """
import random, threading
from carousel.locality import heap
older = [bytearray(b"o" * n) for n in range(600)]
assert heap.reuse_warm_blocks() and heap.reuse_warm_blocks()

def churn(seed, held):
    rng = random.Random(seed)
    for _ in range(50_000):
        block = held[place := rng.randrange(len(held))]
        assert len(set(block)) <= 1, block
        size, mark = rng.randrange(600), block[:1] or b"x"
        if rng.random() < 0.5:
            del block[size:]
            block += mark * (size - len(block))
        else:
            assert not any(bytes(size))
            held[place] = bytearray([rng.randrange(256)]) * size
    done.append(seed)

done = []
threads = [threading.Thread(target=churn, args=(n, older[n::2])) for n in range(2)]
for thread in threads: thread.start()
for thread in threads: thread.join()
assert len(done) == 2
"""


@needs_compiler
def test_blocks_from_before_and_after_the_change_of_allocator_keep_their_bytes():
    subprocess.run([sys.executable, "-c", CHURN], check=True)


@needs_compiler
def test_a_process_with_few_addresses_keeps_its_allocator():
    limited = (
        "import resource; from carousel.locality import heap;"
        "resource.setrlimit(resource.RLIMIT_AS, (2**32, 2**32));"
        "assert not heap.reuse_warm_blocks(); assert sum(list(range(10**5)))"
    )
    subprocess.run([sys.executable, "-c", limited], check=True)
