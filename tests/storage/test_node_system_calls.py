"""The kernel sees each fsync end before what counts on it, with the native modules in use."""

import shutil
from fnmatch import fnmatchcase

import pytest

from tests.support.traced_node import SIZES, calls_of_a_run

pytestmark = pytest.mark.skipif(not shutil.which("strace"), reason="strace is not installed")


@pytest.fixture(scope="module")
def calls(tmp_path_factory):
    return calls_of_a_run(tmp_path_factory.mktemp("traced"))


def assert_in_order(calls, *patterns):
    rest = iter(calls)
    for pattern in patterns:
        assert any(fnmatchcase(call, pattern) for call in rest), f"out of order: {pattern}"


@pytest.mark.parametrize("node", ["s1", "s2"])
def test_a_small_outputs_row_is_fsynced_before_its_receipt(calls, node):
    row = f"sync {node}/outputs/outputs.sqlite-wal"
    assert_in_order(calls, f"access begun-{SIZES[0]}", row, f"access receipt-{SIZES[0]}")


@pytest.mark.parametrize("node", ["s1", "s2"])
@pytest.mark.parametrize("size", SIZES[1:])
def test_a_large_outputs_bytes_row_and_names_are_fsynced_before_its_receipt(calls, node, size):
    pending, large = f"{node}/outputs/pending", f"{node}/outputs/large/??"
    assert_in_order(
        calls,
        f"sync {pending}/{size}.*",
        f"rename {pending}/{size}.* {pending}/{size}",
        f"sync {pending}",
        f"sync {node}/outputs/outputs.sqlite-wal",
        f"rename {pending}/{size} {large}/{size}",
        f"sync {large}",
        f"access receipt-{size}",
    )


@pytest.mark.parametrize("size", SIZES)
def test_a_copy_is_fsynced_before_its_name_says_so(calls, size):
    part = f"s1/buffer/{size}-*.part"
    assert_in_order(calls, f"sync {part}", f"rename {part} *.ok")
