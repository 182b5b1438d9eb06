"""What the programs that `[tape]` names leave behind."""

import subprocess
import sys

# As a subreaper it inherits orphans, like the first process of a container.
AS_INIT = """
import asyncio, ctypes, os
from carousel.storage.access import programs

assert not ctypes.CDLL(None).prctl(36, 1, 0, 0, 0)
words = ["sh", "-c", "(kill -KILL 0; sleep 1000); exit"]
try:
    asyncio.run(programs.run("it", words, ".", None))
except programs.ProgramFailed as failure:
    print(failure.status)
try:
    os.waitpid(-1, os.WNOHANG)
except ChildProcessError:
    print("no child")
"""


def test_a_call_that_is_killed_leaves_no_zombie_to_a_gateway_with_no_init(tmp_path):
    printed = subprocess.check_output([sys.executable, "-c", AS_INIT], cwd=tmp_path, text=True)
    assert printed.splitlines() == ["-9", "no child"]
