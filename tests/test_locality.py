"""The C modules may be given anything, and must change nothing."""

import subprocess
import sys
import tomllib
from importlib.util import find_spec
from pathlib import Path

import pytest

needs_compiler = pytest.mark.skipif(
    not find_spec("carousel.locality._heap"), reason="installed without a C compiler"
)


def test_the_install_compiles_every_c_file():
    """Each is optional, so a wrong path would pass in silence, and skip the tests below."""
    root = Path(__file__).parent.parent
    modules = tomllib.loads((root / "pyproject.toml").read_text())["tool"]["setuptools"]
    declared = {module["name"]: module["sources"] for module in modules["ext-modules"]}
    found = [path.relative_to(root) for path in root.glob("src/**/*.c")]
    assert declared == {".".join(p.with_suffix("").parts[1:]): [str(p)] for p in found}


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
