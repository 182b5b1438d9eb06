"""The tracer reads a call's path, but never waits for a file system to get it."""

import ctypes
import mmap
import os
import sys

import pytest

from carousel.worker import proc

# The name lies in a page of a file that nothing has touched. Another is at no valid address.
OPENS = """
import ctypes, mmap, os
page = ctypes.c_char.from_buffer(mmap.mmap(os.open("name", os.O_RDWR), 0))
assert ctypes.CDLL(None).creat(ctypes.c_void_p(-1), 0o600) < 0
os.write(file := ctypes.CDLL(None).creat(ctypes.byref(page), 0o600), b"half")
os.close(file)
while True:
    print(1)
"""


def test_a_path_is_not_read_from_a_page_that_has_yet_to_come(tmp_path):
    (file := tmp_path / "name").write_bytes(b"/a\0")
    with file.open("r+b") as opened, mmap.mmap(opened.fileno(), 0) as page:
        where = os.getpid(), proc.AT_FDCWD, ctypes.addressof(ctypes.c_char.from_buffer(page))
        with pytest.raises(BlockingIOError):
            proc.path_named(*where)
        assert page[0] and proc.path_named(*where) == "/a"


async def test_it_is_read_after_the_call(bench):
    command = "sh", "-c", 'printf cut > name; "$0" -c "$OPENS" | head', sys.executable, ">", "x"
    assert "work/cut" in (await bench.fail(*command, env={"OPENS": OPENS})).log_tail
