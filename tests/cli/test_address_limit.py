"""The command line under the `ulimit -v` of a login node."""

import subprocess
import sys

# It stands for a command on a large machine, and prints the addresses that it has reserved.
PROGRAM = """
import ctypes, resource, threading
import carousel.__main__, carousel.cli.main

def size_bytes():
    return int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()

def work():
    libc.malloc(10_000), barrier.wait(), barrier.wait()

def command():
    before_bytes = size_bytes()
    for _ in range(16):
        threading.Thread(target=work).start()
    barrier.wait(), print(size_bytes() - before_bytes), barrier.wait()

libc, barrier, carousel.cli.main.main = ctypes.CDLL(None), threading.Barrier(17), command
threading.stack_size(1 << 20)
resource.setrlimit(resource.RLIMIT_AS, (8 << 30, 8 << 30))
carousel.__main__.main()
"""


def test_threads_reserve_few_addresses_under_a_limit():
    assert int(subprocess.check_output([sys.executable, "-c", PROGRAM])) < 256 << 20
