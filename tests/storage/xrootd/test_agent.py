"""The process that makes calls through XRootD's own library."""

import subprocess
import sys

from tests.support.xrootd_server import needs_xrootd

MANY_CALLS = """
import sys
from carousel.storage.xrootd.agent import _Call
for _ in range(min(2 * sys.getrefcount(True), 20_000)):
    _Call("root://127.0.0.1:1", None)  # it connects only when it is used
"""


@needs_xrootd
def test_it_outlives_more_calls_than_true_has_references():
    subprocess.run([sys.executable, "-c", MANY_CALLS], check=True)
